"""A purge deletes the files of the exports that had stopped before it, or names their folders."""

import os
import shutil
import threading
import time

import numpy as np
import pytest

from medoid.api.export import MARKER
from medoid.coordinator.transfers import exporting
from medoid.errors import Conflict
from medoid.exporting.folder import Folder
from medoid.protocol.exports import PUBLISH
from tests.support.backups import back_up, lose_catalog
from tests.support.cluster import eventually
from tests.support.exports import Steps
from tests.support.purging import Crowd

pytestmark = pytest.mark.simulated


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, coordinators=1)


@pytest.fixture
def crowd(cluster, tmp_path):
    (tmp_path / "shared").mkdir()
    cluster.client().allow_location(f"file://{tmp_path}/shared", team="admin", write=True)
    crowd = Crowd(cluster)
    crowd.points.snapshot("v1")
    return crowd


@pytest.fixture
def stop(world, cluster, crowd, tmp_path, monkeypatch):
    """Has an export of "v1" fail once all of its files are written. Returns its ID."""
    take, is_failing = exporting._on_any_node, threading.Event()

    async def failing(run, step, target):
        if step is PUBLISH and is_failing.is_set():
            raise Conflict("it is stopped")
        return await take(run, step, target)

    with world.everywhere():
        monkeypatch.setattr(exporting, "_on_any_node", failing)

    def stop(**options):
        is_failing.set()
        transfer = export(cluster, crowd, tmp_path, **options)
        with pytest.raises(Conflict, match="it is stopped"):
            transfer.wait()
        is_failing.clear()
        assert len(parts(tmp_path)) == 3
        return transfer.id

    return stop


def export(cluster, crowd, tmp_path, **options):
    return cluster.client().submit_export(crowd.name, f"{tmp_path}/shared/out", snapshot="v1", **options)


def parts(tmp_path):
    return list((tmp_path / "shared").rglob("part-*"))


def settled(state):
    eventually(lambda: state()["state"] in ("waiting", "done"), 200, "the purge")
    return state()["state"], state()["waits_for_exports"]


@pytest.mark.parametrize("meanwhile", ["nothing", "its snapshot is deleted", "a restore"])
def test_its_files_are_gone_when_the_purge_is_done(cluster, crowd, stop, tmp_path, meanwhile):
    back_up(cluster, tmp_path / "backup.json")
    stop()
    if meanwhile == "its snapshot is deleted":
        crowd.points.delete_snapshot("v1")
    elif meanwhile == "a restore":
        time.sleep(5)
        lose_catalog(cluster)
        cluster.run("catalog", "restore", tmp_path / "backup.json")
    assert settled(crowd.purge(crowd.names[:1])) == ("done", [])
    assert not parts(tmp_path)


def test_a_purge_of_what_a_joined_annotation_names_reaches_it(cluster, crowd, stop, tmp_path):
    tests = Crowd(cluster)
    leaks = crowd.points.annotate("leaks")
    leaks.insert(crowd.names[:5], nearest=np.array(tests.names[:5]))
    leaks.link(tests.name)
    stop(with_=["leaks"])
    assert settled(tests.purge(tests.names[:1])) == ("done", [])
    assert not parts(tmp_path)


def test_it_can_be_resumed_after_a_purge_of_other_rows(cluster, crowd, stop, tmp_path):
    stop()
    crowd.write(["a-later-row"])
    assert settled(crowd.purge(["a-later-row"])) == ("done", [])
    assert export(cluster, crowd, tmp_path).wait().resumed == len(crowd.names)
    assert settled(crowd.purge(crowd.names[:1])) == ("done", [])
    assert len(parts(tmp_path)) == 3  # it is finished, and so the team's


@pytest.mark.parametrize("remedy", ["allow", "cancel"])
def test_a_folder_out_of_reach_is_named_until_it_is_emptied_or_cleared(
    cluster, crowd, stop, tmp_path, remedy
):
    transfer, location = stop(), (f"file://{tmp_path}/shared", "--team", "admin")
    cluster.run("locations", "revoke", *location)
    state = crowd.purge(crowd.names[:1])
    assert settled(state) == ("waiting", [f"{transfer} in file://{tmp_path}/shared/out"])
    if remedy == "allow":
        cluster.run("locations", "allow", *location, "--write")
    else:
        cluster.run("transfers", "cancel", transfer)
    eventually(lambda: state()["state"] == "done", 60, "the purge")
    assert len(parts(tmp_path)) == (0 if remedy == "allow" else 3)


def test_a_discard_takes_the_files_that_were_moved_up_before_the_stop(tmp_path):
    steps = Steps(lambda contents: Folder(str(tmp_path), contents), 0)
    steps.write((folder := steps.destination).begin())
    (tmp_path / MARKER).write_bytes(folder._marker)
    os.replace(tmp_path / "_unfinished" / folder.name(0), tmp_path / folder.name(0))
    folder.discard()
    assert not os.listdir(tmp_path)


@pytest.mark.parametrize("mount_point", ["empty", "with the same folders"])
def test_a_share_that_is_not_mounted_is_named_until_it_is(crowd, stop, tmp_path, mount_point):
    transfer, share = stop(), tmp_path / "shared"
    share.rename(tmp_path / "away")
    (share if mount_point == "empty" else share / "out").mkdir(parents=True)
    state = crowd.purge(crowd.names[:1])
    assert settled(state) == ("waiting", [f"{transfer} in file://{share}/out"])
    shutil.rmtree(share)
    (tmp_path / "away").rename(share)
    eventually(lambda: state()["state"] == "done", 60, "the purge")
    assert not parts(tmp_path)


@pytest.mark.parametrize("is_made_anew", [False, True])
def test_a_folder_that_its_user_has_deleted_is_not_named(crowd, stop, tmp_path, is_made_anew):
    stop()
    (tmp_path / "new").mkdir()
    shutil.rmtree(tmp_path / "shared/out")
    if is_made_anew:
        (tmp_path / "new").rename(tmp_path / "shared/out")
    assert settled(crowd.purge(crowd.names[:1])) == ("done", [])
