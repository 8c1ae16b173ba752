"""A collection's next epoch without its lost segments, and without the rows that those may have outdated."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from medoid.catalog.data import Collection, Head, Weights
from medoid.catalog.layout import Layout, Pruned, Segment, Tablet
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.recounts import Recounter, tally_at
from medoid.coordinator.data.writes.builds import Builds
from medoid.coordinator.losses.gaps import Filled
from medoid.coordinator.losses.precautions import Remains
from medoid.coordinator.losses.relisting import Relisted
from medoid.net.loops import all_of
from medoid.protocol.fetching import lay_out
from medoid.protocol.files import SEAL, Seal, Target
from medoid.rows.digest import MODULUS
from medoid.rows.ipc import encode_table
from medoid.rows.schema import HASH, ID
from medoid.storage import writes
from medoid.storage.recounting import fingerprints, united

_DROPPED_AT_ONCE = 4  # tablets, whose IDs pass through this process


class ListLost(Exception):
    """Neither the layout nor a file says which rows a lost segment had outdated."""


class Remainder(NamedTuple):
    head: Head
    layout: Layout
    tablets: list[int]
    """Those that have lost rows."""
    whole_before: float
    doubtful: int = 0

    @property
    def partitions(self) -> list[int]:
        return [index for at in self.tablets for index in range(*self.layout.tablets[at].span[:2])]

    def is_whole(self, epoch: int) -> bool:
        return epoch < self.whole_before

    def applied(self, surveyed: Layout, later: Layout) -> Layout | None:
        """Its layout, with the upkeep that a later one of the same epoch has had. None if they clash."""
        if [each.span for each in surveyed.tablets] != [each.span for each in later.tablets]:
            return None
        tablets = list(later.tablets)
        for at in self.tablets:
            own, now = self.layout.tablets[at], tablets[at]
            moved = dict(zip(surveyed.tablets[at].segments, now.segments, strict=False))
            if len(surveyed.tablets[at].segments) != len(now.segments) or any(
                old.file.name != new.file.name or (old != new and old not in own.segments)
                for old, new in moved.items()
            ):
                return None
            segments = tuple(moved.get(each, each) for each in own.segments)
            tablets[at] = replace(own, homes=now.homes, segments=segments)
        return replace(later, tablets=tuple(tablets), tail_from=0)


class Salvage:
    """Works out one `Remainder`."""

    def __init__(self, data: Data, collection: Collection, head: Head, stamp: int) -> None:
        self._replicas = data.replicas
        self._head = head
        self._stamp = stamp
        self._recounter = Recounter(data.context.peers, data.replicas)
        self._builds = Builds(data.context.peers, data.clock, data.replicas, collection.uid)
        self._turns = asyncio.Semaphore(_DROPPED_AT_ONCE)
        self._tombstone_bytes = 0

    async def without(self, layout: Layout, lost: set[str], remains: Remains, needs_lists: bool) -> Remainder:
        """Each lost segment gives its place and its epoch to tombstones for the rows that it had outdated.

        So earlier snapshots keep those rows, later writes still win, and a purge that would have reached the
        segment reaches the tombstones. With no list of them, all older rows go, unless it `needs_lists`.
        """
        old = layout.tablets
        sound = [replace(t, segments=tuple(s for s in t.segments if s.file.name not in lost)) for t in old]
        harmed = [at for at, tablet in enumerate(old) if tablet != sound[at]]
        totals = await self._recounter.recount([sound[at] for at in harmed], [self._head.epoch])
        found = {at: sum(tally_at(own).counts) for at, own in zip(harmed, totals, strict=True)}
        harmless = _only_added(layout, lost, found)

        async def mend(at: int) -> tuple[int, Tablet]:
            tablet = replace(old[at], segments=())
            for each in old[at].segments:
                if each.file.name not in lost:
                    tablet = replace(tablet, segments=(*tablet.segments, each))
                elif each.file.name not in harmless and tablet.segments:
                    prints = await remains.outdated(each, tablet.span)
                    if prints is None and needs_lists:
                        raise ListLost
                    if prints != b"":
                        tablet = await self._deleting(tablet, each.first_epoch, {each.first_epoch: prints})
            return at, tablet

        rest = await self.next_epoch(layout, dict(await all_of(map(mend, harmed))))
        return rest._replace(doubtful=sum(rows - rest.layout.tablets[at].rows for at, rows in found.items()))

    async def replayed(
        self,
        layout: Layout,
        mended: dict[int, Filled],
        remains: Remains,
        may_revive: bool,
        known: dict[int, bytes],
    ) -> Remainder:
        """Where a fallback lacked a write, the lost segment's list still says which older rows must go.

        So do the fingerprints that are `known` of some epochs.
        """

        async def mend(at: int) -> tuple[int, Tablet]:
            tablet, unsaved = layout.tablets[at], mended[at].unsaved
            outdated: dict[int, bytes | None] = {
                epoch: own for epoch, each in known.items() if (own := united([each], tablet.span))
            }
            for each in mended[at].gone if may_revive else unsaved:
                prints = await remains.outdated(each, tablet.span)
                if prints or (prints is None and each in unsaved):
                    outdated[each.first_epoch] = prints and prints + (outdated.get(each.first_epoch) or b"")
            return at, await self._deleting(tablet, self._head.epoch + 1, outdated)

        rest = await self.next_epoch(layout, dict(await all_of(map(mend, mended))))
        return rest._replace(doubtful=sum(each.rows for each in layout.tablets) - rest.head.rows)

    async def proven(self, found: Relisted, purging: bool) -> Remainder:
        """Of a layout that was found again, the rows that a checksum vouches for.

        The others get tombstones, so that earlier snapshots keep them. While the collection is `purging`,
        their segments go instead, unless they follow every delete: a tombstone could keep a purged ID.
        """

        async def mend(at: int) -> tuple[int, Tablet]:
            tablet = found.layout.tablets[at]
            if found.grown_from or purging:
                early = (each for each in tablet.segments if each.first_epoch <= found.grown_from)
                tablet = replace(tablet, segments=tuple(early))
            epoch = self._head.epoch + 1
            return at, await self._deleting(tablet, epoch, {epoch: None}, since=found.grown_from + 1)

        return await self.next_epoch(found.layout, dict(await all_of(map(mend, found.unproven))))

    async def next_epoch(self, layout: Layout, mended: dict[int, Tablet]) -> Remainder:
        head, epoch = self._head, self._head.epoch + 1
        left = [mended.get(at, tablet) for at, tablet in enumerate(layout.tablets)]
        counted = await self._recounter.recount(left, [epoch])
        for at in mended:
            left[at] = replace(left[at].with_tally(tally_at(counted[at])), changed=epoch, pruned=Pruned())
        totals = [each for own in counted for each in own]
        rows, width = sum(each.rows for each in left), sum(each.widths[0] for each in totals)
        weights = head.weights or Weights(width)
        new = replace(
            head,
            epoch=epoch,
            rows=rows,
            checksum=sum(each.checksums[0] for each in totals) % MODULUS,
            died=head.died + max(head.rows - rows, 0),
            weights=Weights(
                width, weights.died + max(weights.live - width, 0), weights.tombstones + self._tombstone_bytes
            ),
            grown_from={},
        )
        gone = (
            each for at in mended for each in layout.tablets[at].segments if each not in left[at].segments
        )
        whole_before = min((each.first_epoch for each in gone), default=math.inf)
        rest = replace(layout, tablets=tuple(left), tail_from=0).within_room()
        return Remainder(new, rest, list(mended), whole_before)

    async def _deleting(
        self, tablet: Tablet, epoch: int, prints: dict[int, bytes | None], since: int = 0
    ) -> Tablet:
        """With a segment of that epoch, which deletes its rows from before each epoch of `prints`.

        Those are all such rows, or the ones with these fingerprints.
        """
        if not (tablet.segments and prints):
            return tablet
        async with self._turns:
            found = [await self._recounter.live_ids(tablet, *each, since) for each in prints.items()]
            if not (ids := await asyncio.to_thread(_united, found)):
                return tablet
            (deletes,) = writes.label([(ids, 0, 0)])
            table = encode_table(deletes.folded())

            def order(name: str, targets: list[Target]) -> Seal:
                return Seal(
                    partition=tablet.span.first,
                    span=tablet.span,
                    epoch=epoch,
                    schema=self._head.schema,
                    batches=[],
                    size=0,
                    rows=len(ids),
                    inline=[len(table)],
                    segments=[self._replicas.ref(each.file) for each in tablet.segments],
                    fold=0,
                    name=name,
                    stamp=self._stamp,
                    targets=targets,
                )

            file, built = await self._builds.run(tablet, SEAL, order, len(table), lay_out([table]))
        self._tombstone_bytes += built.tombstone_bytes
        # Those of all rows could fill the memory.
        outdated = fingerprints(ids[HASH].to_numpy()) if all(prints.values()) else None
        segment = Segment(file, built.versions, epoch, tombstones=built.tombstones, outdated=outdated)
        return replace(tablet, segments=(*tablet.segments, segment))


def _united(tables: Sequence[pa.Table]) -> pa.Table:
    ids = (
        pa.concat_tables(each.select([ID, HASH]) for each in tables)
        .group_by([ID, HASH], use_threads=False)
        .aggregate([])
    )
    return ids.sort_by([(HASH, "ascending"), (ID, "ascending")])


def _only_added(layout: Layout, lost: set[str], found: dict[int, int]) -> set[str]:
    """The lost files that the counts clear. `found` are the live rows that each harmed tablet is left with.

    A lost version accounts for at most one of the rows that are missing, and for none if it deleted or
    replaced a row that survives. So if some tablets miss as many rows as their lost files had versions,
    none of their rows is outdated.
    """
    own = {at: [each for each in layout.tablets[at].segments if each.file.name in lost] for at in found}

    def adds_up(tablets: Sequence[int]) -> bool:
        versions = {each.file.name: each.versions for at in tablets for each in own[at]}
        return sum(layout.tablets[at].rows - found[at] for at in tablets) == sum(versions.values())

    sharing = defaultdict[str, list[int]](list)
    for at, segments in own.items():
        for each in segments:
            sharing[each.file.name].append(at)
    return lost if adds_up(list(found)) else {name for name, tablets in sharing.items() if adds_up(tablets)}
