"""The mergers and their root as one task, which frees the mergers' round for a `min_gain` to score again.

It pulls a few mergers' inputs at a time, so it needs little more memory than one, and gives the same picks.
"""

from collections.abc import Sequence
from dataclasses import replace

import msgspec
import pyarrow as pa

from medoid.jobs.score import Round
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
_EDGE_BYTES = 64  # of all the offers, for each sampled row


class RootOrder(msgspec.Struct, frozen=True, array_like=True, tag="folded"):
    stage: str
    leaves: list[LeafReport]
    at_once: int

    def run(self, job: Job, inputs: Inputs) -> Output:
        leaves = Leaves(job, self.stage, self.leaves)
        mergers = _unfolded(job, leaves, {}).tasks
        at_once = min(self.at_once, len(mergers), inputs.threads)

        def from_leaves(pull: Pull) -> Sequence[pa.Table]:
            tables = inputs.tables(_later(pull).name)
            return tables if pull.in_pieces else tables[:]

        def merge(task: Task) -> Output:
            pulls = [pull for pull in task.pulls if pull.stage == self.stage]
            pulled = {**inputs.pulled, **by_name(pulls, map(from_leaves, pulls))}
            order = msgspec.msgpack.decode(task.params, type=MergeOrder)
            return order.run(job, replace(inputs, pulled=pulled, threads=-(-inputs.threads // at_once)))

        offers = map_in_threads(merge, mergers, at_once)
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
    held = share_bytes(job, offers) + _EDGE_BYTES * rows
    each = max(task.memory for task in merge.tasks)
    memory = max(min(held + _MOST_AT_ONCE * each, costs.USUAL_MEMORY), held + each)
    order = RootOrder(leaves.stage, leaves.reports, (memory - held) // each)
    seconds = sum(task.seconds for task in merge.tasks)
    task = task_of(job, 0, _pulls(job, leaves, merge.tasks), order, (memory, seconds))
    reason = f"{merge.reason}; for the least gain, the root runs them itself"
    return msgspec.structs.replace(merge, name="root", tasks=(task,), reason=reason)


def _unfolded(job: Job, leaves: Leaves, reports: Reports) -> Stage:
    return (by_region if job.request.routing == "region" else by_hash).after_leaves(job, leaves, reports, "")


def _pulls(job: Job, leaves: Leaves, mergers: tuple[Task, ...]) -> list[Pull]:
    """All that the mergers and their root may take from the leaves."""
    pulls = [pull for task in mergers for pull in task.pulls if pull.stage == leaves.stage]
    pulls += [leaves.finalist, leaves.sample, *leaves.unrouted]
    return list(dict.fromkeys(map(_later, pulls)))


def _later(pull: Pull) -> Pull:
    """Named by what it takes, since mergers have the same names for different buckets."""
    return msgspec.structs.replace(pull, in_pieces=True, name=f"{pull.tasks}{pull.buckets}")
