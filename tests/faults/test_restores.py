"""Machines fail in the middle of a restore, while a loader waits to write."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

import medoid
from tests.support.backups import back_up, lose_catalog
from tests.support.cluster import MEDOID, eventually
from tests.support.purging import Crowd

SMALL = 40


@pytest.mark.parametrize(
    ("fault", "targets"), [("kill", ["coordinator", "etcd", "node"]), ("pause", ["coordinator-0", "etcd-0"])]
)
def test_a_restore_under_faults_gives_the_backup_and_keeps_later_writes(
    start_cluster, tmp_path, fault, targets
):
    cluster, file = start_cluster(nodes=3, coordinators=2), tmp_path / "backup.json"
    for number in range(SMALL):
        cluster.client().create_collection(f"small-{number}", 2).insert([number], [[1, 2]])
    crowd = Crowd(cluster)
    back_up(cluster, file)
    crowd.purge(crowd.names[:1])
    lose_catalog(cluster)
    client = medoid.Client(cluster.urls, cluster.token, patience=300)

    def load():
        with pytest.raises(medoid.Conflict, match="exists already"):
            client.create_collection(crowd.name, 2)
        client.collection("small-0").insert([-1], [[3, 4]])

    command = [*MEDOID, "catalog", "restore", file]
    with subprocess.Popen(command, env=cluster.env) as first, ThreadPoolExecutor(1) as pool:
        eventually(client.collections, what="the restore's first collection")
        getattr(cluster, fault)(*targets)
        loader = pool.submit(load)
        if fault == "kill":
            first.kill()
            cluster.up()
        if first.wait():
            again = cluster.run("catalog", "restore", file, code=None)  # refused if the first had finished
            assert not again.returncode or "restored into it before" in again.stderr, again.stderr
        cluster.resume(*targets)
        loader.result()

    crowd.points = client.collection(crowd.name)
    assert crowd.ids() == set(crowd.names[1:])
    rows = [client.collection(f"small-{number}").snapshot().rows for number in range(SMALL)]
    assert rows == [2] + [1] * (SMALL - 1)
    cluster.wait_healthy()
