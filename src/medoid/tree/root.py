"""A root that has the demand itself: after the leaves, or after mergers if the sample is small."""

from dataclasses import replace

import numpy as np

from medoid.greedy.budget import Care
from medoid.greedy.demand import Demand, Residual
from medoid.greedy.greedy import Picks, greedy
from medoid.kernels.codes import spread
from medoid.kernels.resolution import fit_space
from medoid.tree.coreset import ROW, Candidates, Role, Sample
from medoid.tree.evidence import Evidence
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING

_TRIAL_ROWS = 8192


def with_own_demand(
    problem: Problem, candidates: Candidates, own: np.ndarray, weight: np.ndarray, sample: Sample
) -> Sample:
    """The sample, and the candidates of the leaves that sent all their rows, as the demand that they are."""
    sample = sample.beside(candidates, problem, problem.k)
    if not len(own):
        return sample
    space = sample.space
    if not len(sample):
        space = fit_space(
            spread(candidates.vectors, _TRIAL_ROWS), problem.objective, problem.k, problem.threads
        )
    vectors = candidates.vectors if len(own) == len(candidates) else candidates.vectors[own]
    opening, _ = problem.opening(space.encode(vectors, problem.threads), None, space)
    rows = np.zeros(len(own), ROW)
    rows["weight"], rows["opening"] = weight, opening.loss
    if not len(sample):
        return Sample(opening.codes, space, rows)
    # A sampled leaf has judges, so these rows need theirs too.
    judges = Sample(opening.codes, space, rows.copy())
    judges.rows["role"] = Role.JUDGE
    return Sample.join([sample, Sample(opening.codes, space, rows), judges])


def choose(problem: Problem, candidates: Candidates | None, sample: Sample) -> Picks:
    """Greedy, and again with care if what it earns leaves room for hubs. None: the sample's rows are the
    candidates.
    """
    is_paired = candidates is None
    codes = sample.codes if candidates is None else sample.space.encode(candidates.vectors, problem.threads)
    demand = (sample if is_paired else sample.having(Role.HOME)).demand()
    order = problem.shuffled(len(codes))
    if is_paired:
        assert demand.weight is not None and demand.loss is not None
        demand = Demand(codes[order], demand.weight[order], loss=demand.loss[order])
    sites = demand.codes if is_paired else codes[order]

    def run(care: Care | None) -> Picks:
        k, threads = problem.k, problem.threads
        return greedy(
            sites,
            demand,
            problem.objective,
            k,
            is_paired=is_paired,
            effort=TUNING.root_effort,
            improve=True,
            care=care,
            threads=threads,
        )

    opening, _ = Residual.of(demand, problem.objective)

    def left(loss: np.ndarray) -> float:
        return float(np.append(0, opening.weight * loss).cumsum(dtype=np.float64)[-1])

    picks = run(None)
    if left(opening.loss) and not picks.is_exact:
        evidence = Evidence(problem.objective, problem.k, 1 - left(picks.loss) / left(opening.loss))
        if care := evidence.care():
            picks = min(picks, run(care), key=lambda found: left(found.loss))
    return replace(picks, index=order[picks.index])


def judges_of(problem: Problem, sample: Sample) -> Sample:
    """Those that the leaves drew or, if they sent every row, a draw from these."""
    if len(judges := sample.having(Role.JUDGE)):
        return judges
    rows, times = Residual.of(sample.demand(), problem.objective)[0].urn.draw(
        TUNING.judge_rows, problem.salt(6)
    )
    judges = sample[rows]
    judges.rows["weight"] *= times
    return judges
