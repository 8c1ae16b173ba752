"""What a restore could not see is kept, is looked at when it turns up, and is known to the next restore."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from medoid.catalog import backups, coordinators, etcd, records
from medoid.catalog.data import BLOBS, File
from medoid.catalog.gaps import Gap, after_following, unknown_since
from medoid.catalog.purges import erased_by, marked
from medoid.cli.launcher.planning import Wishes, plan
from medoid.coordinator.data.generations import tell
from medoid.coordinator.data.roll import Roll
from medoid.coordinator.data.whereabouts import Whereabouts
from medoid.coordinator.members import CHANGED, NODES
from medoid.coordinator.steward.held import HeldFiles
from medoid.errors import Conflict, Error
from medoid.protocol.generations import Generation
from medoid.protocol.nodes import NodeInfo
from medoid.storage.container import pack
from tests.data.helpers import coordinator, copies
from tests.data.test_purge import People
from tests.data.test_purge_orders import Crowd
from tests.data.test_purge_restores import file_under, restoring, scan, stop_without
from tests.data.test_restore_guards import cut_short
from tests.data.test_restore_nodes import lose_catalog_without, nodes
from tests.support.backups import back_up, restore_as_release_3_did
from tests.support.cluster import eventually


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, coordinators=1)


def problems(cluster):
    def read():
        found = cluster.client().status().problems
        return not any("could not be read" in each or "does not answer" in each for each in found) and [found]

    return " ".join(*eventually(read, what="the whole status"))


def await_copies(cluster, steward):
    eventually(lambda: steward.do("mend") or "copies are missing" not in problems(cluster))


def collect_garbage(steward):
    async def run():
        async with steward.steward() as (data, acting):
            for _ in range(4):
                await data.clock.advance(20, 3600)
                await acting._mend()

    asyncio.run(run())


def restore(cluster, crowd, file, *options):
    said = cluster.run("catalog", "restore", file, *options).stdout
    crowd.points = cluster.client().collection(crowd.name)
    return said


def come_back(cluster):
    cluster.up()
    eventually(lambda: all(nodes(cluster).values()), what="the late nodes")


def whole_backups(cluster):
    return [each["whole"] for each in cluster.json("catalog", "list")["backups"]]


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
    cluster.run("catalog", "restore", older, "--skip-lost")
    come_back(cluster)
    collect_garbage(steward)

    later.restore(newer)
    crowd.points = cluster.client().collection(crowd.name)
    assert (crowd.ids(), later.ids()) == (set(crowd.names), set(later.names))


def test_a_collection_that_was_left_out_for_its_purged_rows_is_left_out_again(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    Crowd(cluster)
    back_up(cluster, file)
    await_copies(cluster, steward)
    cluster.run("catalog", "release")
    cluster.kill("node-0")
    crowd.purge(crowd.names[:1])
    steward.until("waiting")
    steward.do("purge")
    restoring(cluster, file, skip_lost=True)
    with pytest.raises(Conflict, match=f"may have rows of {crowd.name} that"):
        restoring(cluster, file)


def test_a_released_backup_of_a_purged_collections_namesake_is_refused(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    await_copies(cluster, steward)
    cluster.run("catalog", "release")
    cluster.kill("node-0")  # it keeps the rows
    crowd.points.drop()
    People(cluster.client(), crowd.name).write(crowd.names[:1])
    crowd.purge(crowd.names[:1])
    steward.until("waiting")
    steward.do("purge")
    with pytest.raises(Conflict, match=f"may have rows of {crowd.name} that"):
        restoring(cluster, file)


@pytest.mark.xfail(raises=AssertionError, reason="a restore knows purges only by their lists")
def test_a_purge_that_waits_only_for_a_node_is_still_noted_after_a_restore(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    await_copies(cluster, steward)
    cluster.kill("node-2")
    crowd.purge(crowd.names[:1])
    steward.until("waiting")
    steward.do("purge")
    lose_catalog_without(cluster, "node-2")
    restore(cluster, crowd, file)
    assert any("purge" in note for note in cluster.client().status().notes)


def restore_with_no_roll(cluster, crowd, steward, file, is_followed):
    """The rolls and the segments are late, and come back after `--skip-lost` has left the collection out."""
    cluster.down()
    late = {path: path.read_bytes() for path in copies(cluster, "roll") + copies(cluster, "segment")}
    for path in late:
        path.unlink()
    lose_catalog_without(cluster)
    assert f"Left out: {crowd.name}" in cluster.run("catalog", "restore", file, "--skip-lost").stdout
    cluster.down()
    for path, content in late.items():
        path.write_bytes(content)
    if is_followed:
        come_back(cluster)
        collect_garbage(steward)
    lose_catalog_without(cluster)


@pytest.mark.parametrize("is_followed", [False, True])
def test_a_mended_collection_that_a_restore_with_no_roll_left_out_is_restored_by_the_next(
    cluster, steward, tmp_path, is_followed
):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    crowd.purge(crowd.names[:1])
    steward.until()
    steward.do("purge")
    restore_with_no_roll(cluster, crowd, steward, file, is_followed)
    restore(cluster, crowd, file)
    assert crowd.ids() == set(crowd.names[1:])


@pytest.mark.parametrize("is_followed", [False, True])
def test_a_missed_roll_does_not_vouch_for_a_collection_that_its_hold_left_out(
    cluster, steward, tmp_path, is_followed
):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    await_copies(cluster, steward)
    cluster.run("catalog", "release")
    cluster.kill("node-0")  # it keeps the rows
    crowd.purge(crowd.names[:1])
    steward.until("waiting")
    steward.do("purge")
    lose_catalog_without(cluster)
    cluster.run("catalog", "restore", file, "--skip-lost")  # holds it again, without the collection
    restore_with_no_roll(cluster, crowd, steward, file, is_followed)
    assert f"may have rows of {crowd.name} that" in cluster.run("catalog", "restore", file, code=2).stderr


def test_a_missed_purge_of_a_collection_that_was_left_out_is_known_to_the_next_restore(
    cluster, steward, tmp_path
):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    crowd.purge(crowd.names[:1])
    restore_with_no_roll(cluster, crowd, steward, file, is_followed=True)
    assert f"a purge of {crowd.name}" in cluster.run("catalog", "restore", file, code=2).stderr


def miss_a_purge(cluster, steward, file, then=lambda crowd: None):
    """Afterwards the catalog is new, and only node-1, which is down, knows of the purge of three rows."""
    crowd, image = Crowd(cluster), file.with_name("image")
    crowd.points.snapshot("v1")
    back_up(cluster, file)
    await_copies(cluster, steward)
    cluster.kill("node-2")
    shutil.copytree(cluster.data_dir("node-0"), image)
    crowd.purge(crowd.names[:3])
    steward.until("waiting")
    steward.do("purge")
    then(crowd)
    cluster.down()
    cluster.wipe("node-0")
    shutil.copytree(image, cluster.data_dir("node-0"))
    lose_catalog_without(cluster, "node-1")
    return crowd


def test_a_purge_that_only_a_late_machine_knows_of_is_made_again(cluster, steward, tmp_path):
    crowd = miss_a_purge(cluster, steward, file := tmp_path / "backup.json")
    restore(cluster, crowd, file)
    crowd.write(["new"])
    come_back(cluster)
    assert f"missed a purge of {crowd.name}" in problems(cluster)
    steward.do("mend")
    assert crowd.ids() == {"new", *crowd.names[3:]}
    steward.until()
    assert not crowd.left_of(crowd.names[:3])
    assert "purge" not in problems(cluster)
    crowd.restore(file)
    assert crowd.ids() == set(crowd.names[3:])


def test_a_purge_that_is_made_again_spares_what_a_later_backup_has_from_after_it(cluster, steward, tmp_path):
    older, newer = tmp_path / "older.json", tmp_path / "newer.json"

    def write_again(crowd):
        crowd.write(crowd.names[:1])
        crowd.points.snapshot("v2")
        cluster.run("catalog", "backup", newer)

    crowd = miss_a_purge(cluster, steward, older, write_again)
    restore(cluster, crowd, older)
    come_back(cluster)
    steward.do("mend")
    assert crowd.ids() == set(crowd.names[3:])
    steward.until("waiting")

    for file, again in (newer, crowd.names[:1]), (older, []), (newer, crowd.names[:1]):
        lose_catalog_without(cluster)
        restore(cluster, crowd, file)
        steward.until("waiting")
        assert crowd.ids() == {*again, *crowd.names[3:]}
    assert crowd.ids("v2") == crowd.ids()


def test_a_restore_is_refused_beside_a_coordinator_that_would_delete_a_missed_roll(
    cluster, steward, tmp_path
):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    lose_catalog_without(cluster)

    async def join():
        async with cluster.etcd() as store:
            await coordinators.announce(store, coordinators.CoordinatorInfo("old", "old", "", algorithm=3))

    asyncio.run(join())
    assert "earlier release still runs on old" in cluster.run("catalog", "restore", file, code=2).stderr
    cluster.run("nodes", "remove", "old")
    restore(cluster, crowd, file)
    assert crowd.ids() == set(crowd.names)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no running disk has heard of the purge")
def test_purged_rows_stay_out_before_the_late_machine_joins(cluster, steward, tmp_path):
    crowd = miss_a_purge(cluster, steward, file := tmp_path / "backup.json")
    restore(cluster, crowd, file)
    assert crowd.ids() == set(crowd.names[3:])


def test_a_missed_purge_whose_ids_were_written_since_is_named_until_it_is_asked_for(
    cluster, steward, tmp_path
):
    crowd = miss_a_purge(cluster, steward, file := tmp_path / "backup.json")
    restore(cluster, crowd, file)
    crowd.write(crowd.names[:1])
    come_back(cluster)
    collect_garbage(steward)
    assert crowd.ids() == set(crowd.names)
    assert f"back into {crowd.name}: ask" in problems(cluster)

    with pytest.raises(Conflict, match="an earlier restore missed it"):
        restoring(cluster, file)
    assert f"Ask again for any of: {crowd.name}" in restore(cluster, crowd, file, "--skip-lost")
    assert f"back into {crowd.name}: ask" in problems(cluster)
    crowd.purge(crowd.names[:3])
    assert "back into" not in problems(cluster)


@pytest.mark.parametrize("backed_up", [False, True])
def test_the_next_restore_sees_the_roll_that_one_has_missed(cluster, steward, tmp_path, backed_up):
    crowd = miss_a_purge(cluster, steward, file := tmp_path / "backup.json")
    restore(cluster, crowd, file)
    if backed_up:
        back_up(cluster, file := tmp_path / "with-the-rows.json")
    lose_catalog_without(cluster)
    if backed_up:
        assert "an earlier restore missed it" in cluster.run("catalog", "restore", file, code=2).stderr
    else:
        restore(cluster, crowd, file)
        assert (crowd.ids(), "purge" in problems(cluster)) == (set(crowd.names[3:]), False)


def test_a_missed_purge_is_remembered_by_the_restore_of_a_backup_without_its_collection(
    cluster, steward, tmp_path
):
    crowd = miss_a_purge(cluster, steward, file := tmp_path / "backup.json")
    restore(cluster, crowd, file)
    cluster.run("catalog", "backup", with_rows := tmp_path / "with-the-rows.json")
    crowd.points.drop()
    cluster.run("catalog", "backup", without := tmp_path / "without.json")
    lose_catalog_without(cluster)
    cluster.run("catalog", "restore", without)
    lose_catalog_without(cluster)
    assert "an earlier restore missed it" in cluster.run("catalog", "restore", with_rows, code=2).stderr


def test_a_restore_that_is_run_again_with_more_machines_keeps_nothing_of_the_first(
    cluster, steward, tmp_path
):
    crowd = miss_a_purge(cluster, steward, file := tmp_path / "backup.json")
    cut_short(cluster, file)
    assert "A restore is unfinished" in problems(cluster) and "abandon" not in problems(cluster)
    come_back(cluster)
    restore(cluster, crowd, file)
    assert (crowd.points.snapshots(), crowd.ids()) == ([], set(crowd.names[3:]))


def test_a_mend_that_is_on_the_roll_and_on_no_disk_is_missed(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    cluster.kill("node-0")  # it keeps the rows
    crowd.purge(crowd.names[:1])
    steward.until("waiting")
    steward.do("purge")
    stop_without(cluster, lambda path: "-mend" in path.name)
    with pytest.raises(Conflict, match=f"a purge of {crowd.name}"):
        restoring(cluster, file)


def forget_disks(cluster, **changes):
    """As a coordinator of release 0.2.0 records a node."""

    async def write():
        async with cluster.etcd() as store:
            found = await NODES.scan(store)
            unknown = [NODES.put(each.key, replace(each.record, disk="", **changes)) for each in found]
            await store.txn((), [*unknown, etcd.put(CHANGED, b"")])

    asyncio.run(write())


def test_an_empty_disk_does_not_pass_for_one_whose_id_is_not_on_record(cluster, steward, tmp_path):
    Crowd(cluster)
    forget_disks(cluster, algorithm=3)  # which cannot be asked
    back_up(cluster, file := tmp_path / "backup.json")
    cluster.down()
    cluster.wipe("node-0", "node-1")
    with pytest.raises(Conflict, match="the disks of node-0, node-1 are out of reach"):
        restoring(cluster, file)


def test_a_disk_whose_id_is_not_on_record_is_asked_for_it(cluster):
    disks = {each.key: each.record.disk for each in scan(cluster, NODES)}
    forget_disks(cluster)
    eventually(lambda: {each.key: each.record.disk for each in scan(cluster, NODES)} == disks)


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
    crowd.purge(crowd.names[:1])
    steward.until()
    assert (crowd.left_of(crowd.names[:1]), "catalog" in problems(cluster)) == (set(), False)


def read_blob(cluster, prefix):
    async def read():
        async with coordinator(cluster) as data:
            (blob,) = await BLOBS.scan(data.context.etcd, prefix)
            return bytes(await data.replicas.read(blob.record))

    return asyncio.run(read())


@pytest.mark.parametrize("kind", ["layout", "batch"])
def test_a_lost_file_of_one_collection_does_not_stop_the_backup_of_the_others(
    cluster, steward, tmp_path, kind
):
    sound, file = Crowd(cluster), tmp_path / "backup.json"
    sound.points.snapshot()
    before, broken = {path.name for path in copies(cluster)}, Crowd(cluster)
    broken.points.snapshot()
    own = f"-{kind}-"
    if kind == "batch":
        broken.write(["unsealed"])
    stop_without(cluster, lambda path: own in path.name and path.name not in before)
    back_up(cluster.up(), file, code=3)
    assert whole_backups(cluster) == [False]
    with pytest.raises(Conflict, match=broken.name):
        restoring(cluster, file)
    restore(cluster, sound, file, "--skip-lost")
    assert sound.ids() == set(sound.names)


def test_a_purge_names_what_keeps_it_from_knowing_that_the_rows_are_gone(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    before, broken = {path.name for path in copies(cluster)}, Crowd(cluster)
    broken.points.snapshot()
    back_up(cluster, file)
    cluster.down()
    segment = next(path for path in copies(cluster, "segment") if path.name in before)
    shutil.copy(segment, segment.with_name("abcdef" + segment.name[6:]))  # as a restore by 0.3.0 could
    lose_catalog_without(cluster)
    restore(cluster, crowd, file)
    cluster.run("catalog", "release")
    stop_without(cluster, lambda path: path.name.startswith(layout_of(file, broken.name)))
    catalog = segment.name.partition("-")[0]
    shutil.copy(
        segment, nameless := segment.with_name(f"{catalog}-segment-{'0' * 20}.1")
    )  # as 0.3.0 named them
    cluster.up()
    state = crowd.purge(crowd.names)
    steward.until("collecting")
    collect_garbage(steward)
    steward.do("purge")
    assert (state()["waits_for_collections"], nameless.exists()) == ([broken.name], True)
    cluster.client().collection(broken.name).drop()
    steward.until("waiting")
    assert (state()["waits_for_backups"], state()["waits_for_collections"]) == (["catalog abcdef"], [])
    cluster.run("catalog", "abandon", "abcdef")
    steward.until()
    assert not crowd.left_of(crowd.names)


def test_an_unreadable_list_of_files_does_not_stall_the_purge_of_another_collection(cluster, steward):
    crowd = Crowd(cluster)
    crowd.points.snapshot()
    before, broken = {path.name for path in copies(cluster)}, Crowd(cluster)
    broken.points.snapshot()
    bring_back = stop_without(cluster, lambda path: "-layout-" in path.name and path.name not in before)
    cluster.up()
    crowd.purge(crowd.names[:1])
    steward.until()
    assert not crowd.left_of(crowd.names[:1])

    collect_garbage(steward)
    bring_back()
    cluster.up()
    assert broken.ids() == set(broken.names)


def layout_of(file, name):
    (saved,) = (
        each for each in backups.decode(file.read_bytes()).collections if each.collection.name == name
    )
    return saved.head.layout.name


def test_a_mended_backup_is_repaired_while_a_purge_collects(cluster, steward, tmp_path):
    crowd = Crowd(cluster)
    back_up(cluster, tmp_path / "backup.json")
    crowd.purge(crowd.names[:1])
    before = {path.name for path in copies(cluster, "segment")}
    steward.until("collecting")
    crowd.points.drop()  # so only the backup needs them
    mended = {name for name in held_files(steward) if "-segment-" in name}
    cluster.wipe("node-0")
    cluster.up()
    steward.do("mend", "mend")
    assert mended - {name.partition(".")[0] for name in before}
    assert mended <= {path.name.partition(".")[0] for path in copies(cluster, "segment", ["node-0"])}


def held_files(steward):
    async def read():
        async with steward.steward() as (data, _):
            return set().union(*(h.files for h in await HeldFiles(data.context.etcd, data.replicas).read()))

    return asyncio.run(read())


@pytest.mark.parametrize("key", ["roll/digest", "mends/backup/uid"])
def test_the_records_of_rolls_and_mends_stop_release_2(key, monkeypatch):
    file = File("name", 1, "digest", ("node",))
    with monkeypatch.context() as patch:
        patch.setattr(etcd, "put", lambda _, value, lease: value)
        stored, other = BLOBS.put(key, file), BLOBS.put("holds/backup", file)
    assert records.decode(stored, File) == file
    monkeypatch.setattr(records, "FORMAT", 2)
    assert records.decode(other, File) == file
    with pytest.raises(Error, match="format 3"):
        records.decode(stored, File)


def test_a_delete_names_a_deleted_snapshot_that_a_kept_job_holds_on_to(cluster):
    crowd = Crowd(cluster)
    job = crowd.points.submit(3, snapshot=crowd.points.snapshot("v1").name)
    job.wait()
    crowd.points.delete_snapshot("v1")
    job.keep()
    assert crowd.points.delete(crowd.names[:2]).snapshots == {"v1": 2}


def test_a_mark_is_not_taken_for_that_of_a_collection_whose_uid_begins_alike():
    marks = marked({}, "abc1", 50)
    assert (erased_by(marks, "abc1"), erased_by(marks, "abc2"), marks["abc"]) == (50, -1, 50)
    marks["abc"] = 60  # by release 0.3.0, for any of them
    marks |= marked(marks, "abc3", 70)
    assert [erased_by(marks, uid) for uid in ("abc1", "abc2", "abc3", "abd")] == [60, 60, 70, -1]


def test_a_roll_is_news_only_if_no_restore_on_the_way_here_has_followed_it():
    gaps = [Gap((10, 1), 1000), Gap((1010, 1), 2000)]
    other_restore = [Gap((5, 1), 900)]
    rolls = {
        "followed": ((10, 1), []),
        "missed by the first": ((10, 2), []),
        "followed by the second": ((1005, 1), gaps[:1]),
        "missed by the second": ((1020, 1), gaps[:1]),
        "own": ((2000, 1), gaps),
        "of another restore": ((3000, 1), other_restore),
    }
    news = {name: since for name, roll in rolls.items() if (since := unknown_since(gaps, *roll))}
    assert news == {
        "missed by the first": (10, 1),
        "missed by the second": (1010, 1),
        "of another restore": (5, 1),
    }
    for roll in rolls.values():
        assert unknown_since(after_following(gaps, *roll), *roll) is None


@pytest.mark.parametrize("is_restored_elsewhere", [False, True])
def test_an_abandoned_name_is_spared_once_another_catalog_has_it(cluster, steward, is_restored_elsewhere):
    async def restore_elsewhere():
        async with coordinator(cluster) as data:
            later = {"abcdef": Generation(1 << 62, "later")}
            await tell(data.context, later, data.context.members.nodes.values())

    Crowd(cluster).points.snapshot()
    segment = next(iter(copies(cluster, "segment")))
    cluster.down()
    shutil.copy(segment, foreign := segment.with_name(f"abcdef-segment-{'0' * 20}.1"))
    cluster.run("up", code=None)  # it is unhealthy beside those files
    cluster.run("catalog", "abandon", "abcdef")
    if is_restored_elsewhere:
        asyncio.run(restore_elsewhere())
    collect_garbage(steward)
    assert foreign.exists() == bool(is_restored_elsewhere)
