"""Whether k, and not the least gain, ended a list. Rows that gain enough may then be missing from it.

A list, or a group's part of it, is *spent* if its last pick gained too little. Any other was cut short if it
leaves a candidate, and the least gain still to be earned. Under `coverage` so was any list that leaves a
candidate uncovered whose own weight is enough.
"""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.jobs import eligible, group_objectives, strata
from medoid.jobs.request import allotted_by
from medoid.jobs.tasks import Inputs, Job
from medoid.kernels.codes import total
from medoid.kernels.exact import Cover
from medoid.rows.schema import ID

SPENT = "$spent"
"""A part beside the finalists that were thinned: the last pick of each spent list."""


def spent(job: Job, picks: pa.Table, stays: np.ndarray) -> pa.Table:
    """From all the picks, with a mark on those that gain enough."""
    if not allotted_by(job.request):
        return picks.select([ID])[-1:].slice(0, int(len(picks) < job.request.k or not stays[-1]))
    number = strata.numbers(picks, pa.chunked_array([picks[strata.GROUP].unique()]))
    is_last = strata.ranks(number[::-1])[::-1] == 0
    return strata.columns(picks, ID).filter(is_last & ~stays)


def of_share(job: Job, inputs: Inputs, chosen: pa.Table, covered: Cover, ended: pa.Table | None) -> pa.Table:
    """Sums for `is_cut`. `covered` is of the rows that count, by the `chosen`. `ended` is the part SPENT."""
    share, request = inputs.share, job.request
    assert share is not None and request.min_gain
    counted, is_open = eligible.counted(job, inputs), np.full(len(share), not ended)
    if ended and allotted_by(request):
        is_open = ~pc.is_in(share[strata.GROUP], ended[strata.GROUP].combine_chunks()).to_numpy()
    weights, left = eligible.weights(job, share, counted), np.zeros(len(share))
    scores = group_objectives.scores(request, strata.columns(share, ID).filter(counted), covered)
    left[counted] = (1 - scores) * (1 if weights is None else weights)
    is_spare = eligible.allowed(job, inputs) & ~eligible.given(inputs) & ~eligible.has_id(share, chosen[ID])
    is_sure = request.objective == "coverage" and not request.avoid
    sums = {
        "left": total(left[is_open]),
        "spare": np.count_nonzero(is_spare & is_open),
        "enough_alone": np.count_nonzero(is_spare & (left >= request.min_gain)) * is_sure,
    }
    return pa.table({name: [value] for name, value in sums.items()})


def is_cut(job: Job, sums: pa.Table) -> bool:
    (found,) = sums.to_pylist()
    return bool(found["enough_alone"] or (found["spare"] and found["left"] >= job.request.min_gain))
