"""Runs a job as if the outside rows were in its snapshot, so that every route treats them like its own.

The plan and the tasks see a *host* job, whose partitions are larger by their *guests*: the rows to represent
and the given ones. If the snapshot's type would round those, its own vectors are widened instead. The rows
to avoid are no guests, since `avoid` sends them whole to every leaf.
"""

from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import cache, lru_cache

import msgspec
import numpy as np
import pyarrow as pa
from msgspec import structs

from medoid.jobs.match.against import AGAINST
from medoid.jobs.outside import sets
from medoid.jobs.request import NO_ROW
from medoid.jobs.shares import guests
from medoid.jobs.shares.guests import NAME, Found
from medoid.jobs.sweep import share_bytes
from medoid.jobs.tasks import NARROW, Inputs, Job, Output, Reports, Stage, Task
from medoid.rows.placement import Span, partition_offsets
from medoid.rows.schema import ARROW_TYPES, HASH, ID, VECTOR, from_matrix, to_matrix

_GUESTS = {"represent_from": guests.TARGET, "given_from": guests.GIVEN}

_Order = tuple[dict[str, Found], bytes]
"""The sets, and the host's own `params`."""


def host(job: Job, found: Mapping[str, Found]) -> Job:
    rows, schema = np.array(job.rows), job.schema
    for role in _GUESTS.keys() & found.keys():
        rows += _dealt(found[role].rows, role, len(rows))
        schema = structs.replace(schema, vector_type="float32") if found[role].is_wide else schema
    lists = {name: length for name, length in job.attachments.items() if not name.startswith(AGAINST)}
    if given := found.get("given_from"):
        lists["given"] = lists.get("given", 0) + given.rows
    request = job.request
    if request.avoid_from and not request.avoid:
        request = structs.replace(request, avoid=NO_ROW)
    options = job.options | {NAME: found}
    return structs.replace(
        job, request=request, schema=schema, rows=tuple(rows.tolist()), attachments=lists, options=options
    )


@lru_cache(16)
def _dealt(rows: int, role: str, partitions: int) -> np.ndarray:
    return np.diff(partition_offsets(sets.hashes(rows, role), partitions))


def next_stage(usual: Callable[[Job, Reports], Stage | None], job: Job, reports: Reports) -> Stage | None:
    if not (roles := sets.roles(job)):
        return usual(job, reports)
    if NAME not in reports:
        return sets.stage(job)
    decoded = (msgspec.msgpack.decode(report, type=Found) for report in reports[NAME])
    found = dict(zip(roles, decoded, strict=True))
    whole = host(job, found)
    if not (stage := usual(whole, {name: each for name, each in reports.items() if name != NAME})):
        return None
    pulls = tuple(each.pull.named(role) for role, each in found.items() if role in _GUESTS)
    order = cache(lambda params: msgspec.msgpack.encode((found, params)))
    # A share is copied to take in its guests, who pass any filter.
    copy = share_bytes(whole, max(whole.rows)) * bool(pulls)
    of_guests = share_bytes(whole, max(np.subtract(whole.rows, job.rows).tolist()))

    def supplied(task: Task) -> Task:
        lists = tuple(name for name in task.attachments if name != "given" or name in job.attachments)
        task = structs.replace(task, attachments=lists, params=order(task.params))
        if task.partition is None and not task.borrows:
            return task
        narrow = task.narrow_memory and task.narrow_memory + copy // NARROW + 4 * of_guests
        return structs.replace(
            task, pulls=(*task.pulls, *pulls), memory=task.memory + copy, narrow_memory=narrow
        )

    return structs.replace(stage, tasks=tuple(map(supplied, stage.tasks)))


def run_task(
    usual: Callable[[Job, str, Task, Inputs], Output], job: Job, stage_name: str, task: Task, inputs: Inputs
) -> Output:
    if stage_name == NAME:
        return sets.run_task(job, task, inputs)
    if not (task.params and sets.roles(job)):  # a task that the cluster has added only adds up replies
        return usual(job, stage_name, task, inputs)
    found, params = msgspec.msgpack.decode(task.params, type=_Order)
    whole, read = inputs.once(NAME, lambda: host(job, found)), inputs.shares
    tables = {role: inputs.table(role) for role in _GUESTS if role in inputs.pulled}

    def of(partition: int, count: int = 1) -> dict[str, pa.Table]:
        span = Span(partition, partition + count, len(job.rows))
        return {role: span.cut(table) for role, table in tables.items()}

    own = {} if task.partition is None else of(task.partition, task.count)
    if tables and inputs.share is not None:
        inputs = replace(inputs, share=_with_guests(whole, inputs.filled(inputs.share), own))
    if tables and read:
        inputs = replace(inputs, shares=lambda each: _with_guests(whole, read(each), of(each)))
    if "given_from" in found and "given" not in job.attachments:
        none = pa.table({ID: pa.array([], ARROW_TYPES[job.schema.id_type])})
        inputs = replace(inputs, attachments={**inputs.attachments, "given": none})
    output = usual(whole, stage_name, structs.replace(task, params=params), inputs)
    if stage_name == "assign" and (target := own.get("represent_from")) is not None:
        return replace(output, table=output.table.set_column(0, ID, target[ID]))
    if stage_name.endswith("score.end") and whole.schema != job.schema:
        return replace(output, table=_as_stored(job, output.table))
    return output


def _with_guests(job: Job, share: pa.Table, own: Mapping[str, pa.Table]) -> pa.Table:
    """In the order of the hashes, like any share."""
    tables = [share, *own.values()]
    hashes = np.concatenate([table[HASH].to_numpy() for table in tables])
    roles = np.repeat(np.array([guests.OWN, *map(_GUESTS.get, own)], np.uint8), list(map(len, tables)))
    order = np.argsort(hashes, kind="stable")
    roles, vectors = roles[order], np.empty((len(order), job.schema.dim), job.schema.vector_type)
    for role, table in zip((guests.OWN, *map(_GUESTS.get, own)), tables, strict=True):
        if len(table):
            vectors[roles == role] = to_matrix(table[VECTOR])
    others = share.drop_columns([HASH, VECTOR]).take(pa.array(order, mask=roles != guests.OWN))
    return (
        others.add_column(1, HASH, [hashes[order]])
        .add_column(2, VECTOR, from_matrix(vectors))
        .append_column(guests.ROLE, [roles])
    )


def _as_stored(job: Job, picks: pa.Table) -> pa.Table:
    for place, field in enumerate(picks.schema):
        if field.name in job.request.columns and field.name not in job.schema.attributes:
            vectors = to_matrix(picks[place]).astype(job.schema.vector_type)
            picks = picks.set_column(place, field.name, from_matrix(vectors))
    return picks
