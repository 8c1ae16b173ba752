"""A running job's picks, from the coordinator that drives it.

They are never stored. The plan is a pure function, so a coordinator that adopts the job comes to the same.
"""

import asyncio
import contextlib
from collections.abc import Callable

import msgspec
import pyarrow as pa

from medoid.catalog.jobs import JobCatalog, JobRecord
from medoid.coordinator.context import Context
from medoid.coordinator.jobs.run import Run
from medoid.coordinator.upgrade import is_known_finished
from medoid.errors import NotFound, Unavailable
from medoid.net.wire import Rpc, WithBulk
from medoid.protocol.release import RELEASE
from medoid.rows.ipc import decode_table, encode_table

_LOOK_EVERY = 0.05
_FETCH_WITHIN = 10.0  # seconds


class Wanted(msgspec.Struct, frozen=True):
    job: str
    submitted: float
    """Tells it from another job that has had its ID."""
    seconds: float


PICKS: Rpc[Wanted, None] = Rpc("jobs.picks", Wanted, None)  # type: ignore[arg-type]
"""The bulk is a table of IDs, or empty."""


class EarlyPicks:
    def __init__(self, context: Context, catalog: JobCatalog, run_of: Callable[[str], Run | None]) -> None:
        self._context = context
        self._catalog = catalog
        self._run_of = run_of

    async def of(self, record: JobRecord, seconds: float) -> pa.Table | None:
        """It waits up to so many seconds for them to be final, and less if the job ends or moves."""
        wanted, own = Wanted(record.info.job, record.info.submitted, seconds), self._context.config.url
        # Until then an earlier release might adopt the job, and pick otherwise.
        if is_known_finished(self._context, to=RELEASE):
            if self._run(wanted):
                return await self._here(wanted)
            if (url := await self._catalog.driver(wanted.job)) and url != own:
                with contextlib.suppress(Unavailable, NotFound):
                    peers = self._context.peers
                    _, bulk = await peers.fetch(url, PICKS, wanted, timeout=seconds + _FETCH_WITHIN)
                    if len(bulk):
                        return decode_table(bulk)
        await asyncio.sleep(min(seconds, _LOOK_EVERY))
        return None

    async def serve(self, wanted: Wanted, _: memoryview) -> WithBulk[None]:
        picks = await self._here(wanted)
        return WithBulk(None, [] if picks is None else [encode_table(picks)])

    def _run(self, wanted: Wanted) -> Run | None:
        run = self._run_of(wanted.job)
        return run if run and not run.task.done() and run.submitted == wanted.submitted else None

    async def _here(self, wanted: Wanted) -> pa.Table | None:
        now = asyncio.get_running_loop().time
        deadline = now() + wanted.seconds
        while run := self._run(wanted):
            if (picks := await run.picks()) is not None or now() >= deadline:
                return picks
            await asyncio.wait([run.task], timeout=_LOOK_EVERY)
        return None
