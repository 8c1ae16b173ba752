"""How an objective scores a group of points."""

from dataclasses import dataclass

import numpy as np

from medoid.selection.objectives import Objective
from medoid.selection.tree.batch import Groups

_WIDTH = 0.22  # of a typical group's radius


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
