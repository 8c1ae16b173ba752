"""Whether any spare candidate would really gain enough after a list's picks. `cut_short` has only a bound.

The last task of the scoring asks. If its sample lacks rows, it reads the partitions, a piece at a time.
Their rows come in random order, so a candidate that lags far behind on the first of them is dropped.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa

from medoid.jobs.options import avoid
from medoid.jobs.request import allotted_by, objective_of
from medoid.jobs.shares import eligible, group_objectives, strata
from medoid.jobs.shares.strata import GROUP
from medoid.jobs.sweep import share_bytes
from medoid.jobs.tasks import Inputs, Job
from medoid.kernels.exact import cover_bytes
from medoid.rows.schema import VECTOR, to_matrix
from medoid.tree import relisting

_MOST_NUMBERS = 1 << 29  # of a snapshot that is read
_PIECE_BYTES = 16 << 20
_FIRST_CANDIDATES, _FIRST_ROWS = 256, 1_024
_DOUBT = 45  # a candidate that gains enough is dropped after a piece with a chance under exp(-45)
_SEEN = "$seen"
"""The share of all rows that come no later than this one."""


@dataclass(frozen=True)
class Pool:
    candidates: Iterable[pa.Table]
    rows: Callable[[], Iterable[pa.Table]]
    """Those that count, with their "weight". Both come in pieces, with _SEEN."""

    @staticmethod
    def held(candidates: pa.Table, rows: pa.Table) -> "Pool":
        candidates, rows = (each.append_column(_SEEN, [np.ones(len(each))]) for each in (candidates, rows))
        pieces = candidates[:_FIRST_CANDIDATES], candidates[_FIRST_CANDIDATES:]
        return Pool(filter(len, pieces), lambda: filter(len, [rows]))

    @staticmethod
    def stored(job: Job, inputs: Inputs, groups: pa.ChunkedArray) -> "Pool":
        return Pool(
            _pieces(job, inputs, groups, is_weighed=False),
            lambda: _pieces(job, inputs, groups, is_weighed=True),
        )


def can_read(job: Job) -> bool:
    return sum(job.rows) * max(job.schema.dim, 64) <= _MOST_NUMBERS


def memory(job: Job, centres: int) -> int:
    """For `Pool.stored`: one partition is held while another is read."""
    piece = min(_piece_rows(job), sum(job.rows))
    held = share_bytes(job, 3 * max(job.rows) + 6 * piece) + 8 * sum(job.rows)
    return held + cover_bytes(piece, max(piece, centres), job.schema.dim)


def may_be_enough(
    job: Job, inputs: Inputs, pool: Pool, chosen: pa.Table, groups: pa.ChunkedArray, most_left: float
) -> bool:
    """In those groups, where no row has more than `most_left` to earn. True too if it is dear to tell."""
    request, threads, passes = job.request, inputs.threads, avoid.check(job, inputs)
    least = request.min_gain
    assert least
    each_has = len(chosen) // max(len(chosen[GROUP].unique()), 1) if allotted_by(request) else len(chosen)
    most_pairs = relisting.most_pairs(objective_of(request), job.schema.dim, each_has)
    closeness, pairs = list[np.ndarray](), 0
    for offered in pool.candidates:
        due = most_pairs * offered[_SEEN][-1].as_py()
        offered = offered.filter(_numbers(offered, groups) < len(groups))
        gains = np.zeros(len(offered))
        for place, rows in enumerate(pool.rows()):
            if (pairs := pairs + _pairs(rows, offered, groups)) > due:
                return True
            if place == len(closeness):
                closeness.append(group_objectives.cover(request, rows, chosen, None, threads).closeness)
            gains += group_objectives.gains_over(request, closeness[place], rows, offered, threads)
            if passes(to_matrix(offered[VECTOR])[gains >= least]).any():
                return True
            expected = least * rows[_SEEN][-1].as_py()  # at least, of one that gains enough
            margin = math.sqrt(2 * _DOUBT * most_left) * math.sqrt(expected)  # by Chernoff's bound
            stays = (gains >= expected - margin) & (gains < least)
            offered, gains = offered.filter(stays), gains[stays]
            if not len(offered):
                break
    return False


def _numbers(table: pa.Table, groups: pa.ChunkedArray) -> np.ndarray:
    return strata.numbers(table, groups) if GROUP in table.column_names else np.zeros(len(table), int)


def _pairs(rows: pa.Table, candidates: pa.Table, groups: pa.ChunkedArray) -> int:
    return int(np.bincount(_numbers(rows, groups), minlength=len(groups))[_numbers(candidates, groups)].sum())


def _piece_rows(job: Job) -> int:
    return _PIECE_BYTES // share_bytes(job, 1)


def _pieces(job: Job, inputs: Inputs, groups: pa.ChunkedArray, is_weighed: bool) -> Iterator[pa.Table]:
    """Of the rows that count, or else of the candidates. Each is twice the last, while there is room."""
    assert inputs.shares
    size, held = min(_FIRST_ROWS if is_weighed else _FIRST_CANDIDATES, _piece_rows(job)), list[pa.Table]()
    for partition in np.flatnonzero(job.rows).tolist():
        own = strata.labelled(job.request, replace(inputs, share=inputs.shares(partition)))
        share = own.share
        assert share is not None
        marks = (eligible.counted if is_weighed else eligible.allowed)(job, own)
        marks &= _numbers(share, groups) < len(groups)
        seen = (sum(job.rows[:partition]) + np.arange(1, len(share) + 1)) / sum(job.rows)
        weight, places = np.ones(len(share)), np.flatnonzero(marks)
        if is_weighed and job.request.weight:
            weight[places] = eligible.weights(job, share, marks)
        share = strata.columns(share, VECTOR).append_column("weight", [weight]).append_column(_SEEN, [seen])
        while len(places):
            some, places = np.split(places, [size - sum(map(len, held))])
            held.append(share.take(some))
            if sum(map(len, held)) == size:
                piece, size, held = (
                    pa.concat_tables(held).combine_chunks(),
                    min(2 * size, _piece_rows(job)),
                    [],
                )
                yield piece
        del own, share
    if held:
        yield pa.concat_tables(held).combine_chunks()
