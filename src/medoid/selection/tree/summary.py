"""Sums up a task's demand for the next level: groups, and at each pick what the groups fail to show of it."""

from dataclasses import replace

import numpy as np

from medoid.selection.codes import group_sums
from medoid.selection.greedy import Picks
from medoid.selection.kernels import nearest, row_distances
from medoid.selection.tree.batch import Batch, Groups
from medoid.selection.tree.blur import blurred
from medoid.selection.tree.contest import Contest

_REGROUP_PAIRS_PER_ROW = 8192
_LEAST_HIDDEN = 0.1  # of what a pick gives its points


def summarise(contest: Contest, picks: Picks, count: int | None = None) -> Batch:
    """The picks and at most `count` groups; by default one for each pick, in the same order."""
    codes, threads = contest.demand.codes, contest.threads
    seeds = picks.index
    if count is None:
        group = picks.owner.copy()
        if not contest.objective.smooth:
            # With so few groups, the points that no pick covers would blur them all.
            contest = replace(
                contest, demand=replace(contest.demand, weight=contest.demand.weight * (group >= 0))
            )
        if len(stray := np.flatnonzero(group < 0)):
            group[stray] = nearest(codes[stray], contest.candidates[seeds], threads)[0]
    elif count < len(codes):
        seeds = np.append(seeds, np.setdiff1d(np.arange(min(count, len(contest.candidates))), seeds))[:count]
        group = nearest(codes, contest.candidates[seeds], threads)[0]
    else:
        seeds = group = np.arange(len(codes))
    groups = _groups(contest, group, len(seeds))
    if len(seeds) <= min(_REGROUP_PAIRS_PER_ROW, len(codes) // 2) and groups.weight.any():
        used = np.flatnonzero(groups.weight)
        group = used[nearest(codes, contest.space.encode_means(groups.mean[used]), threads)[0]]
        groups = _groups(contest, group, len(seeds))
    weight = _hidden(contest, picks, group, groups)
    if count is not None:
        groups = groups[np.flatnonzero(groups.weight)]
    return replace(contest.batch.take(picks.index), weight=weight, groups=groups)


def _groups(contest: Contest, group: np.ndarray, count: int) -> Groups:
    batch, threads = contest.batch, contest.threads
    group = np.where(contest.demand.weight > 0, group, -1)
    of_groups, of_points = np.split(group, [len(batch.groups)])
    of_picks = np.full(len(batch), -1)
    of_picks[contest.points] = of_points
    sums, squares = group_sums(batch.vectors, contest.objective.unit, of_picks, count, batch.weight, threads)
    if len(old := batch.groups):
        old_sums, old_squares = group_sums(old.mean, False, of_groups, count, old.weight, threads)
        sums += old_sums
        squares += old_squares + np.bincount(of_groups + 1, old.weight * old.variance, count + 1)[1:]
    weight = np.bincount(group + 1, contest.demand.weight, count + 1)[1:].astype(np.float64)
    divisor = np.where(weight > 0, weight, 1)
    sums /= divisor[:, None]
    variance = np.maximum(squares / divisor - (sums * sums).sum(axis=1), 0)
    return Groups(weight, sums.astype(np.float32), variance.astype(np.float32))


def _hidden(contest: Contest, picks: Picks, group: np.ndarray, groups: Groups) -> np.ndarray:
    """What each pick gives its points, beyond what it seems to give their groups.

    A small cluster vanishes in a wide group. Unless its worth is put back, at its pick, the root misses it.
    """
    rows = np.flatnonzero(picks.owner >= 0)
    owner, group = picks.owner[rows], group[rows]
    pairs, pair = np.unique(owner.astype(np.int64) * len(groups) + group, return_inverse=True)
    pick, group = np.divmod(pairs, len(groups))
    means = contest.space.encode_means(groups.mean, contest.threads)
    distance = row_distances(contest.candidates[picks.index[pick]], means[group]) + groups.variance[group]
    seen = blurred(contest.objective, groups).loss(distance)[pair]
    assert contest.demand.weight is not None
    weight, loss = contest.demand.weight[rows], picks.loss[rows]
    hidden = np.bincount(owner, weight * (seen - loss), len(picks.index))
    worth = np.bincount(owner, weight * (1 - loss), len(picks.index))
    return np.where(hidden > _LEAST_HIDDEN * worth, hidden, 0.0)
