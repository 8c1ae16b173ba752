"""An epoch's writes to a tablet, or to the tail, as the versions of its next segment."""

from collections import Counter

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from medoid.node.reading import Reading
from medoid.node.rewriting import Rewriting
from medoid.node.shelf import Shelf
from medoid.protocol.fetching import cut, fetch_many, fetch_slices
from medoid.protocol.files import Built, FileRef, Piece, Seal
from medoid.rows.digest import MODULUS
from medoid.rows.ipc import decode_table
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.rows.schema import HASH
from medoid.storage import batch, segment, writes

_SUMMED = "gained", "died", "born_bytes", "died_bytes", "tombstone_bytes"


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
        order, pulled = self._order, await self._pull(span)
        older = Piece(tuple(order.segments), span)

        def apply() -> writes.Applied | None:
            own = [
                (span.cut(rows), each.order, each.origin)
                for each in order.batches
                if (rows := pulled[each.file])
            ]
            tables = writes.label([piece for piece in own if piece[0].num_rows], bool(order.schema.dim))
            inline = (Ragged.unfolded(decode_table(each)) for each in self._inline)
            if not (tables := tables + [rows for each in inline if (rows := each[span.rows_of(each.full)])]):
                return None
            hashes = np.sort(np.concatenate([each.full[HASH].to_numpy() for each in tables]))
            keys = [decode_table(self._known)] if len(self._known) else []
            keys += [each.keys_with(hashes) for each in self._keys.segments(older)]
            return writes.apply(tables, keys, order.epoch, order.span)

        new: list[Ragged] = []
        if applied := await self._keys.run([older], apply):
            self._count(applied)
            new += [applied.versions] if applied.versions else []
        pulled.clear()
        versions = new[0] if new else None
        if order.fold and (new or span != order.span):  # with no writes at all, nothing need be folded
            folded = order.segments[-order.fold :]
            merging = Rewriting(self._shelf, folded, lambda old: segment.merge([*old, *new]))
            versions = await merging.versions(span) or versions
        return versions and segment.with_vectors(versions, order.schema)

    def _count(self, more: writes.Applied) -> None:
        old = self.counts
        self.counts = replace(
            old,
            checksum=(old.checksum + more.checksum) % MODULUS,
            replaced=dict(Counter(old.replaced) + Counter(more.replaced)),
            by_partition=old.by_partition.plus(more.by_partition) if old.by_partition else more.by_partition,
            outdated=b"" if self._order.known is None else old.outdated + more.outdated,
            **{name: getattr(old, name) + getattr(more, name) for name in _SUMMED},
        )

    async def _pull(self, span: Span) -> dict[FileRef, pa.Table | None]:
        """At least the span's rows of each bulk batch."""
        order, peers = self._order, self._shelf.peers
        ranged: dict[FileRef, tuple[Span, ...]] = {
            each.file: (span,) for each in order.batches if each.is_ranged
        }
        slices = await fetch_slices(peers, ranged, None, order.size, are_batches=True)
        found = {file: rows.lent(slice(None)).full for file, rows in zip(ranged, slices, strict=True)}
        others = [each for each in order.batches if not each.is_ranged]
        for splits in {each.splits_since for each in others}:
            files = [each.file for each in others if each.splits_since == splits]
            sections = batch.sections_for(order.span.first >> splits, order.span.stop - 1 >> splits)
            pieces = await fetch_many(peers, files, sections, order.size)
            found.update(zip(files, map(batch.read_piece, pieces), strict=True))
        return found
