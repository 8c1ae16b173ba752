"""A node that has long been dead is removed by itself, and may come back."""

import shutil
import time
from types import SimpleNamespace

import pytest

from medoid.coordinator.safety import Domains
from medoid.coordinator.upkeep.removals import _leaves_enough
from medoid.coordinator.upkeep.survey import Holdings
from medoid.protocol.nodes import NodeInfo
from tests.support.backups import back_up, lose_catalog
from tests.support.cluster import eventually
from tests.support.purging import Crowd, nodes

pytestmark = pytest.mark.simulated

AFTER = 70


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=5, coordinators=2, remove_after=AFTER)


@pytest.fixture
def crowd(cluster):
    crowd = Crowd(cluster, partitions=8)
    crowd.points.snapshot("v1")
    time.sleep(10)
    return crowd


def await_removal(cluster, name):
    eventually(lambda: name not in nodes(cluster), AFTER + 30, f"the removal of {name}")


def test_it_is_removed_in_its_time_and_a_person_may_still_remove_it(cluster, crowd):
    cluster.kill("node-4")
    time.sleep(AFTER - 10)
    assert "node-4" in nodes(cluster) and not cluster.is_healthy()
    await_removal(cluster, "node-4")
    assert "removed as dead" in cluster.run("status").stdout
    assert [each["name"] for each in cluster.status()["removed"]] == ["node-4"]
    assert crowd.ids("v1") == set(crowd.names)
    assert cluster.run("nodes", "remove", "node-4").stdout == "Removed node-4\n"
    assert "removed as dead" not in cluster.run("status").stdout


@pytest.mark.parametrize(("fault", "is_restored"), [("kill", False), ("pause", False), ("pause", True)])
def test_it_comes_back_and_loses_what_was_purged(cluster, crowd, tmp_path, fault, is_restored):
    purged = crowd.names[:40]
    back_up(cluster, tmp_path / "backup.json")
    dead = max(crowd.left_of(purged))
    getattr(cluster, fault)(dead)
    state = crowd.purge(purged)
    eventually(lambda: state()["waits_for_nodes"] == [dead], 65, "the purge to wait")
    await_removal(cluster, dead)
    eventually(lambda: "purges are unfinished" not in str(cluster.status()["notes"]), 60, "the purge")
    assert crowd.left_of(purged) == {dead}
    assert (state()["state"], state()["waits_for_nodes"]) == ("waiting", [dead])
    if is_restored:
        others = "coordinator", *nodes(cluster)
        cluster.kill(*others)
        cluster.wipe("etcd")
        cluster.start("etcd", *others)
        time.sleep(10)
        cluster.run("catalog", "restore", tmp_path / "backup.json")
        crowd.points = cluster.client().collection(crowd.name)
    cluster.resume(dead)
    cluster.start(dead)
    eventually(lambda: dead in nodes(cluster), 45, "its return")
    assert crowd.ids() == set(crowd.names[40:])
    eventually(lambda: not crowd.left_of(purged), 60, "the rows to leave its disk")
    cluster.wait_healthy()
    assert not cluster.status()["removed"]


def test_a_restores_leap_of_the_clock_counts_as_no_silence(cluster, crowd, tmp_path):
    back_up(cluster, tmp_path / "backup.json")
    dead = max(crowd.left_of(purged := crowd.names[:40]))
    lose_catalog(cluster)
    cluster.kill(dead)
    time.sleep(10)
    cluster.run("catalog", "restore", tmp_path / "backup.json")
    crowd.points = cluster.client().collection(crowd.name)
    state = crowd.purge(purged)
    time.sleep(AFTER - 10)
    assert dead in nodes(cluster) and state()["waits_for_nodes"] == [dead]
    await_removal(cluster, dead)


def test_one_that_was_cut_off_for_long_soon_joins_again(world, cluster):
    world.cut(cluster.slots("node-4"))
    time.sleep(AFTER + 30)
    assert "node-4" not in nodes(cluster)
    world.heal()
    eventually(lambda: "node-4" in nodes(cluster), 45, "its return")


def test_nodes_stay_while_their_files_lack_copies(cluster, crowd):
    cluster.kill("node-0", "node-1", "node-2")
    time.sleep(AFTER + 25)
    assert len(nodes(cluster)) == 5
    cluster.start("node-0")
    await_removal(cluster, "node-1"), await_removal(cluster, "node-2")
    cluster.kill("node-0")
    time.sleep(AFTER + 25)
    assert sorted(nodes(cluster)) == ["node-0", "node-3", "node-4"]


def test_nodes_stay_while_a_backups_files_are_only_there(start_cluster, tmp_path):
    cluster = start_cluster(nodes=7, coordinators=1, remove_after=AFTER)
    crowd = Crowd(cluster, partitions=1)
    crowd.points.snapshot("v1")
    back_up(cluster, tmp_path / "backup.json")
    crowd.points.drop()
    time.sleep(60)
    holders = crowd.left_of(crowd.names)
    assert len(holders) == 3
    cluster.kill("coordinator", *holders)  # so the steward does not know what they have
    cluster.start("coordinator")
    time.sleep(AFTER + 25)
    assert len(nodes(cluster)) == 7


def test_none_is_removed_while_the_catalog_may_have_been_replaced(cluster, crowd):
    shutil.move(cluster.home.recovery, away := cluster.dir / "away")
    cluster.kill("node-4")
    time.sleep(AFTER + 25)
    assert "node-4" in nodes(cluster)
    shutil.rmtree(cluster.home.recovery, ignore_errors=True)
    shutil.move(away, cluster.home.recovery)
    await_removal(cluster, "node-4")


def test_one_that_a_person_has_removed_stays_out_while_it_runs(world, cluster):
    cluster.run("nodes", "drain", "node-4")
    cluster.transport().call("POST", "/v1/nodes/remove", message={"names": ["node-4"]})
    time.sleep(40)
    world.cut(cluster.slots("node-4"))
    time.sleep(60)
    world.heal()
    time.sleep(30)
    assert "node-4" not in nodes(cluster)


def test_a_drain_outlasts_the_removal(cluster, crowd):
    cluster.transport().call("POST", "/v1/nodes/drain", message={"names": ["node-4"]})
    cluster.kill("node-4")
    await_removal(cluster, "node-4")
    cluster.up()
    assert [each["name"] for each in cluster.json("nodes", "list") if each["draining"]] == ["node-4"]


def test_a_later_failure_does_not_keep_a_node_whose_files_were_copied(start_cluster, tmp_path):
    cluster = start_cluster(nodes=6, coordinators=1, remove_after=100)
    crowd = Crowd(cluster, partitions=1)
    crowd.points.snapshot("v1")
    back_up(cluster, tmp_path / "backup.json")
    crowd.points.drop()
    time.sleep(45)
    first, second, _ = crowd.left_of(crowd.names)
    cluster.kill(first)
    time.sleep(85)
    cluster.kill(second)
    eventually(lambda: first not in nodes(cluster), 35, "its removal")


@pytest.mark.parametrize("away_for", [20, AFTER + 30])
def test_one_that_a_person_has_removed_stays_out_when_it_wakes(cluster, crowd, away_for):
    """The person means to wipe it, so it must take no new copies."""
    cluster.pause("node-4")
    time.sleep(away_for)
    assert cluster.transport().call("POST", "/v1/nodes/remove", message={"names": ["node-4"]}) == ["node-4"]
    time.sleep(60)
    cluster.resume("node-4")
    time.sleep(60)
    assert "node-4" not in nodes(cluster)
    cluster.restart("node-4")
    eventually(lambda: "node-4" in nodes(cluster), 20, "its return")
    cluster.pause("node-4")
    await_removal(cluster, "node-4")
    cluster.resume("node-4")
    eventually(lambda: "node-4" in nodes(cluster), 45, "its return")


def test_a_drained_one_stays_out_though_the_coordinators_stop_after_its_removal(cluster):
    cluster.run("nodes", "drain", "node-4")
    cluster.transport().call("POST", "/v1/nodes/remove", message={"names": ["node-4"]})
    cluster.kill("coordinator")
    time.sleep(60)
    cluster.start("coordinator")
    time.sleep(60)
    assert "node-4" not in nodes(cluster)


@pytest.mark.parametrize(
    ("racks", "may_go"), [("aabbcc", True), ("aabbc", False), ("abcdd", True), ("aaab", True)]
)
def test_the_last_machine_of_a_third_rack_stays(racks, may_go):
    place = {"box": "", "cores": 1, "memory": 0}
    known = {
        f"n{number}": NodeInfo(name=f"n{number}", machine=f"m{number}", rack=rack, url=f"u{number}", **place)
        for number, rack in enumerate(racks)
    }
    context = SimpleNamespace(members=SimpleNamespace(nodes=known, domains=Domains(known)))
    survey = SimpleNamespace(holdings={name: Holdings(answers=name != max(known)) for name in known})
    assert _leaves_enough(context, survey, max(known)) == may_go


def test_a_dead_coordinator_is_forgotten_in_its_time_and_may_come_back(cluster):
    def listed():
        processes = cluster.client().status().processes
        return {each.name: each.up for each in processes if each.role == "coordinator"}

    cluster.kill("coordinator-1")
    time.sleep(AFTER - 10)
    assert listed() == {"coordinator-0": True, "coordinator-1": False}
    eventually(lambda: listed() == {"coordinator-0": True}, 80, "its removal")
    assert cluster.client().status().healthy
    cluster.start("coordinator-1")
    eventually(lambda: listed().get("coordinator-1"), 30, "its return")
