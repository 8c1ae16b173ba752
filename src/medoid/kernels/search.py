"""Searches over squared distances between codes. The results are the same on any CPU and thread count."""

from dataclasses import dataclass

import numpy as np

from medoid.kernels import reference
from medoid.kernels._native import loops
from medoid.kernels.codes import Codes

_USUAL_VISITS = 128  # room that is not used is never touched
_NO_CODES = Codes(np.empty((0, 4), np.int8), *np.empty((2, 0), np.float32))


@dataclass(frozen=True)
class Probes:
    """Narrows a search: each point meets only the sites of some cells."""

    cells: int
    cell: np.ndarray
    """The cell of each site. Sites past the last cell meet no point."""
    visited: np.ndarray
    visitor: np.ndarray
    """The cell and the point of each visit, as int32. The visits to any one cell are in order of point."""

    def arranged(self) -> tuple[np.ndarray, np.ndarray]:
        """The sites that can be met, by cell, and where each cell's start."""
        start = np.append(0, np.bincount(self.cell, minlength=self.cells)[: self.cells].cumsum())
        return sort_by_cell(self.cell, self.cells)[: start[-1]], start


@dataclass(frozen=True)
class Screen:
    """Cheaper codes of the points and sites. A pair counts only if it is within this limit on them too."""

    points: Codes
    sites: Codes
    limit: np.ndarray


def nearest(
    points: Codes, sites: Codes, threads: int = 1, probes: Probes | None = None
) -> tuple[np.ndarray, np.ndarray]:
    """Each point's nearest site, the first if several tie, and its squared distance."""
    index, distance = top(points, sites, 1, threads, probes)
    return index[:, 0], distance[:, 0]


def top(
    points: Codes, sites: Codes, count: int, threads: int = 1, probes: Probes | None = None
) -> tuple[np.ndarray, np.ndarray]:
    """Each point's `count` nearest sites in order, and their squared distances. Spare places hold -1, inf."""
    index, distance = np.empty((len(points), count), np.int32), np.empty((len(points), count), np.float32)
    if probes is None:
        loops(reference).top(*_arrays(points, sites), index, distance, threads)
        return index, distance
    order, start = probes.arranged()
    arrays = _arrays(points, sites[order])
    loops(reference).top_in_cells(*arrays, start, probes.visited, probes.visitor, index, distance, threads)
    return np.append(order, -1)[index], distance


def distances(rows: Codes, columns: Codes, threads: int = 1) -> np.ndarray:
    """The whole matrix of squared distances."""
    matrix = np.empty((len(rows), len(columns)), np.float32)
    loops(reference).distances(*_arrays(rows, columns), matrix, threads)
    return matrix


def group_distances(points: Codes, sites: Codes, group: np.ndarray, threads: int = 1) -> np.ndarray:
    """A row for each group of sites, with each point's squared distance to the nearest of them.

    The sites must be in order of group, and no group empty.
    """
    matrix = np.empty((group.max(initial=-1) + 1, len(points)), np.float32)
    loops(reference).group_distances(*_arrays(points, sites), group.astype(np.int32), matrix, threads)
    return matrix


def near_groups(
    points: Codes, sites: Codes, group: np.ndarray, stretch: float, slack: np.ndarray, threads: int = 1
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Each point's nearest group of sites; and the group and the point of each visit, as `Probes` has them.

    A point visits that group, and those nearer than `stretch` times its squared distance plus its `slack`.
    """
    home, count = np.empty(len(points), np.int32), _USUAL_VISITS * len(points)
    groups = group.astype(np.int32), int(group.max()) + 1
    while True:
        visits = np.empty((2, count), np.int32)
        count = loops(reference).near_groups(
            *_arrays(points, sites), *groups, stretch, slack, home, visits, threads
        )
        if count <= visits.shape[1]:
            return home, visits[0, :count], visits[1, :count]


def gains(
    sites: Codes, rows: Codes, limit: np.ndarray, slope: np.ndarray, span: float, threads: int = 1
) -> np.ndarray:
    """For each site, a sum over all rows: the slope, times how far it is within the limit, up to `span`."""
    out = np.empty(len(sites), np.float32)
    loops(reference).gains(*_arrays(sites, rows), limit, slope, span, out, threads)
    return out


def row_distances(first: Codes, second: Codes) -> np.ndarray:
    """The squared distance from each row of the first to the same row of the second."""
    return listed_distances(first, second, np.arange(len(second))[:, None])[:, 0]


def listed_distances(points: Codes, sites: Codes, listed: np.ndarray, threads: int = 1) -> np.ndarray:
    """The squared distance from each point to the sites in its row of `listed`."""
    out = np.empty(listed.shape, np.float32)
    loops(reference).row_distances(
        *_arrays(points, sites), np.ascontiguousarray(listed, np.int32), out, threads
    )
    return out


def pairs(
    points: Codes,
    sites: Codes,
    limit: np.ndarray,
    room: int,
    probes: Probes | None = None,
    threads: int = 1,
    own: np.ndarray | None = None,
    screen: Screen | None = None,
) -> tuple[np.ndarray, ...] | None:
    """The pairs whose squared distance is below the point's limit, or None if there are more than `room`.

    They come as `begin`, `end`, `point` and `distance`. Site s has the places from begin[s] up to end[s], in
    order of point. Where each site's run lies depends on the threads. Last come the places of the pairs
    in which a site meets its `own` point, if it has one.
    """
    if probes is None:
        everyone = np.arange(len(points), dtype=np.int32)
        probes = Probes(1, np.zeros(len(sites), np.int32), np.zeros_like(everyone), everyone)
    order, start = probes.arranged()
    room, runs = min(room, len(points) * len(sites)), np.empty((2, len(order)), np.int64)
    point, distance = np.empty(room, np.int32), np.empty(room, np.float32)
    limit = np.ascontiguousarray(limit, np.float32)
    full = *_arrays(_NO_CODES, _NO_CODES), order[:0].astype(np.int32), limit[:0]
    if screen:
        full = *_arrays(points, sites), order.astype(np.int32), limit
        points, sites, limit = screen.points, screen.sites, screen.limit.astype(np.float32)
    arrays = _arrays(points, sites[order])
    visits = probes.visited, probes.visitor
    own = np.full(len(order), -1) if own is None else own[order].astype(np.int64)
    count = loops(reference).pairs(
        *arrays, start, *visits, limit, *full, own, *runs, point, distance, threads
    )
    if count < 0:
        return None
    begin, end = np.zeros((2, len(sites)), np.int64)
    begin[order], end[order] = runs
    return begin, end, point[:count], distance[:count], own[own >= 0]


def places_of_runs(begin: np.ndarray, end: np.ndarray) -> np.ndarray:
    """The numbers from begin[0] up to end[0], then from begin[1] up to end[1], and so on."""
    counts = end - begin
    return np.arange(counts.sum()) + np.repeat(end - counts.cumsum(), counts)


def sort_by_cell(cell: np.ndarray, cells: int) -> np.ndarray:
    """A stable order. NumPy sorts 16-bit keys by radix."""
    return np.argsort(cell.astype(np.min_scalar_type(cells)), kind="stable")


def _arrays(first: Codes, second: Codes) -> tuple[np.ndarray, ...]:
    if first.values.dtype != second.values.dtype:
        raise ValueError("codes of different spaces cannot be compared")
    return *first.arrays, *second.arrays
