"""Under `coverage`, the leaves keep rows for the root, which reads them in pieces: see `tree.idle`."""

import bisect
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import chain

import numpy as np
import pyarrow as pa

from medoid.jobs.options import avoid
from medoid.jobs.select.common import costs_of, problem_of
from medoid.jobs.sweep import piece_rows, pieces, share_bytes
from medoid.jobs.tasks import Inputs, Job
from medoid.kernels.exact import cover_bytes, cover_seconds
from medoid.tree import idle, wire
from medoid.tree.coreset import Candidates
from medoid.tree.costs import USUAL_MEMORY
from medoid.tree.idle import Rows


def needs_rows(job: Job) -> bool:
    return job.request.objective == "coverage"


def room(job: Job) -> int:
    """The uncovered rows that a root holds: 2 k, or down to k / 2 if they take over half the usual memory."""
    k, memory = job.request.k, partial(_memory, job, sum(job.rows), max(job.rows))
    fitting = bisect.bisect(range(1, 2 * k + 1), USUAL_MEMORY // 2, key=memory)
    return max(fitting, k // 2, piece_rows(job) // 4)


def cost(job: Job, picking: tuple[int, float], points: int, largest: int) -> tuple[int, float]:
    """Of a root that goes on to this. What it pulled for `picking` is at most half of that memory."""
    rows, memory = min(max(piece_rows(job), largest), points), _memory(job, points, largest, room(job))
    seconds = cover_seconds(rows, _centres(job, points), job.schema.dim)
    return max(picking[0], picking[0] // 2 + memory), picking[1] + seconds


def _centres(job: Job, points: int) -> int:
    return min(job.request.k, points) + job.attachments.get("given", 0)


def _memory(job: Job, points: int, largest: int, room: int) -> int:
    """It reads `largest` rows of a source and slices of them, and then picks for a roomful."""
    rows, held, centres = min(piece_rows(job), points), min(room, points), _centres(job, points)
    reading = share_bytes(job, min(largest, points) + 3 * rows + 2 * centres + held)
    reading += cover_bytes(rows, centres, job.schema.dim)
    return max(reading, costs_of(job).picking(held, held, 1)[0] + share_bytes(job, 2 * held))


def sliced(job: Job, rows: Rows) -> Iterator[Rows]:
    """A source may be as large as a partition. Its slices are copies, so that the last does not hold it."""
    step = max(piece_rows(job), 1)
    for start in range(0, len(rows), step):
        yield rows if len(rows) <= step else rows[np.arange(start, min(start + step, len(rows)))]


def rows_in(job: Job, pull: Sequence[pa.Table], largest: int = 0) -> Iterator[Rows]:
    """From sources that keep at most so many, or a share. A minus sign marks a row that does not pass."""

    def slices(piece: pa.Table) -> Iterator[Rows]:
        weight = wire.weights_in(piece)
        return sliced(job, Rows(wire.candidates_in(piece, job.schema), np.abs(weight), ~np.signbit(weight)))

    return chain.from_iterable(map(slices, pieces(job, pull, largest or max(job.rows))))


def replacing(
    job: Job, inputs: Inputs, pull: Sequence[pa.Table], more: Candidates | None = None, largest: int = 0
) -> Callable[[Candidates], Candidates]:
    """For each finalist. Those of `more` may be picked too."""
    problem, passes = problem_of(job, inputs), avoid.check(job, inputs)
    return lambda picks: idle.replaced(problem, picks, after(more, job, pull, largest), room(job), passes)


def after(more: Candidates | None, job: Job, pull: Sequence[pa.Table], largest: int = 0) -> idle.Pieces:
    """Those candidates, with no weight, and then the rows."""
    held = [] if more is None else [Rows(more, np.zeros(len(more)), np.ones(len(more), bool))]
    return lambda: chain(held, rows_in(job, pull, largest))
