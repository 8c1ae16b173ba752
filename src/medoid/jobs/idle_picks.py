"""Under `coverage`, the leaves keep their rows for the root, which reads them in pieces: see `tree.idle`."""

from collections.abc import Callable, Iterator, Sequence
from itertools import chain

import numpy as np
import pyarrow as pa

from medoid.jobs import avoid
from medoid.jobs.select.common import costs_of
from medoid.jobs.sweep import piece_rows, pieces, share_bytes
from medoid.jobs.tasks import Inputs, Job
from medoid.kernels.exact import cover_bytes, cover_seconds
from medoid.tree import idle, wire
from medoid.tree.coreset import Candidates
from medoid.tree.idle import Rows
from medoid.tree.problem import Problem
from medoid.tree.screen import Screen

_FEW_NUMBERS = 1 << 30
_TRIAL_ERROR = 0.01


def needs_rows(job: Job, earned: float = 0.0, points: int | None = None) -> bool:
    """A large job's leaf keeps them only if k may be ample: its own k picks leave few of its `points`."""
    if job.request.objective != "coverage":
        return False
    is_ample = points is not None and (1 - earned - _TRIAL_ERROR) * points <= 2 * job.request.k
    return is_ample or sum(job.rows) * job.schema.dim <= _FEW_NUMBERS


def allowed(job: Job, inputs: Inputs, screen: Screen) -> np.ndarray:
    """Of a leaf's rows. If checking them all is dear, only those that are known to pass."""
    if not avoid.is_dear(job, inputs, len(screen.is_open) * len(job.rows)):
        screen.passes(np.arange(len(screen.is_open)))
    return screen.has_passed


def room(job: Job) -> int:
    return max(2 * job.request.k, piece_rows(job) // 4)


def cost(job: Job, picking: tuple[int, float], points: int, largest: int) -> tuple[int, float]:
    """Of a root that goes on to this. What it pulled for `picking` is at most half of that memory."""
    rows, held = min(max(piece_rows(job), largest), points), min(room(job), points)
    centres, dim = min(job.request.k, points) + job.attachments.get("given", 0), job.schema.dim
    reading = share_bytes(job, 3 * rows + 2 * centres) + cover_bytes(rows, centres, dim)
    memory = max(reading, costs_of(job).picking(held, held, 1)[0]) + share_bytes(job, 2 * held)
    return max(picking[0], picking[0] // 2 + memory), picking[1] + cover_seconds(rows, centres, dim)


def replacing(
    job: Job, problem: Problem, pull: Sequence[pa.Table], more: Candidates | None = None
) -> Callable[[Candidates], Candidates]:
    """For each finalist. A row's weight has a minus sign if it may not be picked. Those of `more` may."""

    def pulled() -> Iterator[Rows]:
        for piece in pieces(job, pull, max(job.rows)):
            weight = wire.weights_in(piece)
            yield Rows(wire.candidates_in(piece, job.schema), np.abs(weight), ~np.signbit(weight))

    held = [] if more is None else [Rows(more, np.zeros(len(more)), np.ones(len(more), bool))]
    return lambda picks: idle.replaced(problem, picks, lambda: chain(held, pulled()), room(job))
