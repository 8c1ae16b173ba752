"""The bars of unfinished imports that a restored backup does not know, kept until those are run again."""

from collections import defaultdict

import msgspec
from msgspec.structs import replace

from medoid.catalog.data import BLOBS, HEADS, IMPORTS, File, Import
from medoid.catalog.etcd import Etcd
from medoid.catalog.layout import digest_of
from medoid.catalog.purges import BAR_FILES, BARS, Bar
from medoid.catalog.tables import InBackup, Stored, Table

KEPT_FOR = 7 * 86_400  # seconds, as an idle import is
RERUN_FILES = "rerun-bars/"  # blobs, followed by the same key


class RerunBar(msgspec.Struct, frozen=True):
    uid: str
    fingerprint: str
    bar: Bar
    file: File
    """Without its holders."""
    until: int = 0
    """The cluster's clock, once it has been restored."""

    @property
    def key(self) -> str:
        return _under(self.uid, self.fingerprint) + self.file.name


RERUN_BARS = Table("rerun-bars/", RerunBar, InBackup.REBUILT)  # from the roll


def _under(uid: str, fingerprint: str) -> str:
    return f"{uid}/{digest_of(fingerprint)[:16]}/"


async def for_roll(store: Etcd, revision: int) -> list[RerunBar]:
    """Those that bind an import now, and those that still wait for one."""
    found = [each.record for each in await RERUN_BARS.scan(store, revision=revision)]
    imports = defaultdict[str, list[Import]](list)
    for each in await IMPORTS.scan(store, revision=revision):
        if each.record.fingerprint and not each.record.job:
            imports[each.key.partition("/")[0]].append(each.record)
    for uid, its in imports.items():
        bars = {BAR_FILES + each.key: each.record for each in await BARS.scan(store, uid + "/", revision)}
        binding = [key for key, bar in bars.items() if any(bar.binds(each.number) for each in its)]
        for blob in await BLOBS.get_many(store, binding, revision) if binding else ():
            bar, file = bars[blob.key], replace(blob.record, holders=(), struck=())
            found += [RerunBar(uid, each.fingerprint, bar, file) for each in its if bar.binds(each.number)]
    return found


async def adopt(store: Etcd, running: Stored[Import]) -> None:
    """Make those for its input its own bars. A later import of the same files is then a new write."""
    uid, number = running.key.partition("/")[0], running.record.number
    for each in await RERUN_BARS.scan(store, _under(uid, running.record.fingerprint)):
        others = tuple(
            it.record.number for it in await IMPORTS.scan(store, uid + "/") if it.key != running.key
        )
        key, bar = (
            f"{uid}/{digest_of(each.key)[:16]}",
            replace(each.record.bar, last_import=number, spared=others),
        )
        while blob := await BLOBS.get(store, RERUN_FILES + each.key):
            moved = [BARS.put(key, bar), BLOBS.put(BAR_FILES + key, blob.record), BLOBS.delete(blob.key)]
            await store.txn([BLOBS.unchanged(blob)], [*moved, RERUN_BARS.delete(each.key)])


async def expire(store: Etcd, now: int) -> None:
    for each in await RERUN_BARS.scan(store):
        when = [] if each.record.until < now else [HEADS.absent(each.record.uid)]
        await store.txn(when, [RERUN_BARS.delete(each.key), BLOBS.delete(RERUN_FILES + each.key)])
