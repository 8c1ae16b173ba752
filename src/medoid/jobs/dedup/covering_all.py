"""Greedy set cover on far more rows than a region has, where each has many copies.

In each turn the most hopeful candidates count the uncovered rows near them. Only the best then list them,
and greedy picks among those until a part of the rows is covered. So memory does not follow the pairs.
"""

import numpy as np

from medoid.greedy.graph import EXACT, Graph
from medoid.jobs.dedup.copies import Listed, Search
from medoid.jobs.dedup.covering import cover

_TRIED = 1 / 6  # of the candidates, in a turn
_COVERED = 1 / 8  # of the uncovered rows, in a turn
_LISTED, _LEAST_LISTED = 2, 64  # pairs for each uncovered row; candidates
_NEARLY_BEST = 0.8  # of what any candidate could gain
_ENOUGH = 128  # copies of the best candidate, in the sample of rows that is counted


def cover_all(rows: Listed, finder: Search[Listed], room: int) -> np.ndarray:
    """The pick that first covered each row. A pick has itself. The rows must be in random order."""
    pick, left, uncovered = np.arange(len(rows), dtype=np.int32), np.arange(len(rows), dtype=np.int32), rows
    hope, stride = np.full(len(rows), len(rows)), 1  # about the most that each candidate can still gain
    while len(left) and len(hopeful := np.flatnonzero(hope > 1)):
        tried = _best_first(hopeful, hope)[: int(_TRIED * len(rows)) + 1]
        found = np.ceil(finder.counts(uncovered[::stride], rows[tried]) - 0.01).astype(int)
        hope[tried] = (found + (stride > 1)) * stride  # a sample rules out no candidate
        tried = _best_first(tried, hope)
        listed = min(_LISTED * len(left), room * 3 // 4)
        sites = tried[: hope[tried].cumsum().searchsorted(listed) + _LEAST_LISTED]
        while (pairs := finder.pairs(uncovered, rows[sites], room)) is None:
            sites = sites[: len(sites) // 4 + 1]
        point, site = pairs
        hope[sites] = 0
        best, stride = _greedy(point, site, len(left), len(sites), int(hope.max()))

        turn, first = np.full(len(sites), len(best)), np.full(len(left), len(best))
        turn[best] = np.arange(len(best))
        np.minimum.at(first, point, turn[site])
        stays = first == len(best)
        pick[left[~stays]] = sites[best[first[~stays]]]
        pick[sites[best]] = sites[best]
        hope[sites] = np.bincount(site[stays[point]], minlength=len(sites))
        left, uncovered = left[stays], uncovered[stays]
    pick[left] = left[
        cover(uncovered, finder, room)[0]
    ]  # the counts may have missed copies that are very near
    return pick


def _best_first(sites: np.ndarray, hope: np.ndarray) -> np.ndarray:
    return sites[np.argsort(-hope[sites], kind="stable")]


def _greedy(
    point: np.ndarray, site: np.ndarray, points: int, sites: int, rival: int
) -> tuple[np.ndarray, int]:
    """One turn's picks, if a site that is not listed may gain as much as `rival`; and the next stride."""
    starts, ones = site.searchsorted(np.arange(sites + 1)), np.ones(points, np.float32)
    graph = Graph(starts[:-1], starts[1:], point, np.zeros(len(point), np.float32))
    found = graph.greedy(ones, ones, sites, 1, EXACT, price=1.5)
    is_early = found.gain.cumsum() - found.gain < _COVERED * points
    is_taken = is_early & (2 * found.gain > found.gain.max(initial=0)) | (found.gain >= _NEARLY_BEST * rival)
    return found.index[is_taken], int(found.gain[is_taken][-1:].sum()) // _ENOUGH + 1
