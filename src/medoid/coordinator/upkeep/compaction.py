"""Merging segments, cutting and joining tablets, and dropping the versions that no snapshot can see."""

import logging
import math
import time
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cache, partial
from typing import NamedTuple

from msgspec.structs import replace

from medoid.catalog.clock import Clock
from medoid.catalog.data import BATCHES, COLLECTIONS, HEADS, IMPORTS, Collection, File, Head
from medoid.catalog.fallbacks import FALLBACKS
from medoid.catalog.jobs import any_running
from medoid.catalog.layout import Layout, Pruned, Segment, Tablet
from medoid.catalog.lending import kept_epochs
from medoid.catalog.losses import ROWS_GONE
from medoid.catalog.purges import PURGES
from medoid.catalog.tables import Mirror
from medoid.coordinator.context import Context
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.data.snapshots import Snapshots
from medoid.coordinator.data.tablets import in_groups, joined, with_large_ones_cut
from medoid.coordinator.data.tiers import can_wait, dead_before, frees_little, newest_within, to_merge
from medoid.coordinator.data.writes.builds import Builds
from medoid.coordinator.members import Members
from medoid.coordinator.upkeep.disk_room import DiskRoom
from medoid.coordinator.upkeep.survey import Survey
from medoid.coordinator.upkeep.thinning import Step, Thinning
from medoid.coordinator.upkeep.throttle import in_waves
from medoid.errors import Error
from medoid.net.loops import breathing
from medoid.protocol.files import COMPACT, Compact, Target
from medoid.rows.placement import Span
from medoid.storage.disk import is_for_room
from medoid.storage.part_origins import as_part, import_in
from medoid.storage.recounting import united

log = logging.getLogger(__name__)

_QUIET_AFTER = 15.0  # seconds without a seal
_STOPPED_AFTER = 20.0  # seconds without a part, after which an unfinished import no longer holds merges back
RATE = 40e6  # bytes a second, on each box
_REST_AFTER_FAILURE, _CRAMPED_FOR = 30.0, 60.0
# A large merge slows every job down, since a job waits for its slowest box. So one that only tidies waits for
# so many seconds without a job or an import, but for no longer than this.
_LULL, _LONGEST_WAIT = 120.0, 3600.0
_TAIL_WAITS = 4  # times as long: closing it writes a file for each tablet
# What a merge replaces stays on the disks for a while. So in that time only this share of a collection is
# rewritten whole, or this many bytes.
_GARBAGE_SECONDS, _GARBAGE_SHARE, _LEAST_GARBAGE = 45.0, 0.3, 256 << 20


class Merged(NamedTuple):
    inputs: dict[Span, tuple[Segment, ...]]
    """Of one tablet, or of neighbours that are joined."""
    output: tuple[Segment, ...]
    pruned: Pruned | None


class Compaction:
    def __init__(
        self,
        context: Context,
        clock: Clock,
        replicas: Replicas,
        layouts: Layouts,
        snapshots: Snapshots,
        survey: Survey,
    ) -> None:
        self._survey = survey
        self._snapshots = snapshots
        self._collections = Mirror(context.etcd, COLLECTIONS)
        self._context = context
        self._clock = clock
        self._replicas = replicas
        self._layouts = layouts
        self._failures: dict[str, int] = {}
        self._epoch_since: dict[tuple[str, int], float] = {}
        self._resting: dict[tuple[str, Span], float] = {}
        self._cramped: dict[tuple[str, Span], float] = {}
        """Until when a tablet gets only smaller steps, since its pruning has found no room."""
        self._thinnings: dict[str, Thinning] = {}
        self._rewritten: list[tuple[float, str, int]] = []
        """When, in which collection, and how many bytes."""
        self._unsurveyed: list[tuple[float, File]] = []
        self._last_part: dict[str, float] = {}
        self._seals_wait = False
        self._as_of = 0
        """The heads of this round are no older than this revision."""
        self._busy_at = -math.inf
        self._waiting_since: dict[str, float] = {}

    async def run(self) -> bool:
        """One wave for each collection that needs it. True if any segments were merged."""
        # Stamped before anything is read: a purge waits for the floor, and so sees what a late merge writes.
        async with self._clock.stamp() as stamp:
            return await self._run(stamp)

    async def _run(self, stamp: int) -> bool:
        store, now, progress = self._context.etcd, time.monotonic(), False
        self._as_of = store.revision
        heads = {head.key: head.record for head in await HEADS.scan(store)}
        epochs = ((uid, head.epoch) for uid, head in heads.items())
        self._epoch_since = {epoch: self._epoch_since.get(epoch, now) for epoch in epochs}
        self._resting = {key: until for key, until in self._resting.items() if until > now}
        self._cramped = {key: until for key, until in self._cramped.items() if until > now}
        self._thinnings = {uid: its for uid, its in self._thinnings.items() if uid in heads}
        self._rewritten = [each for each in self._rewritten if each[0] > now - _GARBAGE_SECONDS]
        self._unsurveyed = [each for each in self._unsurveyed if each[0] >= self._survey.asked_at]
        imports = await self._look_at_writes(now)
        if self._last_part or await any_running(store):
            self._busy_at = now
        self._waiting_since = {uid: since for uid, since in self._waiting_since.items() if uid in heads}
        self._failures = {uid: count for uid, count in self._failures.items() if uid in heads}
        # Read after the heads. Pruning would take the rows that a purge has yet to count.
        uncounted = {each.record.uid for each in await PURGES.scan(store) if each.record.is_uncounted}
        for collection in (stored.record for stored in await COLLECTIONS.scan(store)):
            if (head := heads.get(uid := collection.uid)) and uid not in uncounted:
                idle = now - self._epoch_since[uid, head.epoch]
                importing = bool(collection.stage_of) or uid in self._last_part
                try:
                    progress |= await self._compact(
                        collection, head, idle, importing, sorted(imports[uid]), stamp
                    )
                except Error as error:
                    log.warning("%s cannot be compacted now: %s", collection.name, error)
        return progress

    async def _look_at_writes(self, now: float) -> defaultdict[str, set[int]]:
        """For each collection, the turns of its unfinished imports. Read the heads first."""
        store, imports = self._context.etcd, defaultdict[str, set[int]](set)
        for stored in await IMPORTS.scan(store):
            imports[stored.key.partition("/")[0]].add(stored.record.number)
        batches = await BATCHES.scan(store)
        for part in (each for each in batches if as_part(each.record.origin)):  # its import may have ended
            imports[uid := part.key.partition("/")[0]].add(import_in(part.record.origin))
            self._last_part[uid] = now
        self._last_part = {uid: at for uid, at in self._last_part.items() if at > now - _STOPPED_AFTER}
        self._seals_wait = bool(batches)
        for fallback in await FALLBACKS.scan(store):
            imports[fallback.key.rstrip("/")].update(fallback.record.imports)
        return imports

    async def _compact(
        self, collection: Collection, head: Head, idle: float, importing: bool, imports: list[int], stamp: int
    ) -> bool:
        """`importing` only saves work. It is `imports` that keeps the tombstones which they give way to."""
        uid, quiet = collection.uid, idle > _QUIET_AFTER
        layout = await self._layouts.load(uid, head)
        epochs: list[int] = []
        if any(tablet.dead or any(s.shared for s in tablet.segments) for tablet in layout.tablets):
            # Read after the head: any snapshot that is made later has the head's epoch or a later one.
            kept = {stored.record.epoch for stored in await self._snapshots.stored(uid)}
            # After the snapshots, since a job pins one until its verdicts name the epoch.
            collections = (stored.record for stored in await self._collections.refresh())
            epochs = sorted(kept | kept_epochs(collections, uid, kept))
        written = [(file.holders, file.size) for _, file in self._unsurveyed]

        def room_in(layout: Layout) -> Callable[[], DiskRoom]:
            """Most rounds have no merge, and need not count."""
            return cache(partial(DiskRoom, self._survey, layout, epochs, written, self._seals_wait))

        since = self._waiting_since.pop(uid, time.monotonic())
        is_bad_time = time.monotonic() < min(self._busy_at + _LULL, since + _LONGEST_WAIT)

        def waits(tablet: Tablet, run: range) -> bool:
            if importing or not can_wait(tablet, run):
                return False
            self._waiting_since[uid] = since
            return is_bad_time

        def regrouped(now: Head, old: Layout) -> tuple[Head, Layout] | None:
            disks = room_in(old)

            def is_spared(tablet: Tablet) -> bool:
                """A cut that no merge follows would only make the layout longer."""
                if importing or waits(tablet, range(len(tablet.segments))):
                    return True
                return not disks().take_for_cut(tablet)

            new = with_large_ones_cut(old, is_spared)
            if old.tail_from and now.epoch == head.epoch and idle > _TAIL_WAITS * _QUIET_AFTER:
                new = replace(new, tail_from=0)
            return None if new is old else (now, new)

        if regrouped(head, layout):
            return await self._layouts.update(collection, regrouped, stamp)
        failures = self._failures.get(uid, 0)
        builds = Builds(self._context.peers, self._clock, self._replicas, uid, failures)
        merged: list[Merged] = []

        def rest(tablet: Tablet, error: Error) -> None:
            log.warning("%s: %s", collection.name, error)
            self._resting[uid, tablet.span] = time.monotonic() + _REST_AFTER_FAILURE
            self._failures[uid] = failures + 1

        async def thin(step: Step) -> None:
            try:
                output = await self._thinnings[uid].run(step, builds, epochs, imports, stamp)
            except Error as error:
                return rest(step.tablet, error)
            merged.append(Merged({step.tablet.span: (step.segment,)}, output, Pruned()))
            self._unsurveyed += ((time.monotonic(), each.file) for each in output)

        async def merge(
            tablet: Tablet, run: range, inputs: dict[Span, tuple[Segment, ...]], size: int
        ) -> None:
            segments = tablet.segments[run.start : run.stop]
            prune = run.start == 0 and not importing

            def order(name: str, targets: list[Target]) -> Compact:
                return Compact(
                    segments=[self._replicas.ref(segment.file) for segment in segments],
                    span=tablet.span,
                    size=size,
                    epochs=epochs if prune else None,
                    imports=imports,
                    name=name,
                    stamp=stamp,
                    targets=targets,
                )

            if not segments:  # of empty tablets that are joined
                return merged.append(Merged(inputs, (), None))
            try:
                file, built = await builds.run(tablet, COMPACT, order, size, holders=_holders_if_cut(tablet))
            except Error as error:
                if prune and is_for_room(error):
                    self._cramped[uid, tablet.span] = time.monotonic() + _CRAMPED_FOR
                return rest(tablet, error)
            dropped = sum(segment.own_versions for segment in segments) - built.versions
            dead = max(dead_before(tablet, run.stop) - dropped, 0)
            pruned = Pruned(head.epoch, dead, bisect_left(epochs, head.epoch)) if prune else None
            outdated = united([each.outdated for each in segments], tablet.span) if run.start else b""
            output = Segment(
                file, built.versions, segments[0].first_epoch, tombstones=built.tombstones, outdated=outdated
            )
            merged.append(Merged(inputs, (output,) if built.versions else (), pruned))
            self._rewritten.append((time.monotonic(), uid, 0 if run.start else size))
            self._unsurveyed.append((time.monotonic(), file))

        work, disks, cramped = [], room_in(layout), []
        room = max(_GARBAGE_SHARE * sum(tablet.size for tablet in layout.tablets), _LEAST_GARBAGE)
        used = sum(size for _, whose, size in self._rewritten if whose == uid)
        async for group in breathing(_groups(layout, disks, importing)):
            tablet = joined(group)
            spared = sum(map(layout.is_open, tablet.segments))
            if len(group) > 1:
                run = range(len(tablet.segments) - spared)
                inputs = {each.span: tuple(s for s in each.segments if not s.shared) for each in group}
            elif run := to_merge(tablet, epochs, quiet, importing, spared):
                inputs = {tablet.span: tablet.segments[run.start : run.stop]}
            else:
                continue
            if (uid, tablet.span) in self._resting or (len(group) == 1 and waits(tablet, run)):
                continue
            may_thin = not (importing or frees_little(tablet))
            has_failed = may_thin and (uid, tablet.span) in self._cramped
            if is_cramped := len(group) == 1 and (has_failed or disks().is_too_large(tablet, run)):
                run = newest_within(tablet, run, disks().largest(tablet))
                inputs = {tablet.span: tablet.segments[run.start : run.stop]}
            size = sum(tablet.segments[at].own_size for at in run)
            is_due = (run or not is_cramped) and (run.start or not used or used + size <= room)
            if is_due and disks().take_for_merge(tablet, run, gives_way=is_cramped):
                used += 0 if run.start else size
                box = home_box(self._context.members, tablet)
                work.append((box, size, partial(merge, tablet, run, inputs, size)))
            elif is_cramped and may_thin:
                cramped.append(tablet)
        if cramped:
            thinning = self._thinnings.setdefault(uid, Thinning(self._context, self._replicas, self._survey))
            for step in await thinning.plan(layout, cramped, epochs, disks()):
                box = home_box(self._context.members, step.tablet)
                work.append((box, step.segment.own_size, partial(thin, step)))
        if not work:
            return False
        self._failures.pop(uid, None)
        await in_waves(work, RATE, lanes=1)
        change = partial(_with_merged, merged)
        # `--keep-outdated` may have brought back a version that was dropped here.
        no_loss = ROWS_GONE.not_written_after(uid + "/", self._as_of)
        return bool(merged) and await self._layouts.update(collection, change, stamp, only_if=[no_loss])


def _groups(layout: Layout, disks: Callable[[], DiskRoom], importing: bool) -> Iterator[list[Tablet]]:
    """Tablets that cannot be joined must still be merged one by one."""
    for group in in_groups(layout):
        whole = joined(group)
        if len(group) > 1 and (importing or disks().is_too_large(whole, range(len(whole.segments)))):
            yield from ([each] for each in group)
        else:
            yield group


def _holders_if_cut(tablet: Tablet) -> tuple[str, ...]:
    """A part is cut out where its parent's files are, so that only its own rows cross the network."""
    shared = [segment.file for segment in tablet.segments if segment.shared and not segment.is_tail]
    return max(shared, key=lambda file: file.size).holders if shared else ()


def home_box(members: Members, tablet: Tablet) -> str:
    names = _holders_if_cut(tablet) or tablet.homes
    return next((members.nodes[name].box for name in names if name in members.nodes), "")


def _with_merged(merged: list[Merged], head: Head, layout: Layout) -> tuple[Head, Layout]:
    """A merge whose tablets or inputs are no longer all there is left out: its file is garbage."""
    tablets = {tablet.span: tablet for tablet in layout.tablets}
    for inputs, output, pruned in merged:
        if not inputs.keys() <= tablets.keys():
            continue
        old = joined([tablets[span] for span in inputs])
        wanted = {segment.file.name for own in inputs.values() for segment in own}
        places = [at for at, segment in enumerate(old.segments) if segment.file.name in wanted]
        start = min(places, default=0)
        older, newer = old.segments[:start], old.segments[start + len(wanted) :]
        # New segments of a join's parts would overlap in their epochs, by which a loss is bounded.
        if places == list(range(start, start + len(wanted))) and (
            len(inputs) == 1 or (not older and all(map(layout.is_open, newer)))
        ):
            for span in inputs:
                del tablets[span]
            tablets[old.span] = replace(old, segments=(*older, *output, *newer), pruned=pruned or old.pruned)
    return head, replace(layout, tablets=tuple(tablets[span] for span in sorted(tablets)))
