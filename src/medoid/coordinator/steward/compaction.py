"""Merging large segments, and dropping the versions that no snapshot can see."""

import logging
import time
from bisect import bisect_left
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from medoid.catalog.clock import Clock
from medoid.catalog.data import BATCHES, COLLECTIONS, HEADS, IMPORTS, Collection, Head
from medoid.catalog.layout import Layout, Pruned, Segment, Tablet
from medoid.catalog.purges import PURGES
from medoid.coordinator.context import Context
from medoid.coordinator.data.builds import Builds
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.replicas import Replicas
from medoid.coordinator.data.snapshots import Snapshots
from medoid.coordinator.data.tiers import dead_before, to_merge
from medoid.coordinator.members import Members
from medoid.coordinator.steward.throttle import in_waves
from medoid.errors import Error
from medoid.net.loops import breathing
from medoid.protocol.files import COMPACT, COMPACT_SPAN, Compact, Target

log = logging.getLogger(__name__)

_QUIET_AFTER = 15.0  # seconds without a seal
RATE = 40e6  # bytes a second, on each box
_REST_AFTER_FAILURE = 30.0


class Merged(NamedTuple):
    tablet: int
    inputs: tuple[Segment, ...]
    output: tuple[Segment, ...]
    pruned: Pruned | None


class Compaction:
    def __init__(
        self, context: Context, clock: Clock, replicas: Replicas, layouts: Layouts, snapshots: Snapshots
    ) -> None:
        self._snapshots = snapshots
        self._context = context
        self._clock = clock
        self._replicas = replicas
        self._layouts = layouts
        self._failures: dict[str, int] = {}
        self._epoch_since: dict[tuple[str, int], float] = {}
        self._resting: dict[tuple[str, int], float] = {}

    async def run(self) -> bool:
        """One wave for each collection that needs it. True if any segments were merged."""
        # Stamped before anything is read: a purge waits for the floor, and so sees what a late merge writes.
        async with self._clock.stamp() as stamp:
            return await self._run(stamp)

    async def _run(self, stamp: int) -> bool:
        store, now, progress = self._context.etcd, time.monotonic(), False
        heads = {head.key: head.record for head in await HEADS.scan(store)}
        epochs = ((uid, head.epoch) for uid, head in heads.items())
        self._epoch_since = {epoch: self._epoch_since.get(epoch, now) for epoch in epochs}
        self._resting = {key: until for key, until in self._resting.items() if until > now}
        importing = {stored.key.partition("/")[0] for stored in await IMPORTS.scan(store)}
        # An import that was abandoned may still have parts to seal.
        importing |= {each.key.partition("/")[0] for each in await BATCHES.scan(store) if each.record.origin}
        self._failures = {uid: count for uid, count in self._failures.items() if uid in heads}
        # Read after the heads. Pruning would take the rows that a purge has yet to count.
        uncounted = {each.record.uid for each in await PURGES.scan(store) if each.record.is_uncounted}
        for collection in (stored.record for stored in await COLLECTIONS.scan(store)):
            if (head := heads.get(uid := collection.uid)) and uid not in uncounted:
                quiet = now - self._epoch_since[uid, head.epoch] > _QUIET_AFTER
                try:
                    progress |= await self._compact(collection, head, quiet, uid in importing, stamp)
                except Error as error:
                    log.warning("%s cannot be compacted now: %s", collection.name, error)
        return progress

    async def _compact(
        self, collection: Collection, head: Head, quiet: bool, importing: bool, stamp: int
    ) -> bool:
        uid = collection.uid
        layout = await self._layouts.load(uid, head)
        epochs: list[int] = []
        if any(tablet.dead for tablet in layout.tablets):
            # Read after the head: any snapshot that is made later has the head's epoch or a later one.
            epochs = sorted({stored.record.epoch for stored in await self._snapshots.stored(uid)})
        failures = self._failures.get(uid, 0)
        builds = Builds(self._context.peers, self._clock, self._replicas, uid, failures)
        merged: list[Merged] = []
        rpc = COMPACT_SPAN if head.splits else COMPACT

        async def merge(index: int, tablet: Tablet, run: range, size: int) -> None:
            inputs = tablet.segments[run.start : run.stop]
            refs = [self._replicas.ref(segment.file) for segment in inputs]
            prune = run.start == 0 and not importing  # old versions tell which parts of it are outranked

            def order(name: str, targets: list[Target]) -> Compact:
                return Compact(
                    segments=refs,
                    span=tablet.span,
                    epochs=epochs if prune else None,
                    name=name,
                    stamp=stamp,
                    targets=targets,
                )

            try:
                file, built = await builds.run(tablet, rpc, order, size, holders=_holders_if_shared(tablet))
            except Error as error:
                log.warning("%s: %s", collection.name, error)
                self._resting[uid, index] = time.monotonic() + _REST_AFTER_FAILURE
                self._failures[uid] = failures + 1
                return
            dropped = sum(segment.versions for segment in inputs) - built.versions
            dead = max(dead_before(tablet, run.stop) - dropped, 0)
            pruned = Pruned(head.epoch, dead, bisect_left(epochs, head.epoch)) if prune else None
            output = Segment(file, built.versions, inputs[0].first_epoch, tombstones=built.tombstones)
            merged.append(Merged(index, inputs, (output,) if built.versions else (), pruned))

        work = []
        async for index, tablet in breathing(enumerate(layout.tablets)):
            if (run := to_merge(tablet, epochs, quiet, importing)) and (uid, index) not in self._resting:
                size = sum(tablet.segments[at].file.size for at in run)
                box = home_box(self._context.members, tablet)
                work.append((box, size, partial(merge, index, tablet, run, size)))

        def publish(now: Head, current: Layout) -> tuple[Head, Layout] | None:
            return _with_merged(merged, now, current) if now.splits == head.splits else None

        if not work:
            return False
        self._failures.pop(uid, None)
        await in_waves(work, RATE, lanes=1)
        return bool(merged) and await self._layouts.update(collection, publish, stamp)


def _holders_if_shared(tablet: Tablet) -> tuple[str, ...]:
    """A part is cut out where its parent's files are, so that only its own rows cross the network."""
    shared = [segment.file for segment in tablet.segments if segment.shared]
    return max(shared, key=lambda file: file.size).holders if shared else ()


def home_box(members: Members, tablet: Tablet) -> str:
    names = _holders_if_shared(tablet) or tablet.homes
    return next((members.nodes[name].box for name in names if name in members.nodes), "")


def _with_merged(merged: list[Merged], head: Head, layout: Layout) -> tuple[Head, Layout]:
    """A merge whose inputs are no longer all there, or are shared now, is left out: its file is garbage."""
    tablets = list(layout.tablets)
    for index, inputs, output, pruned in merged:
        old = tablets[index]
        names, wanted = ([(s.file.name, s.shared) for s in run] for run in (old.segments, inputs))
        start = names.index(wanted[0]) if wanted[0] in names else len(names)
        if names[start : start + len(wanted)] == wanted:
            segments = (*old.segments[:start], *output, *old.segments[start + len(wanted) :])
            tablets[index] = replace(old, segments=segments, pruned=pruned or old.pruned)
    return head, replace(layout, tablets=tuple(tablets))
