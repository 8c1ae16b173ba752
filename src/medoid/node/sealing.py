"""An epoch's writes to a tablet, or to the tail, as the versions of its next segment."""

from collections import Counter

import numpy as np
from msgspec.structs import replace

from medoid.net.loops import all_of
from medoid.node.lots import Pieces, pull, pull_lot
from medoid.node.reading import Reading
from medoid.node.rewriting import Rewriting
from medoid.node.shelf import Shelf
from medoid.protocol.fetching import cut, fetch_many
from medoid.protocol.files import Built, Piece, Seal
from medoid.rows.digest import MODULUS
from medoid.rows.ipc import decode_table
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.rows.schema import HASH
from medoid.storage import batch, segment, writes

_SUMMED = "gained", "died", "born_bytes", "died_bytes", "tombstone_bytes", "differing"


class Sealing:
    def __init__(self, shelf: Shelf, order: Seal, bulk: memoryview) -> None:
        self._shelf = shelf
        self._order = order
        *self._inline, self._known = cut(bulk, [*order.inline, order.known or 0])
        self._keys = Reading(shelf, ())
        self.counts = Built(versions=0)
        """What the spans so far have changed."""

    async def versions(self, span: Span) -> Ragged | None:
        """Of a part of the order's span. Each is asked for once."""
        order, (pulled, relayed) = self._order, await self._pull(span)
        older = Piece(tuple(order.segments), span)

        def apply() -> writes.Applied | None:
            tables = writes.label(pulled, bool(order.schema.dim)) + relayed
            inline = (Ragged.unfolded(decode_table(each)) for each in self._inline)
            if not (tables := tables + [rows for each in inline if (rows := each[span.rows_of(each.full)])]):
                return None
            hashes = np.sort(np.concatenate([each.full[HASH].to_numpy() for each in tables]))
            keys = [decode_table(self._known)] if len(self._known) else []
            keys += [each.keys_with(hashes) for each in self._keys.segments(older)]
            return writes.apply(tables, keys, order.epoch, order.span, order.oldest_import)

        new: list[Ragged] = []
        if applied := await self._keys.run([older], apply):
            self._count(applied)
            new += [applied.versions] if applied.versions else []
        pulled.clear()
        relayed.clear()
        versions = new[0] if new else None
        if order.fold and (new or span != order.span):  # with no writes at all, nothing need be folded
            folded = order.segments[-order.fold :]
            merging = Rewriting(self._shelf, folded, lambda old: segment.merge([*old, *new]))
            versions = await merging.versions(span) or versions
        return versions and segment.with_vectors(versions, order.schema)

    def _count(self, more: writes.Applied) -> None:
        old, most = self.counts, self._order.most_outdated if self._order.known is None else None
        self.counts = replace(
            old,
            checksum=(old.checksum + more.checksum) % MODULUS,
            replaced=dict(Counter(old.replaced) + Counter(more.replaced)),
            by_partition=old.by_partition.plus(more.by_partition) if old.by_partition else more.by_partition,
            outdated=(old.outdated + more.outdated)[:most],
            **{name: getattr(old, name) + getattr(more, name) for name in _SUMMED},
        )

    async def _pull(self, span: Span) -> tuple[Pieces, list[Ragged]]:
        """The span's rows of the bulk batches: from their holders, and from the lots."""
        order, shelf = self._order, self._shelf
        has_vectors = bool(order.schema.dim)
        lots = await all_of(pull_lot(shelf, lot, span, order.size, has_vectors) for lot in order.lots)
        pieces = await pull(shelf, [each for each in order.batches if each.is_ranged], span, order.size)
        others = [each for each in order.batches if not each.is_ranged]
        for splits in {each.splits_since for each in others}:
            alike = [each for each in others if each.splits_since == splits]
            sections = batch.sections_for(order.span.first >> splits, order.span.stop - 1 >> splits)
            found = await fetch_many(shelf.peers, [each.file for each in alike], sections, order.size)
            for each, rows in zip(alike, map(batch.read_piece, found), strict=True):
                if rows and (own := span.cut(rows)):
                    pieces.append((own, each.order, each.origin))
        return pieces, [rows for lot in lots for rows in lot]
