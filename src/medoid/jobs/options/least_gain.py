"""Leaves out the picks that gain less than a request's `min_gain`. The rest can then only gain more.

That takes exact gains, and then a round to score what stays.

- A job that is scored in round 2 scores what stays in round 3. A plain one has `select.folded` for that.
  Under `coverage`, rows that the search has missed then take the freed places.
- A job with groups or a target has no round to spare. Its leaves send every point that counts, and its root
  reads them in pieces, so it knows the exact gains and hands on only what stays.
"""

from collections.abc import Iterable

import numpy as np
import pyarrow as pa

from medoid.jobs.auto import parameter
from medoid.jobs.options import cut_short
from medoid.jobs.parts import Parts
from medoid.jobs.request import allotted_by, has_target, objective_of
from medoid.jobs.shares import group_objectives, lookup, strata
from medoid.jobs.sweep import piece_rows, share_bytes
from medoid.jobs.tasks import Inputs, Job
from medoid.kernels.exact import Cover, cover_bytes, cover_seconds
from medoid.rows.schema import ID, VECTOR
from medoid.tree import relisting

UNTHINNED = "$unthinned"
"""Not a finalist: the whole list, on which a default gamma or threshold has yet to prove that it suits."""

_SPARE_ROWS = 64
_ROUNDING = 1e-13  # a sum over partitions may differ from the root's in its last bits


def missed(job: Job, points: pa.Table, weights: np.ndarray | None, covered: Cover) -> pa.Table:
    """A share's part of k rows that no pick covers, if it takes no further check to pick them."""
    request, weights = job.request, np.ones(len(points)) if weights is None else weights
    is_open = request.objective == "coverage" and not (request.avoid or has_target(request))
    rows = np.flatnonzero(
        (covered.closeness < getattr(objective_of(request), "threshold", 0)) & (weights > 0)
    )
    rows = rows[: (request.k // len(job.rows) + _SPARE_ROWS) * is_open]
    return points.select([ID, VECTOR]).take(rows).append_column("weight", [weights[rows]])


def refilled(job: Job, picks: pa.Table, rows: pa.Table, threads: int) -> pa.Table:
    """Up to k: the picks, and those `missed` rows that gain enough from each other alone."""
    gains = strata.cover(objective_of(job.request), rows, rows, rows["weight"].to_numpy(), threads).gains
    more = rows.filter(gains >= job.request.min_gain).select(picks.column_names).cast(picks.schema)
    return pa.concat_tables([picks, more])[: job.request.k]


def thinned(job: Job, inputs: Inputs, finalists: Parts, points: Iterable[pa.Table]) -> Parts:
    """The best finalist. `points` has every one that its picks can serve, with its "weight"."""
    request, given = job.request, lookup.given_of(job, inputs)
    assert request.min_gain
    chosen = {
        name: pa.concat_tables(strata.columns(each, VECTOR) for each in (given, picks) if each is not None)
        for name, picks in finalists.items()
    }
    gains = {name: np.zeros(len(picks)) for name, picks in finalists.items()}
    for piece in points:
        for name, centres in chosen.items():
            found = group_objectives.cover(
                request, piece, centres, piece["weight"].to_numpy(), inputs.threads
            )
            gains[name] += found.gains[len(centres) - len(gains[name]) :]
    best = relisting.winner(gains, request.min_gain)
    parts = {UNTHINNED: next(iter(finalists.values()))} if parameter.is_default(request) else {}
    picks, stays = finalists[best], gains[best] >= request.min_gain * (1 - _ROUNDING)
    groups = inputs.table("groups") if allotted_by(request) else None
    return parts | {best: picks.filter(stays), cut_short.SPENT: cut_short.spent(job, picks, stays, groups)}


def reported(job: Job, gains: np.ndarray) -> np.ndarray:
    """The gains of picks that were `thinned`. One that only rounding leaves short is the least gain."""
    least = job.request.min_gain or 0
    return np.where(gains >= least * (1 - 2 * _ROUNDING), np.maximum(gains, least), gains)


def cost(job: Job, picking: tuple[int, float], picks: int, points: int, largest: int) -> tuple[int, float]:
    """Of a root that goes on to `thinned`. What it pulled for `picking` is at most half of that memory."""
    rows, dim = min(max(piece_rows(job), largest), points), job.schema.dim
    centres = picks + job.attachments.get("given", 0)
    memory = share_bytes(job, 3 * rows + 2 * centres) + cover_bytes(rows, centres, dim)
    return max(picking[0], picking[0] // 2 + memory), picking[1] + cover_seconds(points, centres, dim)
