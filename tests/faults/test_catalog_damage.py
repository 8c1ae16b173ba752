"""The worst bit to flip on one etcd member's disk: one that turns a record into another valid record."""

import re

import numpy as np
import pytest

import medoid
from tests.faults.model import shapes

SHAPE = shapes("damage", scale=0)[0]


def point_snapshots_at_the_next_epoch(folder, epoch):
    """From an even epoch, that takes one bit."""
    flipped = 0
    for path in folder.rglob("db"):
        with path.open("r+b") as file:
            for found in re.finditer(rb'"epoch": ?(%d)\b' % epoch, file.read()):
                file.seek(found.end() - 1)
                flipped += file.write(bytes([found[1][-1] ^ 1]))
    return flipped


@pytest.mark.parametrize("running", [True, False])
def test_a_flipped_bit_on_one_member_changes_no_snapshot(start_cluster, running):
    cluster = start_cluster(nodes=3)
    collection = cluster.client().create_collection("rows", SHAPE.dim, partitions=4)
    snapshots = []
    for version in range(1, 5):
        collection.insert(np.arange(500), SHAPE.make(range(500), version).vectors)
        snapshots.append(collection.snapshot(f"v{version}"))
    old = next(snapshot for snapshot in snapshots if snapshot.epoch % 2 == 0)
    right = collection.select(20, snapshot=old.name)

    for member in (slot.name for slot in cluster.slots("etcd")):
        cluster.wait_healthy()
        if not running:
            cluster.kill(member)
        assert point_snapshots_at_the_next_epoch(cluster.data_dir(member), old.epoch)
        cluster.kill("coordinator")  # so that none remembers the record
        cluster.up()
        for url in cluster.urls * 2:
            rows = medoid.Client(url, cluster.token).collection("rows")
            result = rows.select(20, snapshot=old.name, recompute=True)
            assert (result.ids, result.value) == (right.ids, right.value)
            assert rows.snapshots() == snapshots
        cluster.wipe(member)
        cluster.up()
