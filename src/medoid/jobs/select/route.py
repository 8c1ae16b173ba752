"""The one decision on how a select goes on from its leaves, and each route's stages and tasks.

direct      one root takes every row, or every leaf's core-set
pools       small leaves' rows are gathered into larger shares, and one root takes their core-sets
by_region   mergers take a region each, and send the root their best offers with their edges
by_hash     mergers take random picks, and all of them and the root take the whole sample
for_target  a sample of the demand goes to every leaf

For a small k, `by_challengers` comes before the leaves, and those run only if it declines.
For a least gain, the mergers are `folded` into their root.
"""

from enum import Enum
from functools import partial

import msgspec

from medoid.jobs.options import avoid
from medoid.jobs.parts import unpack
from medoid.jobs.request import has_target
from medoid.jobs.score.scoring import Round
from medoid.jobs.select import (
    by_challengers,
    by_hash,
    by_region,
    direct,
    folded,
    for_target,
    idle_picks,
    leaves,
    mergers,
    pools,
    stored,
)
from medoid.jobs.select.common import LEADS, costs_of, for_scoring, problem_of, relisting_memory, sizes_of
from medoid.jobs.select.leaves import Leaves
from medoid.jobs.tasks import Inputs, Job, Output, Reports, Stage, Task
from medoid.tree import relisting
from medoid.tree.coreset import Candidates
from medoid.tree.costs import USUAL_MEMORY
from medoid.tree.tuning import TUNING


class Route(Enum):
    DIRECT, BY_REGION, BY_HASH, FOR_TARGET = range(4)


_PLANS = {
    Route.DIRECT: direct,
    Route.BY_REGION: by_region,
    Route.BY_HASH: by_hash,
    Route.FOR_TARGET: for_target,
}


def decide(job: Job, totals: Leaves) -> tuple[Route, str]:
    """And the reason."""
    sizes, candidates, picks = sizes_of(job), totals.count("candidates"), totals.count("picks")
    if direct.takes_rows(job, totals):
        return Route.DIRECT, f"one task can take all {candidates:,} eligible rows"
    if picks < candidates and leaves.lies_in_few(sizes.k, totals.total("heavy"), totals.total("left")):
        return Route.FOR_TARGET, "most of the demand lies in a few rows, too few for each leaf to judge by"
    reason = str(totals.evidence)
    if totals.all("has_coreset"):
        memory, sampled = direct.cost(job, totals)[0], totals.count("sampled")
        is_best = picks + sampled <= TUNING.flat_rows or not sizes.by_region or sizes.most_mergers < 2
        if is_best and picks <= sizes.capacity and memory <= USUAL_MEMORY:
            return Route.DIRECT, f"{reason}; one task can take the picks of all {candidates:,} rows"
    return Route.BY_REGION if sizes.by_region else Route.BY_HASH, reason


def next_stage(job: Job, reports: Reports) -> Stage:
    if has_target(job.request) and not for_target.suits_the_tree(job, reports):
        return for_target.next_stage(job, reports)
    if leaves.NAME not in reports and (stage := by_challengers.next_stage(job, reports)):
        return stage
    if leaves.NAME not in reports:
        return mergers.trial(job, reports) or leaves.stage(job)
    totals = Leaves.of(job, reports)
    if not all(leaf.packed_counts for leaf in totals.reports) and not direct.takes_rows(job, totals):
        is_pooled = leaves.may_pool(job) and totals.all("has_rows")
        return (is_pooled and pools.after_leaves(job, totals, reports)) or leaves.stage(job, leaves.FULL)
    budget = sizes_of(job).budget(len(job.rows)).picks
    has_more = any(budget <= leaf.picks < leaf.candidates for leaf in totals.reports)
    is_short = has_more and totals.count("picks") < job.request.k
    if is_short and totals.stage != leaves.AGAIN and not direct.takes_rows(job, totals):
        # Only a list made from the placement itself leaves its rows in so few partitions.
        return leaves.stage(job, leaves.AGAIN)
    route, reason = decide(job, totals)
    stage = _PLANS[route].after_leaves(job, totals, reports, reason)
    stage = folded.stage(job, totals, stage) if job.request.min_gain and stage.name == "merge" else stage
    if stage.name == "root" and route is not Route.FOR_TARGET and (rows := totals.kept_rows):
        (task,), counts = stage.tasks, [leaf.kept or leaf.candidates for leaf in totals.reports]
        memory, seconds = idle_picks.cost(job, (task.memory, task.seconds), sum(counts), max(counts))
        relists = bool(job.request.min_gain) and not direct.takes_rows(job, totals)
        if relists:
            sizes = job.request.k, sum(counts), max(counts)
            memory = max(memory, relisting_memory(job, task.memory, *sizes))
        params = msgspec.msgpack.encode(_ThenRows(task.params, sum(counts) * relists, max(counts)))
        task = msgspec.structs.replace(
            task, pulls=(rows, *task.pulls), params=params, memory=memory, seconds=seconds
        )
        task = stored.borrowing(job, task) if totals.left_rows_stored else task
        return msgspec.structs.replace(stage, tasks=(task,))
    return stage


def round_of(job: Job, reports: Reports) -> Round:
    """Once the root has reported. Only on its own route does it know of a target."""
    round = msgspec.msgpack.decode(reports["root"][0], type=Round)
    if not for_target.suits_the_tree(job, reports):
        return round
    counts = (leaf.of_target for leaf in Leaves.of(job, reports).reports)
    points, candidates = map(sum, zip(*counts, strict=True))
    return msgspec.structs.replace(round, points=points, candidates=candidates)


def run_task(job: Job, stage_name: str, task: Task, inputs: Inputs) -> Output:
    if for_target.is_own(stage_name, inputs):
        return for_target.run_task(job, stage_name, task, inputs)
    if stage_name in by_challengers.TASKS:
        return by_challengers.TASKS[stage_name](job, task, inputs)
    if stage_name == leaves.TRIAL and (passed := leaves.glance(job, task, inputs)):
        return passed
    if stage_name in leaves.STAGES:
        return leaves.run_task(job, task, inputs)
    order = msgspec.msgpack.decode(task.params, type=_Order)
    return order.run(job, leaves.with_stored_rows(job, inputs))


class _ThenRows(msgspec.Struct, frozen=True, array_like=True, tag="rows"):
    """A root that also pulls the rows that the leaves kept, for `relisting` and `idle_picks`."""

    params: bytes
    rows: int
    """How many, if it is to relist from them."""
    largest: int
    """The most of one leaf."""

    def run(self, job: Job, inputs: Inputs) -> Output:
        order = msgspec.msgpack.decode(self.params, type=_Order)
        output: Output = order.run(job, inputs)
        sets = {name: Candidates.of(picks) for name, picks in unpack(output.table).items()}
        leads = sets.pop(LEADS, None)
        if self.rows:
            rows, passes = (
                partial(idle_picks.rows_in, job, inputs.tables("kept"), self.largest),
                avoid.check(job, inputs),
            )
            sets = relisting.with_relisted_from(problem_of(job, inputs), sets, rows, self.rows, passes, leads)
        mended = idle_picks.replacing(job, inputs, inputs.tables("kept"), largest=self.largest)
        round = msgspec.msgpack.decode(output.report, type=Round)
        return for_scoring(
            {name: mended(each) for name, each in sets.items()}, round.candidates, round.number
        )


_Order = (
    direct.RootOrder
    | pools.PoolOrder
    | mergers.MergeOrder
    | by_region.RootOrder
    | by_hash.RootOrder
    | by_challengers.RootOrder
    | for_target.RootOrder
    | folded.RootOrder
    | _ThenRows
)


def check_capacity(job: Job) -> None:
    """Refuses a request that two levels cannot meet. One that drops rows waits for the leaves' counts."""
    sizes, keeps_all = sizes_of(job), job.request.where is None and not job.attachments.get("exclude")
    if keeps_all and not sizes.fits(sizes.sent(sizes.k)):
        raise sizes.refusal(sizes.sent(sizes.k))


def least_root(job: Job, candidates: int) -> Stage:
    """The root's memory at its least, if so many rows are eligible."""
    sizes, costs = sizes_of(job), costs_of(job)
    picks = candidates if sizes.total <= sizes.whole else min(sizes.k, candidates)
    memory = costs.picking(picks, 0, 0)[0]
    if sizes.total > sizes.whole:
        memory = min(memory, costs.root_of_graph(picks, 0, 0)[0])
    return Stage(name="root", round=2, tasks=(Task(index=0, memory=memory),))
