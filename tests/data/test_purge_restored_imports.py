"""An import that a restore brings back does not undo a purge that came after the backup."""

import pytest

from tests.data.helpers import Tracked
from tests.support.backups import back_up, lose_catalog
from tests.support.importing import column, left_unfinished
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated


@pytest.mark.parametrize("sealed", [[], [1], [1, 7]])
def test_whether_or_not_the_backup_has_the_purged_row(cluster, tmp_path, sealed):
    points, begin = Tracked(cluster), {"fingerprint": "stopped"}
    if sealed:
        points.insert(sealed)
    points.call("POST", "/imports", begin)
    back_up(cluster, file := tmp_path / "backup.json")
    (purge,) = cluster.client().collection(points.name).delete([7], purge=True).purges
    assert purge.state == "done"
    lose_catalog(cluster)
    cluster.run("catalog", "restore", file)
    resumed = points.call("POST", "/imports", begin)["import_id"]
    points.insert([1, 7, 8], import_id=resumed, part=0)
    points.call("POST", f"/imports/{resumed}/finish")
    restored = cluster.client().collection(points.name)
    found = [
        each for rows in restored.read_rows(restored.snapshot().name) for each in rows["$id"].to_pylist()
    ]
    assert sorted(found) == [1, 8]


@pytest.mark.parametrize("restores", [1, 2])
def test_nor_does_the_rerun_of_one_that_began_after_the_backup(cluster, tmp_path, restores):
    points = Tracked(cluster)
    back_up(cluster, file := tmp_path / "backup.json")
    points.call("POST", "/imports", {"fingerprint": "stopped"})
    cluster.client().collection(points.name).delete([7, 9], purge=True)
    for _ in range(restores):
        lose_catalog(cluster)
        cluster.run("catalog", "restore", file)
    restored = cluster.client().collection(points.name)

    def ids_after(fingerprint, ids):
        begun = points.call("POST", "/imports", {"fingerprint": fingerprint})["import_id"]
        points.insert(ids, import_id=begun, part=0)
        points.call("POST", f"/imports/{begun}/finish")
        pieces = restored.read_rows(restored.snapshot().name)
        return sorted(each for rows in pieces for each in rows["$id"].to_pylist())

    assert not restored.imports()
    assert ids_after("another", [9]) == [9]
    assert ids_after("stopped", [1, 7, 8]) == [1, 8, 9]
    assert ids_after("stopped", [1, 7, 8]) == [1, 7, 8, 9]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/rerun-after-restore-undoes-purge.md"
)
@pytest.mark.parametrize("how", ["new collection", "changed input", "later purge", "later correction"])
def test_the_rerun_of_one_that_the_backup_lacks_keeps_its_turn(cluster, tmp_path, how):
    if how != "new collection":
        cluster.client().create_collection("c", 8)
    back_up(cluster, backup := tmp_path / "backup.json")
    write_points(file := tmp_path / "a.parquet", range(3), v=[0] * 3)
    with left_unfinished():
        cluster.client().import_files("c", file)
    if not how.startswith("later"):
        cluster.client().collection("c").delete([1], purge=True)
    lose_catalog(cluster)
    cluster.run("catalog", "restore", backup)
    if how == "changed input":
        write_points(file, range(4), v=[0] * 4)
    elif how == "later purge":
        cluster.client().collection("c").delete([1], purge=True)
    elif how == "later correction":
        cluster.client().collection("c").insert([1], [[1.0] * 8], v=[7])
    cluster.client().import_files("c", file)
    assert column(cluster.client().collection("c")).get(1) == (7 if how == "later correction" else None)
