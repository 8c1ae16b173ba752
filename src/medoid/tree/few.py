"""A few picks for each of many groups.

A tiny group gets plain greedy. In a larger one, greedy on random rows gives a start. Then each pick makes way
for a better row near its cell's centre, and a sweep of all rows looks for any that would gain much.

Every step takes all groups at once. A search of its own for each would cost more than the rest of the job,
and its Python would keep the other threads waiting. journal/quotas-and-targets.md has what the numbers buy.
"""

import itertools
from dataclasses import dataclass, field, replace

import numpy as np

from medoid.kernels import grouped
from medoid.kernels.codes import Codes, Space, group_sums
from medoid.kernels.grouped import Runs
from medoid.kernels.objectives import FAINT, FLOAT_ERROR, Objective, Rbf
from medoid.kernels.search import sort_by_cell
from medoid.tree.problem import Problem

_MOST_PICKS = 64  # the search's time grows with the square of k
_TINY_ROWS = 1024  # plain greedy is then as quick as the search
_FLOAT_WORK = 1 << 27  # pairs times dimensions, up to which a tiny group is not rounded to int8
_TOLERANCE = 0.05  # of the loss that is left: what rounding to int8 may hide
_SAMPLE, _START = 768, 64
"""Rows for each pick: on which picks are compared, and on which greedy starts."""
_BLOCK = 32
"""The sites that are tried in a pick's place, and the fewest picks that a sample is drawn for."""
_TURNS = 8  # picks that move in the same turn do not see each other move
_ROUNDS = 4  # the most of anything that is repeated
_STILL, _MUCH = 2e-4, 0.1
"""Of the loss: a gain that is not worth another recentring, and one that calls for another sweep."""
_ROWS_PER_HUB = 27  # sampled rows of a site that is worth more than an average pick


def suits(objective: Objective, rows: np.ndarray, k: np.ndarray, has_target: bool) -> np.ndarray:
    """Marks the groups to try. For a target, plain greedy may lose to the candidates nearest to it."""
    return np.where(rows <= _tiny(objective), not has_target, (k <= _MOST_PICKS) & objective.smooth)


def is_rough(objective: Objective, rows: np.ndarray, dim: int) -> np.ndarray:
    """Marks the groups whose picks are not plain greedy's, since they are searched for or rounded."""
    return ((rows > _TINY_ROWS) | (rows * rows * dim > _FLOAT_WORK)) & objective.smooth


def seconds(rows: np.ndarray, k: np.ndarray, dim: int) -> np.ndarray:
    """For each group, on one core."""
    searched = rows * (2e-7 + 2e-8 * k) + np.minimum(rows, 32_768) * (5e-7 + 2.5e-7 * k)
    return np.where(rows <= _TINY_ROWS, rows * rows * 5e-9, searched) * (0.5 + dim / 64)


@dataclass(frozen=True)
class Groups:
    vectors: np.ndarray
    weight: np.ndarray
    loss: np.ndarray
    """Of each vector, before any pick."""
    order: np.ndarray
    """Rows of those arrays, group after group. Each group's candidates come first."""
    sizes: np.ndarray
    candidates: np.ndarray
    k: np.ndarray

    @staticmethod
    def of(
        problem: Problem,
        vectors: np.ndarray,
        weight: np.ndarray,
        loss: np.ndarray,
        number: np.ndarray,
        allowed: np.ndarray,
        k: np.ndarray,
    ) -> "Groups":
        """Those that have rows and picks. `number` is each row's group, and `k` has each group's picks."""
        order = problem.shuffled(len(number))
        order = order[sort_by_cell((2 * number + ~allowed)[order], 2 * len(k))]
        sizes, candidates = (np.bincount(each, minlength=len(k)) for each in (number, number[allowed]))
        return Groups(vectors, weight, loss, order, sizes, candidates, k).only((sizes > 0) & (k > 0))

    def only(self, marks: np.ndarray) -> "Groups":
        order = self.order[marks.repeat(self.sizes)]
        counts = self.sizes[marks], self.candidates[marks], self.k[marks]
        return Groups(self.vectors, self.weight, self.loss, order, *counts)


def picks(problem: Problem, groups: Groups, has_target: bool) -> np.ndarray:
    """Each group's k rows in turn, best first. They are all -1 if the group needs a search of its own."""
    objective, sizes = problem.objective, groups.sizes
    found, is_open = np.full(groups.k.sum(), -1), suits(objective, sizes, groups.k, has_target)
    if objective.is_finer_than_floats:
        is_open &= ~_has_doubtful_pairs(groups, problem.threads)
    if not objective.unit:
        is_open &= ~_overflows(groups)
    if (marks := is_open & is_rough(objective, sizes, groups.vectors.shape[1])).any():
        space = Space.around(groups.vectors, objective.unit)
        found[marks.repeat(groups.k)], is_open[marks] = _in_space(problem, groups.only(marks), space)
    if is_open.any():
        space = Space(objective.unit, None)
        found[is_open.repeat(groups.k)], _ = _in_space(problem, groups.only(is_open), space)
    return found


def _overflows(groups: Groups) -> np.ndarray:
    """Marks those with a squared distance that may pass float32's range. The kernels would take it for 0."""
    vectors = groups.vectors
    largest = np.maximum(vectors.max(axis=1), -vectors.min(axis=1)).astype(np.float64)
    is_far = 16 * vectors.shape[1] * largest * largest > np.finfo(np.float32).max
    return Runs(groups.order, groups.sizes).sums(is_far[groups.order]) > 0


def _has_doubtful_pairs(groups: Groups, threads: int) -> np.ndarray:
    """Marks those with unequal rows that point the same way, as far as float32 can tell."""
    rows = Runs(groups.order, groups.sizes)
    keyed = np.c_[rows.group.astype(np.float32), groups.vectors[rows.rows]]
    rows = rows.at(
        np.sort(np.unique(keyed.view(f"V{keyed.shape[1] * keyed.itemsize}"), return_index=True)[1])
    )
    rows = rows.at(np.flatnonzero((groups.sizes <= 2 * _TINY_ROWS).repeat(rows.sizes)))
    codes = Space(True, None).encode(groups.vectors, threads)
    return rows.sums(grouped.top(codes, rows, codes, rows, 2, threads)[1][:, 1] < 4 * FLOAT_ERROR) > 0


def _tiny(objective: Objective) -> int:
    """Under a threshold there is no search, as the best picks need not lie near centres."""
    return _TINY_ROWS if objective.smooth else 2 * _TINY_ROWS


def _in_space(problem: Problem, groups: Groups, space: Space) -> tuple[np.ndarray, np.ndarray]:
    """The picks, and a mark on each group for which the space is too coarse."""
    objective, order, k = problem.objective, groups.order, groups.k
    rows = Runs(np.arange(len(order)), groups.sizes)
    codes, loss = space.encode(groups.vectors.take(order, axis=0), problem.threads), groups.loss[order]
    weight = np.where(loss > 0, groups.weight[order], 0)
    # Each group has a unit of its own, so that none falls out of float32's range.
    exponent = np.frexp(np.maximum.reduceat(weight, rows.start[:-1]))[1]
    weight = np.ldexp(weight, -exponent.repeat(rows.sizes)).astype(np.float32)
    search, demand = _Search(problem, codes), _Demand(rows, weight, loss).at(np.flatnonzero(weight))
    sites = rows.first(groups.candidates)
    found, left = np.empty(k.sum(), np.int64), np.empty(len(k))
    is_tiny = (rows.sizes <= _tiny(objective)) | (demand.runs.sizes == 0)
    for marks, solve in (is_tiny, search.greedy), (~is_tiny, search.run):
        if marks.any():
            found[marks.repeat(k)], left[marks] = solve(sites.only(marks), demand.only(marks), k[marks])
    if isinstance(objective, Rbf):  # scores so faint are lost in the losses' rounding
        found[(left > (1 - FAINT) * demand.total()).repeat(k)] = -1
    # Rounding moves a point by a twelfth of a squared step along each axis.
    blur = np.minimum(objective.loss(codes.scale**2 * np.float32(codes.values.shape[1] / 6)), loss)
    return np.where(found < 0, -1, order[found]), rows.sums(weight * blur) > _TOLERANCE * left


@dataclass(frozen=True)
class _Demand:
    runs: Runs
    weight: np.ndarray
    loss: np.ndarray

    def at(self, places: np.ndarray) -> "_Demand":
        return _Demand(self.runs.at(places), self.weight[places], self.loss[places])

    def only(self, marks: np.ndarray) -> "_Demand":
        if marks.all():
            return self
        rows = marks.repeat(self.runs.sizes)
        return _Demand(self.runs.only(marks), self.weight[rows], self.loss[rows])

    def total(self) -> np.ndarray:
        return self.runs.sums(self.weight * self.loss)


@dataclass(frozen=True)
class _Search:
    problem: Problem
    codes: Codes
    draws: "itertools.count[int]" = field(default_factory=lambda: itertools.count(1))

    def run(self, sites: Runs, demand: _Demand, k: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """As `greedy`. A group gets no picks if a hub could hide from its sample, or sweeps find many."""
        scale, need = np.maximum(k, _BLOCK), self._need(sites, demand, k)
        sample = self._drawn(demand, need, _SAMPLE * scale)
        few, whole = self._drawn(sample, need, _START * scale), sample.total()
        picks, left = Runs(np.zeros(k.sum(), np.int64), k), np.full(len(k), np.inf)

        def improve(
            marks: np.ndarray, start: Runs, judges: _Demand, newcomers: Runs | None = None
        ) -> np.ndarray:
            """Recentres a start for each marked group. Keeps the better picks, and marks where they moved."""
            tried, after = (
                self._recentred(start, sites.only(marks), few.only(marks), judges.only(marks), newcomers),
                left.copy(),
            )
            after[marks] = self._served(sample.only(marks), tried).total()
            better, is_moving = after < left, after < (1 - _STILL) * left
            picks.rows[better.repeat(k)], left[better] = tried.only(better[marks]).rows, after[better]
            return is_moving

        # Few picks get stuck most easily, and can afford several starts.
        starts = np.where(k > 1, np.clip(_MOST_PICKS // k - 1, 1, _ROUNDS - 1), 1)
        for start in range(starts.max()):
            marks = starts > start
            drawn = self._drawn(sample.only(marks), need, _START // 2 * scale[marks])
            first = self.greedy(
                self._start_sites(sites.only(marks), drawn, k[marks]), few.only(marks), k[marks]
            )
            improve(marks, Runs(first[0], k[marks]), few)
        improve(is_open := np.ones(len(k), bool), picks, sample)

        # Scores so faint are lost in the losses' rounding.
        is_blind = left >= (1 - FAINT) * whole
        for _ in range(_ROUNDS):
            before, average = left.copy(), np.maximum(whole - left, 1e-30) / k
            needed = np.minimum(_ROWS_PER_HUB * whole / average, demand.runs.sizes)
            is_blind = is_blind | (is_open & (needed > _SAMPLE * scale))
            if not (is_open := is_open & ~is_blind).any():
                break
            now, most = self._served(sample.only(is_open), picks.only(is_open)), np.zeros(len(k))
            newcomers = self._best(sites.only(is_open), self._drawn(now, need, needed[is_open]))
            most[is_open] = left[is_open] - np.minimum.reduceat(
                self._left(newcomers, now), newcomers.start[:-1]
            )
            moved = improve(is_open, picks.only(is_open), sample, newcomers)
            for _ in range(_ROUNDS):
                moved = improve(moved, picks.only(moved), sample) if moved.any() else moved
            # If no row would add more than an average pick gains, no k rows gain twice as much as these.
            # But a sweep that gained much found what the start had missed, and there may be more.
            is_open &= (left < before) & ((most > average) | (left < (1 - _MUCH) * before))
        return np.where((is_blind | is_open).repeat(k), -1, self.greedy(picks, few, k)[0]), left

    def greedy(self, sites: Runs, demand: _Demand, k: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Each group's k picks in turn, and the weighted loss that they leave. Earlier sites win ties."""
        found, last = Runs(np.empty(k.sum(), np.int64), k), np.empty(len(k))
        live, left, summed = np.arange(len(k)), self._left(sites, demand), demand.total()
        taken = np.zeros(len(left))
        for step in itertools.count(1):
            best = sites.least(left + taken)
            found.rows[found.start[live] + step - 1], taken[best] = sites.rows[best], np.inf
            before, demand = demand, self._served(demand, sites.at(best))
            last[live] = total = demand.total()
            if not (goes_on := k[live] > step).any():
                break
            if not goes_on.all():
                rows = goes_on.repeat(sites.sizes)
                sites, before, demand = sites.only(goes_on), before.only(goes_on), demand.only(goes_on)
                live, total, summed, left, taken = (
                    live[goes_on],
                    total[goes_on],
                    summed[goes_on],
                    left[rows],
                    taken[rows],
                )
            # Only the rows that a pick serves change the order of the sums, and they soon are few.
            changed = np.flatnonzero(demand.loss < before.loss)
            left -= self._left(sites, before.at(changed), demand.loss[changed])
            # Sums that have shrunk by much would be mostly the rounding of what was taken off.
            if (stale := 256 * total < summed).any():
                left[stale.repeat(sites.sizes)] = self._left(sites.only(stale), demand.only(stale))
                summed = np.where(stale, total, summed)
        return found.rows, last

    def _left(self, sites: Runs, demand: _Demand, low: np.ndarray | None = None) -> np.ndarray:
        """The weighted loss that each site would leave, if no row's could fall below `low`."""
        between = np.zeros_like(demand.loss) if low is None else low, demand.loss
        return grouped.left(
            self.problem.objective,
            self.codes,
            sites,
            demand.runs,
            demand.weight,
            between,
            self.problem.threads,
        )

    def _top(self, points: Runs, sites: Runs, count: int) -> tuple[np.ndarray, np.ndarray]:
        return grouped.top(self.codes, points, self.codes, sites, count, self.problem.threads)

    def _losses(self, demand: _Demand, distance: np.ndarray) -> np.ndarray:
        return np.minimum(self.problem.objective.loss(distance), demand.loss)

    def _served(self, demand: _Demand, picks: Runs) -> _Demand:
        return replace(demand, loss=self._losses(demand, self._top(demand.runs, picks, 1)[1][:, 0]))

    def _need(self, sites: Runs, demand: _Demand, k: np.ndarray) -> np.ndarray:
        """What each row is drawn by. It is low where random picks serve well, as in a huge cluster."""
        after, need = self._served(demand, sites.first(k)), np.zeros(len(self.codes))
        share = np.maximum(after.total() / np.maximum(demand.total(), 1e-30), 1e-30)
        need[demand.runs.rows] = after.loss + demand.loss * share.repeat(demand.runs.sizes)
        return need

    def _drawn(self, demand: _Demand, need: np.ndarray, count: np.ndarray) -> _Demand:
        """About so many of each group's rows, by a systematic draw in proportion to weight times need."""
        runs, phase = demand.runs, self.problem.salt(next(self.draws)) / 2**24
        if (runs.sizes <= count).all():
            return demand
        stake = demand.weight * need[runs.rows]
        chance = (runs.sizes <= count).repeat(runs.sizes).astype(float)
        while (runs.sums(chance) < 0.9 * np.minimum(count, runs.sizes)).any():
            is_sure = chance >= 1  # their surplus goes to the others
            rate = (count - runs.sums(is_sure)) / np.maximum(runs.sums(stake * ~is_sure), 1e-290)
            chance = np.where(is_sure, 1, np.minimum(stake * rate.repeat(runs.sizes), 1))
        steps = np.floor(chance.cumsum() + phase)
        places = np.flatnonzero((np.diff(steps, prepend=0) > 0) | (chance >= 1))
        drawn = demand.at(places)
        return replace(drawn, weight=(drawn.weight / chance[places]).astype(np.float32))

    def _start_sites(self, sites: Runs, drawn: _Demand, k: np.ndarray) -> Runs:
        """Those at the drawn rows, so that small clusters are among them. But there may be fewer than k."""
        places = sites.rows.searchsorted(drawn.runs.rows).clip(max=len(sites.rows) - 1)
        apart = np.flatnonzero(sites.rows[places] != drawn.runs.rows)
        places[apart] = self._top(drawn.runs.at(apart), sites, 1)[0][:, 0]
        marks = sites.rank < k.repeat(sites.sizes)
        marks[places[places >= 0]] = True
        return sites.at(np.flatnonzero(marks))

    def _best(self, sites: Runs, demand: _Demand) -> Runs:
        """A block of each group's sites: those that would add most. If there are too few, they repeat."""
        places = []
        for own, first in zip(
            np.split(self._left(sites, demand), sites.start[1:-1]), sites.start, strict=False
        ):
            low = np.flatnonzero(own <= np.partition(own, last := min(_BLOCK, len(own)) - 1)[last])
            places.append(first + np.resize(low[np.argsort(own[low], kind="stable")], _BLOCK))
        return Runs(sites.rows[np.concatenate(places)], np.full(len(places), _BLOCK))

    def _centres(self, centres: Codes, slots: Runs, demand: _Demand, rounds: int) -> Codes:
        """After some of Lloyd's rounds. A row pulls as hard as its loss falls with the distance."""
        objective, threads, count = self.problem.objective, self.problem.threads, len(centres)
        codes, points = self.codes[demand.runs.rows], Runs(np.arange(len(demand.loss)), demand.runs.sizes)
        floats, means, before = codes.floats(), centres.floats(), np.empty(0)
        for _ in range(rounds):
            cell, distance = (each[:, 0] for each in grouped.top(codes, points, centres, slots, 1, threads))
            if np.array_equal(cell, before):
                break
            loss = objective.loss(distance)
            pull = demand.weight * (loss < demand.loss) * (1 - loss if isinstance(objective, Rbf) else 1)
            pulls = np.bincount(cell + 1, pull, count + 1)[1:, None]
            np.divide(group_sums(floats, False, cell, count, pull, threads)[0], pulls, means, where=pulls > 0)
            centres, before = codes.like(means), cell
        return centres

    def _recentred(
        self, picks: Runs, sites: Runs, few: _Demand, demand: _Demand, newcomers: Runs | None
    ) -> Runs:
        """Each pick makes way for the best of the sites near its centre, or of the newcomers."""
        slots, picks = Runs(np.arange(len(picks.rows)), picks.sizes), Runs(picks.rows.copy(), picks.sizes)
        centres = self._centres(self.codes[picks.rows], slots, few, _ROUNDS)
        centres = (
            centres
            if demand.runs.sizes.sum() == few.runs.sizes.sum()
            else self._centres(centres, slots, demand, 2)
        )
        near = grouped.top(centres, slots, self.codes, sites, _BLOCK - 1, self.problem.threads)[0]
        near = np.where(near < 0, picks.rows[:, None], sites.rows[near])
        if newcomers is not None:
            near = np.hstack([near, newcomers.rows.reshape(-1, _BLOCK)[picks.group]])
        standing = None
        for turn in range(min(_TURNS, picks.sizes.max())):
            movers = np.flatnonzero(picks.rank % _TURNS == turn)
            own, others = picks.rows[movers, None], near[movers]
            options = np.hstack([own, np.where(np.isin(others, picks.rows), own, others)])
            standing = standing or self._standing(picks, demand)
            left = self._left_by_swaps(picks, movers, options, *standing)
            if newcomers is not None:  # they may be alike, so in a turn each group takes only one
                moving, rest = picks.at(movers), np.ones(len(movers), bool)
                harm = left[:, _BLOCK:].min(axis=1) - left[:, :_BLOCK].min(axis=1)
                rest[moving.only(moving.sizes > 0).least(harm)] = False
                left[rest, _BLOCK:] = np.inf
            best, first = np.unique(options[np.arange(len(movers)), left.argmin(axis=1)], return_index=True)
            picks.rows[movers[first]] = best  # if two want the same site, the first gets it
            standing = standing if (picks.rows[movers] == own[:, 0]).all() else None
        return picks

    def _standing(self, picks: Runs, demand: _Demand) -> tuple[_Demand, np.ndarray, np.ndarray]:
        """The demand under the picks, each row's nearest pick, and its loss without that one."""
        nearest, distance = (each.T.copy() for each in self._top(demand.runs, picks, 2))
        first, second = self._losses(demand, distance)
        return replace(demand, loss=first), nearest[0], np.maximum(first, second)

    def _left_by_swaps(
        self,
        picks: Runs,
        movers: np.ndarray,
        options: np.ndarray,
        served: _Demand,
        nearest: np.ndarray,
        second: np.ndarray,
    ) -> np.ndarray:
        """Up to a constant for each mover: the loss if it alone made way for one of its row of options."""
        count, width = options.shape
        added = self._left(Runs(options.ravel(), picks.at(movers).sizes * width), served)
        number = np.full(len(picks.rows) + 1, -1)
        number[movers] = np.arange(count)
        rows = np.flatnonzero((number >= 0)[nearest])
        rows = rows[sort_by_cell(cell := number[nearest[rows]], count)]
        cells = _Demand(
            Runs(served.runs.rows[rows], np.bincount(cell, minlength=count)),
            served.weight[rows],
            second[rows],
        )
        missed = self._left(Runs(options.ravel(), np.full(count, width)), cells, served.loss[rows])
        return (added + missed).reshape(count, width)
