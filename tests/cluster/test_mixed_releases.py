"""A cluster with the records that the last release leaves in an upgrade. tests/release runs the real one."""

import asyncio
import json

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

import medoid
from medoid.catalog import etcd, records
from medoid.catalog.data import BLOBS, COLLECTIONS, IMPORTS, Import
from medoid.catalog.jobs import JOBS, ROWS, JobCatalog, job_blob
from medoid.catalog.layout import digest_of
from medoid.coordinator.data.imports.stages import import_id_of
from medoid.coordinator.jobs.adopting import storing_alone
from medoid.coordinator.members import CHANGED, NODES
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.protocol.nodes import NodeInfo
from medoid.rows.ipc import encode_table
from medoid.rows.schema import ID
from tests.data.helpers import Tracked, coordinator

pytestmark = pytest.mark.simulated

VECTORS = np.random.default_rng(0).normal(size=(300, 4)).astype("float32")


def in_catalog(cluster, step):
    async def run():
        async with cluster.etcd() as store:
            return await step(store)

    return asyncio.run(run())


def leave_running(cluster, result, job, algorithm, **number):
    async def accept(store):
        catalog = JobCatalog(store)
        done = await catalog.get(result.job)
        info = replace(done.info, job=job, state="running", request=replace(done.info.request, **number))
        lists = [
            BLOBS.put(job_blob(info, name), (await BLOBS.get(store, job_blob(done.info, name))).record)
            for name in done.attachments
        ]
        await catalog.create(replace(done, info=info, algorithm=algorithm, digest="earlier"), [], lists)

    in_catalog(cluster, accept)
    return cluster.client().job(job)


@pytest.fixture(scope="module")
def days(cluster):
    points = cluster.client().create_collection("days", dim=4)
    points.insert(range(300), VECTORS, day=np.arange(300) % 7)
    points.snapshot("v1")
    return points


def test_a_job_that_the_earlier_release_accepted_is_run_by_this_one(cluster):
    points = cluster.client().create_collection("adopted", dim=4)
    points.insert(range(300), VECTORS)
    expected = points.select(5)
    result = leave_running(cluster, expected, "from-before", 1).wait()
    assert (result.algorithm, result.ids) == (ALGORITHM_VERSION, expected.ids)
    # Or a coordinator of that release would give this result for its own.
    assert not in_catalog(cluster, lambda store: JobCatalog(store).answered("earlier"))


def leave_saving(cluster, result, stale, job, algorithm=ALGORITHM_VERSION - 1):
    """The last release has stored and saved the answer of `stale`, as its own to the request of `result`."""

    async def accept():
        async with coordinator(cluster) as data:
            catalog = JobCatalog(store := data.context.etcd)
            done, other = await catalog.get(result.job), await catalog.get(stale.job)
            info = replace(done.info, job=job, state="running", save_as=job)
            files = {
                job_blob(info, each.key.split("/")[-1]): await data.blobs.read(each.key)
                for each in await BLOBS.scan(store, job_blob(other.info, ROWS))
            } or {job_blob(info, "picks"): encode_table(pa.table({ID: stale.ids}))}
            name, parent = digest_of(job, info.submitted), (await data.collections.get("days")).record
            begun = Import(number=1, fingerprint=name, source=f"job {job}", started=0, tag=name[:6])
            columns = {"similarity": "float64", "kept": "bool", "representative": "int64"}
            new = await data.collections.draft_annotation(job, parent, info.team, name, columns)
            importing = IMPORTS.put(f"{new.uid}/{import_id_of(new.uid, begun)}", begun)
            await data.collections.add(new)
            await store.txn((), [importing, COLLECTIONS.put(job, replace(new, imports=1))])
            record = replace(done, info=info, algorithm=algorithm, digest=job)
            async with data.blobs.staged(files) as naming:
                assert await catalog.create(record, *naming)
            return new.uid

    return asyncio.run(accept()), cluster.client().job(job)


@pytest.mark.parametrize(("kind", "asked", "other"), [("select", 5, 9), ("dedup", 0.9, 0.6)])
def test_a_job_mixes_nothing_with_what_another_algorithm_has_stored(cluster, days, kind, asked, other):
    def saved(name):
        return cluster.client().collection(name).snapshot().digest

    expected, stale = getattr(days, kind)(asked, save_as=f"{kind}-expected"), getattr(days, kind)(other)
    half_saved, job = leave_saving(cluster, expected, stale, name := f"{kind}-adopted")
    with pytest.raises(medoid.Unavailable, match="another release: submit it again"):
        job.wait()
    again = getattr(days, kind)(asked, save_as=name)
    assert again.to_arrow().to_pylist() == expected.to_arrow().to_pylist()
    assert saved(name) == saved(f"{kind}-expected")
    assert cluster.client().collection(name).info.uid != half_saved, "whose parts would count as stored"


def test_a_split_is_stored_in_the_format_that_the_first_release_refuses(cluster):
    points = cluster.client().create_collection("mixed", dim=4, partitions=1, split_at=100)
    points.insert(range(300), VECTORS)
    assert points.snapshot("during").partitions > 1
    for table, version in ("heads", 5), ("snapshots", 2):  # a head has its partitions' checksums too
        found = in_catalog(cluster, lambda store, table=table: store.scan(f"{table}/{points.info.uid}"))
        assert {json.loads(entry.value)["format"] for entry in found} == {version}


def test_a_coordinator_that_was_upgraded_before_any_node_says_so(start_cluster):
    async def downgrade(store):
        found = await store.scan("nodes/")
        nodes = {entry.key: replace(records.decode(entry.value, NodeInfo), algorithm=1) for entry in found}
        writes = [etcd.put(key, records.encode(node)) for key, node in nodes.items()]
        await store.txn((), [*writes, etcd.put("nodes-changed", b"")])

    cluster = start_cluster(nodes=3, coordinators=1)
    in_catalog(cluster, downgrade)
    assert "upgrade nodes" in cluster.run("status", code=3).stdout
    cluster.restart("node-0")
    cluster.wait_healthy()


async def test_a_node_whose_record_is_of_too_early_a_release_is_not_used(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1)
    rows = Tracked(cluster)
    rows.insert([1, 2])
    cluster.kill("node-0")
    async with coordinator(cluster) as data:
        members = data.context.members
        node = members.nodes["node-0"]
        await data.context.etcd.txn(
            (), [NODES.put(node.name, replace(node, release=3)), etcd.put(CHANGED, b"")]
        )
        await members.refresh()
        assert not members.nodes["node-0"].url
    assert "last ran on node-0: upgrade it" in cluster.run("status", code=3).stdout
    cluster.start("node-0")
    cluster.wait_healthy()
    rows.check()


async def test_a_driver_stores_nothing_once_another_algorithm_has_taken_its_job(cluster, days):
    """It was paused, and the last release has started the job over."""
    async with cluster.etcd() as store:
        done = (await JOBS.get(store, days.dedup(0.9).job)).record
        own = replace(done, info=replace(done.info, job="taken-over", state="running"))
        await store.txn((), [JOBS.put("taken-over", own)])
        alone = await storing_alone(store, own)
        await store.txn((), [JOBS.put("taken-over", replace(own, algorithm=ALGORITHM_VERSION - 1))])
        assert not (await store.txn(alone, ())).succeeded
        with pytest.raises(medoid.Unavailable, match="another release"):
            await storing_alone(store, own)
        await store.txn((), [JOBS.delete("taken-over")])
