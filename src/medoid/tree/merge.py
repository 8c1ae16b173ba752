"""The middle level: greedy on the leaves' picks of one region, or on a random part of them."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from medoid.greedy.budget import Care
from medoid.greedy.greedy import Demand, Picks, greedy
from medoid.kernels.codes import Codes
from medoid.kernels.objectives import Objective
from medoid.tree.coreset import Candidates, Role, Sample
from medoid.tree.problem import Problem
from medoid.tree.solve import Solution, solve
from medoid.tree.tuning import TUNING

_GROWTH = 4


def apart(sample: Sample, is_home: bool) -> tuple[Sample, Sample]:
    """A merger's demand, with each row once, and the judges that it passes on. The sample is in order."""
    is_first = np.diff(sample.rows["number"].astype(np.int64), prepend=-1) != 0
    is_judge = sample.rows["role"] == Role.JUDGE
    demand = sample.where(is_first & ~is_judge)
    if not is_home:
        demand.rows["role"] = Role.VISITOR
    return demand, sample.where(is_first & is_judge & is_home)


@dataclass(frozen=True)
class Wanted:
    count: int
    """Offers or, while the last is worth more than `bar`, more."""
    first: int
    """About so many will be taken."""
    bar: float
    has_edges: bool


def offers(
    problem: Problem, candidates: Candidates, sample: Sample, wanted: Wanted, care: Care | None
) -> tuple[Solution, np.ndarray]:
    """And what each is worth, which never rises. The root takes a prefix, so an offer is worth as much as any
    after it.
    """
    is_plain = care is None and problem.objective.smooth
    effort = _effort(problem, len(candidates) / max(wanted.count, 1), wanted.has_edges, is_plain)

    def run(codes: Codes, demand: Demand, objective: Objective) -> Picks:
        search = partial(greedy, objective=objective, effort=effort, care=care, threads=problem.threads)
        if objective.smooth:
            return enough(lambda count: search(codes, demand, k=count))
        # Under a threshold the first picks are the ones that count, and a long search hurries over them.
        head = search(codes, demand, k=min(wanted.first, wanted.count))
        rest = np.delete(np.arange(len(codes)), head.index)
        others, left = codes[rest], replace(demand, loss=head.loss)

        def after_head(count: int) -> Picks:
            more = search(others, left, k=count - len(head.index))
            return head.then(replace(more, index=rest[more.index]))

        return enough(after_head)

    def enough(make: Callable[[int], Picks]) -> Picks:
        picks = make(wanted.count)
        while len(picks.index) < min(problem.k, len(candidates)) and picks.gain[-1] > wanted.bar:
            picks = make(min(_GROWTH * len(picks.index), problem.k))
        return picks

    found = solve(problem, candidates, sample, wanted.count, run, head=-(-wanted.first // 2))
    return found, np.maximum.accumulate(found.picks.gain[::-1])[::-1]


def _effort(problem: Problem, choice: float, has_edges: bool, is_plain: bool) -> float:
    """`choice` is the candidates for each offer."""
    usual = TUNING.merger_effort
    if not has_edges and problem.k <= TUNING.small_pool:
        return usual if is_plain and problem.k <= TUNING.quick_picks else 2 * usual
    return min(max(choice / TUNING.wide_choice, usual / 2), usual) if is_plain and has_edges else usual
