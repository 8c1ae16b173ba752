"""Publishing the roll. A purge erases nothing, and is not acknowledged, until a roll names it."""

import asyncio
import contextlib
import logging
import re
import time
from typing import NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from medoid.api.operations import some_of
from medoid.catalog import etcd, records, reruns
from medoid.catalog.backups import RESTORE
from medoid.catalog.clock import TIME, Clock, floor_allows
from medoid.catalog.data import BLOBS, COLLECTIONS, File
from medoid.catalog.departures import DEPARTED
from medoid.catalog.foreign import ABANDONED
from medoid.catalog.holds import HOLDS, LEDGER
from medoid.catalog.layout import digest_of
from medoid.catalog.links import DECLARED, DECLARED_CHANGED
from medoid.catalog.mends import MENDS
from medoid.catalog.purges import ERASED_BY, PURGED_LISTS, PURGES, ids_name
from medoid.catalog.revocations import Rights
from medoid.catalog.rolls import (
    ASK_AGAIN,
    ELECTORATE,
    GAPS,
    MISSED,
    PUBLISHED,
    RIGHTS_KIND,
    ROLL_KIND,
    Electorate,
    Published,
    Roll,
)
from medoid.catalog.tables import Stored, Table
from medoid.catalog.tokens import RIGHTS_CHANGED
from medoid.catalog.unfinished_exports import UNFINISHED_EXPORTS
from medoid.coordinator.context import Context
from medoid.coordinator.data.fencing.generations import PATIENCE, confirm, vouching
from medoid.coordinator.data.fencing.location import is_due_for_scrub, own_folder
from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.members import CHANGED, NODES
from medoid.errors import Unavailable
from medoid.protocol.files import Target
from medoid.storage.container import Container, Damaged, pack
from medoid.storage.location import Location

log = logging.getLogger(__name__)
T = TypeVar("T")

ROLLS = "rolls"
"""A folder of the recovery location. Each roll has its own name, so a late write replaces no later one."""
COPIES = "files"
"""Another, with a copy of each hold, mend and list of IDs that the latest roll names."""
_ROLL_NAME = re.compile(r"\d{16}-\d{16}")
_ON_NODES = "roll/"  # one blob. A cluster that had no location went on with the roll's digest
_RIGHTS_ON_NODES = "rights/"  # blobs, followed by the revision
_MOVED = _ON_NODES + "moved/{:016}"  # the revision of a roll in the location; this sorts after any digest


class _Outline(msgspec.Struct):
    departed: msgspec.Raw = msgspec.Raw()
    """Empty in an earlier release's roll, which may lack the revocations too."""


class _Draft(NamedTuple):
    roll: Roll
    """As yet without its nodes, its rights and its purged lists, which are many."""
    digest: str
    files: dict[str, File]
    """By the blob's name, all that it names."""
    published: Stored[Published] | None
    on_nodes: Stored[File] | None
    is_lost: bool
    """No node has shown that file, so the roll is published anew."""
    last_news: int
    """The revision at which the latest unfinished purge began, or the rights changed."""
    electorate: Electorate | None
    """That of the last roll, unless that is in this location."""


async def latest_roll(location: Location) -> tuple[str, Roll] | None:
    """With its name. Raises Damaged rather than give an earlier one."""
    while names := await _rolls_in(location):
        if (content := await read_checked(location, f"{ROLLS}/{names[-1]}")) is not None:
            return names[-1], records.decode(content, Roll)
    return None


async def read_checked(location: Location, name: str) -> bytes | None:
    """A roll or a copy. They have digests as the nodes' files do: a changed list would purge other rows."""
    if (content := await location.read(name)) is None:
        return None
    try:
        data = memoryview(content)
        return bytes(Container(lambda at, size: data[at : at + size], len(data), None).section(0))
    except Damaged:
        raise Damaged(f"{name} is damaged in the recovery location {location}") from None


async def _write_checked(location: Location, name: str, content: bytes | memoryview) -> None:
    await location.write(name, bytes((await asyncio.to_thread(pack, [content])).data))


async def _rolls_in(location: Location) -> list[str]:
    return list(filter(_ROLL_NAME.fullmatch, await location.names(ROLLS)))


async def is_only_on_nodes(store: etcd.Etcd) -> bool:
    """Whether there is a roll, and a restore would follow it with no look at a recovery location."""
    on_nodes, published = (await store.txn((), [BLOBS.read_under(_ON_NODES), PUBLISHED.read("")])).reads
    return bool(on_nodes) and not published


class Rolls:
    def __init__(self, context: Context, clock: Clock, replicas: Replicas) -> None:
        self._context = context
        self._etcd = context.etcd
        self._clock = clock
        self._replicas = replicas
        self._lost = ""
        self._unsound = ""
        """The name of a roll in the location that must be written anew."""
        self._read_at: dict[str, float] = {}
        """When each copy in the location was last read back."""

    def note_lost(self, name: str) -> None:
        self._lost = name

    async def location(self) -> Location:
        """Where the rolls go."""
        await self._clock.refresh()
        return (await own_folder(self._context, self._clock.time.catalog)).files

    async def publish(self, purge: str = "") -> None:
        """Afterwards a restore finds a roll that is no older than this call, and the lists of that purge."""
        # In a task of its own, since it is no write of a request that may be fenced.
        await asyncio.create_task(self._publish(purge))

    async def publish_changes(self) -> None:
        """The same, on the catalog's word for what the location has."""
        if not await self.is_published():
            await self._publish("")

    async def renew_if_unsound(self) -> None:
        """Afterwards the location has a roll of this release, which has been read back whole."""
        for has_renewed in False, True:
            published = await PUBLISHED.get(self._etcd, "")
            if (
                await self._is_sound(published.record.name)
                if published
                else not await is_only_on_nodes(self._etcd)
            ):
                return
            if await PUBLISHED.get(self._etcd, "") != published:  # the new one has replaced it
                return
            if has_renewed:
                raise Unavailable("the recovery manifest does not read back as it was written")
            self._unsound = published.record.name if published else ""
            await self.publish()

    async def _is_sound(self, name: str) -> bool:
        with contextlib.suppress(Damaged):
            content = await read_checked(await self.location(), f"{ROLLS}/{name}")
            return content is not None and bool(records.decode(content, _Outline).departed)
        return False

    async def scrub(self) -> None:
        """Read back the copies that the roll names, each at a bounded rate, and write a damaged one anew."""
        if (draft := await self._draft()) is None:
            return
        location, files = await self.location(), draft.files.values()
        self._read_at = {file.name: self._read_at.get(file.name, time.monotonic()) for file in files}
        for file in files:
            if is_due_for_scrub(self._read_at[file.name], file.size):
                try:
                    await read_checked(location, f"{COPIES}/{file.name}")
                except Damaged as error:
                    log.warning("%s, and is written anew", error)
                    await self._copy(location, file, is_needed=False)
                self._read_at[file.name] = time.monotonic()

    async def is_published(self) -> bool:
        """Whether the last roll says all that a new one would."""
        draft = await self._draft()
        return draft is None or bool(draft.published and _is_out(draft, draft.published))

    async def publish_first(self) -> None:
        """With the first collection, so that `abandon` knows the machines. The steward tries again."""
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(PATIENCE):
                if not await PUBLISHED.get(self._etcd, ""):
                    await self.publish()

    async def publish_revocation(self, revision: int) -> None:
        """Afterwards no restore undoes what was revoked up to that revision."""
        draft = await self._draft()
        if draft and not (draft.published and draft.published.record.revision >= revision):
            try:
                await self.publish()
            except Unavailable as error:
                with contextlib.suppress(Unavailable):
                    await asyncio.create_task(self._put_rights_on_nodes(draft.roll))
                raise Unavailable(
                    f"it is revoked, but a restore would bring it back until that is recorded: {error}"
                ) from None

    async def _put_rights_on_nodes(self, draft: Roll) -> None:
        """A restore takes the latest rights that it finds, there or in the location."""
        roll = Roll(catalog=draft.catalog, at=draft.at, rights=await Rights.at(self._etcd, draft.at[1]))
        key = f"{_RIGHTS_ON_NODES}{draft.at[1]:016}"
        async with self._clock.stamp() as stamp:
            file = await self._replicas.write(RIGHTS_KIND, records.encode(roll), stamp)
            earlier = etcd.delete_between(BLOBS.prefix + _RIGHTS_ON_NODES, BLOBS.prefix + key)
            await self._etcd.txn([floor_allows(stamp)], [earlier, BLOBS.put(key, file)])

    async def bring_back(self, blob: Stored[File]) -> bool:
        """Write a hold or a mend to the nodes again, from its copy. False if the location has none."""
        location, name, content = await self.location(), blob.record.name, None
        with contextlib.suppress(Damaged):
            content = await read_checked(location, f"{COPIES}/{name}")
        if content is None:
            return False
        async with self._clock.stamp() as stamp:
            file = await self._replicas.write(name.split("-")[1], content, stamp)
            when = [BLOBS.unchanged(blob), floor_allows(stamp)]
            return (await self._etcd.txn(when, [BLOBS.put(blob.key, file)])).succeeded

    async def _publish(self, purge: str) -> None:
        while not await self._to_location(await self.location(), purge):
            pass

    async def _to_location(self, location: Location, purge: str) -> bool:
        # Listed before the catalog is read: whatever is there and is not on the roll is then out of date.
        rolls, copies = await _rolls_in(location), set(await location.names(COPIES))
        if (draft := await self._draft()) is None:
            return True
        roll, published = draft.roll, draft.published
        for key, file in draft.files.items():
            if file.name not in copies:
                await self._copy(location, file, is_needed=bool(purge) and key.endswith(f"/{purge}"))
        is_out = published and _is_out(draft, published) and [published.record.name] == rolls[-1:]
        is_out = is_out and rolls[-1] != self._unsound
        name = published.record.name if published and is_out else _name_of(roll)
        if not is_out:
            await confirm(self._context, roll.catalog)
            roll = await self._completed(roll)
            await _write_checked(location, f"{ROLLS}/{name}", records.encode(roll))
        # A restore takes its generation and then reads. So it sees this roll, or this call sees the restore.
        await confirm(self._context, roll.catalog)
        if not is_out:
            same = PUBLISHED.unchanged(published) if published else PUBLISHED.absent("")
            notes = [
                PUBLISHED.put("", Published(name, draft.digest, roll.at[1])),
                ELECTORATE.put("", Electorate.of(roll.nodes)),
            ]
            # The nodes hear of each purge and revocation too, so no old copy of the location can pass for it.
            have_heard = draft.on_nodes and draft.on_nodes.key >= _MOVED.format(draft.last_news)
            is_needless = not (draft.files or draft.on_nodes)  # there has been no backup and no purge
            if is_needless or (published and have_heard and not draft.is_lost):
                await self._etcd.txn([same], notes)
            else:
                short = replace(
                    roll,
                    moved_to=str(location),
                    nodes=[],
                    purged_lists=[],
                    exports=[],
                    links={},
                    rerun_bars=[],
                )
                if not await self._put_on_nodes(draft, short, [same], notes):
                    return False
        for unneeded in copies - {file.name for file in draft.files.values()}:
            await location.delete(f"{COPIES}/{unneeded}")
        # A restore that went without the location may have set the clock behind the rolls there.
        for earlier in (each for each in rolls if each != name):
            await location.delete(f"{ROLLS}/{earlier}")
        return True

    async def _copy(self, location: Location, file: File, is_needed: bool) -> None:
        """A file that is out of reach must not stop other purges and backups. A restore seeks it on nodes."""
        content = None
        with contextlib.suppress(*() if is_needed else (Unavailable,)):
            content = await self._replicas.read(file)
        if content is not None:
            await _write_checked(location, f"{COPIES}/{file.name}", content)

    async def _put_on_nodes(
        self, draft: _Draft, roll: Roll, when: list[etcd.Compare], ops: list[etcd.Op]
    ) -> bool:
        machines = len({node.machine for node in self._context.members.nodes.values()})
        old, key = draft.on_nodes, _MOVED.format(roll.at[1])
        await self._clock.refresh()
        async with self._clock.stamp() as stamp:
            file = await self._replicas.write(ROLL_KIND, records.encode(roll), stamp)
            if draft.electorate:
                await self._hand_down(file, stamp, draft.electorate)
            await self._replicas.scatter(file, stamp, machines)
            same = BLOBS.unchanged(old) if old else BLOBS.none_under(_ON_NODES)
            named = [BLOBS.put(key, file), *([BLOBS.delete(old.key)] if old and old.key != key else [])]
            return (await self._etcd.txn([same, *when, floor_allows(stamp)], [*ops, *named])).succeeded

    async def _hand_down(self, file: File, stamp: int, before: Electorate) -> None:
        """For the first roll in a location, which the cluster's earlier backups know nothing of.

        A restore that finds only the roll before it looks at, and fences, only the disks which that names. So
        as many of those as could vouch must take this one.
        """
        await (members := self._context.members).refresh()
        named = [node for node in members.nodes.values() if node in before]
        seats = len({node.machine for node in named})
        needed = min(seats, vouching(seats, False))
        targets = [Target(node.name, node.machine, node.url) for node in named if members.is_up(node.name)]
        if not await self._replicas.copy_to_some(file, stamp, targets, needed):
            which = some_of([node.name for node in named])
            raise Unavailable(
                f"a restore would look for purges only on {which}: start {needed} of their machines, or "
                "remove those that are gone"
            )

    async def _draft(self) -> _Draft | None:
        """None while the catalog is unused, and so may yet be replaced by a restore, or half restored."""
        single = TIME, RESTORE, PUBLISHED, LEDGER, GAPS
        asked = [*(table.read("") for table in single), BLOBS.read_under(_ON_NODES), etcd.read(CHANGED)]
        asked += DECLARED_CHANGED.read(""), RIGHTS_CHANGED.read(""), COLLECTIONS.read_under("", limit=1)
        found = await self._etcd.txn((), asked)
        clock, restore, published, ledger, gaps, on_nodes, changed, linked, rights, collections = found.reads
        now, progress = TIME.one(clock), RESTORE.one(restore)
        if now is None or (progress and progress.record.finished_by is None):
            return None

        async def scan(table: Table[T], under: str = "") -> dict[str, T]:
            return {each.key: each.record for each in await table.scan(self._etcd, under, found.revision)}

        blobs, mends = await scan(BLOBS, HOLDS) | await scan(BLOBS, ids_name("")), await scan(BLOBS, MENDS)
        if not (collections or published or blobs or on_nodes):
            return None
        purges = await PURGES.scan(self._etcd, revision=found.revision)
        roll = Roll(
            catalog=now.record.catalog,
            at=(now.record.now, found.revision),
            blobs={key: replace(file, holders=()) for key, file in blobs.items()},
            mends={key: file.name for key, file in mends.items()},
            ledger=[each for entry in ledger for each in LEDGER.decode(entry).record],
            watching=[each.record for each in purges if each.record.ids_file],
            erased_by=await scan(ERASED_BY),
            exports=list((await scan(UNFINISHED_EXPORTS)).values()),
            rerun_bars=await reruns.for_roll(self._etcd, found.revision),
            stand_ins=list(await scan(ABANDONED)),
            gaps=[each for entry in gaps for each in GAPS.decode(entry).record],
            ask_again=sorted(await scan(ASK_AGAIN) | await scan(MISSED)),
        )
        electorate = None if published else (await scan(ELECTORATE)).get("")
        revisions = [entry.revision for entry in changed + linked + rights]
        digest = digest_of(replace(roll, at=(0, 0)), revisions)
        last_news = max([0, *(each.created for each in purges), *(each.revision for each in rights)])
        last = BLOBS.one(on_nodes)
        is_lost = bool(last and last.record.name == self._lost)
        return _Draft(
            roll,
            digest,
            blobs | mends,
            PUBLISHED.one(published),
            last,
            is_lost,
            last_news,
            electorate,
        )

    async def _completed(self, roll: Roll) -> Roll:
        nodes = await NODES.scan(self._etcd, revision=roll.at[1])
        lists = sorted(await PURGED_LISTS.scan(self._etcd, revision=roll.at[1]), key=lambda it: it.revision)
        return replace(
            roll,
            nodes=[each.record for each in nodes],
            departed=[each.record.node for each in await DEPARTED.scan(self._etcd, revision=roll.at[1])],
            links={each.key: each.record for each in await DECLARED.scan(self._etcd, revision=roll.at[1])},
            purged_lists=[each.key for each in lists],
            rights=await Rights.at(self._etcd, roll.at[1]),
        )


def _name_of(roll: Roll) -> str:
    """A restore puts the clock forward, so names sort by age across restores too."""
    return f"{int(roll.at[0]):016}-{roll.at[1]:016}"


def _is_out(draft: _Draft, published: Stored[Published]) -> bool:
    return published.record.digest == draft.digest and not draft.is_lost
