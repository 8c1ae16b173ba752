"""Scoring a share from the records that an earlier pass left as a memo: see `kernels.records`.

Only a refresh reads any. Labels only decide which memos are read and replaced.
"""

import re
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from xxhash import xxh3_64_hexdigest

from medoid.jobs.memos import Memo, Memos, Tops
from medoid.jobs.request import REFRESH, is_picking, objective_of
from medoid.jobs.score import estimates
from medoid.jobs.shares import group_objectives
from medoid.jobs.tasks import Inputs, Job, Task
from medoid.kernels import records
from medoid.kernels.exact import Cover, cover_seconds
from medoid.kernels.records import Records, Side
from medoid.kernels.unread import Unread, cover_unread
from medoid.rows.placement import Span
from medoid.rows.schema import HASH, VECTOR, to_matrix

_MANY_PICKS = 4096
"""With fewer, leaving records would slow a cold job, and measuring them again would be most of a warm one."""
_MUCH_WORK = 3_000_000  # picks times dimensions. From here on, leaving them adds 3% to the pass at most
_SAMPLED = 20  # picks in a label
_LEAST_LIKENESS = 0.5
_LEAST_KIN = 0.95  # of the picks. Two lists that have parted further each keep their own memos
# Memos that are labelled r1 may have been made from damaged rows.
_LABEL = re.compile(r"r2-([0-9a-f]{8})-([1-9][0-9]*)-([0-9a-f]{16})-((?:[0-9a-f]{8})+)")
_TYPES = re.compile(rb"(<u8 ){3}[<|]u[124] <u[24]( <f8)?")


class _List(NamedTuple):
    """What a label tells of a memo's picks."""

    length: int
    digest: str
    sample: str
    """Half of the fingerprints of a few."""

    @staticmethod
    def of(prints: np.ndarray) -> "_List":
        sample = prints[_sampled(len(prints))].astype("<u4").tobytes().hex()
        return _List(len(prints), xxh3_64_hexdigest(prints.data), sample)

    def label(self, line: str) -> str:
        """The memos of one *line* descend from each other."""
        return f"r2-{line}-{self.length}-{self.digest}-{self.sample}"

    def likeness(self, prints: np.ndarray) -> float:
        """About the share of those picks that it has too, in the same order."""
        sample, own = np.frombuffer(bytes.fromhex(self.sample), "<u4"), prints.astype("<u4")
        early = sample[: np.count_nonzero(_sampled(self.length) < len(prints))]
        return _shared(own[np.isin(own, early)], early) / len(early) * min(self.length / len(prints), 1)


class _Found(NamedTuple):
    memo: Memo
    line: str
    picks: _List


def is_refresh(job: Job) -> bool:
    return REFRESH in job.attachments


def extra_bytes(job: Job, rows: int, picks: int) -> int:
    return records.extra_bytes(rows, picks, is_refresh(job)) * _has_records(job, picks)


def goes_by_blocks(job: Job, picks: int) -> bool:
    """Whether a plain `cover` loses nothing by it. More picks get axes and records, which need all rows."""
    return picks < _MANY_PICKS and not is_refresh(job)


def cover(
    job: Job,
    task: Task,
    inputs: Inputs,
    points: pa.Table,
    picks: pa.Table,
    weights: np.ndarray | None = None,
    again: bool = False,
) -> Cover:
    """As `group_objectives.cover`, for points of the task's share. This job may cover them `again`."""
    memos, threads = inputs.memos, inputs.threads
    if inputs.unread is not None and isinstance(vectors := inputs.vectors(points), Unread):
        return cover_unread(objective_of(job.request), vectors, to_matrix(picks[VECTOR]), weights, threads)
    if memos is None or not (len(points) and len(picks) and _has_records(job, len(picks))):
        return group_objectives.cover(job.request, points, picks, weights, threads)
    objective = objective_of(job.request)
    rows, chosen = (Side.of(objective, to_matrix(table[VECTOR]), threads) for table in (points, picks))
    tops, own = Span(task.partitions.start, task.partitions.stop, len(job.rows)).tops, _List.of(chosen.prints)
    worth = cover_seconds(len(points), len(picks), job.schema.dim) / threads
    earlier, kin = _recalled(memos, tops, chosen.prints, worth) if is_refresh(job) else (None, [])
    whole, left = records.cover(objective, points[HASH].to_numpy(), rows, chosen, earlier, threads)
    if left:
        left = left if again or len(picks) < _MANY_PICKS else replace(left, closeness=None)
        new = Memo(tops, own.label(min((each.line for each in kin), default=own.digest[:8])))
        inside = [each.memo for each in kin if tops[0] <= each.memo.tops[0] and each.memo.tops[1] <= tops[1]]
        memos.keep(new, _sections(left), is_refresh(job), inside)
    return whole


def _has_records(job: Job, picks: int) -> bool:
    request = job.request
    is_plain = estimates.is_plain(request) and not (request.weight or job.attachments.get("given"))
    is_long = picks >= _MANY_PICKS and picks * job.schema.dim >= _MUCH_WORK
    return is_picking(request) and is_plain and (is_refresh(job) or is_long)


def _sampled(picks: int) -> np.ndarray:
    """Ranks that are denser at the start, since a later job may take only the first picks."""
    return np.unique(picks * np.arange(_SAMPLED) ** 2 // _SAMPLED**2)


def _shared(prints: np.ndarray, others: np.ndarray) -> int:
    return int(np.count_nonzero(records.places_in(prints, others) >= 0))


def _found(memos: Memos, tops: Tops, worth: float) -> list[_Found]:
    """The newest last."""
    matches = ((memo, _LABEL.fullmatch(memo.label)) for memo in memos.find(tops, worth))
    found = (_Found(memo, it[1], _List(int(it[2]), it[3], it[4])) for memo, it in matches if it)
    return sorted(found, key=lambda each: each.memo.written)


def _best(found: list[_Found], tops: Tops, prints: np.ndarray) -> list[_Found]:
    """The memos of the most promising list of picks, by rising range."""
    by_list, own = defaultdict[_List, dict[Tops, _Found]](dict), _List.of(prints)
    for each in found:
        by_list[each.picks][each.memo.tops] = each

    def promise(picks: _List) -> tuple[int, bool, float, float]:
        memos = [each.memo for each in by_list[picks].values()]
        covered = min(sum(memo.overlap(tops) for memo in memos), tops[1] - tops[0])
        return covered, picks == own, likeness[picks], max(memo.written for memo in memos)

    likeness = {picks: picks.likeness(prints) for picks in by_list}
    best = max((picks for picks in by_list if likeness[picks] >= _LEAST_LIKENESS), key=promise, default=None)
    return [each for _, each in sorted(by_list[best].items())] if best else []


def _recalled(
    memos: Memos, tops: Tops, prints: np.ndarray, worth: float
) -> tuple[Records | None, list[_Found]]:
    """With the memos of their line, if these picks carry it on."""
    for _ in range(2):  # another job may replace a memo between the two calls
        best = _best(found := _found(memos, tops, worth), tops, prints)
        parts = [part for each in best if (part := _records(memos.read(each.memo)))]
        if len(parts) == len(best):
            break
    if not parts:
        return None, []
    earlier = Records.joined([each for each in parts if np.array_equal(each.picks, parts[0].picks)])
    is_kin = _shared(prints, earlier.picks) >= _LEAST_KIN * max(len(prints), len(earlier.picks))
    lines = {each.line for each in best if is_kin}
    return earlier, [each for each in found if each.line in lines]


def _sections(left: Records) -> list[memoryview]:
    arrays = [left.picks, left.keys, left.points, left.counts, left.ranks]
    arrays += [] if left.closeness is None else [left.closeness]
    types = " ".join(each.dtype.str for each in arrays).encode()
    return [memoryview(types), *(np.ascontiguousarray(each).view(np.uint8).data for each in arrays)]


def _records(sections: Sequence[memoryview] | None) -> Records | None:
    if not (sections and _TYPES.fullmatch(sections[0])):  # any of a node's files has sound sections
        return None
    return Records(*map(np.frombuffer, sections[1:], bytes(sections[0]).decode().split()))
