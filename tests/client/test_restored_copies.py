"""A restore gives records new revisions, which no longer tell whether a file or a snapshot came first."""

import numpy as np
import pytest

from medoid.errors import Conflict
from tests.support.backups import lose_catalog

pytestmark = pytest.mark.simulated

X = np.random.default_rng(0).normal(size=(50, 8)).astype("f4")


def test_a_copy_knows_its_files_after_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    for folder, vectors in ("old", X), ("new", -X):
        (tmp_path / folder).mkdir()
        np.save(tmp_path / folder / "a.npy", vectors)
        cluster.client().import_files("c", tmp_path / folder, id_from_path="p", replace=True)
        cluster.client().collection("c").snapshot(folder)
    cluster.run("catalog", "backup", tmp_path / "backup.json")
    lose_catalog(cluster)
    cluster.run("catalog", "restore", tmp_path / "backup.json")

    client = cluster.client()
    for snapshot in "old", "new":
        client.copy_collection("c", snapshot, snapshot=snapshot)
    assert client.import_files("new", tmp_path / "new", id_from_path="p").replaced == len(X)
    for copy, other in ("old", "new"), ("new", "old"):
        with pytest.raises(Conflict, match="--replace"):
            client.import_files(copy, tmp_path / other, id_from_path="p")
    assert client.collection("c").info.id_columns == []
