"""Reading an import's files, and writing each part as a batch."""

import time
from collections.abc import Callable, Iterator
from functools import partial
from itertools import islice, starmap
from pickle import PickleBuffer

import pyarrow as pa
from msgspec.structs import replace

from medoid.api.transfers import MAX_LISTED, SkippedRow
from medoid.errors import BadRequest
from medoid.node.batches import write_batch
from medoid.node.shelf import Shelf
from medoid.node.transfers.readers import Readers
from medoid.node.transfers.reading_process import Ask
from medoid.node.transfers.worker import Worker
from medoid.readers.confinement import Confinement
from medoid.readers.cutting import parts_of
from medoid.readers.headers import named
from medoid.readers.orders import Part, ReadPart
from medoid.readers.recipe import Batch, name_of_rows
from medoid.rows.checks import check_rows, ids_of_bad
from medoid.rows.schema import Schema
from medoid.storage.container import Packed
from medoid.storage.preparing import Prepared, prepare

_COPIES_IN_MEMORY = 3  # as read, sorted and packed
_KEPT_OPEN = 120.0  # seconds for which the next part may take to be asked for

_Parts = Iterator[tuple[Part, pa.Table]]
_open: dict[tuple[str, int], tuple[_Parts, float]] = {}
"""Of the reading process, by feed and next part. Without one, the earlier parts are read again."""


class Parts:
    def __init__(self, shelf: Shelf, worker: Worker, readers: Readers) -> None:
        self._shelf, self._worker, self._readers = shelf, worker, readers

    async def read(self, order: ReadPart, _: memoryview) -> Part:
        memory = _COPIES_IN_MEMORY * (order.part_bytes + order.recipe.batch_bytes)
        what, work = named(order.shards), partial(_make, order, self._worker.confined(order.reach))
        async with self._readers.in_turn(order.reach.team, memory, what, work) as (part, prepared, file):
            self._readers.keep_for(order.feed, 0 if part.is_last else _KEPT_OPEN)
            made = prepared, file and Packed(memoryview(file[0]), file[1])
            return replace(part, taken=order.batch and await write_batch(self._shelf, made, order.batch))


def _make(
    order: ReadPart, confined: Callable[[], Confinement], _ask: Ask
) -> tuple[Part, Prepared, tuple[PickleBuffer, str] | None]:
    for key, (_, since) in _open.copy().items():
        if time.monotonic() - since > _KEPT_OPEN and key[0] != order.feed:
            _open.pop(key, None)
    left = _open.pop((order.feed, order.number), None)
    parts = left[0] if left else _reopened(order, confined())
    part, rows = next(parts)
    if (left or order.skips) and order.edition not in ("", part.edition):
        del rows  # they may not belong with the earlier parts, which this reader may never have seen
        part, rows = next(parts := _reopened(replace(order, skips=False), confined()))

    def checked(schema: Schema) -> pa.Table:
        return rows if _fit(order.recipe.schema, schema) else check_rows(rows, schema)

    prepared, file = prepare(checked, order.batch.shape) if order.batch else (Prepared(), None)
    if not part.is_last:
        _open[order.feed, order.number + 1] = parts, time.monotonic()
    return part, prepared, file and (PickleBuffer(file.data), file.digest)


def _reopened(order: ReadPart, confinement: Confinement) -> _Parts:
    """From the order's part on. Tags may not show a change, so the earlier parts must be those written."""
    may_skip = order.skips and (order.edition or not order.number)
    if may_skip and not order.first_row % order.recipe.batch_rows:  # or it would cut other batches
        return _parts(order, confinement, order.first_row)
    parts, again = _parts(order, confinement), replace(order, number=0, earlier="")
    for part, _ in islice(parts, order.number):
        again = again.after(part)
    if order.earlier not in ("", again.earlier):
        raise BadRequest(f"{named(order.shards)}: it has changed while it was read")
    return parts


def _parts(order: ReadPart, confinement: Confinement, first_row: int = 0) -> _Parts:
    """It keeps none of a part's rows while it waits."""
    doubts = list[str]()
    edition = order.shards[0].files[0].on(confinement.at).edition if order.can_skip else str
    at_first = edition()

    def batches() -> Iterator[Batch]:
        for shard in order.shards:
            doubt = doubts.append if order.starts_input and shard is order.shards[0] else None
            own = shard.on(confinement.at)
            yield from order.recipe.batches(
                own.from_row(first_row) if first_row else own, shard.first_row, doubt
            )

    def described(batch: Batch, is_last: bool) -> tuple[Part, pa.Table]:
        rows, skipped = batch
        part = Part(
            rows=len(rows),
            name=name_of_rows(rows),
            skipped_rows=len(skipped),
            skipped=[
                SkippedRow(bad.row, _plain(bad.id), bad.reason, bad.file) for bad in skipped[:MAX_LISTED]
            ],
            skipped_ids=ids_of_bad(
                skipped if order.recipe.id_column else (), order.recipe.schema.id_type
            ).to_pylist(),
            doubts=list(doubts),
            is_last=is_last,
            edition=at_first if edition() == at_first else "",
        )
        doubts.clear()
        return part, rows

    count = sum(shard.rows_kept for shard in order.shards) - first_row
    return starmap(described, parts_of(order.recipe, batches(), count, order.part_bytes))


def _fit(read_for: Schema, schema: Schema) -> bool:
    """Another write may have created the collection since, or one of these attributes."""
    same = replace(read_for, attributes=schema.attributes, origins=schema.origins) == schema
    return same and all(
        schema.attributes.get(name, kind) == kind for name, kind in read_for.attributes.items()
    )


def _plain(sent_id: object) -> object:
    return sent_id if isinstance(sent_id, int | float | str | None) else str(sent_id)
