"""What a lost catalog had begun or named means the same after its restore."""

import asyncio

import pytest

from medoid.api.collections import BeginImport
from medoid.cli.launcher.planning import Wishes, plan
from medoid.errors import NotFound
from tests.data.helpers import Tracked, copies
from tests.data.test_drains import left_on, tick
from tests.data.test_purge_orders import Crowd
from tests.data.test_restore_doubts import await_copies, miss_a_purge, problems, restore
from tests.data.test_restore_nodes import lose_catalog_without, nodes
from tests.operations.test_backups import back_up, lose_catalog
from tests.support.cluster import eventually


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, coordinators=1)


def test_an_import_resumes_after_restores_without_sending_its_purged_rows_again(cluster, tmp_path):
    points, file = Tracked(cluster), tmp_path / "backup.json"
    begin = BeginImport(fingerprint="files", source="files")
    begun = cluster.client().collection(points.name).begin_import(begin)
    points.insert(range(5), import_id=begun.import_id, part=0)
    for _ in range(2):
        back_up(cluster, file)
        lose_catalog(cluster)
        cluster.run("catalog", "restore", file)
        resumed = cluster.client().collection(points.name).begin_import(begin)
        assert (resumed.import_id, resumed.rows, resumed.parts) == (begun.import_id, 5, [0])


def test_an_automatic_snapshots_name_is_not_given_to_other_rows(cluster, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    crowd.write(["undone"])
    undone = crowd.points.snapshot().name
    crowd.restore(file)
    crowd.write(["other"])
    assert crowd.points.snapshot().name == crowd.points.snapshot().name != undone
    with pytest.raises(NotFound):
        crowd.ids(undone)


def test_a_node_with_only_a_lost_catalogs_layouts_is_not_drained(cluster, steward, tmp_path):
    async def drain():
        async with steward.steward() as (data, acting):
            await data.context.members.set_draining(["node-0"], True)
            await tick(data, 60)
            return await left_on(acting, "node-0")

    Crowd(cluster)
    back_up(cluster, tmp_path / "backup.json")
    await_copies(cluster, steward)
    cluster.down()
    for path in copies(cluster, "segment", ["node-0"]) + copies(cluster, "batch", ["node-0"]):
        path.unlink()
    plan(cluster.home, Wishes(nodes=4))
    lose_catalog_without(cluster)
    assert asyncio.run(drain()) == 1


def test_word_of_a_missed_purge_is_neither_drained_nor_lost_with_its_disk(cluster, steward, tmp_path):
    def start(name):
        cluster.start(name)
        eventually(lambda: nodes(cluster).get(name), what=name)

    def add_a_node_that_stays_away(_):
        plan(cluster.home, Wishes(nodes=5))
        start("node-3")
        steward.do("purge")  # which writes the roll

    async def drain():
        async with steward.steward() as (data, acting):
            await data.context.members.set_draining(["node-1"], True)
            for _ in range(5):
                await tick(data, 20)
                await acting._mend()
            return await left_on(acting, "node-1")

    crowd = miss_a_purge(cluster, steward, file := tmp_path / "backup.json", add_a_node_that_stays_away)
    lose_catalog_without(cluster, "node-1", "node-3")
    restore(cluster, crowd, file)
    start("node-1")
    assert asyncio.run(drain())
    cluster.kill("node-1")
    eventually(lambda: f"back into {crowd.name}: ask" in problems(cluster), what="word of the purge")
    crowd.purge(crowd.names[:3])
    assert "back into" not in problems(cluster)


def test_a_write_with_only_a_request_id_is_not_made_again_after_a_restore(cluster, tmp_path):
    def delete(name, request):
        path = f"/v1/collections/{crowd.name}/deletes"
        cluster.transport().call("POST", path, message={"ids": [name]}, query={"request_id": request})

    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    delete(crowd.names[0], "saved")
    crowd.write(crowd.names[:1])
    back_up(cluster, file)
    delete(crowd.names[1], "undone")
    crowd.restore(file)
    delete(crowd.names[0], "saved")
    delete(crowd.names[1], "undone")
    assert crowd.ids() == set(crowd.names) - {crowd.names[1]}
