"""What the two routes with a middle level share: how picks are dealt to mergers, and a merger's task."""

import math
from dataclasses import replace

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import TooLarge
from medoid.greedy.tuning import TUNING as GREEDY
from medoid.jobs.select.common import costs_of, frame_of, problem_of, sizes_of, task_of
from medoid.jobs.select.intake import Intake, Turns
from medoid.jobs.select.leaves import TRIAL, TRIAL_ERROR, LeafReport, Leaves, can_meet_all
from medoid.jobs.select.leaves import stage as leaf_stage
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage
from medoid.rows.ipc import encode_table
from medoid.tree import edge_wire, merge, root, wire
from medoid.tree.coreset import Candidates, Role, Sample
from medoid.tree.frame import Frame
from medoid.tree.packing import Load, deal
from medoid.tree.problem import Problem
from medoid.tree.regions import Router
from medoid.tree.sizes import MAX_MERGERS, Sizes

_Offered = tuple[Candidates, merge.Offers, Sample]
"""With the judges."""


class MergeReport(msgspec.Struct, frozen=True, array_like=True):
    """Each bucket of the output holds one offer, best first."""

    packed_worth: bytes
    packed_edges: bytes

    @property
    def worth(self) -> np.ndarray:
        return np.frombuffer(self.packed_worth, "<f4")

    @property
    def edges(self) -> np.ndarray:
        return np.frombuffer(self.packed_edges, "<u4")


class Region(msgspec.Struct, frozen=True, array_like=True):
    """For a merger that finds its own visitors, because some leaf had no room to route its sample."""

    buckets: tuple[int, int]
    regions: int
    margin: float

    def visitors(self, frame: Frame, threads: int, rows: Sample) -> Sample:
        return Router(frame, self.regions, threads).visitors(rows, self.margin, *self.buckets)


class MergeOrder(msgspec.Struct, frozen=True, array_like=True, tag="merge"):
    """Its pulls are "picks", which may bring the sample along, and "sample" or "pieces"."""

    intake: Intake
    wanted: merge.Wanted
    numbering: wire.Numbering
    is_home: bool
    """False if another merger answers for the same region's rows."""
    region: Region | None = None

    def run(self, job: Job, inputs: Inputs) -> Output:
        problem, frame = problem_of(job, inputs), frame_of(job, inputs)
        if self.intake.turns:
            candidates, offers, judges = self._in_turns(job, inputs, problem, frame, self.intake.turns)
        else:
            candidates, offers, judges = self._at_once(job, inputs, problem, frame)

        table, counts = candidates[offers.index].to_table(), offers.counts
        table = table.append_column("facts", wire.blobs(offers.facts, np.ones(len(table), np.int64)))
        if job.request.routing == "region":
            gains = offers.gains
            if not (self.wanted.radius or root.may_swap(self.numbering.size)):
                gains = gains * ~edge_wire.is_outdone(offers.rows, gains)
            for name, column in edge_wire.columns(offers.counts, offers.rows, gains).items():
                table = table.append_column(name, column)
            counts = edge_wire.Edges.of(table).counts
            # The root always takes the first offer.
            packer = wire.Packer(candidates, None, judges, wire.lossless_bits(judges))
            packed = bytes(encode_table(packer.bucket(offers.index[:0], has_sample=self.is_home)))
            table = table.append_column(
                "judges", pa.array([packed] + [b""] * (len(table) - 1), pa.large_binary())
            )
        report = MergeReport(offers.facts["worth"].astype("<f4").tobytes(), counts.astype("<u4").tobytes())
        return Output(table, msgspec.msgpack.encode(report), np.arange(len(table) + 1))

    def _at_once(self, job: Job, inputs: Inputs, problem: Problem, frame: Frame) -> _Offered:
        candidates = wire.candidates_in(received := inputs.joined("picks", "sample"), job.schema)
        twins, (first, step) = self.numbering(wire.twins_in(received)), self.intake.part
        if step > 1:
            candidates, twins = candidates[np.arange(first, len(candidates), step)], twins[first::step]
        if self.intake.pulls:
            demand, judges = self._sifted(inputs, problem, frame, candidates)
        else:
            self.intake.check(len(candidates), wire.rows_in(received, job.schema.dim))
            demand = wire.sample_in(received, frame.space, job.schema.dim, self.numbering, inputs.threads)
            judges = demand[apart := np.flatnonzero(demand.rows["role"] == Role.JUDGE)]
            demand.rows["weight"][apart] = 0  # which spares a copy of all the others
        return candidates, merge.offers(problem, candidates, twins, demand, self.wanted), judges

    def _in_turns(self, job: Job, inputs: Inputs, problem: Problem, frame: Frame, turns: Turns) -> _Offered:
        pull = inputs.tables("picks")
        tables, numbers, taken = list[pa.Table](), list[np.ndarray](), 0
        for start in range(0, len(pull), turns.step):
            received = pa.concat_tables(pull[start : start + turns.step])
            if not len(more := wire.candidates_in(received, job.schema)):
                continue
            candidates = Candidates.of(pa.concat_tables([*tables, more.to_table()]))
            twins, taken = (
                np.concatenate([*numbers, self.numbering(wire.twins_in(received))]),
                taken + len(more),
            )
            del received, more
            count, most = (min(each, len(candidates)) for each in (self.wanted.count, self.wanted.most))
            wanted = msgspec.structs.replace(self.wanted, count=count, most=most)
            demand, judges = self._sifted(inputs, problem, frame, candidates)
            offers = merge.offers(problem, candidates, twins, demand, wanted)
            del demand
            tables, numbers = [candidates[offers.index].to_table()], [twins[offers.index]]
        self.intake.check(taken, self.intake.rows)
        return candidates, offers, judges

    def _sifted(
        self, inputs: Inputs, problem: Problem, frame: Frame, candidates: Candidates
    ) -> tuple[Sample, Sample]:
        def placed(rows: Sample) -> Sample:
            rows.rows["number"] = self.numbering(rows.rows["number"])
            if not self.region:
                return rows
            if len(range(*self.region.buckets)) > 1:  # a leaf that could route sends a row for each visit
                rows = rows[wire.first_roles(rows.rows["number"], rows.rows["role"])]
            return self.region.visitors(frame, problem.threads, rows)

        return self.intake.sifted(problem, frame, candidates, inputs.pulls("pieces"), self.wanted, placed)


def sizes_for(job: Job, leaves: Leaves) -> Sizes:
    """With a capacity that leaves a task room for the demand, unless k needs more."""
    sizes, most = sizes_of(job), leaves.costs.most_picks
    if not sizes.by_region:
        # The root takes k picks from each merger. Hubs are spread at random, so then fewer will do.
        most = max(
            most,
            2 * sizes.k,
            0 if leaves.evidence.radius else math.isqrt(leaves.count("picks") * sizes.k * 5 // 4),
        )
    return replace(sizes, asked_capacity=min(sizes.capacity, most))


def takes_turns(job: Job, leaves: Leaves) -> bool:
    """Whether the usual mergers take more picks than they can hold, where more mergers would be no help.

    Among served rows every pick counts, and not only hubs. Mergers that shared those rows would all offer the
    same best places, and the root has no room for each one's full list.
    """
    sizes, buckets = sizes_for(job, leaves), len(leaves.reports[0].counts)
    is_over = sizes.merger_share(leaves.count("picks"), buckets) > sizes.capacity
    return is_over and leaves.evidence.is_near_search


def in_turns(capacity: int, k: int, by_leaf: np.ndarray, wanted: merge.Wanted) -> tuple[Turns, merge.Wanted]:
    """For a merger with so many picks from each of its leaves."""
    count = min(wanted.count, max(capacity // 3, 2 * k))
    most, largest = max(count, min(wanted.most, capacity // 3)), int(by_leaf.max())
    step = max(capacity - most, most) // largest or 1
    turns = Turns(-(-len(by_leaf) // step), step, most + step * largest)
    return turns, msgspec.structs.replace(wanted, count=count, most=most)


def loads_of(job: Job, leaves: Leaves, picks: np.ndarray) -> list[Load]:
    """`picks` has each leaf's count for each bucket."""
    asked, sizes = sizes_of(job), sizes_for(job, leaves)
    if not asked.fits(owed := sum(min(leaf.candidates, sizes.k) for leaf in leaves.reports)):
        raise asked.refusal(owed)
    if takes_turns(job, leaves):
        each = sizes.merger_share(leaves.count("picks"), picks.shape[1])
        return deal(picks, each, 2 * each)
    capacity, most = sizes.capacity, max(sizes.capacity, leaves.costs.most_picks)
    loads = deal(picks, min(sizes.merger_picks(leaves.count("picks"), picks.shape[1]), asked.whole), capacity)
    if len(loads) > min(sizes.capacity // (4 if sizes.by_region else sizes.k), MAX_MERGERS):
        loads = deal(picks, capacity, capacity)
    while len(loads) > min(asked.capacity, MAX_MERGERS) and capacity < most:
        # What leaves could not judge is never dropped to fit. The mergers take more instead.
        capacity = min(2 * capacity, most)
        loads = deal(picks, capacity, capacity)
    return loads


def wanted(leaves: Leaves) -> merge.Wanted:
    """What is the same for all mergers."""
    unit = math.ldexp(1.0, math.frexp(max(leaf.heaviest for leaf in leaves.reports))[1])
    evidence = leaves.evidence
    # A hub must not be priced so low that every row passes for one, by what it gains from itself.
    rows = min(leaves.count("sampled"), leaves.count("candidates"))
    hub = leaves.total("left") / unit * max(evidence.hub, 1.05 / GREEDY.price / max(rows, 1))
    if evidence.is_safe:
        return merge.Wanted(unit, math.inf, 0.0, False)
    counts = leaves.count("sampled"), leaves.count("candidates"), len(leaves.reports[0].counts)
    is_thorough = not evidence.is_beside_given or can_meet_all(leaves.job, *counts)
    return merge.Wanted(unit, hub, evidence.radius, is_thorough, is_beside_given=evidence.is_beside_given)


def stage(job: Job, leaves: Leaves, work: list[tuple[list[Pull], MergeOrder]], reason: str) -> Stage:
    sizes, picks = sizes_of(job), leaves.count("picks")
    if min(sizes.capacity, sum(order.wanted.count for _, order in work)) < min(sizes.k, picks):
        raise sizes.refusal(max(sum(min(leaf.candidates, sizes.k) for leaf in leaves.reports), sizes.k))
    tasks = tuple(
        task_of(job, index, pulls, order, order.intake.cost(leaves, 0.5))
        for index, (pulls, order) in enumerate(work)
    )
    reason += f"; {len(tasks):,} mergers take the picks of {leaves.count('candidates'):,} rows"
    if in_pieces := sum(order.intake.pulls > 0 for _, order in work):
        reason += f", and {in_pieces:,} of them read the sample in pieces"
    if slow := sum(order.intake.turns is not None for _, order in work):
        reason += f"; {slow:,} take their picks in turns"
    demand = sum(order.intake.rows for _, order in work)
    return Stage(
        name="merge", round=2, tasks=tasks, picks=picks, demand=demand, reason=reason, joins=sizes.by_region
    )


def trial(job: Job, reports: Reports) -> Stage | None:
    """If the leaves could send more than the mergers should take, one leaf goes first and stands for all.

    That is the only check: a job that passes it gets as many mergers as it needs.
    """
    costs, largest = replace(costs_of(job), bits=wire.FLOAT_BITS), int(np.argmax(job.rows))
    if sum(job.rows) <= MAX_MERGERS * costs.most_picks:
        return None
    if TRIAL not in reports:
        task = msgspec.structs.replace(leaf_stage(job).tasks[largest], index=0)
        return Stage(name=TRIAL, round=0, tasks=(task,), reason="one leaf shows how much all would send")
    leaf = Leaves(job, TRIAL, [msgspec.msgpack.decode(reports[TRIAL][0], type=LeafReport)])
    times, most = sum(job.rows) / job.rows[largest], MAX_MERGERS * leaf.costs.most_picks
    # So many served rows visit no more mergers than usual, and those take any number of picks in turns.
    is_served = replace(leaf.evidence, earned=min(leaf.evidence.earned + TRIAL_ERROR, 1)).is_served
    if leaf.count("picks") * times > most and not is_served:
        raise _too_many(job, leaf, round(leaf.count("candidates") * times), most // 2)
    return None


def _too_many(job: Job, leaves: Leaves, candidates: int, rows: int) -> TooLarge:
    wider = {"coverage": "a lower threshold (or auto), or ", "rbf": "a lower gamma (or auto), or "}
    return TooLarge(
        f"the leaves cannot narrow about {candidates:,} rows down to what {MAX_MERGERS:,} "
        f"mergers can take, as ordinary picks earn {leaves.evidence.earned:.2g} of what there is to gain; "
        f"try {wider.get(str(job.request.objective), '')}a filter that keeps at most {rows:,} rows"
    )
