"""A finished job as users see it, in process or on a cluster.

A *result table* is the whole result in one Arrow table: the picks are its rows, and the rest of the Result is
JSON in its schema's metadata.
"""

import hashlib
from collections.abc import Mapping, Sequence
from typing import TypeVar

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from medoid.api.jobs import RESULT_KEY, Result, StageTrace
from medoid.jobs.request import with_default_parameter
from medoid.jobs.summary import RESULT_COLUMNS, Examples, MapPoints, Summary
from medoid.jobs.tasks import Job
from medoid.rows.attributes import as_list

R = TypeVar("R", bound=Result)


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
    result = Result(
        job=job_id,
        collection=collection,
        snapshot=snapshot,
        snapshot_digest=snapshot_digest,
        algorithm=algorithm,
        partitions=len(job.rows),
        request=with_default_parameter(job.request),
        lists=dict(lists),
        seed=job.request.seed,
        k=job.request.k or picks.num_rows,
        seconds=seconds,
        trace=list(trace),
        **msgspec.structs.asdict(summary),
    )
    return with_public_names(picks).replace_schema_metadata({RESULT_KEY: msgspec.json.encode(result)})


def reissued(
    table: pa.Table, *, job: str, snapshot: str, seconds: float, trace: Sequence[StageTrace]
) -> pa.Table:
    """A stored result table as the answer to a later job."""
    stored = msgspec.json.decode(table.schema.metadata[RESULT_KEY], type=Result)
    result = msgspec.structs.replace(stored, job=job, snapshot=snapshot, seconds=seconds, trace=list(trace))
    return table.replace_schema_metadata({RESULT_KEY: msgspec.json.encode(result)})


def picks_alone(table: pa.Table) -> pa.Table:
    """A result table that says nothing of any row but its picks, for when a purge retires its snapshot."""
    stored = msgspec.json.decode(table.schema.metadata[RESULT_KEY], type=Result)
    result = msgspec.structs.replace(
        stored, repeatable=False, map=MapPoints(), examples=Examples(), groups={}
    )
    copy = table.take(pa.array(range(table.num_rows), pa.int64()))  # a slice is padded with other rows' bytes
    return copy.replace_schema_metadata({RESULT_KEY: msgspec.json.encode(result)})


def read_result(table: pa.Table, kind: type[R]) -> R:
    """The Result in a result table, with its lists filled in."""
    result = msgspec.json.decode(table.schema.metadata[RESULT_KEY], type=kind)
    own = len(RESULT_COLUMNS)
    result.ids, result.gains, result.represents = (as_list(column) for column in table.columns[:own])
    result.columns = {name: as_list(table[name]) for name in table.column_names[own:]}
    return result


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
    distinct = pc.unique(ids).sort()
    digest = hashlib.sha256(msgspec.json.encode(as_list(distinct))).hexdigest()
    return f"{len(distinct)} IDs, sha256 {digest[:32]}"


def list_size(digest: str) -> int:
    return int(digest.split()[0])


def json_lines(rows: pa.Table | pa.RecordBatch) -> bytes:
    """One JSON object for each row."""
    fields = {f"f{index}": name for index, name in enumerate(rows.column_names)}
    columns = map(as_list, rows.columns)
    if all(name.isidentifier() for name in fields.values()):  # structs are faster, but take only plain names
        row = msgspec.defstruct("Row", list(fields), rename=fields, gc=False)
        return msgspec.json.Encoder().encode_lines(map(row, *columns))
    objects = (dict(zip(fields.values(), values, strict=True)) for values in zip(*columns, strict=True))
    return msgspec.json.Encoder().encode_lines(objects)
