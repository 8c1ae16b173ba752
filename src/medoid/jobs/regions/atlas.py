"""The map of regions, by k-means on a sample. A row lives in the nearest region, and visits the next few."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from medoid.jobs.parts import Parts
from medoid.jobs.regions.numbering import by_bucket
from medoid.kernels import search
from medoid.kernels.codes import Codes, Space, embed, group_sums
from medoid.rows.schema import VECTOR, from_matrix, to_matrix

SLOT = "$slot"
"""Twice the number of the shard that a row is sent to, plus one if it only visits."""
STOPS = "$stops"
"""A label for each task that a row is sent to, in a list of VISITS. Spare places repeat the first."""
VISITS = 4  # regions for a row, its own included
_DEVIATIONS = 2.5
_MOST_STEPS = 6
_CELL, _CELLS_TRIED = 64, 16
_OVERFULL = 16  # times the mean load
_LEAST_LOAD, _MOST_LOAD = 50_000, 800_000


def sample_size(regions: int) -> int:
    return regions * min(max(2**17 // regions, 24), 256)


@dataclass(frozen=True)
class Atlas:
    centres: np.ndarray
    shards: np.ndarray
    """For each region, into how many it is split at random: more than one only if it is overfull."""
    task: np.ndarray
    """For each shard. It never falls."""
    loads: np.ndarray
    """About how many rows will arrive at each task."""

    def parts(self) -> Parts:
        regions = pa.table({VECTOR: from_matrix(self.centres), "shards": self.shards})
        shards, tasks = pa.table({"task": self.task}), pa.table({"load": self.loads})
        return {"regions": regions, "shards": shards, "tasks": tasks}

    @staticmethod
    def of(parts: Parts) -> "Atlas":
        regions, task, loads = parts["regions"], parts["shards"]["task"].to_numpy(), parts["tasks"]["load"]
        return Atlas(to_matrix(regions[VECTOR]), regions["shards"].to_numpy(), task, loads.to_numpy())

    @staticmethod
    def of_one_region(dim: int, points: int) -> "Atlas":
        return Atlas(np.ones((1, dim), np.float32), *np.array([[1], [0], [points]]))

    def homes(self, rows: pa.Table, threads: int) -> np.ndarray:
        _, region, is_visit = _destinations(to_matrix(rows[VECTOR]), self.centres, 0, threads)
        return region[~is_visit]

    def all_shards_at_home(self, vectors: np.ndarray, threads: int) -> tuple[np.ndarray, np.ndarray]:
        """A row and a shard, for each shard of each row's own region."""
        row, region, _ = _destinations(vectors, self.centres, 0, threads, 1)
        ends = self.shards.cumsum()[region]
        return row.repeat(self.shards[region]), search.places_of_runs(ends - self.shards[region], ends)

    def visited(
        self, vectors: np.ndarray, lots: np.ndarray, reach: float, most: int, threads: int
    ) -> tuple[np.ndarray, np.ndarray]:
        """A row and a shard, for each of the `most` regions in which a row may have a copy."""
        row, region, _ = _destinations(vectors, self.centres, reach, threads, most)
        return row, self._shard(region, lots[row])

    def _shard(self, region: np.ndarray, lots: np.ndarray) -> np.ndarray:
        return (self.shards.cumsum() - self.shards)[region] + lots.view(np.int64) % self.shards[region]

    def send(
        self, rows: pa.Table, lots: np.ndarray, reach: float, threads: int, labels: np.ndarray | None = None
    ) -> tuple[pa.Table, np.ndarray]:
        """A copy of each row for each of its regions, by task, and where each task's start.

        With a label for each task, the copies have STOPS.
        """
        row, region, is_visit = _destinations(to_matrix(rows[VECTOR]), self.centres, reach, threads)
        shard = self._shard(region, lots[row])
        order, offsets = by_bucket(self.task[shard], int(self.task[-1]) + 1)
        slots = pa.array((2 * shard + is_visit)[order], pa.int32())
        if labels is not None:
            label = labels.astype(np.int32)[self.task[shard]]
            stops = label[~is_visit].repeat(VISITS)
            stops[VISITS * row + np.arange(len(row)) - np.flatnonzero(~is_visit)[row]] = label
            rows = rows.append_column(STOPS, pa.FixedSizeListArray.from_arrays(stops, VISITS))
        return rows.take(row[order]).append_column(SLOT, slots), offsets


def draw(sample: np.ndarray, regions: int, points: float, reach: float, threads: int) -> Atlas:
    """For so many points. Regions with neighbouring numbers lie near each other."""
    # Rows that placed the centres lie nearer to them than others do, so the loads are measured on others.
    trial, fitted = np.split(sample, [len(sample) // 3])
    if regions < 2 or not len(trial):
        return Atlas.of_one_region(sample.shape[1], math.ceil(points))
    centres = _fit(fitted, regions, threads)
    centres = centres[_by_halves(Space.around(centres, True).encode(centres), 4 + len(centres) // 8_192)]
    _, region, _ = _destinations(trial, centres, reach, threads)
    loads = (np.bincount(region, minlength=len(centres)) + 1) * math.ceil(points) // len(trial)
    shards = 1 + loads // min(_OVERFULL * VISITS * math.ceil(points / regions), _MOST_LOAD)
    loads = np.repeat(loads // shards, shards)
    # Every task pulls from every partition, so a large job has larger tasks.
    wanted = min(max(int(points) // 512, _LEAST_LOAD), _MOST_LOAD // 2)
    _, task = np.unique((loads.cumsum() - loads // 2) // wanted, return_inverse=True)
    return Atlas(centres, shards, task, np.bincount(task, loads).astype(np.int64))


def arrivals(rows: pa.Table) -> Iterator[tuple[np.ndarray, np.ndarray]]:
    """For each shard that has rows of its own: their places, and those of its visitors."""
    slots = rows[SLOT].to_numpy()
    order, offsets = by_bucket(slots.astype(np.int64), int(slots.max(initial=0)) + 2)
    for shard in np.flatnonzero(np.diff(offsets)[::2]):
        start, middle, end = offsets[2 * shard : 2 * shard + 3]
        yield order[start:middle], order[middle:end]


def most_at_home(rows: pa.Table) -> int:
    """In any one shard."""
    return int(np.bincount(rows[SLOT].to_numpy())[::2].max(initial=0))


def _fit(sample: np.ndarray, regions: int, threads: int) -> np.ndarray:
    """Centres of length 1: a short one would be the second nearest to nearly every row."""
    space = Space.around(sample, True)
    codes, centres = space.encode(sample, threads), embed(sample[:regions], True)
    for _ in range(_MOST_STEPS):
        sites = space.encode(centres, threads)
        region, _ = search.nearest(codes, sites, threads, _near_cells(codes, sites, threads))
        sums, _ = group_sums(sample, True, region, len(centres), None, threads)
        centres = embed(sums[np.unique(region)], True)
    return centres


def _near_cells(points: Codes, centres: Codes, threads: int) -> search.Probes | None:
    """Among very many centres, a step of k-means tries only those in each point's nearest cells."""
    if (cells := len(centres) // _CELL) < 4 * _CELLS_TRIED:
        return None
    cell, _ = search.nearest(centres, centres[:cells], threads)
    cell = np.unique(search.nearest(centres, centres.means(cell, cells), threads)[0], return_inverse=True)[1]
    means = centres.means(cell, cells)
    visited, _ = search.top(points, means, min(_CELLS_TRIED, len(means)), threads)
    visitor = np.arange(len(points), dtype=np.int32).repeat(visited.shape[1])
    return search.Probes(len(means), cell, visited.ravel(), visitor)


def _by_halves(codes: Codes, least: int) -> np.ndarray:
    """An order in which each half, each quarter and so on, down to runs of `least`, lies close together."""
    order, half = np.arange(len(codes)), len(codes) // 2
    if len(codes) < least:
        return order
    for _ in range(min(len(codes).bit_length(), _MOST_STEPS)):
        first, second = search.distances(codes, codes[order].means(np.arange(len(codes)) >= half, 2)).T
        order = np.argsort(first - second, kind="stable")
    return np.concatenate([some[_by_halves(codes[some], least)] for some in np.split(order, [half])])


def _destinations(
    vectors: np.ndarray, centres: np.ndarray, reach: float, threads: int, most: int = VISITS
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """The row and the region of each, and whether it is a visit.

    A row visits only where a neighbour at the distance `reach`, in a random direction, might live.
    """
    if len(centres) == 1:
        return np.arange(len(vectors)), np.zeros(len(vectors), np.int32), np.zeros(len(vectors), bool)
    space = Space.around(centres, True)
    codes = space.encode(vectors, threads)
    region, distance = search.top(codes, space.encode(centres, threads), min(most, len(centres)), threads)
    # Embeddings vary in far fewer directions than they have.
    margin = 2 * _DEVIATIONS / math.sqrt(min(vectors.shape[1], 64)) * reach * np.sqrt(distance.clip(0))
    row, rank = np.nonzero(distance - distance[:, :1] <= margin)
    return row, region[row, rank], rank > 0
