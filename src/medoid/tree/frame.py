"""A snapshot's frame: the space that all leaves encode their demand in, and the cells that they route by.

It is fitted to the rows with the lowest hashes. Cells are numbered so that any run of them is compact.
"""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from medoid.greedy.greedy import Demand, greedy
from medoid.kernels.codes import Codes, Space, embed, group_sums
from medoid.kernels.objectives import Rbf
from medoid.kernels.search import distances, nearest
from medoid.rows.schema import from_matrix, to_matrix
from medoid.tree.tuning import TUNING

# The part of each cell's rows that moves its centre, in each step of k-means. A cell that is centred on its
# core, where the picks will lie, is also the nearest cell to more of the points that these picks serve.
_CORES = (1, 1, 1 / 2, 1 / 3, 1 / 3)
_SEEDING_EFFORT = 0.1


def cell_count(rows: int, dim: int) -> int:
    """A power of two, so that a growing collection seldom needs another frame."""
    least, usual, most = TUNING.cells
    most = most if rows >= most * most else usual
    wanted = min(max(rows // TUNING.points_per_cell, least), most, TUNING.frame_numbers // dim)
    return 1 << max(min(wanted, rows // TUNING.rows_per_cell[0]), 1).bit_length() - 1


def sample_size(rows: int, dim: int) -> int:
    """A power of two as well."""
    (least, most), cells = TUNING.rows_per_cell, cell_count(rows, dim)
    return cells << min(max(rows // TUNING.points_per_row // cells, least), most).bit_length() - 1


def fit_frame(sample: np.ndarray, cells: int, threads: int) -> pa.Table:
    """Objectives see either directions or the vectors as stored. One set of cells does for both if they
    agree.
    """
    if not len(sample):
        empty = {
            "unit": np.empty(0, bool),
            "centre": from_matrix(embed(sample, False)),
            "rows": np.empty(0, int),
        }
        return pa.table(empty)
    some = sample[: cells * TUNING.rows_per_cell[0]]
    lengths_differ = np.abs(embed(some, True) - embed(some, False)).max() > 0.01
    views = (True, False) if lengths_differ else (True,)
    centres, counts = map(
        np.concatenate, zip(*(_fit(sample, unit, cells, threads) for unit in views), strict=True)
    )
    return pa.table({"unit": np.repeat(views, cells), "centre": from_matrix(centres), "rows": counts})


@dataclass(frozen=True)
class Frame:
    space: Space
    vectors: np.ndarray
    counts: np.ndarray
    """The sampled rows in each cell."""

    @staticmethod
    def of(table: pa.Table, unit: bool) -> "Frame":
        for_unit = table["unit"].to_numpy()
        view = table.filter(for_unit == (unit or for_unit.all()))
        centres = to_matrix(view["centre"])
        return Frame(Space(unit, Space.around(centres, False).centre), centres, view["rows"].to_numpy())

    def centres(self) -> Codes:
        return self.space.encode_means(self.vectors)

    def regions(self, count: int) -> np.ndarray:
        """The region of each cell: runs with about as many rows in each."""
        middles = 2 * self.counts.cumsum() - self.counts
        return np.minimum(middles * count // max(2 * self.counts.sum(), 1), count - 1)


def _fit(sample: np.ndarray, unit: bool, cells: int, threads: int) -> tuple[np.ndarray, np.ndarray]:
    """Centres, neighbours side by side, and how many rows each has."""
    space = Space.around(sample, unit)
    codes = space.encode(sample, threads)
    gentle = Rbf(0.125 / max(float(np.sort(codes.norm)[len(codes) // 2]), 1e-30))
    few = codes[: cells * TUNING.rows_per_cell[0]]
    seeds = greedy(
        few, Demand(few), gentle, cells, is_paired=True, effort=_SEEDING_EFFORT, threads=threads
    ).index
    centres = embed(sample[seeds], unit)
    for core in _CORES:
        cell, distance = nearest(codes, space.encode_means(centres), threads)
        cell[distance > np.sort(distance)[int(core * (len(cell) - 1))]] = -1
        counts = np.bincount(cell + 1, minlength=cells + 1)[1:]
        used = counts > 0
        centres[used] = group_sums(sample, unit, cell, cells, None, threads)[0][used] / counts[used, None]
    sites = space.encode_means(centres)
    counts = np.bincount(nearest(codes, sites, threads)[0], minlength=cells)
    order = _ward_order(distances(sites, sites, threads), np.maximum(counts, 1))
    return centres[order], counts[order]


def _ward_order(distance: np.ndarray, counts: np.ndarray) -> list[int]:
    """The leaves of Ward's dendrogram from left to right, by the nearest-neighbour chain."""
    first_size, size, cost = counts.astype(np.float64), counts.astype(np.float64), np.empty(distance.shape)
    members = {cell: [cell] for cell in range(len(size))}
    closed, grown_at, read_at = np.zeros(len(size)), np.zeros(len(size), int), np.full(len(size), -1)

    def costs(cell: int) -> np.ndarray:
        """Its row, brought up to date. To write each merge's column would miss the cache for every cell."""
        row = cost[cell]
        if read_at[cell] < 0:
            shared = first_size * first_size[cell] / (first_size + first_size[cell])
            row[:], row[cell] = np.nan_to_num(distance[cell], nan=0) * shared, np.inf
        newer = np.flatnonzero(grown_at > max(read_at[cell], 0))
        row[newer], read_at[cell] = cost[newer, cell], len(size) - len(members)
        return np.add(row, closed, out=row)

    chain: list[int] = []
    while len(members) > 1:
        chain = chain or [next(iter(members))]
        row = costs(chain[-1])
        best = int(row.argmin())
        if len(chain) == 1 or row[best] < row[chain[-2]]:
            chain.append(best)
            continue
        gone, kept = chain.pop(), chain.pop()
        joined = (size[gone] + size) * row + (size[kept] + size) * costs(kept) - size * row[kept]
        size[kept] += size[gone]
        cost[kept] = joined / (size[kept] + size)
        members[kept] += members.pop(gone)
        grown_at[kept] = read_at[kept] = len(size) - len(members)
        closed[gone], grown_at[gone] = np.inf, 0
    return members.popitem()[1]
