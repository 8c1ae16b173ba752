"""Carrying every unfinished purge a step further."""

import logging

import pyarrow as pa

from medoid.api.operations import some_of
from medoid.catalog.data import BLOBS
from medoid.catalog.etcd import Etcd
from medoid.catalog.purges import PURGES, ids_name
from medoid.coordinator.data.cache import Cache
from medoid.coordinator.data.replicas import Replicas
from medoid.coordinator.steward.erasure import Erasure
from medoid.coordinator.steward.remnants import Remnants
from medoid.coordinator.steward.survey import Survey
from medoid.errors import Error, NotFound
from medoid.rows.ipc import decode_table

log = logging.getLogger(__name__)

_CACHED_BYTES = 256 << 20


class Purger:
    def __init__(
        self, store: Etcd, replicas: Replicas, survey: Survey, erasure: Erasure, remnants: Remnants
    ) -> None:
        self._etcd = store
        self._replicas = replicas
        self._survey = survey
        self._erasure = erasure
        self._remnants = remnants
        self._ids: Cache[pa.Table] = Cache(_CACHED_BYTES, lambda ids: ids.nbytes)

    async def run(self) -> bool:
        """True if some purge has work that need not wait."""
        purges, busy = await PURGES.scan(self._etcd), False
        erased = any(stored.record.info.state != "erasing" for stored in purges)
        listing = await self._survey.take() if erased else None
        for stored in purges:
            try:
                wanted = await self._wanted(stored.key)
                if stored.record.info.state == "erasing":
                    busy |= await self._erasure.step(stored, wanted)
                elif listing:
                    await self._remnants.step(stored, wanted, listing)
            except Error as error:
                log.warning("a purge of %s must wait: %s", stored.record.info.collection, error)
        return busy

    async def notes(self) -> list[str]:
        infos = [stored.record.info for stored in await PURGES.scan(self._etcd)]
        if not infos:
            return []
        collections = sorted({info.collection for info in infos})
        return [f"{len(infos):,} purges are unfinished, of {some_of(collections)}: {infos[0].explained()}"]

    async def _wanted(self, key: str) -> pa.Table:
        async def read() -> pa.Table:
            if (stored := await BLOBS.get(self._etcd, ids_name(key))) is None:
                raise NotFound("another steward has finished it")
            return decode_table(await self._replicas.read(stored.record))

        return await self._ids.get(key, read)
