"""Upkeep goes on with two machines, and repair gives every kept file its copies."""

import asyncio
import resource

import pytest
from msgspec.structs import replace

from medoid.catalog.etcd import put
from medoid.coordinator.members import CHANGED, NODES
from medoid.coordinator.upkeep import repair
from tests.data.helpers import Tracked, copies
from tests.support.backups import back_up, lose_catalog
from tests.support.cluster import eventually
from tests.support.losses import blobs, waiting
from tests.support.outages import files_of, let_pass, stepped

pytestmark = pytest.mark.simulated


def test_the_count_of_an_older_collection_moves_during_an_outage(start_cluster):
    cluster, steward = stepped(start_cluster, 3)
    points = Tracked(cluster, partitions=1)
    points.insert(range(10))
    points.snapshot("v1")
    cluster.kill("node-2")
    both = points, Tracked(cluster, partitions=1)
    for each in both:
        each.insert(range(10, 30))
    steward.run_until(lambda: [each.call("GET")["rows"] for each in both] == [30, 20], within=30)
    for each in both:
        each.delete(range(10, 15))
    steward.run_until(lambda: [each.call("GET")["rows"] for each in both] == [25, 15], within=30)
    for each in both:
        each.check()


def delete_most_after(fault, start_cluster):
    cluster, steward = stepped(start_cluster, 3)
    points = Tracked(cluster, partitions=1, dim=128)
    points.insert(range(4000))
    steward.run_until(lambda: not waiting(points))

    def size():
        return sum(file.size for file in files_of(points))

    before = size()
    fault(cluster)
    points.delete(range(400, 4000))
    steward.run_until(lambda: size() < before / 2, what="the room")


def test_deletes_free_room_during_an_outage(start_cluster):
    delete_most_after(lambda cluster: cluster.kill("node-2"), start_cluster)


def test_deletes_free_room_while_a_disk_is_full(start_cluster):
    def refuse_files(cluster):
        resource.prlimit(cluster.pid("node-2"), resource.RLIMIT_FSIZE, (1000, resource.RLIM_INFINITY))

    delete_most_after(refuse_files, start_cluster)


def test_deletes_free_room_once_the_machine_is_back(start_cluster):
    def restart(cluster):
        cluster.kill("node-2")
        cluster.up()

    delete_most_after(restart, start_cluster)


def test_a_drain_counts_only_living_machines_and_costs_no_write_a_copy(start_cluster):
    cluster, _ = stepped(start_cluster, 4)
    cluster.kill("node-3")
    assert "start node-3" in cluster.run("nodes", "drain", "node-2", "--timeout", 0, code=2).stderr
    cluster.up()
    assert "drain goes on" in cluster.run("nodes", "drain", "node-2", "--timeout", 0, code=3).stderr

    cluster.kill("node-3")
    points = Tracked(cluster, partitions=1)
    eventually(lambda: "a drain cannot end" in str(cluster.status()["needs_person"]))
    points.insert(range(10))
    assert [set(file.holders) for file in waiting(points)] == [{"node-0", "node-1", "node-2"}]
    cluster.run("nodes", "undrain", "node-2")
    assert "drain goes on" in cluster.run("nodes", "drain", "node-3", "--timeout", 0, code=3).stderr


def label(cluster, first):
    """Those three nodes become one rack, and the others two more. Returns the others."""

    async def write():
        async with cluster.etcd() as store:
            nodes = {each.key: each.record for each in await NODES.scan(store)}
            others = sorted(nodes.keys() - set(first))
            racks = dict.fromkeys(first, "a") | {name: "bc"[at % 2] for at, name in enumerate(others)}
            labelled = [NODES.put(name, replace(nodes[name], rack=rack)) for name, rack in racks.items()]
            await store.txn((), [*labelled, put(CHANGED, b"")])
            return others

    return asyncio.run(write())


def test_a_file_that_only_a_backup_needs_is_spread_over_the_racks(start_cluster, tmp_path):
    cluster, steward = stepped(start_cluster, 5)
    points = Tracked(cluster, partitions=1)
    points.insert(range(100))
    back_up(cluster, tmp_path / "backup.json")
    (file,) = [each.file for each, _ in points.layout().stored()]
    points.call("DELETE")
    others = label(cluster, file.holders)
    eventually(lambda: "only one rack" in str(cluster.status()["problems"]))
    steward.run_until(lambda: file.name in {path.stem for path in copies(cluster, "segment", others)})
    steward.run_until(cluster.is_healthy)


def test_repair_takes_a_spare_from_another_rack_when_the_homes_are_full(start_cluster):
    cluster, steward = stepped(start_cluster, 6)
    points = Tracked(cluster, partitions=1)
    points.insert(range(100))
    points.snapshot()
    (file,) = [each.file for each, _ in points.layout().stored()]
    *full, roomy = label(cluster, file.holders)

    async def choose():
        async with steward.steward() as (data, acting):
            await acting._survey.take()
            for name in full:
                acting._survey.holdings[name].full = True
            listed = repair.Listed(file, None, (file.holders[0], *full))
            asked = acting._repair._nodes_to_ask(listed, frozenset()).nodes
            async with data.clock.stamp() as stamp:
                return asked, (await data.replicas.completed(file, stamp, [])).holders

    asked, completed = asyncio.run(choose())
    assert set(asked) == {roomy, *file.holders[:2]}
    assert len(set(completed) - set(file.holders)) == 1, "a new file gets such a copy before it is listed"


def test_a_backup_that_could_not_read_a_layout_keeps_and_repairs_its_segments(start_cluster, tmp_path):
    cluster, steward = stepped(start_cluster, 3)
    points = Tracked(cluster, partitions=1)
    points.insert(range(100))
    points.snapshot("v1")
    cluster.kill("node", "coordinator")
    aside = {path: path.rename(tmp_path / str(at)) for at, path in enumerate(copies(cluster, "layout"))}
    cluster.up()
    cluster.run("catalog", "backup", tmp_path / "backup.json", code=3)
    points.call("DELETE")
    segments = set(copies(cluster, "segment"))
    let_pass(steward, 60)
    assert set(copies(cluster, "segment")) == segments and len(segments) == 3

    cluster.kill("node")
    for path, moved in aside.items():
        moved.rename(path)
    segments.pop().unlink()
    cluster.up()
    let_pass(steward, 60)
    assert len(copies(cluster, "segment")) == 3
    lose_catalog(cluster)
    cluster.run("catalog", "restore", tmp_path / "backup.json")
    points.check("v1")


def test_a_lost_roll_is_made_again(start_cluster, tmp_path):
    cluster, steward = stepped(start_cluster, 3)
    points = Tracked(cluster, partitions=1)
    back_up(cluster, tmp_path / "backup.json")
    (lost,) = blobs(points, "roll/")
    cluster.kill("node")
    for path in copies(cluster, "roll"):
        path.unlink()
    cluster.up()
    steward.run_until(lambda: blobs(points, "roll/") != [lost])
    assert len(blobs(points, "roll/")) == 1
    steward.run_until(cluster.is_healthy)
