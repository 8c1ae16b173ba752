"""Scoring a share from the records that an earlier pass left as a memo: see `kernels.records`.

A memo's label has the number of its picks, a digest of them all, and a few of their fingerprints, by which a
task sees whether the list is like its own. That only decides which memo is read. Only a refresh reads any.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace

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
from medoid.rows.placement import Span
from medoid.rows.schema import HASH, VECTOR, to_matrix

_FORM = "records1"
_MANY_PICKS = 4096
"""With fewer, leaving records would slow a cold job, and measuring them again would be most of a warm one."""
_SAMPLED = 20  # picks in a label
_LEAST_LIKENESS = 0.5
_OUTGROWN = 0.8  # of a memo's picks. A shorter list does not replace it


def is_refresh(job: Job) -> bool:
    return REFRESH in job.attachments


def extra_bytes(job: Job, rows: int, picks: int) -> int:
    return records.extra_bytes(rows, picks, is_refresh(job)) * _has_records(job, picks)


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
    if memos is None or not (len(points) and len(picks) and _has_records(job, len(picks))):
        return group_objectives.cover(job.request, points, picks, weights, threads)
    objective = objective_of(job.request)
    rows, chosen = (Side.of(objective, to_matrix(table[VECTOR]), threads) for table in (points, picks))
    own = Memo(Span(task.partitions.start, task.partitions.stop, len(job.rows)).tops, _label(chosen.prints))
    worth = cover_seconds(len(points), len(picks), job.schema.dim) / threads
    earlier, read = _recalled(memos, own, chosen.prints, worth) if is_refresh(job) else (None, [])
    whole, left = records.cover(objective, points[HASH].to_numpy(), rows, chosen, earlier, threads)
    if left:
        left = left if again or len(picks) < _MANY_PICKS else replace(left, closeness=None)
        memos.keep(own, _sections(left), is_refresh(job), [each for each in read if _replaces(own, each)])
    return whole


def _has_records(job: Job, picks: int) -> bool:
    request = job.request
    is_plain = estimates.is_plain(request) and not (request.weight or job.attachments.get("given"))
    return is_picking(request) and is_plain and (is_refresh(job) or picks >= _MANY_PICKS)


def _sampled(picks: int) -> np.ndarray:
    """Ranks that are denser at the start, since a later job may take only the first picks."""
    return np.unique(picks * np.arange(_SAMPLED) ** 3 // _SAMPLED**3)


def _label(prints: np.ndarray) -> str:
    sample = prints[_sampled(len(prints))].astype("<u4").tobytes().hex()
    return f"{_FORM}-{len(prints)}-{xxh3_64_hexdigest(prints.data)}-{sample}"


def _length(label: str) -> int:
    return int(label.split("-")[1])


def _likeness(label: str, prints: np.ndarray) -> float:
    """About the share of these picks that its list has too, in the same order."""
    try:
        form, length, _, sample = label.split("-")
        theirs = np.frombuffer(bytes.fromhex(sample), "<u4")[_sampled(int(length)) < len(prints)]
    except (ValueError, IndexError):
        return 0.0
    found = float((records.places_in(prints.astype("<u4"), theirs) >= 0).mean())
    return found * min(int(length) / len(prints), 1) * (form == _FORM)


def _replaces(new: Memo, old: Memo) -> bool:
    is_inside = new.overlap(old.tops) == old.overlap(old.tops)
    return is_inside and _length(new.label) >= _OUTGROWN * _length(old.label)


def _best(found: list[Memo], own: Memo, prints: np.ndarray) -> list[Memo]:
    """The memos of the most promising list of picks, by rising range."""
    by_label = defaultdict[str, dict[Tops, Memo]](dict)
    for memo in sorted(found, key=lambda memo: memo.written):
        by_label[memo.label][memo.tops] = memo

    def promise(label: str) -> tuple[int, bool, float]:
        memos, width = by_label[label].values(), own.overlap(own.tops)
        covered = min(sum(memo.overlap(own.tops) for memo in memos), width)
        return covered, label == own.label, max(memo.written for memo in memos)

    for label in sorted(by_label, key=promise, reverse=True):
        if _likeness(label, prints) >= _LEAST_LIKENESS:
            return [memo for _, memo in sorted(by_label[label].items())]
    return []


def _recalled(memos: Memos, own: Memo, prints: np.ndarray, worth: float) -> tuple[Records | None, list[Memo]]:
    for _ in range(2):  # another job may replace a memo between the two calls
        best = _best(memos.find(own.tops, worth), own, prints)
        parts = [_records(sections) for sections in map(memos.read, best) if sections]
        if len(parts) == len(best):
            break
    parts = [each for each in parts if np.array_equal(each.picks, parts[0].picks)]
    return Records.joined(parts) if parts else None, best


def _sections(left: Records) -> list[memoryview]:
    arrays = [left.picks, left.keys, left.points, left.counts, left.ranks]
    arrays += [] if left.closeness is None else [left.closeness]
    types = " ".join(each.dtype.str for each in arrays).encode()
    return [memoryview(types), *(np.ascontiguousarray(each).view(np.uint8).data for each in arrays)]


def _records(sections: Sequence[memoryview]) -> Records:
    return Records(*map(np.frombuffer, sections[1:], bytes(sections[0]).decode().split()))
