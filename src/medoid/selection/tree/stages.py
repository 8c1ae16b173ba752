"""The plan of the tree: "leaf", then "merge" if one task cannot take all the picks, then "root"."""

from dataclasses import dataclass, replace

import msgspec
import numpy as np

from medoid.errors import Error
from medoid.selection import eligible
from medoid.selection.graph import Job, Pull, Reports, Stage, Task
from medoid.selection.objectives import objective_of
from medoid.selection.tree.frame import cell_count
from medoid.selection.tree.messages import LeafOrder, LeafReport, MergeOrder, MergeReport, RootOrder
from medoid.selection.tree.packing import Load, deal, dues
from medoid.selection.tree.sizes import Sizes, row_memory

_BUCKETS_PER_MERGER = 16
_SAMPLE = 4096  # rows on which the root compares the finalists
_MERGERS = 256  # more would cost more in requests than they save
_MERGER_ROWS = 1 << 14  # fewer are not worth a task
_PICKS_PER_REGION = 32
_SLOW_ROWS = 1 << 17
_MIN_OFFERED = 512
_EFFORT = 0.25  # below the root, greedy only draws up a shortlist
_SHARP_EFFORT, _SHARP_ROWS, _SHARP_MERGERS = 0.99, 1 << 17, 1024


def picking_stage(
    job: Job, reports: Reports, given: tuple[Pull, ...] = (), given_rows: int = 0
) -> Stage | None:
    """The next stage of the tree, or None if the root is done. Every task's last pulls are `given`."""
    if "root" in reports:
        return None
    planner = _Planner(job, Sizes.of(job), given, given_rows)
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
    if rows <= planner.sizes.capacity and not planner.is_slow_alone(leaves, rows):
        return planner.root(leaves, [Pull("leaf", (0, len(leaves)), (0, counts.shape[1]))], rows, {})
    return planner.mergers(leaves, counts)


@dataclass(frozen=True)
class _Planner:
    job: Job
    sizes: Sizes
    given: tuple[Pull, ...]
    given_rows: int

    @property
    def is_sharp(self) -> bool:
        """Under a threshold the best pick may show in just two or three pairs, so mergers search harder."""
        return not objective_of(self.job.request).smooth

    @property
    def effort(self) -> float:
        return _SHARP_EFFORT if self.is_sharp else _EFFORT

    def leaves(self) -> Stage:
        sizes = self.sizes
        quota = sizes.leaf_quota()
        buckets = (
            cell_count(self.job) if sizes.by_region else _BUCKETS_PER_MERGER * min(sizes.mergers, _MERGERS)
        )
        if sizes.sent(quota.most) <= sizes.capacity:
            buckets = 1
        params = msgspec.msgpack.encode(LeafOrder(quota, _EFFORT, buckets, 0 if sizes.by_region else _SAMPLE))
        attachments = (*(["frame"] if sizes.by_region and buckets > 1 else []), *eligible.id_lists(self.job))
        tasks = []
        for partition, rows in enumerate(self.job.rows):
            memory, seconds = self._cost(rows, quota.picks if rows > quota.whole else 0)
            tasks.append(
                Task(
                    index=partition,
                    partition=partition,
                    pulls=self.given,
                    attachments=attachments,
                    params=params,
                    memory=memory,
                    seconds=seconds,
                )
            )
        return Stage(name="leaf", round=1, tasks=tuple(tasks))

    def is_slow_alone(self, leaves: list[LeafReport], rows: int) -> bool:
        """Whether mergers pay although one task could take all: picks that bring groups weigh far more."""
        assert self.job.request.merge_capacity is not None
        summarised = rows < sum(leaf.candidates for leaf in leaves)
        many = rows > max(self.sizes.pool, _SLOW_ROWS, self.job.request.merge_capacity // 4)
        return self.sizes.by_region and summarised and many

    def mergers(self, leaves: list[LeafReport], counts: np.ndarray) -> Stage:
        sizes, total = self.sizes, int(counts.sum(dtype=np.int64))
        wanted = min(_MERGERS, total // _MERGER_ROWS, sizes.mergers // 2)
        if sizes.by_region:
            wanted = min(wanted, max(8, sizes.k // _PICKS_PER_REGION))
            if self.is_sharp:
                wanted = max(wanted, min(total // _SHARP_ROWS, _SHARP_MERGERS))
        loads = deal(counts, min(sizes.capacity, -(-total // max(wanted, 2))), sizes.capacity)
        if len(loads) > sizes.mergers:
            loads = deal(counts, sizes.capacity, sizes.capacity)
        orders = self._regional(loads, leaves, counts) if sizes.by_region else self._hashed(loads)
        offered = sum(order.picks for order in orders)
        if (
            sizes.capacity < sizes.k
            or len(loads) > sizes.capacity
            or (not sizes.by_region and offered > sizes.capacity)
        ):
            raise replace(sizes, shares=np.array([leaf.candidates for leaf in leaves])).refusal(self.job)
        tasks = (
            self._task(index, [Pull("leaf", load.leaves, load.buckets)], order, load.rows, order.picks)
            for index, (load, order) in enumerate(zip(loads, orders, strict=True))
        )
        return Stage(name="merge", round=2, tasks=tuple(tasks))

    def _hashed(self, loads: list[Load]) -> list[MergeOrder]:
        k = self.sizes.k
        picks = max(k, min(4 * k, self.sizes.capacity // len(loads)))
        return [MergeOrder(load.rows, min(load.rows, picks), self.effort, None) for load in loads]

    def _regional(self, loads: list[Load], leaves: list[LeafReport], counts: np.ndarray) -> list[MergeOrder]:
        k = self.sizes.k
        offered = max(2 * k, 3 * self.sizes.pool // 2)
        groups = self.sizes.groups - len(loads)
        needs = np.stack([leaf.needs for leaf in leaves if leaf.packed_needs]).cumsum(axis=0)[-1]
        return [
            MergeOrder(
                load.rows,
                min(load.rows, max(int(offered * due) + 1, min(k, _MIN_OFFERED))),
                self.effort,
                min(load.rows, int(groups * due) + 1),
            )
            for load, due in zip(loads, dues(loads, counts, needs), strict=True)
        ]

    def root_over_mergers(self, leaves: list[LeafReport], mergers: list[MergeReport]) -> Stage:
        sizes, gains = self.sizes, [merger.gains for merger in mergers]
        taken = np.array([len(offer) for offer in gains])
        if sizes.by_region:
            best = np.argsort(-np.concatenate(gains), kind="stable")[: sizes.pool]
            taken = np.bincount(np.repeat(np.arange(len(gains)), taken)[best], minlength=len(gains))
        pulls = [Pull("merge", (i, i + 1), (0, 1 + picks)) for i, picks in enumerate(taken.tolist())]
        rivals = {}
        if not sizes.by_region and taken[0] >= sizes.k:
            rivals["merger"] = Pull("merge", (0, 1), (1, 1 + sizes.k))
        return self.root(leaves, pulls, int(taken.sum()) + sum(merger.groups for merger in mergers), rivals)

    def root(self, leaves: list[LeafReport], pulls: list[Pull], rows: int, rivals: dict[str, Pull]) -> Stage:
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
        return Stage(name="root", round=round, tasks=(self._task(0, pulls, order, rows, sizes.k),))

    def _task(self, index: int, pulls: list[Pull], order: msgspec.Struct, rows: int, picks: int) -> Task:
        memory, seconds = self._cost(rows, picks)
        params = msgspec.msgpack.encode(order)
        return Task(index=index, pulls=(*pulls, *self.given), params=params, memory=memory, seconds=seconds)

    def _cost(self, rows: int, picks: int) -> tuple[int, float]:
        """Bytes and seconds for choosing `picks` of `rows`, or just for routing them if `picks` is 0."""
        dim = self.job.schema.dim
        memory = (96 << 20) + rows * row_memory(dim, picks > 0) + self.given_rows * 6 * dim
        if not picks:
            return memory, rows * (1 + dim / 64) * 4e-7
        return memory, rows * (2 + dim / 64) * 5e-6
