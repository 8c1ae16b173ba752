"""Writing a task's output as a replicated file."""

from collections.abc import Awaitable, Callable

import pyarrow as pa

from medoid.node.shelf import Shelf
from medoid.protocol.files import Put, Spread
from medoid.protocol.outputs import Slice, Slices
from medoid.protocol.storing import Kept, Store
from medoid.rows.ipc import encode_table
from medoid.storage.container import pack

Outputs = Callable[[Slices], Awaitable[dict[Slice, pa.Table]]]


async def store(shelf: Shelf, outputs: Outputs, order: Store, _: memoryview) -> Kept | None:
    if not (found := await outputs(order.output)):
        return None
    file = await shelf.work(lambda: pack([encode_table(*found.values())]))
    holders = await shelf.spread(Spread(Put(order.name, file.digest, order.stamp), order.targets), file.data)
    return Kept(len(file.data), file.digest, tuple(holders))
