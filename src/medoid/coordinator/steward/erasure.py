"""The first half of a purge: afterwards neither the catalog nor a backup names anything with the rows.

Each step starts from what is left, so any steward can carry on, and a late one finds nothing to do. Only
one order matters: a snapshot is retired before its rows go, so that none ever changes.
"""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Sequence
from functools import partial

import numpy as np
from msgspec.structs import replace

from medoid.api.collections import AUTOMATIC
from medoid.api.purges import MOST_NAMED
from medoid.catalog import etcd, records
from medoid.catalog.clock import floor_allows
from medoid.catalog.data import BLOBS, HEADS, LAST_JOBS, RETIRED, RETIRED_BY_PURGE, SNAPSHOTS, File
from medoid.catalog.holds import HOLDS
from medoid.catalog.jobs import JobCatalog
from medoid.catalog.layout import Layout, Manifest, Segment, Tablet, encode_layout
from medoid.catalog.mends import mend_kind, mend_name
from medoid.catalog.purges import PURGES, Purge
from medoid.catalog.tables import Stored
from medoid.coordinator.data.builds import Builds
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.purged_reports import erase_reports
from medoid.coordinator.data.search import Findings
from medoid.coordinator.steward.compaction import RATE, home_box
from medoid.coordinator.steward.reach import InBackup, Reach
from medoid.coordinator.steward.throttle import in_waves
from medoid.errors import Error, Unavailable
from medoid.protocol.fetching import fetch
from medoid.protocol.files import ERASE, Erase, Target
from medoid.rows.digest import MODULUS
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.schema import HASH
from medoid.storage.disk import is_for_room
from medoid.storage.recounting import fingerprints, least_hashes
from medoid.storage.segment import KEYS_SECTION

log = logging.getLogger(__name__)

Rewritten = dict[str, Segment | None]
"""By the name of a segment's file, that segment without the rows, if anything is left of it."""


class Erasure:
    """One step of one purge."""

    def __init__(self, data: Data, stored: Stored[Purge], reach: Reach) -> None:
        self._data = data
        self._etcd = data.context.etcd
        self._stored = stored
        self._reach = reach
        self._cramped: set[str] = set()

    async def step(self) -> bool:
        """Do some of what is left, and move the purge on once that is nothing. False if it must wait."""
        reach, purge, clock = self._reach, self._stored.record, self._data.clock
        if purge.is_uncounted and (told := reach.told(purge.info)) != purge.info:
            await self._note(info=told)
        await self._retire()
        await self._erase_results()
        if reach.obstacle:
            raise reach.obstacle
        async with clock.stamp() as stamp:
            rewritten = await self._rewrite(stamp)
            if reach.collection and rewritten.keys() & reach.segments.files:
                await self._data.layouts.update(
                    reach.collection,
                    lambda head, now: (head, without(reach.segments, rewritten, now)),
                    stamp,
                )
            mended = [await self._mend(each, rewritten, stamp) for each in reach.backups]
        cramped = sorted(self._cramped)[:MOST_NAMED] if reach.in_catalog and not purge.erased else []
        jobs, info = sorted(reach.unsearched_jobs)[:MOST_NAMED], self._stored.record.info
        if (waiting := replace(info, waits_for_space=cramped, waits_for_jobs=jobs)) != info:
            await self._note(info=waiting)
        if cleared := reach.clear_backups:
            await self._note(cleared=[*purge.cleared, *cleared])
        if not (purge.erased or reach.in_catalog or any(mended)):
            await erase_reports(self._etcd, self._stored)  # again, for exports that began meanwhile
            await clock.refresh()
            info = replace(self._stored.record.info, state="collecting")
            await self._note(info=info, at=await clock.now(), erased=self._etcd.revision)
        return (
            bool(rewritten)
            or self._stored.record != purge
            or any([reach.snapshots, reach.kept, reach.lists, *mended])
        )

    async def _retire(self) -> None:
        holding, uid = self._reach.snapshots, self._stored.record.uid
        # The names first, so that none is ever free for other rows.
        named = (each for each in holding if not each.record.name.startswith(AUTOMATIC))
        await self._etcd.in_batches(
            (RETIRED.put(each.key, RETIRED_BY_PURGE) for each in named), [HEADS.exists(uid)]
        )
        await self._etcd.in_batches(
            etcd.only_if([], [SNAPSHOTS.delete(each.key), LAST_JOBS.delete(each.key)]) for each in holding
        )
        await self._etcd.in_batches(
            etcd.only_if([BLOBS.unchanged(each)], [BLOBS.delete(each.key)]) for each in self._reach.frames
        )

    async def _erase_results(self) -> None:
        """Each compares with what was searched: a job that has been kept since waits for the next step."""
        jobs, reach = JobCatalog(self._etcd), self._reach
        await jobs.erase({job: reach.gone[job] for job in reach.results + reach.refusals}, kept=False)
        for job, (result, rest) in reach.kept.items():
            if rest is None:
                await jobs.erase({job: reach.gone[job]}, kept=True, when=[BLOBS.unchanged(result)])
            else:
                async with self._data.blobs.staged({result.key: rest}) as (in_time, named):
                    await jobs.mark_unrepeatable(
                        job, [BLOBS.unchanged(result), SNAPSHOTS.absent(reach.gone[job]), *in_time], named
                    )
        for blob, content in reach.lists:
            async with self._data.blobs.staged({blob.key: content}) as (in_time, named):
                await self._etcd.txn([BLOBS.unchanged(blob), *in_time], named)

    async def _rewrite(self, stamp: int) -> Rewritten:
        """A wave of whole tablets. A file is written once, however many layouts list it."""
        data, rewritten, turns = self._data, Rewritten(), defaultdict[str, asyncio.Lock](asyncio.Lock)
        builds = Builds(data.context.peers, data.clock, data.replicas, self._stored.record.uid)

        async def rewrite(found: Findings, index: int, old: Segment) -> None:
            def order(name: str, targets: list[Target]) -> Erase:
                return Erase(found.through, data.replicas.ref(old.file), name, stamp, targets)

            tablet, bulk = found.layout.tablets[index], [encode_table(found.files[old.file.name])]
            file, built = await builds.run(tablet, ERASE, order, old.file.size, bulk, old.file.holders)
            outdated = old.outdated
            if outdated and built.versions and _among(outdated, found.files[old.file.name][HASH].to_numpy()):
                # A purged row's fingerprint would confirm a guessed ID. But another row may have the same.
                (keys,) = await fetch(data.context.peers, data.replicas.ref(file), (KEYS_SECTION,))
                outdated = _among(outdated, decode_table(keys)[HASH].to_numpy())
            new = Segment(file, built.versions, 0, tombstones=built.tombstones, outdated=outdated)
            rewritten[old.file.name] = new if built.versions else None

        async def rewrite_all(files: list[tuple[Findings, int, Segment]]) -> None:
            for found, index, old in files:
                try:
                    async with turns[old.file.name]:
                        if old.file.name not in rewritten:
                            await rewrite(found, index, old)
                except Error as error:
                    log.warning("a purge of %s must wait: %s", self._stored.record.info.collection, error)
                    if is_for_room(error):
                        self._cramped.update(old.file.holders)

        by_first_hash = defaultdict(list)
        for found in self._reach.segments, *(each.segments for each in self._reach.backups):
            for index, tablet in enumerate(found.layout.tablets):
                for old in found.to_rewrite(tablet):
                    by_first_hash[tablet.span.first / tablet.span.partitions].append((found, index, old))
        work = []
        for files in by_first_hash.values():
            found, index, _ = files[0]
            box = home_box(data.context.members, found.layout.tablets[index])
            size = sum({old.file.name: old.file.size for *_, old in files}.values())
            work.append((box, size, partial(rewrite_all, files)))
        await in_waves(work, RATE, lanes=1)
        return rewritten

    async def _mend(self, backup: InBackup, rewritten: Rewritten, stamp: int) -> bool:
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
        mend = replace(mend, number=mend.number + 1, replaced=mend.replacing(files))
        name, info = mend_name(held.backup, held.uid), self._stored.record.info
        file = await write(mend_kind(held.backup, held.uid), records.encode(mend))
        same = BLOBS.unchanged(held.mend_blob) if held.mend_blob else BLOBS.absent(name)
        state = "collecting" if info.state == "waiting" else info.state
        await self._note(
            [same, BLOBS.exists(HOLDS + held.backup), floor_allows(stamp)],
            [BLOBS.put(name, file)],
            info=replace(info, state=state, backups=sorted({*info.backups, held.backup})[:MOST_NAMED]),
            at=await self._data.clock.now(),
        )
        return True

    async def _note(
        self, when: Sequence[etcd.Compare] = (), also: Sequence[etcd.Op] = (), **facts: object
    ) -> None:
        stored, noted = self._stored, replace(self._stored.record, **facts)
        outcome = await self._etcd.txn(
            [PURGES.unchanged(stored), *when], [PURGES.put(stored.key, noted), *also]
        )
        if not outcome.succeeded:
            raise Unavailable("its record, or a backup's, has changed meanwhile")
        self._stored = replace(stored, record=noted, revision=outcome.revision)


def _among(prints: bytes, hashes: np.ndarray) -> bytes:
    least = least_hashes(prints)
    return fingerprints(least[np.isin(least, least_hashes(fingerprints(hashes)))])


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
