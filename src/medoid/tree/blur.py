"""Two ways to give a group, which is only a mean and a variance, back some of its points' spread."""

from dataclasses import dataclass

import numpy as np

from medoid.kernels.codes import embed, scramble
from medoid.kernels.objectives import Objective
from medoid.tree.batch import Batch, Groups
from medoid.tree.vectors import Vectors

_WIDTH = 0.22  # of a typical group's radius
_RADIUS_OF_COPIES = {16: 0.7, 8: 0.6, 4: 0.5, 2: 0.3}  # fewer copies are noisier, so they stay closer
_ROWS_PER_PICK, _LEAST_ROWS, _MOST_NUMBERS = 256, 1 << 14, 1 << 25
_DIRECTIONS = 4096


@dataclass(frozen=True)
class Ramp(Objective):
    """A step at `middle`, softened: a group whose mean distance is near the step lies partly on each side."""

    middle: float
    width: float
    unit = True

    @property
    def reach(self) -> float:
        return self.middle + self.width

    def loss(self, distance: np.ndarray) -> np.ndarray:
        return np.clip((distance - (self.middle - self.width)) * (0.5 / self.width), 0, 1)

    def distance_at(self, loss: np.ndarray) -> np.ndarray:
        return (loss > 0) * (loss * (2 * self.width) + (self.middle - self.width))


def blurred(objective: Objective, groups: Groups) -> Objective:
    """The objective to use on these groups."""
    if objective.smooth:
        return objective
    weight = groups.weight * (groups.variance < objective.reach)
    if not weight.any():
        return objective
    radius = float(np.sqrt((weight * groups.variance).cumsum()[-1] / weight.cumsum()[-1]))
    width = min(_WIDTH * radius, objective.reach / 2)
    return Ramp(objective.reach, width) if width > objective.reach / 256 else objective


def scattered(batch: Batch, unit: bool, k: int) -> Groups:
    """The batch's groups, each spread over a few points around its mean, as far as there is room.

    A whole group goes to one pick, while its points would divide between several. Greedy on bare means
    therefore favours picks at the groups' centres, and undervalues a second pick nearby.
    """
    groups, dim = batch.groups, batch.vectors.dim
    is_wide = groups.variance > 0
    count = int(is_wide.sum())
    room = min(max(_ROWS_PER_PICK * k, _LEAST_ROWS), _MOST_NUMBERS // max(dim, 64)) - (len(groups) - count)
    copies = next((copies for copies in _RADIUS_OF_COPIES if copies * count <= room), 1)
    if copies == 1 or not count:
        return groups
    wide, narrow = groups[np.flatnonzero(is_wide)], groups[np.flatnonzero(~is_wide)]
    radius, means = _RADIUS_OF_COPIES[copies], wide.mean.read()
    steps = _directions(batch.vectors, unit)[scramble(np.arange(copies // 2 * len(wide))) % _DIRECTIONS]
    steps = steps.reshape(-1, len(wide), dim)
    steps *= (radius * np.sqrt(wide.variance))[:, None]
    behind = means - steps
    ahead = np.add(means, steps, out=steps)
    return Groups(
        np.append(np.tile(wide.weight / copies, copies), narrow.weight),
        Vectors([*ahead, *behind, narrow.mean.read()]),
        np.append(np.tile(wide.variance * (1 - radius * radius), copies), narrow.variance),
    )


def _directions(vectors: Vectors, unit: bool) -> np.ndarray:
    """Unit vectors along which the data varies: from one pick to another."""
    rows = scramble(np.arange(2 * _DIRECTIONS), 1) % np.uint64(len(vectors))
    ends = embed(vectors.take(rows.astype(np.int64)), unit)
    steps = ends[::2].astype(np.float64) - ends[1::2]
    lengths = np.sqrt((steps * steps).sum(axis=1, keepdims=True))
    return (steps / np.where(lengths > 0, lengths, 1)).astype(np.float32)
