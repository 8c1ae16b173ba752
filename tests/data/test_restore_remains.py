"""What a lost catalog had begun or named means the same after its restore."""

import asyncio

import pytest

from medoid.api.collections import BeginImport
from medoid.catalog.data import DROPPED
from medoid.cli.launcher.planning import Wishes, plan
from medoid.errors import NotFound
from tests.data.helpers import Tracked, copies
from tests.support.backups import back_up, end_the_window, lose_catalog
from tests.support.bare_http import CHANGES, plain
from tests.support.importing import column, stop_the_import_of_all
from tests.support.purging import (
    Crowd,
    await_copies,
    lose_catalog_without,
)
from tests.support.stepping import left_on, tick

pytestmark = pytest.mark.simulated


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, coordinators=1)


def test_an_import_keeps_its_turn_and_its_bars_through_restores(cluster, tmp_path):
    points, file = Tracked(cluster), tmp_path / "backup.json"
    begin = BeginImport(fingerprint="files", source="files")
    begun = cluster.client().collection(points.name).begin_import(begin)
    points.insert(range(5), import_id=begun.import_id, part=0)
    points.call("POST", "/deletes", {"ids": [0], "purge": True})
    del points.rows[0]
    for _ in range(2):
        back_up(cluster, file)
        lose_catalog(cluster)
        cluster.run("catalog", "restore", file)
        resumed = cluster.client().collection(points.name).begin_import(begin)
        assert (resumed.import_id, resumed.rows, resumed.parts) == (begun.import_id, 0, [])
        points.insert(range(5), import_id=begun.import_id, part=0)
    points.call("POST", f"/imports/{begun.import_id}/finish")
    del points.rows[0]
    points.check()


def test_a_restored_import_is_barred_from_ids_purged_before_and_after_the_backup(
    cluster, steward, name, tmp_path
):
    def purge(one):
        asked = {"ids": [one], "purge": True}
        cluster.transport().call("POST", f"/v1/collections/{name}/deletes", message=asked)

    client, file = cluster.client(), tmp_path / "backup.json"
    stop_the_import_of_all(client, name, tmp_path, {"all/a": [0], "all/b": [1, 2, 3], "later": [3]})
    client.import_files(name, tmp_path / "later.parquet")
    purge(1)
    back_up(cluster, file)
    purge(3)
    steward.until("collecting", "waiting")
    lose_catalog(cluster)
    cluster.run("catalog", "restore", file)
    (client := cluster.client()).import_files(name, tmp_path / "all", as_given=True)
    assert column(client.collection(name)) == {0: 0, 2: 1}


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


def test_a_late_request_for_a_dropped_collection_is_still_refused_after_restores(cluster, tmp_path):
    async def expire():
        async with cluster.etcd() as store:
            await store.txn((), [DROPPED.delete_under("")])

    client, file = cluster.client(), tmp_path / "backup.json"
    for name in ("again", "afterwards"):
        client.create_collection(name, 2).drop()
    for name in ("again", "first"):
        client.create_collection(name, 2)
    asyncio.run(expire())
    create = {"name": "retried", "dim": 2, "request_id": "once"}
    assert plain(cluster, "POST", "collections", create).status == 200
    client.drop_collection("retried")
    back_up(cluster, file)
    client.create_collection("lost", 2)
    cluster.run("catalog", "backup", tmp_path / "later.json")
    for _ in range(2):
        lose_catalog(cluster)
        cluster.run("catalog", "restore", file)
        back_up(cluster, file := tmp_path / "next.json")
    for name in ("afterwards", "lost", "new"):
        cluster.client().create_collection(name, 2)
    end_the_window(cluster)
    for name in ("again", "afterwards", "lost", "first", "new"):
        statuses = {
            plain(cluster, how, f"collections/{name}{to}", body).status for how, to, body in CHANGES[:2]
        }
        assert (name, statuses) == (name, {200 if name in ("first", "new") else 412})
    assert plain(cluster, "POST", "collections", create).status == 409
