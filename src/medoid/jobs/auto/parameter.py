"""gamma and threshold, for users who name no number: `auto`, and the refusal of a default that does not suit.

Both follow from a job's *spacing*: the median distance from a point that counts to the nearest of as many
random picks of its group as the job has picks and given points there. With a target, a random pick is the
candidate nearest to a random point. It is measured on a sample, for `auto` by the job in `spacing`.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from itertools import chain
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest
from medoid.jobs.parts import Parts
from medoid.jobs.request import (
    AUTO,
    DEFAULTS,
    PARAMETERS,
    Numbers,
    Request,
    allotted_by,
    has_target,
    objective_of,
    with_numbers,
)
from medoid.jobs.shares import eligible, strata
from medoid.jobs.sweep import share_bytes
from medoid.jobs.tasks import Inputs, Job, Task
from medoid.kernels.codes import scramble, total
from medoid.kernels.exact import Cover, Groups, cover
from medoid.kernels.objectives import Cosine, Objective, Rbf
from medoid.rows.schema import HASH, VECTOR, to_matrix
from medoid.tree import apportion
from medoid.tree.costs import TASK_MEMORY

_PROBES = 1024
_LEAST_SAMPLE = 9 * _PROBES
_SAMPLE_BYTES = 448 << 20  # so that its task stays within the usual memory
_HELD = 6  # times its sample is what a task needs
_GAP_PAIRS = 1 << 29
_ALL_PILES = (
    0.9  # of the probes with a copy among the picks have one among half, if the picks find every pile
)
_DRAWS = 8  # a few random picks differ a lot from another few, so the probes are shared out among draws
_ROUNDING = 1e-12  # 1 - cosine, for vectors that point the same way
_NEAR_COPIES = ((0.9, 32), (0.99, 1e5))
"""A near copy of a pick is so many times nearer, in squared distance, than that quantile of the points."""
_PILE = 0.1
"""However many, points are near copies if most lie within this 1 - cosine of a pick, before a gap."""
_GAP_WIDTHS = (4, 2)
"""It ends at so many times the squared distance. Many piles in few dimensions leave only the narrower."""
_GAP = 4
"""So many times more points lie beyond it than in it."""
_PICKS_FOR_A_ROW = 16  # fewer points beyond it than one for so many picks are outliers, and not the data
_CROWDED = 8  # times nearer to each other than the worst served row is to any
CENTRES = 256  # of a share's piles
TIMES, IS_EXTRA = "$times", "$extra"

_ALONE = 0.1
"""Picks cover only themselves if each covers less than this much of another point."""
_EVERYTHING = 0.99


class Spacing(NamedTuple):
    distance: float
    probes: np.ndarray
    """The distances of which it is the median. None are listed if it is not one."""


def is_auto(request: Request) -> bool:
    return AUTO in (request.gamma, request.threshold)


def is_default(request: Request) -> bool:
    return request.objective in PARAMETERS and getattr(request, PARAMETERS[request.objective]) is None


def with_number(request: Request, report: bytes | None) -> Request:
    """The request with the number that its "spacing" job reported. Without one, the default."""
    if not is_auto(request):
        return request
    default = DEFAULTS[PARAMETERS[request.objective]], ()
    return with_numbers(request, *(msgspec.msgpack.decode(report, type=Numbers) if report else default))


def sample_size(job: Job) -> int:
    """Points, and as many candidates. If that is not all that is wanted, the rest is read in pieces."""
    most = _SAMPLE_BYTES // share_bytes(job, _samples(job))
    return max(min(wanted(job), most), _LEAST_SAMPLE)


def _samples(job: Job) -> int:
    """Of points, and with a target of candidates. Groups are sampled a second time."""
    return (1 + has_target(job.request)) * (1 + bool(allotted_by(job.request)))


def wanted(job: Job) -> int:
    """The probes, and a random pick for each pick and given point."""
    chosen = job.attachments.get("ids", job.request.k) + job.attachments.get("given", 0)
    chosen *= 4 if allotted_by(job.request) else 1  # a group may have less of the sample than of the picks
    return chosen + _PROBES


def part_of(job: Job, rows: int, size: int) -> int:
    """Of a sample of that size, for a share of so many rows."""
    return -(-size * rows // max(sum(job.rows), 1))


def memory(job: Job) -> int:
    """Of the task that takes the sample, unless it is large and piles of copies add to it."""
    large, least = (min(sum(job.rows), size + len(job.rows)) for size in (sample_size(job), _LEAST_SAMPLE))
    return _HELD * share_bytes(job, max(large * _samples(job), 4 * least))


def sample_share(job: Job, task: Task, inputs: Inputs) -> Parts:
    share = inputs.share
    assert share is not None
    points, allowed = eligible.weighty(job, inputs), eligible.allowed(job, inputs)

    def part(size: int) -> int:
        return part_of(job, len(share), size)

    def first(marks: np.ndarray) -> pa.Table:
        # A share is sorted by a keyed hash, so its first rows are as good as any random ones.
        count, rows = part(sample_size(job)), np.flatnonzero(marks)
        band = _bands(_metric(job.request), share[VECTOR], rows, count, inputs.threads)
        sizes, is_extra = np.bincount(band), np.arange(len(band)) >= count
        each = np.maximum(apportion.allotments(2 * count, sizes > 0, sizes), part(_LEAST_SAMPLE))
        places = np.flatnonzero(~is_extra | (strata.ranks(band) < each[band]))
        table, band = strata.columns(share, HASH, VECTOR).take(rows[places]), band[places]
        times = sizes[band] / np.bincount(band)[band] * (len(rows) / max(len(is_extra), 1))
        return table.append_column(TIMES, [times]).append_column(IS_EXTRA, [is_extra[places]])

    counts = pa.table({"allowed": [allowed.sum()], "given": [eligible.given(inputs).sum()]})
    return {
        "points": first(points),
        "candidates": first(allowed & has_target(job.request)),
        "spacing": counts,
    }


def _bands(
    objective: Objective, vectors: pa.ChunkedArray, rows: np.ndarray, count: int, threads: int
) -> np.ndarray:
    """Numbers the rows by how far they are from any pile of copies, which could fill a uniform sample.

    If there is no sign of one, only the first `count` are numbered.
    """
    size = min(len(rows) // 4, CENTRES)
    if len(rows) > count and size:
        first = to_matrix(vectors.take(rows[: 4 * size]))
        trial = _distances(objective, first[size:], first[:size], threads)
        if np.mean(trial <= _widest_pile(objective, first)) > 0.5:
            distance = _distances(objective, to_matrix(vectors), first[:size], threads)[rows]
            return np.frexp(np.maximum(distance, np.sort(trial)[len(trial) // 2]))[1] // 3 + 1024
    return np.zeros(min(len(rows), count), int)


def covered_points(request: Request, result: Cover) -> float:
    """The sum of the points' scores, whatever their weights."""
    objective = objective_of(request)
    threshold = getattr(objective, "threshold", None)
    return (
        math.fsum(result.similarity.tolist())
        if threshold is None
        else float((result.similarity >= threshold).sum())
    )


def check_default(
    request: Request,
    sample: Parts,
    inputs: Inputs,
    *,
    points: int,
    chosen: int,
    own: int,
    covered: float,
    first_share: float,
) -> None:
    """Refuse a subset that the default made meaningless. `sample` has every share's `sample_share`.

    `chosen` rows are given or picked, and `own` of them are among the `points`. The first of those rows earns
    `first_share` of all the weight.
    """
    if covered - own < _ALONE * min(chosen, points - own) and own < points:
        fault = "each pick covers only itself"
    elif 1 < chosen < points and first_share >= _EVERYTHING and covered >= _EVERYTHING * points:
        fault = "one pick covers everything"
    else:
        return
    name = PARAMETERS[request.objective]
    if points > 1 and (spacing := measure(request, request.k, sample, inputs)):
        raise BadRequest(
            f"the default {name} of {DEFAULTS[name]:g} does not suit these vectors: {fault}. "
            f"Use --{name} auto, which here is {number_for(request, spacing.distance)!r}, or name a number"
        )


def is_crowded(request: Request, picks: np.ndarray, worst: float) -> bool:
    """Whether most picks are near copies of another, while some points have no pick closer than `worst`."""
    objective, picks = _metric(request), picks[: 2 * _PROBES]
    if len(picks) < 4 or request.weight:  # those points may have none
        return False
    far = 1 - worst if objective.unit else -worst
    ratio = _NEAR_COPIES[0][1] if allotted_by(request) else _CROWDED  # a small group is served worse anyway
    near, place = min(_widest_pile(objective, picks), far / ratio), np.arange(len(picks))
    # To the nearest other pick. Any two meet once, at the highest bit in which their places differ.
    runs = [place >> bit for bit in range((len(picks) - 1).bit_length())]
    apart = np.min([_distances(objective, picks, picks, 1, (run, run ^ 1)) for run in runs], axis=0)
    return bool(np.mean(apart < near) > 0.5)


def measure(
    request: Request,
    k: int,
    sample: Parts,
    inputs: Inputs,
    further: Callable[[str], Iterable[pa.Table]] = lambda _: (),
) -> Spacing | None:
    """For k random picks. None if there is no distance to measure."""
    objective, threads = _metric(request), inputs.threads
    inputs.require(min(_HELD * (sample["points"].nbytes + sample["candidates"].nbytes), TASK_MEMORY))
    points, candidates = (
        sample[name].sort_by([(IS_EXTRA, "ascending"), (HASH, "ascending")])
        for name in ("points", "candidates")
    )
    allowed, given = (sum(column.to_pylist()) for column in sample["spacing"].columns)
    values = pa.chunked_array([points[strata.GROUP].unique()]) if allotted_by(request) else None

    def groups(table: pa.Table) -> np.ndarray:
        return np.zeros(len(table), int) if values is None else strata.numbers(table, values).astype(int)

    def picks_for(some: pa.Table) -> tuple[np.ndarray, np.ndarray]:
        """The random picks that they make, and those that make one."""
        picks = to_matrix(some[VECTOR])
        if not has_target(request):
            return picks, np.arange(len(some))
        picks, closeness = np.empty_like(picks), np.full(len(some), -np.inf)
        for offered in chain([candidates], further("candidates")):
            found = strata.cover(objective, some, offered, None, threads)
            rows = np.flatnonzero((found.nearest >= 0) & (found.closeness > closeness))
            picks[rows], closeness[rows] = (
                to_matrix(offered[VECTOR])[found.nearest[rows]],
                found.closeness[rows],
            )
        return picks[rows := np.flatnonzero(closeness > -np.inf)], rows

    def further_picks() -> Iterator[tuple[np.ndarray, np.ndarray, np.ndarray]]:
        for piece in further("points"):
            piece = piece.filter(pc.invert(pc.is_in(piece[HASH], points[HASH].combine_chunks())))
            picks, rows = picks_for(piece)
            yield to_matrix(piece[VECTOR])[rows], picks, groups(piece)[rows]

    picks, rows = picks_for(points)
    # With less, no candidate might cover any row of a target. Its rounding takes off under 0.5%.
    least = 0.0
    if has_target(request) and len(rows):
        least = 1.01 * float(_of_pairs(request, to_matrix(points[VECTOR])[rows], picks)[0])
    if len(rows) < 2:
        return Spacing(least, np.empty(0)) if least else None
    own, pool = (groups(each.filter(~each[IS_EXTRA].to_numpy())) for each in (points, candidates or points))
    seen = np.bincount(own, minlength=groups(points).max() + 1)
    room = np.bincount(pool, minlength=len(seen))[: len(seen)] * allowed // len(pool)
    allotment = np.maximum(apportion.allotments(k + given, seen > 0 if request.balance else seen, room), 1)
    points = points.take(rows)
    found = _spacing(objective, points, picks, groups(points), allotment, threads, further_picks)
    return Spacing(least, np.empty(0)) if least > (found.distance if found else 0) else found


def number_for(request: Request, distance: float) -> float:
    """With it, points at that distance are just covered, or score 1/e."""
    return (
        float(f"{1 / distance:.3g}")
        if request.objective == "rbf"
        else round(1 - float(f"{distance:.3g}"), 15)
    )


def _metric(request: Request) -> Objective:
    return Rbf(1.0) if request.objective == "rbf" else Cosine()


def _distances(
    objective: Objective, points: np.ndarray, picks: np.ndarray, threads: int, groups: Groups | None = None
) -> np.ndarray:
    """To the nearest pick: in squared distance, or in 1 - cosine."""
    closeness = cover(objective, points, picks, None, threads, groups).closeness
    return np.where(1 - closeness > _ROUNDING, 1 - closeness, 0) if objective.unit else -closeness


def of_all_pairs(request: Request, vectors: np.ndarray) -> np.ndarray:
    """The distances between a few rows, rising."""
    first, second = np.triu_indices(len(vectors), 1)
    return _of_pairs(request, vectors[first], vectors[second])


def across(request: Request, points: pa.Table, candidates: pa.Table) -> np.ndarray:
    """The distances from each of a few points to each of a few candidates but itself, rising."""
    first, second = np.nonzero(points[HASH].to_numpy()[:, None] != candidates[HASH].to_numpy())
    return _of_pairs(request, to_matrix(points[VECTOR])[first], to_matrix(candidates[VECTOR])[second])


def _of_pairs(request: Request, first: np.ndarray, second: np.ndarray) -> np.ndarray:
    pair = np.arange(len(first))
    return np.sort(_distances(_metric(request), first, second, 1, (pair, pair)))


def _widest_pile(objective: Objective, vectors: np.ndarray) -> float:
    if objective.unit:
        return _PILE
    squares = _distances(objective, vectors, np.zeros_like(vectors[:1]), 1)
    return 2 * _PILE * float(np.sort(squares)[len(squares) // 2])


def _gap(distance: np.ndarray, times: np.ndarray, widest: float, least: float, has_groups: bool) -> float:
    """The end of the first gap with most points before it, or 0. Each stands for so many `times` itself."""
    order = np.argsort(distance, kind="stable")
    distance, before = distance[order], times[order].cumsum()
    after = before[-1] - before
    for width in _GAP_WIDTHS:
        beyond = after[distance.searchsorted(width * distance, "right") - 1]
        # Some rows of a loose pile lie further out, so its median decides. But small groups lie further
        # from their picks than large ones, and so with groups such a gap must be all but empty.
        is_pile = distance[before.searchsorted(before / 2)] <= widest
        is_pile &= beyond >= has_groups * _GAP**3 * (after - beyond)
        is_gap = (before > after) & (distance > 0) & ((distance <= widest) | is_pile)
        is_gap &= beyond >= np.maximum(_GAP * np.maximum(after - beyond, 1), least)
        if is_gap.any():
            return width * float(distance[is_gap][0])
    return 0.0


def _spacing(
    objective: Objective,
    points: pa.Table,
    picks: np.ndarray,
    group: np.ndarray,
    allotment: np.ndarray,
    threads: int,
    further: Callable[[], Iterable[tuple[np.ndarray, np.ndarray, np.ndarray]]],
) -> Spacing | None:
    """`picks` has a random pick for each point. Near copies of one make way for the extra rows.

    `further` reads more points, picks and groups, for the allotments that those cannot fill.
    """
    vectors, times = to_matrix(points[VECTOR]), points[TIMES].to_numpy()

    def distances(rows: np.ndarray, centres: np.ndarray, groups: Groups | None = None) -> np.ndarray:
        return _distances(objective, vectors[rows], centres, threads, groups)

    def random_picks(count: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """A few draws of so many others of each group, and each one's draw."""
        draw = strata.ranks(group[others]) // count[group[others]]
        used = draw < np.clip(have // count, 1, _DRAWS)[group[others]]
        return others[used], draw[used]

    def to_random_picks(rows: np.ndarray, count: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The distances, and how many picks each group had for them."""
        chosen, draw = random_picks(count)
        own = strata.ranks(group[rows]) % np.clip(have // count, 1, _DRAWS)[group[rows]]
        found = distances(rows, picks[chosen], (group[rows] * _DRAWS + own, group[chosen] * _DRAWS + draw))
        lacking = np.append(np.maximum(count - have, 0), 0)
        for more, more_picks, own_group in further() if len(rows) and lacking.any() else ():
            own_group, kept = np.minimum(own_group, len(count)), np.arange(len(more))
            for centres, radius in piles:
                kept = kept[_distances(objective, more[kept], centres, threads) > radius]
            kept = kept[strata.ranks(own_group[kept]) < lacking[own_group[kept]]]
            lacking -= np.bincount(own_group[kept], minlength=len(lacking))
            found = np.minimum(found, distances(rows, more_picks[kept], (group[rows], own_group[kept])))
        return found, count - lacking[:-1]

    def apart_from_copies() -> Spacing | None:
        """If, but for copies, half of the points can be picked, the job should just tell them apart."""
        usual = _quantile(distances(np.arange(len(points)), vectors[:1]), 0.5)
        distance = max(least, usual / _NEAR_COPIES[0][1])
        return Spacing(distance, np.empty(0)) if distance else None

    rows, drawn = np.arange(len(points)), np.flatnonzero(~points[IS_EXTRA].to_numpy())
    least, widest = 0.0, _widest_pile(objective, vectors)
    piles: list[tuple[np.ndarray, float]] = []
    while True:
        spare = max(len(drawn) - allotment.sum(), len(drawn) // 8, 1)
        probes, others = np.split(drawn, [min(_PROBES, len(drawn) // 2, spare)])
        have = np.bincount(group[others], minlength=len(allotment))
        probes = probes[have[group[probes]] > 0]
        found, used = to_random_picks(probes, allotment)
        if not len(found) or (len(rows) < len(points) and total(times[rows]) <= 2 * allotment.sum()):
            return apart_from_copies()
        gap = 0.0
        if np.mean(found <= widest) > 0.5:
            rest = np.setdiff1d(rows[have[group[rows]] > 0], random_picks(allotment)[0])
            rest = rest[:: (step := len(rest) * max(len(others), used.sum()) // _GAP_PAIRS + 1)]
            # The further picks belong to the sample too, so each of its rows stands for fewer.
            larger = 1 + (used - np.minimum(allotment, have)).sum() / len(drawn)
            beyond = allotment.sum() / _PICKS_FOR_A_ROW / step * larger
            gap = _gap(to_random_picks(rest, allotment)[0], times[rest], widest, beyond, len(allotment) > 1)
        near = max(gap, *(_quantile(found, share) / ratio for share, ratio in _NEAR_COPIES))
        if 2 * np.count_nonzero(found <= near) <= len(found):
            break
        # Most random picks are spent on copies of a few rows, where the job should spend one on each.
        piles.append((vectors[probes[found <= near]], near))
        apart = distances(rows, piles[-1][0])
        spread, is_kept = float(found[found <= near].max()), apart > near
        if not objective.unit and is_kept.any():  # every copy's score rises with each further pick
            ratio = total(times[rows]) / total(times[rows[is_kept]])
            spread = min(spread * ratio, _quantile(apart[is_kept], 0.5))
        least = max(least, spread, gap / 2)
        if (
            len(rows) <= 2 * allotment.sum()
        ):  # what would be left may be piles too, with one row in the sample
            half = to_random_picks(probes, np.maximum(used // 2, 1))[0]
            if np.count_nonzero(half <= near) < _ALL_PILES * np.count_nonzero(found <= near):
                return apart_from_copies()
        rows = rows[is_kept]
        drawn = rows[np.argsort(scramble(rows))]  # or the extra rows would all be picks, and none a probe

    # A probe may be among the rows that are drawn for picks. With a target it then has its nearest candidate.
    drawn_too = probes[: int(len(probes) * _chance(allotment.sum() / total(times[rows])))]
    own = distances(drawn_too, picks[drawn_too], (np.arange(len(drawn_too)),) * 2)
    found[: len(own)] = np.where(own > near, own, found[: len(own)])
    median = _quantile(found := found[found > near], 0.5)
    # One pick should cover its copies.
    return Spacing(median, found) if median >= least else Spacing(least, np.empty(0))


def _chance(draws: float) -> float:
    """That a row is drawn, at so many draws for each: about 1 - exp(-draws), in the same bits anywhere."""
    return 1 - 1 / (1 + draws * (1 + draws * (1 / 2 + draws / 6)))


def _quantile(values: np.ndarray, share: float) -> float:
    """Of those above 0, if any."""
    positive = np.sort(values[values > 0])
    return float(positive[int(share * len(positive))]) if len(positive) else 0.0
