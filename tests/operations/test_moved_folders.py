"""A node's folder that is moved aside still has its rows."""

import shutil
import time

import pytest

from tests.support.cluster import eventually
from tests.support.purging import Crowd

pytestmark = pytest.mark.simulated


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks just like a folder that was emptied")
def test_a_purge_names_a_folder_that_was_moved_aside(start_cluster):
    cluster = start_cluster(nodes=4, coordinators=1)
    (crowd := Crowd(cluster)).points.snapshot("v1")
    time.sleep(10)
    cluster.kill(moved := max(crowd.left_of(purged := crowd.names[:1]) - {"recovery"}))
    shutil.move(cluster.data_dir(moved), cluster.data_dir(moved).with_name(f"{moved}-old"))
    cluster.up()
    state = crowd.purge(purged)
    eventually(lambda: state()["state"] in ("waiting", "done"), 120, "the purge")
    assert (state()["state"], crowd.left_of(purged)) != ("done", {f"{moved}-old"})
