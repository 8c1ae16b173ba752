"""A tablet's part in the commit of an import: which rows lose, and the patch with the versions that win."""

from functools import partial

import numpy as np
import pyarrow as pa

from medoid.node.computing import compute
from medoid.node.naming import Named
from medoid.node.reading import Reading
from medoid.node.shelf import Shelf
from medoid.protocol.files import Patch, Patched, Piece
from medoid.rows.annotating import bare_columns
from medoid.rows.digest import Tally
from medoid.rows.ipc import decode_table
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.rows.schema import HASH
from medoid.storage.recounting import fingerprints
from medoid.storage.rivals import (
    Rivals,
    are_from,
    find_ended,
    find_rivals,
    find_standing,
    patch_of,
    tombstones_of,
)
from medoid.storage.segment import CHECKSUM, ORIGIN, WIDTH, WRITTEN, join, merge


class Patching:
    def __init__(self, shelf: Shelf, order: Patch, bulk: memoryview) -> None:
        self._shelf = shelf
        self._order = order
        self._bulk = bulk
        self._later: list[pa.Table] = []
        self._ended: list[pa.Table] = []
        self._hidden: list[bytes] | None = [b""] * (len(order.staged) + 1)
        self._change = Tally((0,) * order.span.width, (0,) * order.span.width)
        self._died_bytes = self._replacing = self._gave_way = self._kept = 0
        self.size = 0
        """About the bytes of the patch."""

    async def compare(self, span: Span) -> None:
        """Once for each part of the order's span, in rising order."""
        order, keys = self._order, Reading(self._shelf, bare_columns(self._order.columns))
        own, staged = Piece(tuple(order.segments), span), Piece(tuple(order.staged), span)

        def find() -> tuple[Rivals | None, pa.Table | None]:
            if order.columns:
                return None, Named.find(keys, own, order.columns, decode_table(self._bulk)).live
            old, new = keys.segments(own), keys.segments(staged)
            rivals = (
                find_rivals(old, new, span, order.turn, order.ahead + order.yields_to)
                if old and new
                else None
            )
            if order.ahead or not order.ends:
                return rivals, find_standing(new, span, rivals) if order.ahead else None
            ended, spared = find_ended(old, new, span, order.ends), np.frombuffer(self._bulk, np.uint64)
            return rivals, ended.filter(~np.isin(ended[HASH].to_numpy(), spared))

        found, ended = await keys.run([own, staged], find)
        if found:
            self._lose(found.replaced, found.gave_way)
            self._replacing += found.replacing
            self._kept += int(are_from(found.replaced[ORIGIN].to_numpy(), order.ends).sum())
            self._gave_way += len(found.gave_way)
            self._later.append(found.later)
            self.size += int(found.later[WIDTH].to_numpy().sum())
            self._hide(found.met, found.later)
        if ended:
            self._lose(ended)
            self._ended.append(ended)
            self.size += ended.nbytes
            self._hide([b""] * len(order.staged), ended)

    def _lose(self, *rows: pa.Table) -> None:
        for lost in rows:
            gone = Tally.of(self._order.span, lost[HASH].to_numpy(), lost[CHECKSUM].to_numpy())
            self._change = self._change.plus(gone, -1)
            self._died_bytes += int(lost[WIDTH].to_numpy().sum())

    def _hide(self, by_staged: list[bytes], by_patch: pa.Table) -> None:
        if self._hidden:
            more = *by_staged, fingerprints(by_patch[HASH].to_numpy())
            hidden = [earlier + own for earlier, own in zip(self._hidden, more, strict=True)]
            self._hidden = hidden if sum(map(len, hidden)) <= self._order.most_outdated else None

    async def versions(self, span: Span) -> Ragged | None:
        """Of the patch, once all has been compared."""
        parts = []
        if self._later and len(later := span.cut(join(self._later))):
            rows, own = Reading(self._shelf), Piece(tuple(self._order.segments), span)
            copy = partial(patch_of, span=span, later=later, epoch=self._order.epoch)
            copies = await rows.run([own], lambda: copy(rows.segments(own)))
            parts.append(
                copies.select([it for it in copies.names if it != WRITTEN or self._order.notes_epochs])
            )
        if self._ended and len(ended := span.cut(join(self._ended))):
            parts.append(await compute(tombstones_of, ended, self._order.epoch))
        return await compute(merge, parts) if parts[1:] else next(iter(parts), None)

    @property
    def counts(self) -> Patched:
        return Patched(
            versions=0,
            died=-sum(self._change.counts),
            died_bytes=self._died_bytes,
            by_partition=self._change,
            replacing=self._replacing,
            gave_way=self._gave_way,
            ended=sum(map(len, self._ended)),
            kept=self._kept,
            hidden=self._hidden,
        )
