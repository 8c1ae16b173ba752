"""The tasks of the tree: tables in, the algorithm of `medoid.tree`, tables out."""

from collections.abc import Sequence
from dataclasses import replace

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import Error
from medoid.jobs import eligible, lookup
from medoid.jobs.orders import Intake, LeafOrder, LeafReport, MergeOrder, MergeReport, RootOrder
from medoid.jobs.parts import pack
from medoid.jobs.request import objective_of
from medoid.jobs.score import Round
from medoid.jobs.tasks import Inputs, Job, Output, Task
from medoid.kernels.codes import Space
from medoid.kernels.search import sort_by_cell
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.schema import HASH, VECTOR, to_matrix
from medoid.tree import by_hash, by_region, copies, edge_wire, edges, finalists, merge, root, wire
from medoid.tree.coreset import Candidates, Role, Sample
from medoid.tree.costs import Costs
from medoid.tree.evidence import Evidence
from medoid.tree.frame import Frame
from medoid.tree.leaf import Coreset, coreset
from medoid.tree.problem import Problem
from medoid.tree.ration import rationed
from medoid.tree.tuning import TUNING

_NONE = np.empty(0, np.int64)


def run_leaf(job: Job, task: Task, inputs: Inputs) -> Output:
    assert inputs.share is not None and task.partition is not None
    order, problem = msgspec.msgpack.decode(task.params, type=LeafOrder), problem_of(job, inputs)
    keep = eligible.counted(job, inputs) & ~eligible.given(inputs)
    rows, weight = eligible.points(inputs.share, keep), eligible.weights(job, inputs.share, keep)
    share, own = Candidates.of(rows), np.ones(len(rows)) if weight is None else weight
    report = LeafReport(
        partition=task.partition,
        scanned=len(inputs.share),
        candidates=len(share),
        picks=len(share),
        rows=0,
        is_whole=True,
    )
    if not order.buckets:
        table = wire.Packer(share, Sample.none(job.schema.dim), 8).buckets(
            [None, _NONE, _NONE, _NONE], own=own
        )
        return Output(table, msgspec.msgpack.encode(report), np.arange(5))

    frame = Frame.of(inputs.attachments["frame"], problem.objective.unit)
    core = coreset(problem, share.vectors, weight, order.quota, frame.space)
    router = by_region.Router(frame, order.buckets, problem.threads)

    def route(core: Coreset) -> tuple[np.ndarray, ...]:
        if job.request.routing == "hash":
            return np.zeros(len(core.sample), np.int64), np.arange(len(core.sample))
        return _visits(problem, frame, router, core, order)

    room = order.room[core.sample.space.centre is None]
    core, recall = rationed(problem, core, room, order.quota.leaves, route)
    # Numbers that no other leaf uses, and that leave few gaps.
    core.sample.rows["number"] = np.arange(len(core.sample)) * len(job.rows) + task.partition
    packer = wire.Packer(share, core.sample, core.bits)
    visits: tuple[np.ndarray, ...]
    if job.request.routing == "hash":
        bucket = by_hash.route(rows[HASH].to_numpy()[core.picks], problem.seed, order.buckets)
        visits, needs = (_NONE, _NONE, _NONE), np.empty(0)
    else:
        bucket, visits, needs = _by_region(problem, frame, router, share, core, order)
    counts = np.stack([np.bincount(each, minlength=order.buckets) for each in (bucket, visits[0])], axis=1)
    size = packer.size(len(core.picks), len(visits[0]) + len(core.sample))
    inputs.require(Costs(job.schema.dim, 0).packing(len(share), len(visits[0]), size))
    routed = packer.routed(core.picks[sort_by_cell(bucket, order.buckets)], visits[1], visits[2], counts)

    is_whole = len(share) <= order.quota.whole
    suits_root = len(core.picks) <= 4 * TUNING.whole_rows // order.quota.leaves + order.quota.whole
    suits_root &= job.request.routing == "hash" or order.quota.rows * order.quota.leaves <= TUNING.root_rows
    suits_root |= bool(job.request.min_gain)
    finalist = core.finalist if task.partition == 0 and not is_whole else _NONE
    is_own = is_whole and job.request.routing != "hash"
    plain = [core.picks if suits_root or is_whole else _NONE, _NONE, _NONE, finalist]
    rest = packer.buckets(plain, own=own if is_own else None, sample_at=2 if is_own else 1)
    report = msgspec.structs.replace(
        report,
        picks=len(core.picks),
        rows=len(core.sample),
        is_whole=is_own,
        suits_root=suits_root or is_whole,
        is_unrounded=core.sample.space.centre is None,
        earned=core.evidence.earned,
        left=core.left,
        heaviest=float(core.sample.rows["weight"].max(initial=0)),
        recall=recall,
    )
    table = pa.concat_tables([routed, rest])
    return Output(table, msgspec.msgpack.encode(report.with_counts(counts, needs)), np.arange(len(table) + 1))


def run_merge(job: Job, task: Task, inputs: Inputs) -> Output:
    order, problem = msgspec.msgpack.decode(task.params, type=MergeOrder), problem_of(job, inputs)
    received = _joined(inputs.pulled[: order.intake.pulls])
    candidates, sample = wire.candidates_in(received, job.schema), _sample(job, inputs, received, True)
    _check(order.intake, len(candidates), len(sample))
    demand, judges = merge.apart(sample, order.is_home)
    care = Evidence(problem.objective, problem.k, order.earned).care(order.part)
    wanted = merge.Wanted(order.offers, order.first, order.bar, has_edges=order.room > 0)
    offers, worth = merge.offers(problem, candidates, demand, wanted, care)
    worth, counts = (worth / order.unit).astype("<f4"), _NONE
    table = candidates[offers.picks.index].to_table().append_column("worth", pa.array(worth))
    if order.room:
        as_searched = replace(problem, objective=offers.objective)
        found = edges.edges_of(
            as_searched, offers.codes, offers.sample, order.room, is_careful=care is not None
        )
        counts, gains = found.counts, found.gains * np.float32(found.unit / order.unit)
        packed = encode_table(wire.Packer(candidates, judges, 8).buckets([_NONE], sample_at=0))
        for name, column in edge_wire.columns(counts, found.rows, gains).items():
            table = table.append_column(name, column)
        # The root always takes the first offer.
        table = table.append_column(
            "judges", pa.array([bytes(packed)] + [b""] * (len(table) - 1), pa.large_binary())
        )
    marks = copies.marks(offers) if care and job.request.routing == "region" else _NONE
    report = MergeReport(worth.tobytes(), counts.astype("<u4").tobytes(), marks.tobytes())
    return Output(table, msgspec.msgpack.encode(report), np.arange(len(table) + 1))


def run_root(job: Job, task: Task, inputs: Inputs) -> Output:
    order, problem = msgspec.msgpack.decode(task.params, type=RootOrder), problem_of(job, inputs)
    sets, judges = (_after_mergers if order.mergers else _after_leaves)(job, inputs, problem, order)
    if judges is not None:
        if order.has_finalist:
            sets["leaf"] = wire.candidates_in(inputs.pulled[order.intake.pulls][0], job.schema)
        sets = finalists.contenders(problem, sets, judges)
        sets = {name: finalists.ranked(problem, picks, judges) for name, picks in sets.items()}
    round = Round(
        candidates=order.candidates,
        picks=len(next(iter(sets.values()))),
        finalists=len(sets),
        number=3 if order.mergers else 2,
    )
    return Output(
        pack({name: picks.to_table() for name, picks in sets.items()}), msgspec.msgpack.encode(round)
    )


def _after_leaves(
    job: Job, inputs: Inputs, problem: Problem, order: RootOrder
) -> tuple[dict[str, Candidates], Sample | None]:
    """No judges if the picks are those of exact greedy on every row, which is also their best order."""
    received = _joined(inputs.pulled[:1])
    candidates, sample = wire.candidates_in(received, job.schema), _sample(job, inputs, received)
    _check(order.intake, len(candidates), len(sample))
    if not len(candidates):
        return {"root": candidates}, None
    own, weight = wire.own_weights_in(received)
    is_paired = len(own) == len(candidates) and not len(sample)
    sample = root.with_own_demand(problem, candidates, own, weight, sample)
    picks, judges = root.choose(problem, candidates, sample, is_paired)
    return {"root": candidates[picks.index]}, None if is_paired and picks.is_exact else judges


def _after_mergers(
    job: Job, inputs: Inputs, problem: Problem, order: RootOrder
) -> tuple[dict[str, Candidates], Sample | None]:
    tables = [pull[0] for pull in inputs.pulled[: order.mergers]]
    table = pa.concat_tables(tables)
    offers, by_worth = Candidates.of(table), np.argsort(-table["worth"].to_numpy(), kind="stable")
    if "judges" in table.column_names:
        counts, rows, losses = edge_wire.edges_in(tables, problem.threads)
        _check(order.intake, len(offers), len(rows))
        picks = edges.choose(problem, counts, rows, losses, by_worth)
        packed = pa.concat_tables(decode_table(each["judges"][0].as_py()) for each in tables)
        judges = _sample(job, inputs, packed)
    else:
        sample = _sample(job, inputs, _joined([inputs.pulled[order.mergers]]))
        _check(order.intake, len(offers), len(sample))
        chosen, judges = root.choose(problem, offers, sample, is_pool=True)
        picks = chosen.index
    # Regions' offers add up to a set. By hash, each merger's offers are one.
    merged = np.arange(len(tables[0])) if job.request.routing == "hash" else by_worth
    return {"root": offers[picks], "merger": offers[merged[: problem.k]]}, judges


def _visits(
    problem: Problem, frame: Frame, router: by_region.Router, core: Coreset, order: LeafOrder
) -> tuple[np.ndarray, ...]:
    codes = core.sample.moved_to(frame.space, problem.threads).codes
    return router.visits(codes, core.sample.rows["role"], order.quota.visits, core.evidence)


def _by_region(
    problem: Problem,
    frame: Frame,
    router: by_region.Router,
    share: Candidates,
    core: Coreset,
    order: LeafOrder,
) -> tuple[np.ndarray, tuple[np.ndarray, ...], np.ndarray]:
    """Each pick's region, the sample's visits, and each region's need."""
    region, row, role = visits = _visits(problem, frame, router, core, order)
    need = (core.sample.rows["weight"] * core.sample.rows["phantom"])[row] * (role == Role.HOME)
    picked = frame.space.encode(share.vectors[core.picks], problem.threads)
    return router.home(picked), visits, np.bincount(region, need, order.buckets)


def problem_of(job: Job, inputs: Inputs) -> Problem:
    given = lookup.given_of(job, inputs)
    vectors = None if given is None else to_matrix(given[VECTOR])
    return Problem(objective_of(job.request), job.request.k, job.request.seed, vectors, inputs.threads)


def _joined(pulled: Sequence[Sequence[pa.Table]]) -> pa.Table:
    return pa.concat_tables([table for pull in pulled for table in pull])


def _sample(job: Job, inputs: Inputs, table: pa.Table, in_order: bool = False) -> Sample:
    unit, frame = objective_of(job.request).unit, inputs.attachments.get("frame")
    return wire.sample_in(
        table, Space(unit, None) if frame is None else Frame.of(frame, unit).space, job.schema.dim, in_order
    )


def _check(intake: Intake, picks: int, rows: int) -> None:
    if (picks, rows) != (intake.picks, intake.rows):
        raise Error(
            f"a merge received {picks:,} picks and {rows:,} rows where its sources reported "
            f"{intake.picks:,} and {intake.rows:,}"
        )
