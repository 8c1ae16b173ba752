"""The rows to match against: attachments with IDs and vectors, which every machine holds once.

The "vectors" job cuts a snapshot into such pieces.
"""

import pyarrow as pa

from medoid.errors import BadRequest, TooLarge
from medoid.jobs.kind import Kind
from medoid.jobs.regions.sampling import on_shares
from medoid.jobs.tasks import Inputs, Job, Output, Reports, Stage, Task
from medoid.rows.schema import ID, VECTOR, Schema

AGAINST = "against-"
"""Starts the name of each piece. For these, `Job.attachments` has bytes and not rows."""
MAX_BYTES = 8 << 30
MAX_PIECES = 1_024


def piece_name(index: int) -> str:
    return f"{AGAINST}{index:05}"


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


def _next_stage(job: Job, reports: Reports) -> Stage | None:
    return None if reports else on_shares(job, "against", 0, Task(index=0), 3, 1e-9 * job.schema.dim)


def _run_task(job: Job, stage: str, task: Task, inputs: Inputs) -> Output:
    share: pa.Table = inputs.share
    return Output(share.select([ID, VECTOR]))


KIND = Kind(_next_stage, _run_task)
