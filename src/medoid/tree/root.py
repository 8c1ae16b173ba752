"""A root that has the demand itself: after the leaves, or after mergers if the sample is small."""

from dataclasses import replace
from functools import partial

import numpy as np

from medoid.greedy.demand import Demand, Residual
from medoid.greedy.greedy import Picks, greedy
from medoid.greedy.sparse import gain_graph, ranked, swapped
from medoid.kernels import search
from medoid.kernels.codes import Codes, Space, total
from medoid.kernels.objectives import Objective
from medoid.tree.coreset import ROW, Candidates, Role, Sample
from medoid.tree.evidence import Evidence
from medoid.tree.problem import Problem
from medoid.tree.solve import solve
from medoid.tree.tuning import TUNING


def with_own_demand(
    problem: Problem, candidates: Candidates, own: np.ndarray, weight: np.ndarray, sample: Sample
) -> Sample:
    """The sample, and the candidates of the leaves that sent all their rows, as the demand that they are."""
    if not len(own):
        return sample
    vectors = candidates.vectors if len(own) == len(candidates) else candidates.vectors[own]
    opening, _, space = problem.fitted_opening(vectors, weight, None)
    rows = np.zeros(len(own), ROW)
    rows["weight"], rows["opening"] = weight, opening.loss
    whole = unrounded(problem, vectors, Sample(opening.codes, space, rows), always=len(sample) > 0)
    if not len(sample):
        return whole
    # A sampled leaf has judges, so these rows need theirs too.
    judges = replace(whole, rows=rows.copy())
    judges.rows["role"] = Role.JUDGE
    return Sample.join([sample, whole, judges])


def unrounded(problem: Problem, vectors: np.ndarray, sample: Sample, always: bool = False) -> Sample:
    """Under a threshold, the rows as they are, so that `solve` can tell whether rounding has misled it."""
    if sample.space.centre is None or (problem.objective.smooth and not always):
        return sample
    space = Space(sample.space.unit, None)
    return Sample(space.encode(vectors, problem.threads), space, sample.rows)


def choose(
    problem: Problem, candidates: Candidates, sample: Sample, is_paired: bool = False, is_pool: bool = False
) -> tuple[Picks, Sample]:
    """The picks, and the judges that they are to face. If `is_paired`, the sample's rows are the
    candidates.
    """
    order, k, threads = problem.shuffled(len(candidates)), problem.k, problem.threads

    def run(codes: Codes, demand: Demand, objective: Objective) -> Picks:
        sites = codes[order]
        if is_paired:
            assert demand.weight is not None and demand.loss is not None
            demand = Demand(sites, demand.weight[order], demand.loss[order])
        opening, _ = Residual.of(demand, objective)
        run_greedy = partial(
            greedy, sites, demand, objective, k, is_paired=is_paired, improve=True, threads=threads
        )
        is_small = is_pool and _refined_rows(sites) >= min(len(demand), TUNING.rows_per_pick * k)
        picks = _refined(sites, demand, opening, k, threads) if is_small else run_greedy()

        def left(loss: np.ndarray) -> float:
            return total(opening.weight * loss)

        # What the picks earn may leave room for hubs that the search missed.
        earned = 1 - left(picks.loss) / left(opening.loss) if left(opening.loss) else 1
        if not picks.is_exact and (care := Evidence(objective, k, earned).care()):
            picks = min(picks, run_greedy(care=care), key=lambda found: left(found.loss))
        owner = picks.owner[np.argsort(order)] if is_paired and not objective.smooth else picks.owner
        return replace(picks, index=order[picks.index], owner=owner)

    found = solve(problem, candidates, sample if is_paired else sample.having(Role.HOME), k, run, is_paired)
    return found.picks, _judges(problem, sample)


def _refined(pool: Codes, demand: Demand, opening: Residual, k: int, threads: int) -> Picks:
    """A quick greedy, then swaps in which every pick may move. For a small pool that is the better buy."""
    picks = greedy(pool, demand, opening.objective, k, effort=TUNING.first_effort, threads=threads)
    if picks.is_exact or not opening.urn.count or k >= len(pool):
        return picks
    rows = min(_refined_rows(pool), TUNING.refined_edges * k // (TUNING.refined_depth * len(pool)) * 3 // 2)
    sample = opening.take(*opening.urn.draw(rows))
    # Some other pick will serve a row about as well as the furthest of these. Only what beats that counts.
    distance = search.top(sample.codes, pool[picks.index], TUNING.refined_depth, threads)[1][:, -1]
    sample = replace(sample, loss=np.minimum(sample.loss, opening.objective.loss(distance)))
    if (graph := gain_graph(pool, sample, 3 * TUNING.refined_edges, None, threads)) is None:
        return picks
    index = swapped(graph, sample, picks.index, TUNING.swap_passes + 1, threads)
    index = np.append(
        order := ranked(graph, sample, index, np.arange(len(pool)), threads).index, np.setdiff1d(index, order)
    )
    after, owner = opening.served(pool[index], threads)
    is_better = total(opening.weight * (after.loss - picks.loss)) < 0
    return Picks(index, np.zeros(len(index)), owner, after.loss) if is_better else picks


def _refined_rows(pool: Codes) -> int:
    return int(TUNING.refined_pairs / max(pool.pair_cost / 2, 1)) // len(pool)


def _judges(problem: Problem, sample: Sample) -> Sample:
    """Those that the leaves drew or, if they sent every row, a draw from these."""
    if len(judges := sample.having(Role.JUDGE)):
        return judges
    rows, times = Residual.of(sample.demand(), problem.objective)[0].urn.draw(
        TUNING.judge_rows, problem.salt(6)
    )
    judges = sample[rows]
    judges.rows["weight"] *= times
    return judges
