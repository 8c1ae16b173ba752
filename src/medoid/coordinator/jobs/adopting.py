"""A job that the last release accepted, as one of this release."""

from collections.abc import Sequence

from msgspec.structs import replace

from medoid.catalog.data import BLOBS
from medoid.catalog.etcd import Etcd
from medoid.catalog.jobs import JOBS, JobRecord, job_blob
from medoid.catalog.layout import digest_of
from medoid.jobs.plan import ALGORITHM_VERSION

_ADOPTED = "adopted."  # starts its digest


def under_this_algorithm(record: JobRecord) -> JobRecord:
    """It gets a digest that no output of the other version has, nor a job that was submitted otherwise."""
    if record.algorithm == ALGORITHM_VERSION:
        return record
    digest = _ADOPTED + digest_of(ALGORITHM_VERSION, record.digest, record.submission)
    return replace(record, algorithm=ALGORITHM_VERSION, digest=digest)


def is_adopted(record: JobRecord) -> bool:
    return record.digest.startswith(_ADOPTED)


async def start_over(store: Etcd, record: JobRecord, answers: Sequence[str]) -> None:
    """Once: record the new version, and delete the other's files whose names start like `answers`."""
    info = record.info
    while is_adopted(record) and (stored := await JOBS.get(store, info.job)):
        now = stored.record
        if now.work != record.work or now.info.state != "running" or now.algorithm == record.algorithm:
            return
        useless = [BLOBS.delete_under(job_blob(info, start)) for start in answers]
        await store.txn([JOBS.unchanged(stored)], [JOBS.put(info.job, record), *useless])
