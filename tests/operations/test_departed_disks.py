"""A disk that has left the cluster is named until it is seen without the purged rows, or is cleared."""

import os
import shutil
import time

import pytest
from msgspec.structs import replace

from medoid.catalog import etcd
from medoid.catalog.departures import departing
from medoid.coordinator.purge import service
from medoid.coordinator.purge.memories import Memories
from medoid.node import joining
from tests.data.helpers import coordinator
from tests.support.backups import back_up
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


def settled(state):
    eventually(lambda: state()["state"] in ("waiting", "done"), 120, "the purge")
    return state()["state"], state()["waits_for_nodes"]


def removed(cluster):
    return [each["name"] for each in cluster.status()["removed"]]


def restore(cluster, crowd, file, away):
    others = "coordinator", *(slot.name for slot in cluster.slots("node") if slot.name != away)
    cluster.kill(*others)
    cluster.wipe("etcd")
    cluster.start("etcd", *others)
    time.sleep(10)
    cluster.run("catalog", "restore", file)
    crowd.points = cluster.client().collection(crowd.name)


def swap_disk(cluster, name):
    """The node's folder is on another file system from now on. Returns where the old one is."""
    cluster.kill(name)
    folder = cluster.data_dir(name)
    shutil.move(folder, shelf := cluster.dir / "shelf")
    (other := cluster.dir / "other-disk").mkdir()
    folder.symlink_to(other)
    cluster.start(name)
    return shelf


def test_a_purge_is_done_only_once_the_returned_disk_lacks_the_rows(cluster, crowd):
    cluster.pause(dead := max(crowd.left_of(purged := crowd.names[:40])))
    await_removal(cluster, dead)
    state = crowd.purge(purged)
    assert settled(state) == ("waiting", [dead])
    cluster.resume(dead)
    eventually(lambda: state()["state"] == "done", 120, "the purge")
    assert not crowd.left_of(purged)


def test_any_number_of_purges_name_it_until_it_is_cleared(world, cluster, crowd, monkeypatch):
    with world.everywhere():
        monkeypatch.setattr(service, "MAX_UNFINISHED", 1)
    cluster.kill("node-4")
    await_removal(cluster, "node-4")
    for name in crowd.names[:2]:
        assert settled(state := crowd.purge([name])) == ("waiting", ["node-4"])
    (cluster.dir / "ids.txt").write_text(crowd.names[2])
    said = cluster.run("delete", crowd.name, "--ids", cluster.dir / "ids.txt", "--purge").stdout
    assert "node-4" in said and "gone from every node" not in said
    cluster.run("nodes", "remove", "node-4")
    assert settled(state) == ("done", [])


def test_a_purge_that_had_ended_before_stays_done(cluster, crowd):
    assert settled(state := crowd.purge(crowd.names[:1])) == ("done", [])
    cluster.kill("node-4")
    await_removal(cluster, "node-4")
    assert settled(state) == ("done", [])


@pytest.mark.parametrize("is_backed_up_first", [True, False])
def test_it_is_named_after_a_restore(cluster, crowd, tmp_path, is_backed_up_first):
    back_up(cluster, file := tmp_path / "backup.json")
    cluster.kill("node-4")
    await_removal(cluster, "node-4")
    if not is_backed_up_first:
        back_up(cluster, file := tmp_path / "later.json")
    time.sleep(10)
    restore(cluster, crowd, file, away="node-4")
    assert removed(cluster) == ["node-4"]
    assert settled(crowd.purge(crowd.names[:40])) == ("waiting", ["node-4"])


@pytest.mark.parametrize("is_removed_first", [True, False])
def test_a_replaced_disk_is_named_and_cleared_apart_from_its_node(cluster, crowd, is_removed_first):
    disk = (cluster.data_dir("node-4") / "disk-id").read_text()[:8]
    if is_removed_first:
        cluster.kill("node-4")
        await_removal(cluster, "node-4")
    swap_disk(cluster, "node-4")
    eventually(lambda: removed(cluster) == [f"node-4@{disk}"], 60, "the old disk's record")
    cluster.wait_healthy()
    assert settled(state := crowd.purge(crowd.names[:40])) == ("waiting", [f"node-4@{disk}"])
    assert cluster.run("nodes", "remove", f"node-4@{disk}").stdout == f"Removed node-4@{disk}\n"
    assert settled(state) == ("done", []) and nodes(cluster)["node-4"]


def test_a_disk_that_was_replaced_while_the_catalog_was_lost_is_named(cluster, crowd, tmp_path):
    back_up(cluster, file := tmp_path / "backup.json")
    disk = (cluster.data_dir("node-4") / "disk-id").read_text()[:8]
    cluster.kill("coordinator")
    swap_disk(cluster, "node-4")
    restore(cluster, crowd, file, away=None)
    assert removed(cluster) == [f"node-4@{disk}"]


@pytest.mark.parametrize("is_removed_first", [True, False])
def test_a_folder_that_was_emptied_in_its_place_is_not_named(cluster, crowd, is_removed_first):
    cluster.wipe("node-4")
    if is_removed_first:
        await_removal(cluster, "node-4")
    cluster.up()
    assert settled(crowd.purge(crowd.names[:40])) == ("done", [])


@pytest.mark.parametrize("after", ["its removal", "a restore"])
def test_a_node_stays_out_while_its_disk_is_not_mounted(world, cluster, crowd, monkeypatch, tmp_path, after):
    folder, is_mount = os.path.realpath(cluster.data_dir("node-4")), os.path.ismount
    with world.everywhere():
        monkeypatch.setattr(
            joining.os.path, "ismount", lambda path: is_mount(path) or os.path.exists(f"{path}/mounted")
        )
    open(f"{folder}/mounted", "w").close()
    cluster.restart("node-4")
    time.sleep(10)
    back_up(cluster, tmp_path / "backup.json")
    cluster.wipe("node-4")
    if after == "a restore":
        restore(cluster, crowd, tmp_path / "backup.json", away=None)
    else:
        await_removal(cluster, "node-4")
        cluster.start("node-4")
    time.sleep(45)
    assert not nodes(cluster).get("node-4")
    assert "its disk is not mounted" in str(cluster.status())


@pytest.mark.parametrize("wakes_first", [True, False])
def test_one_that_a_person_has_removed_stays_out_after_a_restore(cluster, crowd, tmp_path, wakes_first):
    back_up(cluster, file := tmp_path / "backup.json")
    cluster.pause("node-4")
    cluster.transport().call("POST", "/v1/nodes/remove", message={"names": ["node-4"]})
    time.sleep(60)
    others = "coordinator", *nodes(cluster)
    cluster.kill(*others)
    cluster.wipe("etcd")
    cluster.start("etcd", *others)
    if wakes_first:
        cluster.resume("node-4")
    time.sleep(60)
    cluster.run("catalog", "restore", file)
    cluster.resume("node-4")
    time.sleep(60)
    assert "node-4" not in nodes(cluster)


def test_a_member_that_was_paused_through_a_restore_joins_by_itself(cluster, crowd, tmp_path):
    back_up(cluster, file := tmp_path / "backup.json")
    cluster.pause("node-4")
    restore(cluster, crowd, file, away="node-4")
    cluster.resume("node-4")
    eventually(lambda: nodes(cluster).get("node-4"), 45, "its return")


def test_a_node_that_falls_silent_before_its_memory_is_cleared_is_named(world, cluster, crowd, monkeypatch):
    release = Memories._release_ended_jobs

    async def without_one(self, asked):
        return await release(self, [node for node in asked if node.name != "node-4"])

    with world.everywhere():
        monkeypatch.setattr(Memories, "_release_ended_jobs", without_one)
    assert settled(crowd.purge(crowd.names[:40])) == ("waiting", ["node-4"])


@pytest.mark.parametrize("after", ["its removal", "a restore"])
async def test_a_machine_that_boots_unmounted_gets_no_other_name(cluster, after):
    async with coordinator(cluster) as data:
        members, store = data.context.members, data.context.etcd
        await members.refresh()
        was = replace(members.nodes["node-4"], name="m9-0", machine="m9", url="http://m9:1", disk="old")
        was = replace(was, mount="/data", folder="/data/m9-0")
        if after == "a restore":
            await members.expect([was], [], etcd.at_revision("nothing", 0))
        else:
            await store.txn((), [departing(was)])
        bare = replace(was, mount="/", disk="new")
        assert await members.former_name(bare) == "m9"
        assert await members.former_name(replace(bare, machine="m8", name="m8-0")) == ""
        assert await members.former_name(replace(bare, folder="/srv/m9-0", url="http://other:1")) == ""
