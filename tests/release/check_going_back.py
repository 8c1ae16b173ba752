"""Earlier releases refuse by name what later ones stored, and delete none of it."""

import asyncio
import contextlib
import subprocess
from unittest import mock

import numpy as np
import pytest

import medoid
from medoid.catalog import records
from medoid.catalog.data import BATCHES
from medoid.coordinator.steward import STEWARD
from tests.data.helpers import Tracked, copies
from tests.golden import folder, sparse
from tests.operations.load import answer, fill
from tests.release.earlier import FIFTH, FOURTH, LAST, THIRD
from tests.release.keepsakes import Keepsakes
from tests.support import foreground
from tests.support.backups import lose_catalog
from tests.support.cluster import Cluster, eventually
from tests.support.foreground import Machines
from tests.support.site import Site
from tests.support.stored_sparse import assert_whole

BACKUP = sparse.FOLDER / "backup.json"
_READ_FILE = """import pathlib, sys
from medoid.storage.container import Container
Container.over(memoryview(pathlib.Path(sys.argv[1]).read_bytes()), None)"""
_READ_RECORD = """import sys
from medoid.catalog import data, records
records.decode(sys.argv[1].encode(), data.Batch)"""


def await_garbage_collection(cluster, run, scratch):
    np.save(scratch / "garbage.npy", np.ones((3, 2), "float32"))
    run("import", "garbage", "garbage.npy", "--id-from-path", "to-be-collected")
    run("snapshot", "create", "garbage", "sealed")
    garbage = [path for path in copies(cluster, "segment") if b"to-be-collected" in path.read_bytes()]
    assert garbage
    run("collection", "drop", "garbage")
    eventually(lambda: not any(path.exists() for path in garbage), 180, "garbage collection")


@pytest.fixture
def of_the_third(tmp_path):
    """A cluster that this release has never run, as that would shut the third out, and its command line."""
    THIRD.build()
    with Cluster(tmp_path / "cluster") as cluster:
        old = Keepsakes(tmp_path, THIRD, cluster.env).old
        old("up", "--nodes", folder.NODES, "--coordinators", 1)
        yield cluster, old


@pytest.mark.parametrize("meets", ["catalog", "backup"])
def test_the_third_release_refuses_format_4_and_harms_nothing(meets, of_the_third, tmp_path):
    cluster, old = of_the_third
    folder.load_files(cluster, sparse.FOLDER)
    if meets == "catalog":
        folder.load_catalog(cluster, sparse.FOLDER)
    old("down")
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


def test_the_fourth_release_refuses_later_formats_and_harms_nothing(start_cluster, tmp_path):
    async def unsealed():
        async with cluster.etcd() as store:
            return [each.record for each in await BATCHES.scan(store)]

    FOURTH.build()
    cluster = start_cluster(nodes=3, coordinators=1)
    rows = Tracked(cluster)
    rows.insert(range(10))
    rows.snapshot()
    rows.insert(range(10, 20))
    rows.delete([3, 13])
    cluster.kill("coordinator")
    batches, files = asyncio.run(unsealed()), copies(cluster)
    assert {batch.kind for batch in batches} == {"rows", "delete"}
    cluster.down()

    for batch in batches:
        (file, *_) = (path for path in files if path.name.startswith(batch.file.name))
        for read, argument, refusal in (
            (_READ_FILE, file, "a file has format 3; this release reads up to 2"),
            (_READ_RECORD, records.encode(batch).decode(), "format 5; this release reads up to 4"),
        ):
            command = [FOURTH.python, "-P", "-c", read, argument]
            assert refusal in subprocess.run(command, capture_output=True, text=True).stderr

    old = Keepsakes(tmp_path, FOURTH, cluster.env).old
    old("up", code=None)
    for command in ("export", rows.name, "rows"), ("select", rows.name, "-k", 2):
        done = old(*command, code=None)
        assert (
            done.returncode
            and f"format {records.FORMAT}; this release reads up to 4" in done.stdout + done.stderr
        )
    old("status", code=3)
    old("down")
    assert all(path.exists() for path in files)
    cluster.up()
    rows.check()


@contextlib.contextmanager
def starting(release, machines):
    recovery = [] if release in (THIRD, FOURTH) else machines.recovery  # they lack the option
    with (
        mock.patch.object(foreground, "MEDOID", release.command),
        mock.patch.object(machines, "recovery", recovery),
    ):
        yield


@pytest.mark.parametrize("release", [FIFTH, THIRD], ids=lambda release: release.version)
def test_a_rolling_upgrade_from_before_the_last_release_is_refused_and_harms_nothing(release, tmp_path):
    release.build()
    with Machines(tmp_path) as machines:
        with starting(release, machines):
            site = start_all(machines)
        expected = answer(fill(site.client, "rows", rows=500))
        machines.start("coordinator", 1)
        assert machines.processes["coordinator", 1].wait(60)
        assert "Stop every process of the cluster" in machines.log("coordinator", 1)
        assert answer(fill(site.client, "more", rows=500)) == expected


def start_all(machines):
    machines.start("coordinator", 0)
    for i in range(3):
        machines.start("etcd", i)
    for i in range(4):
        machines.start("node", i)
    site = Site(machines)
    site.run("status", "--wait", "--nodes", 4)
    return site


@pytest.mark.parametrize("release", [LAST, FIFTH, FOURTH, THIRD], ids=lambda release: release.version)
def test_an_earlier_coordinator_is_kept_out_of_an_upgraded_cluster(release, tmp_path):
    release.build()
    with Machines(tmp_path) as machines:
        site = start_all(machines)
        expected = answer(fill(site.client, "rows", rows=500))
        site.run("nodes", "drain", "m3")
        machines.kill("coordinator", 0)
        with starting(release, machines):
            machines.start("coordinator", 0)
            site.restart(3)
        refusal = f"format {records.FORMAT}; this release reads up to {release.algorithm}"
        # Only 0.3.0 names the format in its status. The later ones stop at an earlier sign.
        signs = {THIRD: refusal, FOURTH: "no node runs the algorithm"}
        site.problem(signs.get(release, "the catalog does not answer"))
        eventually(lambda: refusal in machines.log("coordinator", 0), what="the cause in its log")
        old = Keepsakes(tmp_path, release, site.env).old
        for command in ("nodes", "drain", "m3"), ("select", "rows", "-k", 3, "--seed", 9):
            # A client of 0.4.0 or later first waits for a later coordinator.
            said = old(*command, code=3 if release is not THIRD else 1).stderr
            # 0.3.0 first meets the collection's records.
            met_first = 5 if (release, command[0]) == (THIRD, "select") else records.FORMAT
            assert f"format {met_first}; this release reads up to {release.algorithm}" in said

        machines.start("coordinator", 1)  # which must become the steward, though the other was there first
        env = machines.env("http", coordinators=[1])
        beside = medoid.Client(env["MEDOID_URL"], env["MEDOID_TOKEN"])
        eventually(lambda: beside.status().processes, what="its first answer")
        assert answer(beside.collection("rows")) == expected
        eventually(lambda: any("m3-0: upgrade it" in each for each in beside.status().problems))

        async def steward():
            async with machines.etcd() as store:
                return await STEWARD.get(store, "")

        name = f"coordinator-{machines.host}-{machines.ports['coordinator', 1]}"
        eventually(lambda: (held := asyncio.run(steward())) and held.record == name)
