"""Each way of accepting a loss stops imports, forgets known files, and voids the verdicts that it spoils."""

import numpy as np
import pytest

import medoid
from tests.data.helpers import Staged, Tracked, copies
from tests.support.importing import column
from tests.support.losses import accept, lose, waiting
from tests.support.outages import lose_disks, stepped
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated


def test_a_lost_delete_of_absent_ids_stops_the_import_that_it_kept_out(start_cluster):
    cluster, _ = stepped(start_cluster, 3)
    staged = Staged(points := Tracked(cluster, partitions=1)).send(range(100, 110))
    points.insert(range(3))
    points.call("POST", "/snapshots", {"partial": True})
    cluster.kill("node-2")
    points.call("POST", "/deletes", {"ids": [100]})
    points.call("POST", "/snapshots", {"partial": True})
    lose_disks(cluster)
    assert accept(points).imports == [staged.id]
    with pytest.raises(medoid.Conflict, match="cannot be resumed"):
        staged.finish()


def test_a_file_is_read_again_once_a_lost_insert_has_taken_its_rows(start_cluster, tmp_path):
    cluster, _ = stepped(start_cluster, 3)
    points, client = Tracked(cluster, partitions=1, dim=8), cluster.client()
    write_points(tmp_path / "a.parquet", range(20))
    client.import_files(points.name, tmp_path)
    points.insert(range(5))
    lose(points, *waiting(points))
    accept(points)
    client.import_files(points.name, tmp_path, skip_known=True)
    assert client.collection(points.name).snapshot().rows == 20


def follow_folder(cluster, folder):
    """A large file, of which one row is then corrected and one deleted, and a second file."""
    points, client = Tracked(cluster, partitions=1, dim=8), cluster.client()
    write_points(folder / "1.parquet", range(1000), v=[0] * 1000)
    client.import_files(points.name, folder)
    (rows := client.collection(points.name)).insert([1], np.ones((1, 8)), v=[1])
    rows.delete([2])
    write_points(folder / "2.parquet", range(1000, 1020), v=[2] * 20)
    client.import_files(points.name, folder, skip_known=True)

    def import_again():
        accept(points)
        client.import_files(points.name, folder, skip_known=True)
        return column(rows)

    return points, import_again


def test_a_file_that_has_lost_no_row_stays_known(start_cluster, tmp_path):
    points, import_again = follow_folder(stepped(start_cluster, 3)[0], tmp_path)
    lose(points, points.layout().tablets[0].segments[-1].file)
    assert len(found := import_again()) == 1019 and found[1] == 1


@pytest.mark.parametrize("lost", ["insert", "delete"])
def test_a_lost_write_leaves_the_other_files_known(start_cluster, tmp_path, lost):
    points, import_again = follow_folder(stepped(start_cluster, 3)[0], tmp_path)
    points.insert([1005]) if lost == "insert" else points.call(
        "POST", "/deletes", {"ids": [5], "find_snapshots": False}
    )
    lose(points, *waiting(points))
    assert len(found := import_again()) == 1019 - (lost == "delete") and found[1] == 1


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/accepted-loss-makes-skip-known-undo-corrections.md",
)
def test_a_file_that_is_read_again_after_a_loss_undoes_no_later_write(start_cluster, tmp_path):
    points, import_again = follow_folder(stepped(start_cluster, 3)[0], tmp_path)
    points.insert([5])
    lose(points, *waiting(points))
    assert len(found := import_again()) == 1019 and found[1] == 1


class Leaks:
    """The first ten of a hundred rows are copies of a test set."""

    def __init__(self, cluster):
        self.client, self.points = cluster.client(), Tracked(cluster, partitions=1, dim=32)
        self.rows, self.name = self.client.collection(self.points.name), f"{self.points.name}-leaks"
        self.rows.insert(np.arange(100), vectors := np.random.default_rng(0).normal(size=(100, 32)))
        self.rows.snapshot("first")
        self.test_set = vectors[:10]

    def save(self):
        self.rows.match(self.test_set, above=0.99, save_as=self.name)
        return self.client.collection(self.name)

    def check_update(self, found):
        with pytest.raises(medoid.Conflict, match="--update"):
            self.rows.select(1, with_=self.name, where="nearest is null")
        self.rows.match(self.test_set, update=self.name)
        assert sorted(column(self.client.collection(self.name), "nearest")) == [*found]


@pytest.mark.parametrize("kind", ["segment", "batch"])
def test_lost_entries_are_judged_again(start_cluster, kind):
    cluster, _ = stepped(start_cluster, 3)
    leaks, earlier = Leaks(cluster), set(copies(cluster, kind))
    (saved := leaks.save()).snapshot("v1")
    if kind == "batch":
        earlier = set(copies(cluster, kind))
        saved.insert([1], nearest=[5])
    for path in set(copies(cluster, kind)) - earlier:
        path.unlink()
    saved.accept_loss()
    leaks.check_update(range(10))
    if kind == "batch":
        assert leaks.rows.select(1, with_=f"{saved.name}@v1", where="nearest is null").points == 90


def test_rows_that_a_loss_brings_back_are_judged_again(start_cluster):
    cluster, _ = stepped(start_cluster, 3)
    leaks, earlier = Leaks(cluster), set(copies(cluster))
    cluster.kill("node-2")
    leaks.rows.insert(np.arange(5, 70_000), np.random.default_rng(1).normal(size=(69_995, 32)))
    leaks.rows.snapshot()
    own = set(copies(cluster)) - earlier
    leaks.save()
    cluster.up()
    for path in own:
        path.unlink(missing_ok=True)
    leaks.rows.accept_loss(keep_outdated=True)
    leaks.check_update(range(10))
