"""A local cluster whose folder is copied or moved, or whose `up` is interrupted."""

import shutil
import signal
import subprocess

import psutil

from tests.operations.load import answer, fill
from tests.support.cluster import MEDOID, Cluster, eventually

SMALL = {"nodes": 3, "coordinators": 1}


def test_a_copy_never_acts_on_the_original(start_cluster, tmp_path):
    original = start_cluster(**SMALL)
    original.client().create_collection("images", dim=4)
    shutil.copytree(original.dir, tmp_path / "copy", ignore=shutil.ignore_patterns("data", "box"))
    with Cluster(tmp_path / "copy") as copy:
        assert "a copy of another" in copy.run("collection", "drop", "images", code=3).stderr
        assert "a copy of another" in copy.run("up", code=3).stderr
    assert [each.name for each in original.client().collections()] == ["images"]


def test_nothing_is_written_at_the_old_path_of_a_moved_folder(start_cluster, tmp_path):
    old = start_cluster(**SMALL)
    with Cluster(tmp_path / "moved") as moved:
        old.dir.rename(moved.dir)
        expected = answer(fill(moved.up().client(), "rows", rows=100))
        moved.down()
        assert answer(moved.up().client().collection("rows")) == expected
    assert not list(old.dir.glob("data/node-*"))


def test_down_stops_what_an_interrupted_up_has_begun(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        up = psutil.Popen([*MEDOID, "up", "--nodes=3"], env=cluster.env, stderr=subprocess.DEVNULL)
        parents = eventually(lambda: len(found := up.children()) == 3 and found)
        up.send_signal(signal.SIGINT)
        up.wait()
        cluster.down()
        eventually(lambda: all(map(has_ended, parents)), what="the processes to end")


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True
