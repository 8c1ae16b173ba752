"""Keeps the best solution seen: which sets are worth scoring exactly, and in which order each is listed."""

from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.greedy.demand import Residual
from medoid.greedy.greedy import greedy
from medoid.kernels import search
from medoid.kernels.codes import scramble, total
from medoid.tree.coreset import Candidates, Sample
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING

_FIRST_JUDGES, _GROWTH = 4096, 4


def contenders(problem: Problem, sets: dict[str, Candidates], judges: Sample) -> dict[str, Candidates]:
    """The sets, less copies, and those that the judges show beyond doubt to be worse than another."""
    full = next(iter(sets.values()))
    distinct: dict[str, Candidates] = {}
    for name, picks in sets.items():
        picks = _filled(picks, full)
        if not any(pc.all(pc.is_in(picks.ids, other.ids)).as_py() for other in distinct.values()):
            distinct[name] = picks
    if len(distinct) == 1:
        return distinct
    # Rounded codes find each judge's nearest pick. The loss is taken as exactly as the judge came.
    rounded = judges.rounded(problem, len(full))
    sites = {name: rounded.space.encode(picks.vectors, problem.threads) for name, picks in distinct.items()}
    residual, _ = Residual.of(judges.demand(), problem.objective)
    order = np.argsort(scramble(np.arange(len(judges))))
    # A few heavy rows can decide, and a part of the judges would not show that it lacks them.
    is_even = len(judges) and residual.weight.max() * len(judges) <= 16 * total(residual.weight)
    losses, start, stop = dict.fromkeys(sites, np.empty(0)), 0, _FIRST_JUDGES if is_even else len(judges)
    while start < len(judges) and len(losses) > 1:
        some, codes = residual.take(order[start:stop]), rounded.codes[order[start:stop]]
        for name in losses:
            nearest = distinct[name].vectors[search.nearest(codes, sites[name], problem.threads)[0]]
            loss = problem.objective.loss(search.row_distances(some.codes, judges.space.encode(nearest)))
            losses[name] = np.append(losses[name], np.minimum(loss, some.loss) * some.weight)
        best = min(losses.values(), key=total)
        losses = {name: loss for name, loss in losses.items() if not _surely_positive(loss - best)}
        start, stop = stop, stop * _GROWTH
    return {name: distinct[name] for name in losses}


def ranked(problem: Problem, picks: Candidates, judges: Sample) -> Candidates:
    """Greedy once more, on the picks alone. They were chosen as a set, so the first ones were not the best
    few.
    """
    if len(picks) < 2:
        return picks
    judges = judges.rounded(problem, len(picks))
    threads, codes = problem.threads, judges.space.encode(picks.vectors, problem.threads)
    demand, order, done = judges.demand(), np.arange(len(picks)), 0
    # A long search spends little on its first picks, so each length that users take has a search of its own.
    for length in TUNING.ranked_lengths:
        rest, count = order[done:], min(length, len(picks)) - done
        improve = length < TUNING.ranked_lengths[-1]
        more = greedy(
            codes[rest],
            demand,
            problem.objective,
            count,
            effort=TUNING.ranking_effort,
            improve=improve,
            threads=threads,
        )
        sure = np.flatnonzero(np.bincount(more.owner + 1, minlength=count + 1)[1:] >= TUNING.ranked_rows)
        # Early picks hand most of their rows on to later ones, so the last one that is sure vouches for them.
        first = more.index[: min(sure.max(initial=-1) + 1, 2 * len(sure))]
        order[done:] = np.append(rest[first], np.delete(rest, first))
        if len(first) < count // 2 or (done := done + len(first)) >= len(picks) - 1:
            break
        demand = replace(demand, loss=more.loss)
    return picks[order]


def _filled(picks: Candidates, full: Candidates) -> Candidates:
    """As long as `full`, with the best of its picks that are missing."""
    if len(picks) >= len(full):
        return picks
    lacking = np.flatnonzero(~pc.is_in(full.ids, picks.ids).to_numpy(zero_copy_only=False))
    more = full[lacking[: len(full) - len(picks)]]
    return Candidates(pa.concat_arrays([picks.ids, more.ids]), np.concatenate([picks.vectors, more.vectors]))


def _surely_positive(differences: np.ndarray) -> bool:
    return bool(total(differences) > TUNING.standard_errors * np.sqrt(total(differences * differences)))
