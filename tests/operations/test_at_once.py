"""A limit holds when all the requests that would pass it come at once, at several coordinators."""

import asyncio
import contextlib
from collections import Counter
from types import SimpleNamespace

import aiohttp
import pyarrow as pa
import pytest

from medoid import Client
from medoid.api.jobs import Submit
from medoid.api.operations import Health, NodeNames
from medoid.catalog.jobs import MAX_JOBS_OF_TEAM
from medoid.catalog.usage import LEDGER
from medoid.coordinator.data.imports.service import MAX_UNFINISHED
from medoid.coordinator.data.quota import COLLECTION_BYTES
from medoid.coordinator.http.nodes import NodeRoutes
from medoid.coordinator.jobs.service import Jobs
from medoid.coordinator.purge import service as purges
from medoid.coordinator.purge.service import Purges
from medoid.errors import Busy, Conflict
from tests.data.helpers import Tracked, coordinator
from tests.operations.load import fill

pytestmark = pytest.mark.simulated

FITTING = 20  # collections in a team's quota, which is a quarter of the room


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=4, coordinators=3)


def at_once(cluster, path, messages):
    """How often each status came."""

    async def post(session, url, message):
        async with session.post(f"{url}/v1/{path}", json=message) as reply:
            return reply.status

    async def send():
        urls, headers = cluster.urls, {"Authorization": f"Bearer {cluster.token}"}
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), headers=headers) as session:
            return await asyncio.gather(
                *(post(session, urls[i % 3], each) for i, each in enumerate(messages))
            )

    return Counter(asyncio.run(send()))


def test_a_quota(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=3, catalog_room=4 * FITTING * COLLECTION_BYTES)
    statuses = at_once(cluster, "collections", [{"name": f"c{i}", "dim": 2} for i in range(3 * FITTING)])
    assert statuses.keys() == {200, 413}
    # If the steward counts meanwhile, each counts twice for a second, beside the other coordinators' claims.
    assert (FITTING - 2) // 2 <= statuses[200] <= FITTING


def test_the_machines_that_a_drain_must_leave(cluster):
    nodes = [slot.name for slot in cluster.slots("node")]
    for _ in range(5):
        assert at_once(cluster, "nodes/drain", [{"names": [node]} for node in nodes]) == {200: 1, 409: 3}
        assert at_once(cluster, "nodes/undrain", [{"names": nodes}]) == {200: 1}


async def test_purges_that_have_yet_to_commit(cluster, monkeypatch):
    monkeypatch.setattr(purges, "MAX_UNFINISHED", 2)
    name = Tracked(cluster).name
    async with coordinator(cluster) as one, coordinator(cluster) as other:
        collection = (await one.collections.get(name)).record

        def starting(data, purge):
            return Purges(data).starting(collection, purge, pa.array([1]))

        async with contextlib.AsyncExitStack() as begun:
            for data, purge in (one, "a"), (other, "b"), (one, "b"):  # the last is a copy of a request
                await begun.enter_async_context(starting(data, purge))
            with pytest.raises(Busy, match="2 unfinished purges"):
                await begun.enter_async_context(starting(other, "c"))
        async with starting(other, "c") as (_, writes):
            assert writes


def test_unfinished_imports_and_jobs(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=3)
    fill(cluster.client(), "c", rows=100, partitions=1)
    for url in cluster.urls:  # each reads the snapshot's manifest while the nodes still answer
        Client(url, cluster.token).collection("c").select(k=1, snapshot="v1")
    imports = [{"fingerprint": str(number)} for number in range(MAX_UNFINISHED + 20)]
    assert at_once(cluster, "collections/c/imports", imports) == {200: MAX_UNFINISHED, 413: 20}

    cluster.pause("node")  # so that no job ends
    jobs = [
        {"job": f"burst-{seed:03}", "collection": "c", "snapshot": "v1", "k": 2, "seed": seed}
        for seed in range(400)
    ]
    assert at_once(cluster, "jobs", jobs) == {200: MAX_JOBS_OF_TEAM, 429: 400 - MAX_JOBS_OF_TEAM}
    assert len(cluster.transport().call("GET", "/v1/jobs?limit=1000")) == MAX_JOBS_OF_TEAM + 3


async def test_a_burst_of_jobs_reaches_the_catalog_a_few_at_a_time():
    jobs = Jobs(SimpleNamespace(etcd=None), SimpleNamespace(blobs=None), None)
    asking, most, other_came = Counter(), Counter(), asyncio.Event()

    async def get(job, team):
        asking[job] += 1
        most[job] = max(most[job], asking[job])
        if job == "other":
            other_came.set()
        await other_came.wait()
        await asyncio.sleep(0.01)
        asking[job] -= 1
        raise Busy("full")

    jobs.catalog.get_or_check_room = get
    asked = [Submit(job=name, collection=name, k=1) for name in ["burst"] * 100 + ["other"]]
    async with asyncio.timeout(60):
        outcomes = await asyncio.gather(*(jobs.submit(each, "t") for each in asked), return_exceptions=True)
    assert {type(each) for each in outcomes} == {Busy}
    assert most["burst"] <= 8


async def test_coordinators_that_have_not_heard_from_each_other_stay_within_a_quota(
    start_cluster, monkeypatch
):
    """Nor is a write forgotten by a count that it has yet to commit for."""
    cluster = start_cluster(nodes=4, coordinators=3)  # another test's claim would count twice for a while
    monkeypatch.setattr("medoid.coordinator.data.quota._LONGEST_DOUBT", 0)
    room, step, taken = 4 << 20, 256, 0

    async def take_all(data):
        nonlocal taken
        with pytest.raises(Busy, match="may be at its quota"):  # nothing is stored, so no count has it
            while True:
                await data.quota.reserve("greedy", catalog=step)
                taken += step

    async def a_count(data):
        await data.quota.refresh()
        told = data.context.etcd.revision
        while not (count := await LEDGER.get(data.context.etcd, "")) or count.record.revision <= told:
            await asyncio.sleep(0.1)
        await data.quota.refresh()

    async with contextlib.AsyncExitStack() as stack:
        three = [await stack.enter_async_context(coordinator(cluster, catalog_room=room)) for _ in range(3)]
        for data in three:
            data.context.lease.id = int((await data.context.etcd.call("lease/grant", {"TTL": 300}))["ID"])
            await a_count(data)
        quota = three[0].quota._free["etcd"] / 4
        for data in three:
            await take_all(data)
        assert 0.98 * quota < taken <= quota
        await a_count(three[0])
        await take_all(three[0])
        assert taken <= quota


async def test_a_node_that_is_undrained_as_it_is_removed_stays(cluster):
    node = cluster.slots("node")[-1].name

    async def drained_and_then_not():
        await asyncio.to_thread(cluster.run, "nodes", "undrain", node)
        return Health()

    async with coordinator(cluster) as data:
        await data.context.members.set_draining([node], True)
        call = SimpleNamespace(means=lambda _: None, body=NodeNames(names=[node]))
        with pytest.raises(Conflict, match="not yet drained"):
            await NodeRoutes(data.context, data.rolls, drained_and_then_not)._remove(call)
        await data.context.members.refresh()
        assert node in data.context.members.nodes


async def test_what_a_dead_coordinator_let_in_holds_its_room_until_the_next_count(start_cluster, monkeypatch):
    monkeypatch.setattr("medoid.coordinator.data.quota._LONGEST_DOUBT", 0)
    cluster, room = start_cluster(nodes=3, coordinators=1), 4 << 20
    most = room // 6  # two of these pass the quota
    cluster.kill("coordinator")  # so nobody counts
    async with coordinator(cluster, catalog_room=room) as dead:
        dead.context.lease.id = int((await dead.context.etcd.call("lease/grant", {"TTL": 300}))["ID"])
        await dead.quota.reserve("greedy", catalog=most)
        await dead.context.etcd.call("lease/revoke", {"ID": str(dead.context.lease.id)})
        dead.context.lease.id = 0  # it learns of that, and tells the others once more
        await dead.quota.refresh()
    async with coordinator(cluster, catalog_room=room) as other:
        with pytest.raises(Busy, match="may be at its quota"):
            await other.quota.reserve("greedy", catalog=most)
        await asyncio.to_thread(cluster.up)
        monkeypatch.setattr("medoid.coordinator.data.quota._LONGEST_DOUBT", 120)
        refreshing = asyncio.create_task(keep_refreshing(other.quota))
        await other.quota.reserve("greedy", catalog=most)  # the count finds that it stored nothing
        refreshing.cancel()


async def keep_refreshing(quota):
    while True:
        await quota.refresh()
        await asyncio.sleep(0.1)
