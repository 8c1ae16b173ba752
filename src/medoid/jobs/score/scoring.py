"""The last round: every partition scores the finalists exactly, and the best finalist wins.

The pulls "finalists" and "found" have packed parts: "given", if the job has any, and one part for each
finalist, each with IDs and stored vectors in rank order.

A `min_gain` may add a second scoring: see `least_gain`.
"""

import math
from dataclasses import replace
from functools import cache

import msgspec
import numpy as np
import pyarrow as pa

from medoid.jobs.auto import parameter
from medoid.jobs.options import avoid, completing, cut_short, least_gain, rescaling, spare_gain
from medoid.jobs.parts import Parts, pack, unpack
from medoid.jobs.request import (
    ID_LISTS,
    NEAR_COPY,
    allotted_by,
    attribute_columns,
    can_group,
    has_target,
    is_picking,
    objective_of,
)
from medoid.jobs.score import estimates, examples, groups, totals, warm
from medoid.jobs.score.projection import MAP_SAMPLE, draw_map
from medoid.jobs.score.summary import RESULT_COLUMNS, Summary
from medoid.jobs.shares import eligible, group_objectives, guests, lookup, strata
from medoid.jobs.shares.rereading import Source
from medoid.jobs.sweep import FAN_IN, Reducer, Sweep, concatenate, piece_rows, share_bytes
from medoid.jobs.tasks import NARROW, Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.kernels.exact import Cover, cover_bytes, cover_seconds, has_neighbour, sums_of
from medoid.rows.attributes import as_list
from medoid.rows.placement import partition_of
from medoid.rows.schema import HASH, ID, VECTOR, to_matrix
from medoid.tree import relisting


class Round(msgspec.Struct, frozen=True):
    """What the plan tells the tasks."""

    candidates: int
    """Eligible rows that are not given."""
    picks: int
    """The length of a finalist."""
    finalists: int = 1
    number: int = 2
    thinned: bool = False
    """The picks that gain too little have gone."""
    is_second: bool = False
    """The whole list has been scored."""
    points: int = 0
    """Rows that count, if the job has a target."""
    left_out: int = 0
    """Groups with neither a pick nor a given point."""
    passed_over: int = 0
    """Groups with candidates, and no pick."""

    def counted(self, job: Job) -> int:
        return self.points if has_target(job.request) else self.candidates

    def source(self, job: Job) -> Source:
        rows = self.candidates + self.points * has_target(job.request) + job.attachments.get("given", 0)
        return Source(job, min(rows, sum(job.rows)))


class _Verdict(msgspec.Struct, frozen=True):
    """The report of the last task, unless that is a Summary."""

    again: Round | None = None


def next_stage(job: Job, reports: Reports, round: Round, pulls: tuple[Pull, ...]) -> Stage | None:
    if stage := _next_stage(SWEEP, job, reports, round, pulls):
        return stage
    if job.request.min_gain and (again := msgspec.msgpack.decode(reports[SWEEP.end][0], type=_Verdict).again):
        return _next_stage(
            AGAIN, job, reports, again, _with(pulls, Pull(SWEEP.end, (0, 1), name="finalists"))
        )
    return None


def complete(job: Job, task: Task, inputs: Inputs) -> Output:
    return completing.run(
        msgspec.msgpack.decode(task.params, type=Round).source(job), inputs, *_subsets(inputs)
    )


def _with(pulls: tuple[Pull, ...], new: Pull) -> tuple[Pull, ...]:
    return tuple(new if pull.name == new.name else pull for pull in pulls)


def _next_stage(
    sweep: Sweep, job: Job, reports: Reports, round: Round, pulls: tuple[Pull, ...]
) -> Stage | None:
    if round.thinned:
        if completing.NAME not in reports:
            params = msgspec.msgpack.encode(round)
            return completing.stage(round.source(job), reports, round.number, pulls, params)
        length = msgspec.msgpack.decode(reports[completing.NAME][0], type=int)
        round = msgspec.structs.replace(round, picks=length) if round.is_second else round
        pulls = _with(pulls, completing.OUTPUT)
    params = msgspec.msgpack.encode(round)
    centres = round.picks + job.attachments.get("given", 0)
    others = round.picks * (round.finalists - 1)
    in_first, trying = (
        _samples_first_share(job, round),
        cover_seconds(estimates.PROBES, centres, job.schema.dim),
    )
    sample = MAP_SAMPLE if in_first else estimates.sample_size(round.picks) + len(job.rows)
    sample += parameter.sample_size(job) * _tries_default(job, round)
    sample += round.finalists * round.picks * bool(job.request.min_gain)  # the rows that were missed

    share_counted = min((round.counted(job) + job.attachments.get("given", 0)) / max(sum(job.rows), 1), 1)
    dim, lists = job.schema.dim, eligible.id_lists(job)
    filtered = bool(job.request.where) and is_picking(job.request) and not _tries_default(job, round)
    is_together = _scans_together(job, Task(index=0, params=params))
    all_count = (filtered or not job.request.where) and not (lists or has_target(job.request))

    streams = is_together and round.finalists == 1 and warm.goes_by_blocks(job, centres)

    @cache  # partitions are nearly equal, so there are few sizes
    def cost(rows: int) -> tuple[int, float]:
        seconds = round.finalists * cover_seconds(int(rows * share_counted), centres, dim)
        # A share's second copy is gone before it is scored, unless some of its rows do not count.
        freed = min(share_bytes(job, rows), cover_bytes(rows, centres, dim)) * all_count
        memory = _memory(job, rows, centres, others) + warm.extra_bytes(job, rows, centres) - freed
        return memory, seconds + rows * 3e-8 + 0.0002

    is_narrow = filtered and NARROW * share_counted < 1
    narrow = _memory(job, max(job.rows) // NARROW, centres, others) * is_narrow

    def scan_task(partition: int) -> Task:
        memory, seconds = cost(job.rows[partition])
        if partition == 0 and in_first:
            # The estimate's memory is free again before the share is scored.
            held = share_bytes(job, job.rows[0] * (2 - all_count) + 3 * estimates.sample_size(round.picks))
            memory, seconds = (
                max(memory, held + _memory(job, estimates.PROBES, centres, others)),
                seconds + trying,
            )
        return Task(
            index=partition,
            partition=partition,
            pulls=pulls,
            attachments=lists,
            params=params,
            memory=memory,
            seconds=seconds,
            filtered=filtered,
            streams=streams,
            narrow_memory=narrow,
            batch=min(centres, piece_rows(job)) * is_together,
        )

    last_task = Task(
        index=0,
        pulls=pulls,
        params=params,
        memory=_memory(job, sample, centres, others) + FAN_IN * 40 * centres * round.finalists,
        seconds=trying * (not in_first) + 0.02,
    )
    if job.request.min_gain:  # for `cut_short`
        last_task = avoid.on_demand(job, reports, spare_gain.racing(round.source(job), last_task, centres))
    stage = sweep.next_stage(job, reports, round.number, scan_task, last_task)
    if stage and stage.adds and is_together:
        stage = msgspec.structs.replace(stage, setup=round.finalists * cover_seconds(0, centres, dim))
    finalists = next((pull for pull in pulls if pull.name == "finalists"), None)
    if stage and _is_final(job, round):
        return msgspec.structs.replace(stage, final_picks=finalists)
    return stage


def _is_final(job: Job, round: Round) -> bool:
    """Whether `_finish` has no choice to make, and neither it nor `result_table` can refuse the job."""
    may_change = round.finalists > 1 or job.request.min_gain
    may_refuse = _tries_default(job, round) or eligible.must_exclude(job) or rescaling.is_extreme(job)
    may_score_nothing = job.request.weight or has_target(job.request)  # or else a pick serves itself
    return is_picking(job.request) and not (may_change or may_refuse or may_score_nothing)


def assign_stage(job: Job, round: int) -> Stage:
    centres = job.attachments["ids"] + job.attachments.get("given", 0)
    tasks = (
        Task(
            index=partition,
            partition=partition,
            pulls=(lookup.OUTPUT,),
            attachments=eligible.id_lists(job),
            memory=_memory(job, rows, centres),
            seconds=cover_seconds(rows, centres, job.schema.dim),
        )
        for partition, rows in enumerate(job.rows)
    )
    return Stage(name="assign", round=round, tasks=tuple(tasks))


def assign(job: Job, inputs: Inputs) -> Output:
    """Each eligible point of one share, with the given point or pick that is most similar to it."""
    assert inputs.share is not None
    points = eligible.points(inputs.share, eligible.counted(job, inputs))
    given, finalists = _subsets(inputs)
    centres = _after(given, finalists["ids"])
    result = group_objectives.cover(job.request, points, centres, None, inputs.threads)
    alone = result.nearest < 0
    columns = {
        ID: points[ID],
        "$representative": inputs.repeat(centres[ID], pa.array(result.nearest, mask=alone), points[ID]),
        "$similarity": pa.array(result.similarity, mask=alone),
    }
    return Output(pa.table(columns))


def _memory(job: Job, rows: int, centres: int, others: int = 0) -> int:
    """One finalist is scored at a time, and the `others`' picks are only held."""
    return share_bytes(job, 2 * (rows + centres) + others) + cover_bytes(rows, centres, job.schema.dim)


def _subsets(inputs: Inputs) -> tuple[pa.Table, Parts]:
    """The given points, perhaps none, and the finalists."""
    pulled = *inputs.pulls("finalists"), *inputs.pulls(lookup.OUTPUT.name)
    joined = (concatenate([unpack(table) for table in pull]) for pull in pulled)
    parts = {name: strata.in_order(part) for each in joined for name, part in each.items()}
    given = parts.pop("given", None)
    return next(iter(parts.values())).slice(0, 0) if given is None else given, parts


def _after(given: pa.Table, picks: pa.Table) -> pa.Table:
    return pa.concat_tables([given, picks]) if len(given) else picks


def _tries_default(job: Job, round: Round) -> bool:
    return is_picking(job.request) and parameter.is_default(job.request) and not round.is_second


def _samples_first_share(job: Job, round: Round) -> bool:
    return estimates.fits_one_share(job.request, round.picks, round.counted(job), len(job.rows))


def _scans_together(job: Job, task: Task) -> bool:
    """The other parts of a reply are drawn from each partition by itself."""
    round = msgspec.msgpack.decode(task.params, type=Round)
    return estimates.is_plain(job.request) and not (job.request.min_gain or _tries_default(job, round))


def _scan(job: Job, task: Task, inputs: Inputs) -> Parts:
    share, round = inputs.share, msgspec.msgpack.decode(task.params, type=Round)
    assert share is not None
    keep = eligible.counted(job, inputs)
    points, weights = eligible.points(share, keep), eligible.weights(job, share, keep)
    given, finalists = inputs.once("subsets", lambda: _subsets(inputs))
    finalists = {name: picks for name, picks in finalists.items() if name != least_gain.ENDS}
    owners = partition_of(points[HASH].to_numpy(), len(job.rows) if task.count > 1 else 1)
    rates = np.full(len(job.rows), estimates.sample_size(round.picks) / max(round.counted(job), 1))
    if in_first := _samples_first_share(job, round):
        rates[0], rates[1:] = rates[0] * len(job.rows) * (task.partition == 0), 0
    reply = estimates.sample_share(points, owners, weights, eligible.given(inputs)[keep], rates)
    reply["sample"] = inputs.filled(reply["sample"])
    if in_first:
        counts = round.picks, round.counted(job)
        reply |= estimates.tried_in_place(job.request, reply, given, *counts, inputs.threads)
    if not estimates.is_plain(job.request):
        candidates = eligible.allowed(job, inputs) & ~eligible.given(inputs)
        reply["random"] = estimates.random_picks(share, candidates, round.picks, round.candidates)
    reply["sums.$lists"] = pa.table({name: [eligible.listed(inputs, name).sum()] for name in ID_LISTS[1:]})
    columns = attribute_columns(job.request, job.schema)

    for place, (name, picks) in enumerate(finalists.items()):
        chosen = _after(given, picks)
        whole = warm.cover(job, task, inputs, points, chosen, weights)
        reply[f"sums.{name}"] = _sums(whole, len(given))
        reply[f"examples.{name}"] = examples.of_share(share, keep, whole, len(given), columns)
        if job.request.min_gain:
            reply[f"left.{name}"] = cut_short.of_share(job, inputs, points, weights, whole.closeness, picks)
        if job.request.min_gain and not round.thinned:
            reply[f"missed.{name}"] = least_gain.missed(job, points, weights, whole)
        if job.request.represent or job.request.represent_from:
            reply[f"sums.$copies.{name}"] = _copies(job, points, picks, whole, inputs.threads)
        if place == 0 and _tries_default(job, round):
            reply |= parameter.sample_share(job, task, inputs)
            covered = totals.column(sums_of(np.array([parameter.covered_points(job.request, whole)])))
            own = eligible.has_id(points, chosen[ID].drop_null()).sum()
            first_gain = totals.column(totals.of_all(whole.sums[:1]))
            reply["sums.$default"] = pa.table({"covered": covered, "own": [own], "first_gain": first_gain})
    for column in _grouped(job):
        reply[f"groups.{column}"] = groups.of_share(share[column], keep)
    if columns:
        ids = pa.concat_tables(finalists.values())[ID]
        reply["columns"] = lookup.rows_with_ids(share.select([ID, *columns]), ids)
        inputs.hold("columns", [reply["columns"]])
    return reply


def _copies(job: Job, target: pa.Table, picks: pa.Table, covered: Cover, threads: int) -> pa.Table:
    """1 for each pick that is a near copy of one of these rows of the target."""
    if objective_of(job.request).unit and not allotted_by(job.request):
        target = target.filter(covered.closeness >= NEAR_COPY)
    is_copy = has_neighbour(to_matrix(picks[VECTOR]), to_matrix(target[VECTOR]), NEAR_COPY, threads)
    return pa.table({"shares": is_copy.astype(np.int32)})


def _grouped(job: Job) -> list[str]:
    columns = dict.fromkeys(
        filter(None, (*attribute_columns(job.request, job.schema), allotted_by(job.request)))
    )
    return [column for column in columns if can_group(job.schema.attributes[column])]


def _sums(result: Cover, given: int) -> pa.Table:
    """One row for all the given points together, then a row for each pick."""
    slots = np.maximum(result.nearest - given + 1, 0)
    sums = np.concatenate([totals.of_all(result.sums[:given]), result.sums[given:]])
    return pa.table({"gain": totals.column(sums), "represents": np.bincount(slots, minlength=len(sums))})


def _finish(job: Job, task: Task, inputs: Inputs, replies: Parts) -> Output:
    request, round = job.request, msgspec.msgpack.decode(task.params, type=Round)
    given, finalists = _subsets(inputs)
    ends = finalists.pop(least_gain.ENDS, None)
    drawn = estimates.Sample.of(replies)
    if is_picking(job.request):
        rescaling.check_range(job, drawn.vectors)
    unthinned = finalists.pop(least_gain.UNTHINNED, next(iter(finalists.values())))
    if _tries_default(job, round):
        tried = replies["sums.$default"]
        covered, first_gain = (totals.values(tried[name]).item() for name in ("covered", "first_gain"))
        parameter.check_default(
            request,
            replies,
            inputs,
            points=drawn.points,
            chosen=drawn.points - drawn.candidates + len(unthinned),
            own=tried["own"][0].as_py(),
            covered=covered,
            first_share=first_gain / (drawn.given_weight + drawn.open_weight or 1),
        )

    gains = {name: totals.values(replies[f"sums.{name}"]["gain"]) for name in finalists}
    values = {name: math.fsum(each.tolist()) for name, each in gains.items()}
    winner = relisting.winner({name: each[1:] for name, each in gains.items()}, request.min_gain or 0)
    picks, sums = finalists[winner], replies[f"sums.{winner}"]
    value, given_value = values[winner], float(gains[winner][0])
    weight = drawn.given_weight + drawn.open_weight
    if not round.thinned and not (enough := gains[winner][1:] >= (request.min_gain or 0)).all():
        stay = picks.append_column(least_gain.GAIN, [gains[winner][1:]]).filter(enough)
        stay = least_gain.refilled(job, stay, replies[f"missed.{winner}"], inputs.threads)
        left = least_gain.left_of(weight, math.fsum([given_value, *stay[least_gain.GAIN].to_pylist()]))
        ends = least_gain.end(job, picks, enough | (len(stay) == request.k), given_value, left)
        again = msgspec.structs.replace(
            round, finalists=1, number=round.number + 1, thinned=True, is_second=True
        )
        return Output(pack({winner: stay, least_gain.ENDS: ends}), msgspec.msgpack.encode(_Verdict(again)))

    added = least_gain.reported(job, gains[winner][1:])
    table = pa.table([picks[ID], added, sums["represents"][1:]], names=list(RESULT_COLUMNS))
    for column in request.columns:
        source = (
            replies["columns"] if column in job.schema.attributes else picks.rename_columns({VECTOR: column})
        )
        table = table.append_column(column, source[column].take(lookup.positions(picks[ID], source)))

    (matched,) = replies["sums.$lists"].to_pylist()
    eligible.check_exclude_matched(job, excluded := matched.pop("exclude"), picks[ID])
    given_vectors, pick_vectors = to_matrix(given[VECTOR]), to_matrix(picks[VECTOR])
    share = estimates.certified_share(request, drawn, value, given_vectors, pick_vectors, inputs.threads)
    random_value = estimates.random_value(
        request, drawn, replies, given, given_value, len(picks), inputs.threads
    )
    if is_picking(job.request) and len(picks) == round.candidates:  # there is no other subset
        random_value, share = value, 1.0
    labels = {c: table[c] if c in request.columns else picks[strata.GROUP] for c in _grouped(job)}
    shown = replies[f"examples.{winner}"]
    copies = replies.get(f"sums.$copies.{winner}")
    is_cut: bool | None = False
    if request.min_gain:
        left = least_gain.left_of(weight, value)
        ends = least_gain.end(job, picks, np.ones(1, bool), given_value, left) if ends is None else ends
        rest = _after(given, picks), ends, left, bool(round.passed_over)
        is_cut = cut_short.is_cut(round.source(job), inputs, replies[f"left.{winner}"], *rest)
    summary = Summary(
        points=drawn.points,
        excluded=excluded,
        given_points=len(given) - given[ID].null_count,
        outside=guests.cited(job),
        matched={name: rows for name, rows in matched.items() if name in job.attachments},
        groups_left_out=round.left_out,
        crowded=parameter.is_crowded(request, pick_vectors, examples.worst_closeness(shown)),
        cut_short=bool(is_cut),
        cut_unchecked=is_cut is None,
        near_copies=None if copies is None else int(np.count_nonzero(copies["shares"])),
        value=value,
        given_value=given_value,
        rounds=round.number,
        certified_share=share,
        random_value_estimate=min(random_value, value / share) if share else random_value,
        finalist=winner,
        map=draw_map(drawn.vectors, pick_vectors, on_sphere=objective_of(request).unit),
        examples=examples.choose(shown, _after(given, picks)[ID]),
        groups={
            column: found
            for column, of_picks in labels.items()
            if (found := groups.listed(replies[f"groups.{column}"], as_list(of_picks))) is not None
        },
    )
    return Output(table.combine_chunks(), msgspec.msgpack.encode(summary))


_REDUCERS: dict[str, Reducer] = {
    "sums.": totals.added,
    "examples.": lambda tables: examples.thinned(pa.concat_tables(tables)),
    "groups.": lambda tables: groups.merged(pa.concat_tables(tables)),
}
SWEEP = Sweep("score", _scan, _finish, reducers=_REDUCERS, together=_scans_together)
AGAIN = replace(SWEEP, name="rescore")
