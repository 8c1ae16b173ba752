"""Under `coverage` a root may need every row, but seldom reads any. So a large leaf copies none.

Its bucket stays empty, and a root that does come to it reads the partition from storage.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any

import msgspec
import pyarrow as pa

from medoid.jobs.select import idle_picks
from medoid.jobs.shares import eligible, strata
from medoid.jobs.tasks import Inputs, Job, Task
from medoid.tree import kept

_LEAST_PART = 1 / 8  # of a share. Reading all of it for fewer rows would be dear


def spares(job: Job, partition: int, rows: int) -> bool:
    """Whether a leaf that must keep so many rows leaves them in storage."""
    is_large = kept.is_large(rows, job.request.k, job.schema.dim, len(job.rows))
    return idle_picks.needs_rows(job) and is_large and rows >= _LEAST_PART * job.rows[partition]


def borrowing(job: Job, task: Task) -> Task:
    return msgspec.structs.replace(
        task, borrows=True, attachments=(*task.attachments, *eligible.id_lists(job))
    )


@dataclass(frozen=True)
class Rows(Sequence[pa.Table]):
    """A pull of one bucket from every leaf, with the empty ones filled."""

    job: Job
    inputs: Inputs
    pull: Sequence[pa.Table]
    is_empty: Callable[[pa.Table], bool]
    bucket: Callable[[Job, Inputs], pa.Table]
    """What the leaf would have made of its inputs."""

    def __len__(self) -> int:
        return len(self.pull)

    def __getitem__(self, part: Any) -> Any:
        if not isinstance(part, slice):
            return self._of_leaf(range(len(self))[part])
        return list(map(self._of_leaf, range(len(self))[part]))

    def _of_leaf(self, leaf: int) -> pa.Table:
        if not (self.is_empty(table := self.pull[leaf]) and self.inputs.shares):
            return table
        inputs = replace(self.inputs, share=self.inputs.shares(leaf))
        return self.bucket(self.job, strata.labelled(self.job.request, inputs))
