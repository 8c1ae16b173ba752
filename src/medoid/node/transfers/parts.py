"""Reading an import's files, and writing each part as a batch."""

import asyncio
from collections.abc import Iterator
from itertools import islice

import pyarrow as pa
from msgspec.structs import replace

from medoid.api.transfers import MAX_LISTED, SkippedRow
from medoid.node.batches import write_batch
from medoid.node.shelf import Shelf
from medoid.node.transfers.worker import Worker
from medoid.readers.confinement import Confinement
from medoid.readers.orders import Part, ReadPart
from medoid.readers.recipe import name_of_rows
from medoid.rows.checks import BadRow, check_rows
from medoid.rows.origins import joined
from medoid.rows.schema import Schema
from medoid.storage.container import Packed
from medoid.storage.preparing import Prepared, prepare

_COPIES_IN_MEMORY = 3  # as read, sorted and packed
_KEPT_OPEN = 120.0  # seconds for which the next part may take to be asked for

_Parts = Iterator[tuple[Part, pa.Table]]


class Parts:
    def __init__(self, shelf: Shelf, worker: Worker) -> None:
        self._shelf = shelf
        self._worker = worker
        self._open: dict[tuple[str, int], _Parts] = {}
        """By feed and next part. Without one, the earlier parts are read again."""

    async def read(self, order: ReadPart, _: memoryview) -> Part:
        parts = self._open.pop((order.feed, order.number), None) or islice(
            _parts(order, self._worker.confinement(order.reach)), order.number, None
        )

        def make() -> tuple[Part, tuple[Prepared, Packed | None] | None]:
            part, rows = next(parts)

            def checked(schema: Schema) -> pa.Table:
                return rows if _fit(order.recipe.schema, schema) else check_rows(rows, schema)

            return part, prepare(checked, order.batch.shape) if order.batch else None

        memory = _COPIES_IN_MEMORY * (order.part_bytes + order.recipe.batch_bytes)
        async with self._worker.turn(order.reach.team, memory) as run:
            part, made = await run(make)
            taken = order.batch and await write_batch(self._shelf, made, order.batch)
        if not part.is_last:
            self._open[key := (order.feed, order.number + 1)] = parts
            asyncio.get_running_loop().call_later(_KEPT_OPEN, self._open.pop, key, None)
        return replace(part, taken=taken)


def _parts(order: ReadPart, confinement: Confinement) -> _Parts:
    """It keeps none of a part's rows while it waits."""
    tables, skipped, doubts = list[pa.Table](), list[BadRow](), list[str]()
    left = sum(shard.rows for shard in order.shards)

    def cut() -> tuple[Part, pa.Table]:
        rows = joined(tables)
        part = Part(
            rows=len(rows),
            name=name_of_rows(rows),
            skipped_rows=len(skipped),
            skipped=[
                SkippedRow(bad.row, _plain(bad.id), bad.reason, bad.file) for bad in skipped[:MAX_LISTED]
            ],
            doubts=list(doubts),
            is_last=not left,
        )
        for each in tables, skipped, doubts:
            each.clear()
        return part, rows

    for shard in order.shards:
        doubt = doubts.append if order.starts_input and shard is order.shards[0] else None
        for rows, bad in order.recipe.batches(shard.on(confinement.at), doubt=doubt):
            tables.append(rows)
            skipped += bad
            left -= len(rows) + len(bad)
            size = sum(table.nbytes for table in tables) + order.recipe.batch_bytes // 2
            if left and (size >= order.part_bytes or len(skipped) >= MAX_LISTED):
                yield cut()
    yield cut()  # only now has every reader seen its file's end


def _fit(read_for: Schema, schema: Schema) -> bool:
    """Another write may have created the collection since, or one of these attributes."""
    same = replace(read_for, attributes=schema.attributes, origins=schema.origins) == schema
    return same and all(
        schema.attributes.get(name, kind) == kind for name, kind in read_for.attributes.items()
    )


def _plain(sent_id: object) -> object:
    return sent_id if isinstance(sent_id, int | float | str | None) else str(sent_id)
