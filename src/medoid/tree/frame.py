"""A snapshot's frame: the space that all leaves encode their demand in, and the cells that they route by.

It is fitted to the rows with the lowest hashes. Cells are numbered so that any run of them is compact.
"""

import math
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from medoid.greedy.cells import near, recentred
from medoid.greedy.demand import Demand
from medoid.greedy.shortlist import Effort, shortlist, stand_ins
from medoid.kernels.axes import enough_axes, main_axes, narrowed
from medoid.kernels.codes import Codes, Space, embed
from medoid.kernels.objectives import Rbf
from medoid.kernels.search import top
from medoid.tree.tuning import TUNING

_NEIGHBOURS = 8
_PAIRS = 2048  # for each row, in each search


def cell_count(rows: int, dim: int) -> int:
    """A power of two, so that a growing collection seldom needs another frame."""
    wanted = min(math.isqrt(4 * rows), TUNING.most_cells, TUNING.whole_numbers // dim // TUNING.rows_per_cell)
    return 1 << max(min(wanted, rows // 32), 1).bit_length() - 1


def sample_size(rows: int, dim: int) -> int:
    return cell_count(rows, dim) * TUNING.rows_per_cell


def fit_frame(sample: np.ndarray, cells: int, threads: int) -> pa.Table:
    """A row for each view. Objectives see directions or the vectors as stored, and one does if they agree."""
    lengths_differ = np.abs(embed(sample[:4096], True) - embed(sample[:4096], False)).max(initial=0) > 0.01
    views = (True, False)[: (1 + lengths_differ) * (len(sample) > 0)]
    fits = [_fit(sample, unit, cells, threads) for unit in views]
    return pa.table({"unit": pa.array(views, pa.bool_()), "arrays": pa.array(fits, pa.list_(pa.binary()))})


@dataclass(frozen=True)
class Frame:
    space: Space
    axes: Codes
    """As many main ones as a rough search needs, if those are far fewer than all."""
    centres: Codes
    """On the axes, if there are any."""
    counts: np.ndarray
    """The sampled rows in each cell."""

    @staticmethod
    def of(table: pa.Table, unit: bool) -> "Frame":
        arrays = [each.as_buffer() for each in table["arrays"][0 if unit else len(table) - 1]]
        centre, counts = np.frombuffer(arrays[0], np.float32), np.frombuffer(arrays[1], np.int64)
        return Frame(Space(unit, centre), _codes(*arrays[2:5]), _codes(*arrays[5:]), counts)

    def placed(self, codes: Codes, threads: int) -> Codes:
        """Codes of the space, as the centres are."""
        return narrowed(codes, self.axes, threads)

    def regions(self, count: int) -> np.ndarray:
        """The region of each cell: runs with about as many rows in each."""
        middles = 2 * self.counts.cumsum() - self.counts
        return np.minimum(middles * count // max(2 * self.counts.sum(), 1), count - 1)


def _codes(*arrays: pa.Buffer) -> Codes:
    values, scale, norm = map(np.frombuffer, arrays, (np.int8, np.float32, np.float32))
    return Codes(values.reshape(len(scale), len(values) // max(len(scale), 1)), scale, norm)


def _fit(sample: np.ndarray, unit: bool, cells: int, threads: int) -> list[bytes]:
    """The arrays of a frame."""
    space = Space.around(sample, unit)
    codes = space.encode(sample, threads)
    axes = enough_axes(main_axes(codes, threads), codes[1::2], codes[::2], threads)[0]
    codes = narrowed(codes, axes, threads)
    # Greedy's picks lie where a job's will, so more rows share a cell with theirs than under plain k-means.
    few = codes[: len(codes) // 2 + 1]
    gentle = Rbf(0.125 / max(float(np.sort(codes.norm)[len(codes) // 2]), 1e-30))
    effort = Effort(len(few) * _PAIRS, 0, threads)
    stand, left = stand_ins(few, Demand.of(gentle, few).paired(0), cells // 8 + 1, len(few), effort)
    centres = few[np.union1d(stand, shortlist(few, left, cells, max(cells - len(stand), 1), effort))[:cells]]
    for rows in few, codes, codes:
        cell, distance = near(rows, centres, len(rows) * _PAIRS, threads)
        # Where lengths vary, short rows do lie near the middle, and a long row's best pick is a shorter one.
        centres = recentred(rows, cell, distance * unit, threads)
    counts = np.unique(cell, return_counts=True)[1]
    order = np.array(_joined(centres, counts, threads))
    assert space.centre is not None
    return [each.tobytes() for each in (space.centre, counts[order], *axes.arrays, *centres[order].arrays)]


def _joined(centres: Codes, sizes: np.ndarray, threads: int) -> list[int]:
    """The cells, as Ward's clustering lays them out. Each round joins the cheapest pairs."""
    members = [[cell] for cell in range(len(centres))]
    while len(members) > 1:
        other, distance = top(centres, centres, min(_NEIGHBOURS, len(members)), threads)
        cost = distance * (sizes[:, None] * sizes[other] / (sizes[:, None] + sizes[other]))
        cheapest = np.argsort(cost, axis=None, kind="stable")
        partner, joins = list(range(len(members))), len(members) // 6 + 1
        for first, second in zip(
            (cheapest // other.shape[1]).tolist(), other.ravel()[cheapest].tolist(), strict=True
        ):
            if first != second and partner[first] == first and partner[second] == second:
                partner[first], partner[second] = second, first
                if not (joins := joins - 1):
                    break
        kept, group = np.unique(np.minimum(partner, np.arange(len(members))), return_inverse=True)
        members = [members[each] + members[partner[each]] * (partner[each] != each) for each in kept.tolist()]
        centres, sizes = centres.means(group, len(kept), sizes), np.bincount(group, sizes)
    return members[0]
