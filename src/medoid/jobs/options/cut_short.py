"""Whether k, and not the least gain, ended a list: it did if a row that it lacks was seen to gain enough.

The scoring tasks see such a row under `coverage`, if it is uncovered and its own weight is enough. Otherwise
the last of them looks for one among the candidates of the lists that are not spent (`least_gain.ENDS`).
"""

from functools import partial
from itertools import islice

import numpy as np
import pyarrow as pa

from medoid.jobs.options import avoid, least_gain, spare_gain
from medoid.jobs.shares import eligible, group_objectives
from medoid.jobs.shares.rereading import Source
from medoid.jobs.tasks import Inputs, Job
from medoid.rows.schema import ID, VECTOR, to_matrix

_MOST_WORK = 1 << 45  # pairs times dimensions, or some minutes of a core
_GLANCE = 4  # pieces of rows that the first candidates meet, in a job that is too large to read


def of_share(
    job: Job,
    inputs: Inputs,
    points: pa.Table,
    weights: np.ndarray | None,
    closeness: np.ndarray,
    picks: pa.Table,
) -> pa.Table:
    """For `is_cut`: the most that one of the points has left to earn, and whether one gains enough alone."""
    left = group_objectives.losses(job.request, points, closeness) * (1 if weights is None else weights)
    is_spare = (eligible.allowed(job, inputs) & ~eligible.given(inputs))[eligible.counted(job, inputs)]
    is_spare &= ~eligible.has_id(points, picks[ID])
    is_plain = job.request.objective == "coverage" and not job.request.avoid
    is_seen = is_plain and bool((left[is_spare] >= job.request.min_gain).any())
    return pa.table({"most_left": [float(left.max(initial=0))], "is_seen": [is_seen]})


def is_cut(
    source: Source,
    inputs: Inputs,
    shares: pa.Table,
    chosen: pa.Table,
    ends: pa.Table,
    left: float,
    passed_over: bool,
) -> bool | None:
    """None if the job is too large to tell.

    All the rows have at most so much `left` to earn. A group with candidates may have been `passed_over`.
    """
    job, least, is_spent = source.job, least_gain.enough(source.job), ends["is_spent"].to_numpy()
    if shares["is_seen"].to_numpy().any():
        return True
    is_open = np.append(~is_spent, passed_over)
    if left < least or not is_open.any():
        return False
    race = spare_gain.Race(source, inputs, partial(least_gain.among, ends, is_open), chosen, _MOST_WORK)
    can_finish = race.can_finish
    most_left, passes = float(shares["most_left"].to_numpy().max()), avoid.check(job, inputs)
    try:
        for offered in islice(race.candidates(), None if can_finish else 1):
            is_checked = np.zeros(len(offered), bool)
            steps = race.run(offered, np.full(len(offered), least), most_left)
            for places, gains in islice(steps, None if can_finish else _GLANCE):
                due = places[(gains >= least) & ~is_checked[places]]
                if passes(to_matrix(offered[VECTOR].take(due))).any():
                    return True
                is_checked[due] = True
    except spare_gain.TooDear:
        return None
    return False if can_finish else None
