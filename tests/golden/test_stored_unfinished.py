"""What release 0.6.0 stored opens whole, with the rows of its unfinished imports."""

import json

import numpy as np
import pytest

import medoid
from medoid.readers import known
from tests.golden import folder, unfinished
from tests.golden.unfinished import FOLDER, KNOWN, SCORES, SENT, STOPPED, UNSEALED
from tests.support.cluster import eventually
from tests.support.stored import FOR_EVER, holds, reopen, rows

pytestmark = pytest.mark.simulated

ANSWERS = json.loads((FOLDER / "answers.json").read_text())


def assert_whole(cluster, arriving, tmp_path):
    client = cluster.client()
    for name, digest in ANSWERS["digests"].items():
        assert client.collection(name).snapshot_info("first").digest == digest
        assert rows(cluster, name, "first") == KNOWN
    for name, expected in ("halted", KNOWN | STOPPED), ("arriving", arriving):
        eventually(lambda name=name: not client.collection(name).imports(), what="the migration")
        assert any(f"into {name}" in note for note in client.status().notes)
        assert rows(cluster, name) == expected
    assert (rows(cluster, "photos"), rows(cluster, "quality")) == (KNOWN, SCORES)

    verdicts, saved, kept = ANSWERS["verdicts"], rows(cluster, "unique"), ANSWERS["kept"]
    assert (saved.keys(), verdicts["kept"].count(False)) == (KNOWN.keys(), 1)
    assert {name: [saved[each][name] for each in verdicts["id"]] for name in verdicts} == verdicts
    assert holds(json.loads(client.job(kept["job"]).wait().to_json()), kept)
    picked = client.collection("photos").select(40, snapshot="first", with_="unique", where="kept")
    assert set(picked.ids) == {number for number, each in saved.items() if each["kept"]}

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(known, "name_of", lambda *_: ANSWERS["file"])  # where it lay
        imported = client.import_files("photos", unfinished.copy_file(tmp_path), skip_known=True)
    assert (imported.known_files, imported.rows) == (1, 0)


def test_the_record_has_what_it_is_for():
    records = folder.read_catalog(FOLDER)
    tables = [each["key"].split("/")[2] for each in records]
    assert (tables.count("imports"), "batches" in tables) == (2, True)
    assert any(each["value"].startswith('{"format":6,') for each in records)


def test_every_row_and_record_is_there(start_cluster, tmp_path):
    cluster = reopen(start_cluster(nodes=folder.NODES, coordinators=1), FOLDER, job_ttl=FOR_EVER)
    assert_whole(cluster, SENT | UNSEALED, tmp_path)


def test_its_backup_restores(start_cluster, tmp_path):
    cluster = start_cluster(nodes=folder.NODES, coordinators=1)
    folder.load_files(cluster, FOLDER)
    cluster.up().run("catalog", "restore", FOLDER / "backup.json")
    assert_whole(cluster, SENT, tmp_path)


def test_its_verdicts_are_not_read_for_rows_that_come_later(start_cluster):
    cluster = reopen(start_cluster(nodes=folder.NODES, coordinators=1), FOLDER, job_ttl=FOR_EVER)
    photos, asked = cluster.client().collection("photos"), {"with_": "unique", "where": "kept"}
    kept = photos.select(1, **asked).points
    photos.insert([new := max(KNOWN) + 1], np.ones((1, photos.schema.dim), "f4"))
    with pytest.raises(medoid.Conflict, match="no verdict on 1 of the rows"):
        photos.select(1, **asked)
    assert photos.select(1, with_="unique", where=f"kept and id < {new}").points == kept
    assert photos.select(1, with_="unique", given_where="kept").given_points == kept


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="they do not say which rows they judged")
def test_nor_for_rows_that_are_written_again(start_cluster):
    cluster = reopen(start_cluster(nodes=folder.NODES, coordinators=1), FOLDER, job_ttl=FOR_EVER)
    photos = cluster.client().collection("photos")
    photos.insert(sorted(KNOWN)[5:7], np.ones((2, photos.schema.dim), "f4"))  # now copies of each other
    with pytest.raises(medoid.Conflict, match="no verdict"):
        photos.select(1, with_="unique", where="kept")
