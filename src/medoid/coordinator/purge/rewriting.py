"""Writing a collection's files and backups again without the rows of some purges.

Purges that wait together share this, so that a file is written once for all of them.
"""

import asyncio
import logging
from collections import Counter, defaultdict
from functools import partial
from itertools import takewhile

from msgspec.structs import replace

from medoid.api.purges import MOST_NAMED
from medoid.catalog import records
from medoid.catalog.clock import floor_allows
from medoid.catalog.data import BLOBS, File
from medoid.catalog.etcd import Compare, Op
from medoid.catalog.holds import HOLDS
from medoid.catalog.layout import Layout, Manifest, Segment, Tablet, encode_layout
from medoid.catalog.mends import Mend, mend_kind, mend_name
from medoid.catalog.purges import Purge
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.search import Findings
from medoid.coordinator.data.writes.builds import Builds
from medoid.coordinator.purge.erasure import Erasure, note_together
from medoid.coordinator.purge.reach import InBackup
from medoid.coordinator.upkeep.compaction import RATE, home_box
from medoid.coordinator.upkeep.held import Held
from medoid.coordinator.upkeep.throttle import in_waves
from medoid.errors import Error
from medoid.protocol.fetching import fetch
from medoid.protocol.files import ERASE, Erase, Target
from medoid.rows.digest import MODULUS
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.schema import HASH
from medoid.storage.disk import is_for_room
from medoid.storage.recounting import among
from medoid.storage.segment import KEYS_SECTION, join_purges

log = logging.getLogger(__name__)

Rewritten = dict[str, Segment | None]
"""By the name of a segment's file, that segment without the rows, if anything is left of it."""


class Rewriting:
    """One wave, for erasures that have been prepared and have the same `kind`."""

    def __init__(self, data: Data, erasures: list[Erasure]) -> None:
        self._data = data
        self._erasures = erasures
        self._purge = erasures[0].stored.record
        self._cramped: dict[str, tuple[str, ...]] = {}
        """The holders of each file that found no room."""
        self.has_failed = False

    async def run(self) -> bool:
        """False if all of them must wait."""
        data, erasures = self._data, self._erasures
        by_backup = defaultdict[tuple[str, ...], dict[Erasure, InBackup]](dict)
        for erasure in erasures:
            for each in (each for each in erasure.reach.backups if not each.is_clear):
                by_backup[each.held.backup, each.held.uid][erasure] = each
        live = await self._joined({each: each.reach.segments for each in erasures})
        backups = [(await self._joined_backup(found), list(found)) for found in by_backup.values()]
        mended = set[Erasure]()
        async with data.clock.stamp() as stamp:
            rewritten = await self._rewrite([live, *(each.segments for each, _ in backups)], stamp)
            if (collection := erasures[0].reach.collection) and rewritten.keys() & live.files:
                await data.layouts.update(
                    collection, lambda head, now: (head, without(live, rewritten, now)), stamp
                )
            for backup, its_erasures in backups:
                if await self._mend(backup, its_erasures, rewritten, stamp):
                    mended.update(its_erasures)
        busy = bool(rewritten)
        for erasure in erasures:
            cramped = {node for name in erasure.reach.files for node in self._cramped.get(name, ())}
            busy |= await erasure.conclude(erasure in mended, cramped)
        return busy

    async def _joined(self, findings: dict[Erasure, Findings]) -> Findings:
        """Searched again, since purges may have IDs in common, and a row must be counted once."""
        some = {erasure: found for erasure, found in findings.items() if found.files}
        if len(some) <= 1:
            return next(iter(some.values()), Findings())
        wanted = await asyncio.to_thread(
            join_purges, [(it.wanted, found.through) for it, found in some.items()]
        )
        *_, latest = some.values()
        clean = set.intersection(*(each.clean for each in some.values()))
        return await self._data.search.trace(latest.layout, wanted, 0, clean, self._purge.columns)

    async def _joined_backup(self, found: dict[Erasure, InBackup]) -> InBackup:
        """A job's file that several would change gets one change now, and is then searched again."""
        blobs = {name: rest for each in found.values() for name, rest in each.blobs.items()}
        segments = await self._joined({erasure: each.segments for erasure, each in found.items()})
        return next(iter(found.values()))._replace(segments=segments, blobs=blobs)

    async def _rewrite(self, findings: list[Findings], stamp: int) -> Rewritten:
        """A wave of whole tablets. A file is written once, however many layouts list it.

        The first findings are the collection's, and the others its backups'.
        """
        data, rewritten, turns = self._data, Rewritten(), defaultdict[str, asyncio.Lock](asyncio.Lock)
        builds, failed = Builds(data.context.peers, data.clock, data.replicas, self._purge.uid), set[str]()

        async def rewrite(found: Findings, index: int, old: Segment) -> None:
            def order(name: str, targets: list[Target]) -> Erase:
                file = data.replicas.ref(old.file)
                return Erase(found.through, file, name, stamp, targets, self._purge.columns)

            tablet, bulk = found.layout.tablets[index], [encode_table(found.files[old.file.name])]
            file, built = await builds.run(tablet, ERASE, order, old.file.size, bulk, old.file.holders)
            outdated = old.outdated
            if outdated and built.versions and among(outdated, found.files[old.file.name][HASH].to_numpy()):
                # A purged row's fingerprint would confirm a guessed ID. But another row may have the same.
                (keys,) = await fetch(data.context.peers, data.replicas.ref(file), (KEYS_SECTION,))
                outdated = among(outdated, decode_table(keys)[HASH].to_numpy())
            new = Segment(file, built.versions, 0, tombstones=built.tombstones, outdated=outdated)
            rewritten[old.file.name] = new if built.versions else None

        async def rewrite_all(files: list[tuple[Findings, int, Segment]]) -> None:
            for found, index, old in files:
                if not failed.isdisjoint(_up_to(old, found.to_rewrite(found.layout.tablets[index]))):
                    continue  # no layout could list it
                try:
                    async with turns[old.file.name]:
                        if old.file.name not in rewritten:
                            await rewrite(found, index, old)
                except Error as error:
                    log.warning("a purge of %s must wait: %s", self._purge.info.collection, error)
                    self.has_failed = True
                    failed.add(old.file.name)
                    if is_for_room(error):
                        self._cramped[old.file.name] = old.file.holders

        by_first_hash = defaultdict(list)
        for found in findings:
            for index, tablet in enumerate(found.layout.tablets):
                for old in found.to_rewrite(tablet):
                    by_first_hash[tablet.span.first / tablet.span.partitions].append((found, index, old))
        # The smallest purge's files first, so that it does not wait for a large one's.
        largest_first = sorted((each.reach.files for each in self._erasures), key=len, reverse=True)
        sizes, work = {name: len(names) for names in largest_first for name in names}, []
        for files in sorted(
            by_first_hash.values(), key=lambda it: min(sizes.get(old.file.name, 0) for *_, old in it)
        ):
            found, index, _ = files[0]
            box = home_box(data.context.members, found.layout.tablets[index])
            size = sum({old.file.name: old.file.size for *_, old in files}.values())
            work.append((box, size, partial(rewrite_all, files)))
        await in_waves(work, RATE, lanes=1)
        for name in rewritten.keys() - _usable(findings, rewritten) if failed else ():
            if unused := rewritten.pop(name):
                data.replicas.remove_soon({holder: [unused.file.name] for holder in unused.file.holders})
        return rewritten

    async def _mend(
        self, backup: InBackup, erasures: list[Erasure], rewritten: Rewritten, stamp: int
    ) -> bool:
        """Have the backup name what has been written again. True if that is anything."""
        held, found, write = backup.held, backup.segments, partial(self._data.replicas.write, stamp=stamp)
        mend, files = held.mend, dict[str, File | None]()
        for name, rest in backup.blobs.items():
            files[name] = None if rest is None else await write("blob", rest)
        # The rows are live here, so a tablet's versions go all at once, and its counts change with them.
        tablets, changes, checksum = list(found.layout.tablets), Counter(mend.changes), mend.checksum
        for index, old in enumerate(tablets):
            if {each.file.name for each in found.to_rewrite(old)} <= rewritten.keys():
                tablets[index] = _without(found, rewritten, old)
                if traces := found.traces.get(index):
                    tablets[index] = tablets[index].plus(traces.live, -1)
                    changes.update(traces.changes)
                    checksum = (checksum + traces.checksum) % MODULUS
        if tuple(tablets) != found.layout.tablets:
            layout = replace(found.layout, tablets=tuple(tablets), tail_from=0)
            # A shared file is listed in both forms, until each of its parts has had its turn.
            listed = {each.file.name for each, _ in layout.stored()}
            files |= {
                each.file.name: None for each, _ in found.layout.stored() if each.file.name not in listed
            }
            files |= {
                each.file.name: each.file for each, _ in layout.stored() if each.file.name not in held.files
            }
            files[backup.layout] = await write("layout", encode_layout(layout))
            manifest = await write("manifest", records.encode(Manifest.of(layout)))
            mend = replace(mend, manifest=manifest, changes=dict(changes), checksum=checksum)
        if not files:
            return False
        when, ops = await mending(self._data, held, replace(mend, replaced=mend.replacing(files)), stamp)
        now = await self._data.clock.now()
        noted = {each: _having_mended(each.stored.record, held.backup, now) for each in erasures}
        await note_together(self._data.context.etcd, noted, when, ops)
        return True


async def mending(data: Data, held: Held, mend: Mend, stamp: int) -> tuple[list[Compare], list[Op]]:
    """The transaction that puts the mend in the place of the one that it was made from."""
    name, content = mend_name(held.backup, held.uid), records.encode(replace(mend, number=mend.number + 1))
    file = await data.replicas.write(mend_kind(held.backup, held.uid), content, stamp)
    same = BLOBS.unchanged(held.mend_blob) if held.mend_blob else BLOBS.absent(name)
    return [same, BLOBS.exists(HOLDS + held.backup), floor_allows(stamp)], [BLOBS.put(name, file)]


def _up_to(last: Segment, segments: list[Segment]) -> list[str]:
    return [each.file.name for each in segments[: segments.index(last) + 1]]


def _usable(findings: list[Findings], rewritten: Rewritten) -> set[str]:
    """The collection takes a tablet's new files from the oldest on, and a backup only all at once."""
    usable = set[str]()
    for found in findings:
        for tablet in found.layout.tablets:
            names = [each.file.name for each in found.to_rewrite(tablet)]
            done = list(takewhile(rewritten.__contains__, names))
            if found is findings[0] or done == names:
                usable.update(done)
    return usable


def _having_mended(purge: Purge, backup: str, now: int) -> Purge:
    state = "collecting" if purge.info.state == "waiting" else purge.info.state
    backups = sorted({*purge.info.backups, backup})[:MOST_NAMED]
    return replace(purge, info=replace(purge.info, state=state, backups=backups), at=now)


def without(found: Findings, rewritten: Rewritten, layout: Layout) -> Layout:
    """A later layout than the one that was searched, with as many of the rewritten segments as is safe."""
    tablets = tuple(_without(found, rewritten, each) for each in layout.tablets)
    return replace(layout, tablets=tablets, tail_from=0)  # a seal could not fold one that is in both forms


def _without(found: Findings, rewritten: Rewritten, tablet: Tablet) -> Tablet:
    """From the oldest segment, up to one that may still hold the rows: a tombstone outlasts what it hides."""
    segments, rest = [], list(tablet.segments)
    while rest and (rest[0].file.name in rewritten or rest[0].file.name in found.clean):
        old = rest.pop(0)
        if new := rewritten.get(old.file.name, old):
            segments.append(
                replace(
                    old,
                    file=new.file,
                    versions=new.versions,
                    tombstones=new.tombstones,
                    outdated=new.outdated,
                )
            )
    return replace(tablet, segments=(*segments, *rest))
