"""The plan of the tree: "leaf", then "merge" if one task should not take all the picks, then "root"."""

from dataclasses import dataclass, replace

import msgspec
import numpy as np

from medoid.errors import Error
from medoid.jobs import eligible
from medoid.jobs.tasks import Job, Pull, Reports, Stage, Task
from medoid.tree.costs import Costs
from medoid.tree.frame import cell_count
from medoid.tree.messages import LeafOrder, LeafReport, MergeOrder, MergeReport, RootOrder
from medoid.tree.packing import Load, deal, dues
from medoid.tree.sizes import Sizes

_SAMPLE = 4096  # rows on which the root compares the finalists
_MIN_OFFERED, _LEAST_FIRST = 512, 8
_LEAF_EFFORT, _EFFORT, _SHARP_EFFORT = 0.25, 0.5, 0.99  # below the root, greedy only draws up a shortlist


def picking_stage(
    job: Job, reports: Reports, given: tuple[Pull, ...] = (), given_rows: int = 0
) -> Stage | None:
    """The next stage of the tree, or None if the root is done. Every task's last pulls are `given`."""
    if "root" in reports:
        return None
    planner = _Planner(job, Sizes.of(job), Costs(job.schema, given_rows), given)
    if "leaf" not in reports:
        return planner.leaves()
    leaves = [msgspec.msgpack.decode(report, type=LeafReport) for report in reports["leaf"]]
    if [(leaf.partition, leaf.scanned) for leaf in leaves] != list(enumerate(job.rows)):
        raise Error("the leaves did not scan the rows that the snapshot lists")
    if "merge" in reports:
        mergers = [msgspec.msgpack.decode(report, type=MergeReport) for report in reports["merge"]]
        return planner.root_over_mergers(leaves, mergers)
    counts = np.stack([leaf.counts for leaf in leaves])
    rows = int(counts.sum(dtype=np.int64))
    summarised = rows < sum(leaf.candidates for leaf in leaves)
    if planner.sizes.is_flat(rows, summarised):
        return planner.root(
            leaves, [Pull("leaf", (0, len(leaves)), (0, counts.shape[1]))], rows, rows * summarised, {}
        )
    return planner.mergers(leaves, counts, summarised)


@dataclass(frozen=True)
class _Planner:
    job: Job
    sizes: Sizes
    costs: Costs
    given: tuple[Pull, ...]

    def leaves(self) -> Stage:
        sizes, quota = self.sizes, self.sizes.leaf_quota()
        buckets = cell_count(self.job) if sizes.by_region else sizes.hash_buckets
        if sizes.sent(quota.most) <= sizes.capacity:
            buckets = 1
        order = LeafOrder(quota, _LEAF_EFFORT, buckets, 0 if sizes.by_region else _SAMPLE)
        attachments = (*(["frame"] if sizes.by_region and buckets > 1 else []), *eligible.id_lists(self.job))
        tasks = []
        for partition, rows in enumerate(self.job.rows):
            cost = self.costs.routing(rows)
            if rows > quota.whole:
                cost = self.costs.picking(rows, quota.picks, _LEAF_EFFORT, quota.searched)
            task = self._task(partition, [], order, cost)
            tasks.append(msgspec.structs.replace(task, partition=partition, attachments=attachments))
        return Stage(name="leaf", round=1, tasks=tuple(tasks))

    def mergers(self, leaves: list[LeafReport], counts: np.ndarray, summarised: bool) -> Stage:
        sizes = self.sizes
        loads = deal(counts, sizes.merger_rows(int(counts.sum(dtype=np.int64))), sizes.capacity)
        if len(loads) > sizes.most_mergers:
            loads = deal(counts, sizes.capacity, sizes.capacity)
        orders = self._regional(loads, leaves, counts) if sizes.by_region else self._hashed(loads)
        least_for_root = len(loads) if sizes.by_region else sum(order.picks for order in orders)
        if max(sizes.k, least_for_root) > (sizes.pool if sizes.by_region else sizes.capacity):
            raise replace(sizes, shares=np.array([leaf.candidates for leaf in leaves])).refusal()
        tasks = []
        for index, (load, order) in enumerate(zip(loads, orders, strict=True)):
            cost = self.costs.picking(load.rows * (1 + summarised), order.groups or order.picks, order.effort)
            tasks.append(self._task(index, [Pull("leaf", load.leaves, load.buckets)], order, cost))
        return Stage(name="merge", round=2, tasks=tuple(tasks))

    @property
    def _effort(self) -> float:
        return _SHARP_EFFORT if self.sizes.is_sharp else _EFFORT

    def _hashed(self, loads: list[Load]) -> list[MergeOrder]:
        k = self.sizes.k
        picks = max(k, min(4 * k, self.sizes.capacity // len(loads)))
        return [MergeOrder(load.rows, min(load.rows, picks), self._effort, None) for load in loads]

    def _regional(self, loads: list[Load], leaves: list[LeafReport], counts: np.ndarray) -> list[MergeOrder]:
        k = self.sizes.k
        offered = max(2 * k, self.sizes.offered)
        groups = self.sizes.groups - len(loads)
        needs = np.stack([leaf.needs for leaf in leaves if leaf.packed_needs]).cumsum(axis=0)[-1]
        return [
            MergeOrder(
                load.rows,
                min(load.rows, max(int(offered * due) + 1, min(k, _MIN_OFFERED))),
                self._effort,
                min(load.rows, int(groups * due) + 1),
                max(int(2 * k * due), _LEAST_FIRST) if self.sizes.is_sharp else 0,
            )
            for load, due in zip(loads, dues(loads, counts, needs), strict=True)
        ]

    def root_over_mergers(self, leaves: list[LeafReport], mergers: list[MergeReport]) -> Stage:
        sizes, gains = self.sizes, [merger.gains for merger in mergers]
        taken = np.array([len(offer) for offer in gains])
        if sizes.by_region:
            # Every merger's first pick is taken, because it brings the groups.
            worth = np.concatenate(gains)
            worth[taken.cumsum() - taken] = np.inf
            best = np.argsort(-worth, kind="stable")[: sizes.pool]
            taken = np.bincount(np.repeat(np.arange(len(gains)), taken)[best], minlength=len(gains))
        pulls = [Pull("merge", (i, i + 1), (0, picks)) for i, picks in enumerate(taken.tolist())]
        rivals = {}
        if not sizes.by_region and taken[0] >= sizes.k:
            rivals["merger"] = Pull("merge", (0, 1), (0, sizes.k))
        return self.root(leaves, pulls, int(taken.sum()), sum(merger.groups for merger in mergers), rivals)

    def root(
        self, leaves: list[LeafReport], pulls: list[Pull], rows: int, groups: int, rivals: dict[str, Pull]
    ) -> Stage:
        sizes, buckets = self.sizes, len(leaves[0].counts)
        if not sizes.by_region and leaves[0].candidates > sizes.leaf_quota().whole:
            rivals = {**rivals, "leaf": Pull("leaf", (0, 1), (buckets + 1, buckets + 2))}
        candidates = np.cumsum([leaf.candidates for leaf in reversed(leaves)])
        order = RootOrder(rows, len(pulls), tuple(rivals), int(candidates[-1]))
        round = 3 if pulls[0].stage == "merge" else 2
        if rivals:
            # From the last leaves, because the first one's points flatter its own picks.
            first = max(0, len(leaves) - 1 - int(np.searchsorted(candidates, _SAMPLE)))
            pulls = [*pulls, *rivals.values(), Pull("leaf", (first, len(leaves)), (buckets, buckets + 1))]
        cost = self.costs.picking(rows + groups, 0, effort=1.5)
        return Stage(name="root", round=round, tasks=(self._task(0, pulls, order, cost),))

    def _task(self, index: int, pulls: list[Pull], order: msgspec.Struct, cost: tuple[int, float]) -> Task:
        params = msgspec.msgpack.encode(order)
        return Task(index=index, pulls=(*pulls, *self.given), params=params, memory=cost[0], seconds=cost[1])
