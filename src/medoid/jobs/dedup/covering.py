"""Greedy set cover on the rows of one region, in memory that follows the rows and not the pairs."""

import numpy as np

from medoid.jobs.dedup.copies import Listed, Search

_PAIRS_A_ROW = 32
_LEAST_ROOM, _MOST_ROOM = 1 << 17, 1 << 23


def room_for(rows: int) -> int:
    """The pairs that are held at a time. Those of one row always fit."""
    return max(min(_PAIRS_A_ROW * rows, _MOST_ROOM), _LEAST_ROOM, rows)


def cover(
    rows: Listed,
    finder: Search[Listed],
    room: int,
    in_order: bool = False,
    least_gain: int = 1,
    candidates: int | None = None,
) -> tuple[np.ndarray, np.ndarray]:
    """The pick that first covered each row, and how many rows each pick was the first to cover.

    A pick has itself, and a row that no pick of the `least_gain` covers has -1. Earlier rows win ties.
    With `in_order` they win whatever they gain, and no pick is a copy of another.
    """
    pick, gain = np.full(len(rows), -1, np.int32), np.zeros(len(rows), np.int64)
    most = candidates or len(rows)
    left, tried = np.arange(len(rows), dtype=np.int32), most
    while len(left):
        # Where copies are dense, a few candidates cover them about as well as all would.
        while (pairs := finder.pairs(rows, rows[:tried], room)) is None:
            tried = max(min(tried, len(left)) // 4, 1)
        first = (_in_order if in_order else _by_gain)(*pairs, len(left), min(tried, len(left)))
        gains = np.bincount(first[first >= 0], minlength=len(left))
        is_partial = tried < len(left) and not in_order
        # The lesser picks wait, since a row that was not tried may be better.
        taken = gains >= max(least_gain, gains.max() // 2 * is_partial)
        if not taken.any():
            break
        covered = (first >= 0) & taken[first]
        pick[left[covered]] = left[first[covered]]
        pick[left[taken]], gain[left[taken]] = left[taken], gains[taken]
        rows, left, tried = rows[pick[left] < 0], left[pick[left] < 0], min(2 * tried, most)
    return pick, gain


def _by_gain(point: np.ndarray, site: np.ndarray, points: int, sites: int) -> np.ndarray:
    """Each point's first pick under greedy. Site s is point s.

    A site that beats every rival for each of its points would be picked before them, so all such go at once.
    """
    first, place = np.full(points, -1), np.arange(sites, 0, -1)
    while len(point):
        gain, is_open = np.bincount(site, minlength=sites), first[:sites] < 0
        merit = ((2 * gain + is_open) << 32 | place)[site]
        best = np.zeros(points, np.int64)
        np.maximum.at(best, point, merit)
        wins = np.ones(sites, bool)
        wins[site[merit < best[point]]] = False
        # A covered site would only take the place of its one point, and be a copy of another pick.
        takes = (wins & (is_open | (gain > 1)))[site]
        first[point[takes]] = site[takes]
        stays = (first[point] < 0) & ~wins[site]
        point, site = point[stays], site[stays]
    return _with_loners(first, sites)


def _in_order(point: np.ndarray, site: np.ndarray, points: int, sites: int) -> np.ndarray:
    first, later = np.full(points, -1), point > site
    point, start = point[later], site[later].searchsorted(np.arange(sites + 1))
    for one in np.flatnonzero(np.diff(start)).tolist():
        if first[one] < 0:
            own = point[start[one] : start[one + 1]]
            first[own[first[own] < 0]] = one
    return _with_loners(first, sites)


def _with_loners(first: np.ndarray, sites: int) -> np.ndarray:
    alone = np.flatnonzero(first[:sites] < 0)
    first[alone] = alone
    return first
