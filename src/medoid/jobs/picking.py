"""The plan of the tree: "leaf", then "merge" if one task should not take all the picks, then "root"."""

import bisect
import math
from dataclasses import dataclass
from functools import cache

import msgspec
import numpy as np

from medoid.errors import Error, TooLarge
from medoid.jobs import eligible, lookup, tree_tasks
from medoid.jobs.orders import Intake, LeafBuckets, LeafOrder, LeafReport, MergeOrder, MergeReport, RootOrder
from medoid.jobs.request import objective_of
from medoid.jobs.score import Round
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.tree.copies import is_copy
from medoid.tree.costs import TASK_MEMORY, Costs
from medoid.tree.evidence import Evidence
from medoid.tree.packing import Load, best_first, deal, dues, parted
from medoid.tree.sizes import Sizes
from medoid.tree.tuning import TUNING

OUTPUT = Pull("root", (0, 1))

_AGAIN = "leaf.again"
_ROOT_MEMORY = 12 << 30  # for one that takes the mergers' work too
_EDGE_LEEWAY = 8  # a merger's room, against its due


def given_pulls(job: Job) -> tuple[Pull, ...]:
    return (lookup.OUTPUT,) if job.attachments.get("given") else ()


def check_capacity(job: Job) -> None:
    """Refuses a request that two levels cannot meet. One that drops rows waits for the leaves' counts."""
    sizes = _sizes(job)
    if (
        not sizes.fits(sizes.sent(sizes.k))
        and job.request.where is None
        and not job.attachments.get("exclude")
    ):
        raise sizes.refusal(sizes.sent(sizes.k))


def least_root(job: Job, candidates: int) -> Stage:
    """The root's memory at its least, if so many rows are eligible."""
    sizes, costs = _sizes(job), Costs(job.schema.dim, job.attachments.get("given", 0))
    if sum(job.rows) <= sizes.whole:
        memory = costs.picking(candidates, candidates, 0)[0]
    else:
        picks = min(sizes.k, candidates)
        memory = min(costs.picking(picks, 0, 0)[0], costs.root_of_graph(picks, 0, 0)[0])
    return Stage(name="root", round=2, tasks=(Task(index=0, memory=memory),))


def next_stage(job: Job, reports: Reports) -> Stage | None:
    """The next stage of the tree, or None if the root is done."""
    if "root" in reports:
        return None
    planner = _Planner(job, _sizes(job), Costs(job.schema.dim, job.attachments.get("given", 0)))
    if "leaf" not in reports:
        return planner.leaves("leaf", len(job.rows))
    name = _AGAIN if _AGAIN in reports else "leaf"
    leaves = _Leaves(name, [msgspec.msgpack.decode(report, type=LeafReport) for report in reports[name]])
    if [(leaf.partition, leaf.scanned) for leaf in leaves.reports] != list(enumerate(job.rows)):
        raise Error("the leaves did not scan the rows that the snapshot lists")
    if "merge" in reports:
        return planner.root_over_mergers(
            leaves, [msgspec.msgpack.decode(report, type=MergeReport) for report in reports["merge"]]
        )
    if name != _AGAIN and leaves.picks < min(job.request.k, leaves.candidates):
        # Only a list made from the placement itself leaves its rows in so few partitions.
        return planner.leaves(_AGAIN, 1)
    if leaves.recall < TUNING.least_recall:
        raise _blind(job, leaves)
    fits_root = planner.sizes.is_flat(leaves.candidates, leaves.picks, leaves.sampled)
    if fits_root and all(leaf.suits_root for leaf in leaves.reports):
        return planner.root_over_leaves(leaves)
    # A least gain needs the mergers' round to score again.
    if job.request.min_gain and (root := planner.root_over_leaves(leaves)).tasks[0].memory <= _ROOT_MEMORY:
        return root
    return planner.mergers(leaves)


def scoring_round(reports: Reports) -> Round:
    return msgspec.msgpack.decode(reports["root"][0], type=Round)


def run_task(job: Job, stage_name: str, task: Task, inputs: Inputs) -> Output:
    run = {"merge": tree_tasks.run_merge, "root": tree_tasks.run_root}.get(stage_name, tree_tasks.run_leaf)
    return run(job, task, inputs)


def _sizes(job: Job) -> Sizes:
    request = job.request
    assert request.merge_capacity is not None
    shares = np.array(job.rows, np.int64)
    return Sizes(request.k, request.routing == "region", request.merge_capacity, shares, job.schema.dim)


@dataclass(frozen=True)
class _Leaves:
    stage: str
    reports: list[LeafReport]

    @property
    def candidates(self) -> int:
        return sum(leaf.candidates for leaf in self.reports)

    @property
    def picks(self) -> int:
        return sum(leaf.picks for leaf in self.reports)

    @property
    def rows(self) -> int:
        return sum(leaf.rows for leaf in self.reports)

    @property
    def is_unrounded(self) -> bool:
        return any(leaf.is_unrounded for leaf in self.reports)

    @property
    def unit(self) -> float:
        """A power of two that no sampled row's weight exceeds."""
        return math.ldexp(1.0, math.frexp(max(leaf.heaviest for leaf in self.reports))[1])

    @property
    def sampled(self) -> int:
        """The rows of those whose picks are not their own demand."""
        return sum(leaf.rows for leaf in self.reports if not leaf.is_whole)

    @property
    def earned(self) -> float:
        left = math.fsum(leaf.left for leaf in self.reports)
        return math.fsum(leaf.earned * leaf.left for leaf in self.reports) / left if left else 1.0

    @property
    def recall(self) -> float:
        return math.fsum(leaf.recall for leaf in self.reports) / len(self.reports)

    @property
    def shortfall(self) -> str:
        """For the trace, if memory has narrowed the search for hubs."""
        if round(self.recall, 2) >= TUNING.recall:
            return ""
        return f"; for want of memory only {self.recall:.0%} of a hub's rows meet it"

    @property
    def buckets(self) -> LeafBuckets:
        return LeafBuckets(len(self.reports[0].counts))

    def bar(self, k: int) -> float:
        """More than an average pick gains, and more than a row gains from itself."""
        return math.fsum(leaf.left for leaf in self.reports) * max(self.earned / k, 1.5 / max(self.rows, 1))

    def pull(self, buckets: tuple[int, int], leaves: tuple[int, int] | None = None) -> Pull:
        return Pull(self.stage, leaves or (0, len(self.reports)), buckets)


def _blind(job: Job, leaves: _Leaves) -> TooLarge:
    """Refuses a job that could fall below half of greedy."""
    advice = {"coverage": ["a lower threshold (or auto)"], "rbf": ["a lower gamma (or auto)"]}.get(
        str(job.request.objective), []
    )
    advice += ["routing by region"] * (job.request.routing == "hash") + ["a filter that keeps fewer rows"]
    return TooLarge(
        f"ordinary picks earn only {leaves.earned:.2g} of what there is to gain, and the search for better "
        f"ones among {leaves.candidates:,} rows would not fit in memory; try {', or '.join(advice)}"
    )


@dataclass(frozen=True)
class _Planner:
    job: Job
    sizes: Sizes
    costs: Costs

    def leaves(self, name: str, holders: int) -> Stage:
        sizes, quota = self.sizes, self.sizes.quota(holders)
        buckets = sizes.buckets(quota)
        rounded, unrounded = (self._most_rows(buckets, each) // holders for each in (False, True))
        order = LeafOrder(quota, buckets, (rounded, unrounded))
        attachments = (*self._frame(order.buckets), *eligible.id_lists(self.job))
        params, pulls = msgspec.msgpack.encode(order), given_pulls(self.job)
        cost = cache(
            lambda rows: self.costs.leaf(rows, sizes.k) if order.buckets else self.costs.sending(rows)
        )
        tasks = tuple(
            Task(
                index=partition,
                partition=partition,
                pulls=pulls,
                attachments=attachments,
                params=params,
                memory=cost(rows)[0],
                seconds=cost(rows)[1],
            )
            for partition, rows in enumerate(self.job.rows)
        )
        reason = f"one task can take all {sum(self.job.rows):,} rows"
        if order.buckets:
            reason = (
                f"for k = {sizes.k:,}, each leaf sends {quota.picks:,} greedy picks and {quota.rows:,} "
                f"sampled rows, or more if hubs may hide; a share of up to {quota.whole:,} rows goes whole"
            )
        return Stage(name=name, round=1, tasks=tasks, reason=reason)

    def root_over_leaves(self, leaves: _Leaves) -> Stage:
        intake = Intake(1, leaves.picks, leaves.sampled)
        cost = self.costs.picking(intake.picks, intake.rows or intake.picks, 1.5, leaves.is_unrounded)
        reason = f"one task can take all the picks, of {leaves.candidates:,} eligible rows{leaves.shortfall}"
        return self._root(leaves, [leaves.pull(leaves.buckets.coreset)], intake, 0, cost, reason)

    def mergers(self, leaves: _Leaves) -> Stage:
        sizes, counts = self.sizes, np.stack([leaf.counts for leaf in leaves.reports])
        owed = sum(min(leaf.candidates, sizes.k) for leaf in leaves.reports)
        if not sizes.fits(owed):
            raise sizes.refusal(owed)
        capacity = sizes.capacity
        loads = deal(counts[:, :, 0], sizes.merger_picks(leaves.picks, leaves.buckets.count), capacity)
        if len(loads) > sizes.most_mergers:
            loads = deal(counts[:, :, 0], capacity, capacity)
        while len(loads) > sizes.pool:
            # What leaves could not judge is never dropped to fit. The mergers take more instead.
            capacity *= 2
            loads = deal(counts[:, :, 0], capacity, capacity)
        room = self._most_rows(leaves.buckets.count, leaves.is_unrounded)
        loads = parted(loads, counts[:, :, 0], counts[:, :, 1].sum(axis=0, dtype=np.int64), room)
        evidence = Evidence(objective_of(self.job.request), sizes.k, leaves.earned)
        work = (
            self._regional(leaves, loads, counts, evidence)
            if sizes.by_region
            else self._hashed(leaves, loads)
        )
        if min(sizes.capacity, sum(order.offers for _, order in work)) < min(sizes.k, leaves.picks):
            raise sizes.refusal(max(owed, sizes.k))
        tasks = tuple(
            self._task(
                index,
                pulls,
                order,
                self.costs.picking(order.intake.picks, order.intake.rows, 0.5, leaves.is_unrounded),
                True,
            )
            for index, (pulls, order) in enumerate(work)
        )
        return Stage(
            name="merge",
            round=2,
            tasks=tasks,
            picks=leaves.picks,
            demand=sum(order.intake.rows for _, order in work),
            reason=f"{evidence}; {len(tasks):,} mergers take the picks of {leaves.candidates:,} rows"
            + leaves.shortfall,
        )

    def _hashed(self, leaves: _Leaves, loads: list[Load]) -> list[tuple[list[Pull], MergeOrder]]:
        # In proportion to their picks, so that the root gets k however small some mergers are.
        k, capacity = self.sizes.k, self.sizes.capacity
        buckets, rows, earned, unit = leaves.buckets, leaves.rows, leaves.earned, leaves.unit
        return [
            (
                [leaves.pull(buckets.routed(*load.buckets), load.leaves), leaves.pull(buckets.sample)],
                MergeOrder(
                    Intake(2, load.rows, rows),
                    min(load.rows, 4 * k, -(-max(k, capacity - len(loads)) * load.rows // leaves.picks)),
                    earned,
                    unit=unit,
                ),
            )
            for load in loads
        ]

    def _regional(
        self, leaves: _Leaves, loads: list[Load], counts: np.ndarray, evidence: Evidence
    ) -> list[tuple[list[Pull], MergeOrder]]:
        sizes, buckets, reports = self.sizes, leaves.buckets, leaves.reports
        needs = np.stack([leaf.needs for leaf in reports if leaf.packed_needs]).cumsum(axis=0)[-1]
        demand, sampled = counts[:, :, 1].sum(axis=0, dtype=np.int64), leaves.rows
        offered = max(2 * sizes.k, TUNING.offers_per_place * sizes.pool)
        least = min(sizes.k, TUNING.least_offers)
        bar, has_edges = leaves.bar(sizes.k), self._has_edges(leaves)
        earned, unit, work, homes = evidence.earned, leaves.unit, [], set()
        for load, due in zip(loads, dues(loads, counts[:, :, 0], needs), strict=True):
            pulls = [leaves.pull(buckets.routed(*load.buckets))]
            if load.leaves != (0, len(reports)):
                # The leaves split these picks at random, and every part meets all of the demand.
                pulls = [
                    pull
                    for bucket in range(*load.buckets)
                    for pull in (
                        leaves.pull(buckets.picks(bucket), load.leaves),
                        leaves.pull(buckets.demand(bucket)),
                    )
                ]
            intake = Intake(len(pulls), load.rows, int(demand[slice(*load.buckets)].sum()))
            offers = min(load.rows, max(int(offered * due) + 1, least))
            room = int(_EDGE_LEEWAY * sizes.edges * max(due, offers / offered) + 1) * has_edges
            part, is_home = intake.rows / max(sampled, 1), load.buckets not in homes
            work.append(
                (
                    pulls,
                    MergeOrder(
                        intake, offers, earned, part, room, unit, bar, int(2 * sizes.k * due) + 1, is_home
                    ),
                )
            )
            homes.add(load.buckets)
        return work

    def root_over_mergers(self, leaves: _Leaves, mergers: list[MergeReport]) -> Stage:
        offered = np.array([len(merger.worth) for merger in mergers])
        taken = (self._pool(leaves, mergers, offered) if self.sizes.by_region else offered).tolist()
        pulls = [Pull("merge", (index, index + 1), (0, count)) for index, count in enumerate(taken)]
        reason, rows = f"the best of {offered.sum():,} offers, judged ", leaves.rows
        if self._has_edges(leaves):
            rows = sum(int(merger.edges[:count].sum()) for merger, count in zip(mergers, taken, strict=True))
            cost = self.costs.root_of_graph(sum(taken), rows, leaves.rows)
            reason += f"by their edges to a sample of {leaves.rows:,} rows, which is too large to send"
        else:
            pulls.append(leaves.pull(leaves.buckets.sample))
            cost, reason = (
                self.costs.picking(sum(taken), rows, 1.5, leaves.is_unrounded),
                reason + "on the leaves' sample",
            )
        return self._root(leaves, pulls, Intake(len(pulls), sum(taken), rows), len(mergers), cost, reason)

    def _most_rows(self, buckets: int, is_unrounded: bool) -> int:
        """The demand that any merger has the memory for."""
        return self.costs.most_rows(self.sizes.most_merger_picks(buckets), is_unrounded)

    def _has_edges(self, leaves: _Leaves) -> bool:
        sizes = self.sizes
        fits = leaves.rows <= self.costs.most_rows(self._most_pool, leaves.is_unrounded)
        return sizes.needs_edges(leaves.rows) or (sizes.by_region and not fits)

    @property
    def _most_pool(self) -> int:
        """With the copies."""
        return min(TUNING.most_copies * self.sizes.pool, self.sizes.capacity)

    def _pool(self, leaves: _Leaves, mergers: list[MergeReport], offered: np.ndarray) -> np.ndarray:
        """How many offers the root takes from each region. Copies of a possible hub come on top."""
        sizes, count = self.sizes, self.sizes.pool
        # Every merger's first offer is taken, because it may bring judges.
        worth = np.concatenate([merger.worth for merger in mergers])
        worth[offered.cumsum() - offered] = np.inf
        best = best_first(worth)
        edges = np.concatenate([merger.edges for merger in mergers])
        edges = edges[best].cumsum(dtype=np.int64) if len(edges) else np.zeros(len(best), np.int64)
        if len(marks := np.concatenate([merger.marks for merger in mergers])):
            good = best[: min(np.count_nonzero(worth > leaves.bar(sizes.k) / leaves.unit), self._most_pool)]
            good = good[: edges.searchsorted(TUNING.most_pool_edges, "right")]
            count = max(count, int(np.count_nonzero((~is_copy(marks[good])).cumsum() <= count)))

        def memory(last: int) -> int:
            return self.costs.root_of_graph(last + 1, int(edges[last]), leaves.rows)[0]

        # A smaller pool is better than a refusal after all the mergers' work.
        count = min(count, max(bisect.bisect(range(len(best)), TASK_MEMORY, key=memory), sizes.k))
        return np.bincount(np.repeat(np.arange(len(mergers)), offered)[best[:count]], minlength=len(mergers))

    def _root(
        self,
        leaves: _Leaves,
        pulls: list[Pull],
        intake: Intake,
        mergers: int,
        cost: tuple[int, float],
        reason: str,
    ) -> Stage:
        has_finalist = not leaves.reports[0].is_whole
        if has_finalist:
            pulls = [*pulls, leaves.pull(leaves.buckets.finalist, (0, 1))]
        order = RootOrder(intake, mergers, has_finalist, leaves.candidates)
        return Stage(
            name="root",
            round=3 if mergers else 2,
            tasks=(self._task(0, pulls, order, cost, leaves.buckets.count > 0),),
            picks=intake.picks,
            demand=intake.rows or intake.picks,
            reason=reason,
        )

    def _task(
        self, index: int, pulls: list[Pull], order: msgspec.Struct, cost: tuple[int, float], is_framed: bool
    ) -> Task:
        return Task(
            index=index,
            pulls=(*pulls, *given_pulls(self.job)),
            attachments=self._frame(is_framed),
            params=msgspec.msgpack.encode(order),
            memory=cost[0],
            seconds=cost[1],
        )

    @staticmethod
    def _frame(is_needed: int) -> tuple[str, ...]:
        return ("frame",) if is_needed else ()
