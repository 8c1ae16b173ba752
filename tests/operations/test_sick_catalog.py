"""A slow leader hands over, and jobs outlast the loss of etcd's quorum or of every witness."""

import asyncio
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

import medoid
from medoid.coordinator.data.fencing.generations import CONFIRMED_FOR
from medoid.keeper.leading import LeaderWatch
from medoid.net.addresses import Address
from tests.support.cluster import eventually, until
from tests.support.etcd_members import member_ids

VECTORS = np.random.default_rng(0).standard_normal((300, 8), dtype="float32")


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    cluster = start_shared_cluster(nodes=3, coordinators=1)
    rows = cluster.client().create_collection("rows", 8, partitions=2)
    rows.insert(range(len(VECTORS)), VECTORS)
    rows.snapshot("v1")
    rows.select(1, snapshot="v1")  # so that the coordinator has the manifest
    return cluster


def expected(k):
    return medoid.Points(VECTORS, partitions=2).select(k).ids


async def test_a_leader_that_alone_is_slow_hands_over_to_the_follower_that_watches(cluster, caplog):
    async with cluster.etcd() as store:
        voters = dict(zip(await member_ids(store), map(Address.parse, store.urls), strict=True))

        async def leader():
            return voters.get((await store.call("maintenance/status", {})).get("leader"))

        async def has_taken_over():
            """False if an election has come in between."""
            slow = await until(leader)
            own = min(set(voters.values()) - {slow})
            watch = LeaderWatch(
                SimpleNamespace(address=own), SimpleNamespace(voters=voters), store, store._session
            )
            watch._time = lambda member: asyncio.sleep(0, 0.2 if member == slow else 0.01)
            watch.note_write(0.2)
            for _ in range(4):
                await watch._look()
            await store.get("anything")
            return f"{slow} is slow" in caplog.text and await leader() == own

        await until(has_taken_over)


def test_wait_outlasts_a_lost_quorum(cluster, caplog):
    rows = cluster.client().collection("rows")
    cluster.kill("node")
    job = medoid.Client(cluster.urls, cluster.token).job(rows.submit(5, snapshot="v1").id)
    job._transport.patience = 0.5
    cluster.kill("etcd-0", "etcd-1")
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(job.wait)
        try:
            eventually(lambda: waiting.done() or "still waiting for job" in caplog.text)
        finally:
            cluster.up()
        assert waiting.result().ids == expected(5)


def test_a_job_on_a_named_snapshot_needs_no_word_that_the_catalog_is_current(cluster, tmp_path):
    rows = medoid.Client(cluster.urls, cluster.token, patience=10).collection("rows")
    cluster.kill("node")
    shutil.move(cluster.home.recovery, tmp_path / "away")
    cluster.home.recovery.touch()
    try:
        time.sleep(CONFIRMED_FOR)
        job = rows.submit(6, snapshot="v1")
        assert rows.submit(7, snapshot="v1").cancel().state == "cancelled"
        with pytest.raises(medoid.Unavailable):
            rows.submit(8, timeout=1)
        rows.submit_match("rows@v1", top=1, snapshot="v1").cancel()
        with pytest.raises(medoid.Unavailable):
            rows.submit_match("rows", top=1, snapshot="v1")
    finally:
        cluster.home.recovery.unlink()
        shutil.move(tmp_path / "away", cluster.home.recovery)
        cluster.up()
    assert job.wait().ids == expected(6)
