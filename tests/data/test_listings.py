"""A listing asks the catalog as often for many items as for a few."""

from types import SimpleNamespace

import pytest

from medoid.api.collections import CreateCollection
from medoid.catalog.kept_jobs import KeptJobs
from medoid.coordinator.http.collections import collection_routes
from tests.data.helpers import Tracked, coordinator

pytestmark = pytest.mark.simulated

MANY = 30


async def listed(data, work):
    """What `work` returns, if it makes only a few calls."""
    store, calls = data.context.etcd, []
    send = store.call
    store.call = lambda *request: calls.append(request) or send(*request)
    found = await work
    assert len(calls) <= 4
    return found


def get(data, path, **names):
    (route,) = (
        each
        for each in collection_routes(data, None, None, None)
        if (each.method, each.path) == ("GET", path)
    )
    return route.handler(SimpleNamespace(path=names, uid=None))


async def test_collections(cluster):
    points = Tracked(cluster)
    points.insert(range(5))
    points.snapshot()
    async with coordinator(cluster) as data:
        for number in range(MANY):
            await data.collections.create(CreateCollection(name=f"many-{number}", dim=2), "team")
        rows = {info.name: info.rows for info in await listed(data, get(data, "/v1/collections"))}
    assert rows.items() >= ({f"many-{number}": 0 for number in range(MANY)} | {points.name: 5}).items()


async def test_kept_jobs(cluster):
    points = cluster.client().create_collection("kept", 2, partitions=1)
    points.insert([1], [[1.0, 0.0]])
    jobs = [points.submit(1) for _ in range(8)]
    for job in jobs:
        job.wait()
        job.keep()
    async with coordinator(cluster) as data:
        store = data.context.etcd
        kept = await listed(data, KeptJobs(store).at((await store.txn((), ())).revision))
    assert [each.record.info.job for each in kept] == [job.id for job in reversed(jobs)]
