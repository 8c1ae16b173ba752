"""Picking a few of very many rows in one cheap pass over them. journal/challengers.md has the trials.

Under a smooth objective the best pick for some rows lies near their mean. So a sample gives a *first answer*,
and *centres* where picks may pay. A share's *challengers* are greedy's picks for those centres.
"""

from dataclasses import dataclass

import numpy as np

from medoid.greedy.demand import Demand
from medoid.greedy.evidence import Evidence
from medoid.greedy.greedy import earned, greedy
from medoid.greedy.shortlist import shortlist
from medoid.kernels import search
from medoid.kernels.codes import Codes, Space, total
from medoid.kernels.objectives import Rbf
from medoid.kernels.threads import map_in_threads
from medoid.tree.leaf import fewest_bits
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING

_BLOCK_NUMBERS = 1 << 20  # its codes stay in the cache
_NARROW = 128  # numbers of a rotated row. They find its centre as well as all do, unless it has no near one
_RIVALS, _SPARE_RIVALS, _RIVAL_PAIRS = 2, 64, 500
_STEPS, _HUB_STEPS = 2, 5  # of k-means
_HELD_OUT = 2048
_LEAST_SCORE = 0.2  # with less, the rows of a hub that is twice as good are too unlike for k-means
_LEAST_EVEN = 0.35  # of the sample. With fewer rows that count, as beside a huge pile, it is too small
_MOST_UNSEEN = 0.25  # of what the first answer earns


@dataclass(frozen=True)
class Centres:
    space: Space
    codes: Codes
    narrow: Codes
    bar: np.ndarray
    """For each, a squared distance that few rows beat."""
    weight: np.ndarray
    """Makes the gains of wide and tight clusters compare."""

    @staticmethod
    def of(space: Space, codes: Codes, bar: np.ndarray, weight: np.ndarray) -> "Centres":
        return Centres(space, codes, _narrowed(codes), bar, weight)

    def challengers(self, vectors: np.ndarray, rows: np.ndarray, count: int, threads: int) -> np.ndarray:
        """So many of those rows, by greedy with the centres as its demand.

        A row counts only for its nearest centre. So greedy takes the best row of each, in order of gain. It
        then starts over on the rest, which gives the root rivals to choose from.
        """
        if len(rows) <= count:
            return rows
        step = max(_BLOCK_NUMBERS // vectors.shape[1], 1)

        def of_block(start: int) -> tuple[np.ndarray, np.ndarray]:
            some = rows[start : start + step]
            block = vectors[start : start + step] if len(rows) == len(vectors) else vectors.take(some, axis=0)
            return _nearest(self.space.encode(block), self.codes, self.narrow, 1)

        found = map_in_threads(of_block, range(0, len(rows), step), threads)
        centre, distance = map(np.concatenate, zip(*found, strict=True))
        order, turn = _by_centre(centre, distance)
        is_due = turn <= np.bincount(turn).cumsum().searchsorted(count)
        order, turn = order[is_due], turn[is_due]
        gain = (self.bar[centre[order]] - distance[order]) * self.weight[centre[order]]
        return rows[order[np.lexsort((-gain, turn))[:count]]]


@dataclass(frozen=True)
class FirstAnswer:
    picks: np.ndarray
    centres: Centres
    bits: int
    """For each number of a sampled row."""
    heaviest: float
    """A hub of heavier rows may have too few of them in the sample."""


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
    picks = greedy(rows.codes, rows, k, threads, is_hurried=True)
    left = rows.served(rows.codes[picks], threads)
    evidence = problem.evidence(earned(rows.codes[picks], trial, threads), opening.mean_score)
    heaviest = evidence.hub * opening.left * opening.unit / TUNING.evidence
    unseen = total(weight[weight > heaviest]) / (opening.left * opening.unit)
    if not will_do(evidence, unseen) or left.effective_rows < _LEAST_EVEN * len(rows):
        return None

    count = _RIVALS * k + _SPARE_RIVALS
    rivals = shortlist(rows.codes, left, count, count, problem.effort(len(rows) * _RIVAL_PAIRS))
    found = [_moved(space, rows, rows.codes[each], threads) for each in (picks, rivals) if len(each)]
    if not evidence.is_safe:
        found += _of_hubs(space, rows, count, problem)
    centres = _with_bars(space, Codes.concatenate(found), rows.codes, threads)
    bits = 8 if space.centre is None else fewest_bits(trial.codes[:512], rows.codes[picks], np.inf)
    return FirstAnswer(rest[picks], centres, bits, heaviest)


def will_do(evidence: Evidence, unseen: float) -> bool:
    """Whether no hub can hide from the centres. That share of the demand lies in rows too heavy to sample."""
    return unseen <= _MOST_UNSEEN * evidence.earned and evidence.score >= _LEAST_SCORE


def _moved(space: Space, rows: Demand, centres: Codes, threads: int) -> Codes:
    """By k-means on the rows that they gain. A row pulls as hard as its loss falls with the distance."""
    for _ in range(_STEPS):
        centre, distance = _nearest(rows.codes, centres, _narrowed(centres), threads)
        loss = rows.objective.loss(distance)
        pull = rows.weight * (loss < rows.loss) * (1 - loss if isinstance(rows.objective, Rbf) else 1)
        centres = _means(space, rows.codes, centre, pull, threads) if pull.any() else centres
    return centres


def _of_hubs(space: Space, rows: Demand, count: int, problem: Problem) -> list[Codes]:
    """The means of plain k-means, and of clusters that cut across those.

    A hub's rows may gain nothing from each other, and may lie nearer to rows of their own topic or source.
    """
    codes, threads, found = rows.codes, problem.threads, list[Codes]()
    for purpose in (10, 11):
        means = codes[rows.urn.draw(count, problem.salt(purpose))[0]]
        for _ in range(_HUB_STEPS):
            cell = search.nearest(codes, _stretched(means), threads)[0]
            means = codes.means(cell, len(means), rows.at_stake, threads)
        found.append(_means(space, rows.codes, cell, rows.at_stake, threads))
        if purpose == 10:
            codes = _less(codes, means, (np.bincount(cell, rows.at_stake) > 0).cumsum()[cell] - 1, threads)
    return found


def _stretched(means: Codes) -> Codes:
    """All to one length, or the shortest would draw every row that has no near one."""
    if means.values.dtype != np.int8:
        return means
    square = np.float32(total(means.norm) / len(means)) / np.maximum(means.norm, np.float32(1e-30))
    return Codes(means.values, means.scale * np.sqrt(square), means.norm * square)


def _less(codes: Codes, means: Codes, cell: np.ndarray, threads: int) -> Codes:
    step, floats = max(_BLOCK_NUMBERS // codes.values.shape[1], 1), means.floats()

    def of_block(start: int) -> Codes:
        return codes.like(codes[start : start + step].floats() - floats[cell[start : start + step]])

    return Codes.concatenate(map_in_threads(of_block, range(0, len(codes), step), threads))


def _means(space: Space, rows: Codes, cell: np.ndarray, pull: np.ndarray, threads: int) -> Codes:
    means = rows.means(cell, int(cell.max()) + 1, pull, threads)
    return space.encode(space.decode(means), threads) if space.unit else means


def _with_bars(space: Space, codes: Codes, rows: Codes, threads: int) -> Centres:
    """A centre with few rows is taken to be like the others."""
    centre, distance = _nearest(rows, codes, _narrowed(codes), threads)
    sizes, least = np.bincount(centre, minlength=len(codes)), np.full(len(codes), np.inf, np.float32)
    np.minimum.at(least, centre, distance)
    bar = np.where(sizes > 0, least, np.sort(least)[np.count_nonzero(sizes) // 2])
    beyond = distance - bar[centre]
    spread = (np.bincount(centre, beyond, len(codes)) + total(beyond) / len(rows)) / np.maximum(sizes, 1)
    return Centres.of(space, codes, bar, (1 / (spread + 1e-30)).astype(np.float32))


def _narrowed(codes: Codes) -> Codes:
    if codes.values.dtype != np.int8 or codes.values.shape[1] < 2 * _NARROW:
        return codes
    values = np.ascontiguousarray(codes.values[:, -_NARROW:])
    squares = np.einsum("ij,ij->i", values, values, dtype=np.int32).astype(np.float32)
    return Codes(values, codes.scale, squares * (codes.scale * codes.scale))


def _nearest(rows: Codes, centres: Codes, narrow: Codes, threads: int) -> tuple[np.ndarray, np.ndarray]:
    """A near centre for each row, and its true squared distance."""
    if narrow is centres or len(centres) <= _NARROW // 2:
        return search.nearest(rows, centres, threads)
    centre = search.nearest(_narrowed(rows), narrow, threads)[0]
    return centre, search.listed_distances(rows, centres, centre[:, None], threads)[:, 0]


def _by_centre(centre: np.ndarray, distance: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The rows by centre and distance, and each one's rank there. Copies of a row come after all others."""
    # The bits of a distance sort as it does.
    keys = centre.astype(np.int64) << 32 | distance.view(np.int32)
    order = np.argsort(keys, kind="stable")
    is_new = np.diff(keys[order], prepend=-1) > 0
    place, first = is_new.cumsum(), np.diff(centre[order], prepend=-1) > 0
    return order, np.where(is_new, place - np.maximum.accumulate(place * first), len(order))
