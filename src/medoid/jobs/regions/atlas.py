"""The map of regions, by k-means on a sample. A row lives in the nearest region, and visits the next few."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from medoid.jobs.parts import Parts
from medoid.jobs.regions.numbering import by_bucket
from medoid.kernels import search
from medoid.kernels.codes import Space, embed, group_sums
from medoid.rows.schema import VECTOR, from_matrix, to_matrix

SLOT = "$slot"
"""Twice the number of the shard that a row is sent to, plus one if it only visits."""
VISITS = 4  # regions for a row, its own included
_DEVIATIONS = 2.5
_MOST_STEPS = 6
_FITTING = 10**14  # multiplications, after the first two steps
_OVERFULL = 16  # times the mean load
_MOST_LOAD = 800_000


def sample_size(regions: int) -> int:
    return regions * min(max(2**17 // regions, 24), 256)


@dataclass(frozen=True)
class Atlas:
    centres: np.ndarray
    shards: np.ndarray
    """For each region, into how many it is split at random: more than one only if it is overfull."""
    task: np.ndarray
    """For each shard. It never falls."""

    def parts(self) -> Parts:
        regions = pa.table({VECTOR: from_matrix(self.centres), "shards": self.shards})
        return {"regions": regions, "shards": pa.table({"task": self.task})}

    @staticmethod
    def of(parts: Parts) -> "Atlas":
        regions, task = parts["regions"], parts["shards"]["task"]
        return Atlas(to_matrix(regions[VECTOR]), regions["shards"].to_numpy(), task.to_numpy())

    def send(
        self, rows: pa.Table, lots: np.ndarray, reach: float, threads: int
    ) -> tuple[pa.Table, np.ndarray]:
        """A copy of each row for each of its regions, by task, and where each task's start."""
        row, region, is_visit = _destinations(to_matrix(rows[VECTOR]), self.centres, reach, threads)
        shard = (self.shards.cumsum() - self.shards)[region] + lots.view(np.int64)[row] % self.shards[region]
        order, offsets = by_bucket(self.task[shard], int(self.task[-1]) + 1)
        slots = pa.array((2 * shard + is_visit)[order], pa.int32())
        return rows.take(row[order]).append_column(SLOT, slots), offsets


def draw(
    sample: np.ndarray, regions: int, points: float, reach: float, threads: int
) -> tuple[Atlas, list[int]]:
    """For so many points. The list has about how many rows will arrive at each task."""
    # Rows that placed the centres lie nearer to them than others do, so the loads are measured on others.
    trial, fitted = np.split(sample, [len(sample) // 3])
    if regions < 2 or not len(trial):
        alone = Atlas(np.ones((1, sample.shape[1]), np.float32), np.ones(1, np.int64), np.zeros(1, np.int64))
        return alone, [math.ceil(points)]
    centres = _fit(fitted, regions, threads)
    _, region, _ = _destinations(trial, centres, reach, threads)
    loads = (np.bincount(region, minlength=len(centres)) + 1) * math.ceil(points) // len(trial)
    shards = 1 + loads // min(_OVERFULL * VISITS * math.ceil(points / regions), _MOST_LOAD)
    loads = np.repeat(loads // shards, shards)
    # Every task pulls from every partition, so a large job has larger tasks.
    wanted = min(max(int(points) // 512, 50_000), _MOST_LOAD // 2)
    _, task = np.unique((loads.cumsum() - loads // 2) // wanted, return_inverse=True)
    return Atlas(centres, shards, task), np.bincount(task, loads).astype(np.int64).tolist()


def arrivals(rows: pa.Table) -> Iterator[tuple[np.ndarray, np.ndarray]]:
    """For each shard that has rows of its own: their places, and those of its visitors."""
    slots = rows[SLOT].to_numpy()
    order = np.argsort(slots, kind="stable")
    slots = slots[order]
    for slot in np.unique(slots[slots % 2 == 0]):
        start, middle, end = slots.searchsorted([slot, slot + 1, slot + 2])
        yield order[start:middle], order[middle:end]


def _fit(sample: np.ndarray, regions: int, threads: int) -> np.ndarray:
    """Centres of length 1: a short one would be the second nearest to nearly every row."""
    space = Space.around(sample, True)
    codes, centres = space.encode(sample, threads), embed(sample[:regions], True)
    for _ in range(min(2 + _FITTING // (sample.size * regions), _MOST_STEPS)):
        region, _ = search.nearest(codes, space.encode(centres, threads), threads)
        sums, _ = group_sums(sample, True, region, len(centres), None, threads)
        centres = embed(sums[np.unique(region)], True)
    return centres


def _destinations(
    vectors: np.ndarray, centres: np.ndarray, reach: float, threads: int
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """The row and the region of each, and whether it is a visit.

    A row visits only where a neighbour at the distance `reach`, in a random direction, might live.
    """
    if len(centres) == 1:
        return np.arange(len(vectors)), np.zeros(len(vectors), np.int32), np.zeros(len(vectors), bool)
    space = Space.around(centres, True)
    codes = space.encode(vectors, threads)
    region, distance = search.top(codes, space.encode(centres, threads), min(VISITS, len(centres)), threads)
    # Embeddings vary in far fewer directions than they have.
    margin = 2 * _DEVIATIONS / math.sqrt(min(vectors.shape[1], 64)) * reach * np.sqrt(distance.clip(0))
    row, rank = np.nonzero(distance - distance[:, :1] <= margin)
    return row, region[row, rank], rank > 0
