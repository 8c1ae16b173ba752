"""The plan and the tasks of a select with `balance` or `stratify`. Each group is a selection of its own.

census ... census.end   fixes each group's allotment
trial                   one leaf, if a group might need more than a task can take
leaf                    a core-set of each large group, or a sample of its target, and every row of the others
root                    several tasks, each of which picks for some of the groups

A leaf has a bucket for each task of the root, and one for each large group. If the task may need all the rows
of that group, they are there, and it reads them in pieces.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from itertools import chain

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import Error, TooLarge
from medoid.jobs.auto import parameter
from medoid.jobs.options import avoid, least_gain
from medoid.jobs.parts import Parts, pack, unpack
from medoid.jobs.request import has_target, objective_of
from medoid.jobs.score.scoring import Round
from medoid.jobs.select import idle_picks, stored
from medoid.jobs.select.common import (
    Scan,
    costs_of,
    frame_of,
    given_pulls,
    on_partitions,
    problem_of,
    relisting_memory,
    scans,
)
from medoid.jobs.select.for_target import as_table
from medoid.jobs.select.groups import census, target_in_groups, ties
from medoid.jobs.select.groups.census import Group
from medoid.jobs.select.leaves import TRIAL, heavy_rows, is_uneven, lies_in_few
from medoid.jobs.shares import eligible, group_objectives, lookup, strata
from medoid.jobs.shares.strata import GROUP, RANK
from medoid.jobs.sweep import piece_rows, pieces
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.kernels.exact import cover
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.schema import ID, VECTOR
from medoid.tree import all_rows, few, idle, kept, relisting, root, target, unsent, wire
from medoid.tree.coreset import NO_TWIN, Candidates
from medoid.tree.costs import TASK_MEMORY
from medoid.tree.finalists import ranked
from medoid.tree.leaf import coreset
from medoid.tree.problem import Problem

_WHOLE = "whole"
"""The part of a bucket with the rows of small groups. A large group's part is named by its number."""


class _Sent(Scan, frozen=True):
    """A leaf's report. Each list has an item for each task of the root."""

    picks: list[int]
    rows: list[int]
    is_unsearched: list[bool]
    """Whether it leaves that task a search for hubs."""
    is_stored: list[bool]
    """And whether it leaves rows in storage that the task may need."""


def finalists(job: Job, reports: Reports) -> tuple[Round, Pull]:
    found, thins = census.taken(reports), bool(job.request.min_gain)
    round = Round(
        candidates=found.candidates,
        picks=found.picks,
        finalists=1 + (thins and parameter.is_default(job.request)),
        number=3,
        thinned=thins,
        points=found.points,
        left_out=found.left_out,
        passed_over=found.passed_over,
    )
    return round, Pull("root", (0, len(found.seconds)), name="finalists")


def next_stage(job: Job, reports: Reports) -> Stage:
    if stage := census.next_stage(job, reports):
        return stage
    found, costs = census.taken(reports), costs_of(job)
    frame = ("frame",) if found.large and not has_target(job.request) else ()
    if "leaf" not in reports:
        needs = (costs.leaf(n, found.picks) if found.large else costs.sending(n) for n in job.rows)
        order = len(found.seconds), TRIAL in reports
        tasks = on_partitions(job, needs, (census.output(reports),), order, frame, filtered=True)
        if frame and (stage := _trial(job, reports, tasks)):
            return stage
        reason = (
            f"{found.served:,} of {found.groups:,} groups get picks; each leaf sends a core-set of "
            f"{len(found.large):,} of them, and its rows of the others"
        )
        return Stage(name="leaf", round=2, tasks=tasks, reason=reason, joins=True)

    sent = scans(job, reports["leaf"], _Sent)
    picks, rows = (
        np.sum([getattr(each, name) for each in sent], axis=0).tolist() for name in ("picks", "rows")
    )
    large: list[list[tuple[int, int, int]]] = [[] for _ in picks]
    for bucket, (index, size, largest) in enumerate(found.large, len(picks)):
        large[index].append((bucket, size, largest))

    def task(index: int) -> Task:
        buckets, sizes, largest = np.array(large[index], int).reshape(-1, 3).T.tolist()
        pulls = Pull("leaf", (0, len(sent)), (index, index + 1), name="buckets"), census.output(reports)
        later = (
            Pull("leaf", (0, len(sent)), (each, each + 1), in_pieces=True, name="large") for each in buckets
        )
        cost = census.root_memory(job, picks[index], rows[index]), found.seconds[index]
        if buckets and (_may_have_target(job) or any(each.is_unsearched[index] for each in sent)):
            cost = cost[0] + costs.leaf(max(piece_rows(job), *largest), 0)[0] // 2, cost[1]
        if buckets and job.request.min_gain:
            k = found.picks // len(picks)
            anew = relisting_memory(job, cost[0], k, max(sizes), max(largest))
            cost = least_gain.cost(job, cost, k, sum(sizes), max(largest))
            cost = max(cost[0], anew), cost[1]
        if idle_picks.needs_rows(job):
            # `_pieces_of` holds one source while it pulls the next.
            cost = idle_picks.cost(job, cost, rows[index] + sum(sizes), 2 * max(largest, default=0))
        pulls_in_all = (*pulls, *later, *given_pulls(job))
        own = Task(index=index, pulls=pulls_in_all, attachments=frame, memory=cost[0], seconds=cost[1])
        return stored.borrowing(job, own) if any(each.is_stored[index] for each in sent) else own

    tasks = tuple(map(task, range(len(picks))))
    if found.large and max(each.memory for each in tasks) > TASK_MEMORY:
        raise _too_many(max(picks))
    reason = "each task picks for some of the groups, and for all of each"
    return Stage(name="root", round=3, tasks=tasks, picks=sum(picks), demand=sum(rows), reason=reason)


def _trial(job: Job, reports: Reports, leaves: Sequence[Task]) -> Stage | None:
    """One leaf goes first and stands for all, so that a job is refused before the others have run."""
    if all(census.can_take_all(job, size) for _, size, _ in census.taken(reports).large):
        return None
    largest = int(np.argmax(job.rows))
    if TRIAL not in reports:
        task = msgspec.structs.replace(leaves[largest], index=0)
        return Stage(name=TRIAL, round=1, tasks=(task,), reason="one leaf shows how much all would send")
    sent, times = msgspec.msgpack.decode(reports[TRIAL][0], type=_Sent), sum(job.rows) / job.rows[largest]
    for picks, rows in zip(sent.picks, sent.rows, strict=True):
        if census.root_memory(job, round(picks * times), round(rows * times)) > TASK_MEMORY:
            raise _too_many(round(picks * times))
    return None


def _too_many(candidates: int) -> TooLarge:
    return TooLarge(
        f"one task would have to take about {candidates:,} candidates, as picks reach too little of a large "
        "group for its leaves to drop any. Let each pick reach further, as with a lower threshold or "
        "gamma, or auto; or run a job for each large group, with --where"
    )


def _may_have_target(job: Job) -> bool:
    """Demand that lies in a few rows is served as a target is."""
    return has_target(job.request) or is_uneven(job)


def run_task(job: Job, stage_name: str, task: Task, inputs: Inputs) -> Output:
    return {TRIAL: _leaf, "leaf": _leaf, "root": _root}[stage_name](job, task, inputs)


def _numbered(job: Job, inputs: Inputs, barring: avoid.Barring = avoid.passing) -> pa.Table:
    """The share, with each row's weight and the number of its group."""
    share, groups, is_open = inputs.share, inputs.table("groups"), ~eligible.given(inputs)
    assert share is not None
    counted, weight = eligible.counted(job, inputs) & is_open, np.zeros(len(share))
    weights = eligible.weights(job, share, counted)
    weight[counted] = 1 if weights is None else weights
    allowed = eligible.allowed(job, inputs) & is_open
    number = np.where(counted | allowed, strata.numbers(share, groups[GROUP]), len(groups))
    allowed = barring(job, inputs, allowed & (number < len(groups)))
    return pa.table(
        {ID: share[ID], VECTOR: share[VECTOR], "number": number, "weight": weight, "allowed": allowed}
    )


def _leaf(job: Job, task: Task, inputs: Inputs) -> Output:
    assert task.partition is not None
    rows, groups = _numbered(job, inputs), inputs.table("groups")
    tasks, is_tried = msgspec.msgpack.decode(task.params)
    number, weight = rows["number"].to_numpy(), rows["weight"].to_numpy()
    is_whole = groups["is_whole"].to_numpy()
    task_of = np.append(np.where(is_whole, groups["task"].to_numpy(), tasks), tasks)
    buckets: list[Parts] = [{_WHOLE: rows.take(own)} for own in strata.members(task_of[number], tasks)]
    picks = [len(bucket[_WHOLE]) for bucket in buckets]
    demand, is_unsearched, is_stored = picks.copy(), [False] * tasks, [False] * tasks
    for place, group, problem in _groups(job, inputs, groups, np.flatnonzero(~is_whole)):
        own = np.flatnonzero(number == place)
        allowed = rows["allowed"].take(own).to_numpy()
        buckets[group.task][f"{place}.candidates"] = pa.table({"leaf": [np.count_nonzero(allowed)]})
        if has_target(job.request):
            buckets.append({_WHOLE: rows.take(own)})
            sampled = target_in_groups.sample(job, problem, group, rows.take(own))
            buckets[group.task][str(place)] = sampled
            picks[group.task] += -(-group.sizes(job).pool // len(job.rows))
            demand[group.task] += len(sampled)
            continue
        budget = group.sizes(job).budget()
        assert budget is not None
        candidates, own_weight = Candidates.of(rows.take(own)), weight[own] if job.request.weight else None
        leaf = frame_of(job, inputs), task.partition, len(job.rows), allowed
        room = -(-group.sizes(job).room * len(own) // group.rows)
        of_root = room, census.can_take_all(job, group.rows), is_tried
        core = coreset(problem, candidates.vectors, own_weight, budget, *leaf, *of_root)
        reads_all = bool(job.request.min_gain) or _may_have_target(job) or core.is_unsearched
        held = np.arange(len(own) * (reads_all or idle_picks.needs_rows(job)))
        times = np.ones(len(held))
        if len(held) and not reads_all:
            if drawn_rows := kept.sample(problem, core.opening, allowed, job.schema.dim, len(job.rows)):
                held, times = drawn_rows
            elif stored.spares(job, task.partition, len(own)):
                held, times, is_stored[group.task] = held[:0], times[:0], True
        later = rows.take(own[held]).append_column("twin", [core.twins[held]])
        buckets.append(
            {
                _WHOLE: later.set_column(
                    rows.column_names.index("weight"), "weight", [weight[own[held]] * times]
                )
            }
        )
        buckets[group.task][f"{place}.unsearched"] = pa.table({"leaf": [core.is_unsearched]})
        is_unsearched[group.task] |= core.is_unsearched
        packer = wire.Packer(candidates, core.twins, core.sample, core.bits)
        buckets[group.task][str(place)] = packer.bucket(core.picks, has_sample=True)
        picks[group.task] += len(core.picks)
        demand[group.task] += len(core.sample)
        if is_uneven(job):
            heavy, times, in_few = heavy_rows(job, problem, core, allowed)
            left = core.opening.left * core.opening.unit
            drawn = target.Target(candidates.vectors, weight[own]).take(heavy, times)
            buckets[group.task][f"{place}.heavy"] = as_table(drawn)
            buckets[group.task][f"{place}.stake"] = pa.table({"heavy": [in_few], "left": [left]})
            demand[group.task] += len(heavy)
    report = _Sent(task.partition, inputs.scanned, picks, demand, is_unsearched, is_stored)
    return Output(_as_table(buckets), msgspec.msgpack.encode(report), np.arange(len(buckets) + 1))


def _as_table(buckets: list[Parts]) -> pa.Table:
    return pa.table(
        {"parts": pa.array((encode_table(pack(b)).to_pybytes() for b in buckets), pa.large_binary())}
    )


def _root(job: Job, task: Task, inputs: Inputs) -> Output:
    buckets = _buckets_in(inputs.joined("buckets"))
    inputs.hold("buckets", (part for bucket in buckets for part in bucket.values()))
    groups, whole = inputs.table("groups"), pa.concat_tables(bucket[_WHOLE] for bucket in buckets)
    own = np.flatnonzero(groups["task"].to_numpy() == task.index)
    number, allotment = whole["number"].to_numpy(), groups["picks"].to_numpy()
    sizes, due = np.bincount(number, minlength=len(groups)), groups["rows"].to_numpy()
    if len(wrong := own[(sizes != due * groups["is_whole"].to_numpy())[own]]):
        raise Error(f"a group came with {sizes[wrong[0]]:,} rows where the census counted {due[wrong[0]]:,}")

    table, of_picks = _picks(job, inputs, whole, buckets, own)

    # The groups take turns, so that the head of the list keeps the proportions.
    order = np.argsort(of_picks, kind="stable")
    table, of_picks = table.take(order), of_picks[order]
    held = groups["given"].to_numpy()[of_picks]
    turn = held + strata.ranks(of_picks) + 0.5
    table = table.append_column(GROUP, inputs.repeat(groups[GROUP], of_picks))
    table = table.append_column(
        RANK[0], [turn if job.request.balance else turn / (held + allotment[of_picks])]
    )
    parts = {"root": table.append_column(RANK[1], [of_picks.astype(np.int64)])}
    if job.request.min_gain:
        large = own[~groups["is_whole"].to_numpy()[own]]
        rows = chain([whole], *(_pieces_of(job, inputs, place) for place in large.tolist()))
        points = (ties.labelled(inputs, each) for each in rows)
        parts = least_gain.thinned(job, inputs, parts, points)
    return Output(pack(parts))


def _buckets_in(table: pa.Table) -> list[Parts]:
    return [unpack(decode_table(each.as_buffer())) for each in table["parts"]]


def _pieces_of(job: Job, inputs: Inputs, place: int) -> Iterator[pa.Table]:
    """All the rows of that large group."""
    groups = inputs.table("groups")
    task, is_whole = groups["task"].to_numpy(), groups["is_whole"].to_numpy()
    earlier = int(((task == task[place]) & ~is_whole)[:place].sum())

    def is_empty(table: pa.Table) -> bool:
        return not len(_buckets_in(table)[0][_WHOLE])

    def from_storage(job: Job, inputs: Inputs) -> pa.Table:
        rows = (rows := _numbered(job, inputs, avoid.unlisted)).filter(rows["number"].to_numpy() == place)
        return _as_table([{_WHOLE: rows.append_column("twin", [np.full(len(rows), NO_TWIN, np.uint32)])}])

    pull = inputs.pulls("large")[earlier]
    pull = stored.Rows(job, inputs, pull, is_empty, from_storage) if inputs.shares else pull
    for piece in pieces(job, pull, groups["largest"][place].as_py()):
        rows = pa.concat_tables(bucket[_WHOLE] for bucket in _buckets_in(piece))
        inputs.hold("piece", [rows])
        yield rows


def _picks(
    job: Job, inputs: Inputs, whole: pa.Table, buckets: list[Parts], own: np.ndarray
) -> tuple[pa.Table, np.ndarray]:
    """Of those groups, and the group of each pick."""
    groups, rows = inputs.table("groups"), Candidates.of(whole)
    number, weight, allowed = (whole[name].to_numpy() for name in ("number", "weight", "allowed"))
    found = _in_one_call(job, inputs, rows.vectors, whole, groups)
    # Only plain greedy's list is as good for a least gain as it is for k.
    is_rough = few.is_rough(objective_of(job.request), groups["rows"].to_numpy(), job.schema.dim)
    is_final = ~(is_rough[number[found]] & bool(job.request.min_gain))
    found, drafted = found[is_final], found[~is_final]
    tables, numbers = [rows[found].to_table()], [number[found]]
    rest = np.setdiff1d(own, numbers[0])
    places = np.full(len(groups), len(rest))
    places[rest] = np.arange(len(rest))
    members, drafts = (strata.members(places[each], len(rest)) for each in (number, number[drafted]))
    listed = zip(_groups(job, inputs, groups, rest), members, drafts, strict=True)
    for (place, group, problem), some, draft in listed:
        if group.is_whole:
            picks = _of_whole(job, problem, rows[some], weight[some], allowed[some], rows[drafted[draft]])
        else:
            picks = _of_large(job, inputs, problem, group, place, buckets)
        if idle_picks.needs_rows(job):
            held = (
                partial(map, whole.take, [some])
                if group.is_whole
                else partial(_pieces_of, job, inputs, place)
            )
            every_row, passes = partial(_rows_in, job, held), avoid.check(job, inputs)
            picks = idle.replaced(problem, picks, every_row, idle_picks.room(job), passes)
        if len(picks) != group.picks:
            raise Error(f"a group got {len(picks):,} picks where its allotment is {group.picks:,}")
        tables.append(picks.to_table())
        numbers.append(np.full(len(picks), place))
    table = pa.concat_tables(tables).append_column("number", [np.concatenate(numbers)])
    if idle_picks.needs_rows(job) and not job.request.min_gain:
        table = ties.broken(job, inputs, problem_of(job, inputs), whole, table)
    return table.drop_columns("number"), table["number"].to_numpy()


def _of_large(
    job: Job, inputs: Inputs, problem: Problem, group: Group, place: int, buckets: list[Parts]
) -> Candidates:
    def part(suffix: str = "") -> pa.Table:
        return pa.concat_tables(each[f"{place}{suffix}"] for each in buckets)

    tables = partial(_pieces_of, job, inputs, place)
    every_row = partial(_rows_in, job, tables)

    def as_target(sampled: pa.Table) -> Candidates:
        # The census counts candidates that it has not checked against the rows to avoid.
        counted = group._replace(candidates=sum(part(".candidates")["leaf"].to_pylist()))
        return target_in_groups.picks(job, inputs, problem, counted, sampled, tables(), every_row)

    if has_target(job.request):
        return as_target(part())
    if is_uneven(job) and lies_in_few(problem.k, *(math.fsum(c.to_pylist()) for c in part(".stake").columns)):
        return as_target(part(".heavy"))

    def others() -> Iterator[unsent.Piece]:
        for piece in _pieces_of(job, inputs, place):
            rows = piece.filter(piece["allowed"])
            yield unsent.Piece(Candidates.of(rows), rows["twin"].to_numpy(), len(piece) / group.rows)

    is_unsearched = any(part(".unsearched")["leaf"].to_pylist())
    picks = _of_coresets(job, inputs, problem, part(), others() if is_unsearched else None)
    return relisting.chosen_from(problem, picks, every_row, group.rows)


def _rows_in(job: Job, tables: Callable[[], Iterable[pa.Table]]) -> Iterator[idle.Rows]:
    for each in tables():
        own = idle.Rows(Candidates.of(each), each["weight"].to_numpy(), each["allowed"].to_numpy())
        yield from idle_picks.sliced(job, own)


def _in_one_call(
    job: Job, inputs: Inputs, vectors: np.ndarray, whole: pa.Table, groups: pa.Table
) -> np.ndarray:
    """The picked rows of those groups that need no search of their own."""
    number, weight, allowed = (whole[name].to_numpy() for name in ("number", "weight", "allowed"))
    problem, loss = problem_of(job, inputs), np.ones(len(number), np.float32)
    if problem.given is not None:
        related = number, _given_numbers(job, inputs, groups)
        closeness = cover(problem.objective, vectors, problem.given, None, problem.threads, related).closeness
        loss[:] = problem.objective.loss(2 - 2 * closeness if problem.objective.unit else -closeness)
    some = few.Groups.of(problem, vectors, weight, loss, number, allowed, groups["picks"].to_numpy())
    if (some.candidates < some.k).any():
        raise Error("a group has fewer candidates than the census took it to have")
    found = few.picks(problem, some, has_target(job.request))
    # The one call has one objective.
    is_usual = group_objectives.places(job.request, groups) == len(job.request.group_parameters or ())
    return (found := found[found >= 0])[is_usual[number[found]]]


def _given_numbers(job: Job, inputs: Inputs, groups: pa.Table) -> np.ndarray:
    return strata.numbers(lookup.given_of(job, inputs), groups[GROUP])


def _groups(
    job: Job, inputs: Inputs, groups: pa.Table, numbers: np.ndarray
) -> Iterator[tuple[int, Group, Problem]]:
    """Each of these groups, with a problem that has its objective, its allotment and its given points."""
    problem, some = problem_of(job, inputs), groups.take(numbers)
    given: Sequence[np.ndarray | None] = [None] * len(some)
    if problem.given is not None:
        given = [problem.given[rows] for rows in strata.members(_given_numbers(job, inputs, some), len(some))]
    listed = map(Group, *(some[name].to_pylist() for name in Group._fields))
    objectives, places = group_objectives.listed(job.request), group_objectives.places(job.request, some)
    for number, group, own, place in zip(numbers.tolist(), listed, given, places, strict=True):
        yield number, group, replace(problem, objective=objectives[place], k=group.picks, given=own)


def _of_whole(
    job: Job, problem: Problem, rows: Candidates, weight: np.ndarray, allowed: np.ndarray, picks: Candidates
) -> Candidates:
    """For a group whose rows are all here. It may have `picks` already, from `_in_one_call`."""
    pool, demand = all_rows.roles(rows, weight, allowed)
    if has_target(job.request):
        demand = target.Target(rows.vectors[weight > 0], weight[weight > 0])
    if not len(picks) and has_target(job.request):
        picks = next(iter(target.choose(problem, pool, demand)[0].values()))
    elif not len(picks):
        picks = all_rows.picks(problem, rows, weight, allowed, is_hurried=True)
    return relisting.chosen(problem, picks, pool, demand)


def _of_coresets(
    job: Job, inputs: Inputs, problem: Problem, received: pa.Table, others: Iterable[unsent.Piece] | None
) -> Candidates:
    sample = wire.sample_in(received, frame_of(job, inputs).space, job.schema.dim)
    pool = wire.candidates_in(received, job.schema)
    picks = root.of_coresets(problem, pool, twins := wire.twins_in(received), sample)
    judges = root.Judges.of(problem, sample)
    if others is not None:
        picks = unsent.with_hubs(problem, picks, pool, twins, sample, judges, others)
    return ranked(problem, picks, judges)
