"""Running the tasks that a cluster makes out of a plan's, so that costs follow machines and not partitions.

A *bundle* is the tasks of neighbouring partitions, as one. If their stage `joins`, its output is theirs end
to end. If it `adds`, its output is their sum. A *hop* passes on rows of many outputs, so that a
puller finds them in one place. None of this changes a result.
"""

import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from medoid.jobs.request import ID_LISTS
from medoid.jobs.shares import eligible
from medoid.jobs.slicing import BUCKET, SOURCE, sorted_by
from medoid.jobs.sweep import apart, share_bytes
from medoid.jobs.tasks import NARROW, Inputs, Job, Output, Task, by_name
from medoid.kernels import unread
from medoid.kernels.unread import Unread
from medoid.rows.filters import columns_in, filter_mask
from medoid.rows.schema import ID

AT_ONCE = 8 << 20
"""Bytes of small shares that are read together, and of outputs that are joined."""
_STREAMED_FROM = 32 << 20  # bytes of a share
_FEW_ROWS, _BRIEF = 4_096, 0.01  # and seconds, of a member whose time is nearly all the interpreter's
_INTERPRETER = threading.Lock()

Run = Callable[[str, Task, Inputs], Output]


class Sieve(NamedTuple):
    """Which rows a task needs."""

    columns: list[str]
    marks: Callable[[pa.Table], np.ndarray]
    """From those columns."""
    name: str
    """Tells it from the job's others."""
    by_place: bool = False
    """It must see the rows in the share's order."""


Read = Callable[[range, Sieve | None], pa.Table]
"""The shares of some neighbouring partitions, as one."""
Stream = Callable[[int], tuple[pa.Table, Unread | None]]
"""A partition's share, perhaps with numbers in place of its vectors."""


def extra_memory(job: Job, task: Task) -> int:
    """What a bundle needs beyond its largest task."""
    return 6 * min(share_bytes(job, sum(job.rows[p] for p in task.partitions[1:])), _batch_bytes(job, task))


def _batch_bytes(job: Job, task: Task) -> int:
    return max(AT_ONCE, share_bytes(job, task.batch))


def outputs(
    run: Run,
    job: Job,
    stage: str,
    task: Task,
    inputs: Inputs,
    read: Read | None,
    row_bytes: int = 0,
    stream: Stream | None = None,
) -> Iterator[Output]:
    """A task's output. That of a bundle comes a few members at a time, if it is large.

    `row_bytes` is for rows that may be wider than `share_bytes` says.
    """
    inputs = _in_order(task, inputs)
    if read is None:
        yield _passed_on(task, inputs) if task.passes_on else run(stage, task, inputs)
        return
    if stream and is_streamed(job, task):
        loaded = _streamed(task, inputs, stream)
    else:
        loaded = _loaded(job, task, inputs, read, max(row_bytes, share_bytes(job, 1)))
    if task.count == 1:
        yield run(stage, *next(loaded))
    elif task.adds:
        total: list[Output] = []
        for more in _by_size(run(stage, *some) for some in loaded):
            if len(total := total + more) > 1:
                replies = {"replies": [[each.table for each in total]]}
                total = [run(f"{stage}.0", Task(index=0), replace(inputs, pulled=replies))]
        yield from total
    else:
        run = partial(_one_at_a_time, run) if task.seconds <= _BRIEF * task.count else run
        members = (run(stage, *member) for some in loaded for member in apart(job, *some))
        yield from map(_joined, _by_size(members))


def _one_at_a_time(run: Run, stage: str, task: Task, inputs: Inputs) -> Output:
    """Side by side, small members would pass the GIL from core to core at each of their many short calls."""
    if len(inputs.share or ()) > _FEW_ROWS:
        return run(stage, task, inputs)
    with _INTERPRETER:
        return run(stage, task, replace(inputs, threads=1))


def is_streamed(job: Job, task: Task) -> bool:
    is_whole = task.streams and job.schema.dim > 0 and not task.filtered and task.head is None
    return is_whole and share_bytes(job, min(job.rows[p] for p in task.partitions)) >= _STREAMED_FROM


def spared_memory(job: Job, task: Task, threads: int) -> int:
    """What a task does not need while its vectors are read by blocks: one copy of them, less those."""
    if not is_streamed(job, task):
        return 0
    blocks = min(threads, unread.AT_ONCE) * unread.BLOCK_NUMBERS // job.schema.dim
    return min(share_bytes(job, max(job.rows[task.partitions.start] - blocks, 0)), task.first_memory // 2)


def _streamed(task: Task, inputs: Inputs, stream: Stream) -> Iterator[tuple[Task, Inputs]]:
    for place, partition in enumerate(task.partitions):
        share, vectors = stream(partition)
        own = msgspec.structs.replace(task, index=task.index + place, partition=partition, count=1)
        yield own, replace(inputs, share=share, unread=vectors)
        del share, vectors


def _loaded(
    job: Job, task: Task, inputs: Inputs, read: Read, row_bytes: int
) -> Iterator[tuple[Task, Inputs]]:
    """The task in parts, each with its share."""
    sieve, shares, first = _sieve(job, task, inputs), list[pa.Table](), task.partitions.start
    inputs = replace(inputs, all_pass=bool(sieve) and not eligible.id_lists(job))
    step = max(AT_ONCE // (row_bytes * max(1, *(job.rows[p] for p in task.partitions))), 1)
    for start in range(0, task.count, step):
        shares.append(read(some := task.partitions[start : start + step], sieve))
        _make_room(job, task, inputs, len(shares[-1]))
        # The next is likely as large as this one.
        is_full = row_bytes * sum(map(len, shares + shares[-1:])) > _batch_bytes(job, task)
        if is_full or some.stop == task.partitions.stop:
            share = shares[0] if len(shares) == 1 else pa.concat_tables(shares).combine_chunks()
            shares.clear()
            index = task.index + first - task.partitions.start
            yield (
                msgspec.structs.replace(task, index=index, partition=first, count=some.stop - first),
                replace(inputs, share=share, left_out=sum(job.rows[first : some.stop]) - len(share)),
            )
            del share
            first = some.stop


def _sieve(job: Job, task: Task, inputs: Inputs) -> Sieve | None:
    if (head := task.head) is not None:
        return Sieve([ID], lambda rows: np.arange(len(rows)) < head, f"first {head}", by_place=True)
    if not (task.filtered and (where := job.request.where)):
        return None
    names = tuple(name for name in ID_LISTS if name in task.attachments)
    lists = [inputs.attachments[name].column(0) for name in names]
    named = columns_in(where)
    columns = [name for name in job.schema.attributes if name in named]

    def marks(rows: pa.Table) -> np.ndarray:
        found = filter_mask(where, rows, job.schema)
        for ids in lists:
            found = found | eligible.has_id(rows, ids)
        _make_room(job, task, inputs, int(np.count_nonzero(found)))
        return found

    return Sieve(
        [ID] * bool(lists or "id" in named or not columns) + columns, marks, " or ".join(["where", *names])
    )


def _make_room(job: Job, task: Task, inputs: Inputs, passing: int) -> None:
    if task.narrow_memory and NARROW * passing > job.rows[task.partitions.start]:
        inputs.require(task.memory)


def _by_size(outputs: Iterable[Output]) -> Iterator[list[Output]]:
    """Counts all that they keep alive, which may be a whole share."""
    some, size = list[Output](), 0
    for output in outputs:
        some.append(output)
        if (size := size + output.table.get_total_buffer_size()) >= AT_ONCE:
            # Neighbours often keep the same share alive.
            size = pa.concat_tables(each.table for each in some).get_total_buffer_size()
            if size >= AT_ONCE // 2:
                yield some
                some, size = [], 0
    if some:
        yield some


def _joined(outputs: Sequence[Output]) -> Output:
    """With a row of offsets for each member, and the list of their reports."""
    offsets = np.array([(0, len(each.table)) if each.offsets is None else each.offsets for each in outputs])
    totals = offsets.sum(axis=0)
    offsets = offsets[:, : totals.searchsorted(totals[-1]) + 1]
    before = np.cumsum([0, *(len(each.table) for each in outputs[:-1])])
    table = pa.concat_tables(each.table for each in outputs)
    return Output(
        table.combine_chunks() if len(outputs) > 1 else table,
        msgspec.msgpack.encode([each.report for each in outputs]),
        offsets.astype(np.int64) + before[:, None],
    )


def _passed_on(task: Task, inputs: Inputs) -> Output:
    """Labelled rows go by their buckets. Otherwise each pull becomes a bucket."""
    if not (pull := task.pulls[0]).labelled:
        return Output(inputs.joined(""), offsets=np.cumsum([0, *(len(only) for (only,) in inputs.pulls(""))]))
    assert pull.buckets
    table = sorted_by(inputs.joined(pull.name), BUCKET)
    offsets = table[BUCKET].to_numpy().searchsorted(np.arange(pull.buckets[0], pull.buckets[1] + 1))
    return Output(table.drop_columns(BUCKET), offsets=offsets)


def _in_order(task: Task, inputs: Inputs) -> Inputs:
    """Regrouped rows, as if they had come from their sources."""
    if not any(pull.regrouped for pull in task.pulls):
        return inputs
    left = {name: iter(pulls) for name, pulls in inputs.pulled.items()}
    pulled = [next(left[pull.name]) for pull in task.pulls]
    for place, pull in enumerate(task.pulls):
        if pull.regrouped:
            pulled[place] = [sorted_by(pa.concat_tables(pulled[place]), SOURCE).drop_columns(SOURCE)]
    return replace(inputs, pulled=by_name(task.pulls, pulled))
