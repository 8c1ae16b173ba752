"""Removes old jobs, and files that no job claims."""

import time

from medoid.catalog.jobs import JobCatalog, job_blob
from medoid.coordinator.data.plane import Data

_SWEEP_SECONDS = 3_600


class Expiry:
    def __init__(self, catalog: JobCatalog, data: Data, ttl: float) -> None:
        self._catalog = catalog
        self._data = data
        self._ttl = ttl
        self._unclaimed: set[str] = set()
        self._next_sweep = 0.0

    async def step(self) -> None:
        if not self._data.is_steward:
            return
        for record in await self._catalog.older_than(self._ttl):
            info = record.info
            if info.state != "running" and time.time() > info.submitted + info.seconds + self._ttl:
                await self._catalog.forget(record)
                await self._data.blobs.drop(job_blob(info, ""))
        if time.monotonic() > self._next_sweep:
            await self._sweep()
            self._next_sweep = time.monotonic() + _SWEEP_SECONDS

    async def _sweep(self) -> None:
        """Release 0.1.0 stores a job's lists before its record, so it takes two sweeps to be sure."""
        stored = {name.split("/")[1] for name in await self._data.blobs.names("jobs/")}
        unclaimed = stored - await self._catalog.folders()
        for name in unclaimed & self._unclaimed:
            await self._data.blobs.drop(f"jobs/{name}/")
        self._unclaimed = unclaimed
