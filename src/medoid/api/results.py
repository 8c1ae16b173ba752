"""A finished job as users see it, in process or on a cluster.

A *result table* is the whole result in one Arrow table: the picks are its rows, and the rest of the Result is
JSON in its schema's metadata.
"""

import hashlib
import math
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, TypeVar

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import UNSET
from msgspec.structs import replace

from medoid.api.jobs import PURGED, RESULT_KEY, UNREPEATABLE, Result, StageTrace
from medoid.errors import BadRequest, Error
from medoid.jobs.request import (
    AUTO,
    MAX_K,
    PARAMETERS,
    Numbers,
    allotted_by,
    filters,
    has_target,
    is_picking,
    with_default_parameter,
    with_numbers,
)
from medoid.jobs.score.summary import RESULT_COLUMNS, Examples, MapPoints, Summary
from medoid.jobs.tasks import Job, Output
from medoid.rows.attributes import Column, as_list
from medoid.rows.filters import columns_in
from medoid.rows.origins import labelled
from medoid.rows.schema import Schema, to_matrix

R = TypeVar("R", bound=Result)
Sliced = TypeVar("Sliced", pa.Table, pa.Array, pa.ChunkedArray)

_NUMBERS_KEY = b"medoid.numbers"
_SLICE_BYTES = 128 << 10
_TELLS_CUTS_FROM = 5  # the algorithm. Of an earlier one's result, only the length can tell


def result_table(
    job: Job,
    picks: pa.Table,
    summary: Summary,
    *,
    job_id: str,
    collection: str,
    snapshot: str,
    snapshot_digest: str,
    algorithm: int,
    lists: Mapping[str, str],
    seconds: float,
    trace: Sequence[StageTrace],
) -> pa.Table:
    """From the table and the report of a job's last task. `lists` holds each list's `list_digest`."""
    if is_picking(job.request) and len(picks) and not summary.value:
        raise BadRequest(
            "the picks score 0, so they would be arbitrary: the rows that count have no weight, or no "
            "candidate was found near enough to one of them, in its own group if there are groups"
        )
    filtered = sorted({name for each in filters(job.request) for name in columns_in(each)})
    result = Result(
        job=job_id,
        collection=collection,
        snapshot=snapshot,
        snapshot_digest=snapshot_digest,
        algorithm=algorithm,
        partitions=len(job.rows),
        request=with_default_parameter(job.request),
        lists=dict(lists),
        origins={name: origin for name in filtered if (origin := job.schema.origin(name))},
        seed=job.request.seed,
        refreshed=job.request.refresh or None,
        k=job.request.k or picks.num_rows,
        seconds=seconds,
        trace=list(trace),
        **msgspec.structs.asdict(summary),
    )
    return _as_shown(picks, job.schema).replace_schema_metadata(_metadata(result))


def _as_shown(picks: pa.Table, schema: Schema) -> pa.Table:
    """The columns say what they were written as, so that filters read a file of the picks alike."""
    origins = {name: origin for name in picks.column_names if (origin := schema.origin(name))}
    picks = labelled(picks, origins)
    return with_public_names(picks)


def _metadata(result: Result) -> dict[bytes, bytes]:
    """Release 0.4.0 refuses a request with `group_parameters`, and reads results during an upgrade.

    So they are stored apart, and it sees `auto`, which no one mistakes for the number of every group.
    """
    request = result.request
    if not request.group_parameters:
        return {RESULT_KEY: msgspec.json.encode(result)}
    name = PARAMETERS[request.objective]
    bare = replace(result, request=replace(request, **{name: AUTO}, group_parameters=UNSET))
    numbers = getattr(request, name), request.group_parameters
    return {RESULT_KEY: msgspec.json.encode(bare), _NUMBERS_KEY: msgspec.json.encode(numbers)}


def _decoded(table: pa.Table, kind: type[R]) -> R:
    result = msgspec.json.decode(table.schema.metadata[RESULT_KEY], type=kind)
    if numbers := table.schema.metadata.get(_NUMBERS_KEY):
        result.request = with_numbers(result.request, *msgspec.json.decode(numbers, type=Numbers))
    return result


def outline_of(table: pa.Table) -> Result:
    """The Result in a result table, without its lists."""
    return _decoded(table, Result)


def reissued(table: pa.Table, **fields: Any) -> pa.Table:
    """A result table as the answer to a later job."""
    return table.replace_schema_metadata(_metadata(replace(outline_of(table), **fields)))


def picks_alone(table: pa.Table) -> pa.Table:
    """A result table that says nothing of any row but its picks, for when a purge retires its snapshot."""
    copy = table.take(pa.array(range(table.num_rows), pa.int64()))  # a slice is padded with other rows' bytes
    copy = copy.replace_schema_metadata({RESULT_KEY: table.schema.metadata[RESULT_KEY]})  # no groups' names
    return reissued(copy, repeatable=False, map=MapPoints(), examples=Examples(), groups={})


def rescored(table: pa.Table, scored: Output, schema: Schema) -> pa.Table:
    """A result table with the columns of a job that has scored its picks, and their groups and examples."""
    summary, own = msgspec.msgpack.decode(scored.report, type=Summary), len(RESULT_COLUMNS)
    if not scored.table.column(0).equals(table.column(0)):
        raise Error("the rows that were scored are not the result's picks, so their columns are not given")
    columns, named = scored.table.column_names[own:], _as_shown(scored.table, schema)
    fields = pa.schema([*table.schema][:own] + [*named.schema][own:], table.schema.metadata)
    return reissued(
        pa.Table.from_arrays(table.columns[:own] + named.columns[own:], schema=fields),
        request=replace(outline_of(table).request, columns=tuple(columns)),
        groups=summary.groups,
        examples=summary.examples,
    )


def to_json(value: object) -> bytes:
    """Of a Result, or of some of its fields."""
    return msgspec.json.encode(value, enc_hook=lambda vectors: vectors.tolist())


def read_result(table: pa.Table, kind: type[R]) -> R:
    """The Result in a result table, with its lists filled in."""
    result = _decoded(table, kind)
    own = len(RESULT_COLUMNS)
    result.ids, result.gains, result.represents = (as_list(column) for column in table.columns[:own])
    result.columns = {name: _values(table[name]) for name in table.column_names[own:]}
    if result.algorithm < _TELLS_CUTS_FROM and result.request.min_gain:
        result.cut_short = len(result.ids) == result.request.k
    result.warnings = list(_warnings(result))
    return result


def _warnings(result: Result) -> Iterator[str]:
    request, picks = result.request, len(result.ids)
    if not result.repeatable:
        yield PURGED if result.map == MapPoints() else UNREPEATABLE  # only a purge takes the map
    for option, rows in result.matched.items():
        if rows < (listed := list_size(result.lists[option])):
            yield f"--{option.replace('_', '-')} matched only {rows:,} of its {listed:,} IDs"
    if not request.k:
        return
    if result.ran_cold:
        yield f"the refresh ran cold, and kept {result.unchanged:,} of the picks: {result.ran_cold}"
    if result.cut_short:
        yield _cut_short(result)
    if result.cut_unchecked:
        yield (
            f"the last of the picks that k = {request.k:,} allows still gains enough, and the job is too "
            "large to tell whether another row would. A larger k shows that"
        )
    if result.groups_left_out:
        yield (
            f"{result.groups_left_out:,} of the groups of {allotted_by(request)!r} got no pick: "
            "k is too small for them, or they have no candidate, or no row that counts"
        )
    if (request.avoid or request.avoid_from) and picks < request.k and not request.min_gain:
        yield f"only {picks:,} rows could be picked that are not near a row to avoid"
    chosen, name = picks + result.given_points, PARAMETERS.get(request.objective)
    if idle := result.gains.count(0):
        yield (
            f"{idle:,} of the {picks:,} picks gain nothing, so other rows would do as well: the picks before "
            "them and any given points already cover what they can reach. --min-gain leaves such picks out"
        )
    elif (
        name
        and not (request.weight or has_target(request))
        and result.value < 1.1 * chosen < result.points / 2
    ):
        yield f"each pick covers little but itself, so other rows would do as well; try --{name} auto"
    if result.crowded and all(result.gains):
        yield (
            "most picks are near copies of another pick, while other rows have none near them. To give each "
            "pile of copies one pick, use --objective coverage --threshold auto"
        )


def _cut_short(result: Result) -> str:
    request, column = result.request, allotted_by(result.request)
    ended = f"the list for some groups of {column!r}" if column else "the list"
    left = f"rows that would gain {request.min_gain:g} or more may be missing from it"
    if request.objective == "coverage" and not request.weight:
        uncovered = result.points - round(result.value)
        left += f", and {uncovered:,} of the {result.points:,} points have no pick near them"
    advice = "Raise k" if request.k < MAX_K else "k is at its limit: run it again with these picks as --given"
    return f"k = {request.k:,} ended {ended} before --min-gain did: {left}. {advice}"


def with_public_names(table: pa.Table) -> pa.Table:
    """The table with "$id" named "id", and so on. An attribute in the way gets "_" after its name."""
    own = {name[1:] for name in table.column_names if name.startswith("$")}
    taken = own | set(table.column_names)
    names = []
    for name in table.column_names:
        if name in own:
            while name in taken:
                name += "_"
            taken.add(name)
        names.append(name.removeprefix("$"))
    return table.rename_columns(names)


def list_digest(ids: pa.Array | pa.ChunkedArray) -> str:
    """The size and digest of a set of IDs: enough to check, later, that a file holds the same set."""
    distinct = pa.chunked_array(ids if isinstance(ids, pa.ChunkedArray) else [ids]).sort().combine_chunks()
    if len(distinct):  # a hash table would take several times the room
        is_new = pc.not_equal(distinct[1:], distinct[:-1]).to_numpy(zero_copy_only=False)
        distinct = distinct if is_new.all() else distinct.filter(np.append(True, is_new))
    return f"{len(distinct)} IDs, sha256 {json_digest(distinct)[:32]}"


def json_digest(ids: Column) -> str:
    digest = hashlib.sha256()
    for piece in _json_list(ids):
        digest.update(piece)
    return digest.hexdigest()


def as_json(ids: list[int | str] | Column) -> bytes:
    return msgspec.json.encode(ids) if isinstance(ids, list) else b"".join(_json_list(ids))


def slices(rows: Sliced) -> Iterator[Sliced]:
    """Small enough that turning one into Python's objects, which holds the GIL, takes milliseconds."""
    step = max(len(rows) * _SLICE_BYTES // max(rows.nbytes, 1), 1)
    return (rows[start : start + step] for start in range(0, len(rows), step))


def _json_list(column: Column) -> Iterator[bytes]:
    yield b"["
    for number, piece in enumerate(slices(column)):
        yield b"," * bool(number) + to_json(json_values(piece))[1:-1]
    yield b"]"


def json_pieces(table: pa.Table) -> Iterator[bytes]:
    """A result table's Result as JSON, a little at a time."""
    own = table.column_names[: len(RESULT_COLUMNS)]
    yield to_json(read_result(table.select(own), Result)).removesuffix(b"}}")  # `columns` is last, and empty
    for number, name in enumerate(table.column_names[len(own) :]):
        yield b"," * bool(number) + msgspec.json.encode(name) + b":"
        yield from _json_list(table[name])
    yield b"}}"


def _values(column: Column) -> Any:
    return (to_matrix if pa.types.is_nested(column.type) else as_list)(column)


def json_values(column: Column) -> Any:
    """JSON has no number for an infinity, and null would say that it is missing."""
    values = _values(column)
    if pa.types.is_floating(column.type) and pc.any(pc.is_inf(column)).as_py():
        return [str(value) if value in (math.inf, -math.inf) else value for value in values]
    return values


def list_size(digest: str) -> int:
    return int(digest.split()[0])


def json_lines(rows: pa.Table | pa.RecordBatch) -> bytes:
    """One JSON object for each row."""
    fields = {f"f{index}": name for index, name in enumerate(rows.column_names)}
    columns = (as_list(each) if pa.types.is_nested(each.type) else json_values(each) for each in rows.columns)
    if all(name.isidentifier() for name in fields.values()):  # structs are faster, but take only plain names
        row = msgspec.defstruct("Row", list(fields), rename=fields, gc=False)
        return msgspec.json.Encoder().encode_lines(map(row, *columns))
    objects = (dict(zip(fields.values(), values, strict=True)) for values in zip(*columns, strict=True))
    return msgspec.json.Encoder().encode_lines(objects)
