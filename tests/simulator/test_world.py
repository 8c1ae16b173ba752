"""The simulator's faults do what they say, and a seed gives one history."""

import gc
import os
import shutil
import subprocess
import sys
import threading
import time
import weakref

import numpy as np
import pytest

from medoid.coordinator.data import collections
from medoid.errors import Error, Unavailable
from tests.simulator.scheduler import Stuck
from tests.simulator.world import World
from tests.support.backups import back_up, lose_catalog
from tests.support.cluster import Cluster, eventually

VECTORS = np.random.default_rng(0).normal(size=(300, 8)).astype(np.float32)


def filled(cluster):
    points = cluster.client().create_collection("points", 8, partitions=3)
    points.insert(range(len(VECTORS)), VECTORS)
    return points


def up(cluster):
    return {each["name"] for each in cluster.status()["processes"] if each["up"] and each["role"] == "node"}


def history_of(seed, folder):
    """A scene with every kind of fault."""
    with World(seed) as world, Cluster(folder) as cluster:
        points = filled(cluster.up())
        picks = list(points.select(5).ids)
        cluster.pause("node-0")
        world.cut(cluster.slots("coordinator-1"))
        points.insert([0], VECTORS[:1])
        cluster.resume("node-0")
        world.heal()
        cluster.wipe("node-1")
        cluster.restart("coordinator-0")
        cluster.up(nodes=5).wait_healthy()
        back_up(cluster, file := folder / "backup.json")
        lose_catalog(cluster)
        cluster.run("catalog", "restore", file)
        assert list(cluster.client().collection("points").select(5).ids) == picks
        digest = world.history.digest
    shutil.rmtree(folder)
    return digest


def test_a_seed_gives_one_history_in_any_process(tmp_path):
    """A history also depends on the order of Python's sets, so on PYTHONHASHSEED."""

    def histories(*seeds):
        script = (
            "import sys, pathlib; from tests.simulator.test_world import history_of; "
            "print(*(history_of(seed, pathlib.Path(sys.argv[1])) for seed in sys.argv[2:]))"
        )
        command, env = [sys.executable, "-c", script, tmp_path / "cluster", *seeds], {"PYTHONHASHSEED": "0"}
        return subprocess.check_output(command, env=os.environ | env, text=True).split()

    one, two, one_again = histories("1", "2", "1")
    assert one == one_again != two
    assert histories("2") == [two]


def test_a_world_leaves_nothing_behind(tmp_path):
    def run(folder):
        with World() as world, Cluster(folder) as cluster:
            filled(cluster.up()).select(5)
            cluster.restart("node-0")
        return weakref.ref(world.scheduler)

    gc.collect()
    before, scheduler = set(os.listdir("/proc/self/fd")), run(tmp_path)
    World()  # which collects the last one
    assert scheduler() is None
    assert set(os.listdir("/proc/self/fd")) <= before


def test_waiting_takes_no_real_time_and_threads_keep_their_order():
    began, woken = time.perf_counter(), []
    with World(seconds=10**6):
        threads = [
            threading.Thread(target=lambda n=n: (time.sleep(n * 10**4), woken.append(n))) for n in (3, 1, 2)
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    assert woken == [1, 2, 3] and time.perf_counter() - began < 10**4


def test_a_wait_that_cannot_end_fails():
    with World(), pytest.raises(Stuck):
        threading.Event().wait()


@pytest.mark.simulated
@pytest.mark.parametrize("fault", ["kill", "pause", "cut"])
def test_a_node_is_missed_and_comes_back(cluster, world, fault):
    points, everyone, pid = filled(cluster), up(cluster), cluster.pid("node-1")
    world.cut(cluster.slots("node-1")) if fault == "cut" else getattr(cluster, fault)("node-1")
    eventually(lambda: up(cluster) == everyone - {"node-1"})
    files = set(cluster.data_dir("node-1").rglob("*.[0-9]*"))
    points.insert(range(1000, 1300), VECTORS)
    assert points.snapshot().rows == 600
    assert set(cluster.data_dir("node-1").rglob("*.[0-9]*")) == files
    world.heal()
    cluster.resume("node-1")
    cluster.up().wait_healthy()
    assert (cluster.pid("node-1") == pid) == (fault != "kill")


@pytest.mark.simulated
def test_a_cut_between_two_sides_leaves_the_clients_in_touch(cluster, world):
    filled(cluster)
    world.cut(cluster.slots("coordinator"), cluster.slots("node"))
    assert [each.name for each in cluster.client().collections()] == ["points"]
    with pytest.raises(Unavailable):
        cluster.transport().call("POST", "/v1/collections/points/snapshots", message={}, patience=1)


@pytest.mark.simulated
def test_a_patch_reaches_the_servers_only_when_asked_to(cluster, world, monkeypatch):
    monkeypatch.setattr(collections, "check_schema", None)
    cluster.client().create_collection("one", 8)
    assert collections.check_schema is None
    monkeypatch.undo()
    with world.everywhere():
        monkeypatch.setattr(collections, "check_schema", None)
    with pytest.raises(Error, match="not callable"):
        cluster.client().create_collection("two", 8)


@pytest.mark.simulated
def test_each_server_has_its_own_log_and_a_command_its_own_output(cluster, capsys):
    filled(cluster)
    assert "points" in cluster.run("collection", "list").stdout
    assert cluster.log("coordinator")
    for slot in cluster.slots("coordinator"):
        assert {line["process"] for line in cluster.log(slot.name)} <= {slot.name}
    assert capsys.readouterr() == ("", "")
