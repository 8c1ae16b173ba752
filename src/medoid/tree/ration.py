"""Fits a leaf's sample into its part of the mergers' memory, when a search for hubs calls for more.

The rows that go to a merger with too little room are thinned. That adds noise but no bias, and costs nothing
while a hub keeps enough rows to stand out. Past that, a merger gets all the memory that a task may have. Past
that, rows visit fewer regions. The plan refuses a job in which too few would meet their hub.
"""

from collections.abc import Iterable
from dataclasses import replace

import numpy as np

from medoid.greedy.tuning import TUNING as GREEDY
from medoid.greedy.urn import Urn
from medoid.kernels.codes import total
from medoid.tree.coreset import Role
from medoid.tree.leaf import Coreset
from medoid.tree.problem import Problem

Visits = tuple[np.ndarray, np.ndarray, np.ndarray]
"""The merger, the sampled row and its role there, by merger."""

_FILL = 0.9  # a draw meets its counts only on average
_FOR_JUDGES = 0.02


def rationed(
    problem: Problem,
    core: Coreset,
    choices: Iterable[tuple[Visits, float]],
    rooms: tuple[int, int],
    leaves: int,
) -> tuple[Coreset, Visits, float]:
    """`choices` has ever fewer visits, each with the share of a hub's rows that meet it, against the first.

    A merger has room for the usual number of rows, or at most the second, from all the leaves. The last is
    the share of the rows that a hub needs which still meet it.
    """
    sample, best = core.sample, None
    most = _FILL * rooms[1] / leaves
    usual, is_judge = min(_FILL * rooms[0] / leaves, most), sample.rows["role"] == Role.JUDGE
    wanted = max(core.evidence.rows(GREEDY.rows_per_hub), 64 * problem.k) / leaves
    demand = max(int(np.count_nonzero(~is_judge)), 1)
    needed = min(wanted / demand, 1)
    for visits, recall in choices:
        merger, row, _ = visits
        if best is None and np.bincount(merger, minlength=1).max() <= usual:
            return core, visits, 1.0
        crowd, kept = np.bincount(kind := 2 * merger + is_judge[row])[kind], np.ones(len(sample))
        allowed = np.clip(needed * crowd, (1 - _FOR_JUDGES) * usual, (1 - _FOR_JUDGES) * most)
        np.minimum.at(kept, row, np.where(is_judge[row], _FOR_JUDGES * usual, allowed) / crowd)
        share = total(np.minimum(kept / needed, 1)[~is_judge]) / demand
        # A row that is thinned away is also lost to its own hub's count, so that hurts more.
        if best is None or recall * share * share > best[0]:
            best = recall * share * share, visits, kept
        if share == 1 or core.evidence.is_safe:
            break
    assert best is not None
    met, (merger, row, role), kept = best
    rows, times = Urn(kept).draw(max(int(total(kept)), 1), problem.salt(10))
    place = np.full(len(sample), -1)
    place[rows], sample = np.arange(len(rows)), sample[rows]
    sample.rows["weight"] *= times
    stays = place[row] >= 0
    visits = merger[stays], place[row[stays]], role[stays]
    return replace(core, sample=sample), visits, 1.0 if core.evidence.is_safe else met
