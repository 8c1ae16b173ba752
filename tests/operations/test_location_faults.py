"""A recovery location that is not mounted, or takes no writes."""

import pytest

from medoid.catalog.backups import RESTORE
from medoid.coordinator.data.fencing.location import CHOSEN
from medoid.coordinator.recovery.watch import _FAULTS
from medoid.errors import Unavailable
from tests.support.backups import back_up, lose_catalog
from tests.support.cluster import eventually, until

pytestmark = pytest.mark.simulated


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1)
    cluster.wait_healthy()
    return cluster


def problems(cluster):
    return " ".join(cluster.status()["problems"])


async def test_a_bare_mount_point_is_adopted_only_on_the_operators_word(cluster):
    cluster.run("catalog", "release")  # one from before says nothing about it
    cluster.kill("coordinator")
    cluster.home.recovery.rename(cluster.dir / "share")
    cluster.home.recovery.mkdir()
    cluster.up()
    async with cluster.etcd() as store:
        looks = set()

        async def has_looked_thrice():
            looks.update(each.revision for each in await _FAULTS.scan(store))
            return len(looks) >= 3 or any(cluster.home.recovery.iterdir())

        await until(has_looked_thrice)
    assert list(cluster.home.recovery.iterdir()) == []
    eventually(lambda: "does not find it" in problems(cluster))

    cluster.run("catalog", "release")
    cluster.wait_healthy()
    assert len(list(cluster.home.recovery.glob("*/mark"))) == 1


async def test_a_restore_leaves_no_moment_in_which_another_location_can_be_chosen(cluster, tmp_path):
    cluster.client().create_collection("rows", 2).insert([0], [[1, 2]])
    back_up(cluster, tmp_path / "backup.json")
    lose_catalog(cluster)
    cluster.run("catalog", "restore", tmp_path / "backup.json")
    async with cluster.etcd() as store:
        assert (await RESTORE.get(store, "")).revision in [each.revision for each in await CHOSEN.scan(store)]


def test_one_that_refuses_writes_is_named_until_it_takes_them_again(cluster, tmp_path):
    (folder,) = cluster.home.recovery.iterdir()
    blocked = [folder / "files", folder / "trials"]
    for path in blocked:  # they read as empty folders, and nothing can be written into them
        path.symlink_to(tmp_path / "nowhere")
    with pytest.raises(Unavailable, match="recovery location"):
        cluster.transport().call("POST", "/v1/catalog/backups", message={}, patience=0)
    eventually(lambda: "Backups and purges must wait" in problems(cluster))
    for path in blocked:
        path.unlink()
    cluster.wait_healthy()
