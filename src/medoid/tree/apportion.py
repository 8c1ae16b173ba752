"""Shares k out among groups, and the groups among tasks."""

import heapq

import numpy as np


def allotments(k: int, claims: np.ndarray, candidates: np.ndarray, held: np.ndarray | int = 0) -> np.ndarray:
    """Picks that top up what the groups hold, in proportion to the claims, by largest remainder.

    Earlier groups win ties. A group with too few candidates hands the rest on. Those with no claim get only
    what no other can take.
    """
    picks, room = np.zeros(len(claims), np.int64), np.minimum(candidates, k)
    held = picks + held
    for claim in (claims.astype(np.int64), (claims == 0).astype(np.int64)):
        rest = np.flatnonzero(room * claim)
        while len(rest) and (left := k - int(picks.sum())):
            # Each group's due, times the sum of the claims.
            whole = claim[rest].sum()
            due = (left + held[rest].sum()) * claim[rest] - held[rest] * whole
            over, under = np.maximum(due - room[rest] * whole, 0), np.maximum(-due, 0)
            if over.sum() > under.sum():  # the others' dues will rise, so these stay full
                picks[rest[over > 0]], rest = room[rest[over > 0]], rest[over == 0]
            elif under.any():
                rest = rest[under == 0]
            else:
                picks[rest], remainder = np.divmod(due, whole)
                picks[rest[np.argsort(-remainder, kind="stable")[: k - picks.sum()]]] += 1
    return picks


def dealt(costs: np.ndarray, tasks: int) -> np.ndarray:
    """Each group's task: the dearest first, to the task that has least."""
    loads, task_of = [(0.0, task) for task in range(tasks)], np.empty(len(costs), np.int64)
    for group in np.argsort(-costs, kind="stable").tolist():
        load, task_of[group] = loads[0]
        heapq.heapreplace(loads, (load + float(costs[group]), loads[0][1]))
    return task_of
