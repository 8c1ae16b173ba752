"""Restores while some of the lost catalog's nodes are away, or have lost their disks."""

import asyncio
import shutil

import pytest
from msgspec import structs

from medoid.cli.launcher.planning import Wishes, plan
from medoid.coordinator.steward.steward import STEWARD
from medoid.errors import Conflict, Unavailable
from medoid.protocol.nodes import Join
from tests.data.helpers import coordinator, copies, flip
from tests.data.test_purge_orders import Crowd
from tests.data.test_purge_restores import as_release_2_wrote_it
from tests.support.backups import back_up
from tests.support.cluster import eventually


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, coordinators=1)


def nodes(cluster):
    return {each["name"]: each["up"] for each in cluster.transport().call("GET", "/v1/nodes")}


def lose_catalog_without(cluster, *absent):
    """The test's steward is in place from the start, since its taking over would start every node."""

    async def claim():
        async with cluster.etcd() as store:
            await store.txn((), [STEWARD.put("", "test")])

    cluster.down()
    cluster.wipe("etcd")
    cluster.start("etcd")
    eventually(lambda: succeeds(lambda: asyncio.run(claim())), what="a new catalog")
    present = {slot.name for slot in cluster.slots("node")} - set(absent)
    cluster.start("coordinator", *present)
    eventually(lambda: nodes(cluster).keys() == present, what="the other nodes")


def succeeds(call):
    try:
        call()
    except Unavailable:
        return False
    return True


@pytest.mark.parametrize("release", [2, 3])
def test_a_purge_waits_for_a_node_that_has_not_joined_since_a_restore(cluster, steward, tmp_path, release):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    if release == 2:
        as_release_2_wrote_it(cluster, file)
    lose_catalog_without(cluster, "node-0")
    said = cluster.run("catalog", "restore", file).stdout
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
    eventually(lambda: "node-3" in open_nodes(cluster), what="the roll")
    lose_catalog_without(cluster, "node-3")
    cluster.run("catalog", "restore", file)
    state = crowd.purge(crowd.names[:1])
    steward.until("waiting")
    assert (state()["state"], state()["waits_for_nodes"]) == ("waiting", ["node-3"])
    cluster.run("nodes", "remove", "node-3")
    steward.until()
    assert state()["state"] == "done"


def open_nodes(cluster):
    async def read():
        async with coordinator(cluster) as data:
            return {target.name for target in data.replicas.open_nodes()}

    return asyncio.run(read())


def test_a_node_gets_no_files_until_the_roll_names_it(cluster, tmp_path):
    Crowd(cluster)
    back_up(cluster, tmp_path / "backup.json")
    cluster.kill("coordinator")

    async def join():
        async with coordinator(cluster) as data:
            members = data.context.members
            known = structs.asdict(members.nodes["node-0"]) | {"name": "new", "machine": "new", "url": ""}
            assert await members.join(Join(**known, as_of=data.context.etcd.revision), b"") is None
            await members.refresh()
            before = {target.name for target in data.replicas.targets(["new"])}
            await data.publish_roll()
            await members.refresh()
            return before, {target.name for target in data.replicas.targets()}

    old = {"node-0", "node-1", "node-2"}
    assert asyncio.run(join()) == (old, old | {"new"})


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


@pytest.mark.parametrize("fate", ["away", "wiped", "damaged"])
def test_a_restore_does_not_follow_a_roll_that_may_not_be_the_last(cluster, steward, tmp_path, fate):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    eventually(lambda: any("node-0" in path.parts for path in copies(cluster, "roll")), what="a third copy")
    cluster.kill("node-0")  # it keeps the rows, and a roll without the purge
    earlier = set(copies(cluster))
    crowd.purge(crowd.names[:1])
    cluster.down()
    if fate == "wiped":
        cluster.wipe("node-1", "node-2")
    if fate == "damaged":
        for path in set(copies(cluster, "roll")) - earlier:
            flip(path)
    lose_catalog_without(cluster, *(["node-1", "node-2"] if fate == "away" else []))
    for _ in range(2):  # by the second time, the nodes know of the damage
        with pytest.raises(Conflict, match="later purges and backups"):
            cluster.transport().request("POST", "/v1/catalog/restore", body=file.read_bytes())

    if fate == "away":
        cluster.up()
        crowd.restore(file)
        assert crowd.ids() == set(crowd.names[1:])
    else:
        said = cluster.run("catalog", "restore", file, "--skip-lost").stdout
        assert f"Ask again for any of: {crowd.name}" in said
