"""`avoid` in the census, which only has to know that each group has enough rows that pass."""

import numpy as np

from medoid.jobs.shares.strata import ranks
from medoid.tree import apportion
from medoid.tree.screen import Screen

_SPARE = 8  # rows of each group that a share finds beyond twice its part of the allotment


def check_for_allotments(screen: Screen, number: np.ndarray, claims: np.ndarray | None, picks: int) -> None:
    """Checks a share until each group has ample rows for its part of so many picks, or none unchecked.

    Shares are uniform samples, so counting the unchecked rows as candidates then gives the true allotments.
    Without `claims`, any one group may get all the picks.
    """
    count, times = number.max(initial=-1) + 1, 2
    while True:
        room, found = (
            np.bincount(number[marks], minlength=count) for marks in (screen.is_open, screen.has_passed)
        )
        lacking = (
            (2 * picks if claims is None else apportion.allotments(2 * picks, claims, room)) + _SPARE - found
        )
        rows = np.flatnonzero(screen.is_unchecked)
        if not len(rows := rows[ranks(number[rows]) < times * lacking[number[rows]]]):
            return
        screen.passes(rows)
        times *= 4
