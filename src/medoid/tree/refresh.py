"""Mending an earlier list of picks by swaps. journal/refresh.md has the trials.

The picks that are still there are the *survivors*. Each leaf's greedy names *challengers* to them. Half of
the survivors are *locked*, so a row's loss can rise no higher than at its nearest locked one, and few pairs
lie below that. The root swaps on those edges, for a sample of the rows.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from medoid.greedy.cells import Search, k_means, near
from medoid.greedy.demand import Demand
from medoid.greedy.evidence import Hubs
from medoid.greedy.graph import ROUGH, Graph
from medoid.greedy.greedy import greedy
from medoid.kernels import search
from medoid.kernels.codes import Codes, Space, scramble, spread, total
from medoid.kernels.exact import cover
from medoid.kernels.objectives import Objective
from medoid.kernels.resolution import TRIAL_ROWS, fit_space
from medoid.kernels.search import Probes
from medoid.tree.problem import Problem

MOST_CHANGE = 0.1
"""Of the picks, or of the rows."""
_MOST_SHIFT = 0.03  # of the mean loss, beyond the noise of its estimate
_HIT = 1 - 1 / math.e  # of k equal clusters, by k random rows
_LEAST_LOSERS = 64  # rows of a sample that share its loss. With fewer, it cannot tell one set from another
_QUICK_ROWS = 4  # for each pick. With fewer, greedy on a sample is hardly better than random rows

_FEW_ROWS, _FEW_PAIRS = 1_800_000, 4000
"""With a sample up to here the cold job misses few pairs, and the index's would lose up to 0.03 of the gain
in a month. So each sampled row gets a search of its own, of so many pairs."""
_CELL, _FEW_PICKS, _CELLS = (64, 16), 12_000, (64, 4096)
"""The survivors in a cell, up to so many picks and beyond; the least cells, and the most."""
_LEAF_PAIRS = 256  # for each row
_VISITS = 8  # of a sampled row
_WORST, _STRAYS = (0.03, 0.1), 2048
"""The shares of the rows, worst served first, that challenge each other, and that meet the best of those."""
_CROWD, _CROWD_TRIAL = 512, 2048
_EDGES = 16, 1 << 21  # for each sampled row, and for a few rows together

_PRICE, _NOISE = 0.1, 2
"""What a swap must gain, in gains of a weak survivor: always, and over the root of a pick's sampled rows."""
_USUAL_SWAPS, _DEAR = (0.01, 64), 8
"""Of k, and the least. Each 1% costs a tenth of a cold scoring, so for more the price rises so many times."""

CHALLENGER = np.dtype([("row", "<i4"), ("cell", "<i4"), ("loss", "<f4"), ("gain", "<f4"), ("is_stray", "?")])
"""Its place and its gain in its share; and whether it was picked for the rows that are served worst."""


def losses(objective: Objective, closeness: np.ndarray) -> np.ndarray:
    """From a cover's."""
    distance = np.maximum(2 - 2 * closeness if objective.unit else -closeness, 0)
    return objective.loss(np.minimum(distance, 3e38).astype(np.float32))


def _estimate(sample: np.ndarray) -> tuple[float, float]:
    """The mean, and its noise."""
    mean = total(sample) / len(sample)
    return mean, math.sqrt(total(np.square(sample - np.float32(mean)))) / len(sample)


def _losses_under(problem: Problem, rows: np.ndarray, picks: np.ndarray) -> np.ndarray:
    return losses(problem.objective, cover(problem.objective, rows, picks, None, problem.threads).closeness)


def doubt(
    problem: Problem, trial: np.ndarray, survivors: np.ndarray, random: np.ndarray, earlier: float
) -> tuple[str | None, np.ndarray]:
    """Why the survivors are no good start, and the losses that they leave a uniform sample of the rows.

    Other rows may well have the `earlier` mean loss, so as many `random` rows are tried too.
    """
    loss, by_random = (_losses_under(problem, trial, picks) for picks in (survivors, random))
    reason = _doubt(problem, loss, by_random, earlier)
    return reason or _outdone(problem, trial, len(survivors), loss, by_random), loss


def _doubt(problem: Problem, loss: np.ndarray, by_random: np.ndarray, earlier: float) -> str | None:
    mean, noise = _estimate(loss)
    if not problem.evidence(1 - mean, 0).is_safe:
        return f"the earlier picks score only {1 - mean:.2g} a row, so hubs may hide among the rows"
    if abs(mean - earlier) > _MOST_SHIFT * earlier + 4 * noise:
        return f"the earlier picks now score {1 - mean:.3g} a row, where they scored {1 - earlier:.3g}"
    lead, noise = _estimate(loss - by_random)
    can_tell = total(loss) ** 2 > _LEAST_LOSERS * total(np.square(loss, dtype=np.float64))
    if lead > (-2 * noise if can_tell else _MOST_SHIFT * mean + 4 * noise):
        return f"the earlier picks now score {1 - mean:.3g} a row, and random rows {1 - mean + lead:.3g}"
    # The rule above on hubs holds only for picks that are as good as a cluster's average member.
    added = _estimate(np.maximum(loss - by_random, 0))[0]
    if 2 * (1 - mean) < problem.objective.best_possible(min(1 - mean + added / _HIT, 1)):
        return f"random rows add {added:.2g} to the earlier picks' {1 - mean:.2g} a row, so hubs may hide"
    return None


def _outdone(
    problem: Problem, trial: np.ndarray, count: int, loss: np.ndarray, by_random: np.ndarray
) -> str | None:
    """A few bad picks may beat as many random rows by luck. So greedy on half of the rows is a rival too."""
    if (half := len(trial) // 2) < max(_QUICK_ROWS * count, _LEAST_LOSERS):
        return None
    rows = problem.fitted_opening(trial[:half], None, None)[0]
    picks = greedy(rows.codes, rows, count, problem.threads, is_hurried=True)
    by_greedy = _losses_under(problem, trial[half:], trial[picks])
    lead, noise = _estimate(loss[half:] - by_greedy)
    if lead <= max(3 * noise, _estimate(by_random[half:] - by_greedy)[0] / 2):
        return None
    score = 1 - _estimate(loss)[0]
    return f"the earlier picks now score {score:.3g} a row, and greedy's on a sample {score + lead:.3g}"


@dataclass(frozen=True)
class Index:
    """The survivors lie in small cells. A row's nearest survivor is known, and stands for it in a search."""

    space: Space
    near: np.ndarray
    """For each survivor its own cell, and then the next nearest."""

    @staticmethod
    def of(problem: Problem, trial: np.ndarray, survivors: np.ndarray) -> "Index":
        space = fit_space(spread(trial, TRIAL_ROWS), problem.objective, problem.k, problem.threads)
        codes = space.encode(survivors, problem.threads)
        count = len(survivors) // _CELL[len(survivors) > _FEW_PICKS]
        centres = k_means(codes, min(max(count, _CELLS[0]), _CELLS[1]), problem.threads)
        return Index(space, search.top(codes, centres, min(_VISITS, len(centres)), problem.threads)[0])

    @property
    def cells(self) -> int:
        return int(self.near.max()) + 1

    def visits(self, nearest: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """As `Probes` has them, for rows with those nearest survivors."""
        return self.near[nearest].ravel(), np.arange(len(nearest), dtype=np.int32).repeat(self.near.shape[1])


@dataclass(frozen=True)
class _Fixed(Search):
    fixed: Probes | None = None

    def probes(self, sites: Codes, own: np.ndarray | None = None) -> Probes | None:
        return self.fixed


def _demand(problem: Problem, space: Space, vectors: np.ndarray, loss: np.ndarray) -> Demand:
    return Demand.of(problem.objective, problem.encode(space, vectors), None, loss)


def _graph(problem: Problem, sites: Codes, rows: Demand, probes: Probes) -> tuple[Demand, Graph]:
    """If the edges are too many, the rows that have most are thinned, and the rest of those weigh more."""
    room, every = _EDGES[0] * len(rows) + _EDGES[1] + len(sites), np.arange(len(sites))
    times, draw = np.ones(len(rows), np.uint64), scramble(np.arange(len(rows)))

    def listed(some: np.ndarray) -> Graph | None:
        fixed = _Fixed(rows.codes, problem.threads, fixed=replace(probes, cell=probes.cell[some]))
        return Graph.of(sites, some, rows, rows.limit, room, fixed, is_sharp=True)

    while not (graph := listed(some := every)):
        while not (graph := listed(some := some[::8])):
            pass
        edges = np.bincount(graph.row, minlength=len(rows)) + (rows.at_stake > 0)
        times <<= (is_crowded := 2 * edges * edges.sum() >= edges @ edges).astype(np.uint64)
        weight = np.where(is_crowded, 2 * rows.weight, rows.weight)
        rows = replace(rows, weight=np.where(draw % times == 0, weight, 0))
    return rows, graph


def _worst(loss: np.ndarray, count: float) -> np.ndarray:
    """Rows that are far from every survivor fall into cells at random, so they must also meet each other."""
    return np.sort(np.argsort(-loss, kind="stable")[: int(count)])


def challengers(
    problem: Problem,
    index: Index,
    vectors: np.ndarray,
    nearest: np.ndarray,
    loss: np.ndarray,
    is_survivor: np.ndarray,
    count: int,
    leaves: int,
) -> np.ndarray:
    """So many of a share's rows by greedy, as CHALLENGER. Their `nearest` survivors leave them that loss."""
    facts, sites = np.zeros(len(vectors), CHALLENGER), np.flatnonzero(~is_survivor)
    facts["row"], facts["cell"], facts["loss"] = np.arange(len(vectors)), index.near[nearest, 0], loss
    if len(sites) <= count:
        return facts[sites]
    rows, gain = _demand(problem, index.space, vectors, loss).paired(1 / leaves), facts["gain"]

    def best(some: np.ndarray, rows: Demand, cell: np.ndarray, most: int, count: int) -> np.ndarray:
        """Each meets at most so many rows, of its own cell."""
        order, sizes = search.sort_by_cell(cell, index.cells), np.bincount(cell)
        # A share is in the order of a hash, so the first rows of a cell are a sample.
        met = np.sort(order[np.arange(len(order)) - (sizes.cumsum() - sizes)[cell[order]] < most])
        demand = rows.take(met, np.maximum(sizes / most, 1)[cell[met]]) if len(met) < len(rows) else rows
        probes = Probes(index.cells, cell, cell[met], np.arange(len(met), dtype=np.int32))
        demand, graph = _graph(problem, rows.codes, demand, probes)
        graph = replace(graph, end=np.where(is_survivor[some] | (gain[some] > 0), graph.begin, graph.end))
        picks = graph.greedy(demand.weight, demand.loss, count, problem.threads, ROUGH)
        gain[some[picks.index]] = picks.gain * demand.unit
        return some[picks.index]

    worst, found = _worst(loss, _WORST[0] * len(rows)), sites[:0]
    if len(worst):
        among, most = rows.take(worst).among(worst, len(rows)), int(_LEAF_PAIRS / 2 / _WORST[0])
        found = best(worst, among, np.zeros(len(worst), np.int32), most, (count + 7) // 8)
        facts["is_stray"][found] = True
    more = best(np.arange(len(rows)), rows, facts["cell"].copy(), _LEAF_PAIRS, count - len(found))
    found = np.append(found, more)
    return facts[np.append(found, sites[~np.isin(sites, found)][: count - len(found)])]


def uncrowded(problem: Problem, space: Space, vectors: np.ndarray, facts: np.ndarray) -> np.ndarray:
    """Many leaves may spend all their challengers on one new topic. Its best stay, and some at random."""
    if len(vectors) <= max(2 * _CROWD, problem.k // 4):
        return np.arange(len(vectors))
    gain = facts["gain"].copy()
    rows, order = _demand(problem, space, vectors, facts["loss"]), problem.shuffled(len(vectors))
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


def cells_of(index: Index, facts: np.ndarray) -> np.ndarray:
    """The challengers'. The best strays share a further cell, which the worst served rows visit."""
    cell, strays = facts["cell"].copy(), np.flatnonzero(facts["is_stray"])
    cell[strays[np.argsort(-facts["gain"][strays], kind="stable")[:_STRAYS]]] = index.cells
    return cell


@dataclass(frozen=True)
class Sites:
    """The survivors that may go, and then the challengers."""

    index: Index
    is_open: np.ndarray
    codes: Codes
    cell: np.ndarray
    locked: Codes
    """The other survivors."""
    by_index: bool
    """Or else each row is searched for."""

    @staticmethod
    def of(
        problem: Problem,
        index: Index,
        old: np.ndarray,
        is_open: np.ndarray,
        new: np.ndarray,
        cell: np.ndarray,
        sampled: int,
    ) -> "Sites":
        codes = problem.encode(index.space, np.concatenate([old[is_open], new]))
        locked = index.space.encode(old[~is_open], problem.threads)
        return Sites(
            index, is_open, codes, np.append(index.near[is_open, 0], cell), locked, sampled > _FEW_ROWS
        )

    def edges(
        self, problem: Problem, vectors: np.ndarray, nearest: np.ndarray, loss: np.ndarray, weight: np.ndarray
    ) -> Graph:
        """For some rows, each with its nearest survivor. An edge's loss is minus what it gains its row."""
        index, sites = self.index, self.codes
        if not len(vectors):
            none = np.zeros(len(sites), np.int64)
            return Graph(none, none, np.empty(0, np.int32), np.empty(0, np.float32))

        codes, ceiling = problem.encode(index.space, vectors), loss.copy()
        if len(exposed := np.flatnonzero(self.is_open[nearest])):
            distance = self._to_locked(codes[exposed], nearest[exposed], problem.threads)
            ceiling[exposed] = np.maximum(problem.objective.loss(distance), loss[exposed])
        rows = Demand.of(problem.objective, codes, weight, ceiling)
        rows, graph = _graph(problem, sites, rows, self._probes(rows, nearest, loss, problem.threads))
        graph = graph.only(np.arange(len(sites)))
        gain = (graph.loss - rows.loss[graph.row]) * (rows.weight * np.float32(rows.unit))[graph.row]
        return replace(graph, loss=np.minimum(gain, 0))

    def _to_locked(self, rows: Codes, nearest: np.ndarray, threads: int) -> np.ndarray:
        if not len(self.locked):
            return np.full(len(rows), np.inf, np.float32)
        if not self.by_index:
            return near(rows, self.locked, len(rows) * _FEW_PAIRS / 2, threads)[1]
        probes = Probes(self.index.cells, self.index.near[~self.is_open, 0], *self.index.visits(nearest))
        return search.nearest(rows, self.locked, threads, probes)[1]

    def _probes(self, rows: Demand, nearest: np.ndarray, loss: np.ndarray, threads: int) -> Probes:
        """Each row meets its own survivor, which would otherwise look worthless."""
        sites, cells = self.codes, self.index.cells
        if not self.by_index:
            found = Search.within(rows, rows.limit, sites, len(rows) * _FEW_PAIRS, threads, Hubs())
            own, all_ = (
                np.maximum(self.is_open.cumsum()[nearest] - 1, 0),
                np.arange(len(rows), dtype=np.int32),
            )
            every = Probes(1, np.zeros(len(sites), np.int32), np.zeros_like(all_), all_)
            return found.meeting(sites, own).probes(sites) or every
        (visited, visitor), worst = self.index.visits(nearest), _worst(loss, _WORST[1] * len(loss))
        visited = np.append(visited, np.full(len(worst), cells, np.int32))
        return Probes(cells + 1, self.cell, visited, np.append(visitor, worst.astype(np.int32)))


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
    usual = lacking + max(_USUAL_SWAPS[0] * k, _USUAL_SWAPS[1])
    most = max(int(MOST_CHANGE * (len(gain) + lacking)), lacking, min(lacking + 1, 2))

    def at(price: float, graph: Graph, left: np.ndarray, start: np.ndarray) -> np.ndarray:
        weight = np.append(ones, np.full(len(open_), max(price * scale, 1e-6), np.float32))
        return np.sort(
            graph.swapped(weight, np.append(left, np.zeros_like(weight[rows:])), start, 2, threads)
        )

    for times in 1, 2, 4, _DEAR:
        picks = at(times * price, priced, np.zeros_like(ones), start)
        if np.count_nonzero(picks >= len(open_)) <= min(most, usual if times < _DEAR else most):
            break
    else:  # No price need be high enough, as where weak picks gain nothing. So all but the weakest stay.
        leaving = np.setdiff1d(incumbents, picks)
        leaving = leaving[np.argsort(gain[open_[leaving]], kind="stable")[: most - lacking]]
        fixed = np.setdiff1d(incumbents, leaving)
        free = np.delete(np.arange(len(graph.begin)), fixed)
        picks = at(price, priced.only(free), left_by(fixed), free.searchsorted(np.setdiff1d(start, fixed)))
        picks = np.union1d(fixed, free[picks])

    stay, new = np.split(picks, [picks.searchsorted(len(open_))])
    ranked = graph.only(new).greedy(ones, left_by(stay), len(new), threads)
    new = np.append(new[ranked.index], np.delete(new, ranked.index))
    stay = np.union1d(np.flatnonzero(~is_open), open_[stay])
    # Survivors keep their order, and most new picks come last: scoring then has least to do again.
    places = np.full(len(new), len(stay))
    before = np.sort(-gain[stay]).searchsorted(-ranked.gain / scale / share, "right")
    places[: len(before)] = np.maximum.accumulate(np.where(before < len(stay) // 4 + 1, before, len(stay)))
    return np.insert(stay, places, len(gain) - len(open_) + new)
