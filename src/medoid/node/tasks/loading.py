"""The shares that a task reads."""

import contextlib
from collections.abc import AsyncIterator

import pyarrow as pa

from medoid.jobs.bundles import Read, Sieve
from medoid.jobs.tasks import Job
from medoid.node.files import Files
from medoid.protocol.files import PartitionRef
from medoid.rows.placement import Span


@contextlib.asynccontextmanager
async def opened(files: Files, partitions: PartitionRef, job: Job) -> AsyncIterator[Read]:
    """Nothing that was computed from them may be used unless the block ends without an error."""

    def read(some: range, sieve: Sieve | None) -> pa.Table:
        share = Span(some.start, some.stop, len(job.rows)).cut(whole)
        return share if not sieve or (marks := sieve.marks(share)).all() else share.filter(marks)

    async with files.share(partitions) as whole:
        yield read
