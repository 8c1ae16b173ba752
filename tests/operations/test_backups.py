"""The catalog is lost, and comes back from a backup."""

import numpy as np
import pytest

from medoid.errors import Unauthorized
from tests.operations.load import DIM, answer, fill, under_load
from tests.support.cluster import eventually


def files(cluster):
    """The names of the files on any node."""
    return {
        path.name.partition(".")[0] for path in cluster.dir.glob("data/node-*/files/**/*") if path.is_file()
    }


def lose_catalog(cluster):
    cluster.down()
    cluster.wipe("etcd")
    cluster.up()
    assert cluster.client().collections() == []


def test_a_restore_finds_its_files_after_garbage_collection_and_moves(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    client, backup = cluster.client(), tmp_path / "backup.json"
    kept, dropped = fill(client, "kept"), fill(client, "dropped", seed=1)
    kept.snapshot("gone")
    kept.delete_snapshot("gone")
    token = cluster.run("token", "create", "--team", "a", "--role", "read").stdout.strip()
    with under_load(client):
        kept.insert([-1], [[1.0] * DIM])  # acknowledged, but in no snapshot and perhaps not sealed
        cluster.run("catalog", "backup", backup)
    expected = answer(kept), answer(kept, None), answer(dropped)

    # Everything that the backup points to is now replaced or dropped. A collection that it does not know goes
    # last, so once that one's files have been collected, the others' have had their turn.
    cluster.up(nodes=5)
    kept.delete_snapshot("v1")
    for seed in range(6):
        kept.insert(np.arange(4000), np.random.default_rng(seed).normal(size=(4000, DIM)).astype("f4"))
        kept.snapshot()
    dropped.drop()
    before = files(cluster)
    late = fill(client, "late", rows=100, partitions=1)
    marker = {name for name in files(cluster) - before if "segment" in name}
    late.drop()
    assert marker
    eventually(lambda: not marker <= files(cluster), timeout=180, what="garbage collection")
    assert "has been used" in cluster.run("catalog", "restore", backup, code=2).stderr

    lose_catalog(cluster)
    assert "Restored 4 collections" in cluster.run("catalog", "restore", backup).stdout
    client = cluster.client()
    kept = client.collection("kept")
    assert (answer(kept), answer(kept, None), answer(client.collection("dropped"))) == expected
    assert "never used again" in cluster.run("snapshot", "create", "kept", "gone", code=2).stderr
    kept.insert([-2], [[2.0] * DIM])
    assert kept.snapshot("v2").rows == 4002
    with pytest.raises(Unauthorized):
        cluster.client(token).collections()
    assert "has been used" in cluster.run("catalog", "restore", backup, code=2).stderr
    cluster.wait_healthy()


def test_a_damaged_backup_or_missing_files_are_refused_and_nothing_is_written(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    client, backup, damaged = cluster.client(), tmp_path / "backup.json", tmp_path / "damaged.json"
    expected, first = answer(fill(client, "whole")), files(cluster)
    fill(client, "broken", seed=1)
    token = cluster.run("token", "create", "--team", "a", "--role", "read").stdout.strip()
    cluster.run("catalog", "backup", backup)
    assert token not in backup.read_text()
    cluster.down()
    lost = next(name for name in files(cluster) - first if "segment" in name)
    for path in cluster.dir.glob(f"data/node-*/files/**/{lost}*"):
        path.unlink()
    lose_catalog(cluster)

    for content in (backup.read_text()[:-20], backup.read_text().replace('"rows":4000', '"rows":4001'), "{}"):
        damaged.write_text(content)
        cluster.run("catalog", "restore", damaged, code=2)
    assert "all the files of broken" in cluster.run("catalog", "restore", backup, code=2).stderr
    assert cluster.client().collections() == []

    assert (
        "Left out: broken" in cluster.run("catalog", "restore", backup, "--skip-lost", "--with-tokens").stdout
    )
    assert answer(cluster.client(token).collection("whole")) == expected
