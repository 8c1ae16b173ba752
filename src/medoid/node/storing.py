"""Writing a task's output as a replicated file."""

from collections.abc import Awaitable, Callable
from functools import partial

import pyarrow as pa

from medoid.node.batches import write_batch
from medoid.node.computing import compute
from medoid.node.shelf import Shelf
from medoid.protocol.files import Put, Spread, Taken
from medoid.protocol.outputs import Slice, Slices
from medoid.protocol.storing import Kept, Save, Store
from medoid.rows.checks import check_rows
from medoid.rows.ipc import encode_table
from medoid.rows.schema import ID
from medoid.storage.container import pack
from medoid.storage.preparing import prepare

Outputs = Callable[[Slices], Awaitable[dict[Slice, pa.Table]]]


async def store(shelf: Shelf, outputs: Outputs, order: Store, _: memoryview) -> Kept | None:
    if not (found := await outputs(order.output)):
        return None
    file = await compute(lambda: pack([encode_table(*found.values())]))
    holders = await shelf.spread(Spread(Put(order.name, file.digest, order.stamp), order.targets), file.data)
    return Kept(len(file.data), file.digest, tuple(holders))


async def save(shelf: Shelf, outputs: Outputs, asked: Save, _: memoryview) -> tuple[bool, Taken | None]:
    if not (found := await outputs(asked.output)):
        return False, None
    (rows,) = found.values()
    made = await compute(prepare, partial(check_rows, rows.rename_columns({"id": ID})), asked.order.shape)
    return True, await write_batch(shelf, made, asked.order)
