"""Sums up a task's demand for the next level: groups, and at each pick what the groups fail to show of it."""

from dataclasses import replace

import numpy as np

from medoid.greedy.greedy import Picks
from medoid.kernels.search import nearest, row_distances
from medoid.tree.batch import Batch, Groups
from medoid.tree.blur import blurred
from medoid.tree.contest import Contest
from medoid.tree.vectors import Vectors

# A step of k-means is too dear for more groups than this, and moves little with fewer rows in each.
_MOST_REGROUPED, _LEAST_REGROUPED = 8192, 10


def with_own_groups(contest: Contest, picks: Picks) -> Batch:
    """The picks, each with a group of the demand that it serves. What none serves would only blur them."""
    return _summary(contest, picks, picks.owner, len(picks.index))


def with_moved_picks(contest: Contest, picks: Picks) -> Batch:
    """Picks made on a sample, each moved to the point nearest the mean of its group of all the points."""
    codes, count = contest.candidates, len(picks.index)
    group = nearest(codes, codes[picks.index], contest.threads)[0]
    group, groups = _regrouped(contest, group, _groups(contest, group, count))
    distance = row_distances(codes, contest.space.encode_means(groups.mean.read())[group])
    # The bits of a distance sort as it does, so the least key names each group's most central point.
    keys = np.maximum(distance, 0).view(np.int32).astype(np.int64) << 32 | np.arange(len(codes))
    least = np.full(count, np.iinfo(np.int64).max)
    np.minimum.at(least, group, keys)
    used = groups.weight > 0
    # Copies leave some groups empty. Spare points take their places, so that no pick is lost or repeated.
    central = least[used] & 0xFFFFFFFF
    index = np.empty(count, np.int64)
    index[used], index[~used] = central, np.setdiff1d(np.arange(count), central)[: count - len(central)]
    loss = contest.objective.loss(row_distances(codes, codes[index][group]))
    moved = Picks(index, picks.gain, group, loss)
    return replace(contest.chosen(moved), weight=_hidden(contest, moved, group, groups), groups=groups)


def with_groups(contest: Contest, picks: Picks, count: int) -> Batch:
    """The picks, and the demand in at most `count` groups. These form around the best picks first."""
    group = np.arange(len(contest.demand))
    if count < len(group):
        group = _first_groups(contest, picks, count)
    # Where given points serve better than any of the picks, there is next to nothing left to gain.
    group = np.where((picks.owner < 0) & (picks.loss < 1), -1, group)
    summary = _summary(contest, picks, group, int(group.max(initial=0)) + 1)
    return replace(summary, groups=summary.groups[np.flatnonzero(summary.groups.weight)])


def _first_groups(contest: Contest, picks: Picks, count: int) -> np.ndarray:
    """The nearest of `count` sites to each demand row. The picks are the first sites."""
    codes, picked, threads = contest.demand.codes, len(picks.index), contest.threads
    others = np.setdiff1d(np.arange(min(count, len(contest.candidates))), picks.index)
    sites = np.append(picks.index, others)[:count]
    if len(contest.batch.groups):
        return nearest(codes, contest.candidates[sites], threads)[0]
    if len(codes) // _LEAST_REGROUPED < count:
        # The candidates are the demand, and a site's own row needs no search.
        group, rest = np.empty(len(codes), np.int32), np.delete(np.arange(len(codes)), sites)
        group[sites] = np.arange(count)
        group[rest] = nearest(codes[rest], contest.candidates[sites], threads)[0]
        return group
    if picked < count <= _MOST_REGROUPED and contest.objective.smooth and (picks.owner >= 0).all():
        # Greedy has found the nearest pick, or one near enough for k-means to start from.
        other, distance = nearest(codes, contest.candidates[sites[picked:]], threads)
        return np.where(contest.objective.loss(distance) < picks.loss, other + picked, picks.owner)
    return nearest(codes, contest.candidates[sites], threads)[0]


def _summary(contest: Contest, picks: Picks, group: np.ndarray, count: int) -> Batch:
    groups = _groups(contest, group, count)
    if count <= min(_MOST_REGROUPED, len(group) // _LEAST_REGROUPED) and groups.weight.any():
        group, groups = _regrouped(contest, group, groups)
    return replace(contest.chosen(picks), weight=_hidden(contest, picks, group, groups), groups=groups)


def _regrouped(contest: Contest, group: np.ndarray, groups: Groups) -> tuple[np.ndarray, Groups]:
    """One step of k-means."""
    used = np.flatnonzero(groups.weight)
    centres = contest.space.encode_means(groups.mean.take(used))
    group = np.where(group < 0, -1, used[nearest(contest.demand.codes, centres, contest.threads)[0]])
    return group, _groups(contest, group, len(groups))


def _groups(contest: Contest, group: np.ndarray, count: int) -> Groups:
    """Demand rows in group -1 are left out."""
    batch, old, threads = contest.batch, contest.batch.groups, contest.threads
    of_old, of_picks = group[: len(old)], np.full(len(batch), -1, np.int32)
    of_picks[contest.points] = group[len(old) :]
    sums, squares = batch.vectors.group_sums(contest.objective.unit, of_picks, count, batch.weight, threads)
    if len(old):
        old_sums, old_squares = old.mean.group_sums(False, of_old, count, old.weight, threads)
        sums += old_sums
        squares += old_squares + np.bincount(of_old + 1, old.weight * old.variance, count + 1)[1:]
    weight = np.bincount(group + 1, contest.demand.weight, count + 1)[1:].astype(np.float64)
    divisor = np.where(weight > 0, weight, 1)
    sums /= divisor[:, None]
    variance = np.maximum(squares / divisor - (sums * sums).sum(axis=1), 0)
    return Groups(weight, Vectors([sums.astype(np.float32)]), variance.astype(np.float32))


def _hidden(contest: Contest, picks: Picks, group: np.ndarray, groups: Groups) -> np.ndarray:
    """What each pick gives its points, beyond twice what it seems to give them through their groups.

    A small cluster vanishes in a wide group. Unless its worth is put back, at its pick, the root misses it.
    Any smaller shortfall is noise at the groups' edges, and would only tie the root to the merger's choices.
    """
    rows = np.flatnonzero(picks.owner >= 0)
    owner, group = picks.owner[rows], group[rows]
    pairs, pair = np.unique(owner.astype(np.int64) * len(groups) + group, return_inverse=True)
    pick, group = np.divmod(pairs, len(groups))
    means = contest.space.encode_means(groups.mean.read(), contest.threads)
    distance = row_distances(contest.candidates[picks.index[pick]], means[group]) + groups.variance[group]
    seen = blurred(contest.objective, groups).score(distance)[pair]
    assert contest.demand.weight is not None
    shortfall = contest.demand.weight[rows] * (1 - picks.loss[rows] - 2 * seen)
    return np.maximum(np.bincount(owner, shortfall, len(picks.index)), 0.0)
