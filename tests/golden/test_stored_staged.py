"""What release 0.7.0 stored opens whole, and what was under way there can be finished."""

import json

import msgspec
import pytest

from medoid.errors import BadRequest, Unauthorized
from tests.golden import folder, staged
from tests.golden.staged import BEFORE, CORRECTED, FIRST, FOLDER, OVERTAKING, OWN, PARTS, VERSIONS
from tests.golden.unfinished import as_table
from tests.support.stored import FOR_EVER, holds, reopen, rows

pytestmark = pytest.mark.simulated

ANSWERS = json.loads((FOLDER / "answers.json").read_text())


@pytest.fixture(scope="module", params=["catalog", "backup"])
def opened(request, start_shared_cluster):
    cluster = start_shared_cluster(nodes=folder.NODES, coordinators=1)
    if request.param == "catalog":
        return reopen(cluster, FOLDER, job_ttl=FOR_EVER)
    folder.load_files(cluster, FOLDER)
    cluster.up().run("catalog", "restore", FOLDER / "backup.json", "--with-tokens")
    for name, parts in staged.UNFINISHED.items():  # a backup has no staged rows
        assert staged.run_import(cluster, name, parts) == ANSWERS["imports"][name]
    return cluster


def test_the_record_has_what_it_is_for():
    latest = (each for each in folder.read_catalog(FOLDER) if each["value"].startswith('{"format":7,'))
    tables = {each["key"].split("/")[2] for each in latest}
    assert tables >= {"collections", "imports", "imported-tables", "bars", "jobs", "tokens"}


def test_snapshots_and_kept_jobs(opened):
    client = opened.client()
    for name, expected in {"first": FIRST, "second": FIRST | CORRECTED}.items():
        assert client.collection("photos").snapshot_info(name).digest == ANSWERS["digests"][name]
        assert rows(opened, "photos", name) == expected
    for kept in ANSWERS["kept"]:
        assert holds(json.loads(client.job(kept["job"]).wait().to_json()), kept)


def test_verdicts_know_their_rows_and_can_be_updated(opened):
    photos = opened.client().collection("photos")
    for name, verdicts in ANSWERS["verdicts"].items():
        assert rows(opened, "unique", name) == {each["id"]: each for each in verdicts}
    with pytest.raises(BadRequest, match="judge"):
        photos.select(5, snapshot="second", with_="unique@first", where="kept")
    photos.insert(as_table({300: FIRST[2] | {"id": 300}}))
    photos.dedup(update="unique")
    found = rows(opened, "unique")
    assert (found.pop(300)["representative"], found) == (2, rows(opened, "unique", "second"))


def test_the_next_version_of_a_table_deletes_only_its_rows(opened):
    assert rows(opened, "lake") == VERSIONS[0] | OWN
    (table,) = opened.client().collection("lake").snapshot_info("first").tables
    assert (table.kind, table.version) == ("Delta", "0")
    opened.client().import_files("lake", staged.TABLE, replace=True)  # as it has moved
    assert rows(opened, "lake") == VERSIONS[1] | OWN


def test_unfinished_imports_give_way_to_what_began_later(opened):
    client = opened.client()
    for name in ANSWERS["imports"]:
        client.collection(name).snapshot("unfinished", partial=True)
    assert rows(opened, "halted", "unfinished") == BEFORE | OVERTAKING
    assert rows(opened, "twins", "unfinished").keys() == {20}
    for name, import_id in ANSWERS["imports"].items():
        client.collection(name).finish_import(import_id)
    expected = BEFORE | PARTS[0] | PARTS[1] | OVERTAKING
    del expected[staged.DELETED], expected[staged.PURGED]
    assert rows(opened, "halted") == expected
    assert rows(opened, "twins").keys() == {0, 1, 3, 20}


def test_teams_and_tokens(opened):
    assert holds(msgspec.to_builtins(opened.client().teams()), [staged.TEAM])
    assert opened.client(ANSWERS["tokens"]["36500d"]).collections()
    with pytest.raises(Unauthorized, match="expired"):
        opened.client(ANSWERS["tokens"]["1s"]).collections()
