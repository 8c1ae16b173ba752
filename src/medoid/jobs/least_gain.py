"""Leaves out the picks that gain less than a request's `min_gain`. The rest can then only gain more.

That takes exact gains, and then a round to score what stays. A job uses the first way that it can:

1. It is scored in round 2, and what stays is scored in round 3. A plain job gives up its mergers for that.
2. Its root has every point that counts, so it knows the exact gains, and hands on only what stays.
3. Prefixes of the list are scored beside it, and the longest in which every pick gains enough is the answer.
"""

import math
from collections.abc import Iterator

import numpy as np
import pyarrow as pa

from medoid.jobs import lookup, parameter, strata
from medoid.jobs.parts import Parts
from medoid.jobs.request import objective_of
from medoid.jobs.tasks import Inputs, Job
from medoid.kernels.exact import Cover
from medoid.kernels.objectives import Objective
from medoid.rows.schema import VECTOR

STEP = 8
"""Each prefix is about one part in so many shorter than the one before."""

UNTHINNED = "$unthinned"
"""Not a finalist: the whole list, on which a default gamma or threshold has yet to prove that it suits."""

_ROUNDING = 1e-13  # a sum over partitions may differ from the root's in its last bits


def thinned(
    job: Job,
    inputs: Inputs,
    finalists: Parts,
    points: pa.Table,
    weights: np.ndarray,
    is_known: np.ndarray | bool = True,
) -> Parts:
    """The second way, on the best finalist. `is_known` marks the picks whose groups are in `points`."""
    request, given = job.request, lookup.given_of(job, inputs)
    assert request.min_gain

    def gains_of(picks: pa.Table) -> np.ndarray:
        chosen = pa.concat_tables(strata.columns(each, VECTOR) for each in (given, picks) if each is not None)
        gains = strata.cover(objective_of(request), points, chosen, weights, inputs.threads).gains
        return gains[len(chosen) - len(picks) :]

    gains = {name: gains_of(picks) for name, picks in finalists.items()}
    best = max(gains, key=lambda name: math.fsum(gains[name].tolist()))
    stays = np.where(is_known, gains[best] >= request.min_gain * (1 - _ROUNDING), True)
    parts = {UNTHINNED: next(iter(finalists.values()))} if parameter.is_default(request) else {}
    return parts | {best: finalists[best].filter(stays)}


def name_of(finalist: str, length: int) -> str:
    return f"{finalist}, first {length}"


def is_prefix(finalist: str) -> bool:
    return ", first " in finalist


def lengths(picks: int) -> Iterator[int]:
    """Of the prefixes: longest first, down to 0."""
    while picks:
        picks -= max(1, picks // STEP)
        yield picks


def covers(
    objective: Objective, points: pa.Table, chosen: pa.Table, given: int, whole: Cover, threads: int
) -> Iterator[tuple[int, Cover]]:
    """Each length with its cover, which holds until the next. Only points that lose their pick are redone."""
    nearest, similarity, closeness = whole.nearest.copy(), whole.similarity.copy(), whole.closeness.copy()
    for length in lengths(len(chosen) - given):
        end = given + length
        if len(rows := np.flatnonzero(nearest >= end)):
            redone = strata.cover(objective, points.take(rows), chosen[:end], None, threads)
            nearest[rows], similarity[rows], closeness[rows] = (
                redone.nearest,
                redone.similarity,
                redone.closeness,
            )
        yield length, Cover(whole.gains[:end], nearest, similarity, closeness)
