"""Instances whose best subset is known. They stream to any size, like all generated data.

    data = plant("hub-100", k=200, partitions=1000)
    result = medoid.select(data[:], k=data.k, **data.objective)
    result.value / data.optimum

tight-H    k clusters of H points among noise; any member covers its cluster
zipf-H     tight clusters of H * sqrt(k / rank) points, so some 100 k smaller ones follow the best k
hub-H      k stars of H points among noise; only the hub covers its star
hollow-H   hub-H, and 4 k decoy stars without a hub
topics-A   each source has A points in each of k shared topics, and 2 A in each of k topics of its own
axes-A     topics-A on the signed axes with no noise, for the cosine objective; k * (sources + 1) <= 128

The groups lie far apart, so single-machine greedy finds the optimum. `optimum` counts planted points only:
a hub also covers a stray point with a chance of about 4e-11, so a few hundred in all at 200M x 50,000.
"""

import numpy as np

from bench.generators.stream import Stream, unit

DIM, POINTS_PER_PICK = 64, 4
FAMILIES = (
    *("tight-20", "tight-100", "tight-400", "tight-2000", "zipf-200"),
    *("hub-13", "hub-20", "hub-100", "hub-128", "hub-400", "hub-2000", "hollow-400", "topics-1"),
)


class Planted(Stream):
    k: int
    objective: dict  # the request's objective and threshold
    optimum: int
    optimal_ids: np.ndarray

    def centres(self, groups: np.ndarray) -> np.ndarray:
        return self.direction("centre", groups)

    def around(self, groups: np.ndarray, ids: np.ndarray, cosine: np.ndarray | float) -> np.ndarray:
        """Random unit vectors with the given cosine to their groups' centres."""
        centres, noise = self.centres(groups), self.normal("noise", ids)
        across = unit(noise - centres * (noise * centres).sum(1, keepdims=True))
        cosine = np.asarray(cosine, np.float32).reshape(-1, 1)
        return cosine * centres + np.sqrt(1 - cosine * cosine) * across


class Groups(Planted):
    """Groups in a row, largest first, then noise."""

    def __init__(self, kind: str, size: int, k: int, partitions: int, seed: int) -> None:
        super().__init__(POINTS_PER_PICK * k * partitions, DIM, seed)
        sizes = np.full(5 * k if kind == "hollow" else k, size)
        if kind == "zipf":
            sizes = (size * np.sqrt(k / np.arange(1, 200 * k))).astype(np.int64)
            sizes = sizes[(sizes > 0) & (sizes.cumsum() <= self.points)]
        if len(sizes) < k or sizes.sum() > self.points:
            raise ValueError(f"{kind}-{size} does not fit in {partitions} partitions")
        threshold, self.cosine = (0.9, 0.995) if kind in ("tight", "zipf") else (0.7, 0.71)
        self.ends = sizes.cumsum()
        self.k, self.objective = k, {"objective": "coverage", "threshold": threshold}
        self.optimum, self.optimal_ids = int(self.ends[k - 1]), self.ends[:k] - 1 - sizes[:k] // 2

    def make(self, ids: np.ndarray) -> np.ndarray:
        groups = np.searchsorted(self.ends, ids, "right")
        is_centre = self.optimal_ids.take(groups, mode="clip") == ids
        is_noise = groups == len(self.ends)
        cosine = np.where(is_centre | is_noise, 1, self.cosine)
        return self.around(np.where(is_noise, -1 - ids, groups), ids, cosine)


class Topics(Planted):
    """Sorted by source. A leaf that holds one source prefers its own topics, worthless overall."""

    def __init__(self, kind: str, size: int, k: int, sources: int, seed: int) -> None:
        self.k, self.size, self.on_axes = k, size, kind == "axes"
        if sources < 2 or (self.on_axes and k * (sources + 1) > 2 * DIM):
            raise ValueError(f"{kind}-{size} cannot have k = {k} with {sources} sources")
        self.per_source = k * size * (3 if self.on_axes else 4)
        super().__init__(self.per_source * sources, DIM, seed)
        self.objective = (
            {"objective": "cosine"} if self.on_axes else {"objective": "coverage", "threshold": 0.9}
        )
        self.optimum, self.optimal_ids = k * sources * size, np.arange(k) * size

    def attributes(self, ids: np.ndarray) -> dict[str, np.ndarray]:
        return {"source": ids // self.per_source}

    def make(self, ids: np.ndarray) -> np.ndarray:
        source, slot = ids // self.per_source, ids % self.per_source // self.size
        private = (source + 1) * self.k + (slot - self.k) // 2
        topics = np.select([slot < self.k, slot < 3 * self.k], [slot, private], -1 - ids)
        if self.on_axes:
            return np.vstack([np.eye(DIM), -np.eye(DIM)])[topics]
        return self.around(topics, ids, 0.995)


def plant(family: str, k: int, partitions: int = 1000, seed: int = 0) -> Planted:
    """An instance with 4 points for each pick in each partition (topics-A: 4 A; axes-A: 3 A)."""
    kind, size = family.split("-")
    layouts = dict.fromkeys(("tight", "zipf", "hub", "hollow"), Groups) | {"topics": Topics, "axes": Topics}
    return layouts[kind](kind, int(size), k, partitions, seed)
