"""Compute-only nodes run tasks and hold no copy, so the cluster needs none of them."""

import threading
import time

import numpy as np
import pytest

import medoid
from medoid.catalog.segment_names import is_anothers_segment
from medoid.client.discovery import connect
from medoid.protocol.compute import FORGOTTEN_AFTER
from tests.support.backups import back_up
from tests.support.cluster import eventually
from tests.support.compute_nodes import cached, compute_nodes, offload_any_task, stored
from tests.support.purging import nodes

pytestmark = pytest.mark.simulated

VECTORS = np.random.default_rng(0).normal(size=(24_000, 16)).astype(np.float32)
K = 40


@pytest.fixture
def cluster(world, monkeypatch, start_cluster):
    offload_any_task(world, monkeypatch)
    return start_cluster(nodes=4, compute_nodes=2, cores=1)


@pytest.fixture
def points(client):
    points = client.create_collection("points", 16, partitions=8)
    points.insert(np.arange(len(VECTORS)), VECTORS)
    points.snapshot("v1")
    time.sleep(10)  # for the rows to reach their homes
    return points


def select(points, **options):
    result = points.select(K, recompute=True, **options)
    return list(result.ids), result.value


def purge(cluster, ids=(5,)):
    """Begins it, and returns what tells its state."""
    call = cluster.transport().call
    reply = call("POST", "/v1/collections/points/deletes", message={"ids": list(ids), "purge": True})
    return lambda: call("GET", f"/v1/collections/points/purges/{reply['purges'][0]['purge']}")


def test_they_take_tasks_and_store_nothing(cluster, points):
    alone = medoid.select(VECTORS, K, partitions=8)
    assert select(points) == (list(alone.ids), alone.value)
    assert all(cached(cluster, name) for name in compute_nodes(cluster))
    points.select(K, save_as="picks")
    assert points.dedup(threshold=0.99).points == len(VECTORS)
    assert not list(cluster.dir.glob("data/compute-*/files/*"))
    found = [each for each in cluster.status()["processes"] if each["compute_only"]]
    assert [(each["name"], each["role"]) for each in found] == [("compute-0", "node"), ("compute-1", "node")]
    assert "2 of 2 compute-only nodes up" in cluster.run("status", "--nodes", 6).stdout
    assert cluster.run("nodes", "list").stdout.count("up, compute-only") == 2


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_losing_them_all_in_a_job_only_repeats_tasks(cluster, client, points, fault):
    expected = select(points)
    for delay in 0.02, 0.05, 0.1, 0.2:
        (timer := threading.Timer(delay, getattr(cluster, fault), compute_nodes(cluster))).start()
        assert select(points) == expected
        timer.join()
        assert "0 of 2 compute-only nodes up" in cluster.run("status").stdout
        assert client.status().healthy
        cluster.resume("node")
        cluster.up()
    getattr(cluster, fault)(*compute_nodes(cluster))
    eventually(lambda: len(nodes(cluster)) == 4, FORGOTTEN_AFTER + 15, "them to be forgotten")
    assert cluster.is_healthy() and select(points) == expected
    cluster.resume("node")
    cluster.start("node")
    client.status(wait=True, nodes=6, timeout=20)
    assert select(points) == expected and cached(cluster)


def test_those_that_cannot_reach_the_holders_only_delay_a_job(world, cluster, points):
    world.cut(cluster.layout.nodes(compute_only=True), cluster.layout.nodes(compute_only=False))
    alone = medoid.select(VECTORS, K, partitions=8)
    for _ in range(2):
        began = time.monotonic()
        assert select(points) == (list(alone.ids), alone.value)
        assert time.monotonic() - began < 30


def test_a_purge_evicts_the_replaced_files_and_no_others(cluster, client, points):
    others = client.create_collection("others", 16, partitions=8)
    others.insert(np.arange(len(VECTORS)), VECTORS)
    others.snapshot("v1")
    time.sleep(10)
    select(others)
    select(points)
    before, state = cached(cluster).keys(), purge(cluster, range(200))
    of_others = {name for name in before if is_anothers_segment(name, points.info.uid)}
    assert of_others and of_others < before
    eventually(lambda: state()["state"] == "done", 120, "the purge")
    assert cached(cluster).keys() == of_others
    assert set(select(points)[0]).isdisjoint(range(200))


@pytest.mark.parametrize("away_for", [45, 100])
def test_a_purge_reaches_a_node_that_was_paused(cluster, points, away_for):
    select(points)
    assert cached(cluster, "compute-0")
    state = purge(cluster, range(200))
    time.sleep(15)
    cluster.pause("compute-0")
    time.sleep(away_for)
    if away_for < FORGOTTEN_AFTER:
        assert (state()["state"], state()["waits_for_nodes"]) == ("waiting", ["compute-0"])
    else:
        assert state()["state"] == "done"
    cluster.resume("compute-0")
    eventually(lambda: state()["state"] == "done", 20, "the purge")
    time.sleep(2)
    assert not cached(cluster)


def test_a_node_that_is_cut_off_has_no_rows_once_it_is_forgotten(world, cluster, points):
    select(points)
    assert cached(cluster, "compute-0")
    world.cut(cluster.slots("compute-0"), cluster.slots("coordinator"))
    eventually(lambda: "compute-0" not in nodes(cluster), FORGOTTEN_AFTER + 15, "it to be forgotten")
    assert not cached(cluster, "compute-0") and cached(cluster, "compute-1")


def test_a_killed_node_holds_up_no_purge(cluster, points):
    select(points)
    state = purge(cluster)
    time.sleep(20)
    cluster.kill("compute-0")
    assert eventually(lambda: (it := state()["state"]) in ("waiting", "done") and it, 120) == "done"


def test_they_outlast_a_restore_and_a_dead_one_is_not_awaited(cluster, client, points, tmp_path):
    expected = select(points)
    cluster.pause("compute-0")
    back_up(cluster, tmp_path / "backup.json")
    storing = [slot.name for slot in cluster.layout.nodes(compute_only=False)]
    cluster.kill("coordinator", *storing)
    cluster.wipe("etcd")
    cluster.start("etcd", "coordinator", *storing)
    time.sleep(25)
    cluster.run("catalog", "restore", tmp_path / "backup.json")
    cluster.wait_healthy()
    assert nodes(cluster) == dict.fromkeys([*storing, "compute-1"], True)
    assert select(cluster.client().collection("points")) == expected
    assert set() < cached(cluster, "compute-1").keys() <= stored(cluster)


def test_they_are_removed_with_no_drain_and_count_for_no_copies(cluster):
    assert "no copies to move" in cluster.run("nodes", "drain", "compute-0", code=2).stderr
    assert "fewer than 3 machines" in cluster.run("nodes", "drain", "node-0", "node-1", code=2).stderr
    assert "only adds" in cluster.run("up", "--compute-nodes", 1, code=2).stderr
    assert cluster.run("nodes", "remove", "compute-0").stdout == "Removed compute-0\n"
    cluster.up(nodes=5, compute_nodes=2)
    assert sorted(nodes(cluster)) == ["compute-1", "compute-2", *(f"node-{number}" for number in range(5))]


def test_they_are_passed_over_for_as_long_as_they_cannot_reach_the_holders(world, cluster, points):
    def retries():
        return sum(stage.retries for stage in points.select(K, recompute=True).trace)

    cluster.kill("coordinator-1", "coordinator-2")  # each finds out for itself
    time.sleep(10)
    world.cut(cluster.layout.nodes(compute_only=True), cluster.layout.nodes(compute_only=False))
    assert retries()
    for rest in 0, 100:
        time.sleep(rest)
        assert not retries()
    world.heal()
    time.sleep(20)
    assert not retries() and cached(cluster)


def test_the_metric_for_scaling_counts_a_jobs_unfinished_tasks(cluster, points):
    def waiting():
        pages = (connect(url, cluster.token).request("GET", "/metrics").data.decode() for url in cluster.urls)
        return sum(float(page.partition("\nmedoid_tasks_waiting ")[2].split()[0]) for page in pages)

    select(points, snapshot="v1")
    assert waiting() == 0
    cluster.pause("compute-0", "compute-1")  # whose tasks then wait
    job = points.submit(K, snapshot="v1", seed=1)
    assert 0 < eventually(waiting) <= 8
    job.wait()
    eventually(lambda: waiting() == 0)
