"""Searches over squared distances between codes. The results are the same on any CPU and thread count."""

from dataclasses import dataclass

import numpy as np

from medoid.kernels import reference
from medoid.kernels._native import loops
from medoid.kernels.codes import Codes


def nearest(points: Codes, sites: Codes, threads: int = 1) -> tuple[np.ndarray, np.ndarray]:
    """Each point's nearest site, the first if several tie, and its squared distance."""
    index, distance = top(points, sites, 1, threads)
    return index[:, 0], distance[:, 0]


def top(points: Codes, sites: Codes, count: int, threads: int = 1) -> tuple[np.ndarray, np.ndarray]:
    """Each point's `count` nearest sites in order, and their squared distances. Spare places hold -1, inf."""
    index, distance = np.empty((len(points), count), np.int32), np.empty((len(points), count), np.float32)
    loops(reference).top(*_arrays(points, sites), index, distance, threads)
    return index, distance


def distances(rows: Codes, columns: Codes, threads: int = 1) -> np.ndarray:
    """The whole matrix of squared distances."""
    matrix = np.empty((len(rows), len(columns)), np.float32)
    loops(reference).distances(*_arrays(rows, columns), matrix, threads)
    return matrix


def group_distances(points: Codes, sites: Codes, group: np.ndarray, threads: int = 1) -> np.ndarray:
    """A row for each group of sites, with each point's squared distance to the nearest of them."""
    matrix = np.empty((group.max(initial=-1) + 1, len(points)), np.float32)
    loops(reference).group_distances(*_arrays(points, sites), group.astype(np.int32), matrix, threads)
    return matrix


def row_distances(first: Codes, second: Codes) -> np.ndarray:
    """The squared distance from each row of the first to the same row of the second."""
    out = np.empty(len(first), np.float32)
    loops(reference).row_distances(*_arrays(first, second), out)
    return out


@dataclass(frozen=True)
class Probes:
    """Narrows a search: each point meets only the sites of some cells."""

    cell: np.ndarray
    """The cell of each site. Sites past the last cell meet no point."""
    visits: np.ndarray
    """For each cell, a bit for each point that visits it."""


def cell_sizes(cell: np.ndarray, cells: int, most: int) -> np.ndarray:
    """One huge cell must not shut a point out of all the cells behind it, so none counts for over half."""
    return np.minimum(np.bincount(cell, minlength=cells)[:cells], most // 2).astype(np.int32)


def probes(
    points: Codes, centres: Codes, cell: np.ndarray, margin: np.ndarray, most: int, threads: int = 1
) -> Probes:
    """Each point visits the cells that are within its margin of being the nearest, in squared distance.

    Past the nearest cell, it stops before it has met more than `most` sites.
    """
    visits = np.zeros((len(centres), _bytes_for_bits(len(points))), np.uint8)
    size, margin = cell_sizes(cell, len(centres), most), margin.astype(np.float32)
    loops(reference).visits(*_arrays(points, centres), margin, size, most, visits, threads)
    return Probes(cell, visits)


@dataclass(frozen=True)
class Pairs:
    """Site s has the places from begin[s] up to end[s], in order of point.

    Where each site's run lies depends on the threads. `triples` does not.
    """

    begin: np.ndarray
    end: np.ndarray
    point: np.ndarray
    distance: np.ndarray

    def triples(self) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Site, point and squared distance of every pair, by site and then by point."""
        places = places_of_runs(self.begin, self.end)
        site = np.repeat(np.arange(len(self.begin)), self.end - self.begin)
        return site, self.point[places], self.distance[places]


def places_of_runs(begin: np.ndarray, end: np.ndarray) -> np.ndarray:
    """The numbers from begin[0] up to end[0], then from begin[1] up to end[1], and so on."""
    counts = end - begin
    return np.arange(counts.sum()) + np.repeat(end - counts.cumsum(), counts)


def pairs(
    points: Codes,
    sites: Codes,
    limit: np.ndarray,
    room: int,
    probes: Probes | None = None,
    threads: int = 1,
) -> Pairs | None:
    """The pairs whose squared distance is below the point's limit, or None if there are more than `room`."""
    order: np.ndarray | slice
    if probes is None:
        order, cell_start = slice(None), np.array([0, len(sites)])
        visits = np.full((1, _bytes_for_bits(len(points))), 255, np.uint8)
    else:
        visits = probes.visits
        cell_start = np.append(0, np.bincount(probes.cell, minlength=len(visits))[: len(visits)].cumsum())
        order = sort_by_cell(probes.cell, len(visits))[: cell_start[-1]]
    room = min(room, len(points) * len(sites))
    runs = np.empty((2, cell_start[-1]), np.int64)
    point, distance = np.empty(room, np.int32), np.empty(room, np.float32)
    limit = np.ascontiguousarray(limit, np.float32)
    count = loops(reference).pairs(
        *_arrays(points, sites[order]), limit, cell_start, visits, *runs, point, distance, threads
    )
    if count < 0:
        return None
    begin, end = np.zeros((2, len(sites)), np.int64)
    begin[order], end[order] = runs
    return Pairs(begin, end, point[:count], distance[:count])


def sort_by_cell(cell: np.ndarray, cells: int) -> np.ndarray:
    """A stable order. NumPy sorts 16-bit keys by radix."""
    return np.argsort(cell.astype(np.min_scalar_type(cells)), kind="stable")


def _bytes_for_bits(count: int) -> int:
    return (count + 63) // 64 * 8


def _arrays(first: Codes, second: Codes) -> tuple[np.ndarray, ...]:
    if first.values.dtype != second.values.dtype:
        raise ValueError("codes of different spaces cannot be compared")
    return *first.arrays, *second.arrays
