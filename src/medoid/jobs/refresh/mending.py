"""The first two rounds of a refresh: the leaves' challengers, the sampled rows' edges, and the root."""

import math
from dataclasses import replace

import msgspec
import numpy as np
import pyarrow as pa

from medoid.greedy.graph import Graph
from medoid.jobs.parts import Parts, pack, unpack
from medoid.jobs.refresh import recall
from medoid.jobs.score import totals, warm
from medoid.jobs.select.common import costs_of, for_scoring, on_partitions, problem_of, task_of
from medoid.jobs.select.leaves import check_intake
from medoid.jobs.shares import eligible
from medoid.jobs.sweep import FAN_IN, Sweep, share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.kernels import exact
from medoid.kernels.search import places_of_runs
from medoid.rows.schema import ID, VECTOR, to_matrix
from medoid.tree import refresh, wire
from medoid.tree.coreset import Candidates, joined
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING

EDGES = "edges"
_CACHED = 0.1  # of a scoring's time, where the nodes have the rows' records
_CHALLENGERS = (2, math.inf), (4, 48_000), (12, 4096)
"""For each pick, up to so many in all. With two, a month on texts loses 0.01 more for k = 4,000."""
_SPARE = 256
_BASE_BYTES, _GRAPH_BYTES = 128 << 20, 768  # the latter for each row, with room for its edges
_EDGE_BYTES = 48  # in the root's copies


class _Order(msgspec.Struct, frozen=True, array_like=True):
    seed: int
    count: int = 0
    """A leaf's challengers, or the sampled rows."""
    share: float = 1.0
    of_all: float = 1.0
    """The sampled part of a partition's rows, and of all that count."""
    points: int = 0


class _Pool(msgspec.Struct, frozen=True, array_like=True):
    challengers: int
    points: list[int]
    """In each partition."""


def next_stage(job: Job, reports: Reports) -> Stage | None:
    """None once the root has run."""
    if "root" in reports:
        return None
    found, k, dim, costs = recall.found(reports), job.request.k, job.schema.dim, costs_of(job)
    passing = found.points / sum(job.rows)
    each = max(math.ceil(_wanted(job) / len(job.rows)), 2)

    def searching(rows: int, picks: int, effort: float) -> tuple[int, float]:
        """A share is covered before it is encoded."""
        covering = exact.cover_bytes(rows, found.survivors, dim) + warm.extra_bytes(
            job, rows, found.survivors
        )
        searched = (rows + picks) * (2 * found.code_bytes + _GRAPH_BYTES)
        memory = _BASE_BYTES + share_bytes(job, 2 * rows + 3 * picks) + max(covering, searched)
        seconds = _CACHED * exact.cover_seconds(int(passing * rows), found.survivors, dim)
        return memory, seconds + passing * effort * costs.leaf(rows, k)[1]

    if CONTEST.end not in reports:
        pool, order = min(each * len(job.rows), found.points), _Order(found.seed, each)
        leaves = (searching(rows, found.survivors, 0.2) for rows in job.rows)
        tasks = on_partitions(job, leaves, (recall.OUTPUT,), order, filtered=True)
        memory = (
            _BASE_BYTES
            + share_bytes(job, 5 * pool + 2 * found.survivors)
            + pool * found.code_bytes
            + FAN_IN * 40 * found.survivors
        )
        last = task_of(job, 0, [recall.OUTPUT], order, (memory, costs.sending(pool)[1] * 4), is_framed=False)
        stage = CONTEST.next_stage(job, reports, 1, tasks.__getitem__, last)
        assert stage
        reason = f"{found.survivors:,} earlier picks are left, and each leaf sends {each:,} greedy picks"
        return msgspec.structs.replace(stage, reason=reason) if stage.name == CONTEST.name else stage

    challengers, points = msgspec.structs.astuple(msgspec.msgpack.decode(reports[CONTEST.end][0], type=_Pool))
    sampled = min(
        max(TUNING.rows_per_pick[0] * k, TUNING.rows[0]),
        TUNING.rows[1],
        found.points,
    )
    count = int(np.cumsum(points).searchsorted(sampled)) + 1
    if EDGES not in reports:
        order = _Order(found.seed, sampled, sampled / sum(points[:count]), sampled / found.points)
        leaves = (
            searching(rows, found.survivors + challengers, order.share / 2) for rows in job.rows[:count]
        )
        tasks = on_partitions(job, leaves, (recall.OUTPUT, POOL), order, filtered=True)
        reason = f"{sampled:,} sampled rows meet the challengers, and half of the earlier picks"
        return Stage(name=EDGES, round=2, tasks=tasks, picks=challengers, reason=reason, joins=True)
    rows, edges = map(sum, zip(*map(msgspec.msgpack.decode, reports[EDGES]), strict=True))
    pulls = Pull(EDGES, (0, count), (0, 1), name=EDGES), recall.OUTPUT, POOL
    memory = _BASE_BYTES + share_bytes(job, 3 * (challengers + k)) + _EDGE_BYTES * (edges + rows)
    order = _Order(found.seed, rows, of_all=rows / found.points, points=found.points)
    task = task_of(job, 0, pulls, order, (memory, edges * 3e-7 + 0.01), is_framed=False)
    return Stage(name="root", round=3, tasks=(task,), picks=challengers, demand=edges)


def _wanted(job: Job) -> int:
    return int(max(min(each * job.request.k + _SPARE, most) for each, most in _CHALLENGERS))


def _ordered(job: Job, task: Task, inputs: Inputs) -> tuple[_Order, Problem, refresh.Index, pa.Table]:
    """With the survivors."""
    order = msgspec.msgpack.decode(task.params, type=_Order)
    problem = replace(problem_of(job, inputs), seed=order.seed)
    return order, problem, *inputs.once("survivors", lambda: recall.received(job, inputs))


def _covered(job: Job, task: Task, inputs: Inputs, survivors: pa.Table) -> tuple[pa.Table, exact.Cover]:
    """The rows that count, and how the survivors serve them."""
    assert inputs.share is not None
    points = eligible.points(inputs.share, eligible.counted(job, inputs))
    return points, warm.cover(job, task, inputs, points, survivors, again=True)


def _challenge(job: Job, task: Task, inputs: Inputs) -> Parts:
    order, problem, index, survivors = _ordered(job, task, inputs)
    points, cover = _covered(job, task, inputs, survivors)
    rows = to_matrix(points[VECTOR]), cover.nearest, refresh.losses(problem.objective, cover.closeness)
    is_survivor = eligible.has_id(points, survivors[ID])
    facts = refresh.challengers(problem, index, *rows, is_survivor, order.count, len(job.rows))
    return {
        "sums": pa.table({"gain": totals.column(cover.sums)}),
        "challengers": points.select([ID, VECTOR]).take(facts["row"].copy()),
        "facts": pa.table({"facts": wire.blobs(facts, np.array([len(facts)]))}),
        "points": pa.table({"points": [len(points)]}),
    }


def _pool(job: Job, task: Task, inputs: Inputs, replies: Parts) -> Output:
    (_, problem, index, _), sent = _ordered(job, task, inputs), replies["challengers"]
    gain, facts = (
        totals.values(replies["sums"]["gain"]),
        wire.unblob(replies["facts"]["facts"], refresh.CHALLENGER)[0],
    )
    kept = refresh.uncrowded(problem, index.space, to_matrix(sent[VECTOR]), facts)
    # Very many leaves send more than a small k needs.
    kept = np.sort(kept[np.argsort(-facts["gain"][kept], kind="stable")[: 2 * _wanted(job)]])
    parts = {
        "challengers": sent.take(kept).append_column("cell", [refresh.cells_of(index, facts[kept])]),
        "survivors": pa.table({"gain": gain, "is_open": refresh.unlocked(problem, gain)}),
    }
    report = _Pool(len(kept), replies["points"]["points"].to_pylist())
    return Output(pack(parts), msgspec.msgpack.encode(report))


def _edges(job: Job, task: Task, inputs: Inputs) -> Output:
    (order, problem, index, survivors), pool = _ordered(job, task, inputs), unpack(inputs.table(POOL.name))
    (points, cover), challengers = _covered(job, task, inputs, survivors), pool["challengers"]
    old = to_matrix(survivors[VECTOR]), pool["survivors"]["is_open"].to_numpy()
    new = to_matrix(challengers[VECTOR]), challengers["cell"].to_numpy()
    sites = inputs.once("sites", lambda: refresh.Sites.of(problem, index, *old, *new, order.count))
    sample = points[: math.ceil(order.share * len(points))]  # a share is in the order of a hash
    is_site = eligible.has_id(sample, survivors[ID]) | eligible.has_id(sample, challengers[ID])
    weight = np.where(is_site, order.of_all, 1)  # such a row would otherwise stand for many
    loss = refresh.losses(problem.objective, cover.closeness[: len(sample)])
    graph = sites.edges(problem, to_matrix(sample[VECTOR]), cover.nearest[: len(sample)], loss, weight)
    parts = {
        "rows": pa.table({"rows": [len(sample)]}),
        "sites": pa.table({"edges": (graph.end - graph.begin).astype(np.int32)}),
        "edges": pa.table({"row": graph.row, "loss": graph.loss}),
    }
    return Output(pack(parts), msgspec.msgpack.encode((len(sample), len(graph.row))), np.arange(2))


def _graph(sent: pa.Table, rows: int) -> Graph:
    """All partitions' edges, with the rows numbered through."""
    parts = [unpack(sent.slice(place, 1)) for place in range(len(sent))]
    counts = sum(each["sites"]["edges"].to_numpy().astype(np.int64) for each in parts)
    end = np.cumsum(counts)
    graph, first = Graph(end - counts, end, np.empty(end[-1], np.int32), np.empty(end[-1], np.float32)), 0
    free = graph.begin
    for each in parts:
        places = places_of_runs(free, free := free + each["sites"]["edges"].to_numpy())
        graph.row[places], graph.loss[places] = (
            each["edges"]["row"].to_numpy() + first,
            each["edges"]["loss"].to_numpy(),
        )
        first += each["rows"]["rows"][0].as_py()
    check_intake((0, rows), 0, first)
    return graph


def _root(job: Job, task: Task, inputs: Inputs) -> Output:
    (order, problem, _, survivors), pool = _ordered(job, task, inputs), unpack(inputs.table(POOL.name))
    graph = _graph(inputs.joined(EDGES), order.count)
    gain, is_open = (each.to_numpy() for each in pool["survivors"].columns)
    ranked = refresh.swapped(problem, graph, order.count, gain, is_open, order.of_all)
    picks = joined(Candidates.of(survivors), Candidates.of(pool["challengers"]))
    return for_scoring({"root": picks[ranked]}, order.points, 3)


CONTEST = Sweep("contest", _challenge, _pool, reducers={"sums": totals.added})
POOL = Pull(CONTEST.end, (0, 1), name="contest")
TASKS = {EDGES: _edges, "root": _root}
