"""Picking a few of very many rows in one cheap pass over them. journal/challengers.md has the trials.

Under a smooth objective the best pick for some rows lies near their mean. So a sample gives a *first answer*,
and *centres* where picks may pay. A share's *challengers* are greedy's picks for those centres.
"""

import math
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from medoid.greedy.demand import Demand
from medoid.greedy.greedy import earned, greedy
from medoid.greedy.shortlist import shortlist
from medoid.greedy.tuning import TUNING as GREEDY
from medoid.kernels import search
from medoid.kernels.codes import Codes, Space, total
from medoid.kernels.hashed import HashedSites
from medoid.kernels.objectives import Rbf
from medoid.kernels.threads import map_in_threads
from medoid.kernels.unread import BLOCK_NUMBERS, Unread, by_blocks
from medoid.tree.leaf import fewest_bits
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING

_NARROW = 128  # numbers of a rotated row. They find its centre as well as all do, unless it has no near one
_SPAN = 64
_MANY_CENTRES = 1500  # from which half as many numbers pay, unless hubs may hide
_RIVALS, _SPARE_RIVALS, _RIVAL_PAIRS = 2, 64, 500
_DRAWN = 0.3  # of the rivals' centres start from rows drawn by loss, as greedy on a sample favours piles
_STEPS, _HUB_STEPS = 2, 5  # of k-means
_FOR_HUBS, _LISTED = 256, 3  # numbers of a served row, and the means that are then measured in full
_BAR = 3  # the rank of the sampled row that sets it. The first may be the centre's own seed
_HELD_OUT = 2048
_LEAST_SCORE = 0.2  # with less, the rows of a hub that is twice as good are too unlike for k-means
_LEAST_NEARER = (
    0.17  # likewise, if what all rows share is left out. At 0.145 the route loses 0.04 of the gain
)
_AROUND_ROWS, _AROUND_SITES, _LEAST_AROUND = 256, 4096, 16
_LEAST_EVEN = 0.35  # of the sample. With fewer rows that count, as beside a huge pile, it is too small
_MOST_UNSEEN = 0.25  # of what the first answer earns


@dataclass(frozen=True)
class Centres:
    space: Space
    codes: Codes
    own: int
    """The first so many belong to the first answer's picks."""
    bar: np.ndarray
    """For each, a squared distance that few sampled rows beat."""
    width: int = _NARROW
    """The numbers on which a long row's centres are found."""

    def challengers(
        self, vectors: np.ndarray | Unread, rows: np.ndarray, count: int, threads: int
    ) -> np.ndarray:
        """So many of those rows, by greedy with the centres as its demand.

        A row counts only for its nearest centre of each kind, and gains as it beats the bar there. So greedy
        takes the best row of each, in order of gain. It then starts over, which gives the root a choice.
        """
        if len(rows) <= count:
            return rows
        centre, distance = self.nearest(vectors, rows, threads)
        order, turn = _by_centre(centre, distance)
        is_due = turn <= np.bincount(turn).cumsum().searchsorted(2 * count)
        order, turn = order[is_due], turn[is_due]
        bar = self.bar[centre[order]]
        best = order[np.lexsort(((distance[order] - bar) / (bar + self._least_bar), turn))] // 2
        return rows[best[np.sort(np.unique(best, return_index=True)[1])[:count]]]

    def nearest(
        self, vectors: np.ndarray | Unread, rows: np.ndarray, threads: int
    ) -> tuple[np.ndarray, np.ndarray]:
        """Two centres for each of those rising rows, with their squared distances.

        The best row for a pick's wide cluster need not be the best for any of the rivals' smaller ones.
        """
        find = self._on_hashes if self._hashed else self._on_codes
        centre, distance = by_blocks(lambda block, _: find(block), vectors, rows, threads)
        return centre.ravel(), distance.ravel()

    def _on_codes(self, vectors: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        rows = self.space.encode(vectors)
        own, other = (search.nearest(rows, kind) for kind in (self.codes[: self.own], self.codes[self.own :]))
        return np.c_[own[0], other[0] + self.own], np.c_[own[1], other[1]]

    def _on_hashes(self, vectors: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        assert self._hashed
        rows, sites = self._hashed.encode(vectors), self._hashed.codes
        tried = min(2, self.own) if self.own <= _NARROW // 4 else 1  # few centres are far from their rows
        own, other = search.top(rows, sites[: self.own], tried)[0], search.nearest(rows, sites[self.own :])[0]
        centre = np.c_[own, other + self.own]
        distance = self._hashed.distances(vectors, centre)
        if tried > 1:
            is_nearer = distance[:, 0] <= distance[:, 1]
            for each in (centre, distance):
                np.copyto(each[:, 1], each[:, 0], where=is_nearer)
        return centre[:, -2:], distance[:, -2:]

    @cached_property
    def _hashed(self) -> HashedSites | None:
        return HashedSites(self.space, self.codes, self.width) if _is_long(self.codes) else None

    @cached_property
    def _least_bar(self) -> np.float32:
        """So that a centre on a pile of copies does not draw every leaf."""
        return np.float32(total(self.bar) / len(self.bar) / 16 + 1e-30)


def _near(rows: Codes, sites: Codes, threads: int) -> tuple[np.ndarray, np.ndarray]:
    """A near site for each row, and its true squared distance."""
    if not _is_long(sites) or len(sites) <= _NARROW // 4:
        return search.nearest(rows, sites, threads)
    site = search.nearest(_narrowed(rows), _narrowed(sites), threads)[0]
    return site, search.listed_distances(rows, sites, site[:, None], threads)[:, 0]


@dataclass(frozen=True)
class FirstAnswer:
    picks: np.ndarray
    rivals: np.ndarray
    """Rows that would add most to them. One in a pile of copies may be near no centre."""
    centres: Centres
    bits: int
    """For each number of a sampled row."""
    heaviest: float
    """A hub of heavier rows may have too few of them in the sample."""
    earned: float
    """By the picks, as a share of what is left to gain."""
    loss: float
    """What is left to gain, as a share of the weight."""


def first_answer(
    problem: Problem, vectors: np.ndarray, weight: np.ndarray, share: float
) -> FirstAnswer | None:
    """From a sample with that share of the rows. None if it shows that challengers may miss better picks."""
    k, threads = problem.k, problem.threads
    opening, space = problem.fitted_opening(vectors, weight, None)
    held_out, rest = np.split(problem.shuffled(len(opening)), [min(_HELD_OUT, len(opening) // 8)])
    trial, rows = opening.take(held_out), opening.take(rest).paired(share)
    if not trial.left or not rows.left:
        return None
    rough = rows if k <= GREEDY.few_picks else replace(rows, codes=_narrowed(rows.codes))
    picks = greedy(rough.codes, rough, k, threads, is_hurried=True)
    own = _moved(space, rows, rows.codes[picks], threads)
    if rough.codes is not rows.codes:  # it has found the places, but not the best row in each
        order, turn = _by_centre(*_near(rows.codes, own, threads))
        picks = order[np.argsort(turn, kind="stable")[:k]]
    left = rough.served(rough.codes[picks], threads)
    evidence = problem.evidence(earned(rows.codes[picks], trial, threads), opening.mean_score)
    at_stake = opening.left * opening.unit
    heaviest = evidence.hub * opening.left * opening.unit / TUNING.evidence
    is_seen = sees_enough(evidence.earned, total(weight[weight > heaviest]) / at_stake)
    is_even = left.effective_rows >= _LEAST_EVEN * len(rows)
    if not (is_seen and is_even and _are_alike(evidence.score, trial, rows, threads)):
        return None
    if _is_noise_around(trial.codes, rows.codes, k, threads):
        return None

    count = _RIVALS * k + _SPARE_RIVALS
    rivals = shortlist(rough.codes, left, count, count, problem.effort(len(rows) * _RIVAL_PAIRS))
    left = left.served(rough.codes[np.append(rivals, picks[0])], threads)
    drawn = left.urn.draw(int(_DRAWN * count), problem.salt(9))[0]
    seeds = np.union1d(np.append(rivals, picks[0])[: count - len(drawn)], drawn)
    others = [_moved(space, replace(rows, weight=left.at_stake), rows.codes[seeds], threads)]
    if not evidence.is_safe:
        others += _of_hubs(space, rows, count, problem, evidence.is_served)
    codes = Codes.concatenate([own, *others])
    width = _NARROW // 2 if evidence.is_safe and len(codes) >= _MANY_CENTRES else _NARROW
    centres = Centres(space, codes, len(own), np.empty(0), width)
    bits = 8 if space.centre is None else fewest_bits(trial.codes[:512], rows.codes[picks], np.inf)
    centres, loss = _with_bars(centres, vectors, np.sort(rest), threads), at_stake / total(weight)
    return FirstAnswer(rest[picks], rest[rivals], centres, bits, heaviest, evidence.earned, loss)


def sees_enough(earned: float, unseen: float) -> bool:
    """Whether few hubs can hide from the sample. That share of the demand lies in rows too heavy for it."""
    return unseen <= _MOST_UNSEEN * earned


def _are_alike(score: float, trial: Demand, rows: Demand, threads: int) -> bool:
    """Whether rows that picks give this mean score are alike enough for k-means to find their hubs.

    A common mean, or a small gamma, gives any pair a good score. So picks must also be nearer than strangers.
    """
    if score < _LEAST_SCORE:
        return False
    strangers = search.listed_distances(trial.codes, rows.codes, np.arange(len(trial))[:, None], threads)
    near = float(rows.objective.distance_at(np.array([max(1 - score, 0)]))[0])
    return near <= (1 - _LEAST_NEARER) * total(strangers[:, 0]) / len(trial)


def _is_noise_around(trial: Codes, rows: Codes, k: int, threads: int) -> bool:
    """Whether a row's nearest is hardly nearer than the last of the rows that two picks would serve.

    So it is within domains that are far apart, and are too few for k. Hubs that k-means cannot see then gain
    most. Ordinary rows have at most 0.8 of that squared distance, and those 0.89 or more.
    """
    distance = np.sort(search.distances(trial[:_AROUND_ROWS], rows[:_AROUND_SITES], threads))
    count = distance.shape[1]
    last = min(max(2 * count // k, _LEAST_AROUND), count // 2)
    return total(distance[:, 0]) > (1 - _LEAST_NEARER) * total(distance[:, last])


def _moved(space: Space, rows: Demand, centres: Codes, threads: int) -> Codes:
    """By k-means on the rows that they gain. A row pulls as hard as its loss falls with the distance."""
    for _ in range(_STEPS):
        centre, distance = _near(rows.codes, centres, threads)
        loss = rows.objective.loss(distance)
        pull = rows.weight * (loss < rows.loss) * (1 - loss if isinstance(rows.objective, Rbf) else 1)
        centres = _means(space, rows.codes, centre, pull, threads) if pull.any() else centres
    return centres


def _of_hubs(space: Space, rows: Demand, count: int, problem: Problem, is_served: bool) -> list[Codes]:
    """The means of plain k-means, and of clusters that cut across those.

    A hub's rows may gain nothing from each other, and may lie nearer to rows of their own topic or source.
    But if they are served already, they lie so close to it that a part of their numbers shows it.
    """
    codes, threads, found = rows.codes, problem.threads, list[Codes]()
    for purpose in (10, 11):
        means = codes[rows.urn.draw(count, problem.salt(purpose))[0]]
        narrow = _narrowed(codes, _FOR_HUBS) if is_served and count > _FOR_HUBS else codes
        for _ in range(_HUB_STEPS):
            cell = _nearest_of_few(codes, narrow, _stretched(means), threads)
            means = codes.means(cell, len(means), rows.at_stake, threads)
        found.append(_means(space, rows.codes, cell, rows.at_stake, threads))
        if purpose == 10:
            codes = _less(codes, means, (np.bincount(cell, rows.at_stake) > 0).cumsum()[cell] - 1, threads)
    return found


def _nearest_of_few(codes: Codes, narrow: Codes, means: Codes, threads: int) -> np.ndarray:
    if narrow is codes:
        return search.nearest(codes, means, threads)[0]
    listed = search.top(narrow, _narrowed(means, _FOR_HUBS), min(_LISTED, len(means)), threads)[0]
    best = search.listed_distances(codes, means, listed, threads).argmin(axis=1)
    return listed[np.arange(len(listed)), best]


def _stretched(means: Codes) -> Codes:
    """All to one length, or the shortest would draw every row that has no near one."""
    if means.values.dtype != np.int8:
        return means
    square = np.float32(total(means.norm) / len(means)) / np.maximum(means.norm, np.float32(1e-30))
    return Codes(means.values, means.scale * np.sqrt(square), means.norm * square)


def _less(codes: Codes, means: Codes, cell: np.ndarray, threads: int) -> Codes:
    step, floats = max(BLOCK_NUMBERS // 8 // codes.values.shape[1], 1), means.floats()

    def of_block(start: int) -> Codes:
        return codes.like(codes[start : start + step].floats() - floats[cell[start : start + step]])

    return Codes.concatenate(map_in_threads(of_block, range(0, len(codes), step), threads))


def _means(space: Space, rows: Codes, cell: np.ndarray, pull: np.ndarray, threads: int) -> Codes:
    means = rows.means(cell, int(cell.max()) + 1, pull, threads)
    return space.encode(space.decode(means), threads) if space.unit else means


def _with_bars(centres: Centres, vectors: np.ndarray, rows: np.ndarray, threads: int) -> Centres:
    """A centre with no rows is taken to be like the others."""
    centre, distance = centres.nearest(vectors, rows, threads)
    order, turn = _by_centre(centre, distance)
    best, bar = order[turn < _BAR], np.full(len(centres.codes), -1, np.float32)
    np.maximum.at(bar, centre[best], distance[best])
    known = np.sort(bar[bar >= 0])
    return replace(centres, bar=np.where(bar < 0, known[len(known) // 2], bar))


def _is_long(codes: Codes, narrow: int = _NARROW) -> bool:
    return bool(codes.values.dtype == np.int8 and codes.values.shape[1] >= 2 * narrow)


def _narrowed(codes: Codes, narrow: int = _NARROW) -> Codes:
    """On random axes, where distances are roughly kept."""
    if not _is_long(codes, narrow):
        return codes
    values, width = np.ascontiguousarray(codes.values[:, -narrow:]), codes.values.shape[1]
    scale = codes.scale * np.float32(math.sqrt(width / narrow))
    if width % _SPAN:  # only whole spans of a code keep the bounds that the kernels rely on: see tile.h
        return codes.like(values * scale[:, None])
    squares = np.einsum("ij,ij->i", values, values, dtype=np.int32).astype(np.float32)
    return Codes(values, scale, squares * (scale * scale))


def _by_centre(centre: np.ndarray, distance: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The rows by centre and distance, and each one's rank there. Copies of a row rank after all others."""
    # The bits of a distance sort as it does, and keys sort far faster than their order is found.
    low = len(centre).bit_length()
    kept = min(63 - low - int(centre.max()).bit_length(), 31)
    keys = centre.astype(np.int64) << kept | distance.view(np.int32) >> 31 - kept
    keys = np.sort(keys << low | np.arange(len(keys)))
    is_new, is_first = (np.diff(keys >> shift, prepend=-1) > 0 for shift in (low, low + kept))
    place = is_new.cumsum()
    return keys & (1 << low) - 1, np.where(is_new, place - np.maximum.accumulate(place * is_first), len(keys))
