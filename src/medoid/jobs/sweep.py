"""A sweep: a task on every partition, whose replies are reduced through a tree to one last task.

The stages are NAME, then NAME.1, NAME.2 and so on while there are many replies, then NAME.end. Each reply
lists the partitions that it stands for, and the last task refuses to answer unless all are there, once.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import Error
from medoid.jobs.parts import Parts, pack, unpack
from medoid.jobs.slicing import sorted_by
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.rows.placement import partition_of
from medoid.rows.schema import HASH

FAN_IN = 32
PIECE_BYTES = 1 << 26
USUAL_ID = 40
"""The bytes that `share_bytes` allows for an ID."""
_SCANNED, _FROM = "$scanned", "$from"

Reducer = Callable[[Sequence[pa.Table]], pa.Table]


def concatenate(replies: Sequence[Parts]) -> Parts:
    return {name: pa.concat_tables(reply[name] for reply in replies) for name in replies[0]}


def share_bytes(job: Job, rows: int) -> int:
    """The size of so many rows' IDs, hashes and vectors.

    A task holds its partition twice if that has several segments: as mapped from them, and as gathered.
    """
    return rows * (job.schema.dim * np.dtype(job.schema.vector_type).itemsize + 64)


def piece_rows(job: Job) -> int:
    return PIECE_BYTES // share_bytes(job, 1)


def pieces(job: Job, pull: Sequence[pa.Table], largest: int) -> Iterator[pa.Table]:
    """Of a pull whose sources send at most the `largest` number of rows: `piece_rows`, or one source's."""
    step = max(piece_rows(job) // max(largest, 1), 1)
    return (pa.concat_tables(pull[start : start + step]) for start in range(0, len(pull), step))


def apart(job: Job, task: Task, inputs: Inputs) -> Iterator[tuple[Task, Inputs]]:
    """For each partition of a task that may stand for several."""
    assert inputs.share is not None
    if task.count == 1:
        yield task, inputs
        return
    owners = partition_of(inputs.share[HASH].to_numpy(), len(job.rows))
    starts = [*owners.searchsorted(task.partitions).tolist(), len(owners)]
    for place, partition in enumerate(task.partitions):
        share = inputs.share.slice(starts[place], rows := starts[place + 1] - starts[place])
        yield (
            msgspec.structs.replace(task, index=task.index + place, partition=partition, count=1),
            replace(inputs, share=share, left_out=job.rows[partition] - rows if task.filtered else 0),
        )


@dataclass(frozen=True)
class Sweep:
    name: str
    scan: Callable[[Job, Task, Inputs], Parts]
    finish: Callable[[Job, Task, Inputs, Parts], Output]
    combine: Callable[[Sequence[Parts]], Parts] = concatenate
    counted: str | None = None
    """A part whose rows each scan reports, for the plan to size the later tasks by."""
    reducers: Mapping[str, Reducer] | None = None
    """In place of those two, and cheaper on a cluster: how the parts add up whose names start so, with the
    same bits in any order and grouping. Other parts are concatenated in partition order."""
    together: Callable[[Job, Task], bool] = lambda job, task: False
    """With `reducers`: whether one scan of several neighbouring shares comes to the same as one of each."""

    @property
    def end(self) -> str:
        return f"{self.name}.end"

    def next_stage(
        self, job: Job, reports: Reports, round: int, scan_task: Callable[[int], Task], last_task: Task
    ) -> Stage | None:
        """The first stage that has not reported. `last_task` also gets the pull "replies"."""
        name, count, level = self.name, len(job.rows), 0
        if name not in reports:
            scans, adds = tuple(map(scan_task, range(count))), self.reducers is not None
            return Stage(name=name, round=round, tasks=scans, joins=not adds, adds=adds)
        while count > FAN_IN:
            level += 1
            starts = range(0, count, FAN_IN)
            if f"{self.name}.{level}" not in reports:
                pulls = (Pull(name, (start, min(start + FAN_IN, count)), name="replies") for start in starts)
                tasks = (
                    Task(index=index, pulls=(pull,), memory=last_task.memory, seconds=0.01)
                    for index, pull in enumerate(pulls)
                )
                return Stage(name=f"{self.name}.{level}", round=round, tasks=tuple(tasks))
            name, count = f"{self.name}.{level}", len(starts)
        if self.end in reports:
            return None
        task = msgspec.structs.replace(
            last_task, pulls=(*last_task.pulls, Pull(name, (0, count), name="replies"))
        )
        return Stage(name=self.end, round=round, tasks=(task,))

    def run_task(self, job: Job, stage_name: str, task: Task, inputs: Inputs) -> Output:
        if stage_name == self.name:
            some = [(task, inputs)] if self.together(job, task) else apart(job, task, inputs)
            replies = [self._reply(job, *each) for each in some]
            parts = replies[0] if len(replies) == 1 else self._combined(replies)
            return Output(
                pack(parts), msgspec.msgpack.encode(len(parts[self.counted])) if self.counted else b""
            )
        tables = inputs.tables("replies")
        parts = self._combined([unpack(table.slice(row, 1)) for table in tables for row in range(len(table))])
        if stage_name != self.end:
            return Output(pack(parts))
        check_whole(job, parts.pop(_SCANNED))
        return self.finish(job, task, inputs, {name: _in_order(part) for name, part in parts.items()})

    def _reply(self, job: Job, task: Task, inputs: Inputs) -> Parts:
        parts, (first, *others) = self.scan(job, task, inputs), task.partitions
        for name, part in parts.items() if self.reducers is not None else ():
            if not self._reducer(name):
                parts[name] = part.append_column(_FROM, pa.array(np.full(len(part), first, np.int32)))
        rows = [job.rows[partition] for partition in others]  # any shortfall shows in the first
        return {
            **parts,
            _SCANNED: pa.table({"partition": [first, *others], "rows": [inputs.scanned - sum(rows), *rows]}),
        }

    def _reducer(self, name: str) -> Reducer | None:
        return next((each for start, each in (self.reducers or {}).items() if name.startswith(start)), None)

    def _combined(self, replies: Sequence[Parts]) -> Parts:
        if self.reducers is None:
            scanned = pa.concat_tables([reply.pop(_SCANNED) for reply in replies])
            return {**self.combine(replies), _SCANNED: scanned}
        return {
            name: (self._reducer(name) or pa.concat_tables)([reply[name] for reply in replies])
            for name in replies[0]
        }


def _in_order(part: pa.Table) -> pa.Table:
    if _FROM not in part.column_names:
        return part
    return sorted_by(part, _FROM).drop_columns(_FROM)


def sweep_of(stage_name: str, sweeps: Iterable[Sweep]) -> Sweep | None:
    return next((sweep for sweep in sweeps if sweep.name == stage_name.partition(".")[0]), None)


def check_whole(job: Job, scanned: pa.Table) -> None:
    partitions, rows = scanned["partition"].to_numpy(), scanned["rows"].to_numpy()
    times = np.bincount(partitions, minlength=len(job.rows))
    if len(wrong := np.flatnonzero(times != (np.arange(len(times)) < len(job.rows)))):
        raise Error(f"partition {wrong[0]} was scanned {times[wrong[0]]} times, so the job gives no answer")
    if len(wrong := np.flatnonzero(rows != np.array(job.rows)[partitions])):
        partition = partitions[wrong[0]]
        raise Error(
            f"partition {partition} had {rows[wrong[0]]:,} rows where the snapshot lists "
            f"{job.rows[partition]:,}, so the job gives no answer"
        )


def is_adding_up(stage: Stage) -> bool:
    """Whether it is one of the stages after a sweep's first."""
    return "." in stage.name and stage.tasks[0].partition is None
