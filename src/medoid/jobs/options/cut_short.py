"""Whether k, and not the least gain, ended a list. Rows that gain enough may then be missing from it.

A list, or a group's part of it, is *spent* if its last pick gained too little, or it took every candidate.
Any other was cut short if it leaves a candidate, and the least gain still to be earned. Under `coverage` so
was any list that leaves a candidate uncovered whose own weight is enough. Otherwise `spare_gain` then asks
whether a candidate would really gain enough.

A row that `avoid` bars is no candidate. Under `coverage` its weight is still to be earned only if a candidate
that passes *borders* on the rows to avoid: lies so near to one that it could cover a barred row.
"""

import math

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.jobs.options import avoid
from medoid.jobs.request import allotted_by
from medoid.jobs.shares import eligible, group_objectives, strata
from medoid.jobs.shares.strata import GROUP
from medoid.jobs.tasks import Inputs, Job
from medoid.kernels.exact import Cover
from medoid.kernels.objectives import Coverage
from medoid.rows.schema import ID, VECTOR, to_matrix

SPENT = "$spent"
"""A part beside the finalists that were thinned: the last pick of each spent list."""
_SUMS = ("left", "barred", "spare", "bordering", "enough_alone")
_FIRST_CHECKS = 256
_DIGITS = 35  # binary; the other 18 of a float64 are room for the partitions


def spent(job: Job, picks: pa.Table, stays: np.ndarray, groups: pa.Table | None = None) -> pa.Table:
    """From all the picks, with a mark on those that gain enough. `groups` is the census's table."""
    if groups is None:
        return picks.select([ID])[-1:].slice(0, int(len(picks) < job.request.k or not stays[-1]))
    number = strata.numbers(picks, groups[GROUP])
    is_last = strata.ranks(number[::-1])[::-1] == 0
    took_all = groups["picks"].to_numpy() == groups["candidates"].to_numpy()
    return strata.columns(picks, ID).filter(is_last & (~stays | took_all[number]))


def to_earn(job: Job, points: pa.Table, weights: np.ndarray | None, covered: Cover) -> np.ndarray:
    return (1 - group_objectives.scores(job.request, points, covered)) * (1 if weights is None else weights)


def of_share(
    job: Job, inputs: Inputs, chosen: pa.Table, unearned: np.ndarray, ended: pa.Table | None, passed_over: int
) -> pa.Table:
    """Sums for `is_cut`. `unearned` is what the `chosen` leave `to_earn`. `ended` is the part SPENT."""
    share, request = inputs.share, job.request
    assert share is not None and request.min_gain
    counted = eligible.counted(job, inputs)
    is_open = np.full(len(share), len(chosen) == request.k if ended is None else not ended)
    if ended is not None and allotted_by(request):
        has_picks, has_ended = (
            pc.is_in(share[GROUP], each[GROUP].combine_chunks()).to_numpy() for each in (chosen, ended)
        )
        is_open = ~has_ended & (has_picks | bool(passed_over))
    left = np.zeros(len(share))
    left[counted] = unearned
    is_spare = eligible.allowed(job, inputs) & ~eligible.given(inputs) & ~eligible.has_id(share, chosen[ID])
    is_plain = request.objective == "coverage" and not request.avoid
    rows = pa.table(
        {
            GROUP: share[GROUP] if allotted_by(request) else np.zeros(len(share), bool),
            **dict.fromkeys(_SUMS, np.zeros(len(share))),
            "left": left * is_open,
            "spare": 1.0 * is_spare,
            "enough_alone": 1.0 * (is_spare & (left >= request.min_gain) & is_plain),
        }
    )
    matters = is_spare | (left > 0)
    if not request.avoid:
        return merged(rows.filter(matters))
    # Checks are dear, and a few rows usually show that the list was cut.
    due, sums, count = np.flatnonzero(matters & is_open), merged(rows[:0]), _FIRST_CHECKS
    due = due[np.argsort(-left[due], kind="stable")]
    while len(due) and not is_cut(job, sums):
        more = _screened(job, inputs, rows.take(due[:count]), to_matrix(share[VECTOR].take(due[:count])))
        due, sums, count = due[count:], merged(pa.concat_tables([sums, merged(more)])), 4 * count
    return sums


def _screened(job: Job, inputs: Inputs, rows: pa.Table, vectors: np.ndarray) -> pa.Table:
    """Those rows' terms of the sums, once they have been compared with the rows to avoid."""
    passes, terms = avoid.check(job, inputs)(vectors), {name: rows[name].to_numpy() for name in _SUMS}
    terms["spare"] = terms["spare"] * passes
    thresholds = [e.threshold for e in group_objectives.listed(job.request) if isinstance(e, Coverage)]
    if thresholds:
        covers, bars = min(thresholds), job.request.avoid_threshold
        assert isinstance(bars, float)
        both = covers * bars - math.sqrt((1 - covers**2) * (1 - bars**2)) - 1e-9  # the two angles, added
        is_far = avoid.check(job, inputs, both)(vectors) if both > 0 else np.zeros(len(rows), bool)
        terms["bordering"] = terms["spare"] * ~is_far
        terms["left"], terms["barred"] = terms["left"] * passes, terms["left"] * ~passes
    return pa.table({GROUP: rows[GROUP], **terms})


def rounded(job: Job, sums: pa.Table) -> pa.Table:
    """A share's sums, with so few digits that they add up exactly. `is_cut` needs no more."""
    assert job.request.min_gain
    unit = math.ldexp(1.0, min(max(math.frexp(job.request.min_gain)[1], -1000), 990) - _DIGITS)
    most = math.ldexp(unit, _DIGITS)
    terms = {name: np.ceil(np.minimum(sums[name].to_numpy(), most) / unit) * unit for name in _SUMS}
    return pa.table({GROUP: sums[GROUP], **terms})


def merged(sums: pa.Table) -> pa.Table:
    """One row for each group, since a pick earns only in its own. It adds in the order of the rows."""
    values = pa.chunked_array([sums[GROUP].unique()])
    number = strata.numbers(sums, values)
    added = {name: np.bincount(number, sums[name].to_numpy()).astype(float) for name in _SUMS}
    return pa.table({GROUP: values, **added})


def is_cut(job: Job, sums: pa.Table) -> bool:
    return is_sure(sums) or bool(len(open_groups(job, sums)))


def is_sure(sums: pa.Table) -> bool:
    return bool(sums["enough_alone"].to_numpy().any())


def open_groups(job: Job, sums: pa.Table) -> pa.ChunkedArray:
    """Those with a spare candidate, and the least gain still to be earned."""
    left, barred, spare, bordering, _ = (sums[name].to_numpy() for name in _SUMS)
    return sums[GROUP].filter((spare > 0) & (left + barred * (bordering > 0) >= job.request.min_gain))
