"""The stage "complete": a list that the least gain has thinned keeps half of greedy's value, or is refused.

The search is made for k picks. It may miss rows that gain just enough, and greedy's list may be only those.
So each list, or each group's part of it, must meet one of these before it is scored:

- It has all its places, or the least gain for each empty one would add next to nothing. So it is as good as
  what a number of picks gives.
- It has earned as much as is left, which is half of any optimum.
- Every candidate has been raced. Those that gain enough are added, unless they would add next to nothing.

To double a long list's value takes many rows, and some of those would show. So a candidate is raced only to a
level that it draws by lot: one that would add a 64th of the value is always found, and one with half of that
half of the time. If many are found, they are added, and all race again at half the levels.
"""

import math
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import TooLarge
from medoid.jobs.options import avoid, least_gain, spare_gain
from medoid.jobs.options.least_gain import ENDS, GAIN
from medoid.jobs.options.spare_gain import Race, TooDear
from medoid.jobs.parts import Parts, pack
from medoid.jobs.shares import strata
from medoid.jobs.shares.rereading import SEEN, Source
from medoid.jobs.sweep import share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.kernels.codes import scramble
from medoid.rows.schema import VECTOR, to_matrix
from medoid.tree.relisting import MOST_LOST

NAME = "complete"
OUTPUT = Pull(NAME, (0, 1), name="finalists")

MOST_WORK = 1 << 47
"""Pairs times dimensions, or about ten minutes of a core."""
_HEAVY_ROWS = 4096
_SHORT = 64  # least gains. In a list that is worth no more, every candidate is raced down to the least gain
_STRONG = 1.5  # least gains, of a pick that is beyond doubt
_MOST_MISSED = 1 / 8  # of the value: what a race may show to be missing, and yet be the last
_SAME_VALUE = 0.02  # a list that would gain no more than this share stays as it is
_FEW = 16  # picks, which are added one at a time. Then a turn may add an eighth more
_NEARLY = 0.9  # of its gain, which a pick must keep after the others of its turn


def stage(source: Source, reports: Reports, round: int, pulls: tuple[Pull, ...], params: bytes) -> Stage:
    job = source.job
    centres = min(job.request.k, source.eligible) + job.attachments.get("given", 0)
    held = 4 * centres + 3 * min(spare_gain.batch_rows(job) + centres + _HEAVY_ROWS, source.eligible)
    task = Task(index=0, pulls=pulls, params=params, memory=share_bytes(job, held), seconds=0.02)
    reason = "one task shows that the list has half of greedy's value, or adds the rows that it lacks"
    task = avoid.on_demand(job, reports, spare_gain.racing(source, task, centres))
    return Stage(name=NAME, round=round, tasks=(task,), reason=reason)


def run(source: Source, inputs: Inputs, given: pa.Table, parts: Parts) -> Output:
    """From the parts of `least_gain.thinned`. It reports the list's length."""
    (name,) = parts.keys() - {ENDS, least_gain.UNTHINNED}
    picks, ends = parts[name], parts[ENDS]
    for base, is_retried in _attempts(source.job, picks, ends):
        with suppress(TooDear):
            if (is_open := _in_doubt(source.job, picks, ends, base)).any():
                picks, ends = _completed(source, inputs, given, picks, ends, base, is_open, is_retried)
            break
    else:
        raise _refusal(source.job, len(picks))
    picks = picks.drop_columns(GAIN)
    return Output(pack(parts | {name: picks, ENDS: ends}), msgspec.msgpack.encode(len(picks)))


def _attempts(job: Job, picks: pa.Table, ends: pa.Table) -> Iterator[tuple[np.ndarray, np.ndarray]]:
    """The strictest first: a value that counts besides each group's picks, and the picks to try anew."""
    number, gains, least = least_gain.numbers(picks, ends), picks[GAIN].to_numpy(), least_gain.enough(job)
    nothing, none = np.zeros(len(ends)), np.zeros(len(picks), bool)
    # In a short list, a weak pick that was taken out of turn can leave many others just short.
    is_short = np.bincount(number, gains, len(ends)) <= _SHORT * least
    if (
        is_weak := (is_short & _in_doubt(job, picks, ends, nothing))[number] & (gains < _STRONG * least)
    ).any():
        yield nothing, is_weak
    yield nothing, none
    if (given := ends["given"].to_numpy()).any():
        yield given, none


def _in_doubt(job: Job, picks: pa.Table, ends: pa.Table, base: np.ndarray) -> np.ndarray:
    """Marks the groups whose part no bound vouches for."""
    number, left = least_gain.numbers(picks, ends), ends["left"].to_numpy()
    value = np.bincount(number, picks[GAIN].to_numpy(), len(ends))
    empty = ends["places"].to_numpy() - np.bincount(number, minlength=len(ends))
    is_short = empty * least_gain.enough(job) > MOST_LOST * (base + value)
    spare = base + value - left
    if max(math.fsum(spare.tolist()), math.fsum(spare[is_short].tolist())) >= 0:
        return np.zeros(len(ends), bool)
    return is_short & (spare < 0) & (value + left >= least_gain.enough(job))


def _completed(
    source: Source,
    inputs: Inputs,
    given: pa.Table,
    picks: pa.Table,
    ends: pa.Table,
    base: np.ndarray,
    is_open: np.ndarray,
    is_retried: np.ndarray,
) -> tuple[pa.Table, pa.Table]:
    job, least, places = source.job, least_gain.enough(source.job), ends["places"].to_numpy()
    number, gains = least_gain.numbers(picks, ends), picks[GAIN].to_numpy()
    value = np.bincount(number, gains, len(ends))
    head = picks.filter(~is_retried)
    chosen = strata.columns(
        pa.concat_tables([given, head.drop_columns(GAIN)]) if len(given) else head, VECTOR
    )
    race = Race(source, inputs, partial(least_gain.among, ends, np.append(is_open, False)), chosen, MOST_WORK)
    if not race.can_finish:
        raise TooDear
    free = places - np.bincount(number[~is_retried], minlength=len(ends))
    added, sure, is_due = [picks[:0]], (base + value) / _SHORT, is_open
    while is_due.any():
        levels = partial(_levels, ends, np.where(is_due, sure, np.inf), least, len(added))
        found, is_all = _gaining(job, inputs, race, picks.schema, levels)
        added.append(new := _by_greedy(job, race, found, ends, free))
        of_new = least_gain.numbers(new, ends)
        missing = np.bincount(of_new, np.maximum(new[GAIN].to_numpy(), sure[of_new]), len(ends))
        is_settled = is_all & ((sure <= least) | (missing <= _MOST_MISSED * (base + value)))
        is_due, sure = is_due & (free > 0) & ~is_settled, sure / 2

    more = pa.concat_tables(added)
    of_more = least_gain.numbers(more, ends)
    lost = np.bincount(number, gains * is_retried, len(ends))
    is_better = np.bincount(of_more, more[GAIN].to_numpy(), len(ends)) > lost + _SAME_VALUE * value
    picks = pa.concat_tables(
        [picks.filter(~(is_retried & is_better[number])), more.filter(is_better[of_more])]
    )
    is_spent = np.where(is_better, free > 0, ends["is_spent"].to_numpy())
    return picks, ends.set_column(ends.column_names.index("is_spent"), "is_spent", [is_spent])


def _levels(ends: pa.Table, sure: np.ndarray, least: float, turn: int, rows: pa.Table) -> np.ndarray:
    """By lot, up to the gain that is `sure` to be found in each group. It is infinite for those that rest."""
    lots = (scramble(rows[SEEN].to_numpy().view(np.uint64), turn) >> np.uint64(11)) + np.uint64(1)
    return np.maximum(lots * 2.0**-53 * sure[least_gain.numbers(rows, ends)], least)


def _gaining(
    job: Job, inputs: Inputs, race: Race, schema: pa.Schema, levels: Callable[[pa.Table], np.ndarray]
) -> tuple[pa.Table, bool]:
    """The best of the candidates that gain enough, with their gains; and whether they are all of them."""
    (most_left, heavy), passes = _heaviest(job, race), avoid.check(job, inputs)
    found, room, count = schema.empty_table(), spare_gain.batch_rows(job), 0
    for offered in race.candidates():
        offered = offered.filter(np.isfinite(levels(offered)))
        steps = race.run(offered, levels(offered), most_left, heavy)
        ((places, gains),) = deque(steps, maxlen=1) or [(np.empty(0, int), np.empty(0))]
        good = _with_gains(offered.take(places), gains).filter(gains >= least_gain.enough(job))
        good = good.filter(passes(to_matrix(good[VECTOR]))).select(schema.names).cast(schema)
        found, count = _best_first(pa.concat_tables([found, good]))[:room], count + len(good)
    return found, count <= room


def _heaviest(job: Job, race: Race) -> tuple[float, pa.Table | None]:
    """The rows with most left to earn, which would make the race too unsure; and the most of any other."""
    best: pa.Table | None = None
    for rows, closeness, left in race.rows():
        rows = rows.append_column("closeness", [closeness]).append_column("left", [left])
        rows = rows if best is None else pa.concat_tables([best, rows])
        best = rows.take(np.argsort(-rows["left"].to_numpy(), kind="stable")[: _HEAVY_ROWS + 1])
    if best is None:
        return 0.0, None
    left = best["left"].to_numpy()
    return (
        (float(left[0]), None) if left[0] <= 2 * left[-1] else (float(left[-1]), best.filter(left > left[-1]))
    )


def _by_greedy(job: Job, race: Race, pool: pa.Table, ends: pa.Table, free: np.ndarray) -> pa.Table:
    """Adds to the race's chosen rows, and takes the places from `free`. The pool is best first."""
    least, added, taken = least_gain.enough(job), [pool[:0]], np.zeros(len(ends), int)
    while len(pool):
        number, alone = least_gain.numbers(pool, ends), pool[GAIN].to_numpy()
        quota = np.minimum(np.where(taken < _FEW, 1, taken // 8), free)
        is_tried = strata.ranks(number) < np.where(quota > 1, 8 * quota, quota)[number]
        gains = race.gains(pool.filter(is_tried), in_turn=True) if quota.max() > 1 else alone[is_tried]
        good = np.flatnonzero(is_tried)[gains >= np.maximum(_NEARLY * alone[is_tried], least)]
        good = good[strata.ranks(number[good]) < quota[number[good]]]
        added.append(_with_gains(pool.take(good), gains[np.flatnonzero(is_tried).searchsorted(good)]))
        race.chosen = pa.concat_tables(
            [race.chosen, strata.columns(added[-1], VECTOR).cast(race.chosen.schema)]
        )
        counts = np.bincount(number[good], minlength=len(ends))
        taken += counts
        free -= counts
        # The best of each group has had its turn, whatever rounding has made of its gain.
        pool = pool.filter((free[number] > 0) & (strata.ranks(number) > 0))
        gains = race.gains(pool) if len(pool) else np.empty(0)
        pool = _best_first(_with_gains(pool, gains).filter(gains >= least))
    return pa.concat_tables(added)


def _with_gains(rows: pa.Table, gains: np.ndarray) -> pa.Table:
    others = [name for name in rows.column_names if name != GAIN]
    return rows.select(others).append_column(GAIN, [gains])


def _best_first(rows: pa.Table) -> pa.Table:
    return rows.take(np.argsort(-rows[GAIN].to_numpy(), kind="stable"))


def _refusal(job: Job, picks: int) -> TooLarge:
    return TooLarge(
        f"the list of picks that gain {job.request.min_gain:g} or more has only {picks:,}, and earns less "
        "than it leaves. The job is too large to rule out that many other rows gain as much. Ask for a "
        "number of picks instead: leave out --min-gain, and set k to the length that you want. The result "
        "shows each pick's gain"
    )
