"""A restore goes by the recovery location, whichever disks are away, empty or put back to old images."""

import shutil

import pytest

from medoid.catalog import coordinators
from medoid.errors import Conflict, NotFound
from tests.support.backups import back_up, backups_held
from tests.support.cluster import eventually
from tests.support.purging import (
    Crowd,
    People,
    await_copies,
    collect_garbage,
    come_back,
    cut_short,
    forget_the_names,
    lose_catalog_without,
    problems,
    put_back,
    refusal,
    restore,
    restoring,
    stop_without,
)

pytestmark = pytest.mark.simulated


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, coordinators=1)


def hide_a_purge(cluster, steward, file, *, then=lambda crowd: None):
    """Afterwards the catalog is new, and of the disks only node-1's, which is away, has seen the purge."""
    crowd, image = Crowd(cluster), file.with_name("image")
    crowd.points.snapshot("v1")
    back_up(cluster, file)
    await_copies(cluster, steward)
    cluster.kill("node-2")
    shutil.copytree(cluster.data_dir("node-0"), image)
    state = crowd.purge(crowd.names[:3])
    steward.until("waiting")
    assert state()["waits_for_nodes"] == ["node-2"]
    then(crowd)
    put_back(cluster, "node-0", image)
    lose_catalog_without(cluster, "node-1")
    return crowd


def test_old_disks_bring_no_purged_row_back_and_the_restore_waits_for_the_mended_files(
    cluster, steward, tmp_path
):
    crowd = hide_a_purge(cluster, steward, file := tmp_path / "backup.json")
    assert f"no running node has all the files of {crowd.name}" in refusal(cluster, file)
    come_back(cluster)
    restore(cluster, crowd, file)
    assert (crowd.points.snapshots(), crowd.ids()) == ([], set(crowd.names[3:]))
    steward.until()
    assert (crowd.left_of(crowd.names[:3]), "purge" in problems(cluster)) == (set(), False)


def test_a_collection_that_was_left_out_is_restored_by_the_next_restore(cluster, steward, tmp_path):
    older, newer = tmp_path / "older.json", tmp_path / "newer.json"

    def write_again(crowd):
        crowd.write(crowd.names[:1])
        crowd.points.snapshot("v2")
        cluster.run("catalog", "backup", newer)

    crowd = hide_a_purge(cluster, steward, older, then=write_again)
    assert f"Left out: {crowd.name}" in cluster.run("catalog", "restore", older, "--skip-lost").stdout
    come_back(cluster)
    collect_garbage(steward)
    for file, again in (older, []), (newer, crowd.names[:1]):
        crowd.restore(file)
        steward.until()
        assert crowd.ids() == {*again, *crowd.names[3:]}
    assert crowd.ids("v2") == crowd.ids()


def test_a_restore_that_is_run_again_with_more_machines_keeps_nothing_of_the_first(
    cluster, steward, tmp_path
):
    crowd = hide_a_purge(cluster, steward, file := tmp_path / "backup.json")
    cut_short(cluster, file, skip_lost=True)
    assert "A restore is unfinished" in problems(cluster) and "abandon" not in problems(cluster)
    come_back(cluster)
    assert "Left out" not in restore(cluster, crowd, file)
    assert (crowd.points.snapshots(), crowd.ids()) == ([], set(crowd.names[3:]))


@pytest.mark.parametrize("others", ["away", "put back"])
def test_a_purge_goes_on_though_no_disk_has_heard_of_it(cluster, steward, tmp_path, others):
    """No call returns its rows, even before a steward has acted."""
    crowd, file, names = Crowd(cluster), tmp_path / "backup.json", ["node-0", "node-1", "node-2"]
    crowd.points.snapshot("clean")
    crowd.write([gone := f"{crowd.name}-gone"])
    picked, other = (
        crowd.keep(201, snapshot=crowd.points.snapshot("with").name),
        crowd.keep(2, exclude=[gone]),
    )
    held, picks = back_up(cluster, file), other.wait().ids
    await_copies(cluster, steward)
    if others == "away":
        cluster.up(nodes=5)
        cluster.kill(*names)
    for name in names:
        shutil.copytree(cluster.data_dir(name), tmp_path / name)
    state = crowd.purge([gone])
    for name in names:
        put_back(cluster, name, tmp_path / name)

    said = crowd.restore(file, away=["node-2", "node-3", "node-4"])
    assert "again" not in said and backups_held(cluster) == {held}
    with pytest.raises(NotFound, match="purged"):
        crowd.ids("with")
    picked, other = (cluster.client().job(job.id) for job in (picked, other))
    assert (picked.info.state, other.info.repeatable, other.wait().ids) == ("refused", False, picks)
    assert crowd.ids() == crowd.ids("clean") == set(crowd.names)
    come_back(cluster)
    steward.until()
    assert (state()["state"], state()["backups"], crowd.left_of([gone])) == ("done", [held], set())


def test_a_purge_that_waits_only_for_a_node_still_does_after_restores(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    await_copies(cluster, steward)
    cluster.kill("node-2")
    state = crowd.purge(crowd.names[:1])
    steward.until("waiting")
    for _ in range(2):
        crowd.restore(file, away=["node-2"])
        collect_garbage(steward)
        steward.do("purge")
        assert any("purges are unfinished" in note for note in cluster.client().status().notes)
        assert (state()["waits_for_nodes"], crowd.left_of(crowd.names[:1])) == (["node-2"], {"node-2"})
    come_back(cluster)
    steward.until()
    assert (state()["state"], crowd.left_of(crowd.names[:1])) == ("done", set())


def test_lists_holds_and_mends_need_no_copy_on_a_node(cluster, steward, tmp_path):
    crowd, older, newer = Crowd(cluster), tmp_path / "older.json", tmp_path / "newer.json"
    held = {back_up(cluster, file) for file in (older, newer)}
    cluster.kill("node-0")  # it keeps the rows
    crowd.purge(crowd.names[:1])
    steward.until("waiting")
    state = crowd.purge(crowd.names[1:2])
    stop_without(cluster, lambda path: any(kind in path.name for kind in ("-blob-", "-mend", "-roll-")))
    crowd.restore(older)
    assert (crowd.ids(), backups_held(cluster)) == (set(crowd.names[2:]), held)
    steward.until()
    assert (state()["state"], crowd.left_of(crowd.names[:2])) == ("done", set())


def test_a_purge_that_waited_for_a_namesake_reaches_it_from_old_disks(cluster, steward, tmp_path):
    crowd, bystander, file = Crowd(cluster), Crowd(cluster), tmp_path / "backup.json"
    forget_the_names(cluster, back_up(cluster, file))
    crowd.points.drop()
    People(cluster.client(), crowd.name).write(crowd.names[:1])
    await_copies(cluster, steward)
    cluster.kill("node-2")
    shutil.copytree(cluster.data_dir("node-0"), image := tmp_path / "image")
    crowd.purge(crowd.names[:1])
    steward.until("waiting")
    put_back(cluster, "node-0", image)
    crowd.restore(file, away=["node-1"])
    bystander.points = cluster.client().collection(bystander.name)
    assert (crowd.ids(), bystander.ids()) == (set(crowd.names[1:]), set(bystander.names))


def test_a_released_backup_brings_no_row_back_though_every_disk_is_put_back(cluster, steward, tmp_path):
    crowd, file, names = Crowd(cluster), tmp_path / "backup.json", ["node-0", "node-1", "node-2"]
    back_up(cluster, file)
    for name in names:
        shutil.copytree(cluster.data_dir(name), tmp_path / name)
    cluster.run("catalog", "release")
    crowd.purge(crowd.names[:1])
    steward.until()
    for name in names:
        put_back(cluster, name, tmp_path / name)
    lose_catalog_without(cluster)
    assert f"released, and may have rows of {crowd.name} that" in refusal(cluster, file)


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


def test_a_restore_is_refused_beside_a_coordinator_of_an_earlier_release(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    old = coordinators.CoordinatorInfo("old", "old", "", algorithm=6, release=6)
    lose_catalog_without(cluster, first=lambda store: coordinators.announce(store, old))
    assert "earlier release still runs on old" in cluster.run("catalog", "restore", file, code=2).stderr
    cluster.run("nodes", "remove", "old")
    restore(cluster, crowd, file)
    assert crowd.ids() == set(crowd.names)


def test_a_restore_does_not_hold_a_released_backup_whose_files_are_deleted(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file, "--keep", 1)
    await_copies(cluster, steward)
    only_held = set(cluster.data_dir("node-0").rglob("*-segment-*"))
    crowd.points.drop()
    crowd = Crowd(cluster)
    kept = back_up(cluster, file, "--keep", 1)
    eventually(lambda: collect_garbage(steward) or not any(path.exists() for path in only_held))
    crowd.restore(file)
    assert only_held and backups_held(cluster) == {kept}
    state = crowd.purge(crowd.names[:1])
    steward.until()
    assert (state()["state"], crowd.left_of(crowd.names[:1])) == ("done", set())
