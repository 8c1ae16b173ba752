"""The first stage of every route but a target's. A leaf prepares for each one that may be chosen."""

import math
from dataclasses import dataclass
from enum import IntEnum
from functools import cache, cached_property

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import Error
from medoid.greedy.evidence import Evidence
from medoid.jobs import avoid, eligible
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
from medoid.tree.ration import Visits, rationed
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
    """Every eligible row, with its weight. That has a minus sign if the row may not be picked."""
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
    share = Candidates.of(rows)
    weight = np.ones(len(rows)) if weights is None else weights
    leaves = len(job.rows)
    has_rows = not order.buckets or len(share) * leaves <= 1.1 * order.whole + 100 * leaves
    report = LeafReport(task.partition, len(inputs.share), len(share), has_rows)
    screen = avoid.screen(job, inputs, keep)
    signed = np.copysign(weight, screen.passes(np.arange(len(share))) - 0.5) if has_rows else weight
    if not order.buckets:
        table = wire.Packer(share, None, Sample.none(job.schema.dim), 8).bucket(None, signed)
        return Output(table, msgspec.msgpack.encode(report), np.arange(2))

    frame, by_hash = frame_of(job, inputs), job.request.routing == "hash"
    core = coreset(problem, share.vectors, weights, order.budget, frame, task.partition, leaves, screen)
    core, bucket, (region, row, role), kept = _routed(
        job, problem, frame, order, rows[HASH].to_numpy(), share, core
    )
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
        Part.ROWS: packer.bucket(None, signed) if has_rows else packer.bucket(_NONE),
        Part.PICKS: packer.bucket(core.picks if has_coreset else _NONE),
        Part.SAMPLE: packer.bucket(_NONE, has_sample=has_coreset),
        Part.FINALIST: packer.bucket(core.finalist if task.partition == 0 else _NONE),
        Part.HEAVY: packer.bucket(heavy, weight[heavy] * times),
        Part.STAND_INS: packer.bucket(
            screen.passing(np.arange(min(stand_in_count(job), len(share)) * is_uneven))
        ),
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


def _routed(
    job: Job,
    problem: Problem,
    frame: Frame,
    order: LeafOrder,
    hashes: np.ndarray,
    share: Candidates,
    core: Coreset,
) -> tuple[Coreset, np.ndarray, Visits, float]:
    """The core-set that the mergers have room for, each pick's bucket, the visits, and `LeafReport.kept`."""
    sample, roles = core.sample, core.sample.rows["role"]
    usual, most = (
        costs_of(job).most_rows(order.merger_picks, sample.space.centre is None, memory)
        for memory in (costs.USUAL_MEMORY, costs.TASK_MEMORY)
    )
    if job.request.routing == "hash":
        # Another key than the placement's, or a leaf's picks would stay together.
        bucket = partition_of(mix(hashes[core.picks], ~problem.seed), order.buckets)
        everywhere = np.zeros(len(sample), np.int64), np.arange(len(sample)), roles
        core, _, kept = rationed(problem, core, [(everywhere, 1.0)], (usual, most), len(job.rows))
        return core, bucket, (_NONE, _NONE, _NONE), kept
    router = Router(frame, order.buckets, problem.threads)
    codes = sample.moved_to(frame.space, problem.threads).codes
    picked = frame.space.encode(share.vectors[core.picks], problem.threads)
    margins = router.margins(codes, picked, core.evidence)
    choices = ((router.visits(codes, roles, margin), recall) for margin, recall in margins)
    core, visits, kept = rationed(problem, core, choices, (usual, most), len(job.rows))
    return core, router.home(picked), visits, kept
