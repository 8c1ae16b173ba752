"""Restores while some of the lost catalog's nodes are away, or have lost their disks."""

import shutil

import pytest

from medoid.cli.launcher.planning import Wishes, plan
from tests.support.backups import back_up
from tests.support.purging import Crowd, as_release_2_wrote_them, lose_catalog_without, nodes

pytestmark = pytest.mark.simulated


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, coordinators=1)


@pytest.mark.parametrize("release", [2, 5])
def test_a_purge_waits_for_a_node_that_has_not_joined_since_a_restore(cluster, steward, tmp_path, release):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    if release == 2:
        as_release_2_wrote_them(cluster, file)
    lose_catalog_without(cluster, "node-0")
    said = cluster.run("catalog", "restore", file, *["--skip-lost"] * (release == 2)).stdout
    cluster.run("catalog", "release")
    state = crowd.purge(crowd.names[:1])
    steward.until("waiting")
    assert (state()["state"], state()["waits_for_nodes"]) == ("waiting", ["node-0"])
    assert "node-0" in said
    assert len(cluster.client().collection(crowd.name).select(3).ids) == 3

    cluster.up()
    steward.until()
    assert (state()["state"], crowd.left_of(crowd.names[:1])) == ("done", set())


def test_a_purge_waits_for_a_node_that_joined_after_the_backup_until_it_is_removed(
    cluster, steward, tmp_path
):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    cluster.up(nodes=4)
    steward.do("purge")  # which publishes the roll
    lose_catalog_without(cluster, "node-3")
    cluster.run("catalog", "restore", file)
    state = crowd.purge(crowd.names[:1])
    steward.until("waiting")
    assert (state()["state"], state()["waits_for_nodes"]) == ("waiting", ["node-3"])
    cluster.run("nodes", "remove", "node-3")
    steward.until()
    assert state()["state"] == "done"


def test_new_nodes_take_writes_when_all_but_one_of_the_others_are_gone(cluster, tmp_path):
    crowd = Crowd(cluster)
    back_up(cluster, tmp_path / "backup.json")
    plan(cluster.home, Wishes(nodes=5))
    cluster.kill("node-0", "node-1")
    cluster.start("node-3", "node-4")
    crowd.write(["late"])
    assert crowd.ids() == {*crowd.names, "late"}


def test_disks_that_come_back_under_other_names_are_not_missed(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    cluster.down()
    plan(cluster.home, Wishes(nodes=6))
    for number in range(3):
        shutil.move(cluster.data_dir(f"node-{number}"), cluster.data_dir(f"node-{number + 3}"))
    lose_catalog_without(cluster, "node-0", "node-1", "node-2")
    cluster.run("catalog", "restore", file)
    assert nodes(cluster) == {"node-3": True, "node-4": True, "node-5": True}
    steward.do("mend", "mend")
    assert crowd.ids() == set(crowd.names)
