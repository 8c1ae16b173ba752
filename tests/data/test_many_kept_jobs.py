"""A backup has all kept jobs as they were at its moment, however long they take to read."""

import asyncio

import pytest
from msgspec.structs import replace

from medoid.api.operations import MakeBackup
from medoid.catalog import backups, kept_jobs
from medoid.catalog.data import BLOBS
from medoid.catalog.jobs import JOBS, job_blob, unrepeatable
from medoid.catalog.kept_jobs import KeptJobs
from medoid.coordinator.recovery.backups import Backups
from tests.data.helpers import coordinator

pytestmark = pytest.mark.simulated


@pytest.fixture(autouse=True)
def all_are_read_ahead(monkeypatch):
    monkeypatch.setattr(kept_jobs, "_FEW", 1)


def keep(cluster, name, count):
    points = cluster.client().create_collection(name, 2, partitions=1)
    points.insert([1], [[1.0, 0.0]])
    jobs = [points.submit(1) for _ in range(count)]
    for job in jobs:
        job.wait()
        job.keep()
    return points, jobs


async def test_they_may_take_longer_to_read_than_a_replaced_file_lasts(cluster, monkeypatch):
    monkeypatch.setattr("medoid.coordinator.recovery.backups.grace", lambda _: 3.0)
    points, jobs = keep(cluster, "slow", 3)
    points.select(1)
    async with coordinator(cluster) as data:
        store = data.context.etcd

        async def get_many(keys, revision=0, real=store.get_many):
            await asyncio.sleep(3 * any(key.startswith(JOBS.prefix) for key in keys))
            return await real(keys, revision)

        store.get_many = get_many
        made = backups.decode(await Backups(data).make(MakeBackup()))
    (saved,) = (each for each in made.collections if each.collection.name == points.name)
    assert [each.info.job for each in saved.jobs] == [job.id for job in reversed(jobs)]
    results = {key for key in saved.blobs if key.endswith("/result")}
    assert results == {job_blob(each.info, "result") for each in saved.jobs}


async def test_what_changes_after_they_are_read_ahead_is_read_again(cluster):
    points, (deleted, marked, rewritten, stripped, later, _) = keep(cluster, "changing", 6)
    async with coordinator(cluster) as data:
        ahead = KeptJobs(store := data.context.etcd)
        await ahead.read_ahead()

        async def result_of(job):
            return await BLOBS.get(store, job_blob((await JOBS.get(store, job.id)).record.info, "result"))

        deleted.delete()
        (added := points.submit(1)).wait()
        added.keep()
        result = await result_of(rewritten)
        changes = [
            JOBS.put(marked.id, unrepeatable((await JOBS.get(store, marked.id)).record)),
            BLOBS.put(result.key, replace(result.record, holders=result.record.holders[::-1])),
            BLOBS.delete((await result_of(stripped)).key),
        ]
        revision = (await store.txn((), changes)).revision
        later.delete()
        found = await ahead.at(revision)
        assert found == await KeptJobs(store).at(revision)
    jobs = {each.record.info.job for each in found}
    assert jobs >= {added.id, later.id} and deleted.id not in jobs
