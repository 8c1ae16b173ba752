"""The first stage of every route but a target's. A leaf prepares for each one that may be chosen."""

import math
from dataclasses import dataclass, field, replace
from enum import IntEnum
from functools import cache, cached_property
from operator import attrgetter

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import Error
from medoid.greedy.evidence import Evidence
from medoid.greedy.greedy import earned
from medoid.jobs.options import avoid
from medoid.jobs.request import has_target
from medoid.jobs.select import idle_picks, stored
from medoid.jobs.select.common import (
    Scan,
    costs_of,
    evidence_of,
    flat_sizes,
    frame_of,
    on_partitions,
    problem_of,
    scans,
    sizes_of,
)
from medoid.jobs.shares import eligible
from medoid.jobs.tasks import NARROW, Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.kernels.codes import Codes, spread, total
from medoid.kernels.objectives import FAINT, Rbf
from medoid.kernels.search import sort_by_cell
from medoid.rows.placement import mix, partition_of
from medoid.rows.schema import HASH
from medoid.tree import kept, wire
from medoid.tree.coreset import Candidates, Role
from medoid.tree.costs import Costs
from medoid.tree.frame import Frame
from medoid.tree.leaf import Coreset, LeafBudget, coreset
from medoid.tree.problem import Problem
from medoid.tree.regions import Router, Visits
from medoid.tree.tuning import TUNING

NAME, FULL, AGAIN, TRIAL = STAGES = "leaf", "leaf.full", "leaf.again", "trial"
"""If the counts show that the leaves expected too little, they run again before anything is pulled."""

TRIAL_ERROR = 0.04
"""Of what one leaf's picks earn, against all leaves'."""

HEAVY_ROWS = 65_536
"""Demand that lies in no more rows can go to every leaf."""

PIECES = 8
"""Of an unrouted sample, so that a merger need not hold all of one leaf's."""

_NONE = np.empty(0, np.int64)
_TRIAL_ROWS = 8192
_FAR = 1e-3  # a mean score. Rows with less do not lie in the regions of their picks
_STRAY_SHARES = (0.1, 0.5)  # in a search for hubs, and otherwise
_MOST_VISITS = 16  # of a row, unless the regions are very many
_LEAVES_WITH_NEEDS = 64  # each is a random sample, so a few are enough
_LONG = 256  # dimensions
_BARE_SECONDS = 4e-4  # of a leaf that only sends its rows, however few
_LEAN = 4  # rows for each that is sent
_SLACK = 4  # a leaf prepares for a route unless it has so many times its part of what the route takes


class Part(IntEnum):
    """The buckets of a leaf's output."""

    ROWS = 0
    """Every eligible row, or those that are `kept`. A weight has a minus sign if its row is barred."""
    FINALIST = 1
    HEAVY = 2
    """A small sample of the demand, as stored."""
    STAND_INS = 3
    PICKS = 4
    SAMPLE = 5
    UNROUTED = 6
    """The sample again, in pieces, if every merger is to read all of it. SAMPLE is then empty."""
    ROUTED = UNROUTED + 2 * PIECES
    """From here on, two for each routed bucket: its picks, then its demand."""


class LeafOrder(msgspec.Struct, frozen=True, array_like=True):
    budget: LeafBudget
    buckets: int
    whole: int
    """The rows of all leaves that a root or the pools would take."""
    bare: int
    """With fewer rows of its own, a leaf sends only those."""


class LeafReport(Scan, frozen=True, gc=False):
    candidates: int
    has_rows: bool
    has_coreset: bool = False
    """Whether those parts are filled."""
    picks: int = 0
    sampled: int = 0
    kept: int = 0
    bits: int = 0
    left: float = 0.0
    """The weight that the given points leave to gain."""
    earned: float = 0.0
    """The part of that which its own answer earns."""
    given: float = 0.0
    """That weight, times the mean score that the given points give it."""
    barred: float = 0.0
    """The part of it that rows which may not be picked would add to its answer."""
    heavy: float = 0.0
    """The part of it in its few heaviest rows."""
    heavy_rows: int = 0
    has_all_heavy: bool = False
    """The size of that part of its output, and whether it has every row with something to gain."""
    heaviest: float = 0.0
    """The largest weight in its sample."""
    unrouted: int = 0
    margin: float = 0.0
    """The rows in that part. By region, the mergers are to route them with this margin."""
    width: int = 1
    packed_counts: bytes = b""
    packed_needs: bytes = b""
    of_target: tuple[int, ...] = ()
    """If the job has one: the rows that count, and those that may be picked. `candidates` then has both."""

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
    _counted: dict[str, int] = field(default_factory=dict)

    @staticmethod
    def of(job: Job, reports: Reports) -> "Leaves":
        name = next(each for each in (AGAIN, FULL, NAME) if each in reports)
        return Leaves(job, name, scans(job, reports[name], LeafReport))

    def count(self, name: str) -> int:
        if name not in self._counted:
            self._counted[name] = sum(map(attrgetter(name), self.reports))
        return self._counted[name]

    def total(self, name: str) -> float:
        return math.fsum(map(attrgetter(name), self.reports))

    def all(self, name: str) -> bool:
        return self.count(name) == len(self.reports)

    @cached_property
    def evidence(self) -> Evidence:
        return evidence_of(self.job, self.reports)

    @cached_property
    def unrouted_rows(self) -> int:
        return self.count("unrouted")

    @cached_property
    def most_unrouted(self) -> int:
        return max(leaf.unrouted for leaf in self.reports)

    @cached_property
    def counts(self) -> np.ndarray:
        """Each leaf's."""
        if len(widths := {leaf.width for leaf in self.reports}) > 1:
            return np.stack([leaf.counts for leaf in self.reports])
        packed = b"".join(map(attrgetter("packed_counts"), self.reports))
        return np.frombuffer(packed, f"<u{widths.pop()}").reshape(len(self.reports), -1, 2)

    @cached_property
    def numbering(self) -> wire.Numbering:
        return wire.Numbering(len(self.reports), max(leaf.sampled for leaf in self.reports))

    @cached_property
    def costs(self) -> Costs:
        return replace(costs_of(self.job), bits=max(leaf.bits for leaf in self.reports))

    @property
    def needs(self) -> np.ndarray:
        """The loss that each region's rows would have with the usual picks."""
        return np.stack(
            [np.frombuffer(leaf.packed_needs) for leaf in self.reports[:_LEAVES_WITH_NEEDS]]
        ).cumsum(0)[-1]

    def pull(self, first: int, last: int | None = None) -> Pull:
        return Pull(
            self.stage, (0, len(self.reports)), (int(first), int(first if last is None else last) + 1)
        )

    def routed(self, first: int, stop: int, leaves: tuple[int, int] | None = None) -> Pull:
        """Buckets 2 b and 2 b + 1 are the picks and the demand of the routed bucket b."""
        return Pull(self.stage, leaves or (0, len(self.reports)), (Part.ROUTED + first, Part.ROUTED + stop))

    @property
    def sample(self) -> Pull:
        """All of the unrouted rows."""
        return self.pull(Part.UNROUTED, Part.ROUTED - 1).named("sample")

    @property
    def unrouted(self) -> list[Pull]:
        """The same, a piece each."""
        return [
            self.pull(part, part + 1) for part in range(Part.UNROUTED, Part.ROUTED, 2) if self.unrouted_rows
        ]

    @property
    def kept_rows(self) -> Pull | None:
        """For `idle_picks`, or for a least gain."""
        return (
            msgspec.structs.replace(self.pull(Part.ROWS), in_pieces=True, name="kept")
            if must_keep_rows(self.job)
            else None
        )

    @property
    def left_rows_stored(self) -> bool:
        return must_keep_rows(self.job) and any(not (leaf.kept or leaf.has_rows) for leaf in self.reports)

    @property
    def finalist(self) -> Pull:
        """The first leaf's own answer."""
        return Pull(self.stage, (0, 1), (int(Part.FINALIST), int(Part.FINALIST) + 1), name="finalist")


def stage(job: Job, name: str = NAME) -> Stage:
    """If they run `AGAIN`, each may be the only one that holds eligible rows."""
    sizes, costs = sizes_of(job), costs_of(job)
    budget = sizes.budget(1 if name == AGAIN else len(job.rows))
    buckets = sizes.buckets(budget)
    pooled = TUNING.pooled_leaf * (name == NAME and may_pool(job))
    whole, bare = max(sizes.whole, pooled * len(job.rows)), max(sizes.bare * (name == NAME), pooled)
    order = LeafOrder(budget, buckets, whole, bare)
    is_plain = not (
        eligible.id_lists(job) or has_target(job.request) or job.request.avoid or must_keep_rows(job)
    )

    @cache
    def cost(rows: int) -> tuple[int, float]:
        memory, seconds = costs.leaf(rows, sizes.k) if buckets else costs.sending(rows)
        if buckets and rows < bare and not job.request.where:  # a filter already discounts it
            seconds = costs.sending(rows)[1] + _BARE_SECONDS
        is_lean = buckets and is_plain and _LEAN * (budget.picks + budget.rows) <= rows
        return costs.lean_leaf(rows) if is_lean else memory, seconds

    reason = f"one task can take all {sizes.total:,} rows"
    if buckets:
        reason = (
            f"for k = {sizes.k:,}, each leaf sends {budget.picks:,} greedy picks and {budget.rows:,} "
            "sampled rows, or more if hubs may hide"
        )
    tasks = on_partitions(job, map(cost, job.rows), (), order, ("frame",) if buckets else (), filtered=True)
    if job.request.where and buckets:
        narrow = costs.leaf(max(job.rows) // NARROW, sizes.k)[0]
        tasks = tuple(msgspec.structs.replace(task, narrow_memory=narrow) for task in tasks)
    return Stage(name=name, round=1, tasks=tasks, reason=reason, joins=True)


def run_task(job: Job, task: Task, inputs: Inputs) -> Output:
    assert inputs.share is not None and task.partition is not None
    order = msgspec.msgpack.decode(task.params, type=LeafOrder)
    rows, weights, allowed, of_target = _eligible(job, inputs)
    weight = np.ones(len(rows)) if weights is None else weights
    leaves, is_bare = len(job.rows), not order.buckets or len(rows) < order.bare
    has_rows = is_bare or len(rows) * leaves <= 1.1 * order.whole + 100 * leaves
    report = LeafReport(task.partition, inputs.scanned, len(rows), has_rows, of_target=of_target)
    keeps_rows, signed = must_keep_rows(job), np.copysign(weight, allowed - 0.5)
    if is_bare:
        offsets = np.arange(Part.ROUTED + 2 * order.buckets + 1 if order.buckets else 2).clip(0, 1)
        return Output(wire.weighted(rows, signed), msgspec.msgpack.encode(report), offsets)

    def before_copying(size: int) -> None:
        if _LEAN * size > len(rows) * job.schema.dim:
            inputs.require(costs_of(job).leaf(len(rows), 0)[0])

    share, problem = Candidates.of(rows), replace(problem_of(job, inputs), before_copying=before_copying)
    frame, by_hash = frame_of(job, inputs), job.request.routing == "hash"
    core = coreset(problem, share.vectors, weights, order.budget, frame, task.partition, leaves, allowed)
    sampled, roles = len(core.sample), core.sample.rows["role"]
    heaviest = float(core.sample.rows["weight"].max(initial=0))
    has_coreset = by_hash or order.buckets < 2
    has_coreset |= (len(core.picks) + sampled) * leaves <= _SLACK * TUNING.flat_rows
    heavy, times, in_few = heavy_rows(job, problem, core, allowed)
    held = None if has_rows or keeps_rows else _NONE
    if keeps_rows and not has_rows:
        drawn = kept.sample(problem, core.opening, allowed, job.schema.dim, leaves, bool(of_target))
        if drawn:
            held, signed = drawn[0], signed[drawn[0]] * drawn[1]
        elif stored.spares(job, task.partition, len(rows)):
            held = _NONE
    kept_rows = len(share if held is None else held)
    finalist = core.finalist if task.partition == 0 else _NONE

    packer, costs = wire.Packer(share, core.twins, core.sample, core.bits, problem.threads), costs_of(job)
    vectors = kept_rows + len(finalist) + len(heavy) + len(core.picks) * (1 + has_coreset)
    if by_hash:
        # Another key than the placement's, or a leaf's picks would stay together.
        bucket = partition_of(mix(rows[HASH].to_numpy()[core.picks], ~problem.seed), order.buckets)
        visits, margin, needs = None, 0.0, np.zeros(order.buckets)
    else:
        room = costs.most_visits(len(share), packer.size(vectors, sampled * has_coreset), packer.size(0, 1))
        strays = _strays(job, core, allowed, order.buckets)
        bucket, visits, margin, needs = _routed(problem, frame, order.buckets, share, core, strays, room)
    region, row, role = visits or (_NONE, _NONE, _NONE)
    counts = np.stack([np.bincount(each, minlength=order.buckets) for each in (bucket, region)], axis=1)
    size = packer.size(vectors, len(row) + sampled * (has_coreset or not visits))
    inputs.require(costs.packing(len(share), len(row), size))

    core = replace(core, sample=core.sample[_NONE])  # the packer has it
    unrouted = np.arange(0 if visits else sampled)
    pieces = np.array([(0, len(each)) for each in np.array_split(unrouted, PIECES)])
    parts = {
        Part.ROWS: packer.bucket(held, signed[:kept_rows]),
        Part.FINALIST: packer.bucket(finalist),
        Part.HEAVY: packer.bucket(heavy, weight[heavy] * times),
        Part.STAND_INS: packer.bucket(np.flatnonzero(allowed[: stand_in_count(job) * is_uneven(job)])),
        Part.PICKS: packer.bucket(core.picks if has_coreset else _NONE),
        Part.SAMPLE: packer.bucket(_NONE, has_sample=has_coreset and visits is not None),
        Part.UNROUTED: packer.routed(_NONE, unrouted, roles[unrouted], pieces),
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
        sampled=sampled,
        kept=kept_rows,
        bits=(wire.FLOAT_BITS if core.sample.space.centre is None else core.bits) * (sampled > 0),
        left=left,
        earned=core.evidence.earned * left,
        given=core.evidence.given * left,
        barred=core.evidence.barred * left,
        heavy=in_few,
        heavy_rows=len(heavy),
        has_all_heavy=len(heavy) == core.opening.urn.count and bool((times == 1).all()),
        heaviest=heaviest,
        unrouted=len(unrouted),
        margin=margin,
        width=counts.itemsize,
        packed_counts=counts.tobytes(),
        packed_needs=needs.tobytes() * (task.partition < _LEAVES_WITH_NEEDS),
    )
    return Output(table, msgspec.msgpack.encode(report), np.arange(len(table) + 1))


def glance(job: Job, task: Task, inputs: Inputs) -> Output | None:
    """For the `TRIAL`, while all machines wait. If random picks are safe, no leaf sends more than usual."""
    assert task.partition is not None
    if is_uneven(job) or has_target(job.request) or job.request.avoid:
        return None
    first = _eligible(job, inputs)[0][: TUNING.trial_rows + min(job.request.k, _TRIAL_ROWS)]
    vectors, problem = Candidates.of(first).vectors, problem_of(job, inputs)
    if len(vectors) <= TUNING.trial_rows:
        return None
    rows = problem.fitted_opening(vectors, None, frame_of(job, inputs).space)[0]
    share = earned(rows.codes[TUNING.trial_rows :], rows.take(np.arange(TUNING.trial_rows)), inputs.threads)
    if not problem.evidence(max(share - TRIAL_ERROR, 0), 0).is_safe:
        return None
    return Output(pa.table({}), msgspec.msgpack.encode(LeafReport(task.partition, inputs.scanned, 0, False)))


def _eligible(
    job: Job, inputs: Inputs, barring: avoid.Barring = avoid.passing
) -> tuple[pa.Table, np.ndarray | None, np.ndarray, tuple[int, ...]]:
    """The rows that count or may be picked, their weights, a mark on the latter, and `of_target`."""
    share, counted, is_open = inputs.share, eligible.counted(job, inputs), ~eligible.given(inputs)
    assert share is not None
    weights = eligible.weights(job, share, keep := counted & is_open)
    if not has_target(job.request):
        return eligible.points(share, keep), weights, barring(job, inputs, keep)[keep], ()
    allowed, weight = eligible.allowed(job, inputs) & is_open, keep.astype(np.float64)
    assert weights is None
    may_pick = barring(job, inputs, allowed)[keep := keep | allowed]
    return eligible.points(share, keep), weight[keep], may_pick, (int(counted.sum()), int(allowed.sum()))


def with_stored_rows(job: Job, inputs: Inputs) -> Inputs:
    """For a root, whose pull "kept" may lack some leaves' rows."""
    if not inputs.shares:
        return inputs
    rows = stored.Rows(job, inputs, inputs.tables("kept"), lambda table: not len(table["ids"][0]), _all_rows)
    return replace(inputs, pulled={**inputs.pulled, "kept": [rows]})


def _all_rows(job: Job, inputs: Inputs) -> pa.Table:
    rows, weights, allowed, _ = _eligible(job, inputs, avoid.unlisted)
    return wire.weighted(rows, np.copysign(1.0 if weights is None else weights, allowed - 0.5))


def may_pool(job: Job) -> bool:
    """Under `cosine` any picks earn enough for a pool to judge by. Most options need the round."""
    request, sizes = job.request, sizes_of(job)
    is_usual = request.objective == "cosine" and sizes.by_region and sizes.asked_capacity >= TUNING.flat_rows
    has_options = is_uneven(job) or has_target(request) or request.avoid or request.min_gain
    most = TUNING.pooled_picks[job.schema.dim >= _LONG]
    return is_usual and not has_options and sizes.k <= most and sizes.whole >= 2 * TUNING.pool_rows


def must_keep_rows(job: Job) -> bool:
    return idle_picks.needs_rows(job) or bool(job.request.min_gain)


def is_uneven(job: Job) -> bool:
    """Whether some rows may have far more to gain than others."""
    return job.request.weight is not None or bool(job.attachments.get("given"))


def heavy_rows(
    job: Job, problem: Problem, core: Coreset, allowed: np.ndarray
) -> tuple[np.ndarray, np.ndarray, float]:
    """A small sample of the demand; how many each row stands for; and what the few heaviest have at stake."""
    if not is_uneven(job):
        return _NONE, _NONE, 0.0
    opening, leaves = core.opening, len(job.rows)
    if _is_faint_target(core, allowed):
        room = flat_sizes(job, problem.k, sum(job.rows), max(job.rows)).room
        return *opening.urn.draw(room // leaves + 16, problem.salt(7)), opening.left * opening.unit
    few = 2 * min(HEAVY_ROWS // leaves, len(opening) // 128) + 4
    drawn = min(2 * HEAVY_ROWS, TUNING.whole_numbers // job.schema.dim) // leaves + 16
    return *opening.urn.draw(drawn, problem.salt(7)), total(np.sort(opening.at_stake)[-few:]) * opening.unit


def _is_faint_target(core: Coreset, allowed: np.ndarray) -> bool:
    """Whether all the demand lies in barred rows, whose scores only a target's search would tell apart.

    All of it then counts as heavy.
    """
    rows = core.opening
    is_far = isinstance(rows.objective, Rbf) and core.evidence.earned < _FAR
    return is_far and total(rows.at_stake[allowed]) < FAINT * rows.left


def lies_in_few(k: int, heavy: float, left: float) -> bool:
    """Whether those rows hold so much of the demand that no leaf can judge by its own."""
    # A sample of that size has enough rows for a small k even if half of the demand is spread out.
    return heavy > (0.5 if 64 * k <= HEAVY_ROWS else 0.9) * left


def stand_in_count(job: Job) -> int:
    """If the demand goes to the leaves, so many first candidates of each stand in for the final picks."""
    return -(-job.request.k // len(job.rows))


def check_intake(reported: tuple[int, int], picks: int, rows: int) -> None:
    if (picks, rows) != tuple(reported):
        raise Error(
            f"a task received {picks:,} picks and {rows:,} rows where its sources reported "
            f"{reported[0]:,} and {reported[1]:,}"
        )


def can_meet_all(job: Job, sampled: int, candidates: int, regions: int) -> bool:
    """Whether every sampled row may visit every region, and meet every candidate if hubs call for that."""
    visits = sampled * regions * (job.request.routing == "region")
    return visits <= TUNING.most_visits and sampled * candidates * job.schema.dim <= TUNING.most_products


def _strays(job: Job, core: Coreset, allowed: np.ndarray, regions: int) -> np.ndarray:
    """Marks the sampled rows that must visit every region.

    Beside given points a hub may be anywhere, and a leaf has too few of its rows to tell where. So it may be
    where `avoid` bars a row's neighbours with it. That matters if such rows hold a good part of what the
    picks earn.
    """
    sampled, candidates = len(core.sampled) * len(job.rows), len(allowed) * len(job.rows)
    if core.evidence.is_beside_given and can_meet_all(job, sampled, candidates, regions):
        return np.ones(len(core.sampled), bool)
    if not job.request.avoid:
        return np.zeros(len(core.sampled), bool)
    share = _STRAY_SHARES[core.evidence.is_safe] * core.evidence.earned
    return ~allowed[core.sampled] & (total(core.opening.at_stake[~allowed]) > share * core.opening.left)


def _routed(
    problem: Problem,
    frame: Frame,
    regions: int,
    share: Candidates,
    core: Coreset,
    strays: np.ndarray,
    room: int,
) -> tuple[np.ndarray, Visits | None, float, np.ndarray]:
    """Each pick's region; the visits, if there is `room` for them; their margin; and each region's need."""
    threads, rows = problem.threads, core.sample.rows
    router = Router(frame, regions, threads)
    sample = core.sample[spread(np.arange(len(rows)), _TRIAL_ROWS)].moved_to(frame.space, threads)

    def placed(some: np.ndarray) -> Codes:
        if core.placed is not None:
            return core.placed[some]
        return frame.placed(frame.space.encode(share.vectors[some], threads), threads)

    margin = router.margin(sample.codes, core.evidence, room / max(len(rows), 1))
    codes = placed(core.sampled)
    # Past this, one copy for all mergers to read takes far less room, and at most thrice the traffic.
    room = min(room, len(rows) * max(_MOST_VISITS, regions // 3))
    margins = np.where(strays, np.inf, margin)
    visits = router.visits(
        codes, rows["role"], margins, room if core.evidence.radius or strays.any() else math.inf
    )
    margin = float(margins.max(initial=margin))  # mergers that route the rows cannot tell the strays
    region, row, role = visits or (router.home(codes), slice(None), rows["role"])
    need = (rows["weight"] * rows["ceiling"])[row] * (role == Role.HOME)
    # Picks that were sampled have been searched for already.
    home, is_home = np.full(len(share), -1), role != Role.VISITOR
    home[core.sampled[row][is_home]] = region[is_home]
    lacking = core.picks[home[core.picks] < 0]
    home[lacking] = router.home(placed(lacking))
    return home[core.picks], visits, margin, np.bincount(region, need, regions).astype(float)
