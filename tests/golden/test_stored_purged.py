"""What a purge has stored still opens, and a purge mends the backups of an earlier release."""

import json

import pytest

from medoid.errors import Conflict, NotFound
from tests.data.helpers import copies
from tests.golden import folder, kept, purged
from tests.support.backups import back_up, lose_catalog
from tests.support.purging import come_back, lose_catalog_without, refusal, restoring, stop_without
from tests.support.stepping import Stepper
from tests.support.stored import holds, reopen, rows

pytestmark = pytest.mark.simulated


def assert_result_stays(cluster, stored, fields):
    recorded = json.loads((stored / "result.json").read_text())
    job = cluster.client().job(recorded["job"])
    assert (job.info.kept, job.info.repeatable) == (True, False)
    assert holds(json.loads(job.wait().to_json()), {name: recorded[name] for name in fields or recorded})


def test_the_backup_restores_without_the_rows_of_either_purge(start_cluster):
    cluster = start_cluster(nodes=folder.NODES, coordinators=1)
    folder.load_files(cluster, purged.FOLDER)
    cluster.up().run("catalog", "restore", purged.FOLDER / "backup.json")
    assert rows(cluster, "mended").keys() == set(range(purged.ROWS)) - {purged.PURGED, purged.BEGUN}
    assert_result_stays(cluster, purged.FOLDER, None)


def test_the_second_purge_ends_and_mends_the_backup_again(start_cluster):
    cluster = reopen(start_cluster(nodes=folder.NODES, coordinators=1), purged.FOLDER)
    steward = Stepper(cluster)
    steward.take_over()
    steward.until()
    assert not any(purged.note(purged.BEGUN).encode() in path.read_bytes() for path in copies(cluster))
    assert_result_stays(cluster, purged.FOLDER, None)
    lose_catalog(cluster)
    cluster.run("catalog", "restore", purged.FOLDER / "backup.json")
    assert rows(cluster, "mended").keys() == set(range(purged.ROWS)) - {purged.PURGED, purged.BEGUN}


def test_a_backup_of_format_2_loses_only_the_purged_row(start_cluster, tmp_path):
    cluster = reopen(start_cluster(nodes=folder.NODES, coordinators=1), kept.FOLDER)
    steward, message = Stepper(cluster), {"ids": [0], "purge": True}
    steward.take_over()
    cluster.transport().call("POST", "/v1/collections/cited/deletes", message=message)
    steward.until()
    # A restore of another backup spares that release's files.
    back_up(cluster, tmp_path / "later.json")
    lose_catalog(cluster)
    cluster.run("catalog", "restore", tmp_path / "later.json")
    steward.take_over()
    steward.do("mend")
    lose_catalog(cluster)
    cluster.run("catalog", "restore", kept.FOLDER / "backup.json")
    assert rows(cluster, "cited").keys() == set(range(1, kept.ROWS))
    assert_result_stays(cluster, kept.FOLDER, ("ids", "gains", "value"))


def test_a_purge_ends_after_a_restore_beside_a_backup_of_format_2(start_cluster, tmp_path):
    cluster, file = (
        reopen(start_cluster(nodes=folder.NODES, coordinators=1), kept.FOLDER),
        tmp_path / "b.json",
    )
    steward = Stepper(cluster)
    steward.take_over()
    steward.until()
    back_up(cluster, file)
    for number, restored in enumerate([kept.FOLDER / "backup.json", file, kept.FOLDER / "backup.json"]):
        lose_catalog(cluster)
        cluster.run("catalog", "restore", restored)
        assert rows(cluster, "cited").keys() == set(range(number, kept.ROWS))
        steward.take_over()
        cluster.transport().call(
            "POST", "/v1/collections/cited/deletes", message={"ids": [number], "purge": True}
        )
        steward.until()


def test_a_restore_does_not_end_a_purge_of_format_2_without_a_word(start_cluster):
    cluster = reopen(start_cluster(nodes=folder.NODES, coordinators=1), kept.FOLDER)
    steward, file = Stepper(cluster), kept.FOLDER / "backup.json"
    steward.take_over()
    steward.do("purge")
    (key,) = (each["key"] for each in folder.read_catalog(kept.FOLDER) if "/medoid/purges/" in each["key"])
    with pytest.raises(Conflict, match="a purge of cited was unfinished and cannot go on"):
        restoring(cluster, file)
    assert "Ask again for any of: cited" in cluster.run("catalog", "restore", file, "--skip-lost").stdout
    assert rows(cluster, "cited").keys() == set(range(kept.ROWS))
    with pytest.raises(NotFound, match="ask for it again"):
        cluster.transport().call("GET", f"/v1/collections/cited/purges/{key.rpartition('/')[2]}")


def test_without_a_location_the_backup_needs_every_machine(start_cluster):
    cluster = start_cluster(nodes=folder.NODES, coordinators=1)
    folder.load_files(cluster, purged.FOLDER)
    lose_catalog_without(cluster, "node-0")
    assert "the disks of node-0 are out of reach" in refusal(cluster, purged.FOLDER / "backup.json")


def test_an_upgrade_carries_the_hold_the_mend_and_the_purge_into_the_location(start_cluster):
    cluster = reopen(start_cluster(nodes=folder.NODES, coordinators=1), purged.FOLDER)
    steward = Stepper(cluster).take_over()
    steward.do("purge")
    stop_without(cluster, lambda path: "-roll-" in path.name or "-mend" in path.name)
    lose_catalog_without(cluster, "node-0")
    assert "again" not in cluster.run("catalog", "restore", purged.FOLDER / "backup.json").stdout
    assert rows(cluster, "mended").keys() == set(range(purged.ROWS)) - {purged.PURGED, purged.BEGUN}
    come_back(cluster)
    steward.until()
    assert not any(purged.note(purged.BEGUN).encode() in path.read_bytes() for path in copies(cluster))
