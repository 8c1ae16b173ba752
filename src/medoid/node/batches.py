"""Writing rows that a node has read or computed itself."""

from medoid.node.shelf import Shelf
from medoid.protocol.files import Put, Spread, Taken
from medoid.protocol.transfers import BatchOrder
from medoid.storage.container import Packed
from medoid.storage.preparing import Prepared


async def write_batch(shelf: Shelf, made: tuple[Prepared, Packed | None], order: BatchOrder) -> Taken | None:
    """`made` is from `prepare` with the order's shape. None if there are no rows."""
    prepared, file = made
    if file is None:
        return None
    put = Put(order.name, file.digest, order.stamp, use_reserve=False)
    holders = await shelf.spread(Spread(put, order.targets), file.data)
    return Taken(prepared, put.name, len(file.data), file.digest, tuple(holders))
