"""The first stage of every route but a target's. A leaf prepares for each one that may be chosen."""

import math
from dataclasses import dataclass, replace
from enum import IntEnum
from functools import cache, cached_property

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import Error
from medoid.greedy.evidence import Evidence
from medoid.greedy.tuning import TUNING as GREEDY
from medoid.greedy.urn import Urn
from medoid.jobs import eligible
from medoid.jobs.request import objective_of
from medoid.jobs.select.common import Scan, costs_of, frame_of, on_partitions, problem_of, scans, sizes_of
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.kernels.codes import total
from medoid.kernels.search import sort_by_cell
from medoid.rows.placement import mix, partition_of
from medoid.rows.schema import HASH
from medoid.tree import costs, wire
from medoid.tree.coreset import Candidates, Role, Sample
from medoid.tree.frame import Frame
from medoid.tree.leaf import Coreset, LeafBudget, coreset
from medoid.tree.problem import Problem
from medoid.tree.regions import Router
from medoid.tree.tuning import TUNING

NAME, AGAIN = "leaf", "leaf.again"

HEAVY_ROWS = 65_536
"""Demand that lies in no more rows can go to every leaf."""

_NONE = np.empty(0, np.int64)
_LEAVES_WITH_NEEDS = 64  # each is a random sample, so a few are enough
_SLACK = 4  # a leaf prepares for a route unless it has so many times its part of what the route takes


class Part(IntEnum):
    """The buckets of a leaf's output. Two for each routed bucket follow: its picks, then its demand."""

    ROWS = 0
    """Every eligible row, with its weight."""
    PICKS = 1
    SAMPLE = 2
    FINALIST = 3
    HEAVY = 4
    """A small sample of the demand, as stored."""
    STAND_INS = 5


class LeafOrder(msgspec.Struct, frozen=True, array_like=True):
    budget: LeafBudget
    buckets: int
    whole: int
    """The rows of all leaves that a root would take."""
    merger_picks: int
    """The most that one merger may have to take."""


class LeafReport(Scan, frozen=True):
    candidates: int
    has_rows: bool
    has_coreset: bool = False
    """Whether those parts are filled."""
    picks: int = 0
    sampled: int = 0
    is_unrounded: bool = False
    weight: float = 0.0
    left: float = 0.0
    """The weight that the given points leave to gain."""
    earned: float = 0.0
    """The part of that which its own answer earns."""
    heavy: float = 0.0
    """The part of it in its few heaviest rows."""
    heavy_rows: int = 0
    has_all_heavy: bool = False
    """The size of that part of its output, and whether it has every row with something to gain."""
    heaviest: float = 0.0
    """The largest weight in its sample."""
    kept: float = 1.0
    """Of the rows that a hub needs, the share for which the mergers have the memory."""
    width: int = 1
    packed_counts: bytes = b""
    packed_needs: bytes = b""

    @property
    def counts(self) -> np.ndarray:
        """For each routed bucket, its picks and its rows of demand."""
        return np.frombuffer(self.packed_counts, f"<u{self.width}").reshape(-1, 2)


@dataclass(frozen=True)
class Leaves:
    """The totals of their reports."""

    job: Job
    stage: str
    reports: list[LeafReport]

    @staticmethod
    def of(job: Job, reports: Reports) -> "Leaves":
        name = AGAIN if AGAIN in reports else NAME
        return Leaves(job, name, scans(job, reports[name], LeafReport))

    def count(self, name: str) -> int:
        return sum(getattr(leaf, name) for leaf in self.reports)

    def total(self, name: str) -> float:
        return math.fsum(getattr(leaf, name) for leaf in self.reports)

    def all(self, name: str) -> bool:
        return self.count(name) == len(self.reports)

    @cached_property
    def evidence(self) -> Evidence:
        sums = (self.total(name) for name in ("weight", "left", "earned"))
        return Evidence.of(objective_of(self.job.request), self.job.request.k, *sums)

    @property
    def kept(self) -> float:
        return self.total("kept") / len(self.reports)

    @property
    def needs(self) -> np.ndarray:
        """The loss that each region's rows would have with the usual picks."""
        return np.stack(
            [np.frombuffer(leaf.packed_needs) for leaf in self.reports[:_LEAVES_WITH_NEEDS]]
        ).cumsum(0)[-1]

    def pull(self, first: Part, last: Part | None = None) -> Pull:
        return Pull(
            self.stage, (0, len(self.reports)), (int(first), int(first if last is None else last) + 1)
        )

    def routed(self, first: int, stop: int, leaves: tuple[int, int] | None = None) -> Pull:
        """Buckets 2 b and 2 b + 1 are the picks and the demand of the routed bucket b."""
        return Pull(self.stage, leaves or (0, len(self.reports)), (len(Part) + first, len(Part) + stop))

    @property
    def finalist(self) -> Pull:
        """The first leaf's own answer."""
        return Pull(self.stage, (0, 1), (int(Part.FINALIST), int(Part.FINALIST) + 1))


def stage(job: Job, name: str = NAME) -> Stage:
    """If they run again, each may be the only one that holds eligible rows."""
    sizes, costs = sizes_of(job), costs_of(job)
    budget = sizes.budget(len(job.rows) if name == NAME else 1)
    buckets = sizes.buckets(budget)
    order = LeafOrder(budget, buckets, sizes.whole, sizes.most_merger_picks(buckets))
    cost = cache(lambda rows: costs.leaf(rows, sizes.k) if buckets else costs.sending(rows))
    reason = f"one task can take all {sizes.total:,} rows"
    if buckets:
        reason = (
            f"for k = {sizes.k:,}, each leaf sends {budget.picks:,} greedy picks and {budget.rows:,} "
            "sampled rows, or more if hubs may hide"
        )
    tasks = on_partitions(job, map(cost, job.rows), (), order, ("frame",) if buckets else ())
    return Stage(name=name, round=1, tasks=tasks, reason=reason)


def run_task(job: Job, task: Task, inputs: Inputs) -> Output:
    assert inputs.share is not None and task.partition is not None
    order, problem = msgspec.msgpack.decode(task.params, type=LeafOrder), problem_of(job, inputs)
    keep = eligible.counted(job, inputs) & ~eligible.given(inputs)
    rows, weights = eligible.points(inputs.share, keep), eligible.weights(job, inputs.share, keep)
    share, weight, leaves = (
        Candidates.of(rows),
        np.ones(len(rows)) if weights is None else weights,
        len(job.rows),
    )
    has_rows = not order.buckets or len(share) * leaves <= 1.1 * order.whole + 100 * leaves
    report = LeafReport(task.partition, len(inputs.share), len(share), has_rows)
    if not order.buckets:
        table = wire.Packer(share, None, Sample.none(job.schema.dim), 8).bucket(None, weight)
        return Output(table, msgspec.msgpack.encode(report), np.arange(2))

    frame, by_hash = frame_of(job, inputs), job.request.routing == "hash"
    core = coreset(problem, share.vectors, weights, order.budget, frame, task.partition, leaves)
    if by_hash:
        # Another key than the placement's, or a leaf's picks would stay together.
        bucket = partition_of(mix(rows[HASH].to_numpy()[core.picks], ~problem.seed), order.buckets)
        visits = np.zeros(len(core.sample), np.int64), np.arange(len(core.sample)), core.sample.rows["role"]
    else:
        bucket, visits = _by_region(problem, frame, order.buckets, share, core)
    core, (region, row, role), kept = _rationed(job, problem, core, visits, order.merger_picks)
    if by_hash:
        region, row, role = _NONE, _NONE, _NONE
    counts = np.stack([np.bincount(each, minlength=order.buckets) for each in (bucket, region)], axis=1)
    need = (core.sample.rows["weight"] * core.sample.rows["ceiling"])[row] * (role == Role.HOME)

    packer = wire.Packer(share, core.twins, core.sample, core.bits)
    size = packer.size(len(core.picks), len(row) + len(core.sample))
    inputs.require(costs_of(job).packing(len(share), len(row), size))
    has_coreset = by_hash or bool(job.request.min_gain) or order.buckets < 2
    has_coreset |= (len(core.picks) + len(core.sample)) * leaves <= _SLACK * TUNING.flat_rows
    stake, few = core.opening.at_stake, 2 * min(HEAVY_ROWS // leaves, len(share) // 128) + 4
    is_uneven = weights is not None or problem.given is not None
    heavy, times = (
        core.opening.urn.draw(2 * HEAVY_ROWS // leaves + 16, problem.salt(7)) if is_uneven else (_NONE, _NONE)
    )
    parts = {
        Part.ROWS: packer.bucket(None, weight) if has_rows else packer.bucket(_NONE),
        Part.PICKS: packer.bucket(core.picks if has_coreset else _NONE),
        Part.SAMPLE: packer.bucket(_NONE, has_sample=has_coreset),
        Part.FINALIST: packer.bucket(core.finalist if task.partition == 0 else _NONE),
        Part.HEAVY: packer.bucket(heavy, weight[heavy] * times),
        Part.STAND_INS: packer.bucket(np.arange(min(stand_in_count(job), len(share)) * is_uneven)),
    }
    routed = packer.routed(core.picks[sort_by_cell(bucket, order.buckets)], row, role, counts)
    table, counts = (
        pa.concat_tables([*parts.values(), routed]),
        counts.astype(np.min_scalar_type(counts.max())),
    )
    left = core.opening.left * core.opening.unit
    report = msgspec.structs.replace(
        report,
        has_coreset=has_coreset,
        picks=len(core.picks),
        sampled=len(core.sample),
        is_unrounded=core.sample.space.centre is None and len(core.sample) > 0,
        weight=total(weight),
        left=left,
        earned=core.evidence.earned * left,
        heavy=total(np.sort(stake)[-few:]) * core.opening.unit if is_uneven else 0.0,
        heavy_rows=len(heavy),
        has_all_heavy=len(heavy) == core.opening.urn.count and bool((times == 1).all()),
        heaviest=float(core.sample.rows["weight"].max(initial=0)),
        kept=kept,
        width=counts.itemsize,
        packed_counts=counts.tobytes(),
        packed_needs=np.bincount(region, need, order.buckets).astype(float).tobytes()
        * (task.partition < _LEAVES_WITH_NEEDS),
    )
    return Output(table, msgspec.msgpack.encode(report), np.arange(len(table) + 1))


def stand_in_count(job: Job) -> int:
    """If the demand goes to the leaves, so many first candidates of each stand in for the final picks."""
    return -(-job.request.k // len(job.rows))


def check_intake(reported: tuple[int, int], picks: int, rows: int) -> None:
    if (picks, rows) != tuple(reported):
        raise Error(
            f"a task received {picks:,} picks and {rows:,} rows where its sources reported "
            f"{reported[0]:,} and {reported[1]:,}"
        )


Visits = tuple[np.ndarray, np.ndarray, np.ndarray]
"""The merger, the sampled row and its role there, by merger."""


def _by_region(
    problem: Problem, frame: Frame, regions: int, share: Candidates, core: Coreset
) -> tuple[np.ndarray, Visits]:
    """Each pick's region, and the sample's visits."""
    router, codes = (
        Router(frame, regions, problem.threads),
        core.sample.moved_to(frame.space, problem.threads).codes,
    )
    picked = frame.space.encode(share.vectors[core.picks], problem.threads)
    margin = router.margin(codes, picked, core.evidence)
    return router.home(picked), router.visits(codes, core.sample.rows["role"], margin)


def _rationed(
    job: Job, problem: Problem, core: Coreset, visits: Visits, picks: int
) -> tuple[Coreset, Visits, float]:
    """Thins the rows that go to a merger with too little room, which adds noise but no bias.

    A merger gets the usual memory while a hub keeps enough rows to stand out, and past that all that a
    task may have. The last is the share of those rows that are left.
    """
    (merger, row, role), sample, leaves = visits, core.sample, len(job.rows)
    usual, most = (
        0.9 * costs_of(job).most_rows(picks, sample.space.centre is None, memory) / leaves
        for memory in (costs.USUAL_MEMORY, costs.TASK_MEMORY)
    )
    if (crowd := np.bincount(merger, minlength=1)).max() <= min(usual, most):
        return core, visits, 1.0
    needed = min(max(core.evidence.rows(GREEDY.rows_per_hub), 64 * problem.k) / (leaves * len(sample)), 1)
    kept = np.ones(len(sample))
    np.minimum.at(kept, row, np.minimum(np.maximum(usual / crowd[merger], needed), most / crowd[merger]))
    rows, times = Urn(kept).draw(max(int(total(kept)), 1), problem.salt(10))
    place = np.full(len(sample), -1)
    place[rows], sample = np.arange(len(rows)), sample[rows]
    sample.rows["weight"] *= times
    stays = place[row] >= 0
    share = 1.0 if core.evidence.is_safe else total(np.minimum(kept / needed, 1)) / len(kept)
    return replace(core, sample=sample), (merger[stays], place[row[stays]], role[stays]), share
