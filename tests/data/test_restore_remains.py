"""What a lost catalog had begun or named means the same after its restore."""

import asyncio

import pytest

from medoid.api.collections import BeginImport
from medoid.cli.launcher.planning import Wishes, plan
from medoid.errors import NotFound
from tests.data.helpers import Tracked, copies
from tests.data.test_drains import left_on, tick
from tests.data.test_purge_orders import Crowd
from tests.data.test_restore_doubts import await_copies
from tests.data.test_restore_nodes import lose_catalog_without
from tests.operations.test_backups import back_up, lose_catalog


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
