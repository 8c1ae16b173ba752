"""The middle level: greedy on one region's points, or on a random part of the leaves' picks."""

from collections.abc import Sequence

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import Error
from medoid.jobs.tasks import Inputs, Job, Output, Task
from medoid.tree.batch import Batch
from medoid.tree.contest import Contest
from medoid.tree.messages import MergeOrder, MergeReport
from medoid.tree.summary import with_groups, with_own_groups
from medoid.tree.wire import pack, unpack


def run_merge(job: Job, task: Task, inputs: Inputs, given: np.ndarray | None) -> Output:
    order = msgspec.msgpack.decode(task.params, type=MergeOrder)
    batch = receive(job, inputs.pulled[0], order.rows)
    contest = Contest.of(batch, job.request, order.picks, given, inputs.threads)
    if 0 < order.first < order.picks:
        picks = contest.pick_in_two_steps(order.first, order.picks, order.effort)
    else:
        picks = contest.pick(order.picks, order.effort)
    offer = (
        with_own_groups(contest, picks) if order.groups is None else with_groups(contest, picks, order.groups)
    )
    # The root takes a prefix, so a pick is worth as much as the best one after it.
    gains = np.maximum.accumulate(picks.gain[::-1])[::-1]
    report = MergeReport(len(offer.groups), gains.astype("<f8").tobytes())
    table = pack(offer, paired=order.groups is None)
    return Output(table, msgspec.msgpack.encode(report), np.arange(len(table) + 1))


def receive(job: Job, tables: Sequence[pa.Table], expected: int | None = None) -> Batch:
    """The pulled tables as one batch. They must hold just the rows that their senders reported."""
    rows = sum(map(len, tables))
    if expected is not None and rows != expected:
        raise Error(f"a merge received {rows:,} rows where its sources reported {expected:,}")
    return unpack(tables, job.schema.dim)
