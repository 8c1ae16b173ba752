"""The stages that treat all rows as one region. No task holds more than a few blocks of them.

deal       each row goes to a random block
gather     each block is put together
pick       one task runs greedy on all rows, and says whose place is offered to each
nominate   each block sends its picks to the blocks that they cover
offer      each block measures its offers
"""

from collections.abc import Callable, Sequence

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from medoid.jobs.dedup.blocks import Blocks
from medoid.jobs.dedup.covering import cover
from medoid.jobs.dedup.covering_all import cover_all
from medoid.jobs.dedup.offers import by_range, offers
from medoid.jobs.dedup.options import RANK, best_first, finder_of, own_rows, prefers
from medoid.jobs.regions import numbering, sampling
from medoid.jobs.regions.numbering import ROW
from medoid.jobs.regions.stages import in_small_pieces, seconds_for, with_room
from medoid.jobs.sweep import share_bytes
from medoid.jobs.tasks import OUTPUT_COPIES, Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.kernels.exact import cosines
from medoid.rows.placement import gather
from medoid.rows.schema import ID, VECTOR, to_matrix
from medoid.tree.costs import USUAL_MEMORY

END = "offer"
BLOCK_BYTES = 16 << 20
_DEALT_COPIES = 6
_BLOCKS_HELD = 8  # by the task that picks, with their codes and working copies
_ROW_BYTES, _PAIR_BYTES = 40, 32  # in that task
_LEAST_ROOM = 1 << 20  # pairs
_PLACE, _BLOCK = "$place", "$block"
_encode = msgspec.msgpack.encode


def picking_memory(points: int) -> int:
    return _BLOCKS_HELD * BLOCK_BYTES + _ROW_BYTES * points + _PAIR_BYTES * _room_for(points)


def _room_for(points: int) -> int:
    return max(points, _LEAST_ROOM)


def next_stage(job: Job, reports: Reports, ranges: int) -> Stage | None:
    points, id_bytes = sampling.points(job, reports), sampling.id_bytes(job, reports)
    size = share_bytes(job, points) + id_bytes * points
    blocks = -(-size // BLOCK_BYTES)

    def on_blocks(name: str, copies: int, params: object, pulls: Callable[[int], list[Pull]]) -> Stage:
        memory = (copies * size + 256 * points) // blocks + 2**24
        task = Task(index=0, params=_encode(params), memory=memory, seconds=size / blocks * 1e-8)
        tasks = (replace(task, index=block, pulls=tuple(pulls(block))) for block in range(blocks))
        return Stage(name=name, round=2, tasks=tuple(tasks))

    def bucket(stage: str, senders: int, number: int) -> Pull:
        return Pull(stage, (0, senders), (number, number + 1), name=stage)

    def own(block: int) -> Pull:
        return Pull("gather", (block, block + 1), (0, 1), name="rows")

    def to_offer(block: int) -> list[Pull]:
        return [own(block), bucket("pick", 1, block), bucket("nominate", blocks, block)]

    if "deal" not in reports:
        task, joins = Task(index=0, params=_encode(blocks)), in_small_pieces(size, len(job.rows), blocks)
        stage = sampling.on_shares(job, "deal", 1, task, _DEALT_COPIES, seconds_for(job, 0), joins)
        return with_room(stage, _DEALT_COPIES * id_bytes, job.rows)
    if "gather" not in reports:
        return on_blocks("gather", 5, None, lambda block: [bucket("deal", len(job.rows), block)])
    if "pick" not in reports:
        task = Task(
            index=0,
            pulls=(Pull("gather", (0, blocks), (0, 1), in_pieces=True, name="blocks"),),
            params=_encode(list(map(msgspec.msgpack.decode, reports["gather"]))),
            memory=picking_memory(points),
            seconds=points * seconds_for(job, points),
        )
        return Stage(name="pick", round=2, tasks=(task,), reason="regions would keep too many rows")
    if "nominate" not in reports:
        return on_blocks("nominate", 5, blocks, lambda block: [own(block), bucket("pick", 1, blocks + block)])
    return None if END in reports else on_blocks(END, 10, ranges, to_offer)


def _deal(job: Job, task: Task, inputs: Inputs) -> Output:
    blocks, rows = msgspec.msgpack.decode(task.params), own_rows(job, task, inputs)
    block = (
        numbering.lots(job, rows[ROW].to_numpy()) % blocks
    )  # so all have as many of the rows that win ties
    return numbering.in_buckets(rows, block.astype(np.int64), blocks)


def _gather(job: Job, task: Task, inputs: Inputs) -> Output:
    """In the order in which greedy reads the rows. It reports how many there are."""
    rows = inputs.joined("deal")
    rows = gather(rows, np.argsort(numbering.lots(job, rows[ROW].to_numpy())))
    return Output(rows, _encode(len(rows)), np.array([0, len(rows)]))


def _pick(job: Job, task: Task, inputs: Inputs) -> Output:
    """A bucket for each block, with the block and place of each row's pick. Then one for each again, with
    the places of its picks, once for each block that needs them."""
    sizes = msgspec.msgpack.decode(task.params)
    pick, starts = _picks(job, task, inputs, sizes), np.cumsum([0, *sizes], dtype=np.int32)
    block = np.arange(len(sizes), dtype=np.int32).repeat(sizes)
    needed, by = np.divmod(np.unique(pick.astype(np.int64) * len(sizes) + block), len(sizes))
    places = np.concatenate([pick, needed], dtype=np.int32)
    places -= starts[block[places]]
    table = pa.table({_BLOCK: np.concatenate([block[pick], by], dtype=np.int32), _PLACE: places})
    return Output(table, offsets=np.append(starts, len(pick) + needed.searchsorted(starts[1:])))


def _picks(job: Job, task: Task, inputs: Inputs, sizes: list[int]) -> np.ndarray:
    tables, points, most_sites = inputs.tables("blocks"), sum(sizes), BLOCK_BYTES // share_bytes(job, 1)
    spare = _spare_memory(task, inputs, share_bytes(job, points) + points * job.schema.dim)
    blocks = Blocks(tables, sizes, finder_of(job, inputs.threads), most_sites, spare)
    order, room = _in_order(job, tables), _room_for(points)
    pick = cover(order, blocks, room, in_order=True)[0] if prefers(job) else cover_all(order, blocks, room)
    return order[pick][np.argsort(order)]


def _in_order(job: Job, tables: Sequence[pa.Table]) -> np.ndarray:
    keys = np.hstack([np.array([each[RANK].to_numpy(), each[ROW].to_numpy()]) for each in tables])
    return best_first(job, *keys).astype(np.int32)


def _spare_memory(task: Task, inputs: Inputs, wanted: int) -> int:
    """As much of that as the box can set aside now."""
    wanted = min(wanted, USUAL_MEMORY - task.memory)
    while wanted and task.memory + wanted > inputs.memory and not inputs.grow(task.memory + wanted):
        wanted = wanted * 3 // 4 if wanted > BLOCK_BYTES else 0
    return wanted


def _nominate(job: Job, task: Task, inputs: Inputs) -> Output:
    rows, needed = inputs.table("rows"), inputs.table("pick")
    order, offsets = numbering.by_bucket(needed[_BLOCK].to_numpy(), msgspec.msgpack.decode(task.params))
    places = needed[_PLACE].to_numpy()[order]
    inputs.require(OUTPUT_COPIES * share_bytes(job, len(places)) + rows.nbytes)
    sent = rows.select([ROW, VECTOR]).take(places).append_column(ID, inputs.repeat(rows[ID], places))
    return Output(sent, offsets=offsets)


def _offer(job: Job, task: Task, inputs: Inputs) -> Output:
    """Each row gets one offer, so their merit does not matter."""
    rows, picks, nominees = inputs.table("rows"), inputs.table("pick"), inputs.joined("nominate")
    key = picks[_BLOCK].to_numpy().astype(np.int64) << 32 | picks[_PLACE].to_numpy()
    row, other = np.arange(len(rows)), np.unique(key, return_inverse=True)[1]
    cosine = cosines(to_matrix(rows[VECTOR]), row, to_matrix(nominees[VECTOR]), other, inputs.threads)
    # The promise does not rest on the codes.
    other = np.where(cosine >= job.options["threshold"], other, len(nominees) + row)
    others = pa.table(
        {
            name: pa.chunked_array(nominees[name].chunks + rows[name].chunks, rows[name].type)
            for name in (ID, ROW)
        }
    )
    table = offers(inputs, rows, row, others, other, cosine, np.zeros(len(rows), np.int64))
    return by_range(job, table, msgspec.msgpack.decode(task.params))


TASKS = {"deal": _deal, "gather": _gather, "pick": _pick, "nominate": _nominate, END: _offer}
