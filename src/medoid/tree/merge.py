"""The middle level: greedy on the leaves' picks of one region, or on a random part of them."""

from dataclasses import replace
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
    """A merger's demand, with each row once and in order of number, and the judges that it passes on."""
    number, role = sample.rows["number"].astype(np.uint64), sample.rows["role"]
    keys = np.sort(number << 32 | role.astype(np.uint64) << 30 | np.arange(len(sample), dtype=np.uint64))
    order = (keys & (1 << 30) - 1).astype(np.int64)[np.diff(keys >> 32, prepend=np.uint64(1 << 32)) != 0]
    is_judge = role[order] == Role.JUDGE
    demand = sample[order[~is_judge]]
    if not is_home:
        demand.rows["role"] = Role.VISITOR
    return demand, sample[order[is_judge & is_home]]


def offers(
    problem: Problem,
    candidates: Candidates,
    sample: Sample,
    count: int,
    first: int,
    bar: float,
    care: Care | None,
    has_edges: bool,
) -> tuple[Solution, np.ndarray]:
    """`count` picks or, while the last is worth more than `bar`, more. And what each is worth, which never
    rises.

    The root takes a prefix, so an offer is worth as much as any after it. About `first` will be taken.
    """

    def run(codes: Codes, demand: Demand, objective: Objective) -> Picks:
        if has_edges and care is None and objective.smooth:
            # Other regions serve these rows too. The edges still tell the root what a cluster is worth.
            rows = sample.rows
            phantom = rows["phantom"] * np.where(rows["role"] == Role.HOME, TUNING.home_phantom, 1).astype(
                "f4"
            )
            demand = replace(demand, loss=np.minimum(rows["opening"], phantom))
        wanted, effort = (
            count,
            TUNING.merger_effort * (1 if has_edges or problem.k > TUNING.small_pool else 2),
        )
        search = partial(greedy, objective=objective, effort=effort, care=care, threads=problem.threads)
        head, rest = (
            search(codes, demand, k=0 if objective.smooth else min(first, count)),
            np.arange(len(codes)),
        )
        if len(head.index):
            # Under a threshold the first picks are the ones that count, and a long search hurries over them.
            rest = np.delete(rest, head.index)
            codes, demand = codes[rest], replace(demand, loss=head.loss)
        while True:
            more = search(codes, demand, k=wanted - len(head.index))
            picks = head.then(replace(more, index=rest[more.index]))
            if len(picks.index) >= min(problem.k, len(candidates)) or picks.gain[-1] <= bar:
                return picks
            wanted = min(_GROWTH * wanted, problem.k)

    found = solve(problem, candidates, sample, count, run, head=-(-first // 2))
    return found, np.maximum.accumulate(found.picks.gain[::-1])[::-1]
