"""The last release refuses by name what this one stored, and deletes none of it."""

import numpy as np
import pytest

from tests.data.helpers import copies
from tests.golden import folder, sparse
from tests.golden.test_stored_sparse import assert_whole
from tests.operations.test_backups import lose_catalog
from tests.release.earlier import LAST
from tests.release.keepsakes import Keepsakes
from tests.support.cluster import eventually

BACKUP = sparse.FOLDER / "backup.json"


def await_garbage_collection(cluster, run, scratch):
    np.save(scratch / "garbage.npy", np.ones((3, 2), "float32"))
    run("import", "garbage", "garbage.npy", "--id-from-path", "to-be-collected")
    run("snapshot", "create", "garbage", "sealed")
    garbage = [path for path in copies(cluster, "segment") if b"to-be-collected" in path.read_bytes()]
    assert garbage
    run("collection", "drop", "garbage")
    eventually(lambda: not any(path.exists() for path in garbage), 180, "garbage collection")


@pytest.mark.parametrize("meets", ["catalog", "backup"])
def test_the_last_release_refuses_format_4_and_harms_nothing(meets, start_cluster, tmp_path):
    LAST.build()
    cluster = start_cluster(nodes=folder.NODES, coordinators=1)
    folder.load_files(cluster, sparse.FOLDER)
    if meets == "catalog":
        folder.load_catalog(cluster, sparse.FOLDER)
    cluster.down()
    old = Keepsakes(tmp_path, LAST, cluster.env).old
    old("up", code=None)
    if meets == "backup":
        old("catalog", "restore", BACKUP)
    for command in ("export", "sparse@thinned", "rows"), ("select", "sparse@whole", "-k", 2):
        assert "has format 2; this release reads up to 1" in old(*command, code=1).stderr
    await_garbage_collection(cluster, old, tmp_path)
    old("down")

    assert_whole(cluster.up(), *[sparse.UNSEALED] * (meets == "catalog"))
    cluster.run("catalog", "backup", tmp_path / "later.json")  # so that the last roll is this release's
    lose_catalog(cluster)
    if meets == "catalog":  # which has a collection in doubt, and must not forget that
        assert "arriving" in cluster.run("catalog", "restore", BACKUP, code=2).stderr
    cluster.run("catalog", "restore", BACKUP, *["--skip-lost"] * (meets == "catalog"))
    assert_whole(cluster)
