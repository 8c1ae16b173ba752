"""`auto` with groups: one that the job's number does not suit gets the number that it would get alone.

Groups differ in width, and each is a selection of its own. Under one threshold a narrow group's first pick
would cover all of it, and a wide group's picks only themselves. See journal/auto-for-each-group.md.
"""

import math

import msgspec
import numpy as np
import pyarrow as pa

from medoid.jobs.auto import parameter
from medoid.jobs.auto.parameter import IS_EXTRA, TIMES, Spacing
from medoid.jobs.parts import Parts
from medoid.jobs.request import GroupParameters, Request, has_target
from medoid.jobs.shares import eligible, group_objectives, strata
from medoid.jobs.sweep import share_bytes
from medoid.jobs.tasks import Inputs, Job, Task
from medoid.kernels.codes import scramble
from medoid.rows.schema import HASH, VECTOR, to_matrix
from medoid.tree import apportion

_SAMPLE_BYTES = 32 << 20
_LEAST_PROBES = 16
_LEAST_ROWS, _FEW_ROWS = 3, 12  # of a group in the sample
_MOST_OFFERED = 64  # candidates that so few points are paired with
_FAR_OFF = 2  # times the distance, or that part of it
_OFF_HALF = 0.3  # in the share of a group's points that random picks cover
_CHANCE = 1.5  # three times that share's standard error, for one probe


def sample_size(job: Job) -> int:
    """For all groups together. Each has at most the usual sample."""
    return max(parameter.sample_size(job), _SAMPLE_BYTES // share_bytes(job, 1 + has_target(job.request)))


def sample_share(job: Job, task: Task, inputs: Inputs) -> Parts:
    """A second sample, shared out much as the picks are. A uniform one would miss the small groups."""
    share = inputs.share
    assert share is not None and task.partition is not None
    number = strata.numbers(share, pa.chunked_array([share[strata.GROUP].unique()]))
    lots = scramble(np.arange(number.max(initial=0) + 1), task.partition)
    sizes = parameter.sample_size(job), sample_size(job)
    each, in_all = (parameter.part_of(job, len(share), size) for size in sizes)

    def first(marks: np.ndarray) -> pa.Table:
        group = number[rows := np.flatnonzero(marks)]
        sizes = np.bincount(group)
        claims = sizes[group] * len(sizes) + len(rows) if job.request.stratify else 1
        rank = strata.ranks(group)
        places = np.lexsort([lots[group], rank / claims])
        places = np.sort(places[rank[places] < each][:in_all])
        table, group = strata.columns(share, HASH, VECTOR).take(rows[places]), group[places]
        table = table.append_column(TIMES, [sizes[group] / np.bincount(group)[group]])
        return table.append_column(IS_EXTRA, [np.zeros(len(table), bool)])

    return {
        "groups.points": first(eligible.weighty(job, inputs)),
        "groups.candidates": first(eligible.allowed(job, inputs) & has_target(job.request)),
    }


def memory(job: Job) -> int:
    """What a sample that is larger than the usual one adds."""
    rows = min(sample_size(job), sum(job.rows)) - parameter.sample_size(job)
    return 3 * share_bytes(job, max(rows, 0) * (1 + has_target(job.request)))


def own_numbers(request: Request, k: int, usual: float, sample: Parts, inputs: Inputs) -> GroupParameters:
    """For the groups that the `usual` distance does not suit."""
    points, candidates = (sample[f"groups.{name}"].combine_chunks() for name in ("points", "candidates"))
    values = pa.chunked_array([points[strata.GROUP].unique()])
    pool = candidates if has_target(request) else points
    sizes, room = (
        np.bincount(strata.numbers(each, values), each[TIMES].to_numpy(), len(values) + 1)[:-1]
        .round()
        .astype(int)
        for each in (points, pool)
    )
    given = sum(sample["spacing"]["given"].to_pylist())
    allotments = np.maximum(apportion.allotments(k + given, sizes > 0 if request.balance else sizes, room), 1)
    members = [
        list(strata.members(strata.numbers(each, values), len(values))) for each in (points, candidates)
    ]
    alone, names = (
        msgspec.structs.replace(request, balance=None, stratify=None),
        group_objectives.names(values),
    )

    found: list[tuple[str | None, float]] = []
    for group in np.argsort(-allotments, kind="stable").tolist():
        rows, offered, picks = members[0][group], members[1][group], int(allotments[group])
        if len(rows) < _LEAST_ROWS or not room[group]:
            continue
        counts = pa.table({"allowed": [room[group]], "given": [0]})
        own = {"points": points.take(rows), "candidates": candidates.take(offered), "spacing": counts}
        spacing = parameter.measure(alone, picks, own, inputs)
        if len(rows) < _FEW_ROWS:
            distance = _of_few(request, usual, spacing, own["points"], int(sizes[group]), picks)
            distance = distance or _of_few_targets(request, usual, own["points"], own["candidates"], picks)
        else:
            is_off = spacing and not _suits(request, usual, spacing, has_picks=len(rows) > picks)
            distance = spacing.distance if spacing and is_off else None
        if distance:
            found.append((names[group].as_py(), parameter.number_for(request, distance)))
    return tuple(found)


def _suits(request: Request, usual: float, own: Spacing, has_picks: bool) -> bool:
    """In many dimensions a fifth more distance can be the step from covering nothing to covering all.

    So a threshold is judged by what it covers, if the sample has as many random picks as the group gets.
    """
    if request.objective == "coverage" and has_picks and len(own.probes) >= _LEAST_PROBES:
        off_half = abs(int(np.count_nonzero(own.probes <= usual)) / len(own.probes) - 0.5)
        return off_half <= max(_OFF_HALF, _CHANCE / math.sqrt(len(own.probes)))
    return 1 / _FAR_OFF <= own.distance / usual <= _FAR_OFF


def _of_few(
    request: Request, usual: float, own: Spacing | None, rows: pa.Table, size: int, picks: int
) -> float | None:
    """The distance for a group of that size, if a few of its rows show that the usual one is far off.

    Among so few, luck decides whether a random pick is a row's kin. So all their pairs are asked.
    """
    pairs = parameter.of_all_pairs(request, to_matrix(rows[VECTOR]))
    # If each pick covered its part of the group, so many of these pairs would cover each other.
    close = min(round(len(pairs) * (size / picks - 1) / max(size - 1, 1)), len(pairs) // 2)
    if not has_target(request) and (distance := _past_close_pairs(request, usual, pairs, close)):
        return distance
    beyond = float(pairs[max(close, 1)])
    # Three rows that can all be picked are likelier to be copies than a narrow group.
    may_be_narrow = len(rows) > _LEAST_ROWS or picks < size
    return own.distance if own and may_be_narrow and max(own.distance, beyond) < usual / _FAR_OFF**2 else None


def _of_few_targets(
    request: Request, usual: float, rows: pa.Table, offered: pa.Table, picks: int
) -> float | None:
    """The same, from the pairs of a target's few rows with the group's candidates, if it has any."""
    if not len(offered := offered[:_MOST_OFFERED]):
        return None
    pairs, with_own = parameter.across(request, rows, offered), len(rows) * len(offered)
    close = round(with_own / picks) - (with_own - len(pairs))
    return _past_close_pairs(request, usual, pairs, min(close, len(pairs) // 2))


def _past_close_pairs(request: Request, usual: float, pairs: np.ndarray, close: int) -> float | None:
    """The distance just past the first `close` pairs, if the usual one falls far short or overshoots."""
    if close <= 0:
        return None
    within, beyond = pairs[close - 1 : close + 1].tolist()
    is_wide = pairs[close // 4] > _FAR_OFF * usual
    covers_a_gap = request.objective == "coverage" and _FAR_OFF**2 * within < beyond <= usual
    return float(within + beyond) / 2 if is_wide or covers_a_gap else None
