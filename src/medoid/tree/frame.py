"""A snapshot's frame: the space that all leaves encode their demand in, and the cells that they route by.

It is fitted to a sample, by a contest. Four times as many rows as there are cells start as centres. In each
of two rounds the rows *vote* for their nearest, the centres that would be missed least give their rows to a
neighbour, and the others move to their rows. So the cells lie where a job's picks will, which plain k-means
does not give, and any part of the sample can vote by itself. Any run of the cells' numbers is compact.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from medoid.greedy.cells import Search, near, suit_cells
from medoid.kernels.axes import REGRET, Trial, main_axes, narrowed
from medoid.kernels.codes import Codes, Space, embed, total
from medoid.kernels.search import nearest, top
from medoid.kernels.sketches import sketch_bytes
from medoid.tree.tuning import TUNING

_NEIGHBOURS = 8
_AXES_ROWS = 8192
_LEAST_LOOSE, _LOOSE_REGRET = 128, 0.25
_CENTRE_PAIRS = 2048  # for each centre, in a search among centres
_FLAT_STAKE = (
    0.2  # of the mean, for every row. Without it tight crowds get few cells, and overload their mergers
)
_SEEDS, _FINALISTS = 4, 2  # for each cell
_SEARCHED, _LEAST_PAIRS = 0.25, 2048  # of the centres, for each row


def cell_count(rows: int, dim: int) -> int:
    """A power of two, so that a growing collection seldom needs another frame."""
    wanted = min(math.isqrt(4 * rows), TUNING.most_cells, TUNING.whole_numbers // dim // TUNING.rows_per_cell)
    return 1 << max(min(wanted, rows // 32), 1).bit_length() - 1


def sample_size(rows: int, dim: int) -> int:
    return cell_count(rows, dim) * TUNING.rows_per_cell


def pairs_for(cells: int) -> float:
    """The distances that a row takes in both rounds."""
    return sum(_pairs(cells * times) for times in (_SEEDS, _FINALISTS))


def _pairs(centres: float) -> float:
    return min(max(centres * _SEARCHED, _LEAST_PAIRS), centres)


def fit_frame(sample: np.ndarray, cells: int, threads: int) -> pa.Table:
    """All the steps, with the sample in one part."""
    first = seeds(sample, cells, threads)
    second = finalists(first, [votes(first, sample, threads)], cells, threads)
    return winners(second, [votes(second, sample, threads)], cells, threads)


def seeds(sample: np.ndarray, cells: int, threads: int) -> pa.Table:
    """A row for each view. Objectives see directions or the vectors as stored, and one does if they agree."""
    lengths_differ = np.abs(embed(sample[:4096], True) - embed(sample[:4096], False)).max(initial=0) > 0.01

    def in_view(unit: bool) -> Frame:
        space = Space.around(sample, unit)
        codes = space.encode(sample[: max(_SEEDS * cells, _AXES_ROWS)], threads)
        axes = _axes_for(codes, threads)
        return Frame(space, axes, narrowed(codes[: _SEEDS * cells], axes, threads), np.empty(0, np.int64))

    return _table([in_view(unit) for unit in (True, False)[: (1 + lengths_differ) * (len(sample) > 0)]])


def _axes_for(codes: Codes, threads: int) -> Codes:
    """Long rows may be routed on axes that only do for a sketch."""
    main, trial = main_axes(codes, threads), Trial(codes[1::2], codes[::2], threads)
    axes = trial.enough(main, REGRET)
    is_wide = len(main) and sketch_bytes(codes.values.shape[1]) and not 0 < len(axes) <= _LEAST_LOOSE
    if is_wide and suit_cells(codes, threads):
        return trial.enough(main, _LOOSE_REGRET, _LEAST_LOOSE) or axes
    return axes


def votes(frames: pa.Table, sample: np.ndarray, threads: int) -> pa.Table:
    """For each centre that any rows choose: its number, their count, squared lengths, stakes and mean."""

    def in_view(frame: Frame) -> list[np.ndarray]:
        rows = frame.placed(frame.space.encode(sample, threads), threads)
        search = Search.of(rows, frame.centres, len(rows) * _pairs(len(frame.centres)), threads)
        (cell, _), (distance, second) = (each.T for each in search.top(frame.centres, 2))
        lost = np.flatnonzero(cell < 0)
        cell[lost], distance[lost] = nearest(rows[lost], frame.centres, threads)
        stake = np.where(np.isfinite(second), second - distance, 0)
        sums = np.stack([np.bincount(cell, each) for each in (None, rows.norm, stake)])
        chosen = np.flatnonzero(sums[0]).astype(np.int32)
        return [
            chosen,
            sums.T[chosen].astype(np.float32),
            *rows.means(cell, sums.shape[1], None, threads).arrays,
        ]

    return _packed([in_view(frame) for frame in _views(frames)])


def finalists(frames: pa.Table, cast: Sequence[pa.Table], cells: int, threads: int) -> pa.Table:
    return _table(list(_elected(frames, cast, _FINALISTS * cells, threads)))


def winners(frames: pa.Table, cast: Sequence[pa.Table], cells: int, threads: int) -> pa.Table:
    def in_order(frame: Frame) -> Frame:
        order = np.array(_joined(frame.centres, frame.counts, threads))
        return Frame(frame.space, frame.axes, frame.centres[order], frame.counts[order])

    return _table(list(map(in_order, _elected(frames, cast, cells, threads))))


@dataclass(frozen=True)
class Frame:
    space: Space
    axes: Codes
    """As many main ones as routing needs, if those are far fewer than all."""
    centres: Codes
    """On the axes, if there are any."""
    counts: np.ndarray
    """The sampled rows in each cell."""

    @staticmethod
    def of(table: pa.Table, unit: bool) -> "Frame":
        arrays = _arrays(table, 0 if unit else len(table) - 1)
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


def _views(table: pa.Table) -> list[Frame]:
    return [Frame.of(table, unit) for unit in (True, False)[: len(table)]]


def _table(views: Sequence[Frame]) -> pa.Table:
    return _packed(
        [[each.space.centre, each.counts, *each.axes.arrays, *each.centres.arrays] for each in views]
    )


def _packed(views: Sequence[Sequence[np.ndarray | None]]) -> pa.Table:
    rows = [[np.asarray(each).tobytes() for each in arrays] for arrays in views]
    units = pa.array([True, False][: len(views)], pa.bool_())
    return pa.table({"unit": units, "arrays": pa.array(rows, pa.list_(pa.binary()))})


def _arrays(table: pa.Table, view: int) -> list[pa.Buffer]:
    return [each.as_buffer() for each in table["arrays"][view]]


def _elected(frames: pa.Table, cast: Sequence[pa.Table], places: int, threads: int) -> Iterator[Frame]:
    """With the centres whose rows have most at stake: what their second choice would cost them."""
    for view, frame in enumerate(_views(frames)):
        arrays = [_arrays(each, view) for each in cast]
        chosen = np.concatenate([np.frombuffer(each[0], np.int32) for each in arrays])
        sums = np.concatenate([np.frombuffer(each[1], np.float32) for each in arrays])
        means = Codes.concatenate([_codes(*each[2:]) for each in arrays])
        cell, (rows, norms, stake) = (np.bincount(chosen) > 0).cumsum()[chosen] - 1, sums.reshape(-1, 3).T
        centres = _centres(means, cell, rows, norms, threads)
        stakes = np.bincount(cell, stake + rows * np.float32(_FLAT_STAKE * total(stake) / total(rows)))
        kept, dropped = np.split(np.argsort(-stakes, kind="stable"), [places])
        heir = np.empty(len(centres), np.int32)
        heir[kept] = np.arange(len(kept))
        heir[dropped] = near(centres[dropped], centres[kept], len(dropped) * _CENTRE_PAIRS, threads)[0]
        # Where lengths vary, short rows do lie near the middle, and a long row's best pick is a shorter one.
        centres = _centres(means, heir[cell], rows, norms if frame.space.unit else None, threads)
        yield Frame(frame.space, frame.axes, centres, np.bincount(heir[cell], rows).astype(np.int64))


def _centres(
    means: Codes, cell: np.ndarray, rows: np.ndarray, norms: np.ndarray | None, threads: int
) -> Codes:
    """Each as far out as its rows lie. A mean of far-flung rows would draw all that have no good cell."""
    counts = np.bincount(cell, rows)
    centres = means.means(cell, len(counts), rows, threads)
    if norms is None:
        return centres
    square = (np.bincount(cell, norms) / counts / np.maximum(centres.norm, 1e-30)).astype(np.float32)
    return Codes(centres.values, centres.scale * np.sqrt(square), centres.norm * square)


def _joined(centres: Codes, sizes: np.ndarray, threads: int) -> list[int]:
    """The cells, as Ward's clustering lays them out. Each round joins the cheapest pairs."""
    members = [[cell] for cell in range(len(centres))]
    while len(members) > 1:
        other, distance = top(centres, centres, min(_NEIGHBOURS, len(members)), threads)
        cost = distance * (sizes[:, None] * sizes[other] / (sizes[:, None] + sizes[other]))
        cheapest = np.argsort(cost, axis=None, kind="stable")
        partner, joins = list(range(len(members))), len(members) // 3 + 1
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
