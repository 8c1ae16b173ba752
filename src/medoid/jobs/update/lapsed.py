"""The "lapsed" job: the IDs of an annotation's entries that no longer hold.

On the annotation, it finds those whose rows were deleted or replaced. On the parent, it finds those whose
rows have stopped passing the filter, as another annotation has changed.
"""

import itertools

import msgspec
import numpy as np

from medoid.errors import TooLarge
from medoid.jobs.kind import Kind
from medoid.jobs.regions.sampling import on_shares
from medoid.jobs.request import columns_read
from medoid.jobs.shares import eligible
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task, text_bytes
from medoid.jobs.update import columns
from medoid.rows.annotating import UNCHANGED
from medoid.rows.schema import ID

GONE = "gone"
"""The attachment with those IDs, by which a dedup finds the rows that have lost their representative."""
MOST_GONE_BYTES = 256 << 20
_JOINED_BYTES = 4 << 20


def check_gone(size: int) -> None:
    if size > MOST_GONE_BYTES:
        raise TooLarge(
            f"the IDs of the rows that have been deleted or replaced take over {MOST_GONE_BYTES >> 20} MiB, "
            "and every machine would hold them. Run a whole job with --save-as"
        )


def _next_stage(job: Job, reports: Reports) -> Stage | None:
    if "lapsed" not in reports:
        return on_shares(job, "lapsed", 0, Task(index=0), 3, 1e-7)
    if "lapsed.end" in reports:
        return None
    # The coordinator fetches the outputs one by one, so small ones are joined.
    sizes = np.array(list(map(msgspec.msgpack.decode, reports["lapsed"])))
    before = np.append(0, sizes.cumsum())
    bounds = [*np.flatnonzero(np.diff(before[:-1] // _JOINED_BYTES, prepend=-1)).tolist(), len(sizes)]
    tasks = (
        Task(
            index=index,
            pulls=(Pull("lapsed", (first, stop), (0, 1), name="ids"),),
            memory=4 * int(before[stop] - before[first]) + 2**24,
        )
        for index, (first, stop) in enumerate(itertools.pairwise(bounds))
    )
    return Stage(name="lapsed.end", round=0, tasks=tuple(tasks))


def _run_task(job: Job, stage: str, task: Task, inputs: Inputs) -> Output:
    if (share := inputs.share) is None:
        return Output(inputs.joined("ids").combine_chunks())
    if job.schema.dim:
        marks = share[columns.HAS_ENTRY].is_valid().to_numpy() & ~eligible.counted(job, inputs)
    else:
        marks = share[UNCHANGED].is_null().to_numpy()
    ids = share.select([ID]).take(np.flatnonzero(marks))
    size = 8 * len(ids) + text_bytes(ids[ID])
    return Output(ids, msgspec.msgpack.encode(size), np.array([0, len(ids)]))


KIND = Kind(_next_stage, _run_task, attributes=lambda job: columns_read(job.request) | columns.in_schema(job))
