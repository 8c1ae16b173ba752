"""`medoid node --compute-only`, on real processes."""

import contextlib
import subprocess

import numpy as np

from medoid.cli.launcher.ports import choosing_ports
from tests.support.cluster import MEDOID, eventually
from tests.support.compute_nodes import cached_at


def words(cluster, folder, port, *more):
    coordinators = ",".join(str(slot.address) for slot in cluster.slots("coordinator"))
    place = "--coordinators", coordinators, "--credentials", cluster.home.credentials, "--port", port
    return list(map(str, ["node", *place, "--data-dir", folder, *more]))


@contextlib.contextmanager
def running(cluster, folder, port, *more):
    command = [*MEDOID, *words(cluster, folder, port, "--compute-only", *more)]
    with subprocess.Popen(command, env=cluster.env, stderr=(folder.parent / f"{port}.log").open("w")) as it:
        try:
            yield
        finally:
            it.kill()


def test_a_machine_joins_takes_tasks_within_its_cache_and_goes(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, coordinators=1, cores=1)
    client, vectors = cluster.client(), np.random.default_rng(0).normal(size=(120_000, 64)).astype("f2")
    points = client.create_collection("points", 64, vector_type="float16", partitions=6)
    points.insert(np.arange(len(vectors)), vectors)
    expected = points.select(2000)
    with choosing_ports(cluster.home) as ports:
        port, other = ports.take("node"), ports.take("node")
    with running(cluster, tmp_path / "spot", port, "--name", "spot", "--cores", 2, "--cache", "8M"):
        client.status(wait=True, nodes=4)
        result = points.select(2000, recompute=True)
        assert (result.ids, result.value) == (expected.ids, expected.value)
        assert 0 < sum(cached_at(cluster, [f"http://127.0.0.1:{port}/spot-0"]).values()) <= 8 << 20
        with running(cluster, tmp_path / "twin", other, "--name", "spot"):
            eventually(lambda: "has that name" in (tmp_path / f"{other}.log").read_text())
    assert points.select(2000, recompute=True).ids == expected.ids
    cluster.wait_healthy()


def test_it_leaves_no_stored_files_behind(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, coordinators=1)
    (files := tmp_path / "old-0" / "files").mkdir(parents=True)
    (files / "rows.1").touch()
    with choosing_ports(cluster.home) as ports:
        port = ports.take("node")
    assert (
        "holds a node's files"
        in cluster.run(*words(cluster, tmp_path, port, "--compute-only"), code=2).stderr
    )
    assert (
        "goes with --compute-only"
        in cluster.run(*words(cluster, tmp_path, port, "--cache", "1G"), code=2).stderr
    )
