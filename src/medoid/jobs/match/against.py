"""The rows to match against: attachments with IDs and vectors, which every machine holds once.

The "vectors" job cuts a snapshot into such pieces.
"""

import pyarrow as pa

from medoid.errors import BadRequest, TooLarge
from medoid.jobs.kind import Kind
from medoid.jobs.regions.sampling import on_shares
from medoid.jobs.tasks import Inputs, Job, Output, Reports, Stage, Task
from medoid.rows.checks import check_rows, infer_schema
from medoid.rows.schema import ARROW_TYPES, ID, VECTOR, Schema

AGAINST = "against-"
"""Starts the name of each piece. A cluster takes the rows in `Job.attachments` from its size."""
MAX_BYTES = 8 << 30
MAX_PIECES = 1_024


def piece_name(index: int) -> str:
    return f"{AGAINST}{index:05}"


def row_bytes(schema: Schema) -> int:
    return schema.dim * ARROW_TYPES[schema.vector_type].byte_width


def check_size(size: int) -> None:
    if size > MAX_BYTES:
        raise TooLarge(
            f"the rows to match against may take {MAX_BYTES >> 30} GiB, since every machine holds them"
        )


def check_shape(rows: int, dim: int, schema: Schema) -> None:
    if not rows:
        raise BadRequest("there are no rows to match against")
    if dim != schema.dim:
        raise BadRequest(f"the vectors to match against have {dim} numbers, but the rows' have {schema.dim}")


def checked(batch: pa.Table, schema: Schema) -> pa.Table:
    """Their IDs and vectors, in types of their own: nothing is rounded to suit the rows of `schema`."""
    check_shape(len(batch), schema.dim, schema)
    own = infer_schema(batch := batch.select([ID, VECTOR]))
    check_shape(len(batch), own.dim, schema)
    return check_rows(batch, own)


def joined(pieces: list[pa.Table]) -> pa.Table:
    if any(piece.schema != pieces[0].schema for piece in pieces):
        raise BadRequest("the pieces to match against differ in the types of their IDs or vectors")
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
