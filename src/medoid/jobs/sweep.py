"""A sweep: a task on every partition, whose replies are reduced through a tree to one last task.

The stages are NAME, then NAME.1, NAME.2 and so on while there are many replies, then NAME.end. Each reply
lists the partitions that it stands for, and the last task refuses to answer unless all are there, once.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import Error
from medoid.jobs.parts import Parts, pack, unpack
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task

FAN_IN = 32
PIECE_BYTES = 1 << 26
_SCANNED = "$scanned"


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


@dataclass(frozen=True)
class Sweep:
    name: str
    scan: Callable[[Job, Task, Inputs], Parts]
    finish: Callable[[Job, Task, Inputs, Parts], Output]
    combine: Callable[[Sequence[Parts]], Parts] = concatenate
    counted: str | None = None
    """A part whose rows each scan reports, for the plan to size the later tasks by."""

    @property
    def end(self) -> str:
        return f"{self.name}.end"

    def next_stage(
        self, job: Job, reports: Reports, round: int, scan_task: Callable[[int], Task], last_task: Task
    ) -> Stage | None:
        """The first stage that has not reported. `last_task` also gets the pull "replies"."""
        name, count, level = self.name, len(job.rows), 0
        if name not in reports:
            return Stage(name=name, round=round, tasks=tuple(map(scan_task, range(count))))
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
            assert inputs.share is not None
            scanned = pa.table({"partition": [task.partition], "rows": [len(inputs.share)]})
            parts = self.scan(job, task, inputs)
            report = msgspec.msgpack.encode(len(parts[self.counted])) if self.counted else b""
            return Output(pack({**parts, _SCANNED: scanned}), report)
        replies = [unpack(table) for table in inputs.tables("replies")]
        scanned = pa.concat_tables([reply.pop(_SCANNED) for reply in replies])
        if stage_name != self.end:
            return Output(pack({**self.combine(replies), _SCANNED: scanned}))
        check_whole(job, scanned)
        return self.finish(job, task, inputs, self.combine(replies))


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
