"""What an earlier release stored opens, whole, in this one."""

import json
import time
from pathlib import Path

import msgspec
import pytest

from medoid.api.collections import AUTOMATIC
from medoid.errors import Conflict, Unauthorized
from medoid.jobs.plan import ALGORITHM_VERSION
from tests.golden import folder, history
from tests.support.stepping import Stepper
from tests.support.stored import FOR_EVER, holds, reopen, rows

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module", params=["format-1"])
def stored(request):
    return Path(__file__).with_name(request.param)


@pytest.fixture(scope="module")
def answers(stored):
    return json.loads((stored / "answers.json").read_bytes())


@pytest.fixture(scope="module")
def opened(start_shared_cluster, stored):
    return reopen(start_shared_cluster(nodes=folder.NODES), stored, job_ttl=FOR_EVER)


def assert_whole(cluster):
    for collection in history.COLLECTIONS:
        for snapshot, expected in history.expected_rows(collection).items():
            assert rows(cluster, collection, snapshot) == expected, (collection, snapshot)


def test_every_snapshot_and_unsealed_write_is_there(opened, answers):
    client = opened.client()
    assert {each.name for each in client.collections()} == {*history.COLLECTIONS, "arriving"}
    for name, recorded in answers["snapshots"].items():
        found = [client.collection(name).snapshot_info(each["name"]) for each in recorded]
        assert holds(msgspec.to_builtins(found), recorded)
    assert_whole(opened)
    with pytest.raises(Conflict, match="never used again"):
        client.collection("words").snapshot(history.DELETED_SNAPSHOT)
    opened.wait_healthy()


def test_tokens_are_as_they_were(opened, answers):
    assert opened.client(answers["token"]).collection("words").info.owner == "curators"
    with pytest.raises(Unauthorized, match="revoked"):
        opened.client(answers["revoked_token"]).collections()


def test_finished_jobs_keep_their_results(opened, answers):
    client = opened.client(answers["token"])
    assert {each["job"] for each in answers["results"]} <= {each.job for each in client.jobs()}
    for recorded in answers["results"]:
        job = client.job(recorded["job"])
        assert holds(json.loads(job.wait().to_json()), recorded)
        assert sum(map(len, job.assignments())) == recorded["points"]


def test_stored_snapshots_give_the_same_subset_again(opened, answers):
    recorded = answers["results"][1]
    words = opened.client().collection("words")
    again = words.select(**recorded["request"], snapshot=recorded["snapshot"], recompute=True)
    assert again.snapshot_digest == recorded["snapshot_digest"]
    assert again.ids == recorded["ids"] or recorded["algorithm"] < ALGORITHM_VERSION
    assert words.score(recorded["ids"], objective="rbf", snapshot="second").value == pytest.approx(
        recorded["value"], rel=1e-12
    )


def test_a_result_from_before_filters_followed_duckdb_answers_no_new_job(opened, answers):
    recorded = answers["results"][0]
    numbers = opened.client(answers["token"]).collection("numbers")
    again = numbers.select(**recorded["request"], given=[10, 20], snapshot=recorded["snapshot"])
    assert "score" in [stage.name for stage in again.trace]
    assert again.points == recorded["points"]


def test_an_unfinished_import_is_abandoned_keeps_its_rows_and_can_be_run_again(opened):
    def arrived():
        fresh = opened.client().collection("arriving").snapshot()
        return {key: row["vector"] for key, row in rows(opened, "arriving", fresh.name).items()}

    http, path = opened.transport(), "/v1/collections/arriving"
    again = http.call("POST", f"{path}/imports", message={"fingerprint": "two parts"})
    assert (again["parts"], arrived()) == ([], {1: [1, 0]})
    assert any("into arriving" in note for note in opened.client().status().notes)
    part = {"rows": [{"id": 1, "vector": [0, 1]}, {"id": 2, "vector": [0, 2]}]}
    http.call("POST", f"{path}/rows", message=part, query={"import_id": again["import_id"], "part": 0})
    http.call("POST", f"{path}/imports/{again['import_id']}/finish")
    assert arrived() == {1: [0, 1], 2: [0, 2]}


def test_rows_outlast_every_retention_time_and_the_upkeep_that_follows(start_cluster, stored):
    cluster = reopen(start_cluster(nodes=folder.NODES), stored, job_ttl=1, snapshot_ttl=1, request_ttl=5)
    client, steward = cluster.client(), Stepper(cluster).take_over()
    words = client.collection("words")
    segments = list(cluster.dir.glob("data/node-*/files/*-segment-*"))
    steward.run_until(
        lambda: all(job.submitted > time.time() for job in client.jobs()), what="old jobs to expire"
    )
    steward.run_until(lambda: not any(each.name.startswith(AUTOMATIC) for each in words.snapshots()))
    cluster.run("catalog", "release")
    steward.run_until(lambda: not all(path.exists() for path in segments), 180, "garbage collection")
    assert_whole(cluster)


def test_the_backup_restores(start_cluster, stored, answers):
    cluster = start_cluster(nodes=folder.NODES)
    folder.load_files(cluster, stored)
    cluster.up().run("catalog", "restore", stored / "backup.json", "--with-tokens")
    assert len(cluster.client(answers["token"]).collections()) == 3
    for collection in history.COLLECTIONS:
        *named, _ = history.expected_rows(collection).items()
        for snapshot, expected in [*named, (None, named[-1][1])]:
            assert rows(cluster, collection, snapshot) == expected, (collection, snapshot)
