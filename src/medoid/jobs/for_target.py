"""The plan and the tasks of a select with `candidates` or `represent`.

target       each partition samples its rows of the target, and adds its candidates if they are few
target.end   thins those samples to one that all leaves receive, and picks the anchors in it
leaf         greedy on each partition's candidates, for that sample
root         greedy on the leaves' picks, for the first samples

If every partition added its candidates, the root follows at once.
"""

import math

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import Error, TooLarge
from medoid.jobs import eligible, least_gain
from medoid.jobs.parts import pack, unpack
from medoid.jobs.picking import given_pulls
from medoid.jobs.request import objective_of
from medoid.jobs.score import Round
from medoid.jobs.sweep import share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.jobs.tree_tasks import problem_of
from medoid.jobs.two_levels import Scan, flat_sizes, on_partitions, scans
from medoid.rows.schema import ID, VECTOR, from_matrix, to_matrix
from medoid.tree import target
from medoid.tree.coreset import Candidates
from medoid.tree.costs import Costs
from medoid.tree.evidence import Evidence
from medoid.tree.target import Target
from medoid.tree.tuning import TUNING

_SHARED = Pull("target.end", (0, 1))
_SAMPLE, _CANDIDATES = (0, 1), (1, 2)


class _Seen(Scan, frozen=True):
    """The report of a task of the stage "target"."""

    points: int
    allowed: int
    """Rows that pass the filter for candidates, given or not."""
    candidates: int
    open: int
    """Points that are not given."""
    sampled: int
    is_sent: bool
    left: float
    earned: float
    """The part of the weight `left` that the first k candidates earn."""


class _LeafOrder(msgspec.Struct, frozen=True, array_like=True):
    picks: int
    earned: float


class _RootOrder(msgspec.Struct, frozen=True, array_like=True):
    round: Round
    picks: int
    rows: int
    seen_rows: int | None
    """The sample for which the leaves dropped candidates, if it was not the whole target."""


def next_stage(job: Job, reports: Reports) -> Stage:
    costs, count = Costs(job.schema.dim, job.attachments.get("given", 0)), len(job.rows)
    if "target" not in reports:
        sizes = flat_sizes(job, job.request.k, sum(job.rows), max(job.rows))
        reason = f"each partition sends its part of a sample of {sizes.sampled:,} rows of the target, or more"
        needs = [(costs.leaf(rows, 0)[0], costs.sending(rows)[1]) for rows in job.rows]
        return Stage(
            name="target", round=1, tasks=on_partitions(job, needs), reason=reason + " if hubs may hide"
        )

    seen = scans(job, reports["target"], _Seen)
    points, allowed, candidates, open_points, sampled = (
        sum(getattr(each, name) for each in seen)
        for name in ("points", "allowed", "candidates", "open", "sampled")
    )
    eligible.check_matched(job, points, allowed)
    sample = Pull("target", (0, count), _SAMPLE)

    def alone(name: str, round: int, pulls: list[Pull], order: object, picks: int, reason: str) -> Stage:
        memory, seconds = costs.picking(picks, sampled, effort=2)
        task = Task(
            index=0,
            pulls=(*pulls, *given_pulls(job)),
            params=msgspec.msgpack.encode(order),
            memory=memory + 3 * share_bytes(job, sampled),
            seconds=seconds,
        )
        return Stage(name=name, round=round, tasks=(task,), picks=picks, demand=sampled, reason=reason)

    def root(rounds: int, pulls: list[Pull], picks: int, seen_rows: int | None, reason: str) -> Stage:
        thins = bool(job.request.min_gain) and rounds == 3 and sampled == open_points
        round = Round(candidates=candidates, picks=0, number=rounds, thinned=thins, points=points)
        order = _RootOrder(round, picks, sampled, seen_rows)
        return alone("root", rounds, [sample, *pulls], order, picks, reason)

    if all(each.is_sent for each in seen):
        reason = f"one task can take all {candidates:,} candidates, so no leaf needs to see the target"
        return root(2, [Pull("target", (0, count), _CANDIDATES)], candidates, None, reason)

    left = math.fsum(each.left for each in seen)
    earned = math.fsum(each.earned for each in seen) / left if left else 1.0
    evidence = Evidence(objective_of(job.request), job.request.k, earned)
    sizes = flat_sizes(job, job.request.k, candidates, max(each.candidates for each in seen))
    shared = min(sizes.shared(evidence.rows), sampled)
    if _SHARED.stage not in reports:
        reason = f"{evidence}; one task thins the sample for the leaves, and picks anchors in the target"
        return alone(_SHARED.stage, 1, [sample], shared, min(shared, job.request.k * 8), reason)
    if "leaf" not in reports:
        needs = [costs.picking(each.candidates, shared, effort=0.5) for each in seen]
        needs = [
            (memory + share_bytes(job, shared + n), s) for (memory, s), n in zip(needs, job.rows, strict=True)
        ]
        reason = (
            f"every leaf receives the same {shared:,} of the target's {points:,} rows from {_SHARED.stage}, "
            f"and sends {sizes.target_picks:,} greedy picks for them and its rows nearest to the anchors"
        )
        tasks = on_partitions(job, needs, (_SHARED,), _LeafOrder(sizes.target_picks, earned))
        return Stage(name="leaf", round=2, tasks=tasks, demand=shared, reason=reason)
    picks = sum(msgspec.msgpack.decode(report, type=int) for report in reports["leaf"])
    seen_rows = shared if shared < open_points and picks < candidates else None
    reason = f"the leaves' picks of {candidates:,} candidates, judged on the first sample of the target"
    return root(3, [Pull("leaf", (0, count)), _SHARED], picks, seen_rows, reason)


def run_task(job: Job, stage_name: str, task: Task, inputs: Inputs) -> Output:
    run = {"target": _sample, _SHARED.stage: _share_out, "leaf": _leaf, "root": _root}[stage_name]
    return run(job, task, inputs)


def _sample(job: Job, task: Task, inputs: Inputs) -> Output:
    share, problem, leaves = inputs.share, problem_of(job, inputs), len(job.rows)
    assert share is not None and task.partition is not None
    counted, allowed, given = (
        eligible.counted(job, inputs),
        eligible.allowed(job, inputs),
        eligible.given(inputs),
    )
    is_open, is_candidate = counted & ~given, allowed & ~given
    vectors, weight = (
        to_matrix(eligible.points(share, is_open)[VECTOR]),
        eligible.weights(job, share, is_open),
    )
    whole = Target(vectors, np.ones(len(vectors)) if weight is None else weight)

    rows = np.flatnonzero(is_candidate)
    first, is_first = rows[: problem.k], np.zeros(len(share), bool)
    is_first[first] = True
    left, earned = target.trial(problem, whole, to_matrix(share[VECTOR].take(first)), is_first[is_open])
    evidence = Evidence(problem.objective, problem.k, earned / left if left else 1.0)
    sizes = flat_sizes(job, problem.k, sum(job.rows), max(job.rows))
    wanted = max(sizes.sampled, evidence.rows)
    if job.request.min_gain and len(whole) * leaves <= sizes.most_sampled:
        wanted = sizes.most_sampled  # with all of the target, the root knows the exact gains
    sample = whole.drawn(problem, -(-min(wanted, sizes.most_sampled) // leaves), 5)

    is_sent = len(rows) * leaves <= sizes.pool or sum(job.rows) <= sizes.pool
    sent = share.select([ID, VECTOR]).take(rows if is_sent else rows[:0])
    seen = _Seen(
        partition=task.partition,
        scanned=len(share),
        points=int(counted.sum()),
        allowed=int(allowed.sum()),
        candidates=len(rows),
        open=len(whole),
        sampled=len(sample),
        is_sent=is_sent,
        left=left,
        earned=earned,
    )
    # A row for each bucket, with the other bucket's part left empty.
    parts = {"target": _table(sample), "candidates": sent}
    buckets = [
        pack({name: part if name == own else part[:0] for name, part in parts.items()}) for own in parts
    ]
    return Output(pa.concat_tables(buckets), msgspec.msgpack.encode(seen), np.arange(3))


def _share_out(job: Job, task: Task, inputs: Inputs) -> Output:
    problem, count = problem_of(job, inputs), msgspec.msgpack.decode(task.params, type=int)
    shared = _target(_part(inputs, 0, "target")).drawn(problem, count, 7)
    anchors = pa.table({VECTOR: from_matrix(target.anchors(problem, shared))})
    return Output(pack({"target": _table(shared), "anchors": anchors}))


def _leaf(job: Job, task: Task, inputs: Inputs) -> Output:
    assert inputs.share is not None
    order, problem = msgspec.msgpack.decode(task.params, type=_LeafOrder), problem_of(job, inputs)
    rows = eligible.points(inputs.share, eligible.allowed(job, inputs) & ~eligible.given(inputs))
    picks = target.leaf_picks(
        problem,
        to_matrix(rows[VECTOR]),
        _target(_part(inputs, 0, "target")),
        to_matrix(_part(inputs, 0, "anchors")[VECTOR]),
        order.picks,
        Evidence(problem.objective, problem.k, order.earned),
    )
    return Output(
        pack({"candidates": rows.select([ID, VECTOR]).take(picks)}), msgspec.msgpack.encode(len(picks))
    )


def _root(job: Job, task: Task, inputs: Inputs) -> Output:
    order, problem = msgspec.msgpack.decode(task.params, type=_RootOrder), problem_of(job, inputs)
    demand, candidates = _target(_part(inputs, 0, "target")), Candidates.of(_part(inputs, 1, "candidates"))
    if (len(candidates), len(demand)) != (order.picks, order.rows):
        raise Error("the root did not receive the picks and the rows that the leaves reported")
    anchors = to_matrix(_part(inputs, 2, "anchors")[VECTOR]) if order.round.number > 2 else None
    sets, evidence = target.choose(problem, candidates, demand, anchors)
    if order.seen_rows and not evidence.is_safe and evidence.hub * order.seen_rows < TUNING.evidence:
        raise TooLarge(
            f"the picks reach only {evidence.earned:.2g} of the target, so the {order.seen_rows:,} rows "
            "of it that a leaf can take may hide much better ones. Narrow the target or the candidates, or "
            "let each pick reach further"
        )
    parts = {name: picks.to_table() for name, picks in sets.items()}
    if order.round.thinned:
        parts = least_gain.thinned(job, inputs, parts, _table(demand), demand.weight)
    round = msgspec.structs.replace(order.round, picks=min(problem.k, len(candidates)), finalists=len(parts))
    return Output(pack(parts), msgspec.msgpack.encode(round))


def _part(inputs: Inputs, pull: int, name: str) -> pa.Table:
    return pa.concat_tables(unpack(table)[name] for table in inputs.pulled[pull])


def _table(rows: Target) -> pa.Table:
    return pa.table({VECTOR: from_matrix(rows.vectors), "weight": rows.weight})


def _target(table: pa.Table) -> Target:
    return Target(to_matrix(table[VECTOR]), table["weight"].to_numpy())
