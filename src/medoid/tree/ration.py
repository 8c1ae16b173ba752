"""Fits a leaf's sample into its part of the mergers' memory, when a search for hubs calls for more.

The rows that go to a merger with too little room are thinned. That adds noise but no bias, and costs nothing
while a hub keeps enough rows to stand out. Past that, rows also visit fewer regions if more of them then meet
their hub. The plan refuses a job in which too few would.
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from medoid.greedy.demand import Urn
from medoid.kernels.codes import spread, total
from medoid.tree.leaf import Coreset
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING

Route = Callable[[Coreset], tuple[np.ndarray, ...]]
"""Gives the merger and the row of each visit."""

_TRIAL_ROWS = 16_384
_FILL = 0.9  # a draw meets its counts only on average
_STEPS = 8


def rationed(problem: Problem, core: Coreset, room: int, leaves: int, route: Route) -> tuple[Coreset, float]:
    """A core-set that sends no merger more than `room` rows, and the share of a hub's rows that meet it."""
    sample, evidence = core.sample, core.evidence
    if len(sample) <= room:
        return core, evidence.recall
    needed = min(TUNING.least_rows_per_hub / (evidence.hub * len(sample) * leaves), 1)
    trial, met = sample[spread(np.arange(len(sample)), _TRIAL_ROWS)], 0.0
    for step in range(_STEPS):
        tried = replace(evidence, recall=TUNING.recall * (_STEPS - step) / _STEPS)
        if tried.recall <= met:
            break
        kept = _kept(replace(core, sample=trial, evidence=tried), room * len(trial) / len(sample), route)
        if (meeting := tried.recall * (total(np.minimum(kept / needed, 1)) / len(trial))) > met:
            core, met = replace(core, evidence=tried), float(meeting)
    kept = _kept(core, room, route)
    rows, times = Urn(kept).draw(max(int(total(kept)), 1), problem.salt(10))
    sample = sample[rows]
    sample.rows["weight"] *= times
    return replace(core, sample=sample), met


def _kept(core: Coreset, room: float, route: Route) -> np.ndarray:
    """For each row, the share of such rows that all the mergers which it visits can take."""
    merger, row, *_ = route(core)
    kept = np.ones(len(core.sample))
    np.minimum.at(kept, row, _FILL * room / np.bincount(merger)[merger])
    return kept
