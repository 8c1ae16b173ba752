"""The rows to match against, or of an outside set: attachments with IDs and vectors, held once a machine.

The "vectors" job cuts a snapshot into such pieces.
"""

import pyarrow as pa

from medoid.errors import BadRequest, TooLarge
from medoid.jobs.kind import Kind
from medoid.jobs.regions.sampling import on_shares
from medoid.jobs.request import spelled_option
from medoid.jobs.tasks import Inputs, Job, Output, Reports, Stage, Task
from medoid.rows.checks import check_rows, infer_schema
from medoid.rows.schema import ARROW_TYPES, ID, VECTOR, Schema

AGAINST = "against-"
"""Starts the name of each piece. A cluster takes the rows in `Job.attachments` from its size."""
MAX_BYTES = 8 << 30
MAX_PIECES = 1_024


def start_of(role: str) -> str:
    """A role is the option that the rows came by: "against", or that of an outside set."""
    return AGAINST if role == "against" else f"{AGAINST}{role}-"


def piece_name(index: int, role: str = "against") -> str:
    return f"{start_of(role)}{index:05}"


def purpose(role: str) -> str:
    """For messages."""
    return "to match against" if role == "against" else f"of {spelled_option(role)}"


def row_bytes(schema: Schema) -> int:
    return schema.dim * ARROW_TYPES[schema.vector_type].byte_width


def check_size(size: int, role: str = "against") -> None:
    if size > MAX_BYTES:
        raise TooLarge(
            f"the rows {purpose(role)} may take {MAX_BYTES >> 30} GiB, since every machine holds them"
        )


def check_shape(rows: int, dim: int, schema: Schema, role: str) -> None:
    if not rows:
        raise BadRequest(f"there are no rows {purpose(role)}")
    if dim != schema.dim:
        raise BadRequest(f"the vectors {purpose(role)} have {dim} numbers, but the rows' have {schema.dim}")


def checked(batch: pa.Table, schema: Schema, role: str = "against") -> pa.Table:
    """Their IDs and vectors, in types of their own: nothing is rounded to suit the rows of `schema`."""
    check_shape(len(batch), schema.dim, schema, role)
    own = infer_schema(batch := batch.select([ID, VECTOR]))
    check_shape(len(batch), own.dim, schema, role)
    return check_rows(batch, own)


def joined(pieces: list[pa.Table], role: str = "against") -> pa.Table:
    if any(piece.schema != pieces[0].schema for piece in pieces):
        raise BadRequest(f"the pieces {purpose(role)} differ in the types of their IDs or vectors")
    return pa.concat_tables(pieces)


def _next_stage(job: Job, reports: Reports) -> Stage | None:
    return (
        None
        if reports
        else on_shares(job, "against", 0, Task(index=0), 3, 1e-9 * job.schema.dim, joins=False)
    )


def _run_task(job: Job, stage: str, task: Task, inputs: Inputs) -> Output:
    share: pa.Table = inputs.share
    return Output(share.select([ID, VECTOR]))


KIND = Kind(_next_stage, _run_task)
