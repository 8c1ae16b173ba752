"""A purge reaches what the nodes keep in memory, and machines that come and go do not hold it up."""

import asyncio
import threading
import time
import weakref

import numpy as np
import pytest

from medoid.coordinator.jobs.execution import Execution
from medoid.node.tasks.cache import Cache
from medoid.protocol.compute import FORGOTTEN_AFTER
from medoid.protocol.dispatch import Dispatcher
from tests.support.cluster import eventually
from tests.support.compute_nodes import cached, compute_nodes, offload_any_task
from tests.support.purging import Crowd, nodes

pytestmark = pytest.mark.simulated


def test_compute_nodes_that_keep_vanishing_do_not_hold_up_a_purge(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1, compute_nodes=8)
    crowd = Crowd(cluster)
    state = crowd.purge(crowd.names[:5])
    for name in compute_nodes(cluster):  # so one of them is always a silent member
        cluster.pause(name)
        time.sleep(20)
        if state()["state"] == "done":
            break
    assert state()["state"] == "done"


def test_a_coordinator_without_the_catalog_does_not_tell_a_node_to_keep_its_rows(
    world, monkeypatch, start_cluster
):
    offload_any_task(world, monkeypatch)
    cluster = start_cluster(nodes=5, coordinators=2, compute_nodes=1, cores=1)
    points = cluster.client().create_collection("points", 16, partitions=8)
    points.insert(np.arange(24_000), np.random.default_rng(0).normal(size=(24_000, 16)).astype(np.float32))
    points.snapshot("v1")
    time.sleep(10)
    points.select(40)
    assert cached(cluster)
    apart = cluster.slots("compute-0", "coordinator-1", "node-0", "node-1")
    world.cut(apart, [slot for slot in cluster.layout.slots if slot not in apart])
    eventually(lambda: "compute-0" not in nodes(cluster), FORGOTTEN_AFTER + 30, "it to be forgotten")
    assert not cached(cluster)


@pytest.fixture
def jobs_with_outputs(world, monkeypatch):
    """No node hears of the end of any job."""
    caches, make = weakref.WeakSet(), Cache.__init__

    def noting(self, *arguments):
        make(self, *arguments)
        caches.add(self)

    with world.everywhere():
        monkeypatch.setattr(Cache, "__init__", noting)
        monkeypatch.setattr(Dispatcher, "release", lambda *_: None)
    return lambda: {job for cache in caches for entry in cache._entries.values() for job in entry.jobs}


@pytest.mark.parametrize("away", [(), ("node-0", "node-1")])
def test_a_purge_drops_the_outputs_of_jobs_that_have_ended(jobs_with_outputs, start_cluster, away):
    cluster = start_cluster(nodes=5, coordinators=1, compute_nodes=1)
    crowd = Crowd(cluster, partitions=8)
    crowd.points.select(20)
    assert jobs_with_outputs()
    for name in away:
        cluster.pause(name)
    state = crowd.purge(crowd.names[:5])
    eventually(lambda: state()["state"] == ("waiting" if away else "done"), 120, "the purge")
    cluster.resume("node")
    eventually(lambda: state()["state"] == "done", 120, "the purge")
    assert not jobs_with_outputs()


def test_a_purge_spares_the_outputs_of_a_job_that_runs(jobs_with_outputs, world, monkeypatch, start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1)
    crowd, others = Crowd(cluster), Crowd(cluster)
    others.points.snapshot("v1")
    running, fetch, may_end = set(), Execution._fetch, threading.Event()

    async def held_back(self, index):
        running.add(self._work.id)
        while not may_end.is_set():
            await asyncio.sleep(1)
        return await fetch(self, index)

    with world.everywhere():
        monkeypatch.setattr(Execution, "_fetch", held_back)
    state = crowd.purge(crowd.names[:5])
    time.sleep(20)
    job = others.points.submit(20, snapshot="v1")
    (query := threading.Thread(target=others.points.describe, args=("v1",))).start()
    eventually(lambda: state()["state"] == "done", 120, "the purge")
    assert len(running) == 2 and jobs_with_outputs() == running
    may_end.set()
    query.join()
    assert len(job.wait().ids) == 20
