"""Every coordinator must find the same folder in the recovery location."""

import shutil

import pytest

from medoid.coordinator.data.fencing.location import folder_of, own_folder
from medoid.errors import Unavailable
from medoid.storage.location import Location
from tests.data.helpers import coordinator
from tests.support.cluster import clean_env, run_medoid
from tests.support.purging import lose_catalog_without
from tests.support.stepping import Stepper

pytestmark = pytest.mark.simulated


async def folder_at(cluster, path, catalog):
    async with coordinator(cluster, recovery=Location.at(str(path))) as data:
        return await own_folder(data.context, catalog)


@pytest.mark.parametrize(
    ("given", "said"), [([], "needs a recovery location"), (["--recovery", ""], "is empty")]
)
def test_a_coordinator_does_not_start_without_one(cluster, given, said):
    place = "--credentials", cluster.home.credentials, "--host", "127.0.0.1", "--etcd", "127.0.0.1:1"
    assert said in run_medoid("coordinator", *place, *given, env=clean_env(), code=2).stderr


async def test_only_the_chosen_folder_or_a_copy_will_do(cluster, tmp_path):
    chosen = await folder_at(cluster, tmp_path / "first", "aaaaaa")
    shutil.copytree(tmp_path / "first", tmp_path / "copy")
    assert (await folder_at(cluster, tmp_path / "copy", "aaaaaa")).mark == chosen.mark
    shutil.rmtree(tmp_path / "first")  # as if it were not mounted
    for other in tmp_path / "other", tmp_path / "first":
        with pytest.raises(Unavailable, match="first"):
            await folder_at(cluster, other, "aaaaaa")
    assert list(tmp_path.iterdir()) == [tmp_path / "copy"]


async def test_catalogs_that_share_a_location_do_not_meet(cluster, tmp_path):
    one, other = [await folder_at(cluster, tmp_path, name) for name in ("bbbbbb", "cccccc")]
    await one.files.write("purges/1", b"")
    assert await other.files.names("purges") == []
    async with coordinator(cluster, recovery=Location.at(str(tmp_path))) as data:
        assert await (await folder_of(data.context, "bbbbbb")).files.names("purges") == ["1"]
        assert await folder_of(data.context, "dddddd") is None


def test_abandon_knows_the_machines_of_a_catalog_that_made_no_backup(start_cluster, tmp_path):
    Stepper(cluster := start_cluster(nodes=3, coordinators=1)).take_over()  # so no steward publishes a roll
    cluster.client().create_collection("rows", 2).insert([1], [[1, 2]])
    cluster.client().collection("rows").snapshot()
    lost = cluster.json("catalog", "list")["catalog"]
    lose_catalog_without(cluster)
    (folder := cluster.home.recovery / lost).rename(tmp_path / lost)
    assert "which machines the lost catalog had" in cluster.run("catalog", "abandon", lost, code=2).stderr
    (tmp_path / lost).rename(folder)
    lose_catalog_without(cluster, "node-1", "node-2")
    assert (
        "could acknowledge writes on the machines" in cluster.run("catalog", "abandon", lost, code=2).stderr
    )
    lose_catalog_without(cluster)
    cluster.run("catalog", "abandon", lost)
