"""Backups and purges beside files that are out of reach."""

import asyncio
import shutil

import pytest

from medoid.catalog import backups, etcd, records
from medoid.catalog.data import BLOBS, File
from medoid.catalog.purges import erased_by, marked
from medoid.coordinator.upkeep.held import HeldFiles
from medoid.errors import Conflict, Error
from tests.data.helpers import copies
from tests.support.backups import back_up
from tests.support.purging import (
    Crowd,
    collect_garbage,
    lose_catalog_without,
    restore,
    restoring,
    stop_without,
)

pytestmark = pytest.mark.simulated


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, coordinators=1)


def whole_backups(cluster):
    return [each["whole"] for each in cluster.json("catalog", "list")["backups"]]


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
