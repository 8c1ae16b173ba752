"""What a purge has left to do. A dry run reports it, and each step of a real one starts from it.

Looking changes nothing, and nothing is concluded from anything else: each layout and each result is searched.
"""

import asyncio
import contextlib
import logging
import math
from collections import Counter
from collections.abc import Container, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from medoid.api.collections import AUTOMATIC
from medoid.api.jobs import RESULT_KEY, Result
from medoid.api.purges import MOST_NAMED, PurgeInfo
from medoid.api.results import outline_of, picks_alone
from medoid.catalog.backups import Saved
from medoid.catalog.data import COLLECTIONS, Collection, File, SnapshotRecord
from medoid.catalog.holds import UNKNOWN, Since
from medoid.catalog.jobs import ERASED, REASON, REQUEST, ROWS, job_blob, job_of_blob, snapshot_keys
from medoid.catalog.layout import FRAMES, Layout, decode_layout, frame_name
from medoid.catalog.purges import Purge
from medoid.catalog.tables import Stored
from medoid.coordinator.data.fencing.whereabouts import Whereabouts, identify, whereabouts
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.search import Findings, live_at
from medoid.coordinator.data.writes.withdrawals import withdrawn_after
from medoid.coordinator.purge.job_lists import groups_in, list_without, reason_without, without_groups
from medoid.coordinator.upkeep.held import Held, uncleared
from medoid.coordinator.upkeep.stock import Stock, Stocktaker
from medoid.errors import Error, Unavailable
from medoid.jobs.match.against import AGAINST
from medoid.net.loops import breathing
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.schema import ID

log = logging.getLogger(__name__)


class InBackup(NamedTuple):
    held: Held
    layout: str
    """The name of its file, if the collection has one."""
    segments: Findings
    blobs: dict[str, pa.Buffer | None]
    """By name, the kept jobs' files that must be replaced, or go."""

    @property
    def is_clear(self) -> bool:
        return not (self.segments.files or self.blobs)


@dataclass
class Reach:
    matched: np.ndarray
    """For each ID, whether it was found."""
    collection: Collection | None = None
    segments: Findings = field(default_factory=Findings)
    snapshots: list[Stored[SnapshotRecord]] = field(default_factory=list)
    frames: list[Stored[File]] = field(default_factory=list)
    results: list[str] = field(default_factory=list)
    """The jobs that lose theirs."""
    refusals: list[str] = field(default_factory=list)
    """Jobs that have only a reason, which may quote a row."""
    gone: dict[str, str] = field(default_factory=dict)
    """For each job above and below, the key of the snapshot that it loses."""
    kept: dict[str, tuple[Stored[File], pa.Buffer | None]] = field(default_factory=dict)
    """For each kept job that must change, its result, and what may stay of that."""
    lists: list[tuple[Stored[File], pa.Buffer | bytes]] = field(default_factory=list)
    """The files of jobs on snapshots that stay which name the IDs, each with what takes its place."""
    pieces: set[str] = field(default_factory=set)
    """For each kept job that was sent some of the rows, how the names of its outside sets' files begin."""
    backups: list[InBackup] = field(default_factory=list)
    formers_in: set[str] = field(default_factory=set)
    """The backups that have the rows in an earlier collection of this name."""
    unsearched: list[str] = field(default_factory=list)
    """Other backups that may hold the rows."""
    unlisted: list[str] = field(default_factory=list)
    """Those of them whose lists are out of reach. All is searched again once those are back."""
    in_annotations: bool = False
    awaited: list[str] = field(default_factory=list)
    """The work that may yet write the IDs."""
    obstacle: Unavailable | None = None
    """Why some partition could not be searched. The snapshots and jobs are then those that others show."""
    unsearched_jobs: set[str] = field(default_factory=set)

    @contextlib.contextmanager
    def searching(self, job: str) -> Iterator[None]:
        """A file of the job that is out of reach keeps the purge open, and delays none of the rest."""
        try:
            yield
        except Unavailable as error:
            log.warning("job %s cannot be searched for a purge: %s", job, error)
            self.unsearched_jobs.add(job)

    @property
    def files(self) -> set[str]:
        """The segments that must be written again."""
        return set(self.segments.files).union(*(each.segments.files for each in self.backups))

    @property
    def clear_backups(self) -> list[str]:
        """Those of which every part that was searched lacks the rows."""
        others = {each.held.backup for each in self.backups if not each.is_clear}.union(self.unsearched)
        return sorted({each.held.backup for each in self.backups} - others)

    @property
    def in_catalog(self) -> bool:
        """Whether the catalog may still list anything with the rows."""
        of_jobs = self.results, self.refusals, self.kept, self.lists, self.pieces, self.unsearched_jobs
        return any([self.segments.files, self.snapshots, self.frames, self.in_annotations, *of_jobs])

    def told(self, info: PurgeInfo) -> PurgeInfo:
        """Added to what `info` has from the steps that met an obstacle."""
        names = [each.record.name for each in self.snapshots]
        erased = [job for job, (_, rest) in self.kept.items() if rest is None]
        lists = {
            "named": {name for name in names if not name.startswith(AUTOMATIC)}.union(info.named),
            "kept_erased": {*erased, *info.kept_erased},
            "kept_unrepeatable": (self.kept.keys() - erased).union(info.kept_unrepeatable),
            "backups": {each.held.backup for each in self.backups if not each.is_clear} | self.formers_in,
            "waits_for_backups": set(self.unsearched),
            "waits_for_jobs": self.unsearched_jobs,
            "waits_for_work": set(self.awaited),
        }
        return replace(
            info,
            matched=None if self.obstacle else int(self.matched.sum()),
            snapshots=info.snapshots + len(names),
            results=info.results + len(self.results) + len(erased),
            **{name: sorted(found)[:MOST_NAMED] for name, found in lists.items()},
        )


def strangers(purge: Purge, asked_at: float, holds: list[Held], live: Container[str]) -> set[str]:
    """The backups that may have an earlier collection of its name which the purge does not reach."""
    names = {each.uid: its for each in holds if (its := each.label.collections.get(each.uid))}
    with_own = {each.backup for each in holds if purge.uid == each.uid or purge.uid in each.label.epochs}

    def is_former(held: Held) -> bool:
        if its := names.get(held.uid):
            return (its.name, its.owner) == (purge.info.collection, purge.owner)
        # Release 0.3.0 kept no names of what it dropped, but no backup has one name twice.
        return held.uid not in live and held.backup not in with_own

    def is_earlier(held: Held) -> bool:
        begun = held.label.begun
        return begun < purge.asked if begun and purge.asked else held.since <= asked_at

    reached = {UNKNOWN, purge.uid, purge.successor, *purge.formers}
    others = [] if purge.remade or purge.part_of else [each for each in holds if each.uid not in reached]
    return {each.backup for each in others if is_earlier(each) and is_former(each)}


class Kept:
    """The kept backups at one moment. Looks that share this read each of their layouts once."""

    def __init__(self, data: Data, holds: list[Held]) -> None:
        self.holds = holds
        self.unlisted = [each.backup for each in holds if each.is_unlisted]
        self._data = data
        self._places: Whereabouts | None = None
        self._layouts: dict[tuple[str, frozenset[str]], Layout] = {}

    async def places(self) -> Whereabouts:
        if self._places is None:
            self._places = await whereabouts(self._data.context)
        return self._places

    async def layout(self, held: Held, name: str) -> Layout:
        if (key := (name, held.files)) not in self._layouts:
            self._layouts[key] = await layout_in(self._data, held, name, await self.places())
        return self._layouts[key]


class Look:
    """One look at what a purge reaches. `clean` has files that are known to lack the rows, and gains more."""

    def __init__(
        self, data: Data, purge: Purge, wanted: pa.Table, clean: set[str], asked_at: float = math.inf
    ) -> None:
        self._asked_at = asked_at
        self._data = data
        self._purge = purge
        self._wanted = wanted
        self._clean = clean
        self._reach = Reach(np.zeros(len(wanted), bool))
        self._staying: dict[str, str] = {}
        """The digest of each snapshot that stays."""
        self._requests: dict[str, bytes] = {}
        """By its file, each of the backups' requests that names groups."""
        self._lost_groups: set[str | None] = set()
        """Those that kept results lose. A hold may not say whose a request is, but it names the same."""

    async def take(self, stocktaker: Stocktaker, kept: Kept) -> Reach:
        """Call it once the delete is sealed: a snapshot that is made later holds none of the rows."""
        purge, reach, data = self._purge, self._reach, self._data
        known = await COLLECTIONS.get(data.context.etcd, purge.info.collection)
        if known and known.record.uid == purge.uid and purge.reaches_live and not purge.erased:
            reach.collection = known.record
            head = await data.layouts.head(known.record)
            layout = await data.layouts.load(purge.uid, head.record)
            try:
                reach.segments = await self._search(layout, purge.through)
            except Unavailable as error:
                return await self.take_in_reach(stocktaker, layout, error)
        await self._in_stock(await stocktaker.take(), reach.segments.changes())
        reach.unsearched = [each.backup for each in kept.holds if each.uid == UNKNOWN]
        if own := uncleared(purge, kept.holds):
            places = await kept.places()
            for each in own:
                try:
                    reach.backups.append(await self._in_backup(each, kept, places))
                except (Error, ValueError, pa.ArrowException) as error:  # its only copy may be another file
                    log.warning("backup %s cannot be searched for a purge: %s", each.backup, error)
                    reach.unsearched.append(each.backup)
        return reach

    async def take_in_reach(self, stocktaker: Stocktaker, layout: Layout, obstacle: Unavailable) -> Reach:
        """The snapshots and jobs that are sure to go, though some partition cannot be sealed or searched."""
        self._reach.obstacle, self._clean = obstacle, set()  # no snapshot is sure to stay
        through = self._purge.through
        found = await self._data.search.changes_in_reach(layout, self._wanted, through, self._purge.columns)
        changes = Counter({epoch: change for epoch, change in found.items() if epoch <= through})
        changes[through + 1] = -changes.total()  # the delete, which this layout may lack
        await self._in_stock(await stocktaker.take(), changes)
        return self._reach

    async def in_saved(
        self, saved: Saved, places: Whereabouts
    ) -> tuple[Counter[int], dict[str, pa.Buffer | None]]:
        """For a restore: how many of the rows each epoch added, and what may stay of the kept results."""
        layout = await self._data.layouts.load(saved.collection.uid, saved.head, saved.collection.partitions)
        found = await self._search(places.moved_layout(layout), self._purge.through)
        changes, snapshots = found.changes(), list(saved.snapshots.values())
        counts = live_at(changes, [each.epoch for each in snapshots])
        self._staying = {each.name: each.digest for each, n in zip(snapshots, counts, strict=True) if not n}
        results: dict[str, pa.Buffer | None] = {}
        jobs = (job for job in saved.jobs if job.epoch <= self._purge.through)
        for file in filter(None, (saved.blobs.get(job_blob(job.info, "result")) for job in jobs)):
            results |= await self._in_blob(file)
        return changes, results

    async def _search(self, layout: Layout, through: int) -> Findings:
        found = await self._data.search.trace(layout, self._wanted, through, self._clean, self._purge.columns)
        self._reach.matched[found.matched] = True
        return found

    async def _in_stock(self, stock: Stock, changes: Counter[int]) -> None:
        reach, uid = self._reach, self._purge.uid
        own = [each async for each in breathing(stock.snapshots) if each.key.startswith(uid)]
        counts = live_at(changes, [each.record.epoch for each in own])
        reach.snapshots = [own[at] for at in np.flatnonzero(counts)]
        # The stock has its jobs from after its snapshots. With these, no job's is missed for being new.
        going = {each.key for each in reach.snapshots}
        staying = [each.record for each in await self._data.snapshots.stored(uid) if each.key not in going]
        self._staying = {each.name: each.digest for each in staying}
        frames = {frame_name(uid, each.frame) for each in staying}
        frames |= {f"frames/{uid}/{each.epoch}" for each in staying}  # as release 0.1.0 named them
        blobs = {blob.key: blob async for blob in breathing(stock.blobs)}
        innocent, earlier = set[str](), set[str]()
        before = {each.name for each in staying if each.epoch <= self._purge.through}
        # Results outlive their collection, and those of a dropped one are not known to have held the rows.
        spares_jobs = self._purge.erased or (self._purge.part_of and not reach.collection)
        async for stored in breathing(stock.jobs):
            job, info = stored.key, stored.record.info
            is_own = stored.record.collection_uid == uid
            if not (is_own or any(each.uid == uid for each in info.reads)):
                continue
            # A later purge may have retired a later snapshot, whose rows of these IDs are new ones.
            is_later = is_own and stored.record.epoch > self._purge.through
            for key in snapshot_keys(stored.record)[is_later:]:
                if key.startswith(uid) and key.partition("/")[2] not in self._staying:
                    reach.gone[job] = key
            if job not in reach.gone:
                is_earlier = is_own and info.snapshot in before and stored.created < self._asked_at
                (earlier if is_earlier else innocent).add(job_blob(info, ""))
            elif spares_jobs or info.failure == ERASED:
                continue
            elif info.state == "cancelled":
                await self._in_request(job, blobs.get(job_blob(info, REQUEST)))
            elif not info.kept:
                (reach.refusals if info.state == "refused" else reach.results).append(job)
            elif result := blobs.get(job_blob(info, "result")):
                with reach.searching(job):
                    for rest in (await self._in_blob(result.record, is_own=is_own)).values():
                        reach.kept[job] = result, rest
                await self._in_request(job, blobs.get(job_blob(info, REQUEST)))
            else:  # it has ended since the blobs were read
                reach.unsearched_jobs.add(job)
        async for key, blob in breathing(blobs.items()):
            folder, _, part = key.rpartition("/")
            if folder + "/" in earlier and not part.startswith(("result", REQUEST, ROWS, AGAINST)):
                if not self._purge.erased:
                    with reach.searching(job_of_blob(key) or ""):
                        await self._in_list(blob, part)
            elif folder + "/" in innocent or folder + "/" in earlier:
                if self._purge.reaches_live:  # or it does not know which snapshots stay
                    self._clean.add(blob.record.name)
            elif key.startswith((FRAMES + uid, f"frames/{uid}")) and frames.isdisjoint((key, folder)):
                reach.frames += [] if self._purge.erased else [blob]

    async def _in_request(self, job: str, blob: Stored[File] | None) -> None:
        if blob:
            with self._reach.searching(job):
                await self._in_list(blob, REQUEST)

    async def _in_list(self, blob: Stored[File], part: str) -> None:
        if blob.record.name in self._clean:
            return
        content, ids = await self._data.replicas.read(blob.record), self._wanted[ID]
        if part == REQUEST:
            rest = without_groups(bytes(content)) if groups_in(bytes(content)) else None
        elif part == REASON:
            rest = await asyncio.to_thread(reason_without, bytes(content), ids)
        else:
            rest = await asyncio.to_thread(list_without, decode_table(content), ids)
        if rest is None:
            self._clean.add(blob.record.name)
        else:
            self._reach.lists.append((blob, rest))

    async def _in_backup(self, held: Held, kept: Kept, places: Whereabouts) -> InBackup:
        """A hold has only names, so the digests of its layout and blobs are those of most of their copies."""
        context, layout, found = self._data.context, "", Findings()
        blobs: dict[str, pa.Buffer | None] = {}
        # A restore of an earlier backup makes the delete again, at another epoch than this backup has it.
        through = withdrawn_after(self._purge, held.label.withdrawn.get(self._purge.uid, {}))
        own = Since(self._purge.through if through is None else through, [])
        since = held.label.purges.get(self._purge.key, own)
        names = sorted(
            held.files.difference(self._clean, since.results, *(each.files for each in held.label.pieces))
        )
        is_own = held.uid == self._purge.uid
        for layout in (name for name in names if is_own and "-layout-" in name):
            found = await self._search(await kept.layout(held, layout), since.through)
        # No snapshot of a dropped collection is left to ask, but none had rows that the segments lack.
        retires = bool(found.files) or not (self._purge.part_of and is_own)
        for name in (name for name in names if "-blob-" in name):
            blobs |= await self._in_blob(await identify(context, name, places.get(name, ())), retires, is_own)
        for name in self._requests.keys() & names:
            is_spared = (result := held.label.requests.get(name)) in held.files and result not in blobs
            if not is_spared and groups_in(self._requests[name]) & self._lost_groups:
                blobs[name] = pa.py_buffer(without_groups(self._requests[name]))
        return InBackup(held, layout, found, blobs)

    async def _in_blob(
        self, file: File, retires: bool = True, is_own: bool = True
    ) -> dict[str, pa.Buffer | None]:
        """Nothing, if a job's file may stay as it is. Else, under its name, what may stay of it.

        A kept job that only read the collection, as an annotation, has its values only as those of groups.
        """
        if file.name in self._clean:
            return {}
        content = await self._data.replicas.read(file)
        if bytes(content[:1]) == b"{":  # a request, which has only its user's words, but for its groups
            if groups_in(bytes(content)):
                self._requests[file.name] = bytes(content)
                return {}
        else:
            table = decode_table(content)
            stored = (table.schema.metadata or {}).get(RESULT_KEY)
            result = stored and msgspec.json.decode(stored, type=Result)
            if not result:  # a list. If the job's snapshot is retired, its result says so
                if is_own and (rest := list_without(table, self._wanted[ID])) is not None:
                    return {file.name: rest}
            elif not self._keeps_its_snapshot(result, is_own):
                groups = dict(outline_of(table).request.group_parameters or ())
                picks = table.column(0).combine_chunks()
                if is_own and (named := pc.is_in(self._wanted[ID], picks).to_numpy()).any():
                    self._reach.matched |= named
                    self._lost_groups.update(groups)
                    return {file.name: None}
                if retires and result.repeatable:
                    self._lost_groups.update(groups)
                    return {file.name: encode_table(picks_alone(table))}
        self._clean.add(file.name)
        return {}

    def _keeps_its_snapshot(self, result: Result, is_own: bool) -> bool:
        if is_own and self._staying.get(result.snapshot) != result.snapshot_digest:
            return False
        staying = self._staying if self._purge.reaches_live else {}
        return all(
            staying.get(each.snapshot) == each.digest for each in result.reads if each.uid == self._purge.uid
        )


async def layout_in(data: Data, held: Held, name: str, places: Whereabouts) -> Layout:
    """A backup's, with its files where they are now."""
    content = await data.replicas.read(await identify(data.context, name, places.get(name, ())))
    layout = decode_layout(bytes(content))
    # A backup that was made while its layout was out of reach holds no segment.
    segments = {name for name in held.files if "-segment-" in name}
    if segments and segments != {each.file.name for each, _ in layout.stored()}:
        raise Unavailable("another file has taken the place of its layout")
    return places.moved_layout(layout)
