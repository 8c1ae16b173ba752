"""The route for a small k, on which a share costs about as much as scoring it.

sample       the first partitions send some rows ("sample.more": the next ones, if a filter leaves few)
weigh        if there are weights, every partition reports how much weight lies in rows of each size
first        greedy on those gives a first answer, and the centres near which picks may pay
challenge    every partition sends greedy's picks for those centres, and a sample of its demand
root         greedy on the challengers and the first answer, for that sample

The stages up to first may show that the route does not suit. The job then goes on with the usual leaves.
Once the first answer is broadcast it may not, as that would take more than three rounds.
"""

import math
from dataclasses import dataclass, replace
from functools import cache

import msgspec
import numpy as np
import pyarrow as pa

from medoid.greedy.urn import Urn
from medoid.jobs.parts import pack, unpack
from medoid.jobs.request import objective_of
from medoid.jobs.score.estimates import is_plain
from medoid.jobs.select.common import (
    Scan,
    costs_of,
    for_scoring,
    on_partitions,
    problem_of,
    scans,
    sizes_of,
    task_of,
)
from medoid.jobs.select.leaves import check_intake, may_pool
from medoid.jobs.shares import eligible
from medoid.jobs.sweep import share_bytes
from medoid.jobs.tasks import NARROW, Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.kernels.codes import Codes, Space, total
from medoid.rows.schema import ID, VECTOR
from medoid.tree import challengers, root, wire
from medoid.tree.challengers import Centres
from medoid.tree.coreset import NO_TWIN, ROW, Candidates, Sample, distinct, joined
from medoid.tree.costs import USUAL_MEMORY
from medoid.tree.finalists import finalists
from medoid.tree.tuning import TUNING

SAMPLE, MORE, WEIGH, FIRST, CHALLENGE = "sample", "sample.more", "weigh", "first", "challenge"
_ANSWER = Pull(FIRST, (0, 1), name="first")
_FOR_WEIGHTS = 4  # times the rows, to draw from
_SIZE_SHIFT = 50  # of a weight's bits. What is left tells four sizes to a doubling
_HEAVY_PER_PICK = 2
_POOLED = 64  # rows of a partition, under which a task for each costs more than its rows do
_SIFTED = 0.5  # of the rows. If more pass a filter, a leaf spares the copy of them


@dataclass(frozen=True)
class _Sizes:
    first: int
    """The rows for the first answer."""
    pool: int
    """The challengers that the root picks from."""
    rows: int
    """Its sample."""

    @staticmethod
    def of(job: Job) -> "_Sizes":
        k = job.request.k
        # Given points keep their rows, so that each pick has fewer.
        crowded = k + min(job.attachments.get("given", 0) // 4, k)
        sizes = (TUNING.first_rows, crowded), (TUNING.challengers, k), (TUNING.challenged_rows, crowded)
        return _Sizes(*(max(each * count, least) for (each, least), count in sizes))


class _SampleOrder(msgspec.Struct, frozen=True, array_like=True):
    share: float
    """Of a partition's rows, the most that it sends."""
    least: int | None
    """With fewer eligible rows it sends none, as the route is unlikely to pay. None if it follows partitions
    that sent all theirs. It then sends its first ones, which weigh no more than those."""


class _Sampled(msgspec.Struct, frozen=True, array_like=True):
    points: int
    """Eligible rows with any weight."""
    rows: int


class _First(msgspec.Struct, frozen=True, array_like=True):
    centres: int
    bits: int
    heaviest: float
    earned: float
    loss: float
    """As in a `FirstAnswer`."""


class _Weighed(Scan, frozen=True, gc=False):
    sizes: list[tuple[float, float]]
    """For rows of about the same weight: the heaviest, and their sum."""


class _Challenged(Scan, frozen=True, gc=False):
    candidates: int
    picks: int
    sampled: int


class _LeafOrder(msgspec.Struct, frozen=True, array_like=True):
    picks: int
    rows: int
    sampled: int
    """The partitions that sent rows for the first answer."""
    first: _First


class RootOrder(msgspec.Struct, frozen=True, array_like=True, tag="challengers"):
    intake: tuple[int, int]
    candidates: int

    def run(self, job: Job, inputs: Inputs) -> Output:
        problem, (first, rivals, centres) = problem_of(job, inputs), _answer(job, inputs)
        pool, twins, sample = self._received(job, inputs, rivals, centres)
        pool = distinct(joined(pool, first))
        twins = np.append(twins, np.full(len(pool) - len(twins), NO_TWIN, np.uint32))
        demand, space = sample.demand(problem, twins)
        sets = {"root": root.of_demand(problem, pool, demand, space), "first": first}
        judges = demand.among(np.arange(0), len(pool)).drawn(TUNING.judge_rows, problem.salt(6))
        return for_scoring(finalists(problem, sets, root.Judges(judges, space)), self.candidates, 3)

    def _received(
        self, job: Job, inputs: Inputs, rivals: pa.ChunkedArray, centres: Centres
    ) -> tuple[Candidates, np.ndarray, Sample]:
        """The best challengers, the rivals and the heaviest rows; the former's twins; and the sample."""
        sent = inputs.joined("sent")
        picks, sample = (
            wire.candidates_in(sent, job.schema),
            wire.sample_in(sent, centres.space, job.schema.dim, threads=inputs.threads),
        )
        check_intake(self.intake, len(picks), len(sample))
        best = centres.challengers(picks.vectors, np.arange(len(picks)), _Sizes.of(job).pool, inputs.threads)
        best = np.union1d(best, np.flatnonzero(eligible.has_id(pa.table({ID: picks.ids}), rivals)))
        if job.request.weight:
            best = np.union1d(best, _heaviest(wire.weights_in(sent), _HEAVY_PER_PICK * job.request.k))
        return picks[best], wire.twins_in(sent)[best], sample


def next_stage(job: Job, reports: Reports) -> Stage | None:
    """None if the route does not suit the job."""
    if not may_suit(job):
        return None
    sizes, leaves = _Sizes.of(job), len(job.rows)
    wanted = sizes.first * (_FOR_WEIGHTS if job.request.weight else 1)
    count = _partitions_with(job, wanted)
    if SAMPLE not in reports:
        return _sampling(
            job, SAMPLE, range(count), sizes.first / sum(job.rows[:count]), _least_rows(job) // leaves // 2
        )

    def seen(name: str) -> list[_Sampled]:
        return [msgspec.msgpack.decode(report, type=_Sampled) for report in reports.get(name, ())]

    passing = sum(each.points for each in seen(SAMPLE)) / sum(job.rows[:count])
    if (points := int(passing * sum(job.rows))) <= _least_rows(job):
        return None
    sampled = sum(each.rows for each in seen(SAMPLE))
    pulls = [Pull(SAMPLE, (0, count), (0, 1), name="sample")]
    if sampled < 0.9 * sizes.first and count < leaves:
        more = range(count, max(_partitions_with(job, sizes.first / passing), count + 1))
        if MORE not in reports:
            return _sampling(
                job, MORE, more, (sizes.first - sampled) / (sum(job.rows[count : more.stop]) or 1), None
            )
        sampled += sum(each.rows for each in seen(MORE))
        pulls.append(Pull(MORE, (0, len(more)), (0, 1), name="sample"))
    if 2 * sampled < sizes.first:  # only a list made from the placement leaves its rows so unevenly
        return None
    if job.request.weight and WEIGH not in reports:
        return _weighing(job)
    if FIRST not in reports:
        task = task_of(job, 0, pulls, sampled / points, _first_cost(job, sampled), is_framed=False)
        reason = "greedy on a sample gives a first answer"
        return Stage(name=FIRST, round=1, tasks=(task,), picks=sampled, demand=sampled, reason=reason)
    if not (first := msgspec.msgpack.decode(reports[FIRST][0], type=_First | None)):
        return None
    if job.request.weight and not _has_seen_enough(first, scans(job, reports[WEIGH], _Weighed)):
        return None
    if CHALLENGE not in reports:
        return _challenging(job, first, passing, len(seen(SAMPLE) + seen(MORE)))
    return _root(job, first, scans(job, reports[CHALLENGE], _Challenged))


def bytes_sent(job: Job) -> float:
    """About what its leaves send, or infinity if it cannot take this route."""
    if not (job.request.merge_capacity and may_suit(job)):
        return math.inf
    sizes = _Sizes.of(job)
    return share_bytes(job, sizes.first + _each_sends(job) * len(job.rows)) + sizes.rows * job.schema.dim


def may_suit(job: Job) -> bool:
    request, sizes = job.request, _Sizes.of(job)
    if not 0 < request.k <= TUNING.challenged_picks or request.routing != "region" or not is_plain(request):
        return False
    if request.avoid or request.min_gain or request.objective == "coverage":
        return False
    sent = _each_sends(job) * len(job.rows)
    memory = max(_first_cost(job, sizes.first)[0], _root_cost(job, sent, sizes.rows, 8)[0])
    fits = max(sent, sizes.first) <= sizes_of(job).capacity and memory <= USUAL_MEMORY
    return fits and sum(job.rows) > _least_rows(job)


def _least_rows(job: Job) -> int:
    """With fewer, one root is as quick, or the usual leaves, or pools of tiny ones."""
    whole = min(TUNING.whole_rows, TUNING.whole_numbers // job.schema.dim)
    pooled = _POOLED * len(job.rows) * may_pool(job)
    return max(whole, pooled, TUNING.challenged_share * _Sizes.of(job).first)


def _partitions_with(job: Job, rows: float) -> int:
    return min(int(np.cumsum(job.rows).searchsorted(rows)) + 1, len(job.rows))


def _each_sends(job: Job) -> int:
    """Many leaves send more than the root takes, as none can tell how good the others' challengers are."""
    leaves, (each, least) = len(job.rows), TUNING.spare_challengers
    return -(-(_Sizes.of(job).pool + min(each * leaves, least + 64 * job.request.k)) // leaves)


def _sampling(job: Job, name: str, partitions: range, share: float, least: int | None) -> Stage:
    request, tasks = job.request, list[Task]()
    sizes, order = job.rows[: partitions.stop], _SampleOrder(share, least)

    def cost(rows: int) -> tuple[int, float]:
        sent = min(int(share * max(sizes)) + 1, rows)
        return _reading(job, rows) + costs_of(job).sending(sent)[0], costs_of(job).sending(rows)[1] / 4

    narrow = cost(max(sizes) // NARROW + 1)[0] * bool(request.where)
    for task in on_partitions(job, map(cost, sizes), (), order, filtered=True, streams=True)[
        partitions.start :
    ]:
        tasks.append(msgspec.structs.replace(task, index=len(tasks), narrow_memory=narrow))
    reason = f"for k = {request.k:,}, {len(tasks):,} of the partitions send rows for a first answer"
    return Stage(name=name, round=0, tasks=tuple(tasks), reason=reason, joins=True)


def _weighing(job: Job) -> Stage:
    costs = ((_reading(job, rows), rows * 5e-8 + 0.001) for rows in job.rows)
    return Stage(
        name=WEIGH, round=0, tasks=on_partitions(job, costs, filtered=True, streams=True), joins=True
    )


def _has_seen_enough(first: _First, leaves: list[_Weighed]) -> bool:
    """Heavy rows may lie outside the sampled partitions."""
    sizes = [size for leaf in leaves for size in leaf.sizes]
    unseen = math.fsum(weight for heaviest, weight in sizes if heaviest > first.heaviest)
    left = first.loss * math.fsum(weight for _, weight in sizes)
    return challengers.sees_enough(first.earned, unseen / left)


def _challenging(job: Job, first: _First, passing: float, sampled: int) -> Stage:
    leaves, dim = len(job.rows), job.schema.dim
    order = _LeafOrder(_each_sends(job), -(-_Sizes.of(job).rows // leaves), sampled, first)
    sending = costs_of(job).picking(order.picks + first.centres, order.rows, 0)[0]

    @cache
    def cost(rows: int) -> tuple[int, float]:
        each = 3e-7 + dim * 1.5e-9 + first.centres * min(dim, 128) * 1e-11
        return sending + _reading(job, rows), passing * rows * each + 0.002

    tasks = on_partitions(
        job, map(cost, job.rows), (_ANSWER,), order, filtered=passing < _SIFTED, streams=True
    )
    if passing * NARROW < 1:
        narrow = cost(max(job.rows) // NARROW + 1)[0]
        tasks = tuple(msgspec.structs.replace(task, narrow_memory=narrow) for task in tasks)
    reason = (
        f"each leaf sends {order.picks:,} greedy picks for the {first.centres:,} centres of the first answer"
        f", and {order.rows:,} sampled rows"
    )
    return Stage(name=CHALLENGE, round=2, tasks=tasks, demand=first.centres, reason=reason, joins=True)


def _root(job: Job, first: _First, leaves: list[_Challenged]) -> Stage:
    picks, rows = sum(leaf.picks for leaf in leaves), sum(leaf.sampled for leaf in leaves)
    candidates, sent = (
        sum(leaf.candidates for leaf in leaves),
        Pull(CHALLENGE, (0, len(leaves)), (0, 1), name="sent"),
    )
    cost = _root_cost(job, picks, rows, first.bits)
    task = task_of(job, 0, [sent, _ANSWER], RootOrder((picks, rows), candidates), cost, is_framed=False)
    reason = (
        f"the first answer earns {first.earned:.2g} of what is left to gain; one task can take its "
        f"challengers from all {candidates:,} rows"
    )
    return Stage(name="root", round=3, tasks=(task,), picks=picks, demand=rows, reason=reason)


def _reading(job: Job, rows: int) -> int:
    return 2 * share_bytes(job, rows) + 160 * rows


def _first_cost(job: Job, rows: int) -> tuple[int, float]:
    return costs_of(job).picking(rows, 0, 0.5)


def _root_cost(job: Job, picks: int, rows: int, bits: int) -> tuple[int, float]:
    held = min(picks, _Sizes.of(job).pool) + (3 + _HEAVY_PER_PICK) * job.request.k
    memory, seconds = replace(costs_of(job), bits=bits).picking(held, rows, 1)
    return memory + 2 * share_bytes(job, picks), seconds


def _eligible(job: Job, inputs: Inputs) -> tuple[np.ndarray, np.ndarray]:
    """The rows that count and are not given, and their weights."""
    assert inputs.share is not None
    keep = eligible.counted(job, inputs) & ~eligible.given(inputs)
    rows, weight = np.flatnonzero(keep), eligible.weights(job, inputs.share, keep)
    return rows, np.ones(len(rows)) if weight is None else weight


def _sample(job: Job, task: Task, inputs: Inputs) -> Output:
    assert inputs.share is not None
    order, (rows, weight) = msgspec.msgpack.decode(task.params, type=_SampleOrder), _eligible(job, inputs)
    urn, count = Urn(weight), math.ceil(order.share * inputs.scanned)
    if count and order.least is not None and urn.count >= order.least:
        drawn, times = urn.draw(count, problem_of(job, inputs).salt(7))
    else:
        drawn, times = np.flatnonzero(weight)[: count if order.least is None else 0], np.ones(1)
    sent = inputs.filled(inputs.share.select([ID, VECTOR]).take(rows[drawn]))
    table = wire.weighted(sent, weight[drawn] * times)
    return Output(table, msgspec.msgpack.encode(_Sampled(urn.count, len(drawn))), np.arange(2))


def _weigh(job: Job, task: Task, inputs: Inputs) -> Output:
    assert task.partition is not None
    weight = np.sort(_eligible(job, inputs)[1])
    parts = np.split(weight, np.flatnonzero(np.diff(weight.view(np.int64) >> _SIZE_SHIFT)) + 1)
    sizes = [(float(part[-1]), total(part)) for part in parts if len(part)]
    report = msgspec.msgpack.encode(_Weighed(task.partition, inputs.scanned, sizes))
    return Output(pa.table({"weight": weight[:0]}), report, np.zeros(2, np.int64))


def _first(job: Job, task: Task, inputs: Inputs) -> Output:
    received, share = inputs.joined("sample"), msgspec.msgpack.decode(task.params, type=float)
    rows = wire.candidates_in(received, job.schema)
    answer = challengers.first_answer(problem_of(job, inputs), rows.vectors, wire.weights_in(received), share)
    if not answer:
        return Output(pa.table({}), msgspec.msgpack.encode(None))
    centres, middle = answer.centres, answer.centres.space.centre
    values, scale, norm = centres.codes.arrays
    is_own = np.arange(len(scale)) < centres.own
    parts = {
        "picks": rows[answer.picks].to_table(),
        "rivals": pa.table({ID: rows.ids.take(answer.rivals)}),
        "space": pa.table({"centre": np.empty(0, np.float32) if middle is None else middle}),
        "values": pa.table({"values": values.ravel()}),
        "centres": pa.table({"scale": scale, "norm": norm, "bar": centres.bar, "own": is_own}),
        "width": pa.table({"width": [centres.width]}),
    }
    report = _First(len(scale), answer.bits, answer.heaviest, answer.earned, answer.loss)
    return Output(pack(parts), msgspec.msgpack.encode(report))


def _answer(job: Job, inputs: Inputs) -> tuple[Candidates, pa.ChunkedArray, Centres]:
    """Its picks, the IDs of their rivals, and the centres."""
    parts = unpack(inputs.table(_ANSWER.name))
    (middle,), (values,), (scale, norm, bar, is_own) = (
        [column.to_numpy() for column in parts[name].columns] for name in ("space", "values", "centres")
    )
    space = Space(objective_of(job.request).unit, middle if len(middle) else None)
    codes = Codes(values.reshape(len(scale), -1), scale, norm)
    centres = Centres(space, codes, int(is_own.sum()), bar, parts["width"]["width"][0].as_py())
    return Candidates.of(parts["picks"]), parts["rivals"][ID], centres


def _challenge(job: Job, task: Task, inputs: Inputs) -> Output:
    assert inputs.share is not None and task.partition is not None
    order, problem = msgspec.msgpack.decode(task.params, type=_LeafOrder), problem_of(job, inputs)

    _, rivals, centres = inputs.once(FIRST, lambda: _answer(job, inputs))
    (rows, weight), leaves, threads = _eligible(job, inputs), len(job.rows), problem.threads
    picks = centres.challengers(inputs.vectors(inputs.share), rows, order.picks, threads)
    if task.partition < order.sampled:
        picks = np.union1d(picks, np.flatnonzero(eligible.has_id(inputs.share, rivals)))
    if job.request.weight:
        picks = np.union1d(picks, rows[_heaviest(weight, _HEAVY_PER_PICK * problem.k // leaves + 2)])

    drawn, times = Urn(weight).draw(order.rows, problem.salt(5))
    used = np.union1d(picks, rows[drawn])
    share = Candidates.of(inputs.filled(inputs.share.select([ID, VECTOR]).take(used)))
    sampled = used.searchsorted(rows[drawn])
    demand = problem.opening(share.vectors.take(sampled, axis=0), weight[drawn] * times, centres.space)
    facts, twins = np.zeros(len(drawn), ROW), np.full(len(share), NO_TWIN, np.uint32)
    facts["number"] = np.arange(len(drawn)) * leaves + task.partition
    facts["weight"], facts["opening"] = weight[drawn] * times, demand.loss
    twins[sampled] = np.where(times > 1, facts["number"], NO_TWIN)
    packer = wire.Packer(share, twins, Sample(demand.codes, centres.space, facts), order.first.bits, threads)
    table = packer.bucket(used.searchsorted(picks), weight[rows.searchsorted(picks)], has_sample=True)

    report = _Challenged(task.partition, inputs.scanned, len(rows), len(picks), len(drawn))
    return Output(table, msgspec.msgpack.encode(report), np.arange(2))


def _heaviest(weight: np.ndarray, count: int) -> np.ndarray:
    """Such a row may be worth picking for its own sake."""
    least = np.sort(weight)[-count:][:1].max(initial=0)
    return np.append(np.flatnonzero(weight > least), np.flatnonzero(weight == least))[:count]


TASKS = {SAMPLE: _sample, MORE: _sample, WEIGH: _weigh, FIRST: _first, CHALLENGE: _challenge}
