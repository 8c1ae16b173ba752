"""For a small k and many small leaves: each pool takes all the rows of some leaves, and acts as one leaf.

A leaf with a few hundred rows can neither narrow them down nor show that half of greedy is safe. Their union
is as random a share as they are, and can do both. Each row travels once. journal/pools.md has the trials.
"""

from dataclasses import replace
from itertools import pairwise

import msgspec
import numpy as np
import pyarrow as pa

from medoid.jobs.select import direct
from medoid.jobs.select.common import costs_of, flat_sizes, frame_of, problem_of, task_of
from medoid.jobs.select.leaves import Leaves, Part, check_intake
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage
from medoid.tree import wire
from medoid.tree.costs import USUAL_MEMORY
from medoid.tree.leaf import LeafBudget, coreset
from medoid.tree.tuning import TUNING

NAME = "pool"


class PoolOrder(msgspec.Struct, frozen=True, array_like=True, tag="pool"):
    """The output has two buckets: the core-set, and the pool's own answer."""

    rows: int
    budget: LeafBudget
    place: tuple[int, int]
    """Its number, of so many."""

    def run(self, job: Job, inputs: Inputs) -> Output:
        share, problem = wire.candidates_in(inputs.joined("rows"), job.schema), problem_of(job, inputs)
        check_intake((self.rows, 0), len(share), 0)
        problem = replace(problem, least_pairs=len(share) * TUNING.pool_pairs * min(job.schema.dim, 768))
        core = coreset(problem, share.vectors, None, self.budget, frame_of(job, inputs), *self.place)
        packer = wire.Packer(share, core.twins, core.sample, core.bits, problem.threads)
        table = pa.concat_tables([packer.bucket(core.picks, has_sample=True), packer.bucket(core.finalist)])
        bits = wire.FLOAT_BITS if core.sample.space.centre is None else core.bits
        return Output(table, msgspec.msgpack.encode((len(core.picks), len(core.sample), bits)), np.arange(3))


def after_leaves(job: Job, leaves: Leaves, reports: Reports) -> Stage | None:
    """None if the root has no room for what the pools could not narrow down."""
    if NAME not in reports:
        return _stage(job, leaves)
    sent = np.array([msgspec.msgpack.decode(report) for report in reports[NAME]])
    (picks, rows), candidates = sent[:, :2].sum(axis=0).tolist(), leaves.count("candidates")
    cost = replace(costs_of(job), bits=int(sent[:, 2].max())).picking(picks, rows, 1.5)
    if cost[0] > USUAL_MEMORY:
        return None
    pulls = Pull(NAME, (0, len(sent)), (0, 1), name="sent"), Pull(NAME, (0, 1), (1, 2), name="finalist")
    task = task_of(job, 0, pulls, direct.RootOrder((picks, rows), candidates, False, 3), cost)
    reason = f"one task can take the picks of all {candidates:,} rows"
    return Stage(name="root", round=3, tasks=(task,), picks=picks, demand=rows, reason=reason)


def _stage(job: Job, leaves: Leaves) -> Stage:
    k, starts = job.request.k, np.cumsum([0, *(leaf.candidates for leaf in leaves.reports)])
    rows, each = int(starts[-1]), max(TUNING.pool_rows, TUNING.pool_rows_per_pick * k)
    count = max(rows // each, 2)
    ends = np.unique(starts.searchsorted(np.arange(count + 1) * rows // count))
    sizes = np.diff(starts[ends]).tolist()
    budget = flat_sizes(job, k, rows, rows // len(sizes)).coreset_budget()
    tasks = tuple(
        task_of(
            job,
            index,
            [msgspec.structs.replace(leaves.pull(Part.ROWS), tasks=span, name="rows")],
            PoolOrder(size, budget, (index, len(sizes))),
            costs_of(job).leaf(size, k),
        )
        for index, (span, size) in enumerate(zip(pairwise(ends.tolist()), sizes, strict=True))
    )
    reason = f"the leaves have too few rows to judge by, so {len(tasks):,} pools take all {rows:,}"
    return Stage(name=NAME, round=2, tasks=tasks, picks=rows, demand=rows, reason=reason, joins=True)
