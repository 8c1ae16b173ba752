"""What each side may do when a cluster's machines are cut in two, and no recovery location can decide."""

import asyncio
import shutil

import pytest

from medoid.cli.launcher.planning import Wishes, plan
from medoid.errors import Unavailable
from tests.data.helpers import coordinator, copies
from tests.support.backups import back_up
from tests.support.cluster import eventually
from tests.support.purging import (
    Crowd,
    await_copies,
    lose_catalog_without,
    nodes,
    put_back,
    refusal,
    restore,
)
from tests.support.relocatable import Relocatable
from tests.support.stepping import Stepper

pytestmark = pytest.mark.simulated

MOST = "node-2", "node-3", "node-4"


@pytest.fixture
def cluster(tmp_path_factory):
    """It has no location, as release 0.6.0 allowed."""
    with Relocatable(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster.begin(nodes=5)


def publish(cluster):
    async def run():
        async with coordinator(cluster) as data:
            await data.rolls.publish()

    asyncio.run(run())


def test_the_smaller_side_goes_on_only_on_the_admins_word(start_cluster, tmp_path):
    """The others may have restored the catalog. It can neither remove them nor outnumber them."""
    Stepper(cluster := start_cluster(nodes=5, coordinators=1)).take_over()
    crowd, http = Crowd(cluster), cluster.transport()
    publish(cluster)
    cluster.kill("coordinator", *MOST)  # a new one has no earlier word to go by
    (location := cluster.home.recovery).rename(tmp_path / "away")
    location.touch()
    plan(cluster.home, Wishes(nodes=6))
    cluster.start("coordinator", "node-5")
    eventually(lambda: nodes(cluster).get("node-5"), what="the new node")
    with pytest.raises(Unavailable, match="recovery location"):
        publish(cluster)
    with pytest.raises(Unavailable, match="--not-restored"):
        http.call("POST", "/v1/nodes/remove", message={"names": MOST}, patience=0)
    with pytest.raises(Unavailable, match="acknowledges no change"):
        http.call("POST", f"/v1/collections/{crowd.name}/deletes", message={"ids": ["nobody"]}, patience=0)
    assert len(nodes(cluster)) == 6

    cluster.run("nodes", "remove", *MOST, "--not-restored")
    assert crowd.points.delete(["nobody"], find_snapshots=False).rows == 1
    location.unlink()
    (tmp_path / "away").rename(location)
    publish(cluster)


def lose_with_most_machines(cluster, steward):
    """A catalog with no backup and no purge. Wherever its files lie, the other machines have them too."""
    Crowd(cluster).points.snapshot()
    lost = cluster.json("catalog", "list")["catalog"]
    steward.do("purge")
    cluster.kill("coordinator", "node")
    for path in copies(cluster, nodes=MOST):
        for name in "node-0", "node-1":
            shutil.copy(path, cluster.data_dir(name) / "files" / path.name)
    return lost


def test_a_catalog_with_no_backup_is_abandoned_only_if_it_cannot_run_on(cluster, steward):
    lost = lose_with_most_machines(cluster, steward)
    lose_catalog_without(cluster, *MOST)
    assert "could acknowledge writes on" in cluster.run("catalog", "abandon", lost, code=2).stderr
    cluster.up()
    cluster.run("catalog", "abandon", lost)


def test_so_is_one_that_has_left_no_roll_within_reach(cluster, steward):
    lost = lose_with_most_machines(cluster, steward)
    for path in copies(cluster, "roll"):
        path.unlink()
    lose_catalog_without(cluster, *MOST)
    assert "which machines the lost catalog had" in cluster.run("catalog", "abandon", lost, code=2).stderr


def test_a_restore_does_without_one_of_five_machines_though_another_disk_is_old(cluster, steward, tmp_path):
    crowd, file, image = Crowd(cluster), tmp_path / "backup.json", tmp_path / "image"
    back_up(cluster, file)
    await_copies(cluster, steward)
    cluster.kill("node-0", "node-1")  # they hear of no purge
    shutil.copytree(cluster.data_dir("node-2"), image)
    cluster.run("catalog", "release")
    crowd.purge(crowd.names[:1])
    put_back(cluster, "node-2", image)
    lose_catalog_without(cluster, "node-3", "node-4")
    assert "the disks of node-3, node-4 are out of reach" in refusal(cluster, file)
    cluster.start("node-3")
    eventually(lambda: nodes(cluster).get("node-3"), what="the fourth node")
    said = restore(cluster, crowd, file)
    assert "Not back yet: node-4" in said and "Ask again" not in said
    assert crowd.ids() == set(crowd.names[1:])
