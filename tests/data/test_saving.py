"""A `--save-as` that fails to a purge, a cancel or a quota leaves nothing in the way of the next."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest

import medoid
from medoid.api.jobs import Submit
from medoid.catalog.data import COLLECTIONS, IMPORTS
from medoid.coordinator.jobs.executor import Executor
from medoid.coordinator.jobs.service import Jobs
from medoid.net.loops import running
from tests.data.helpers import coordinator, copies
from tests.support.cluster import team_client
from tests.support.leases import lease_held
from tests.support.purging import Crowd

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1, disk_room="100M")


def entries(client, name, **options):
    saved = client.collection(name)
    return pa.concat_tables(saved.read_rows(saved.snapshot(**options).name)).to_pylist()


async def test_no_part_is_saved_after_a_purge_has_searched_the_annotation(cluster, steward):
    crowd, client, written = Crowd(cluster), cluster.client(), asyncio.Event()
    (purged,) = crowd.points.select(1).ids  # so every entry names it

    async def purge():
        await written.wait()
        crowd.purge([purged])
        await asyncio.to_thread(steward.until)

    async def write_around_it(stored, part, *rest, **options):
        if part.part:
            await purging
        await write(stored, part, *rest, **options)
        written.set()

    async with coordinator(cluster) as data, lease_held(data):
        write, data.intake.write, purging = data.intake.write, write_around_it, asyncio.create_task(purge())
        jobs = Jobs(data.context, data, executor := Executor(data.context, data))
        async with running(executor.crews.run()):
            info = await jobs.submit(Submit(collection=crowd.name, k=1, save_as="raced"), "admin")
            await asyncio.wait_for(asyncio.gather(purging, jobs._runs[info.job].task), 300)
    with pytest.raises(medoid.NotFound, match="erased by a purge"):
        client.job(info.job).wait()
    assert "raced" not in [each.name for each in client.collections()]
    staged = copies(cluster, "batch") + copies(cluster, "segment")
    assert not [path for path in staged if purged.encode() in path.read_bytes()]

    (pick,) = crowd.points.select(1, save_as="raced").ids
    assert [each["representative"] for each in entries(client, "raced")] == [pick] * (len(crowd.names) - 1)


@pytest.mark.parametrize("before", ["its stage", "its end"])
async def test_a_job_that_is_cancelled_late_keeps_no_name(cluster, steward, name, before):
    crowd, client = Crowd(cluster), cluster.client()

    async def cancel_first(*arguments):
        await asyncio.to_thread(client.job(name).cancel)
        return await step(*arguments)

    async with coordinator(cluster) as data, lease_held(data):
        jobs = Jobs(data.context, data, executor := Executor(data.context, data))
        owner, method = (jobs.catalog, "end") if before == "its end" else (data.imports, "begin_save")
        step = getattr(owner, method)
        setattr(owner, method, cancel_first)
        async with running(executor.crews.run()):
            await jobs.submit(Submit(collection=crowd.name, job=name, k=1, save_as=name), "admin")
            await asyncio.wait_for(jobs._runs[name].task, 300)
    assert client.job(name).info.state == "cancelled"
    assert name not in [each.name for each in client.collections()]
    await asyncio.to_thread(steward.do, "expire")
    async with cluster.etcd() as store:
        assert not await IMPORTS.scan(store)
        assert not [each for each in await COLLECTIONS.scan(store) if each.record.stage_of]
    crowd.points.select(2, save_as=name)
    assert sum(each["kept"] for each in entries(client, name)) == 2


def test_long_ids_count_against_the_quota_and_the_next_job_takes_the_name(cluster, steward):
    def save(**options):
        with ThreadPoolExecutor() as pool:
            job = pool.submit(other.collection("long").select, 2, save_as="picked", **options)
            while not job.done():
                steward.do("expire")  # which counts what each team holds
        return job.result()

    ids, other = [f"{row:04000}" for row in range(3_000)], team_client(cluster)
    rows = cluster.client().create_collection("long", 2, id_type="string", partitions=8)
    rows.insert(ids, np.random.default_rng(0).normal(size=(3_000, 2)), n=np.arange(3_000))
    with pytest.raises(medoid.TooLarge, match="quota"):
        save()
    with pytest.raises(medoid.NotFound):
        rows.select(2, with_="picked")
    save(where="n < 10")
    assert sorted(each["$id"] for each in entries(other, "picked")) == ids[:10]
    with pytest.raises(medoid.Conflict, match="exists already"):
        rows.select(2, save_as="picked")


async def test_a_job_replaces_no_collection_that_took_the_name_while_it_saved(cluster, name):
    crowd, client = Crowd(cluster), cluster.client()

    async def take_name_first(*arguments):
        await asyncio.to_thread(lambda: crowd.points.annotate(name).insert(crowd.names[:1], seen=True))
        return await commit(*arguments)

    async with coordinator(cluster) as data, lease_held(data):
        jobs = Jobs(data.context, data, executor := Executor(data.context, data))
        commit, data.commits.commit = data.commits.commit, take_name_first
        async with running(executor.crews.run()):
            await jobs.submit(Submit(collection=crowd.name, job=name, k=1, save_as=name), "admin")
            await asyncio.wait_for(jobs._runs[name].task, 300)
    with pytest.raises(medoid.Conflict, match="exists already"):
        client.job(name).wait()
    assert entries(client, name) == [{"$id": crowd.names[0], "seen": True}]
