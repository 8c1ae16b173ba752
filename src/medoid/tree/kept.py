"""Which rows a leaf keeps for its root to read, under `coverage` or a least gain: see `idle` and `relisting`.

In a large job that is a sample, whose size follows k. All are needed only if k picks may cover nearly all
rows, since the root must then find the last few. journal/kept-rows.md has the designs.
"""

import math
from dataclasses import replace

import numpy as np

from medoid.greedy.demand import Demand
from medoid.kernels import search
from medoid.kernels.codes import total
from medoid.tree.leaf import leaf_picks
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING

_SHORTER = 16  # times, from one length that a leaf picks for to the next
_SEEN = 8  # rows of a sample, which it lacks about once in 3,000 times
_TRIAL_ERROR = 0.05
_WIDER = 1.5


def sample(
    problem: Problem, rows: Demand, allowed: np.ndarray, dim: int, leaves: int, has_target: bool = False
) -> tuple[np.ndarray, np.ndarray] | None:
    """Of one of so many leaves, with how many rows each stands for. None if it must keep all."""
    if not is_large(len(rows), problem.k, dim, leaves):
        return None
    count = _sample_size(problem.k, dim, leaves)
    drawn, times = rows.urn.draw(count, problem.salt(11))
    # A share with little at stake knows too little of the others.
    if len(drawn) == rows.urn.count:
        return None
    idlers = np.flatnonzero(allowed & (rows.at_stake == 0))[: count * has_target]
    if len(idlers) and not problem.objective.smooth:  # any may be the one candidate that covers a row
        return None
    shows_all_that_stay = problem.least_gain >= _SEEN * rows.left * rows.unit / count
    if not (problem.objective.smooth or shows_all_that_stay or _outnumber_picks(problem, rows, allowed)):
        return None
    more = np.setdiff1d(
        np.append(_for_shorter_lists(problem, rows, allowed, count // 8 + 1, leaves), idlers), drawn
    )
    return np.append(drawn, more), np.append(times, np.zeros(len(more)))


def is_large(rows: int, k: int, dim: int, leaves: int) -> bool:
    """Whether one of so many leaves has too many to keep them all."""
    return rows > TUNING.least_saving * _sample_size(k, dim, leaves)


def _sample_size(k: int, dim: int, leaves: int) -> int:
    return -(-max(TUNING.kept_numbers // max(dim, 64), TUNING.kept_per_pick * k) // leaves)


def _outnumber_picks(problem: Problem, rows: Demand, allowed: np.ndarray) -> bool:
    """Whether more rows are alone in the share than k picks could cover.

    The rows of one pick need not cover each other, but their pairs have on average the square of the
    threshold. So a share q of them lie within `_WIDER` times that squared distance, by Markov's inequality.
    Of m rows, a pick with a share p has p exp(-p m q) with no such pair, at most 1 / (e m q).
    """
    tried, times = rows.urn.draw(TUNING.trial_rows, problem.salt(12))
    trial = rows.take(tried, times)
    to_another = search.top(trial.codes, rows.codes, 2, problem.threads)[1][:, 1]
    wider = np.float32(_WIDER * max(2 - problem.objective.reach / 2, 1))  # times one plus the threshold
    alone = total(trial.capped(to_another / wider).at_stake * allowed[tried]) / trial.left
    return alone > problem.k / (math.e * rows.effective_rows * (1 - 1 / _WIDER)) + _TRIAL_ERROR


def _for_shorter_lists(
    problem: Problem, rows: Demand, allowed: np.ndarray, most: int, leaves: int
) -> np.ndarray:
    """The best picks of a short list may be no use in a long one, and too few to be drawn."""
    found, k, own = [np.empty(0, np.int64)], problem.k, np.flatnonzero(allowed)
    if not problem.least_gain or not len(own):
        return found[0]
    codes = rows.codes if len(own) == len(rows) else rows.codes[own]
    demand = rows.paired(1 / leaves).among(own, len(rows))
    while k > _SHORTER // 4:
        k = -(-k // _SHORTER)
        found.append(leaf_picks(replace(problem, k=k), codes, demand, min(4 * k + 64, most), leaves)[0])
    return own[np.concatenate(found)]
