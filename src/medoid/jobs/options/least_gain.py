"""Leaves out the picks that gain less than a request's `min_gain`. The rest can then only gain more.

That takes exact gains, and then a round to score what stays.

- A job that is scored in round 2 scores what stays in round 3. A plain one has `select.folded` for that.
  Under `coverage`, rows that the search has missed then take the freed places.
- A job with groups or a target has no round to spare. Its leaves send every point that counts, and its root
  reads them in pieces, so it knows the exact gains and hands on only what stays.

Either way, `completing` has the list before it is scored.
"""

from collections.abc import Iterable
from typing import TypeVar

import numpy as np
import pyarrow as pa

from medoid.jobs.auto import parameter
from medoid.jobs.parts import Parts
from medoid.jobs.request import allotted_by, has_target, objective_of
from medoid.jobs.shares import group_objectives, lookup, strata
from medoid.jobs.shares.strata import GROUP
from medoid.jobs.sweep import piece_rows, share_bytes
from medoid.jobs.tasks import Inputs, Job
from medoid.kernels.exact import Cover, cover_bytes, cover_seconds
from medoid.rows.schema import ID, VECTOR
from medoid.tree import relisting

T = TypeVar("T", float, np.ndarray)

UNTHINNED = "$unthinned"
"""Not a finalist: the whole list, on which a default gamma or threshold has yet to prove that it suits."""
ENDS = "$ends"
"""Nor is this. A row for the list, or for each group's part of it: its "places", the "given" points' value,
the most that is "left" to earn, and whether it "is_spent": its last pick gained too little, or it took every
candidate."""
GAIN = "$gain"
"""A column of a thinned list: at most what each pick gains."""

_SPARE_ROWS = 64
_ROUNDING = 1e-13  # a sum over partitions may differ from the root's in its last bits


def enough(job: Job) -> float:
    """The least gain, for a sum that one task has made."""
    assert job.request.min_gain
    return job.request.min_gain * (1 - _ROUNDING)


def left_of(weight: T, earned: T) -> T:
    """At least the difference, whatever rounding has done to those sums."""
    return weight * (1 + 10 * _ROUNDING) - earned


def numbers(rows: pa.Table, ends: pa.Table) -> np.ndarray:
    """For each row, the place of its group in ENDS, or their count."""
    return strata.numbers(rows, ends[GROUP]) if GROUP in ends.column_names else np.zeros(len(rows), int)


def among(ends: pa.Table, marks: np.ndarray, rows: pa.Table) -> np.ndarray:
    """Marks the rows of the marked groups. The last mark is for those that ENDS lacks."""
    return marks[numbers(rows, ends)]


def end(job: Job, picks: pa.Table, stays: np.ndarray, given: float, left: float) -> pa.Table:
    """ENDS of a list with no groups, from all its picks and a mark on those that gain enough."""
    is_spent = len(picks) < job.request.k or not stays[-1]
    return pa.table({"places": [len(picks)], "given": [given], "left": [left], "is_spent": [bool(is_spent)]})


def _group_ends(
    picks: pa.Table, stays: np.ndarray, given: np.ndarray, left: np.ndarray, groups: pa.Table
) -> pa.Table:
    """`groups` is the census's table, and `given` and `left` have a number for each."""
    number, places = strata.numbers(picks, groups[GROUP]), groups["picks"].to_numpy()
    last = np.flatnonzero(strata.ranks(number[::-1])[::-1] == 0)
    own, took_all = number[last], places == groups["candidates"].to_numpy()
    figures = {
        "places": places[own].astype(np.int64),
        "given": given[own],
        "left": left[own],
        "is_spent": ~stays[last] | took_all[own],
    }
    return pa.table({GROUP: picks[GROUP].take(last), **figures})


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
    more = rows.append_column(GAIN, [gains]).filter(gains >= job.request.min_gain)
    return pa.concat_tables([picks, more.select(picks.column_names).cast(picks.schema)])[: job.request.k]


def thinned(job: Job, inputs: Inputs, finalists: Parts, points: Iterable[pa.Table]) -> Parts:
    """The best finalist. `points` has every one that its picks can serve, with its "weight"."""
    request, given = job.request, lookup.given_of(job, inputs)
    assert request.min_gain
    chosen = {
        name: pa.concat_tables(strata.columns(each, VECTOR) for each in (given, picks) if each is not None)
        for name, picks in finalists.items()
    }
    groups = inputs.table("groups") if allotted_by(request) else pa.table({"all": [True]})

    def by_group(rows: pa.Table, terms: np.ndarray) -> np.ndarray:
        return np.bincount(numbers(rows, groups), terms, len(groups) + 1)[:-1].astype(np.float64)

    sums, weight = {name: np.zeros(len(centres)) for name, centres in chosen.items()}, np.zeros(len(groups))
    for piece in points:
        weight += by_group(piece, weights := piece["weight"].to_numpy())
        for name, centres in chosen.items():
            sums[name] += group_objectives.cover(request, piece, centres, weights, inputs.threads).gains
    first = 0 if given is None else len(given)
    best = relisting.winner({name: each[first:] for name, each in sums.items()}, request.min_gain)
    picks, gains = finalists[best], sums[best][first:]
    stays = gains >= enough(job)
    base = by_group(chosen[best][:first], sums[best][:first])
    left = left_of(weight, base + by_group(picks, gains * stays))
    ends = (
        _group_ends(picks, stays, base, left, groups)
        if allotted_by(request)
        else end(job, picks, stays, base.item(), left.item())
    )
    parts = {UNTHINNED: next(iter(finalists.values()))} if parameter.is_default(request) else {}
    return parts | {best: picks.append_column(GAIN, [gains]).filter(stays), ENDS: ends}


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
