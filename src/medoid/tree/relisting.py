"""A list for a least gain. The k picks are good as a set, but those that stay may be a poor shorter list.

So if many would go, picks are chosen anew for the length that stays, and added to until none gains enough.
"""

import math
from collections.abc import Mapping
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.kernels.codes import total
from medoid.kernels.exact import cover
from medoid.tree import root
from medoid.tree.coreset import Candidates, Role, Sample
from medoid.tree.finalists import filled, ranked
from medoid.tree.problem import Problem
from medoid.tree.target import Target

NAME = "relisted"
_MOST_TURNS = 8
_MOST_NUMBERS = 1 << 25  # of a sample, once it is decoded
_NEARLY_ALL = 0.8  # of k: so long a list is as good as one that was made for its length
_ROWS_PER_GAIN = 16  # with fewer sampled rows, a list that is fitted to them only seems better
_SAME_VALUE, _SAME_LENGTH = 0.02, 0.05


def with_relisted(
    problem: Problem, sets: dict[str, Candidates], candidates: Candidates, rows: Target | Sample
) -> dict[str, Candidates]:
    """The ranked sets, and one more if the least gain calls for it. It is as long as they are."""
    first = next(iter(sets.values()))
    if not problem.least_gain or not len(rows) or not len(first):
        return sets
    rows = rows if isinstance(rows, Target) else _decoded(problem, rows)
    gains = _gains(problem, first, rows)
    stays = gains >= problem.least_gain
    if stays.sum() >= _NEARLY_ALL * len(first) or not gains[~stays].any():
        return sets
    head, count = first[np.arange(0)], int(stays.sum()) * 5 // 4 + 1
    for _ in range(_MOST_TURNS):
        given = head.vectors if problem.given is None else np.concatenate([problem.given, head.vectors])
        step = replace(problem, k=min(count, len(first) - len(head)), given=given if len(given) else None)
        opening, space = rows.opening(step, len(candidates))
        more = ranked(step, root.of_demand(step, candidates, opening, space), root.Judges(opening, space))
        is_new = ~pc.is_in(more.ids, head.ids).to_numpy(zero_copy_only=False)
        kept = more[np.flatnonzero(is_new & (_gains(step, more, rows) >= problem.least_gain))]
        head = Candidates.of(pa.concat_tables([head.to_table(), kept.to_table()]))
        if not len(kept) or len(head) == len(first):
            break
        count = len(head) // (2 if len(kept) == len(more) else 8) + 1
    return sets | {NAME: filled(head, first)}


def chosen(problem: Problem, picks: Candidates, candidates: Candidates, rows: Target | Sample) -> Candidates:
    """For a job that scores only one set: the `winner` on those rows."""
    if not problem.least_gain or not len(rows):
        return picks
    if isinstance(rows, Sample):
        rows = _decoded(problem, rows)
        if problem.least_gain * len(rows) < _ROWS_PER_GAIN * total(rows.weight):
            return picks
    if len(sets := with_relisted(problem, {"": picks}, candidates, rows)) == 1:
        return picks
    return sets[
        winner({name: _gains(problem, each, rows) for name, each in sets.items()}, problem.least_gain)
    ]


def winner(gains: Mapping[str, np.ndarray], least_gain: float) -> str:
    """The set that would win without the least gain, unless the relisted one is clearly the better list."""
    values = {name: math.fsum(each.tolist()) for name, each in gains.items()}
    usual = max(values, key=lambda name: (name != NAME, values[name]))  # the first, in a tie
    if NAME not in gains:
        return usual
    old, new = (each[each >= least_gain].tolist() for each in (gains[usual], gains[NAME]))
    is_richer = (1 - _SAME_VALUE) * math.fsum(new) > math.fsum(old)
    is_as_rich = math.fsum(new) >= (1 - _SAME_VALUE / 2) * math.fsum(old)
    return (
        NAME
        if is_richer or (is_as_rich and abs(len(old) - len(new)) > _SAME_LENGTH * len(new) + 1)
        else usual
    )


def _gains(problem: Problem, picks: Candidates, rows: Target) -> np.ndarray:
    centres = picks.vectors if problem.given is None else np.concatenate([problem.given, picks.vectors])
    gains = cover(problem.objective, rows.vectors, centres, rows.weight, problem.threads).gains
    return gains[len(centres) - len(picks) :]


def _decoded(problem: Problem, sample: Sample) -> Target:
    is_home = sample.rows["role"] == Role.HOME  # those are more, but a root over regions has only judges
    demand, space = (sample.where(is_home) if is_home.any() else sample).demand(problem)
    demand = demand.drawn(_MOST_NUMBERS // demand.codes.values.shape[1], problem.salt(10))
    return Target(space.decode(demand.codes), demand.weight.astype(np.float64) * demand.unit)
