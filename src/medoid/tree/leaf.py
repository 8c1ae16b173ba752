"""The task that reads a partition: it summarises a large share, and sorts its picks by where they go."""

import msgspec
import numpy as np
import pyarrow as pa

from medoid.greedy.greedy import Picks
from medoid.jobs.request import objective_of
from medoid.jobs.tasks import Inputs, Job, Output, Task
from medoid.kernels.search import sort_by_cell
from medoid.rows.placement import mix, partition_of
from medoid.tree.batch import Batch
from medoid.tree.contest import Contest
from medoid.tree.frame import cells_of
from medoid.tree.messages import LeafOrder, LeafReport
from medoid.tree.summary import with_moved_picks, with_own_groups
from medoid.tree.wire import pack

_EVIDENCE = 3.5  # points that a pick must serve to be more than a coincidence


def run_leaf(
    job: Job, task: Task, inputs: Inputs, rows: pa.Table, weights: np.ndarray | None, given: np.ndarray | None
) -> Output:
    """`rows` are those of the share that may be picked, and `given` the vectors already chosen."""
    assert inputs.share is not None and task.partition is not None
    order = msgspec.msgpack.decode(task.params, type=LeafOrder)
    share = Batch.of_rows(rows, weights)
    picks = share if len(share) <= order.quota.whole else _summary(job, share, order, given, inputs.threads)
    finalist = job.request.k if task.partition == 0 and order.sample and picks is not share else 0
    bucket, needs = _route(job, picks, order.buckets, inputs)
    counts = np.bincount(bucket, minlength=order.buckets)
    routed = picks.reorder(sort_by_cell(bucket, order.buckets)) if order.buckets > 1 else picks
    # A share is in hash order, so its first rows are a uniform sample.
    extras = [share.take(np.arange(min(order.sample, len(share)))), picks.take(np.arange(finalist))]
    report = LeafReport.of(task.partition, len(inputs.share), len(share), counts, needs)
    return Output(
        pa.concat_tables([pack(routed), *(pack(extra) for extra in extras if len(extra))]),
        msgspec.msgpack.encode(report),
        np.concatenate([[0], counts, [len(extra) for extra in extras]]).cumsum(),
    )


def _summary(job: Job, share: Batch, order: LeafOrder, given: np.ndarray | None, threads: int) -> Batch:
    """The picks that stand for the share, or the share itself if there is no evidence to drop points on."""
    quota = order.quota
    contest = Contest.of(share, job.request, quota.picks, given, threads)
    sampled = len(share) > 2 * quota.searched and contest.given is None
    searched = contest.among_first(quota.searched) if sampled else contest
    picks = searched.pick(quota.picks, order.effort)
    if len(share) <= quota.most and _are_guesses(picks, share.weight[searched.order], len(share)):
        return share
    return with_moved_picks(contest, picks) if sampled else with_own_groups(contest, picks)


def _are_guesses(picks: Picks, weight: np.ndarray, rows: int) -> bool:
    """Whether most of the share is left unserved while the last picks serve hardly more than themselves.

    A cluster with a point or two in each partition then looks like noise, and dropping points would lose it.
    `weight` is that of the points searched, which may be a sample of the share's `rows`.
    """
    total, unserved = weight.cumsum()[-1], (weight * picks.loss).cumsum()[-1]
    last_gains = np.sort(picks.gain[len(picks.gain) * 3 // 4 :])
    mean = total / len(weight)
    beyond_itself = (last_gains[len(last_gains) // 2] - mean) * rows / len(weight)
    return bool(unserved > total / 2 and beyond_itself < (_EVIDENCE - 1) * mean)


def _route(job: Job, picks: Batch, buckets: int, inputs: Inputs) -> tuple[np.ndarray, np.ndarray]:
    """The bucket of each pick and, by region, each bucket's need."""
    if buckets == 1:
        return np.zeros(len(picks), np.int64), np.zeros(1)
    if job.request.routing == "hash":
        # Another key than the one that settles ties.
        return partition_of(mix(picks.hashes, ~job.request.seed), buckets), np.empty(0)
    objective = objective_of(job.request)
    cell, distance = cells_of(
        inputs.attachments["frame"], picks.vectors.read(), objective.unit, inputs.threads
    )
    return cell, np.bincount(cell, picks.stands_for * objective.loss(distance), buckets)
