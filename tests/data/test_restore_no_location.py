"""Restoring what a cluster with no recovery location has left, and giving such a cluster one."""

import asyncio
import shutil
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from medoid.api.operations import RestoreOptions
from medoid.catalog import backups, etcd, records
from medoid.catalog.data import BLOBS
from medoid.catalog.rolls import Roll
from medoid.cli.launcher.planning import Wishes, plan
from medoid.coordinator.data.fencing.whereabouts import Whereabouts, whereabouts
from medoid.coordinator.members import CHANGED, NODES
from medoid.coordinator.recovery import restoring as restores
from medoid.errors import Conflict, Unavailable
from medoid.protocol.nodes import NodeInfo
from medoid.storage.container import pack
from tests.data.helpers import coordinator, copies, flip
from tests.support.backups import back_up, backups_held, restore_as_release_3_did
from tests.support.cluster import eventually
from tests.support.purging import (
    Crowd,
    await_copies,
    collect_garbage,
    come_back,
    file_under,
    lose_catalog_without,
    nodes,
    problems,
    put_back,
    refusal,
    restore,
    restoring,
    stop_without,
)
from tests.support.relocatable import Relocatable

pytestmark = pytest.mark.simulated


@pytest.fixture
def cluster(tmp_path_factory):
    with Relocatable(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster.begin()


def test_a_backup_from_before_there_was_a_location_knows_of_the_purges_since(cluster, steward, tmp_path):
    crowd, file, location = Crowd(cluster), tmp_path / "backup.json", cluster.dir / "recovery"
    crowd.purge(crowd.names[:1])
    steward.until()
    back_up(cluster, file)

    cluster.relocate(location)
    crowd.purge(crowd.names[1:2])
    cluster.home.recovery = tmp_path / "another"
    lose_catalog_without(cluster)
    assert f"{location}, and {tmp_path / 'another'} has none" in refusal(cluster, file)
    cluster.relocate(location)
    restore(cluster, crowd, file)
    steward.until()
    assert (crowd.ids(), crowd.left_of(crowd.names[:2])) == (set(crowd.names[2:]), set())


def test_a_restore_does_without_a_machine_only_if_told_to_and_keeps_the_other_backups(
    cluster, steward, tmp_path
):
    crowd, older, newer = Crowd(cluster), tmp_path / "older.json", tmp_path / "newer.json"
    back_up(cluster, older)
    crowd.write(["later"])
    back_up(cluster, newer)
    held = backups_held(cluster)
    await_copies(cluster, steward)
    lose_catalog_without(cluster, "node-0")
    assert "the disks of node-0 are out of reach" in refusal(cluster, older)
    said = restore(cluster, crowd, older, "--skip-lost")
    assert "Not back yet: node-0" in said and "Stop the lost catalog" not in said
    assert (crowd.ids(), backups_held(cluster)) == (set(crowd.names), held)
    come_back(cluster)
    collect_garbage(steward)
    crowd.restore(newer)
    assert crowd.ids() == {*crowd.names, "later"}


@pytest.mark.parametrize("fate", ["away", "wiped", "damaged"])
def test_a_restore_does_not_follow_a_roll_that_may_not_be_the_last(cluster, steward, tmp_path, fate):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    await_copies(cluster, steward)
    cluster.kill("node-0")  # it keeps the rows, and a roll without the purge
    earlier = set(copies(cluster))
    cluster.run("catalog", "release")
    crowd.purge(crowd.names[:1])
    cluster.kill("coordinator", "node")
    if fate == "wiped":
        cluster.wipe("node-1", "node-2")
    if fate == "damaged":
        for path in set(copies(cluster, "roll")) - earlier:
            flip(path)
    lose_catalog_without(cluster, *(["node-1", "node-2"] if fate == "away" else []))
    for _ in range(2):  # by the second time, the nodes know of the damage
        assert "a purge cannot be ruled out" in refusal(cluster, file)

    if fate == "away":
        come_back(cluster)
        restore(cluster, crowd, file)
        assert crowd.ids() == set(crowd.names[1:])
    else:
        options = "--skip-lost", *["--stopped"] * (fate == "wiped")
        assert f"Ask again for any of: {crowd.name}" in restore(cluster, crowd, file, *options)


def test_the_first_roll_in_a_location_waits_for_the_disks_that_the_last_one_names(cluster, steward, tmp_path):
    """Or a restore on just those disks, with that location lost, would not hear of the purges there."""
    crowd, file, new = Crowd(cluster), tmp_path / "backup.json", ("node-3", "node-4", "node-5")
    back_up(cluster, file)
    await_copies(cluster, steward)
    cluster.up(nodes=6)
    cluster.kill("node-0", "node-1", "node-2")
    cluster.relocate(tmp_path / "first")

    async def publish():
        async with coordinator(cluster) as data:
            await data.rolls.publish()

    with pytest.raises(Unavailable, match="only on node-0, node-1"):
        asyncio.run(publish())
    come_back(cluster)
    crowd.purge(crowd.names[:1])
    cluster.home.recovery = tmp_path / "another"
    lose_catalog_without(cluster, *new)
    assert f"in the recovery location {tmp_path / 'first'}, and" in refusal(cluster, file)


def test_a_restore_misses_the_new_machines_that_the_last_roll_names(cluster, steward, tmp_path):
    crowd, file, new = Crowd(cluster), tmp_path / "backup.json", ("node-3", "node-4", "node-5")
    back_up(cluster, file)
    await_copies(cluster, steward)
    cluster.run("catalog", "release")
    cluster.up(nodes=6)
    crowd.purge(crowd.names[:1])
    lose_catalog_without(cluster, *new)
    assert "node-3, node-4" in refusal(cluster, file)
    said = cluster.run("catalog", "restore", file, "--skip-lost", code=2).stderr
    assert "could acknowledge writes on" in said
    assert "Stop the lost catalog" in restore(cluster, crowd, file, "--skip-lost", "--stopped")


@pytest.mark.parametrize("command", ["restore", "abandon"])
def test_a_catalog_that_could_run_on_is_given_up_only_once_it_is_stopped(cluster, steward, tmp_path, command):
    Crowd(cluster)
    back_up(cluster, file := tmp_path / "backup.json")
    await_copies(cluster, steward)
    lost = cluster.json("catalog", "list")["catalog"]
    cluster.up(nodes=5)

    async def publish():
        async with coordinator(cluster) as data:
            await data.rolls.publish()

    asyncio.run(publish())
    cluster.kill("coordinator", "node")
    for path in copies(cluster, "roll"):  # wherever the last one lies, it stays within reach
        (cluster.data_dir("node-0") / "files" / path.name).write_bytes(path.read_bytes())
    lose_catalog_without(cluster, "node-2", "node-3", "node-4")
    words = ("restore", file, "--skip-lost") if command == "restore" else ("abandon", lost)
    assert "could acknowledge writes on" in cluster.run("catalog", *words, code=2).stderr
    assert "Stop the lost catalog" in cluster.run("catalog", *words, "--stopped").stdout


def test_a_restore_is_refused_while_only_silent_new_machines_know_of_a_purge(cluster, steward, tmp_path):
    crowd, file, new = Crowd(cluster), tmp_path / "backup.json", ("node-3", "node-4", "node-5")
    back_up(cluster, file)
    await_copies(cluster, steward)
    cluster.kill("node-0")  # its roll names none of the new nodes
    plan(cluster.home, Wishes(nodes=6))
    cluster.start(*new)
    eventually(lambda: all(map(nodes(cluster).get, new)), what="the new nodes")
    steward.do("purge")
    cluster.kill("node-1", "node-2")
    cluster.run("catalog", "release")
    crowd.purge(crowd.names[:1])
    cluster.start("node-1", "node-2")
    eventually(lambda: sum(nodes(cluster).values()) == 5, what="the old nodes")
    collect_garbage(steward)

    lose_catalog_without(cluster, *new)
    assert "node-3, node-4" in refusal(cluster, file)
    come_back(cluster)
    restore(cluster, crowd, file)
    assert crowd.ids() == set(crowd.names[1:])


def test_a_purge_that_the_lost_catalog_takes_during_a_restore_is_seen_on_the_nodes(
    cluster, steward, tmp_path
):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    earlier = {path.name for path in copies(cluster)}
    cluster.run("catalog", "release")
    crowd.purge(crowd.names[:1])
    lose_catalog_without(cluster)

    async def before_the_purge(context):
        places = await whereabouts(context)
        for name in [name for name in places if not any(each.startswith(name) for each in earlier)]:
            del places[name]
        return places

    async def run():
        async with coordinator(cluster) as data:
            await restores.restore(data, file.read_bytes(), RestoreOptions())

    with (
        patch.object(restores, "whereabouts", before_the_purge),
        pytest.raises(Unavailable, match="still running"),
    ):
        asyncio.run(run())
    restore(cluster, crowd, file)
    assert crowd.ids() == set(crowd.names[1:])


def test_a_released_backup_loses_only_the_collection_that_was_purged(cluster, steward, tmp_path):
    crowd, other, file = Crowd(cluster), Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    await_copies(cluster, steward)
    cluster.run("catalog", "release")
    cluster.kill("node-0")  # it keeps the rows
    crowd.purge(crowd.names[:1])
    steward.until("waiting")
    lose_catalog_without(cluster)
    assert f"released, and may have rows of {crowd.name} that" in refusal(cluster, file)
    assert f"Left out: {crowd.name}\n" in restore(cluster, other, file, "--skip-lost")


@pytest.mark.parametrize(("prefix", "cause"), [("purges/", "cannot go on"), ("holds/", "which files are")])
def test_a_restore_waits_for_a_list_or_a_hold_that_is_out_of_reach(cluster, steward, tmp_path, prefix, cause):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    state = crowd.purge(crowd.names[:1])
    back_up(cluster, file)
    back_up(cluster, tmp_path / "later.json")
    name = file_under(cluster, prefix)
    bring_back = stop_without(cluster, lambda path: path.name.startswith(name))
    with pytest.raises(Conflict, match=cause):
        restoring(cluster, file)
    bring_back()
    crowd.restore(file)
    steward.until()
    assert (state()["state"], crowd.left_of(crowd.names[:1])) == ("done", set())


def test_a_mend_that_is_on_the_roll_and_on_no_disk_is_missed(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    crowd.purge(crowd.names[:1])
    back_up(cluster, file)
    await_copies(cluster, steward)
    cluster.kill("node-0")  # it keeps the rows
    steward.until("waiting")
    stop_without(cluster, lambda path: "-mend" in path.name)
    with pytest.raises(Conflict, match=f"a purge of {crowd.name}"):
        restoring(cluster, file)
    assert f"Ask again for any of: {crowd.name}" in restore(cluster, crowd, file, "--skip-lost")
    assert f"back into {crowd.name}: ask" in problems(cluster)
    cluster.run("catalog", "release")
    crowd.purge(crowd.names[:1])
    assert "back into" not in problems(cluster)


def test_a_roll_from_before_the_backup_does_not_purge_rows_that_were_written_again(
    cluster, steward, tmp_path
):
    crowd, file, folder = Crowd(cluster), tmp_path / "backup.json", cluster.data_dir("node-0") / "files"
    crowd.purge(crowd.names[:1])
    await_copies(cluster, steward)
    shutil.copytree(folder, tmp_path / "away")
    steward.until()
    crowd.write(crowd.names[:1])
    back_up(cluster, file)
    stop_without(cluster, lambda path: "-roll-" in path.name)
    shutil.copytree(tmp_path / "away", folder, dirs_exist_ok=True)
    with pytest.raises(Conflict, match="as late as this backup"):
        restoring(cluster, file)
    restore(cluster, crowd, file, "--skip-lost")
    assert crowd.ids() == set(crowd.names)


def test_a_restore_needs_every_machine_and_a_missed_roll_is_seen_later(cluster, steward, tmp_path):
    crowd, file, image = Crowd(cluster), tmp_path / "backup.json", tmp_path / "image"
    back_up(cluster, file)
    await_copies(cluster, steward)
    cluster.kill("node-2")
    shutil.copytree(cluster.data_dir("node-0"), image)
    cluster.run("catalog", "release")
    crowd.purge(crowd.names[:1])
    put_back(cluster, "node-0", image)
    lose_catalog_without(cluster, "node-1")
    assert "the disks of node-1 are out of reach" in refusal(cluster, file)
    assert f"Ask again for any of: {crowd.name}" in restore(cluster, crowd, file, "--skip-lost")
    cluster.run("catalog", "backup", later := tmp_path / "with-the-rows.json")
    lose_catalog_without(cluster)
    assert "an earlier restore missed a roll" in refusal(cluster, later)


def test_a_late_disk_that_knows_of_a_purge_has_its_collection_named(cluster, steward, tmp_path):
    crowd, other, file = Crowd(cluster), Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    earlier = copies(cluster)
    cluster.run("catalog", "release")
    crowd.purge(crowd.names[:1])
    bring_back = stop_without(cluster, lambda path: path not in earlier)
    crowd.restore(file, "--skip-lost", away=["node-0"])
    bring_back()
    come_back(cluster)
    steward.do("mend")
    assert f"purged rows back into {crowd.name}:" in (said := problems(cluster)) and other.name not in said
    cluster.run("catalog", "release")
    crowd.purge(crowd.names[:1])
    steward.do("mend")
    assert "purged rows back" not in problems(cluster)


def test_files_on_machines_that_are_only_late_outlive_a_restore_without_them(cluster, steward, tmp_path):
    crowd, older, newer = Crowd(cluster), tmp_path / "older.json", tmp_path / "newer.json"
    back_up(cluster, older)
    later = Crowd(cluster)
    back_up(cluster, newer)
    cluster.down()
    plan(cluster.home, Wishes(nodes=4))
    (late := cluster.data_dir("node-3") / "files").mkdir(parents=True)
    for path in copies(cluster, "segment") + copies(cluster, "blob"):  # the blobs are the holds
        path.replace(late / path.name)
    (cluster.data_dir("node-1") / "disk-id").unlink()  # so two machines' disks count as away
    lose_catalog_without(cluster, "node-2", "node-3")
    cluster.run("catalog", "restore", older, "--skip-lost", "--stopped")
    come_back(cluster)
    collect_garbage(steward)

    later.restore(newer)
    crowd.points = cluster.client().collection(crowd.name)
    assert (crowd.ids(), later.ids()) == (set(crowd.names), set(later.names))


def forget_disks(cluster):
    """As a coordinator of release 0.2.0 records a node."""

    async def write():
        async with cluster.etcd() as store:
            found = await NODES.scan(store)
            unknown = [NODES.put(each.key, replace(each.record, disk="")) for each in found]
            await store.txn((), [*unknown, etcd.put(CHANGED, b"")])

    asyncio.run(write())


def test_an_empty_disk_does_not_pass_for_one_whose_id_is_not_on_record(cluster, steward, tmp_path):
    Crowd(cluster)
    forget_disks(cluster)
    back_up(cluster, file := tmp_path / "backup.json")
    cluster.down()
    cluster.wipe("node-0", "node-1")
    with pytest.raises(Conflict, match="the disks of node-0, node-1 are out of reach"):
        restoring(cluster, file)


def test_a_node_with_no_id_on_record_and_no_file_is_there_if_its_machine_is():
    names = ["a-0", "a-1", "a-2", "b-0"]
    known = [NodeInfo(name=name, machine=name[0], box="", cores=1, url="", algorithm=3) for name in names]
    places = Whereabouts()
    places.answered, places["lost-segment-1"] = known, ("a-0",)
    assert [node.name for node in places.absent(known, {"lost"}, {"a-0", "a-2"})] == ["a-2", "b-0"]


@pytest.mark.parametrize("release", [3, 4])
def test_a_stand_in_is_not_offered_or_abandoned_apart_from_its_catalog(cluster, steward, tmp_path, release):
    crowd, first, second = Crowd(cluster), tmp_path / "first.json", tmp_path / "second.json"
    back_up(cluster, first)
    lose_catalog_without(cluster)

    def write():
        crowd.points = cluster.client().collection(crowd.name)
        crowd.write(crowd.names[:1])
        crowd.points.snapshot()

    stand_in = restore_as_release_3_did(cluster, first, write)
    if release == 3:  # only a hold then tells whose files they are
        back_up(cluster, second)
        name = file_under(cluster, "roll/")
        roll = records.decode(read_blob(cluster, "roll/"), Roll)
        cluster.down()
        for path in copies(cluster, "roll"):
            if path.name.startswith(name):
                path.write_bytes(pack([records.encode(replace(roll, stand_ins=[]))]).data)
            else:
                path.unlink()
    lose_catalog_without(cluster)
    own = backups.decode(first.read_bytes()).time.catalog
    assert own in problems(cluster) and stand_in not in problems(cluster)
    assert f"belong to catalog {own}" in cluster.run("catalog", "abandon", stand_in, code=2).stderr

    restore(cluster, crowd, first)
    cluster.run("catalog", "release")
    crowd.purge(crowd.names[:1])
    steward.until()
    assert (crowd.left_of(crowd.names[:1]), "catalog" in problems(cluster)) == (set(), False)


def read_blob(cluster, prefix):
    async def read():
        async with coordinator(cluster) as data:
            (blob,) = await BLOBS.scan(data.context.etcd, prefix)
            return bytes(await data.replicas.read(blob.record))

    return asyncio.run(read())
