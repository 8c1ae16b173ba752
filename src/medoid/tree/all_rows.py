"""Picking from rows that one task holds all of, be they a whole job's or one group's."""

import numpy as np

from medoid.tree import root, target
from medoid.tree.coreset import Candidates
from medoid.tree.finalists import ranked
from medoid.tree.problem import Problem
from medoid.tree.target import Target


def roles(rows: Candidates, weight: np.ndarray, allowed: np.ndarray) -> tuple[Candidates, Target]:
    """The candidates and the demand."""
    return rows if allowed.all() else rows[np.flatnonzero(allowed)], Target(rows.vectors, weight)


def picks(
    problem: Problem, rows: Candidates, weight: np.ndarray, allowed: np.ndarray, is_hurried: bool = False
) -> Candidates:
    """Ranked."""
    found, judges = root.of_rows(problem, rows, weight, allowed, is_hurried)
    found = found if judges is None else ranked(problem, found, judges)
    if allowed.all() or problem.objective.unit:  # a row that may be picked scores 1 for itself
        return found
    return target.told_apart(problem, found, *roles(rows, weight, allowed))
