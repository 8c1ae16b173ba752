"""The roll: a file on the nodes that names them, the holds and the purges' lists, for a restore.

That the nodes have such a file proves nothing. It may be of a request that was refused, or have stayed on a
node that was away.
"""

import asyncio
import contextlib
from typing import ClassVar

import msgspec
from msgspec.structs import replace

from medoid.catalog import etcd, records
from medoid.catalog.backups import RESTORE
from medoid.catalog.clock import TIME, Clock
from medoid.catalog.data import BLOBS, File
from medoid.catalog.foreign import ABANDONED
from medoid.catalog.gaps import ASK_AGAIN, Gap, Moment, read_gaps
from medoid.catalog.holds import HOLDS
from medoid.catalog.layout import digest_of
from medoid.catalog.mends import MENDS
from medoid.catalog.purges import ERASED_BY, erased_by, ids_name
from medoid.coordinator.context import Context
from medoid.coordinator.data.blobs import Blobs
from medoid.coordinator.data.replicas import ROLL_KIND
from medoid.coordinator.members import CHANGED, ENROLLED, NODES
from medoid.coordinator.upgrade import RELEASE_0_3, RELEASE_0_4, not_upgraded
from medoid.errors import Error
from medoid.protocol.nodes import DISK, NodeInfo

_ROLL = "roll/"  # one blob, followed by the digest of what it names


class Roll(msgspec.Struct, frozen=True):
    """Of one moment, so it is true whether or not it was committed."""

    least_format: ClassVar[int] = 3

    catalog: str
    at: Moment
    blobs: dict[str, File]
    erased_by: dict[str, int] = {}
    """A released backup from before its collection's mark has not been mended."""
    nodes: list[NodeInfo] = []
    stand_ins: list[str] = []
    """The catalogs that this one has abandoned. Their files are its own, and some may be in use."""
    gaps: list[Gap] = []
    ask_again: list[str] = []
    mends: dict[str, str] | None = None
    """The name of the file of each, by its blob's. Release 0.3.0 did not say."""
    founding: str = ""
    """Of the catalog that wrote it."""

    def under(self, prefix: str) -> dict[str, File]:
        return {key.removeprefix(prefix): file for key, file in self.blobs.items() if key.startswith(prefix)}

    def has_erased(self, uid: str, since: Moment) -> bool:
        return erased_by(self.erased_by, uid) >= int(since[0])


def is_roll(name: str) -> bool:
    return f"-{ROLL_KIND}-" in name


async def _record_disk(context: Context, node: NodeInfo) -> None:
    """A coordinator of release 0.2.0 dropped it from the node's join, and a restore goes by it."""
    if node.algorithm < RELEASE_0_4 or not context.members.is_up(node.name):
        return
    with contextlib.suppress(Error):  # the next roll asks again
        stored = await NODES.get(context.etcd, node.name)
        if (
            stored
            and stored.record == node
            and (disk := await context.peers.call(node.url, DISK, None, (), 2))
        ):
            writes = [NODES.put(node.name, replace(node, disk=disk)), etcd.put(CHANGED, b"")]
            await context.etcd.txn([NODES.unchanged(stored)], writes)


async def publish_roll(context: Context, clock: Clock, blobs: Blobs) -> None:
    """Afterwards the nodes have a roll that is no older than this call."""
    store = context.etcd
    await asyncio.gather(
        *(_record_disk(context, node) for node in context.members.nodes.values() if not node.disk)
    )
    while True:
        asked = [TIME.read(""), BLOBS.read_under(_ROLL), etcd.read(CHANGED), RESTORE.read("")]
        found = await store.txn((), asked)
        if (restore := RESTORE.one(found.reads[3])) and restore.record.finished_by is None:
            return  # it would be the empty catalog's
        time, old, revision = TIME.one(found.reads[0]), BLOBS.one(found.reads[1]), found.revision
        changed = max((entry.revision for entry in found.reads[2]), default=0)
        marks = {each.key: each.record for each in await ERASED_BY.scan(store, revision=revision)}
        entries = await BLOBS.scan(store, HOLDS, revision) + await BLOBS.scan(store, ids_name(""), revision)
        named = {each.key: replace(each.record, holders=()) for each in entries}
        stand_ins = [each.key for each in await ABANDONED.scan(store, revision=revision)]
        again = [each.key for each in await ASK_AGAIN.scan(store, revision=revision)]
        mends = {each.key: each.record.name for each in await BLOBS.scan(store, MENDS, revision)}
        past = stand_ins, await read_gaps(store, revision), again, mends
        # An earlier release would make backups that are not on the roll, and a restore would not spare them.
        if time is None or (old is None and (not named or await not_upgraded(context, RELEASE_0_3))):
            return
        key = _ROLL + digest_of(time.record.catalog, named, marks, changed, past)
        if old and old.key == key:
            return
        nodes = [stored.record for stored in await NODES.scan(store, revision=revision)]
        roll = Roll(
            time.record.catalog, (time.record.now, revision), named, marks, nodes, *past, store.founding
        )
        await clock.refresh()
        async with blobs.staged({key: records.encode(roll)}, ROLL_KIND) as (in_time, ops):
            ops.append(ENROLLED.put("", changed))
            same = BLOBS.unchanged(old) if old else BLOBS.none_under(_ROLL)
            await store.txn([same, *in_time], [*ops, BLOBS.delete(old.key)] if old else ops)
