"""A tablet's part in the commit of an import: which rows lose, and the patch with the versions that win."""

from functools import partial

import pyarrow as pa

from medoid.node.reading import Reading
from medoid.node.shelf import Shelf
from medoid.protocol.files import Patch, Patched, Piece
from medoid.rows.digest import Tally
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.rows.schema import HASH
from medoid.storage.recounting import fingerprints
from medoid.storage.rivals import Rivals, find_rivals, patch_of
from medoid.storage.segment import CHECKSUM, WIDTH, join


class Patching:
    def __init__(self, shelf: Shelf, order: Patch) -> None:
        self._shelf = shelf
        self._order = order
        self._later: list[pa.Table] = []
        self._hidden: list[bytes] | None = [b""] * (len(order.staged) + 1)
        self._change = Tally((0,) * order.span.width, (0,) * order.span.width)
        self._died_bytes = self._replacing = self._gave_way = 0
        self.size = 0
        """About the bytes of the patch."""

    async def compare(self, span: Span) -> None:
        """Once for each part of the order's span, in rising order."""
        order, keys = self._order, Reading(self._shelf, ())
        own, staged = Piece(tuple(order.segments), span), Piece(tuple(order.staged), span)

        def find() -> Rivals | None:
            return find_rivals(keys.segments(own), keys.segments(staged), span, order.turn)

        if (found := await keys.run([own, staged], find)) is None:
            return
        for lost in found.replaced, found.gave_way:
            gone = Tally.of(order.span, lost[HASH].to_numpy(), lost[CHECKSUM].to_numpy())
            self._change = self._change.plus(gone, -1)
            self._died_bytes += int(lost[WIDTH].to_numpy().sum())
        self._replacing += found.replacing
        self._gave_way += len(found.gave_way)
        self._later.append(found.later)
        self.size += int(found.later[WIDTH].to_numpy().sum())
        if self._hidden:
            more = *found.met, fingerprints(found.later[HASH].to_numpy())
            hidden = [earlier + own for earlier, own in zip(self._hidden, more, strict=True)]
            self._hidden = hidden if sum(map(len, hidden)) <= order.most_outdated else None

    async def versions(self, span: Span) -> Ragged | None:
        """Of the patch, once all has been compared."""
        if not (self._later and len(later := span.cut(join(self._later)))):
            return None
        rows, own = Reading(self._shelf), Piece(tuple(self._order.segments), span)
        copy = partial(patch_of, span=span, later=later, epoch=self._order.epoch)
        return await rows.run([own], lambda: copy(rows.segments(own)))

    @property
    def counts(self) -> Patched:
        return Patched(
            versions=0,
            died=-sum(self._change.counts),
            died_bytes=self._died_bytes,
            by_partition=self._change,
            replacing=self._replacing,
            gave_way=self._gave_way,
            hidden=self._hidden,
        )
