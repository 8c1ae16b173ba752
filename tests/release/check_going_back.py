"""The last release refuses by name what this one stored, and deletes none of it."""

import asyncio
from unittest import mock

import numpy as np
import pytest

import medoid
from medoid.coordinator.steward.steward import STEWARD
from tests.data.helpers import copies
from tests.golden import folder, sparse
from tests.golden.test_stored_sparse import assert_whole
from tests.operations.load import answer, fill
from tests.operations.test_node_names import Site
from tests.release.earlier import LAST
from tests.release.keepsakes import Keepsakes
from tests.support import foreground
from tests.support.backups import lose_catalog
from tests.support.cluster import eventually, run_medoid
from tests.support.foreground import Machines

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


def test_the_last_release_s_coordinator_is_kept_out_of_an_upgraded_cluster(tmp_path):
    LAST.build()
    with Machines(tmp_path) as machines:
        machines.start("coordinator", 0)
        for i in range(3):
            machines.start("etcd", i)
        for i in range(4):
            machines.start("node", i)
        site = Site(machines)
        site.run("status", "--wait", "--nodes", 4)
        expected = answer(fill(site.client, "rows", rows=500))
        site.run("nodes", "drain", "m3")
        machines.kill("coordinator", 0)
        with mock.patch.object(foreground, "MEDOID", LAST.command):
            machines.start("coordinator", 0)
            site.restart(3)
        refusal = "format 4; this release reads up to 3"
        site.problem(refusal)
        old = Keepsakes(tmp_path, LAST, site.env).old
        for command in ("nodes", "drain", "m3"), ("select", "rows", "-k", 3, "--seed", 9):
            assert refusal in old(*command, code=1).stderr

        machines.start("coordinator", 1)  # which must become the steward, though the other was there first
        env = machines.env("http", coordinators=[1])
        eventually(lambda: run_medoid("status", "--json", env=env, code=None).stdout, what="its first answer")
        beside = medoid.Client(env["MEDOID_URL"], env["MEDOID_TOKEN"])
        assert answer(beside.collection("rows")) == expected
        eventually(lambda: any("m3-0: upgrade it" in each for each in beside.status().problems))

        async def steward():
            async with machines.etcd() as store:
                return await STEWARD.get(store, "")

        name = f"coordinator-{machines.host}-{machines.ports['coordinator', 1]}"
        eventually(lambda: (held := asyncio.run(steward())) and held.record == name)
