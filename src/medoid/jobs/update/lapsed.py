"""The "lapsed" job: the IDs of an annotation's entries that no longer hold.

On the annotation, it finds those whose rows were deleted or replaced. On the parent, a `Rule` finds
those whose rows have stopped passing the filter or have another rank.

With the option GONE it also gives, in outputs with that column, the representatives that are kept no longer.
They are sought among those that entries name, since a user may have deleted or edited their own entries.

With COUNTS its outputs only report how many of the rows that pass its own filter an update would change.
"""

import itertools

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import TooLarge
from medoid.jobs.kind import Kind
from medoid.jobs.regions import numbering
from medoid.jobs.regions.sampling import on_shares
from medoid.jobs.regions.stages import in_small_pieces
from medoid.jobs.shares import eligible, standing
from medoid.jobs.shares.standing import RULE, Standing
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task, text_bytes
from medoid.rows.annotating import CHANGED, REPRESENTATIVE, UNCHANGED
from medoid.rows.placement import hash_ids
from medoid.rows.schema import ID

GONE = "gone"
"""Also the attachment by which a dedup finds the rows that have lost their representative."""
COUNTS = "counts"
MOST_GONE_BYTES = 256 << 20
_JOINED_BYTES = 4 << 20
_IS_KEPT = "kept"


def check_gone(size: int) -> None:
    if size > MOST_GONE_BYTES:
        raise TooLarge(
            f"the IDs of the representatives that have gone take over {MOST_GONE_BYTES >> 20} MiB, "
            "and every machine would hold them. Run a whole job with --save-as"
        )


def _ranges(job: Job) -> int:
    """Of hashes, in each of which the representatives that are named meet the rows that are kept."""
    return numbering.ranges_for(sum(job.rows) // 4) if GONE in job.options else 0


def _next_stage(job: Job, reports: Reports) -> Stage | None:
    ranges, partitions = _ranges(job), len(job.rows)
    if "lapsed" not in reports:
        joins = not ranges or in_small_pieces(8 * sum(job.rows), partitions, ranges)
        return on_shares(job, "lapsed", 0, Task(index=0), 3, 1e-7, joins)
    if "lapsed.end" in reports:
        return None
    # The coordinator fetches the outputs one by one, so small ones are joined.
    sizes, others = np.array(list(map(msgspec.msgpack.decode, reports["lapsed"]))).T
    before = np.append(0, sizes.cumsum())
    bounds = [*np.flatnonzero(np.diff(before[:-1] // _JOINED_BYTES, prepend=-1)).tolist(), len(sizes)]
    pulls = [
        (Pull("lapsed", (first, stop), (0, 1), name="ids"), 4 * int(before[stop] - before[first]))
        for first, stop in itertools.pairwise(bounds)
    ]
    for at in range(1, 1 + ranges):
        pulls.append(
            (Pull("lapsed", (0, partitions), (at, at + 1), name="met"), 8 * int(others.sum()) // ranges)
        )
    tasks = (Task(index=at, pulls=(pull,), memory=size + 2**24) for at, (pull, size) in enumerate(pulls))
    return Stage(name="lapsed.end", round=0, tasks=tuple(tasks))


def _run_task(job: Job, stage: str, task: Task, inputs: Inputs) -> Output:
    if inputs.share is not None:
        return _on_share(job, inputs.share, inputs)
    if inputs.pulls("ids"):
        found = inputs.joined("ids").select([ID]).combine_chunks()
    else:
        met = inputs.joined("met")
        is_kept = met[_IS_KEPT].to_numpy()
        named, kept = (met[ID].filter(each) for each in (~is_kept, is_kept))
        lost = named.filter(pc.invert(pc.is_in(named, kept.combine_chunks())))
        found = pa.table({GONE: lost if COUNTS in job.options else lost.unique()})
    if COUNTS in job.options:
        return Output(pa.table({}), msgspec.msgpack.encode(len(found)))
    return Output(found)


def _on_share(job: Job, share: pa.Table, inputs: Inputs) -> Output:
    """A bucket with the entries that have lapsed, and one for each range."""
    verdicts, asked = (_IS_KEPT, REPRESENTATIVE), eligible.counted(job, inputs)
    if RULE not in job.options:
        marks = lapsed = share[UNCHANGED].is_null().to_numpy()
    else:
        verdicts, is_count = (standing.KEPT, standing.REPRESENTATIVE), COUNTS in job.options
        passes, opened, lapsed = Standing.of(job, share, None if is_count else asked)
        marks = asked & (opened | lapsed) if is_count else lapsed & share[CHANGED].is_null().to_numpy()
        asked &= passes
    parts, ranges = [share[ID].filter(marks)], _ranges(job)
    buckets = [np.zeros(len(parts[0]), np.int64)]
    if ranges:
        kept, named = share[verdicts[0]].fill_null(False).to_numpy(), share[verdicts[1]]
        named = named.filter(asked & ~lapsed & ~marks & ~kept & standing.naming_others(share[ID], named))
        parts += [
            share[ID].filter(kept & ~lapsed),
            named if COUNTS in job.options else pa.chunked_array([named.unique()]),
        ]
        buckets += [1 + (hash_ids(each) % np.uint64(ranges)).astype(np.int64) for each in parts[1:]]
    ids = pa.chunked_array(
        [chunk.cast(share[ID].type) for each in parts for chunk in each.chunks], share[ID].type
    )
    table = pa.table({ID: ids, _IS_KEPT: np.repeat(np.arange(len(parts)) == 1, list(map(len, parts)))})
    first, *others = (8 * len(each) + text_bytes(each) for each in parts)
    return numbering.in_buckets(table, np.concatenate(buckets), 1 + ranges, (first, sum(others)))


def _attributes(job: Job) -> set[str]:
    return standing.attributes(job) | (
        {_IS_KEPT, REPRESENTATIVE} if _ranges(job) and RULE not in job.options else set()
    )


KIND = Kind(_next_stage, _run_task, attributes=_attributes)
