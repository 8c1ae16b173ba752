"""Routing by region, the default. A pick goes to its region's merger. A sampled row goes there too, and
visits the regions nearby, so that borders hide little of a pick's worth.
"""

import math
from collections.abc import Iterator

import numpy as np

from medoid.greedy.cells import enough, spokes
from medoid.greedy.evidence import Evidence
from medoid.kernels import search
from medoid.kernels.codes import Codes, scramble, spread, total
from medoid.tree.coreset import Role, Sample
from medoid.tree.frame import Frame
from medoid.tree.tuning import TUNING
from medoid.tree.wire import first_roles

Visits = tuple[np.ndarray, np.ndarray, np.ndarray]
"""The region, the sampled row and its role there, by region."""

_BLOCK = 16_384
_GAP = 0.7  # of a row's pull, halfway to another cell. In one cloud a tenth of the rows at most have less
_LEAST_APART = 16


class Router:
    def __init__(self, frame: Frame, regions: int, threads: int) -> None:
        self._frame, self._region = frame, frame.regions(regions)
        self._used, self._place = np.unique(self._region, return_inverse=True)
        self._threads = threads

    def home(self, placed: Codes) -> np.ndarray:
        return self._region[search.nearest(placed, self._frame.centres, self._threads)[0]]

    def margin(self, rows: Codes, evidence: Evidence, room: float) -> float:
        """How much further than its own a region may be from a row that visits it.

        That gives the usual number of visits, if there is `room` for so many a row. In a search for hubs
        most spokes must meet theirs, whatever that takes.
        """
        if len(rows) < 2:
            return 0.0
        trial = rows[spread(np.arange(len(rows)), TUNING.trial_rows)]
        visits = min(TUNING.visits, math.sqrt(len(self._used)) + 0.5, len(self._used), room)
        margin = float(np.sort(self._excess(trial), axis=None)[int(max(visits, 1) * len(trial)) - 1])
        if evidence.is_safe or evidence.is_beside_given:
            return margin
        hubs, ends = spokes(rows, evidence.radius)
        needs = self._excess(ends)[self._excess(hubs).argmin(axis=0), np.arange(len(ends))]
        # Under a threshold nothing further out than the hubs' radius counts.
        across = self._across_cells(self._placed(trial), evidence.radius)
        return float(max(margin * evidence.objective.smooth, enough(needs), enough(across)))

    def _across_cells(self, rows: Codes, radius: float) -> np.ndarray:
        """The margins that rows need to meet their like beyond a gap, in a cell within the radius.

        The same content from another source lies so, and no usual neighbour shows that. Nor can a leaf look
        for real pairs, as it seldom holds both rows of one.
        """
        centres, threads = self._frame.centres, self._threads
        cell, distance = search.nearest(rows, centres, threads)
        middle = rows.means(np.zeros(len(rows), np.int32), 1)
        to_rows, to_centres = (total(search.distances(each, middle)[:, 0]) for each in (rows, centres[cell]))
        # Centres lie further out than the means of their rows.
        shrink = np.float32((to_rows + to_centres - total(distance)) / (2 * to_centres or 1))
        is_near = search.distances(centres[cell], centres, threads) * (shrink * shrink) <= radius
        lots = scramble(np.arange(is_near.size)).reshape(is_near.shape) * is_near
        shift = shrink * (centres[lots.argmax(axis=1)].floats() - centres[cell].floats())
        ends, halfway = (rows.like(rows.floats() + part * shift) for part in (np.float32(1), np.float32(0.5)))

        def pull(points: Codes) -> np.ndarray:
            """Twice the largest inner product with a centre, about the middle."""
            sums = search.distances(points, middle) + search.distances(middle, centres)
            return (sums - search.distances(points, centres, threads)).max(axis=1)

        # Cells of one cloud have no gap between them, and usual neighbours cross their borders too.
        apart = np.flatnonzero(pull(halfway) < np.float32(_GAP) * pull(rows))
        if len(apart) < max(len(rows) // 5, _LEAST_APART):
            return np.empty(0)
        distance = search.group_distances(ends[apart], centres, self._place, threads)
        return distance[self._place[cell[apart]], np.arange(len(apart))] - distance.min(axis=0)

    def visits(
        self, placed: Codes, roles: np.ndarray, margin: float | np.ndarray, room: float
    ) -> Visits | None:
        """None if there are more than `room`. Each row may have its own margin."""
        found: list[Visits] = []
        for block in self._blocks(placed, roles, margin):
            found.append(block)
            if (room := room - len(block[0])) < 0:
                return None
        region, row, role = map(np.concatenate, zip(*found, strict=True))
        order = search.sort_by_cell(region, self._used[-1] + 1)
        return region[order], row[order], role[order]

    def visitors(self, sample: Sample, margin: float, first: int, stop: int) -> Sample:
        """The rows that visit a range of regions, once each, with their roles there."""
        codes, found = sample.moved_to(self._frame.space, self._threads).codes, []
        for region, row, role in self._blocks(self._placed(codes), sample.rows["role"], margin):
            here = np.flatnonzero((first <= region) & (region < stop))
            here = here[first_roles(row[here], role[here])]
            found.append((row[here], role[here]))
        rows, roles = map(np.concatenate, zip(*found, strict=True))
        sample = sample[rows]
        sample.rows["role"] = roles
        return sample

    def _blocks(self, placed: Codes, roles: np.ndarray, margin: float | np.ndarray) -> Iterator[Visits]:
        """The visits of some rows at a time, as there may be too many to hold."""
        # A margin that is met exactly counts, as where many regions tie.
        slack = np.where(roles == Role.JUDGE, np.float32(-np.inf), np.float32(margin * (1 + 2**-10)))
        for start in range(0, max(len(placed), 1), _BLOCK):
            part = slice(start, start + _BLOCK)
            home, place, row = search.near_groups(
                placed[part], self._frame.centres, self._place, 1, slack[part], self._threads
            )
            role = np.where(place == home[row], roles[part][row], np.uint8(Role.VISITOR))
            yield self._used[place], row + start, role

    def _excess(self, codes: Codes) -> np.ndarray:
        """For each region and row, how much further the region is than the row's own."""
        distance = search.group_distances(
            self._placed(codes), self._frame.centres, self._place, self._threads
        )
        return distance - distance.min(axis=0)

    def _placed(self, codes: Codes) -> Codes:
        return self._frame.placed(codes, self._threads)
