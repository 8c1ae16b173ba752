"""The default tree: a merger for each region, and a root that takes their best offers with their edges."""

import bisect
from statistics import median_low

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from medoid.jobs.select import mergers
from medoid.jobs.select.common import LEADS, for_scoring, frame_of, problem_of, sizes_of, task_of
from medoid.jobs.select.intake import Intake
from medoid.jobs.select.leaves import Leaves, check_intake
from medoid.jobs.select.mergers import MergeOrder, MergeReport, Region
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage
from medoid.kernels.sketches import sketch_bytes
from medoid.rows.ipc import decode_table
from medoid.tree import edge_wire, merge, root, wire
from medoid.tree.coreset import Candidates
from medoid.tree.costs import TASK_MEMORY, USUAL_MEMORY, judge_rows
from medoid.tree.finalists import finalists, is_judged, with_judged
from medoid.tree.packing import Load, best_first, dues, evened, parted, sliced
from medoid.tree.tuning import TUNING

_MOST_HUBS = 3  # from one merger, for each of the k: other regions may serve its best offers' rows
_UNROUTED_REGIONS = 4  # for one merger. Their search then takes nearly as long as reading all the rows
_HUB_SHARE = 0.5  # of a hub's gain, which is what an average pick has


class RootOrder(msgspec.Struct, frozen=True, array_like=True, tag="region"):
    intake: tuple[int, int]
    """The offers and the edges that it must receive."""
    candidates: int
    numbers: int
    """Those of the sampled rows lie below this."""

    def run(self, job: Job, inputs: Inputs) -> Output:
        problem, space = problem_of(job, inputs), frame_of(job, inputs).space
        tables = [pull[0] for pull in inputs.pulls("offers")]
        table = pa.concat_tables(tables)
        offers, facts = Candidates.of(table), wire.unblob(table["facts"], merge.OFFER)[0]
        edges = edge_wire.Edges.of(table)
        check_intake(self.intake, len(offers), len(edges.words))
        packed = pa.concat_tables(decode_table(each["judges"][0].as_buffer()) for each in tables)
        judges = root.Judges.of(problem, wire.sample_in(packed, space, job.schema.dim))
        by_worth = best_first(facts["worth"].astype(np.float32))
        sets = {
            "root": root.of_edges(problem, offers, facts, edges, self.numbers, judges.space),
            "merger": offers[by_worth[: problem.k]],
            "leaf": wire.candidates_in(inputs.table("finalist"), job.schema),
        }
        sets = with_judged(problem, finalists(problem, sets, judges), offers, judges)
        if problem.least_gain:
            sets[LEADS] = offers[by_worth]
        return for_scoring(sets, self.candidates, 3)


def after_leaves(job: Job, leaves: Leaves, reports: Reports, reason: str) -> Stage:
    if "merge" not in reports:
        return mergers.stage(job, leaves, _work(job, leaves), reason)
    offers = [msgspec.msgpack.decode(report, type=MergeReport) for report in reports["merge"]]
    taken = _pool(job, leaves, offers).tolist()
    edges = sum(int(each.edges[:count].sum()) for each, count in zip(offers, taken, strict=True))
    pulls = [
        Pull("merge", (index, index + 1), (0, count), name="offers") for index, count in enumerate(taken)
    ]
    order = RootOrder((sum(taken), edges), leaves.count("candidates"), leaves.numbering.size)
    cost = leaves.costs.root_of_graph(sum(taken), edges, leaves.count("sampled"))
    if is_judged(job.request.k):
        judges = min(leaves.count("sampled"), judge_rows(job.schema.dim))
        memory, seconds = leaves.costs.picking(sum(taken), judges, 1.5)
        # The edges are still held, but only as they were pulled.
        cost = max(cost[0], memory + 8 * edges), cost[1] + seconds
    reason = (
        f"the best of {sum(len(each.worth) for each in offers):,} offers, judged by their edges to a "
        f"sample of {leaves.count('sampled'):,} rows"
    )
    task = task_of(job, 0, [*pulls, leaves.finalist], order, cost)
    return Stage(name="root", round=3, tasks=(task,), picks=sum(taken), demand=edges, reason=reason)


def _work(job: Job, leaves: Leaves) -> list[tuple[list[Pull], MergeOrder]]:
    sizes, counts = sizes_of(job), leaves.counts
    picks, visits, usual = counts[:, :, 0], counts[:, :, 1], mergers.wanted(leaves)
    demand = visits.sum(axis=0, dtype=np.int64)
    margins = [leaf.margin for leaf in leaves.reports if leaf.unrouted]

    def intake_of(load: Load) -> Intake:
        return Intake(load.rows, int(demand[slice(*load.buckets)].sum()) + leaves.unrouted_rows, load.part)

    capacity, takes_turns = mergers.sizes_for(job, leaves).capacity, mergers.takes_turns(job, leaves)

    def is_in_turns(load: Load) -> bool:
        return takes_turns and load.rows > capacity

    def fits(load: Load) -> bool:
        return not margins and not is_in_turns(load) and intake_of(load).fits(leaves)

    def stays_whole(load: Load) -> bool:
        """Each of its parts would read all the unrouted rows, and find that a third or more visit it."""
        routed = replace(intake := intake_of(load), rows=intake.rows - leaves.unrouted_rows)
        is_light = load.rows <= TUNING.merger_picks and not is_in_turns(load) and routed.fits(leaves)
        return is_light or fits(load)

    loads = parted(mergers.loads_of(job, leaves, picks), picks, fits, _UNROUTED_REGIONS if margins else 1)
    loads = parted(loads, picks, stays_whole)
    if 0 < 2 * len(loads) <= sizes.most_mergers:
        loads = evened(loads, picks, demand)
    if not takes_turns:
        within = sliced(loads, min(leaves.costs.most_picks, sizes.capacity))
        # The root takes an offer from each merger.
        loads = within if len(within) <= sizes.capacity else sliced(loads, leaves.costs.most_picks)
    is_dear = sketch_bytes(sizes.dim) > 0 and not usual.radius
    offered, work, homes = max(2 * sizes.k, TUNING.offers_per_place[is_dear] * sizes.pool), [], set()
    for load, due in zip(loads, dues(loads, picks, leaves.needs), strict=True):
        (first, stop), intake = load.buckets, intake_of(load)
        # If the leaves split these picks, which is at random, every part meets all of the demand.
        pulls = [leaves.routed(2 * b, 2 * b + 1, load.leaves).named("picks") for b in range(first, stop)]
        rows = [leaves.routed(2 * b + 1, 2 * b + 2).named("sample") for b in range(first, stop)]
        count = min(load.rows, int(offered * due) + 1)
        most = min(max(count, _MOST_HUBS * sizes.k), load.rows)
        wanted = replace(usual, places=int(sizes.k * due) + 1, count=count, most=most)
        if is_in_turns(load):
            turns, wanted = mergers.in_turns(capacity, sizes.k, picks[slice(*load.leaves), first], wanted)
            intake, pulls = replace(intake, turns=turns), [replace(pull, in_pieces=True) for pull in pulls]
        if not fits(load):
            largest = int(visits[:, first:stop].sum(axis=1, dtype=np.int64).max())
            intake, rows = intake.in_pieces(leaves, [leaves.routed(2 * first + 1, 2 * stop)], largest)
        elif load.leaves == (0, len(counts)):
            pulls, rows = [leaves.routed(2 * first, 2 * stop).named("picks")], []
        region = Region(load.buckets, len(demand), median_low(margins)) if margins else None
        order = MergeOrder(intake, wanted, leaves.numbering, load.buckets not in homes, region)
        work.append((pulls + rows, order))
        homes.add(load.buckets)
    return work


def _pool(job: Job, leaves: Leaves, offers: list[MergeReport]) -> np.ndarray:
    """How many offers the root takes from each merger: the best, and every one that may be a hub."""
    sizes, costs, offered = sizes_of(job), leaves.costs, np.array([len(each.worth) for each in offers])
    # Every merger's first offer is taken, because it may bring judges.
    worth = np.concatenate([each.worth for each in offers])
    worth[offered.cumsum() - offered] = np.inf
    best = best_first(worth)
    edges = np.concatenate([each.edges for each in offers])[best].cumsum(dtype=np.int64)

    def memory(last: int) -> int:
        return costs.root_of_graph(last + 1, int(edges[last]), leaves.count("sampled"))[0]

    def most(limit: int) -> int:
        return bisect.bisect(range(len(best)), limit, key=memory)

    # A wide cluster is offered by every region that it touches, and its copies must not crowd out a hub.
    hubs = np.count_nonzero(worth > mergers.wanted(leaves).hub * _HUB_SHARE)
    # So those are taken whatever the capacity.
    count = min(max(sizes.pool, hubs), max(most(USUAL_MEMORY), min(2 * sizes.k, most(TASK_MEMORY))))
    merger = np.repeat(np.arange(len(offers)), offered)
    return np.bincount(merger[best[: max(count, sizes.k, len(offers))]], minlength=len(offers))
