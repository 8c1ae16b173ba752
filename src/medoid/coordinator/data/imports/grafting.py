"""Listing a stage's segments as the next epochs of its collection. No staged row is written again.

Each tablet compares the staged keys with its own. Where its newest version has the import's turn or a later
one, that version is copied into a *patch*, which is listed after the staged segments. The patch also has the
tombstones of the rows that a table's new version lacks. A purge withdraws entries by a patch with no stage.
"""

from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from medoid.catalog.clock import Clock
from medoid.catalog.data import Collection, File, Head, Weights
from medoid.catalog.layout import Layout, Segment, Tablet
from medoid.coordinator.context import Context
from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.data.writes.builds import Builds
from medoid.coordinator.data.writes.epochs import grown_from, weights_after
from medoid.coordinator.data.writes.splits import Split, Splits
from medoid.coordinator.upgrade import is_finished
from medoid.net.loops import all_of
from medoid.net.wire import Bytes
from medoid.protocol.files import PATCH, Built, Patch, Patched, Target
from medoid.rows.digest import MODULUS, Tally
from medoid.storage.recounting import united
from medoid.storage.segment import STAGED


class Sealed(NamedTuple):
    head: Head
    layout: Layout


class Graft(NamedTuple):
    """What a commit adds to a collection at one epoch."""

    turn: int
    epoch: int
    """The patches', which is the last."""
    shift: int
    staged: Sealed
    added: Layout
    """Each tablet has the new segments, and counts what they change."""
    patches: list[Patched]
    before: Split | None = None
    """It brings the collection to the stage's partitions."""
    after: Split | None = None

    def onto(self, own: Sealed, staged: Layout) -> Sealed | None:
        """The layouts may be later ones of the same rows. None if upkeep has changed what it rests on."""
        if staged.shape != self.staged.layout.shape:
            return None
        pairs = zip(self.staged.layout.stored(), staged.stored(), strict=True)
        moved = {
            _shifted(old.file, self.shift): _shifted(new.file, self.shift) for (old, _), (new, _) in pairs
        }
        start = own.layout if own.head.layout else self.added.emptied()
        doubled = self.before.apply(start) if self.before else start
        joined = doubled and _joined(doubled, self.added.with_files(moved), self.epoch)
        layout = self.after.apply(joined) if joined and self.after else joined
        return Sealed(self._head(own, layout), layout) if layout else None

    def _head(self, own: Sealed, layout: Layout) -> Head:
        stage, weights = self.staged.head, self.staged.head.weights or Weights(0)
        born, died = weights.live + weights.died, weights.died
        staged = Built(
            versions=0, died=stage.died, born_bytes=born, died_bytes=died, tombstone_bytes=weights.tombstones
        )
        built = [staged, *self.patches]
        return replace(
            own.head,
            epoch=self.epoch,
            rows=sum(each.rows for each in layout.tablets),
            checksum=sum(sum(each.checksums or ()) for each in layout.tablets) % MODULUS,
            died=own.head.died + sum(each.died for each in built),
            weights=weights_after(own.head, own.layout, built),
            replaced={},
            grown_from=grown_from(own.head, layout, built),
            shifts=own.head.shifts | ({self.turn: self.shift} if self.turn else {}),
        )


class Grafter:
    def __init__(self, context: Context, clock: Clock, replicas: Replicas) -> None:
        self._context = context
        self._clock = clock
        self._replicas = replicas
        self._splits = Splits(context, replicas)

    async def prepare(
        self,
        collection: Collection,
        turn: int,
        own: Sealed,
        staged: Sealed,
        stamp: int,
        ends: Sequence[int] = (),
        columns: Sequence[str] = (),
        bulk: Sequence[Bytes] = (),
        ahead: Sequence[int] = (),
        spared: np.ndarray | None = None,
        yields_to: Sequence[int] = (),
    ) -> Graft:
        """The lists of turns are as in `Patch`, and `spared` has the sorted hashes that `ends` leaves.

        With `columns`, the rows are deleted that have one of the `bulk`'s IDs there. The turn is then 0.
        """
        shift, added = own.head.epoch - STAGED, staged.layout if staged.head.layout else own.layout.emptied()
        epoch, before = staged.head.epoch + shift + 1, None
        layout = own.layout if own.head.layout else added.emptied()
        await self._replicas.know(each.file for some in (layout, added) for each, _ in some.stored())
        if (times := _doublings(added, layout)) > 0:
            added = replace(added, tablets=tuple(await self._splits.count(added, staged.head.epoch, times)))
        elif times < 0 or not layout.has_checksums:
            before = Split(
                -times, await self._splits.count(layout, epoch, -times), added if times else layout
            )
            layout = before.apply(layout) or layout
        builds = Builds(self._context.peers, self._clock, self._replicas, collection.uid)
        ref, patches = cache(self._replicas.ref), list[Patched]()
        notes_epochs = await is_finished(self._context, to=8)

        async def compare(old: Tablet, new: Tablet) -> Tablet:
            segments = [
                replace(s, file=_shifted(s.file, shift), first_epoch=s.first_epoch + shift)
                for s in new.segments
            ]
            if not ((old.segments and (segments or ends or columns)) or (ahead and segments)):
                return replace(new, segments=tuple(segments))
            searched = old.segments if ends or columns else ()
            versions = sum(each.own_versions for each in [*segments, *searched])

            def order(name: str, targets: list[Target]) -> Patch:
                return Patch(
                    span=old.span,
                    segments=[ref(each.file) for each in old.segments],
                    staged=[ref(each.file) for each in segments],
                    versions=versions,
                    turn=turn,
                    ends=list(ends),
                    ahead=list(ahead),
                    yields_to=list(yields_to),
                    notes_epochs=notes_epochs,
                    columns=list(columns),
                    epoch=epoch,
                    most_outdated=layout.most_outdated_in(old.span),
                    name=name,
                    stamp=stamp,
                    targets=targets,
                )

            # At worst all of its rows give way, and as many of the tablet's are copied.
            size = new.size + old.size * bool(searched)
            sent = bulk if spared is None else [spared[old.span.among(spared)].tobytes()]
            file, built = await builds.run(old, PATCH, order, size, sent)
            patches.append(built)
            if built.versions:
                segments.append(
                    Segment(file, built.versions, epoch, tombstones=built.tombstones, outdated=b"")
                )
            hidden: Sequence[bytes | None] = built.hidden or [None] * len(segments)
            noted = (
                replace(s, outdated=united([s.outdated, hidden[at]], old.span))
                for at, s in enumerate(segments)
            )
            return replace(new.plus(built.change), segments=tuple(noted))

        tablets = await all_of(compare(*pair) for pair in _aligned(layout, added))
        graft = Graft(turn, epoch, shift, staged, replace(added, tablets=tuple(tablets)), patches, before)
        whole = _joined(layout, graft.added, epoch)
        return graft._replace(after=await self._splits.plan(collection, whole, epoch))


def _shifted(file: File, shift: int) -> File:
    return replace(file, shift=shift)


def _doublings(start: Layout, end: Layout) -> int:
    """Negative if it is `end` that has fewer partitions."""
    return end.partitions.bit_length() - start.partitions.bit_length()


def _aligned(own: Layout, added: Layout) -> list[tuple[Tablet, Tablet]]:
    """Their tablets, cut alike. They are so already, unless nodes have come or gone during the import."""
    own = own.cut_at(edge for each in added.tablets if each.segments for edge in each.span[:2])
    added, pairs = added.cut_at(each.span.first for each in own.tablets), []
    places = added.by_partition()
    for tablet in own.tablets:
        other = added.tablets[places[tablet.span.first]]
        nothing = Tablet(tablet.span, (0,) * tablet.span.width, (0,) * tablet.span.width, tablet.homes)
        pairs.append((tablet, replace(other, homes=tablet.homes) if other.segments else nothing))
    return pairs


def _joined(own: Layout, added: Layout, epoch: int) -> Layout:
    tablets = (
        replace(
            old.plus(Tally(new.counts, new.checksums or ())),
            segments=old.segments + new.segments,
            changed=epoch,
        )
        if new.segments
        else old
        for old, new in _aligned(own, added)
    )
    return replace(own, tablets=tuple(tablets), tail_from=0).within_room()
