"""For one task that may need every eligible row of a job, and knows only as it runs whether it does.

It reads the partitions from storage. If few of a large snapshot's rows are eligible, the stage "sift" has set
them aside instead. That stage needs no other's output, so it takes no round of its own.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace

import msgspec
import numpy as np
import pyarrow as pa

from medoid.jobs.shares import eligible, strata
from medoid.jobs.sweep import piece_rows, pieces, share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Stage, Task
from medoid.rows.schema import ID, VECTOR

SIFT = "sift"
SEEN = "$seen"
"""The share of all eligible rows that come no later than this one. Their order is random."""

_MOST_NUMBERS = 1 << 32  # that one task reads
_FEW_NUMBERS = 1 << 28  # of a snapshot that is quick to read
_LEAST_DIM = 256  # a shorter row costs as much
_SPARSE = 8  # rows of the snapshot for each eligible one


@dataclass(frozen=True)
class Source:
    job: Job
    eligible: int
    """At least the rows that count or can be picked."""

    @property
    def is_sifted(self) -> bool:
        rows = sum(self.job.rows)
        return (
            _SPARSE * self.eligible <= rows
            and self.eligible <= most_rows(self.job)
            and (rows * self.job.schema.dim > _FEW_NUMBERS or rows > most_rows(self.job))
        )

    @property
    def size(self) -> int:
        """The rows that one reading goes through."""
        return self.eligible if self.is_sifted else sum(self.job.rows)

    @property
    def is_readable(self) -> bool:
        return self.size <= most_rows(self.job)

    def stage(self, round: int) -> Stage:
        job = self.job
        tasks = (
            Task(
                index=partition,
                partition=partition,
                attachments=eligible.id_lists(job),
                memory=2 * share_bytes(job, rows + self._largest),
                seconds=rows * 5e-8,
                filtered=bool(job.request.where),
            )
            for partition, rows in enumerate(job.rows)
        )
        reason = "each partition sets its few eligible rows aside, for the checks on the least gain"
        return Stage(name=SIFT, round=round, tasks=tuple(tasks), reason=reason, joins=True)

    def reader(self, task: Task) -> Task:
        """The task, with what it needs to call `tables`. It holds one of them while it reads the next."""
        job, rows = self.job, max(self.job.rows)
        if self.is_sifted:
            pull = Pull(SIFT, (0, len(job.rows)), (0, 1), in_pieces=True, name=SIFT)
            task, rows = msgspec.structs.replace(task, pulls=(*task.pulls, pull)), self._largest
            rows = min(max(rows, piece_rows(job)), self.eligible)
        else:
            task = msgspec.structs.replace(task, borrows=True, attachments=eligible.id_lists(job))
        return msgspec.structs.replace(task, memory=task.memory + share_bytes(job, 4 * rows))

    def tables(self, inputs: Inputs) -> Iterator[pa.Table]:
        """With each row's ID, vector, group, "weight", SEEN, and whether it is "allowed" as a pick."""
        if self.is_sifted:
            yield from pieces(self.job, inputs.tables(SIFT), self._largest)
            return
        assert inputs.shares
        for partition in np.flatnonzero(self.job.rows).tolist():
            own = replace(inputs, share=inputs.shares(partition))
            yield _eligible_rows(self.job, partition, strata.labelled(self.job.request, own))
            del own

    @property
    def _largest(self) -> int:
        """Ample for the eligible rows of one partition."""
        return min(
            4 * self.eligible * max(self.job.rows) // max(sum(self.job.rows), 1) + 64, max(self.job.rows)
        )


def most_rows(job: Job) -> int:
    return _MOST_NUMBERS // max(job.schema.dim, _LEAST_DIM)


def sift(job: Job, task: Task, inputs: Inputs) -> Output:
    assert task.partition is not None
    rows = _eligible_rows(job, task.partition, inputs)
    return Output(rows, offsets=np.array([0, len(rows)]))


def _eligible_rows(job: Job, partition: int, inputs: Inputs) -> pa.Table:
    share, counted, allowed = inputs.share, eligible.counted(job, inputs), eligible.allowed(job, inputs)
    assert share is not None
    weight, weights = counted.astype(np.float64), eligible.weights(job, share, counted)
    if weights is not None:
        weight[counted] = weights
    rows = (
        strata.columns(share, ID, VECTOR)
        .append_column("weight", [weight])
        .append_column("allowed", [allowed])
    )
    rows = rows if (keep := counted | allowed).all() else rows.filter(keep)
    within = np.arange(1, len(rows) + 1) / max(len(rows), 1) * job.rows[partition]
    return rows.append_column(SEEN, [(sum(job.rows[:partition]) + within) / max(sum(job.rows), 1)])
