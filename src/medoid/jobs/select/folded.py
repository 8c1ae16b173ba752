"""The mergers and their root as one task, which frees the mergers' round for a `min_gain` to score again.

It pulls a few mergers' inputs at a time, so it needs little more memory than one, and gives the same picks.
"""

import threading
from collections.abc import Sequence
from dataclasses import replace
from functools import lru_cache

import msgspec
import numpy as np
import pyarrow as pa

from medoid.jobs.score.scoring import Round
from medoid.jobs.select import by_hash, by_region
from medoid.jobs.select.common import sizes_of, task_of
from medoid.jobs.select.leaves import LeafReport, Leaves
from medoid.jobs.select.mergers import MergeOrder
from medoid.jobs.sweep import share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task, by_name
from medoid.kernels.threads import map_in_threads
from medoid.rows.ipc import decode_table, encode_table
from medoid.tree import costs

_MOST_AT_ONCE = 8
_MANY_SLICES, _SPAN_BYTES = 30_000, 300_000_000
_ROW_BYTES = 32  # of a sampled row, beside its numbers
_EDGE_BYTES = 64  # of all the offers, for each sampled row


class RootOrder(msgspec.Struct, frozen=True, array_like=True, tag="folded"):
    stage: str
    leaves: list[LeafReport]
    at_once: int
    spans: list[tuple[int, int]]
    """Ranges of buckets that are pulled as one, for several mergers."""

    def run(self, job: Job, inputs: Inputs) -> Output:
        leaves = Leaves(job, self.stage, self.leaves)
        mergers = _unfolded(job, leaves, {}).tasks
        at_once, lock = min(self.at_once, len(mergers), inputs.threads), threading.Lock()

        @lru_cache(1)
        def pulled_span(span: tuple[int, int]) -> pa.Table:
            return pa.concat_tables(inputs.tables(_of_span(leaves, span).name)[:]).combine_chunks()

        def from_leaves(pull: Pull) -> Sequence[pa.Table]:
            if span := _span_of(leaves, pull, self.spans):
                with lock:
                    table = pulled_span(span)
                own = np.arange(*pull.buckets or ()) - span[0]  # each bucket is a row
                return [table.take(np.arange(len(table)).reshape(len(self.leaves), -1)[:, own].ravel())]
            tables = inputs.tables(_later(pull).name)
            return tables if pull.in_pieces else tables[:]

        def merge(task: Task) -> Output:
            pulls = [pull for pull in task.pulls if pull.stage == self.stage]
            pulled = {**inputs.pulled, **by_name(pulls, map(from_leaves, pulls))}
            order = msgspec.msgpack.decode(task.params, type=MergeOrder)
            return order.run(job, replace(inputs, pulled=pulled, threads=-(-inputs.threads // at_once)))

        offers = map_in_threads(merge, mergers, at_once)
        pulled_span.cache_clear()
        (root,) = _unfolded(job, leaves, {"merge": [each.report for each in offers]}).tasks
        inputs.require(root.memory)
        pulls = [pull for pull in root.pulls if pull.stage in ("merge", self.stage)]
        # Copies, so that the offers that the root does not take are freed.
        tables = [
            [decode_table(encode_table(each.slice(pull.buckets))) for each in offers[slice(*pull.tasks)]]
            if pull.stage == "merge"
            else from_leaves(pull)[:]
            for pull in pulls
        ]
        del offers
        order = msgspec.msgpack.decode(root.params, type=by_region.RootOrder | by_hash.RootOrder)
        output: Output = order.run(job, replace(inputs, pulled={**inputs.pulled, **by_name(pulls, tables)}))
        round = msgspec.structs.replace(msgspec.msgpack.decode(output.report, type=Round), number=2)
        return replace(output, report=msgspec.msgpack.encode(round))


def stage(job: Job, leaves: Leaves, merge: Stage) -> Stage:
    offers = sum(msgspec.msgpack.decode(task.params, type=MergeOrder).wanted.count for task in merge.tasks)
    rows = leaves.count("sampled")
    if leaves.evidence.is_near_search:  # its sample is larger only as the given points keep most of the rows
        rows = min(rows, sizes_of(job).rows)
    spans = _spans(job, leaves, merge.tasks)
    held = share_bytes(job, offers) + _EDGE_BYTES * rows + 3 * _SPAN_BYTES * bool(spans)
    each = max(task.memory for task in merge.tasks)
    memory = max(min(held + _MOST_AT_ONCE * each, costs.USUAL_MEMORY), held + each)
    order = RootOrder(leaves.stage, leaves.reports, (memory - held) // each, spans)
    seconds = sum(task.seconds for task in merge.tasks)
    task = task_of(job, 0, _pulls(leaves, merge.tasks, spans), order, (memory, seconds))
    reason = f"{merge.reason}; for the least gain, the root runs them itself"
    return msgspec.structs.replace(merge, name="root", tasks=(task,), reason=reason)


def _unfolded(job: Job, leaves: Leaves, reports: Reports) -> Stage:
    return (by_region if job.request.routing == "region" else by_hash).after_leaves(job, leaves, reports, "")


def _spans(job: Job, leaves: Leaves, mergers: tuple[Task, ...]) -> list[tuple[int, int]]:
    """No hop joins this root's slices, and a slice from each leaf for each merger can make millions."""
    spans, size, row = list[tuple[int, int]](), 0, job.schema.dim * leaves.costs.bits // 8 + _ROW_BYTES
    for task in mergers if len(mergers) * len(leaves.reports) >= _MANY_SLICES else ():
        first, *others = (pull for pull in task.pulls if pull.stage == leaves.stage)
        intake = msgspec.msgpack.decode(task.params, type=MergeOrder).intake
        own = share_bytes(job, intake.picks * intake.part[1]) + intake.rows * row
        if others or not (first.buckets and _is_wide(leaves, first)) or own > _SPAN_BYTES:
            continue
        if spans and spans[-1][1] == first.buckets[0] and size + own <= _SPAN_BYTES:
            spans[-1], size = (spans[-1][0], first.buckets[1]), size + own
        else:
            spans, size = [*spans, first.buckets], own
    return spans


def _is_wide(leaves: Leaves, pull: Pull) -> bool:
    return pull.tasks == (0, len(leaves.reports)) and not pull.in_pieces


def _span_of(leaves: Leaves, pull: Pull, spans: list[tuple[int, int]]) -> tuple[int, int] | None:
    assert pull.buckets
    (first, stop), spans = pull.buckets, spans * _is_wide(leaves, pull)
    return next((span for span in spans if span[0] <= first and stop <= span[1]), None)


def _of_span(leaves: Leaves, span: tuple[int, int]) -> Pull:
    return _later(leaves.pull(span[0], span[1] - 1))


def _pulls(leaves: Leaves, mergers: tuple[Task, ...], spans: list[tuple[int, int]]) -> list[Pull]:
    """All that the mergers and their root may take from the leaves."""
    pulls = [pull for task in mergers for pull in task.pulls if pull.stage == leaves.stage]
    pulls += [leaves.finalist, leaves.sample, *leaves.unrouted]
    single = (_later(pull) for pull in pulls if not _span_of(leaves, pull, spans))
    return list(dict.fromkeys([*single, *(_of_span(leaves, span) for span in spans)]))


def _later(pull: Pull) -> Pull:
    """Named by what it takes, since mergers have the same names for different buckets."""
    return msgspec.structs.replace(pull, in_pieces=True, name=f"{pull.tasks}{pull.buckets}")
