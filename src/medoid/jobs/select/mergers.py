"""What the two routes with a middle level share: how picks are dealt to mergers, and a merger's task."""

import math

import msgspec
import numpy as np
import pyarrow as pa

from medoid.jobs.select.common import costs_of, frame_of, joined, problem_of, sizes_of, task_of
from medoid.jobs.select.leaves import Leaves, check_intake
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Stage
from medoid.rows.ipc import encode_table
from medoid.tree import edge_wire, merge, wire
from medoid.tree.coreset import Role
from medoid.tree.costs import USUAL_MEMORY
from medoid.tree.packing import Load, deal, parted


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


class MergeOrder(msgspec.Struct, frozen=True, array_like=True, tag="merge"):
    intake: tuple[int, int]
    """The picks and the sampled rows that it must receive."""
    pulls: int
    wanted: merge.Wanted
    is_home: bool
    """False if another merger answers for the same region's rows."""

    def run(self, job: Job, inputs: Inputs) -> Output:
        problem, received = problem_of(job, inputs), joined(inputs.pulled[: self.pulls])
        candidates = wire.candidates_in(received, job.schema)
        sample = wire.sample_in(received, frame_of(job, inputs).space, job.schema.dim, in_order=True)
        check_intake(self.intake, len(candidates), len(sample))
        # A row comes once for each of the merger's regions that it visits, and first for its own.
        is_first = np.diff(sample.rows["number"].astype(np.int64), prepend=-1) != 0
        is_judge = sample.rows["role"] == Role.JUDGE
        demand, judges = sample.where(is_first & ~is_judge), sample.where(is_first & is_judge & self.is_home)
        offers = merge.offers(problem, candidates, wire.twins_in(received), demand, self.wanted)

        table = candidates[offers.index].to_table()
        table = table.append_column("facts", wire.blobs(offers.facts, np.ones(len(table), np.int64)))
        if job.request.routing == "region":
            for name, column in edge_wire.columns(offers.counts, offers.rows, offers.gains).items():
                table = table.append_column(name, column)
            # The root always takes the first offer.
            packed = bytes(
                encode_table(
                    wire.Packer(candidates, None, judges, 8).bucket(offers.index[:0], has_sample=True)
                )
            )
            table = table.append_column(
                "judges", pa.array([packed] + [b""] * (len(table) - 1), pa.large_binary())
            )
        report = MergeReport(
            offers.facts["worth"].astype("<f4").tobytes(), offers.counts.astype("<u4").tobytes()
        )
        return Output(table, msgspec.msgpack.encode(report), np.arange(len(table) + 1))


def loads_of(job: Job, leaves: Leaves, counts: np.ndarray) -> list[Load]:
    """`counts` has each leaf's picks and rows for each bucket."""
    sizes, picks = sizes_of(job), counts[:, :, 0]
    if not sizes.fits(owed := sum(min(leaf.candidates, sizes.k) for leaf in leaves.reports)):
        raise sizes.refusal(owed)
    capacity = sizes.capacity
    loads = deal(picks, min(sizes.merger_picks(leaves.count("picks"), picks.shape[1]), sizes.whole), capacity)
    if len(loads) > sizes.most_mergers:
        loads = deal(picks, capacity, capacity)
    while len(loads) > sizes.pool:
        # What leaves could not judge is never dropped to fit. The mergers take more instead.
        capacity *= 2
        loads = deal(picks, capacity, capacity)
    most_picks, is_unrounded = sizes.most_merger_picks(picks.shape[1]), leaves.count("is_unrounded") > 0
    room = costs_of(job).most_rows(most_picks, is_unrounded, USUAL_MEMORY)
    return parted(loads, picks, counts[:, :, 1].sum(axis=0, dtype=np.int64), room)


def wanted(leaves: Leaves) -> merge.Wanted:
    """What is the same for all mergers."""
    unit = math.ldexp(1.0, math.frexp(max(leaf.heaviest for leaf in leaves.reports))[1])
    evidence = leaves.evidence
    # A hub gains more than any row does from itself.
    hub = leaves.total("left") / unit * max(evidence.hub, 3 / max(leaves.count("sampled"), 1))
    return merge.Wanted(unit, hub if evidence.radius else math.inf, evidence.radius)


def stage(job: Job, leaves: Leaves, work: list[tuple[list[Pull], MergeOrder]], reason: str) -> Stage:
    sizes, costs, picks = sizes_of(job), costs_of(job), leaves.count("picks")
    if min(sizes.capacity, sum(order.wanted.count for _, order in work)) < min(sizes.k, picks):
        raise sizes.refusal(max(sum(min(leaf.candidates, sizes.k) for leaf in leaves.reports), sizes.k))
    is_unrounded = leaves.count("is_unrounded") > 0
    tasks = tuple(
        task_of(job, index, pulls, order, costs.picking(*order.intake, 0.5, is_unrounded))
        for index, (pulls, order) in enumerate(work)
    )
    reason += f"; {len(tasks):,} mergers take the picks of {leaves.count('candidates'):,} rows"
    demand = sum(order.intake[1] for _, order in work)
    return Stage(name="merge", round=2, tasks=tasks, picks=picks, demand=demand, reason=reason)
