"""A few picks for each of many groups, in one native call. A search of its own for each would cost more than
the rest of the job, and its Python would keep the other threads waiting.
"""

from dataclasses import dataclass

import numpy as np

from medoid.kernels._native import _loops, loops
from medoid.kernels.codes import Space
from medoid.kernels.exact import native_form
from medoid.kernels.objectives import Objective, Rbf
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING

_MOST_PICKS = 64  # the search's time grows with the square of k
_TINY_ROWS = 1024  # plain greedy is then as quick as the search
_TINY_SHARP_ROWS = 2048  # under a threshold there is no search, as the best picks need not lie near centres
_FLOAT_WORK = 1 << 27  # pairs times dimensions
_TOLERANCE = 0.05  # of the loss that is left: what rounding to int8 may hide


def suits(objective: Objective, rows: np.ndarray, k: np.ndarray, has_target: bool) -> np.ndarray:
    """Marks the groups to try. For a target, plain greedy may lose to the candidates nearest to it."""
    return np.where(rows <= _tiny(objective), not has_target, (k <= _MOST_PICKS) & objective.smooth)


def seconds(rows: np.ndarray, k: np.ndarray, dim: int) -> np.ndarray:
    """For each group, on one core."""
    searched = rows * (2e-7 + 2e-8 * k) + np.minimum(rows, 32_768) * (5e-7 + 2.5e-7 * k)
    return np.where(rows <= _TINY_ROWS, rows * rows * 5e-9, searched) * (0.5 + dim / 64)


@dataclass(frozen=True)
class Groups:
    vectors: np.ndarray
    weight: np.ndarray
    loss: np.ndarray
    """Of each vector, before any pick."""
    order: np.ndarray
    """Rows of those arrays, group after group. Each group's candidates come first."""
    sizes: np.ndarray
    candidates: np.ndarray
    k: np.ndarray

    def only(self, marks: np.ndarray) -> "Groups":
        order = self.order[marks.repeat(self.sizes)]
        counts = self.sizes[marks], self.candidates[marks], self.k[marks]
        return Groups(self.vectors, self.weight, self.loss, order, *counts)


def picks(problem: Problem, groups: Groups, has_target: bool) -> np.ndarray:
    """Each group's k rows in turn, best first. They are all -1 if the group needs a search of its own."""
    objective, sizes = problem.objective, groups.sizes
    found, is_open = np.full(groups.k.sum(), -1), suits(objective, sizes, groups.k, has_target)
    is_large = (sizes > _TINY_ROWS) | (sizes * sizes * groups.vectors.shape[1] > _FLOAT_WORK)
    if (marks := is_open & is_large & objective.smooth).any():
        space = Space.around(groups.vectors, objective.unit)
        found[marks.repeat(groups.k)], is_open[marks] = _in_space(problem, groups.only(marks), space)
    if is_open.any():
        space = Space(objective.unit, None)
        found[is_open.repeat(groups.k)], _ = _in_space(problem, groups.only(is_open), space)
    return found


def _in_space(problem: Problem, groups: Groups, space: Space) -> tuple[np.ndarray, np.ndarray]:
    """The picks, and a mark on each group for which the space is too coarse."""
    objective, order = problem.objective, groups.order
    row_start, pick_start = (np.append(0, counts.cumsum()) for counts in (groups.sizes, groups.k))
    codes, loss = space.encode(groups.vectors.take(order, axis=0), problem.threads), groups.loss[order]
    weight = np.where(loss > 0, groups.weight[order], 0)
    # Each group has a unit of its own, so that none falls out of float32's range.
    exponent = np.frexp(np.maximum.reduceat(weight, row_start[:-1]))[1]
    weight = np.ldexp(weight, -exponent.repeat(groups.sizes)).astype(np.float32)
    parameter = min(max(objective.gamma, 1e-37), 1e38) if isinstance(objective, Rbf) else objective.reach
    found, left = np.empty(pick_start[-1], np.int64), np.empty(len(groups.k))
    loops(_loops.portable).few_picks(
        *(*codes.arrays, weight, loss, row_start, groups.candidates, pick_start),
        *(native_form(objective)[0], parameter, _tiny(objective), TUNING.rows_per_hub * TUNING.safe_share),
        *(problem.salt(1) / 2**24, found, left, problem.threads),
    )
    # Rounding moves a point by a twelfth of a squared step along each axis.
    blur = np.minimum(objective.loss(codes.scale**2 * np.float32(codes.values.shape[1] / 6)), loss)
    hidden = np.bincount(np.arange(len(left)).repeat(groups.sizes), weight * blur)
    return np.where(found < 0, -1, order[found]), hidden > _TOLERANCE * left


def _tiny(objective: Objective) -> int:
    return _TINY_ROWS if objective.smooth else _TINY_SHARP_ROWS
