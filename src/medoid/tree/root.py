"""The last level: it decides the subset, and which rivals are worth scoring too."""

from dataclasses import dataclass, replace

import msgspec
import numpy as np
import pyarrow as pa

from medoid.jobs.request import objective_of
from medoid.jobs.tasks import Inputs, Job, Task
from medoid.kernels.codes import Codes
from medoid.kernels.search import nearest
from medoid.tree.batch import Batch
from medoid.tree.blur import scattered
from medoid.tree.contest import Contest
from medoid.tree.merge import receive
from medoid.tree.messages import RootOrder

_STANDARD_ERRORS = 5


@dataclass(frozen=True)
class Picked:
    finalists: dict[str, pa.Table]
    """The root's set, then any other that may be better: ID, HASH and VECTOR, best pick first."""
    candidates: int
    """The rows of the snapshot that could have been picked."""


def run_root(job: Job, task: Task, inputs: Inputs, given: np.ndarray | None) -> Picked:
    order = msgspec.msgpack.decode(task.params, type=RootOrder)
    batch = receive(job, [table for pull in inputs.pulled[: order.sources] for table in pull], order.rows)
    if not len(batch):
        return Picked({"root": batch.to_rows()}, order.candidates)
    batch = replace(batch, groups=scattered(batch, objective_of(job.request).unit, job.request.k))
    contest = Contest.of(batch, job.request, job.request.k, given, inputs.threads)
    own = contest.chosen(contest.pick(job.request.k))
    finalists = {"root": own}
    if order.rivals:
        *rivals, sample = (
            receive(job, pull) for pull in inputs.pulled[order.sources :][: len(order.rivals) + 1]
        )
        to_beat = _losses(contest, own, sample)
        for name, rival in zip(order.rivals, rivals, strict=True):
            if not _surely_positive(_losses(contest, rival, sample) - to_beat):
                finalists[name] = rival
    return Picked({name: picks.to_rows() for name, picks in finalists.items()}, order.candidates)


def _losses(contest: Contest, picks: Batch, sample: Batch) -> np.ndarray:
    """The weighted loss of each sampled point."""
    sites = contest.space.encode(picks.vectors.read(), contest.threads)
    if contest.given is not None:
        sites = Codes.concatenate([sites, contest.given])
    distance = nearest(contest.space.encode(sample.vectors.read()), sites, contest.threads)[1]
    return contest.objective.loss(distance) * sample.weight


def _surely_positive(differences: np.ndarray) -> bool:
    total, squares = differences.cumsum()[-1], (differences * differences).cumsum()[-1]
    return bool(total > _STANDARD_ERRORS * np.sqrt(squares))
