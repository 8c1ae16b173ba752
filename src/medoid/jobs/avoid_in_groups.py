"""`avoid` with groups, when checking every row is dear. Each row comes with its group's number."""

from collections.abc import Callable

import numpy as np
import pyarrow as pa

from medoid.jobs import group_objectives
from medoid.jobs.request import Request
from medoid.jobs.strata import ranks
from medoid.kernels.exact import Cover
from medoid.tree import apportion
from medoid.tree.screen import Screen

_SPARE = 8  # rows of each group that a share finds beyond twice its part of the allotment
_NEIGHBOURS, _ENOUGH = (128, 1024, 8192), 32  # checked in turn around a failed pick, until so many pass
_KEPT = 0.9  # of a group's value. With less, better rows may lie elsewhere

Picker = Callable[[np.ndarray, np.ndarray], np.ndarray]
"""From the rows of some groups, and a mark on each row that may be picked, to the rows picked."""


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


def passing_picks(request: Request, screen: Screen, rows: pa.Table, pick: Picker, threads: int) -> np.ndarray:
    """Groups first pick among all their rows. If a pick fails, they pick again among those near it that pass.

    If that loses much, all their rows are checked.
    """
    number, weight = rows["number"].to_numpy(), rows["weight"].to_numpy()
    failed = ~screen.passes(first := pick(np.arange(len(rows)), screen.is_open))
    if not len(own := np.flatnonzero(np.isin(number, number[first[failed]]))):
        return first

    def served(picks: np.ndarray) -> tuple[Cover, np.ndarray]:
        """And the value in each group."""
        found = group_objectives.cover(request, rows.take(own), rows.take(picks), weight[own], threads)
        return found, np.bincount(number[picks], found.gains)

    def again(picks: np.ndarray, groups: np.ndarray) -> np.ndarray:
        more = pick(np.flatnonzero(np.isin(number, groups)), screen.has_passed) if len(groups) else picks[:0]
        return np.append(picks[~np.isin(number[picks], groups)], more)

    found, value = served(first)
    order = np.argsort(-found.closeness, kind="stable")
    order = order[screen.is_open[own[order]]]
    near, cell, lacking = own[order], found.nearest[order], failed
    for count in _NEIGHBOURS:
        screen.passes(near[lacking[cell] & (ranks(cell) < count)])
        lacking = failed & (np.bincount(cell, screen.has_passed[near], len(first)) < _ENOUGH)
    screen.passes(np.flatnonzero(np.isin(number, number[first[lacking]])))
    second = again(first, number[first[failed]])
    poor = np.flatnonzero(served(second)[1] < _KEPT * value)
    poor = np.intersect1d(poor, number[screen.is_unchecked])
    screen.passes(np.flatnonzero(np.isin(number, poor)))
    return again(second, poor)
