"""Requests that run long after their callers gave up."""

import asyncio
import contextlib

import pytest

from medoid.api.collections import Write
from medoid.catalog import etcd, records
from medoid.coordinator.steward import Steward
from medoid.errors import Conflict, Unavailable
from medoid.rows.batches import from_arrays
from medoid.rows.checks import check_rows
from tests.data.helpers import Tracked, coordinator, copies
from tests.support.cluster import eventually
from tests.support.held_commits import HeldCommits
from tests.support.leases import lease_held
from tests.support.stepping import Stepper

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=4)


async def insert(data, points, ids, write):
    vectors = points.vectors(len(ids))
    stored = await data.collections.get(points.name)
    await data.intake.write(
        stored, write, lambda schema: check_rows(from_arrays(ids, vectors), schema), 0, ""
    )
    points.rows.update(zip(ids, map(bytes, vectors), strict=True))


async def test_a_commit_that_etcd_runs_again_after_the_seal_changes_nothing(cluster):
    points = Tracked(cluster)
    async with coordinator(cluster) as data:
        commits = HeldCommits(data, "batches/")
        commits.release.set()
        await insert(data, points, [1], Write())
        points.insert([1])
        points.snapshot()
        assert not (await commits.send(*commits.held[0])).succeeded
    points.check()


async def test_a_batch_that_is_collected_before_its_commit_arrives_is_written_again(start_cluster):
    cluster = start_cluster(nodes=4)
    steward = await asyncio.to_thread(Stepper(cluster).take_over)
    points = Tracked(cluster)
    async with coordinator(cluster) as data:
        commits = HeldCommits(data, "batches/")
        late = asyncio.create_task(
            insert(data, points, [1], Write(request_id="r", ticket=points.info["ticket"]))
        )
        await commits.reached.wait()
        assert copies(cluster, "batch")
        await asyncio.to_thread(steward.run_until, lambda: not copies(cluster, "batch"), 120)
        commits.release.set()
        await late
        assert len(commits.held) == 2
    assert len(points.rows) == 1
    points.check()


@pytest.mark.parametrize("ticketed", [False, True])
async def test_a_commit_that_fails_says_what_it_expected_and_what_it_found(cluster, ticketed):
    points = Tracked(cluster)
    async with coordinator(cluster) as data:
        while not data.clock.time.floor:
            await data.clock.refresh()
            await asyncio.sleep(0.1)
        data.clock.stamp = lambda: contextlib.nullcontext(0)  # as after a long pause
        write = Write(request_id="r", ticket=points.info["ticket"] if ticketed else None)
        with pytest.raises(Unavailable, match=r"expected the floor at 0 or below, and found it at [1-9]"):
            await insert(data, points, [1], write)
    points.check()


async def test_a_sealer_that_wakes_after_another_has_sealed_publishes_nothing(cluster):
    points = Tracked(cluster)
    points.insert(range(100))
    async with coordinator(cluster) as data:
        async with lease_held(data):  # then it is gone, as after a pause
            commits = HeldCommits(data, "heads/")
            late = asyncio.create_task(data.snapshots.take(points.name, None))
            await commits.reached.wait()
        points.delete(range(50))
        points.snapshot()
        commits.release.set()
        assert sum((await late).rows) == 50
    points.check()


async def test_every_read_that_decides_a_seal_or_a_snapshot_goes_through_the_log(cluster):
    points = Tracked(cluster)
    points.insert(range(100))
    async with coordinator(cluster) as data, lease_held(data):
        store, calls = data.context.etcd, []
        send = store.call

        async def call(path, body, *rest):
            calls.append((path, body))
            return await send(path, body, *rest)

        store.call = call
        await data.snapshots.partitions(await data.snapshots.take(points.name, None))
        steward = Steward(data)
        await steward.health()
        await steward.health()
    assert {path for path, _ in calls} - {"kv/range"} == {"kv/txn"}
    for path, body in calls:
        if path == "kv/txn":
            assert any("request_range" not in op for op in body["success"])
        else:
            assert body["revision"] > 0  # one that the log has given


def test_a_retry_after_the_window_is_refused(start_cluster):
    points = Tracked(start_cluster(nodes=3))
    once, vectors = {"request_id": "r", "ticket": points.call("GET")["ticket"]}, points.vectors(1)
    points.send([1], vectors, **once)
    points.insert([1])
    points.cluster.down()
    points.cluster.up(request_ttl=3)  # only now, or a slow first write would be refused too
    eventually(lambda: points.call("GET")["ticket"] > once["ticket"] + 5)
    with pytest.raises(Conflict, match="no longer known"):
        points.send([1], vectors, **once)
    points.check()


async def test_a_mark_that_lands_late_does_not_hold_the_floor_for_ever(cluster):
    async with coordinator(cluster) as data:
        store, lease = data.context.etcd, data.context.lease
        lease.id = int((await store.call("lease/grant", {"TTL": 60}))["ID"])
        mark = f"marks/{lease.id}"
        await store.txn((), [etcd.put(mark, records.encode(0), lease.id)])
        await data.clock.refresh()
        assert await store.get(mark) is None
