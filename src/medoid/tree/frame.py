"""A snapshot's frame: the space that all leaves encode their demand in, and the cells that they route by.

It is fitted to the rows with the lowest hashes. Cells are numbered so that any run of them is compact.
"""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from medoid.greedy.cells import near, recentred
from medoid.greedy.demand import Demand
from medoid.greedy.shortlist import Effort, shortlist, stand_ins
from medoid.kernels.codes import Codes, Space, embed
from medoid.kernels.objectives import Rbf
from medoid.kernels.search import top
from medoid.rows.schema import from_matrix, to_matrix
from medoid.tree.tuning import TUNING

_ROUNDS = 3
_NEIGHBOURS = 8
_PAIRS = 2048  # for each row, in each search


def cell_count(rows: int, dim: int) -> int:
    """A power of two, so that a growing collection seldom needs another frame."""
    least, most = TUNING.cells
    wanted = min(
        max(rows // TUNING.points_per_cell, least), most, TUNING.whole_numbers // dim // TUNING.rows_per_cell
    )
    return 1 << max(min(wanted, rows // 32), 1).bit_length() - 1


def sample_size(rows: int, dim: int) -> int:
    return cell_count(rows, dim) * TUNING.rows_per_cell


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
    lengths_differ = np.abs(embed(sample[:4096], True) - embed(sample[:4096], False)).max() > 0.01
    views = (True, False) if lengths_differ else (True,)
    fits = [_fit(sample, unit, cells, threads) for unit in views]
    centres, counts = map(np.concatenate, zip(*fits, strict=True))
    unit = np.repeat(views, [len(each) for each, _ in fits])
    return pa.table({"unit": unit, "centre": from_matrix(centres), "rows": counts})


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
    # Greedy's picks lie where a job's picks will, so more rows share a cell with theirs than under plain k-means.
    few = codes[: len(codes) // 2 + 1]
    effort = Effort(len(few) * _PAIRS, 0, threads)
    stand, left = stand_ins(few, Demand.of(gentle, few).paired(0), cells // 8 + 1, len(few), effort)
    centres = few[np.union1d(stand, shortlist(few, left, cells, max(cells - len(stand), 1), effort))[:cells]]
    for _ in range(_ROUNDS):
        centres = recentred(codes, *near(codes, centres, len(codes) * _PAIRS, threads), threads)
    counts = np.bincount(near(codes, centres, len(codes) * _PAIRS, threads)[0], minlength=len(centres))
    order = _joined(centres, np.maximum(counts, 1), threads)
    return space.decode(centres)[order], counts[order]


def _joined(centres: Codes, sizes: np.ndarray, threads: int) -> list[int]:
    """The cells, in the order in which Ward's clustering lays them out. Each round joins the cheapest pairs."""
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
