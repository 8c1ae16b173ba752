"""Mending an earlier list of picks by swaps. journal/refresh.md has the trials.

The picks that are still there are the *survivors*. Each leaf's greedy names *challengers* to them. Half of
the survivors are *locked*, so a row's loss can rise no higher than at its nearest locked one, and few pairs
lie below that. The root swaps on those edges, for a sample of the rows.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from medoid.greedy.cells import Search, near
from medoid.greedy.demand import Demand
from medoid.greedy.evidence import Hubs
from medoid.greedy.graph import ROUGH, Graph
from medoid.greedy.settle import edges_within
from medoid.greedy.shortlist import sampled_graph
from medoid.kernels import search
from medoid.kernels.codes import Codes, Space, scramble, spread, total
from medoid.kernels.objectives import Objective
from medoid.kernels.resolution import TRIAL_ROWS, fit_space
from medoid.tree.problem import Problem

MOST_CHANGE = 0.1
"""Of the picks, or of the rows."""
_MOST_SHIFT = 0.03  # of the mean loss, beyond the noise of its estimate
_LEAF_PAIRS, _CEILING_PAIRS, _EDGE_PAIRS = 300, 1000, 2000  # for each row
_LEAF_ROWS = 4, 2048  # of its demand: for each pick, and the least
_WORST = 0.03  # of a share
_CROWD, _CROWD_TRIAL = 512, 2048
_EDGES = 16, 1 << 21  # for each sampled row, and for a few rows together
_PRICE = 0.1  # of a weak survivor's gain: what a swap must gain
_NOISE = 2  # times that gain, over the root of the sampled rows for each pick


def losses(objective: Objective, closeness: np.ndarray) -> np.ndarray:
    """From a cover's."""
    distance = np.maximum(2 - 2 * closeness if objective.unit else -closeness, 0)
    return objective.loss(np.minimum(distance, 3e38).astype(np.float32))


def doubt(problem: Problem, loss: np.ndarray, earlier: float) -> str | None:
    """Why the survivors are no good start, from a uniform sample's losses and the `earlier` mean loss."""
    mean = total(loss) / len(loss)
    noise = math.sqrt(total(np.square(loss - np.float32(mean)))) / len(loss)
    if not problem.evidence(1 - mean, 0).is_safe:
        return f"the earlier picks score only {1 - mean:.2g} a row, so hubs may hide among the rows"
    if abs(mean - earlier) > _MOST_SHIFT * earlier + 4 * noise:
        return f"the earlier picks now score {1 - mean:.3g} a row, where they scored {1 - earlier:.3g}"
    return None


def space_for(problem: Problem, trial: np.ndarray) -> Space:
    return fit_space(spread(trial, TRIAL_ROWS), problem.objective, problem.k, problem.threads)


def _demand(problem: Problem, space: Space, vectors: np.ndarray, loss: np.ndarray) -> Demand:
    return Demand.of(problem.objective, problem.encode(space, vectors), None, loss)


def challengers(
    problem: Problem,
    space: Space,
    vectors: np.ndarray,
    loss: np.ndarray,
    is_survivor: np.ndarray,
    count: int,
    leaves: int,
) -> tuple[np.ndarray, np.ndarray]:
    """So many of a share's rows by greedy, with their gains there. The survivors leave the rows that loss."""
    if len(sites := np.flatnonzero(~is_survivor)) <= count:
        return sites, loss[sites].astype(np.float64)
    rows, gain = _demand(problem, space, vectors, loss).paired(1 / leaves), np.zeros(len(vectors))
    effort, everything = problem.effort(len(rows) * _LEAF_PAIRS), np.arange(len(rows))

    def greedy(some: np.ndarray, demand: Demand, count: int) -> np.ndarray:
        if not demand.urn.count:
            return some[:0]
        codes = rows.codes if some is everything else rows.codes[some]
        demand, graph = sampled_graph(codes, np.arange(len(some)), demand, effort)
        graph = replace(graph, end=np.where(is_survivor[some] | (gain[some] > 0), graph.begin, graph.end))
        picks = graph.greedy(demand.weight, demand.loss, count, problem.threads, ROUGH)
        gain[some[picks.index]] = picks.gain * demand.unit
        return some[picks.index]

    # Rows that are far from all others fall into cells at random, so the worst served meet each other.
    worst = np.sort(
        np.argsort(-loss, kind="stable")[: min(int(_WORST * len(rows)), math.isqrt(int(effort.pairs / 2)))]
    )
    found = greedy(worst, rows.take(worst).among(worst, len(rows)), (count + 7) // 8)
    demand = rows.drawn(int(max(_LEAF_ROWS[0] * problem.k, _LEAF_ROWS[1])), problem.salt(5))
    found = np.append(found, greedy(everything, demand, count - len(found)))
    found = np.append(found, sites[~np.isin(sites, found)][: count - len(found)])
    return found, gain[found]


def uncrowded(
    problem: Problem, space: Space, vectors: np.ndarray, loss: np.ndarray, gain: np.ndarray
) -> np.ndarray:
    """Many leaves may spend all their challengers on one new topic. Its best stay, and some at random."""
    if len(vectors) <= max(2 * _CROWD, problem.k // 4):
        return np.arange(len(vectors))
    rows, order = _demand(problem, space, vectors, loss), problem.shuffled(len(vectors))
    trial = order[:_CROWD_TRIAL]
    kept, each = [order[:0]], len(rows) / max(len(trial), 1)
    for some in np.array_split(np.arange(len(rows)), len(rows) // 4096 + 1):
        is_near = (
            search.distances(rows.codes[some], rows.codes[trial], problem.threads) < rows.limit[some, None]
        )
        crowd, better = (
            each * np.count_nonzero(marks, axis=1)
            for marks in (is_near, is_near & (gain[trial] > gain[some, None]))
        )
        chance = (scramble(some, problem.salt(6)) >> 32) / 2**32
        kept.append(some[(crowd * chance < _CROWD) | ((better < _CROWD) & (gain[some] > 0))])
    is_kept = np.isin(order, np.concatenate(kept))
    least = max(np.count_nonzero(is_kept), problem.k // 4)  # more than the picks that may be lacking
    return np.sort(order[np.argsort(~is_kept, kind="stable")[:least]])


def unlocked(problem: Problem, gain: np.ndarray) -> np.ndarray:
    """Marks the survivors that may go: those with the least gains, and others at random."""
    marks = scramble(np.arange(len(gain)), problem.salt(7)) >> 63 == 1
    marks[np.argsort(gain, kind="stable")[: len(gain) // 10 + 1]] = True
    return marks


@dataclass(frozen=True)
class Sites:
    """The survivors that may go, and then the challengers."""

    space: Space
    codes: Codes
    locked: Codes
    """The other survivors."""
    place: np.ndarray
    """Of each survivor among the sites, or -1."""

    @staticmethod
    def of(problem: Problem, space: Space, old: np.ndarray, is_open: np.ndarray, new: np.ndarray) -> "Sites":
        codes = problem.encode(space, np.concatenate([old[is_open], new]))
        locked = space.encode(old[~is_open], problem.threads)
        return Sites(space, codes, locked, np.where(is_open, is_open.cumsum() - 1, -1))

    def edges(
        self,
        problem: Problem,
        vectors: np.ndarray,
        nearest: np.ndarray,
        closeness: np.ndarray,
        weight: np.ndarray,
    ) -> Graph:
        """For some rows, each with its nearest survivor. An edge's loss is minus what it gains its row."""
        objective, threads, own, sites = problem.objective, problem.threads, self.place[nearest], self.codes
        if not len(vectors):
            none = np.zeros(len(sites), np.int64)
            return Graph(none, none, np.empty(0, np.int32), np.empty(0, np.float32))
        codes, ceiling = problem.encode(self.space, vectors), losses(objective, closeness)
        if len(exposed := np.flatnonzero(own >= 0)) and len(self.locked):
            distance = near(codes[exposed], self.locked, len(exposed) * _CEILING_PAIRS, threads)[1]
            ceiling[exposed] = np.maximum(objective.loss(distance), ceiling[exposed])
        else:
            ceiling[exposed] = 1
        rows = Demand.of(objective, codes, weight, ceiling)
        # A survivor whose edges are missed looks worthless.
        found = Search.within(rows, rows.limit, sites, len(rows) * _EDGE_PAIRS, threads, Hubs())
        found = found.meeting(sites, np.maximum(own, 0))
        room, numbers = _EDGES[0] * len(rows) + _EDGES[1] + len(sites), np.arange(len(rows))
        rows, graph = edges_within(sites, np.arange(len(sites)), rows, numbers, room, found, Hubs(), True)
        graph = graph.only(np.arange(len(sites)))
        gain = (graph.loss - rows.loss[graph.row]) * (rows.weight * np.float32(rows.unit))[graph.row]
        return replace(graph, loss=np.minimum(gain, 0))


def swapped(
    problem: Problem, graph: Graph, rows: int, gain: np.ndarray, is_open: np.ndarray, share: float
) -> np.ndarray:
    """The picks in rank order, as places among the survivors and then the challengers.

    The graph has the sites' edges to so many rows, which are that `share` of all. `gain` is the survivors'.
    """
    k, threads, open_ = problem.k, problem.threads, np.flatnonzero(is_open)
    incumbents, weak = np.arange(len(open_)), np.sort(gain)[len(gain) // 10] * share
    price = weak * (_PRICE + _NOISE * math.sqrt((1 - share) * k / rows))
    scale = math.ldexp(1.0, -math.frexp(float(-graph.loss.min(initial=-1)))[1])  # swaps take losses up to 1
    graph, ones = replace(graph, loss=graph.loss * np.float32(scale)), np.ones(rows, np.float32)

    def left_by(sites: np.ndarray) -> np.ndarray:
        loss, some = np.zeros(rows, np.float32), graph.only(sites)
        np.minimum.at(loss, some.row, some.loss)
        return loss

    lacking = min(k - len(gain), len(graph.begin) - len(open_))
    start = np.append(incumbents, graph.greedy(ones, left_by(incumbents), lacking, threads).index)
    start = np.append(
        start, np.delete(np.arange(len(graph.begin)), start)[: len(open_) + lacking - len(start)]
    )
    # Each survivor gets a row of its own, which is worth the price of a swap.
    shift, ends = np.minimum(np.arange(len(graph.begin) + 1), len(open_)), graph.end[incumbents]
    own = np.insert(graph.row, ends, rows + incumbents), np.insert(graph.loss, ends, -1)
    priced = Graph(graph.begin + shift[:-1], graph.end + shift[1:], *own)
    for times in 1, 2, 4, 16, 256:
        weight = np.append(ones, np.full(len(open_), max(times * price * scale, 1e-6), np.float32))
        picks = np.sort(priced.swapped(weight, np.zeros(len(weight), np.float32), start, 2, threads))
        if np.count_nonzero(picks >= len(open_)) <= max(MOST_CHANGE * k, lacking + 1):
            break

    stay, new = np.split(picks, [picks.searchsorted(len(open_))])
    ranked = graph.only(new).greedy(ones, left_by(stay), len(new), threads)
    new = np.append(new[ranked.index], np.delete(new, ranked.index))
    stay = np.union1d(np.flatnonzero(~is_open), open_[stay])
    # Survivors keep their order, and most new picks come last: scoring then has least to do again.
    places = np.full(len(new), len(stay))
    before = np.sort(-gain[stay]).searchsorted(-ranked.gain / scale / share, "right")
    places[: len(before)] = np.maximum.accumulate(np.where(before < len(stay) // 4 + 1, before, len(stay)))
    return np.insert(stay, places, len(gain) - len(open_) + new)
