"""An annotation's `nearest` may hold the IDs of several collections, at once or one after another."""

import numpy as np
import pyarrow as pa
import pytest

from medoid import NotFound
from medoid.rows.checks import check_rows
from tests.support.annotating import begin_purge, entries
from tests.support.backups import back_up, lose_catalog
from tests.support.cluster import eventually

pytestmark = pytest.mark.simulated

VECTORS = np.eye(12, dtype=np.float32)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, coordinators=1)


@pytest.fixture
def images(cluster):
    (images := cluster.client().create_collection("images", 12)).insert(np.arange(100, 112), VECTORS)
    return images


def a_set(cluster, name, ids, first):
    """Its rows are copies of the images from `first` on."""
    made = cluster.client().create_collection(name, 12)
    made.insert(ids, VECTORS[first : first + len(ids)])
    return made


def purge(collection, ids):
    (info,) = collection.delete(ids, purge=True).purges
    assert info.state == "done"


def nearest(cluster):
    return {image: entry["nearest"] for image, entry in entries(cluster, "leaks").items()}


def has_snapshot(cluster, name):
    return name in [each.name for each in cluster.client().collection("leaks").snapshots()]


def restore(cluster, file):
    lose_catalog(cluster)
    cluster.run("catalog", "restore", file)
    eventually(lambda: "purge" not in str(cluster.status()["notes"]), 200, "the purges")


@pytest.mark.parametrize("how", ["saved", "imported"])
def test_a_match_against_two_exports_is_linked_to_both(cluster, images, tmp_path, how):
    sets = a_set(cluster, "exam", [1, 2], 0), a_set(cluster, "quiz", [3, 4], 2)
    for each in sets:
        cluster.client().export(each.name, tmp_path / "tests" / each.name)
    answer = images.match(tmp_path / "tests", above=0.9, **{"save_as": "leaks"} if how == "saved" else {})
    if how == "imported":
        answer.write(tmp_path / "leaks.parquet")
        cluster.client().import_files("leaks", tmp_path / "leaks.parquet", annotates="images")
    purge(sets[0], [1])
    with pytest.raises(NotFound):
        cluster.client().job(answer.job).wait()
    purge(sets[1], [4])
    assert nearest(cluster) == {101: 2, 102: 3}


def test_an_outside_set_of_two_exports_is_reached_by_both(cluster, images, tmp_path):
    sets = a_set(cluster, "exam", [1, 2], 0), a_set(cluster, "quiz", [3, 4], 2)
    for each in sets:
        cluster.client().export(each.name, tmp_path / "tests" / each.name)
        result = images.select(2, given_from=tmp_path / "tests")
    purge(sets[1], [4])
    with pytest.raises(NotFound):
        cluster.client().job(result.job).wait()


@pytest.mark.parametrize("then", ["an array", "another collection", "a namesake"])
def test_an_update_against_another_set_ends_the_link_at_its_epoch(cluster, images, tmp_path, then):
    first = a_set(cluster, "tests", [0, 1, 2], 0)
    images.match(first, above=0.9, save_as="leaks")
    cluster.client().collection("leaks").snapshot("before")
    back_up(cluster, tmp_path / "backup.json")
    if then == "a namesake":
        first.drop()
        first = cluster.client().dropped_collection("tests")
    second = (
        VECTORS[5:8]
        if then == "an array"
        else a_set(cluster, f"tests{'2' * (then != 'a namesake')}", [0, 1, 2], 5)
    )
    images.match(second, update="leaks")
    cluster.client().collection("leaks").snapshot("after")
    if then == "another collection":
        purge(second, [2])
        assert has_snapshot(cluster, "before") and not has_snapshot(cluster, "after")
        cluster.client().collection("leaks").snapshot("later")
    purge(first, [0])
    assert nearest(cluster) == {105: 0, 106: 1} | ({} if then == "another collection" else {107: 2})
    assert not has_snapshot(cluster, "before")
    assert has_snapshot(cluster, "later" if then == "another collection" else "after")
    restore(cluster, tmp_path / "backup.json")
    assert nearest(cluster) == {101: 1, 102: 2}


def test_a_set_that_is_matched_again_is_linked_again(cluster, images):
    first = a_set(cluster, "tests", [0, 1], 0)
    images.match(first, above=0.9, save_as="leaks")
    images.match(VECTORS[5:7], update="leaks")
    cluster.client().collection("leaks").snapshot("between")
    assert cluster.client().collection("leaks").info.linked_to is None
    images.match(first, update="leaks")
    purge(first, [0])
    assert nearest(cluster) == {101: 1} and has_snapshot(cluster, "between")


def test_a_declared_link_outlasts_updates(cluster, images):
    """The files may be a collection's rows, and not say so."""
    tests = a_set(cluster, "tests", [0, 1, 2], 0)
    images.match(VECTORS[:2], above=0.9, save_as="leaks")
    cluster.client().collection("leaks").link("tests")
    images.match(VECTORS[:3], update="leaks")
    purge(tests, [2])
    assert nearest(cluster) == {100: 0, 101: 1}


@pytest.mark.parametrize("purged", ["as the catalog is lost", "after the restore"])
def test_a_link_holds_for_an_earlier_backup(cluster, steward, images, tmp_path, purged):
    tests = a_set(cluster, "tests", [1, 2], 0)
    (leaks := images.annotate("leaks")).insert([100, 101], nearest=np.array([1, 2]))
    back_up(cluster, tmp_path / "backup.json")
    leaks.link("tests")
    begin_purge(tests, [1] if purged == "as the catalog is lost" else [77])
    restore(cluster, tmp_path / "backup.json")
    if purged == "after the restore":
        purge(cluster.client().collection("tests"), [1])
    assert nearest(cluster) == {101: 2}


@pytest.mark.parametrize("linked_to", ["tests", "other"])
def test_a_restored_import_that_links_later_leaves_purged_ids_out(cluster, images, tmp_path, linked_to):
    tests, _ = a_set(cluster, "tests", [1, 2], 0), a_set(cluster, "other", [1, 2], 2)
    (leaks := images.annotate("leaks", {"nearest": "int64"})).insert([111], nearest=np.array([9]))
    call, path = cluster.transport().call, "/v1/collections/leaks/imports"
    call("POST", path, message={"fingerprint": "stopped"})
    back_up(cluster, tmp_path / "backup.json")
    purge(tests, [1])
    restore(cluster, tmp_path / "backup.json")
    (leaks := cluster.client().collection("leaks")).link(linked_to)
    resumed = call("POST", path, message={"fingerprint": "stopped"})["import_id"]
    table = pa.table({"$id": [100, 101], "nearest": [1, 2]})
    leaks.send_rows(check_rows(table, leaks.schema), {"import_id": resumed, "part": 0})
    leaks.finish_import(resumed)
    assert nearest(cluster) == {101: 2, 111: 9} | ({} if linked_to == "tests" else {100: 1})
