"""An import beside the loss of the catalog."""

import numpy as np
import pytest

import medoid
from tests.support.backups import back_up, lose_catalog

pytestmark = pytest.mark.simulated

FIRST, SECOND = np.random.default_rng(0).normal(size=(2, 100, 4)).astype("f4")


def test_a_restore_neither_frees_a_prefix_nor_lets_an_import_end_without_its_rows(
    start_cluster, tmp_path, monkeypatch
):
    cluster, backup, file = (
        start_cluster(nodes=3, coordinators=1),
        tmp_path / "backup.json",
        tmp_path / "a.npy",
    )
    client, send = cluster.client(), medoid.Collection.send_rows
    np.save(file, FIRST)
    client.import_files("shares", file, id_from_path="p")

    def send_and_lose(*arguments):
        back_up(cluster, backup)
        send(*arguments)
        lose_catalog(cluster)
        cluster.run("catalog", "restore", backup)

    np.save(file, SECOND)
    with monkeypatch.context() as patch, pytest.raises(medoid.Unavailable, match="run the import again"):
        patch.setattr(medoid.Collection, "send_rows", send_and_lose)
        client.import_files("shares", file, id_from_path="q")
    client.import_files("shares", file, id_from_path="q")
    assert client.collection("shares").describe().rows == 200
    with pytest.raises(medoid.Conflict, match="another prefix"):
        client.import_files("shares", file, id_from_path="p")


@pytest.mark.parametrize("restored", ["between deletes", "before it finishes"])
def test_a_replacement_does_not_end_well_once_a_restore_has_undone_its_deletes(
    start_cluster, tmp_path, monkeypatch, restored
):
    cluster, file = start_cluster(nodes=3, coordinators=1), tmp_path / "a.npy"
    client, backup = cluster.client(), tmp_path / "backup.json"
    delete, finish = medoid.Collection.delete_during, medoid.Collection.finish_import
    np.save(file, FIRST)
    client.import_files("c", file, id_from_path="p")

    def restore_if(now):
        if now == restored:
            lose_catalog(cluster)
            cluster.run("catalog", "restore", backup)

    def deleting(*arguments):
        back_up(cluster, backup)
        delete(*arguments)
        restore_if("between deletes")

    def finishing(*arguments):
        restore_if("before it finishes")
        return finish(*arguments)

    np.save(file, SECOND[:10])
    with monkeypatch.context() as patch, pytest.raises(medoid.Unavailable, match="run the import again"):
        patch.setattr(medoid.Collection, "delete_during", deleting)
        patch.setattr(medoid.Collection, "finish_import", finishing)
        client.import_files("c", file, id_from_path="p", replace=True)
    client.import_files("c", file, id_from_path="p", replace=True)
    assert client.collection("c").describe().rows == 10
