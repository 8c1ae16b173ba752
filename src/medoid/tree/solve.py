"""Greedy on what a merger or the root has received, in the cheapest codes that do not mislead it."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from medoid.greedy.demand import Demand
from medoid.greedy.greedy import Picks
from medoid.kernels import search
from medoid.kernels.codes import Codes
from medoid.kernels.objectives import Objective
from medoid.tree.coreset import Candidates, Sample
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING

Search = Callable[[Codes, Demand, Objective], Picks]
_TRIAL_ROWS = 4096


@dataclass(frozen=True)
class Solution:
    picks: Picks
    codes: Codes
    """Of the picks."""
    sample: Sample
    """In the space of the codes."""
    objective: Objective
    """By which the codes are to be judged."""


def solve(
    problem: Problem,
    candidates: Candidates,
    sample: Sample,
    count: int,
    run: Search,
    is_paired: bool = False,
    head: int = 0,
) -> Solution:
    """`run` makes about `count` picks. If `is_paired`, the sample's rows are the candidates.

    Rows that came unrounded are rounded for speed. A threshold then gives every pair the benefit of the
    doubt. If too much of the picks' worth is owed to that, or of the worth of the first `head` of them, the
    search is done again without rounding.
    """

    def in_space_of(rows: Sample, objective: Objective) -> Solution:
        codes = rows.codes if is_paired else rows.space.encode(candidates.vectors, problem.threads)
        picks = run(codes, rows.demand(), objective)
        return Solution(picks, codes[picks.index], rows, objective)

    objective, rounded = problem.objective, sample.rounded(problem, count)
    if objective.smooth or rounded.space.centre is sample.space.centre:
        return in_space_of(rounded, objective)
    found = in_space_of(rounded, objective.lenient(rounded.codes.error(objective.reach)))
    index, owner = found.picks.index, found.picks.owner

    def is_doubtful(first: int) -> bool:
        served = np.flatnonzero((owner >= 0) & (owner < first))
        weight = sample.rows["weight"][served].cumsum()
        if not len(served) or not weight[-1]:
            return False
        rows = served[weight.searchsorted((np.arange(_TRIAL_ROWS) + 0.5) * (weight[-1] / _TRIAL_ROWS))]
        owners = sample.space.encode(candidates.vectors[index[owner[rows]]])
        missed = objective.loss(search.row_distances(sample.codes[rows], owners))
        return int(np.count_nonzero(missed)) > TUNING.doubtful_share * len(rows)

    return in_space_of(sample, objective) if is_doubtful(len(index)) or is_doubtful(head) else found
