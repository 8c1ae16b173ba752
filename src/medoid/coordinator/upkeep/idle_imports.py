"""Discarding the imports that nobody will finish, and what they reserved."""

from msgspec.structs import replace

from medoid.catalog import etcd
from medoid.catalog.data import HEADS, IMPORTS, RESERVED, Collection, Import
from medoid.catalog.etcd import Etcd
from medoid.catalog.jobs import JOBS
from medoid.catalog.tables import Stored
from medoid.coordinator.data.imports.stages import discarding, drop_stray_stages, stage_of

_IDLE_FOR, _EXAMINING_FOR = 7 * 86_400, 86_400  # seconds of the cluster's clock
_RENEW_AFTER = 3_600


async def expire_imports(store: Etcd, now: int) -> None:
    reserved = await RESERVED.scan(store)  # first, since each is written with a turn
    for running in (unfinished := await IMPORTS.scan(store)):
        record = running.record
        if not record.is_staged or not (record.job or now - record.used > _RENEW_AFTER):
            continue
        stage = await stage_of(store, record)
        if record.job:
            if not await _is_saving(store, record):
                await store.txn(*discarding(running, stage))
        elif stage and await _has_written(store, running, stage.record):
            await store.txn(
                [IMPORTS.unchanged(running)], [IMPORTS.put(running.key, replace(record, used=now))]
            )
        elif now - record.used > (_IDLE_FOR if record.stage else _EXAMINING_FOR):
            await store.txn(*discarding(running, stage))
    used = {each.key.partition("/")[0] for each in unfinished}
    unused = (each for each in reserved if each.record.uid not in used)
    await store.in_batches(
        etcd.only_if([RESERVED.unchanged(each)], [RESERVED.delete(each.key)]) for each in unused
    )
    await drop_stray_stages(store)


async def _is_saving(store: Etcd, record: Import) -> bool:
    """A later job may have been given the same ID."""
    job = await JOBS.get(store, record.job)
    return (
        job is not None and job.record.info.state == "running" and job.record.info.submitted == record.started
    )


async def _has_written(store: Etcd, running: Stored[Import], stage: Collection) -> bool:
    """Since its record was last written."""
    head = await HEADS.get(store, stage.uid)
    return head is not None and head.record.sealed_through > running.revision
