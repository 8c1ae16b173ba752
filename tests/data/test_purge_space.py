"""A purge that has no room to rewrite a file says so, and ends once there is some."""

import resource

import pytest

from tests.data.helpers import Tracked
from tests.support.cluster import eventually

pytestmark = pytest.mark.simulated


def test_a_purge_says_that_it_waits_for_disk_space(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1, memory="160M")
    rows, nodes = Tracked(cluster, partitions=1, dim=4096), ["node-0", "node-1", "node-2"]
    rows.insert(range(1100))  # 18 MB, which such a box rewrites in pieces
    rows.call("POST", "/snapshots", {})

    def limit(size):
        for node in nodes:
            resource.prlimit(cluster.pid(node), resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def info():
        return rows.call("GET", f"/purges/{purge['purge']}")

    limit(1 << 20)
    del rows.rows[7]
    (purge,) = rows.call("POST", "/deletes", {"ids": [7], "purge": True})["purges"]
    eventually(lambda: info().get("waits_for_space"), 60, "word of the full disks")
    assert info()["state"] == "erasing"
    eventually(lambda: "waits for disk space" in str(cluster.client().status()), 60, "the status's note")
    limit(resource.RLIM_INFINITY)
    eventually(lambda: info()["state"] != "erasing", 120, "the rewrite")
    assert not info()["waits_for_space"]
    rows.check()
