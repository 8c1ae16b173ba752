"""Successions, widths, and a backup's receipts and used names keep their meaning."""

import json
import tarfile

import pytest

from medoid.catalog import backups
from medoid.catalog.data import COLLECTIONS, LEFT_IMPORTS, SNAPSHOTS
from medoid.coordinator.data.fencing.generations import TAKEN_BY_RELEASE_4
from tests.golden import folder, succeeded
from tests.support.bare_http import plain
from tests.support.cluster import eventually
from tests.support.fenced_node import node, served, status_for_release_3
from tests.support.purging import scan
from tests.support.stored import reopen, rows

pytestmark = pytest.mark.simulated

ANSWERS = json.loads((succeeded.FOLDER / "answers.json").read_text())
CATALOG = backups.decode((succeeded.FOLDER / "backup.json").read_bytes()).time.catalog


def files_named(part):
    with tarfile.open(succeeded.FOLDER / "nodes.tar.xz") as archive:
        return [archive.extractfile(each).read() for each in archive if part in each.name]


def succession():
    key = TAKEN_BY_RELEASE_4.prefix + CATALOG
    (value,) = (each["value"] for each in folder.read_catalog(succeeded.FOLDER) if each["key"].endswith(key))
    return json.JSONDecoder().raw_decode(value[value.index('{"catalog"') :])[0]


def assert_whole(cluster):
    assert rows(cluster, "noted", "whole") == succeeded.ROWS
    assert cluster.client().collection("noted").snapshot().digest == ANSWERS["digest"]
    eventually(lambda: scan(cluster, LEFT_IMPORTS), what="the migration")
    assert "an upgrade has ended it" in plain(cluster, *succeeded.BEGIN_IMPORT).json()["error"]
    assert [each.record for each in scan(cluster, LEFT_IMPORTS)] == ["arriving"]
    assert cluster.client().collection("arriving").snapshot().rows == 1
    assert {each.key: each.record.id_columns for each in scan(cluster, COLLECTIONS)}["arriving"] == ["sample"]
    assert {each.record.name: each.record.imports for each in scan(cluster, SNAPSHOTS)}["begun"] == 1
    assert plain(cluster, "DELETE", "collections/again").status == 412


def test_the_record_has_what_it_is_for():
    segments = files_named("-segment-")
    assert segments and all(b"$width" in each for each in segments)
    assert succession()["earlier"] and succession()["at"]


def test_every_row_and_record_is_there(start_cluster):
    cluster = reopen(start_cluster(nodes=folder.NODES, coordinators=1), succeeded.FOLDER)
    assert_whole(cluster)
    assert {each.record.heir for each in scan(cluster, TAKEN_BY_RELEASE_4)} == {succession()["heir"]}
    points = cluster.client().collection("noted")
    points.delete([0])  # a seal reads the stored widths
    assert points.snapshot().rows == len(succeeded.ROWS) - 2


def test_the_backup_restores_with_its_receipts(start_cluster):
    cluster = start_cluster(nodes=folder.NODES, coordinators=1)
    folder.load_files(cluster, succeeded.FOLDER)
    cluster.up().run("catalog", "restore", succeeded.FOLDER / "backup.json")
    assert plain(cluster, *succeeded.INSERT).status == 200  # and the deleted row does not come back
    assert_whole(cluster)
    cluster.client().drop_collection("again")
    assert plain(cluster, *succeeded.CREATE).status == 409


@pytest.mark.parametrize("has_clock", [True, False])
async def test_a_node_still_serves_only_the_last_heir(tmp_path, has_clock):
    """The first records of format 4 had no clock."""
    stored = json.loads(files_named("successions.json")[0])
    for each in () if has_clock else (each for some in stored.values() for each in some):
        del each["at"]
    (tmp_path / "successions.json").write_text(json.dumps(stored))
    callers = [f"{CATALOG} {each}" for each in ("original", *succession()["earlier"], succession()["heir"])]
    async with node(tmp_path, coordinators=ANSWERS["coordinators"]) as url:
        assert (await served(url, *callers), await status_for_release_3(url)) == (callers[-1:], 503)
