"""A snapshot's rows, in the order of their partitions."""

import asyncio
import itertools
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterator, Sequence

import pyarrow as pa
from msgspec.structs import replace

from medoid.api.export import Contents
from medoid.coordinator.data.replicas.locating import as_one, place_of
from medoid.coordinator.data.snapshots import Snapshot, Snapshots
from medoid.errors import NotFound, Unavailable
from medoid.net.hedging import Hedges
from medoid.net.peers import Peers
from medoid.protocol.exports import SELECTED, Selected, table_bytes
from medoid.protocol.fetching import ask_holders, fetch_rows
from medoid.protocol.files import PartitionRef
from medoid.rows.ipc import decode_table
from medoid.rows.origins import labelled
from medoid.rows.schema import HASH
from medoid.rows.selection import Selection

EVERYTHING = Selection()
_TABLE_BYTES = 16 << 20
_LEAST_MEMORY = 16 << 20
_SMALL = 1 << 20  # bytes up to which neighbours are fetched as one
_AHEAD = 7  # small runs
_LOCATED_FOR = 0.1  # seconds

_selections = Hedges(2)


def contents_of(snapshot: Snapshot, selection: Selection) -> Contents:
    return Contents.of(
        f"{snapshot.collection}@{snapshot.name}",
        snapshot.schema,
        [each.digest for each in snapshot.joined or [snapshot]],
        selection,
        sum(snapshot.rows),
        len(snapshot.rows),
        snapshot.placement_key,
        snapshot.uid,
    )


def selected(neighbours: Sequence[PartitionRef], selection: Selection) -> Selected:
    return Selected(replace(as_one(neighbours), schema=selection.needs(neighbours[0].schema)), selection)


def runs(
    partitions: Sequence[PartitionRef], most: float, cost: Callable[[PartitionRef], int] = table_bytes
) -> Iterator[slice]:
    """Of neighbours in the same files. Only a single one may cost more than `most`."""
    for _, neighbours in itertools.groupby(partitions, place_of):
        alike = list(neighbours)
        first, spent = alike[0].index, 0
        for each in alike:
            if each.index > first and spent + cost(each) > most:
                yield slice(first, each.index)
                first, spent = each.index, 0
            spent += cost(each)
        yield slice(first, alike[-1].index + 1)


def export_memory(partitions: Sequence[PartitionRef]) -> int:
    """About what an export holds at a time: one partition's rows as they arrive, with every attribute."""
    sizes = (table_bytes(each) + each.size + 2 * sum(join.size for join in each.joins) for each in partitions)
    return max([_LEAST_MEMORY, *sizes])


async def export_rows(
    peers: Peers,
    snapshots: Snapshots,
    snapshot: Snapshot,
    partitions: range,
    selection: Selection = EVERYTHING,
) -> AsyncIterator[pa.Table]:
    """At least one table, even if it is empty.

    Files never change. So if the snapshot is deleted or retired meanwhile, or the catalog is out of reach,
    the rows still come from where they last were, for as long as those files stay.
    """
    now, none = asyncio.get_running_loop().time, selection.result(snapshot.schema).arrow().empty_table()
    located, located_at = await snapshots.partitions(snapshot), now()

    async def fetch(run: slice) -> pa.Table:
        nonlocal located, located_at
        if now() > located_at + _LOCATED_FOR:  # a slow reader outlasts replaced files
            try:
                located, located_at = await snapshots.partitions(snapshot), now()
            except (NotFound, Unavailable):
                located_at = now()
        order = selected(located[run], selection)
        if not (files := [file for piece in order.partitions.pieces for file in piece.segments]):
            return none
        if selection == EVERYTHING and not snapshot.joined:
            return await fetch_rows(peers, order.partitions.wanted)
        what = f"partition {run.start}"
        return decode_table((await ask_holders(peers, files, SELECTED, order, _selections, what))[1])

    def is_small(run: slice) -> bool:
        return table_bytes(located[run.start]) <= _SMALL

    def sliced(share: pa.Table) -> Iterator[pa.Table]:
        share = labelled(share.drop_columns(HASH), selection.result(snapshot.schema).origins)
        step = max(1, share.num_rows * _TABLE_BYTES // max(share.nbytes, 1))
        return (share[start : start + step] for start in range(0, max(share.num_rows, 1), step))

    left, coming = deque(runs(located[partitions.start : partitions.stop], _SMALL)), deque[asyncio.Task]()
    if not left:
        yield next(sliced(none))
    try:
        while left or coming:
            while left and (not coming or (len(coming) < _AHEAD and is_small(left[0]))):
                coming.append(asyncio.create_task(fetch(left.popleft())))
            for table in sliced(await coming.popleft()):
                yield table
    finally:
        for task in coming:
            if not task.cancel() and not task.cancelled():
                task.exception()  # or asyncio would log it
