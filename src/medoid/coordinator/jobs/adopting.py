"""A job that the last release accepted, as one of this release."""

from msgspec.structs import replace

from medoid.catalog.etcd import Compare, Etcd
from medoid.catalog.jobs import JOBS, JobRecord
from medoid.catalog.layout import digest_of
from medoid.coordinator.jobs.driver import Stuck
from medoid.jobs.plan import ALGORITHM_VERSION


def under_this_algorithm(record: JobRecord) -> JobRecord:
    """It gets a digest that no output of the other version has, nor a job that was submitted otherwise."""
    if record.algorithm == ALGORITHM_VERSION:
        return record
    digest = digest_of(ALGORITHM_VERSION, record.digest, record.submission)
    return replace(record, algorithm=ALGORITHM_VERSION, digest=digest)


async def storing_alone(store: Etcd, record: JobRecord) -> list[Compare]:
    """For a commit of a job's verdicts. No two algorithms may store them, or the answer would be a mix.

    A driver of the other version may only be paused, so it is not enough to delete what it has stored.
    """
    stored = await JOBS.get(store, record.info.job)
    if stored and stored.record.info.state == "running" and stored.record.algorithm != ALGORITHM_VERSION:
        raise Stuck("the job's coordinator was replaced by one of another release: submit it again")
    return [JOBS.unchanged(stored)] if stored else []
