"""What format 5 added opens whole: from etcd's records, from a backup and from the recovery location."""

import json

import msgspec
import pytest

from medoid.catalog.losses import ACCEPTED
from medoid.readers import known
from tests.data.helpers import copies
from tests.golden import folder, history, tablets
from tests.golden.write import layout_of
from tests.support.purging import scan
from tests.support.stepping import Stepper
from tests.support.stored import FOR_EVER, holds, reopen, rows

pytestmark = pytest.mark.simulated

ANSWERS = json.loads((tablets.FOLDER / "answers.json").read_text())
GONE = tablets.PURGED, tablets.BEGUN


def without(found, ids):
    return {key: row for key, row in found.items() if key not in ids}


def assert_whole(cluster, from_backup=False):
    client = cluster.client()
    for name, digests in ANSWERS["digests"].items():
        assert {each: client.collection(name).snapshot_info(each).digest for each in digests} == digests
    trickled = without(tablets.FIRST | tablets.TRICKLE, tablets.DELETED)
    scores = without(tablets.SCORES, [tablets.UNSCORED]) | {tablets.LATE_SCORE["id"]: tablets.LATE_SCORE}
    expected = {name: history.expected_rows(name) for name in history.COLLECTIONS} | {
        "spread": {"first": tablets.FIRST, "trickled": trickled, None: trickled | tablets.BULK},
        "quality": {"scored": tablets.SCORES, None: scores},
    }
    for name, states in expected.items():
        if from_backup:
            states[None] = list(states.values())[-2]
        for snapshot, state in states.items():
            assert rows(cluster, name, snapshot) == state, (name, snapshot)
    assert rows(cluster, "lossy").keys() == {1}
    assert holds(
        msgspec.to_builtins([each.record.last for each in scan(cluster, ACCEPTED)]), [ANSWERS["loss"]]
    )
    assert rows(cluster, "imported") == tablets.IMPORTED
    assert rows(cluster, "people").keys() == set(tablets.PEOPLE) - set(GONE)
    assert holds(msgspec.to_builtins(client.locations()), ANSWERS["locations"])
    assert holds(json.loads(client.job(ANSWERS["kept"]["job"]).wait().to_json()), ANSWERS["kept"])
    verdicts, saved = next(iter(ANSWERS["verdicts"].values()))["rows"], rows(cluster, "unique")
    assert saved.keys() == set(verdicts["id"])
    assert {name: [saved[each][name] for each in verdicts["id"]] for name in verdicts} == verdicts


def assert_the_purges_end(cluster, representatives):
    Stepper(cluster).take_over().until()
    found = {key: row["representative"] for key, row in rows(cluster, "twins").items()}
    assert found == {key: other for key, other in representatives.items() if other not in GONE}
    assert not any(
        tablets.note(each).encode() in path.read_bytes() for path in copies(cluster) for each in GONE
    )


def assert_the_file_is_known(cluster, tmp_path):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(known, "name_of", lambda *_: ANSWERS["file"])  # where it lay
        imported = cluster.client().import_files("imported", tablets.copy_file(tmp_path), skip_known=True)
    assert (imported.known_files, imported.rows) == (1, 0)


def test_the_record_has_what_it_is_for():
    tables = {}
    for each in folder.read_catalog(tablets.FOLDER):
        tables[name] = tables.get(name := each["key"].split("/")[2], "") + each["value"]
    assert tables.keys() >= {"triples", "recovery", "batch-contents"}
    assert all(text in tables["batches"] for text in ('"bulk":true', '"kind":"rows"', '"kind":"delete"'))
    assert all(f'"scope":{{"live":{live}' in tables["purges"] for live in ("true", "false"))
    assert '"sources":[[' in tables["jobs"]
    parts = {name.split("/")[1] for name in folder.read_files(tablets.FOLDER / "recovery.tar.xz")}
    assert parts >= {"mark", "backups", "rolls"}


def test_every_row_and_record_is_there_and_stays_through_upkeep(start_cluster, tmp_path):
    cluster = reopen(start_cluster(nodes=tablets.NODES, coordinators=1), tablets.FOLDER, job_ttl=FOR_EVER)
    assert_whole(cluster)
    client = cluster.client()
    for job, recorded in ANSWERS["verdicts"].items():
        assert holds(tablets.verdicts_of(client.job(job)), recorded)
    assert holds(msgspec.to_builtins(client.transfers()), ANSWERS["transfers"])
    assert_the_file_is_known(cluster, tmp_path)
    assert_the_purges_end(cluster, tablets.REPRESENTATIVES | tablets.CORRECTED)

    def is_handed_out():
        return all(each.is_tail or not each.shared for each, _ in layout_of(cluster, "spread").stored())

    Stepper(cluster).run_until(is_handed_out, what="the cut tablets to get files of their own")
    assert_whole(cluster)


@pytest.mark.parametrize("backup", [tablets.FOLDER / "backup.json", "--latest"], ids=["file", "automatic"])
def test_a_backup_restores_without_the_rows_of_either_purge(start_cluster, backup, tmp_path):
    cluster = start_cluster(nodes=tablets.NODES, coordinators=1)
    folder.load_files(cluster, tablets.FOLDER)
    if backup == "--latest":  # so that only the location knows of the purges
        for path in copies(cluster, "roll") + copies(cluster, "mend"):
            path.unlink()
    cluster.up().run("catalog", "restore", backup)
    assert_whole(cluster, from_backup=True)
    assert_the_file_is_known(cluster, tmp_path)
    assert_the_purges_end(cluster, tablets.REPRESENTATIVES)
