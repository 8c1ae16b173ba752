"""What release 0.8.0 stored opens whole, and its links, bars and marks still hold."""

import json

import pytest

from medoid.catalog.transfers import PASSED_FILES
from medoid.errors import Conflict
from tests.golden import folder, linked
from tests.golden.linked import BARRED, BLOCKED, FILED, FOLDER, LAKE, LEAKS, OVERLAP, PHOTOS
from tests.support.importing import column, values_in
from tests.support.purging import scan
from tests.support.stored import FOR_EVER, holds, reopen, rows

pytestmark = pytest.mark.simulated

ANSWERS = json.loads((FOLDER / "answers.json").read_text())


@pytest.fixture(scope="module", params=["catalog", "backup"])
def source(request):
    return request.param


def opened_from(source, cluster):
    if source == "catalog":
        return reopen(cluster, FOLDER, job_ttl=FOR_EVER)
    folder.load_files(cluster, FOLDER)
    cluster.up().run("catalog", "restore", FOLDER / "backup.json")
    return cluster


@pytest.fixture(scope="module")
def opened(source, start_shared_cluster):
    return opened_from(source, start_shared_cluster(nodes=folder.NODES, coordinators=1))


def test_the_record_has_what_it_is_for():
    records = folder.read_catalog(FOLDER)
    latest = [each for each in records if each["value"].startswith('{"format":8,')]
    assert {each["key"].split("/")[2] for each in latest} >= {"collections", "heads", "bars", "passed-files"}
    for field in "withdrawn", "lent", "is_thinned", "matched_against", "table":
        assert any(f'"{field}":' in each["value"] for each in latest), field
    assert {each["key"].split("/")[2] for each in records} >= {"departed-nodes", "declared-links"}
    assert any(b"$written" in each for each in folder.read_files(FOLDER / "nodes.tar.xz").values())


def test_copied_rows_keep_their_verdicts(opened):
    photos = opened.client().collection("photos")
    assert photos.snapshot_info("copied").digest == ANSWERS["digest"]
    assert rows(opened, "photos", "copied") == PHOTOS
    assert [*rows(opened, "unique").values()] == ANSWERS["verdicts"]
    kept = sum(each["kept"] for each in ANSWERS["verdicts"])
    assert photos.select(1, with_="unique", where="kept").points == kept


def test_a_kept_job_has_its_outside_rows(opened):
    kept = ANSWERS["kept"]
    assert holds(json.loads(opened.client().job(kept["job"]).wait().to_json()), kept)
    assert opened.run("jobs", "result", kept["job"], "--columns", "rank").stdout == ANSWERS["columns"]


def test_verdicts_know_what_they_read_and_what_a_purge_took(source, start_cluster):
    client = opened_from(source, start_cluster(nodes=folder.NODES, coordinators=1)).client()
    images, leaks = client.collection("images"), client.collection("leaks")
    assert (column(leaks, "nearest"), column(client.collection("overlap"), "nearest")) == (LEAKS, OVERLAP)
    with pytest.raises(Conflict, match="no verdict"):
        images.select(1, with_="overlap", where="nearest is null")
    client.collection("notes").delete([BLOCKED])
    assert images.match(update="leaks").points == 1
    assert column(leaks, "nearest") == LEAKS | {BLOCKED: 4}


def test_each_link_holds_for_its_own_epochs(opened):
    client = opened.client()
    leaks = client.collection("leaks")
    assert values_in(leaks, "of-exam", "nearest") == {100: 0, 101: 1, 102: 2}
    client.collection("exam").delete([1], purge=True)
    assert "of-exam" not in [each.name for each in leaks.snapshots()]
    assert (column(leaks, "nearest"), column(client.collection("overlap"), "nearest")) == (LEAKS, {111: 2})
    client.collection("quiz").delete([0], purge=True)
    assert column(leaks, "nearest") == {105: 1, 106: 2}


def test_purged_rows_stay_out_of_a_followed_table(opened):
    expected = {one: row for one, row in LAKE.items() if one not in BARRED}
    assert rows(opened, "lake") == expected
    opened.client().import_files("lake", linked.TABLE, replace=True)  # as it has moved
    assert rows(opened, "lake") == expected


def test_an_earlier_import_does_not_undo_a_file_that_was_passed_over(source, opened):
    assert len(scan(opened, PASSED_FILES)) == 1
    if source == "catalog":  # a backup has no staged rows
        with pytest.raises(Conflict, match="a later import has found another version"):
            opened.client().collection("filed").finish_import(ANSWERS["import"])
    assert rows(opened, "filed") == FILED


def test_a_purge_names_the_disk_that_has_left(opened):
    assert [each["name"] for each in opened.status()["removed"]] == [ANSWERS["departed"]]
    (purge,) = opened.client().collection("poll").delete([1], purge=True).purges
    assert (purge.state, purge.waits_for_nodes) == ("waiting", [ANSWERS["departed"]])
