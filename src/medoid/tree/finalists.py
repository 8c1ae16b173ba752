"""Keeps the best solution seen: which sets are worth scoring exactly, and in which order each is listed."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.greedy import ranking
from medoid.greedy.greedy import losses
from medoid.kernels.codes import scramble, total
from medoid.tree.coreset import Candidates, distinct, joined
from medoid.tree.problem import Problem
from medoid.tree.root import Judges, of_demand
from medoid.tree.tuning import TUNING

_FIRST_JUDGES, _GROWTH = 256, 2
_STANDARD_ERRORS = 4  # a better set is dropped unscored about once in 30,000 times
_WORTH_SCORING = 1.01  # times the gain of the other sets, on the rows that a set was picked for


def finalists(problem: Problem, sets: dict[str, Candidates], judges: Judges | None) -> dict[str, Candidates]:
    """The sets that may be the best, each ranked. With no judges they stay as they are."""
    if judges is None:
        return sets
    return {name: ranked(problem, picks, judges) for name, picks in contenders(problem, sets, judges).items()}


def with_judged(
    problem: Problem, sets: dict[str, Candidates], offers: Candidates, judges: Judges
) -> dict[str, Candidates]:
    """The finalists and, if it seems better, greedy's set for the judges themselves.

    Edges show only what lies below the ceilings, and those fail where topics are more than the picks. The
    judges favour their own set, so they drop no other for it.
    """
    if not is_judged(problem.k) or not len(offers) or not (rows := judges.demand).left:
        return sets

    def gain(picks: Candidates) -> float:
        return rows.left - total(losses(problem.encode(judges.space, picks.vectors), rows, problem.threads))

    picks = of_demand(problem, distinct(joined(offers, *sets.values())), rows, judges.space)
    is_better = gain(picks) > _WORTH_SCORING * max(map(gain, sets.values()))
    return sets | {"judged": ranked(problem, picks, judges)} if is_better else sets


def is_judged(k: int) -> bool:
    return k * TUNING.judges_per_pick <= TUNING.judge_rows


def contenders(problem: Problem, sets: dict[str, Candidates], judges: Judges) -> dict[str, Candidates]:
    """The sets, less copies, and those that the judges show beyond doubt to be worse than another."""
    full, rows = next(iter(sets.values())), judges.demand
    unlike: dict[str, Candidates] = {}
    for name, picks in sets.items():
        picks = filled(picks, full)
        if not any(pc.all(pc.is_in(picks.ids, other.ids)).as_py() for other in unlike.values()):
            unlike[name] = picks
    if len(unlike) == 1 or not len(full):
        return dict([*unlike.items()][:1])
    codes = {name: problem.encode(judges.space, picks.vectors) for name, picks in unlike.items()}
    order = np.argsort(scramble(np.arange(len(rows))))
    # A few heavy rows can decide, and a part of the judges would not show that it lacks them.
    is_even = len(rows) and rows.weight.max() * len(rows) <= 16 * total(rows.weight)
    found, start, stop = dict.fromkeys(codes, np.empty(0)), 0, _FIRST_JUDGES if is_even else len(rows)
    while start < len(rows) and len(found) > 1:
        some = rows.take(order[start:stop])
        found = {name: np.append(found[name], losses(codes[name], some, problem.threads)) for name in found}
        best = min(found.values(), key=total)
        found = {name: each for name, each in found.items() if not _surely_positive(each - best)}
        start, stop = stop, stop * _GROWTH
    return {name: unlike[name] for name in found}


def ranked(problem: Problem, picks: Candidates, judges: Judges) -> Candidates:
    return picks[
        ranking.ranked(judges.space.encode(picks.vectors, problem.threads), judges.demand, problem.threads)
    ]


def filled(picks: Candidates, full: Candidates) -> Candidates:
    """As long as `full`, with the best of its picks that are missing."""
    if len(picks) >= len(full):
        return picks
    lacking = np.flatnonzero(~pc.is_in(full.ids, picks.ids).to_numpy(zero_copy_only=False))
    more = full[lacking[: len(full) - len(picks)]]
    return Candidates(pa.concat_arrays([picks.ids, more.ids]), np.concatenate([picks.vectors, more.vectors]))


def _surely_positive(differences: np.ndarray) -> bool:
    return bool(total(differences) > _STANDARD_ERRORS * np.sqrt(total(differences * differences)))
