"""The route on which a sample of the demand goes to every leaf: for `candidates` or `represent`, and for
demand that lies in a few rows.

target       each partition samples its rows of the target, and adds its candidates if they are few
target.end   thins those samples, or the leaves' heavy rows, to one that all leaves receive
leaf         greedy on each partition's candidates, for that sample ("leaf.target" after other leaves)
root         greedy on the leaves' picks, for the first samples

If every partition added its candidates, the root follows at once.

A large target that lies among its candidates needs none of this, as each leaf has enough of it to judge by.
So for a large k one partition first takes a "glance", and the job may then go the usual way, with mergers.
"""

import math
from dataclasses import dataclass, replace

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import TooLarge
from medoid.greedy.evidence import Evidence
from medoid.greedy.tuning import TUNING as GREEDY
from medoid.jobs.options import avoid, least_gain
from medoid.jobs.parts import pack, unpack
from medoid.jobs.request import has_target
from medoid.jobs.score.scoring import Round
from medoid.jobs.select import idle_picks, stored
from medoid.jobs.select.common import (
    Scan,
    costs_of,
    evidence_of,
    flat_sizes,
    on_partitions,
    problem_of,
    relisting_memory,
    scans,
    task_of,
)
from medoid.jobs.select.leaves import Leaves, Part, check_intake, is_uneven, must_keep_rows, stand_in_count
from medoid.jobs.shares import eligible
from medoid.jobs.sweep import pieces, share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.rows.schema import ID, VECTOR, from_matrix, to_matrix
from medoid.tree import target, wire
from medoid.tree.coreset import Candidates, Sample
from medoid.tree.relisting import with_relisted, with_relisted_for
from medoid.tree.target import Target
from medoid.tree.tuning import TUNING

_SHARED = Pull("target.end", (0, 1), name="shared")
_LEAF_AGAIN = "leaf.target"
_GLANCE = "glance"
# This route's root picks up to 0.02 of the gain better than mergers, until it lacks room for the target.
_ROWS_PER_PICK, _ROOMFULS = 64, 3
_LEAST_OWN, _MOST_UNEVEN = (
    16_384,
    8,
)  # a leaf needs an eighth of so many rows in each role, and of the other's


class _Seen(Scan, frozen=True):
    """The report of a task of "target", whose buckets are its sample, its first candidates, the rest, and
    its rows if it keeps them for `idle_picks`, or its candidates for a least gain.
    """

    points: int
    allowed: int
    """Rows that pass the filter for candidates, given or not."""
    offered: int
    """Those that are not given."""
    candidates: int
    """The same, but without those that `avoid` bars if it sends the others."""
    open: int
    """Points that are not given."""
    sampled: int
    is_sent: bool
    left_rows_stored: bool
    left: float
    earned: float
    given: float
    barred: float
    """The sums of `target.trial`, for the first k candidates."""


class _LeafOrder(msgspec.Struct, frozen=True, array_like=True):
    picks: int
    earned: float
    given: float
    barred: float


class RootOrder(msgspec.Struct, frozen=True, array_like=True, tag="target"):
    round: Round
    intake: tuple[int, int]
    seen_rows: int | None
    """The sample for which the leaves dropped candidates, if it was not the whole target."""
    largest: int
    """The most points that count in one share."""

    def run(self, job: Job, inputs: Inputs) -> Output:
        problem, demand = problem_of(job, inputs), _target_in(job, inputs.joined("sample"))
        candidates = wire.candidates_in(inputs.joined("picks"), job.schema)
        check_intake(self.intake, len(candidates), len(demand))
        sets, evidence = target.choose(problem, candidates, demand)
        if self.seen_rows:
            check_seen(evidence, self.seen_rows)
        has_rows = "kept" in inputs.pulled  # for `idle_picks` and a least gain
        if has_rows and len(candidates) < self.round.candidates:
            # Leaves that knew of no target may have kept only a sample.
            rows = idle_picks.after(
                None if has_target(job.request) else candidates, job, inputs.tables("kept")
            )
            passes = avoid.check(job, inputs)
            sets = with_relisted_for(problem, sets, demand, rows, self.round.candidates, passes)
        else:
            sets = with_relisted(problem, sets, candidates, demand)
        if has_rows:
            mended = idle_picks.replacing(job, inputs, inputs.tables("kept"), candidates)
            sets = {name: mended(picks) for name, picks in sets.items()}
        parts = {name: picks.to_table() for name, picks in sets.items()}
        if self.round.thinned:
            points = (_target_in(job, piece) for piece in pieces(job, inputs.tables("points"), self.largest))
            parts = least_gain.thinned(job, inputs, parts, map(as_table, points))
        round = msgspec.structs.replace(
            self.round, picks=min(problem.k, len(candidates)), finalists=len(parts) - self.round.thinned
        )
        return Output(pack(parts), msgspec.msgpack.encode(round))


def check_seen(evidence: Evidence, rows: int) -> None:
    """For picks among candidates that were judged on only so many rows of the target."""
    if not evidence.is_served and evidence.rows(TUNING.evidence) > rows:
        raise TooLarge(
            f"the picks reach only {evidence.earned:.2g} of the target, so the {rows:,} rows of it that a "
            f"task can take may hide much better ones. Narrow the target to {rows:,} rows, or let each pick "
            "reach further, as with a lower threshold or gamma, or auto"
        )


@dataclass(frozen=True)
class _Plan:
    """The stages after the first, which has sampled the demand."""

    job: Job
    sample: Pull
    stand_ins: Pull
    sampled: int
    is_exact: bool
    """Whether the sample is all of the demand."""
    points: list[int]
    candidates: list[int]
    """For each share."""
    evidence: Evidence
    round: Round
    kept_rows: Pull | None
    left_rows_stored: bool

    def through_leaves(self, reports: Reports, name: str, reason: str) -> Stage:
        job, costs, candidates = self.job, costs_of(self.job), sum(self.candidates)
        sizes = flat_sizes(job, job.request.k, candidates, max(self.candidates))
        shared = min(sizes.shared(self.evidence.rows(GREEDY.rows_per_hub)), self.sampled)
        if _SHARED.stage not in reports:
            reason += "; one task thins the sample for the leaves"
            return self._alone(
                _SHARED.stage, 1, [self.stand_ins.named("stand-ins")], shared, job.request.k, reason
            )
        if name not in reports:
            demand = costs.picking(0, shared, 0)[0]
            needs = [
                (costs.leaf(rows, 0)[0] + demand, costs.picking(count, shared, effort=0.5)[1])
                for rows, count in zip(job.rows, self.candidates, strict=True)
            ]
            # In a small part of the target, each row seems to add much by serving itself.
            barred = min(self.evidence.barred, msgspec.msgpack.decode(reports[_SHARED.stage][0], type=float))
            order = _LeafOrder(sizes.target_picks, self.evidence.earned, self.evidence.given, barred)
            reason = (
                f"{replace(self.evidence, barred=barred)}; every leaf receives the same {shared:,} rows of "
                f"the demand from {_SHARED.stage}, and sends {sizes.target_picks:,} greedy picks for them"
            )
            tasks = on_partitions(job, needs, (_SHARED,), order, filtered=True)
            return Stage(name=name, round=2, tasks=tasks, demand=shared, reason=reason, joins=True)
        picks = sum(msgspec.msgpack.decode(report, type=int) for report in reports[name])
        has_seen_all = picks == candidates or (self.is_exact and shared == self.sampled)
        reason = f"the leaves' picks of {candidates:,} candidates, judged on the first sample of the demand"
        return self.root(
            3, Pull(name, (0, len(job.rows)), (0, 1)), picks, None if has_seen_all else shared, reason
        )

    def root(self, rounds: int, pull: Pull, picks: int, seen_rows: int | None, reason: str) -> Stage:
        thins = bool(self.job.request.min_gain) and rounds == 3
        round = msgspec.structs.replace(self.round, number=rounds, thinned=thins)
        rows = [self.kept_rows] if self.kept_rows and (thins or idle_picks.needs_rows(self.job)) else []
        order = RootOrder(round, (picks, self.sampled), seen_rows, max(self.points))
        points = [Pull(pull.stage, pull.tasks, (1, 2), in_pieces=True, name="points")] * thins
        return self._alone("root", rounds, [pull.named("picks"), *rows, *points], order, picks, reason)

    def _alone(
        self, name: str, round: int, pulls: list[Pull], order: object, picks: int, reason: str
    ) -> Stage:
        memory, seconds = costs_of(self.job).picking(picks, self.sampled, effort=2)
        # As pulled and joined, and as drawn for the leaves.
        cost = memory + (2 if name == "root" else 3) * share_bytes(self.job, self.sampled), seconds
        if self.kept_rows in pulls:
            cost = idle_picks.cost(self.job, cost, sum(self.job.rows), max(self.job.rows))
        if any(pull.name == "points" for pull in pulls):
            cost = least_gain.cost(self.job, cost, self.job.request.k, sum(self.points), max(self.points))
            if picks < sum(self.candidates):
                sizes = self.job.request.k, max(sum(self.candidates), self.sampled), max(self.job.rows)
                cost = max(cost[0], relisting_memory(self.job, cost[0], *sizes)), cost[1]
        task = task_of(self.job, 0, [self.sample.named("sample"), *pulls], order, cost, is_framed=False)
        if self.kept_rows in pulls and self.left_rows_stored:
            task = stored.borrowing(self.job, task)
        return Stage(name=name, round=round, tasks=(task,), picks=picks, demand=self.sampled, reason=reason)


def after_leaves(job: Job, leaves: Leaves, reports: Reports, reason: str) -> Stage:
    plan = _Plan(
        job=job,
        sample=leaves.pull(Part.HEAVY),
        stand_ins=leaves.pull(Part.STAND_INS),
        sampled=leaves.count("heavy_rows"),
        is_exact=leaves.all("has_all_heavy"),
        points=[leaf.candidates for leaf in leaves.reports],
        candidates=[leaf.candidates for leaf in leaves.reports],
        evidence=leaves.evidence,
        round=Round(candidates=leaves.count("candidates"), picks=0),
        kept_rows=leaves.kept_rows,
        left_rows_stored=leaves.left_rows_stored,
    )
    return plan.through_leaves(reports, _LEAF_AGAIN, reason)


def suits_the_tree(job: Job, reports: Reports) -> bool:
    return _GLANCE in reports and msgspec.msgpack.decode(reports[_GLANCE][0], type=bool)


def is_own(stage_name: str, inputs: Inputs) -> bool:
    """Whether a task below the root belongs to this route."""
    return stage_name in _TASKS or _SHARED.name in inputs.pulled


def next_stage(job: Job, reports: Reports) -> Stage:
    costs, count = costs_of(job), len(job.rows)
    if _GLANCE not in reports and sum(job.rows) > _least_rows(job):
        need = costs.leaf(largest := max(job.rows), 0)[0], costs.sending(largest)[1]
        task = msgspec.structs.replace(on_partitions(job, [need])[0], partition=job.rows.index(largest))
        return Stage(
            name=_GLANCE, round=0, tasks=(task,), reason="one partition shows what the target is like"
        )
    if "target" not in reports:
        sizes = flat_sizes(job, job.request.k, sum(job.rows), max(job.rows))
        reason = (
            f"each partition sends its part of {sizes.sampled:,} rows of the target, or more if hubs may hide"
        )
        needs = [(costs.leaf(rows, 0)[0], costs.sending(rows)[1]) for rows in job.rows]
        tasks = on_partitions(job, needs, filtered=True)
        return Stage(name="target", round=1, tasks=tasks, reason=reason, joins=True)

    seen = scans(job, reports["target"], _Seen)
    points, allowed, candidates, open_points, sampled = (
        sum(getattr(each, name) for each in seen)
        for name in ("points", "allowed", "candidates", "open", "sampled")
    )
    eligible.check_matched(job, points, allowed)
    evidence = evidence_of(job, seen)
    plan = _Plan(
        job=job,
        sample=Pull("target", (0, count), (0, 1)),
        stand_ins=Pull("target", (0, count), (1, 2)),
        sampled=sampled,
        is_exact=sampled == open_points,
        points=[each.open for each in seen],
        candidates=[each.candidates for each in seen],
        evidence=evidence,
        round=Round(candidates=sum(each.offered for each in seen), picks=0, points=points),
        kept_rows=Pull("target", (0, count), (3, 4), True, "kept") if must_keep_rows(job) else None,
        left_rows_stored=any(each.left_rows_stored for each in seen),
    )
    if all(each.is_sent for each in seen):
        reason = f"one task can take all {candidates:,} candidates, so no leaf needs to see the target"
        return plan.root(2, Pull("target", (0, count), (1, 3)), candidates, None, reason)
    return plan.through_leaves(reports, "leaf", "the candidates are too many for one task")


def run_task(job: Job, stage_name: str, task: Task, inputs: Inputs) -> Output:
    return _TASKS.get(stage_name, _leaf)(job, task, inputs)


def _least_rows(job: Job) -> float:
    """Of a target that goes to mergers."""
    room = flat_sizes(job, job.request.k, sum(job.rows), max(job.rows)).room
    may_go = job.request.routing == "region" and _ROWS_PER_PICK * job.request.k > room
    # One partition tells nothing of a few rows that hold much of the demand, and no leaf knows another's.
    return _ROOMFULS * room if may_go and not is_uneven(job) else math.inf


def _glance(job: Job, task: Task, inputs: Inputs) -> Output:
    share, is_open = inputs.share, ~eligible.given(inputs)
    assert share is not None
    counts, sites = (
        eligible.weighty(job, inputs) & is_open,
        np.flatnonzero(eligible.allowed(job, inputs) & is_open),
    )
    weight, points = counts.astype(np.float64), int(counts.sum())
    suits = bool(
        points * sum(job.rows) > _least_rows(job) * len(share)
        and _MOST_UNEVEN * min(points, len(sites)) >= max(points, len(sites), _LEAST_OWN)
        and target.lies_among(problem_of(job, inputs), to_matrix(share[VECTOR]), weight, sites)
    )
    return Output(pa.table({}), msgspec.msgpack.encode(suits))


def _sample(job: Job, task: Task, inputs: Inputs) -> Output:
    share, problem, leaves = inputs.share, problem_of(job, inputs), len(job.rows)
    assert share is not None and task.partition is not None
    counted = eligible.counted(job, inputs)
    allowed = eligible.allowed(job, inputs)
    given = eligible.given(inputs)
    is_open, rows = counted & ~given, np.flatnonzero(allowed & ~given)
    points, weight = Candidates.of(eligible.points(share, is_open)), eligible.weights(job, share, is_open)
    whole = Target(points.vectors, np.ones(len(points)) if weight is None else weight)

    sizes, stand_ins = flat_sizes(job, problem.k, sum(job.rows), max(job.rows)), stand_in_count(job)
    is_sent = len(rows) * leaves <= sizes.pool or sum(job.rows) <= sizes.pool
    places = np.arange(len(rows))[: None if is_sent or job.request.min_gain else problem.k]
    screen = avoid.screen(job, inputs, allowed & ~given)
    places = screen.passing(places)
    first, is_first = rows[places[: problem.k]], np.zeros(len(share), bool)
    is_first[first] = True
    tried = target.trial(problem, whole, to_matrix(share[VECTOR].take(first)), is_first[is_open])
    evidence = problem.pooled(*tried)
    wanted = min(max(sizes.sampled, evidence.rows(4 * GREEDY.rows_per_hub)), sizes.most_sampled)
    drawn, times = whole.draw(problem, -(-wanted // leaves), 5)

    none, places = Sample.none(job.schema.dim), places if is_sent else places[places < stand_ins]
    sent = Candidates.of(share.select([ID, VECTOR]).take(rows[places]))
    packer, places = wire.Packer(sent, None, none, 8), np.arange(len(sent))
    signed, may_pick = np.zeros(len(share)), np.zeros(len(share), bool)
    if idle_picks.needs_rows(job):
        signed[is_open] = whole.weight
    if must_keep_rows(job):
        may_pick[rows] = screen.is_open
    kept = np.flatnonzero((signed > 0) | may_pick)  # what was sent is used only if every share sent all
    kept = kept[:0] if (is_stored := stored.spares(job, task.partition, len(kept))) else kept
    held = wire.Packer(Candidates.of(share.select([ID, VECTOR]).take(kept)), None, none, 8)
    buckets = (
        wire.Packer(points, None, none, 8).bucket(drawn, whole.weight[drawn] * times),
        packer.bucket(places[:stand_ins]),
        packer.bucket(places[stand_ins:]),
        held.bucket(None, np.copysign(signed, may_pick - 0.5)[kept]),
    )
    seen = _Seen(
        *(
            task.partition,
            inputs.scanned,
            int(counted.sum()),
            int(allowed.sum()),
            len(rows),
            len(sent if is_sent else rows),
            len(whole),
            len(drawn),
        ),
        *(is_sent, is_stored, *tried),
    )
    return Output(pa.concat_tables(buckets), msgspec.msgpack.encode(seen), np.arange(5))


def _share_out(job: Job, task: Task, inputs: Inputs) -> Output:
    whole, count = _target_in(job, inputs.joined("sample")), msgspec.msgpack.decode(task.params, type=int)
    problem = problem_of(job, inputs)
    shared = whole.take(*whole.draw(problem, count, 7))
    stand_ins = wire.candidates_in(inputs.joined("stand-ins"), job.schema).vectors
    parts = {
        "target": as_table(shared),
        "stand-ins": pa.table({VECTOR: from_matrix(stand_ins)}),
    }
    evidence = problem.pooled(*target.trial(problem, whole, stand_ins, np.zeros(len(whole), bool)))
    return Output(pack(parts), msgspec.msgpack.encode(float(evidence.barred)))


def _leaf(job: Job, task: Task, inputs: Inputs) -> Output:
    assert inputs.share is not None
    order, problem = msgspec.msgpack.decode(task.params, type=_LeafOrder), problem_of(job, inputs)
    keep = eligible.allowed(job, inputs) & ~eligible.given(inputs)
    rows = Candidates.of(eligible.points(inputs.share, avoid.passing(job, inputs, keep)))

    def unserved() -> target.Unserved:
        parts = unpack(inputs.table(_SHARED.name))
        shared = Target(to_matrix(parts["target"][VECTOR]), parts["target"]["weight"].to_numpy())
        return target.Unserved(shared, to_matrix(parts["stand-ins"][VECTOR]))

    wanted = order.picks, len(job.rows), problem.evidence(order.earned, order.given, order.barred)
    picks = target.leaf_picks(problem, rows.vectors, inputs.once("unserved", unserved), *wanted)
    picks = np.union1d(picks, np.arange(min(stand_in_count(job), len(rows))))
    counts = eligible.weighty(job, inputs) & ~eligible.given(inputs) & bool(job.request.min_gain)
    points, weight = (
        Candidates.of(eligible.points(inputs.share, counts)),
        eligible.weights(job, inputs.share, counts),
    )
    none = Sample.none(job.schema.dim)
    buckets = (
        wire.Packer(rows, None, none, 8).bucket(picks),
        wire.Packer(points, None, none, 8).bucket(None, np.ones(len(points)) if weight is None else weight),
    )
    return Output(pa.concat_tables(buckets), msgspec.msgpack.encode(len(picks)), np.arange(3))


def _target_in(job: Job, table: pa.Table) -> Target:
    return Target(wire.candidates_in(table, job.schema).vectors, wire.weights_in(table))


def as_table(rows: Target) -> pa.Table:
    return pa.table({VECTOR: from_matrix(rows.vectors), "weight": rows.weight})


_TASKS = {_GLANCE: _glance, "target": _sample, _SHARED.stage: _share_out}
