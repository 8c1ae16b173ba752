"""Shares k out among groups, and the groups among tasks."""

import heapq

import numpy as np


def quotas(k: int, claims: np.ndarray, candidates: np.ndarray) -> np.ndarray:
    """Picks in proportion to the claims, by largest remainder. Earlier groups win ties.

    A group with too few candidates hands the rest on. Those with no claim get only what no other can take.
    """
    given = np.zeros(len(claims), np.int64)
    for claim in (claims.astype(np.int64), np.ones_like(given)):
        while (left := k - int(given.sum())) and len(rest := np.flatnonzero((given < candidates) * claim)):
            due, remainder = np.divmod(left * claim[rest], claim[rest].sum())
            if len(full := rest[candidates[rest] <= due]):
                given[full] = candidates[full]
            else:
                due[np.argsort(-remainder, kind="stable")[: left - due.sum()]] += 1
                given[rest] = due
    return given


def dealt(costs: np.ndarray, tasks: int) -> np.ndarray:
    """Each group's task: the dearest first, to the task that has least."""
    loads, task_of = [(0.0, task) for task in range(tasks)], np.empty(len(costs), np.int64)
    for group in np.argsort(-costs, kind="stable").tolist():
        load, task_of[group] = loads[0]
        heapq.heapreplace(loads, (load + float(costs[group]), loads[0][1]))
    return task_of
