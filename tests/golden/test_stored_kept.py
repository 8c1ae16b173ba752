"""A stored kept job can still be cited, and a stored purge is carried on."""

import json

import pytest

from tests.data.helpers import copies
from tests.golden import folder, kept
from tests.support.stepping import Stepper
from tests.support.stored import holds, reopen

pytestmark = pytest.mark.simulated


def assert_cited(cluster):
    recorded = json.loads((kept.FOLDER / "result.json").read_text())
    job = cluster.client().job(recorded["job"])
    assert (job.info.kept, job.info.request.where) == (True, kept.WHERE)
    assert holds(json.loads(job.wait().to_json()), recorded)
    assert sum(map(len, job.assignments())) == kept.ROWS - 1
    (snapshot,) = cluster.client().collection("cited").snapshots()
    assert snapshot.schema.attributes.keys() == {"note", *kept.ATTRIBUTES}


def test_the_purge_ends_and_the_job_stays(start_cluster):
    cluster = reopen(start_cluster(nodes=folder.NODES), kept.FOLDER, job_ttl=1, snapshot_ttl=1)
    steward = Stepper(cluster).take_over()
    assert "purges are unfinished" in str(cluster.status()["notes"])
    steward.run_until(lambda: "purges" not in str(cluster.status()["notes"]), 180, "the purge")
    assert not any(kept.SECRET.encode() in path.read_bytes() for path in copies(cluster, "segment"))
    assert_cited(cluster)


def test_the_backup_restores_the_job(start_cluster):
    cluster = start_cluster(nodes=folder.NODES)
    folder.load_files(cluster, kept.FOLDER)
    command = "catalog", "restore", kept.FOLDER / "backup.json"
    assert "one by release 0.2.0 was unfinished" in cluster.up().run(*command, code=2).stderr
    assert "Ask again for any of: cited" in cluster.run(*command, "--skip-lost").stdout
    assert_cited(cluster)
