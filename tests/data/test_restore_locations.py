"""A recovery location that is out of reach, emptied, or not the lost catalog's."""

import asyncio
import shutil
from unittest.mock import patch

import pytest

from medoid.api.operations import RestoreOptions
from medoid.catalog.data import BLOBS
from medoid.catalog.purges import PURGES
from medoid.coordinator.recovery import restoring as restores
from medoid.errors import Unavailable
from medoid.storage.location import Location
from tests.data.helpers import coordinator, copies
from tests.support.backups import back_up
from tests.support.purging import (
    Crowd,
    await_copies,
    collect_garbage,
    cut_short,
    lose_catalog_without,
    refusal,
    restore,
    scan,
    stop_without,
)

pytestmark = pytest.mark.simulated


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, coordinators=1)


def test_a_purge_is_acknowledged_only_once_the_location_has_its_list(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    (copies_folder,) = cluster.home.recovery.glob("*/files")
    path, message = f"/v1/collections/{crowd.name}/deletes", {"ids": crowd.names[:1], "purge": True}

    def ask():
        cluster.transport().call("POST", path, message=message, query={"request_id": "once"}, patience=0)

    cluster.home.recovery.rename(unmounted := tmp_path / "unmounted")
    with pytest.raises(Unavailable, match="recovery location"):
        ask()
    assert (crowd.ids(), scan(cluster, PURGES)) == (set(crowd.names), [])
    shutil.rmtree(cluster.home.recovery, ignore_errors=True)
    unmounted.rename(cluster.home.recovery)

    with patch.object(Location, "write", side_effect=Unavailable("full")):
        copies_folder.rename(aside := tmp_path / "aside")
        copies_folder.touch()  # so no list can be written
        with pytest.raises(Unavailable, match="recovery location"):
            ask()
        copies_folder.unlink()
        aside.rename(copies_folder)
        with pytest.raises(Unavailable, match="full"):
            steward.do("purge")
    assert [each.record.info.matched for each in scan(cluster, PURGES)] == [None]
    assert "recovery" not in crowd.left_of(crowd.names[:1])
    ask()
    assert "recovery" in crowd.left_of(crowd.names[:1])
    steward.until()
    assert not crowd.left_of(crowd.names[:1])


def test_a_list_that_is_written_late_leaves_the_location_again(cluster, steward, tmp_path):
    crowd = Crowd(cluster)
    crowd.purge(crowd.names[:1])
    shutil.copytree(cluster.home.recovery, late := tmp_path / "late")
    steward.until()
    shutil.copytree(late, cluster.home.recovery, dirs_exist_ok=True)
    assert crowd.left_of(crowd.names[:1]) == {"recovery"}
    steward.do("purge")
    assert (crowd.left_of(crowd.names[:1]), len(list(cluster.home.recovery.glob("*/rolls/*")))) == (set(), 1)


def test_no_file_of_a_backup_is_deleted_before_the_location_has_its_mend(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    crowd.purge(crowd.names[:1])
    steward.do("purge")  # the next round would publish the mend
    assert scan(cluster, BLOBS, "mends/")
    collect_garbage(steward)
    crowd.restore(file)
    assert crowd.ids() == set(crowd.names[1:])


def test_a_running_cluster_fills_in_what_its_location_has_lost(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    crowd.purge(crowd.names[:1])
    steward.until("collecting")
    for folder in (*cluster.home.recovery.glob("*/rolls"), *cluster.home.recovery.glob("*/files")):
        shutil.rmtree(folder)
    steward.do("purge")
    crowd.restore(file, away=["node-0"])
    assert crowd.ids() == set(crowd.names[1:])


@pytest.mark.parametrize("fate", ["emptied", "without its rolls", "from before the backup"])
def test_a_restore_is_refused_if_the_location_is(cluster, steward, tmp_path, fate):
    crowd, file, location = Crowd(cluster), tmp_path / "backup.json", cluster.home.recovery
    back_up(cluster, tmp_path / "earlier.json")
    shutil.copytree(location, tmp_path / "from before the backup")
    back_up(cluster, file)
    crowd.purge(crowd.names[:1])
    cluster.kill("coordinator")
    shutil.copytree(location, tmp_path / "without its rolls", ignore=shutil.ignore_patterns("rolls"))
    (tmp_path / "emptied").mkdir()
    location.rename(tmp_path / "right")
    (tmp_path / fate).rename(location)
    lose_catalog_without(cluster)
    assert f"recovery location {location}, and" in refusal(cluster, file)

    shutil.copytree(tmp_path / "right", location, dirs_exist_ok=True)
    restore(cluster, crowd, file)
    assert crowd.ids() == set(crowd.names[1:])


def test_a_restore_is_refused_if_a_node_has_a_later_mend_than_the_location(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    shutil.copytree(cluster.home.recovery, copy := tmp_path / "copy")
    cluster.kill("node-0")  # it keeps the rows
    crowd.purge(crowd.names[:1])
    steward.until("waiting")
    shutil.rmtree(cluster.home.recovery)
    copy.rename(cluster.home.recovery)
    lose_catalog_without(cluster)
    assert "is an old copy" in refusal(cluster, file)
    restore(cluster, crowd, file, "--skip-lost")
    assert crowd.ids() == set(crowd.names[1:])


@pytest.mark.parametrize("is_released", [False, True])
def test_an_old_copy_of_the_location_shows_though_no_backup_was_mended(
    cluster, steward, tmp_path, is_released
):
    cluster.up(nodes=5)
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    shutil.copytree(cluster.home.recovery, copy := tmp_path / "copy")
    if is_released:
        cluster.run("catalog", "release")
    crowd.purge(crowd.names[:1])
    if is_released:
        steward.until("collecting")
    (roll,) = scan(cluster, BLOBS, "roll/")
    cluster.kill("coordinator")
    shutil.rmtree(cluster.home.recovery)
    copy.rename(cluster.home.recovery)
    lose_catalog_without(cluster, *(() if is_released else roll.record.holders))
    assert "is an old copy" in refusal(cluster, file)


def test_a_restore_without_the_location_applies_the_mends_and_is_not_forgotten(cluster, steward, tmp_path):
    crowd, older, newer = Crowd(cluster), tmp_path / "older.json", tmp_path / "newer.json"
    back_up(cluster, older)
    back_up(cluster, newer)
    await_copies(cluster, steward)
    cluster.kill("node-0")  # it keeps the rows
    crowd.purge(crowd.names[:1])
    steward.until("waiting")
    shutil.rmtree(cluster.home.recovery)
    assert f"Ask again for any of: {crowd.name}" in crowd.restore(newer, "--skip-lost")
    assert crowd.ids() == set(crowd.names[1:])
    lose_catalog_without(cluster)
    assert "has been restored without its recovery location" in refusal(cluster, older)


def test_a_purge_that_the_lost_catalog_takes_during_a_restore_is_not_missed(cluster, steward, tmp_path):
    crowd, file, location = Crowd(cluster), tmp_path / "backup.json", cluster.home.recovery
    back_up(cluster, file)
    shutil.copytree(location, before := tmp_path / "before")
    earlier = copies(cluster, "roll")
    crowd.purge(crowd.names[:1])
    stop_without(cluster, lambda path: "-roll-" in path.name and path not in earlier)
    location.rename(after := tmp_path / "after")
    before.rename(location)
    lose_catalog_without(cluster)
    take_over = restores.take_over

    async def be_overtaken_and_take_over(*arguments):
        shutil.copytree(after, location, dirs_exist_ok=True)
        return await take_over(*arguments)

    async def run():
        async with coordinator(cluster) as data:
            await restores.restore(data, file.read_bytes(), RestoreOptions())

    with (
        patch.object(restores, "take_over", be_overtaken_and_take_over),
        pytest.raises(Unavailable, match="still running"),
    ):
        asyncio.run(run())
    restore(cluster, crowd, file)
    assert crowd.ids() == set(crowd.names[1:])


def test_damaged_copies_in_the_location_are_read_from_the_nodes(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    crowd.purge(crowd.names[:1])
    cluster.kill("coordinator")
    purged, other = (name.encode() for name in crowd.names[:2])
    hold, ids = sorted(cluster.home.recovery.glob("*/files/*"), key=lambda path: purged in path.read_bytes())
    ids.write_bytes(ids.read_bytes().replace(purged, other))
    hold.write_bytes(hold.read_bytes()[:50])
    (hold.parents[1] / "rolls/Thumbs.db").write_text("no roll")
    crowd.restore(file)
    assert crowd.ids() == set(crowd.names[1:])


def test_a_restore_is_refused_if_the_roll_in_the_location_is_damaged(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    crowd.purge(crowd.names[:1])
    lose_catalog_without(cluster)
    (roll,) = cluster.home.recovery.glob("*/rolls/*")
    roll.write_bytes(roll.read_bytes().replace(b'"purges/', b'"purgez/'))
    assert f"rolls/{roll.name} is damaged" in refusal(cluster, file)
    assert f"Ask again for any of: {crowd.name}" in restore(cluster, crowd, file, "--skip-lost")


def test_a_roll_of_another_history_does_not_hide_later_purges(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    (roll,) = cluster.home.recovery.glob("*/rolls/*")
    shutil.copy(roll, roll.with_name("1" + roll.name[1:]))  # as after a restore that went without it
    crowd.purge(crowd.names[:1])
    crowd.restore(file)
    assert crowd.ids() == set(crowd.names[1:])


@pytest.mark.parametrize("has_the_delete", [True, False])
def test_what_a_restore_wrote_before_its_catalog_was_lost_too_is_erased(
    cluster, steward, tmp_path, has_the_delete
):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    if not has_the_delete:
        back_up(cluster, file)
    state = crowd.purge(crowd.names[:1])
    if has_the_delete:
        back_up(cluster, file)
    lose_catalog_without(cluster)
    cut_short(cluster, file)
    crowd.restore(file)
    steward.until("waiting")
    assert (state()["state"], crowd.left_of(crowd.names[:1])) == ("done", set())
    back_up(cluster, file)  # which is refused beside another catalog's rows


def test_the_location_names_a_restore_that_was_cut_short_if_no_node_does(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    crowd.purge(crowd.names[:1])
    back_up(cluster, file)
    lose_catalog_without(cluster)
    earlier = copies(cluster, "roll")
    cut_short(cluster, file)
    stop_without(cluster, lambda path: "-roll-" in path.name and path not in earlier)
    crowd.restore(file)
    steward.until()
    assert not crowd.left_of(crowd.names[:1])
