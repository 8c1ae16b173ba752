"""The repeat of a request gets the first answer, however long that was."""

import zlib
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import msgspec
import numpy as np
import pytest
import urllib3

from medoid.api import headers
from medoid.catalog import records
from medoid.catalog.answers import Answer
from tests.support.backups import BACKUPS, backups_held

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=2)


def sent_to_each(cluster, path, message):
    now = cluster.transport().request("GET", "/v1/collections").headers[headers.NOW]
    sent = {"Authorization": f"Bearer {cluster.token}", headers.REQUEST: f"{now}.same"}
    return [
        urllib3.request("POST", url + path, json=message, headers=sent, timeout=120) for url in cluster.urls
    ]


def test_the_repeat_of_a_snapshot_with_the_widest_schema_gets_the_first_answer(cluster):
    points, random = cluster.client().create_collection("wide", 2), np.random.default_rng(0)
    names = ["".join(map(chr, random.integers(0x20000, 0x2A6D0, 256))) for _ in range(256)]
    points.insert([0], np.ones((1, 2)), **{name: [0.5] for name in names})
    first, repeat = sent_to_each(cluster, "/v1/collections/wide/snapshots", {"name": "v1"})
    assert (first.status, repeat.status, repeat.data) == (200, 200, first.data)
    assert len(first.data) > 256 << 10
    assert [snapshot.name for snapshot in points.snapshots()] == ["v1"]


def test_the_repeat_of_a_job_with_a_long_filter_gets_the_same_job(cluster):
    points = cluster.client().create_collection("long", 2)
    points.insert([0], np.ones((1, 2)), tag=["a"])
    where = f"tag != '{np.random.default_rng(0).bytes(30_000).hex()}'"
    first, repeat = sent_to_each(cluster, "/v1/jobs", {"collection": "long", "k": 1, "where": where})
    assert (first.status, repeat.status, repeat.data) == (200, 200, first.data)
    assert [job.job for job in cluster.client().jobs()] == [first.json()["job"]]


def test_release_3_reads_the_record_of_a_long_answer_as_one_that_was_not_kept():
    earlier = msgspec.defstruct("Answer", [("status", int), ("text", str | None)])
    assert records.decode(records.encode(Answer.of_reply(bytes(5000))), earlier) == earlier(200, None)


@pytest.mark.parametrize("made", ["snapshots", "collections"])
def test_overlapping_copies_of_a_request_do_not_refuse_what_it_has_made(cluster, made):
    points = cluster.client().create_collection(made, 2)
    points.insert([0], np.ones((1, 2)))
    path, more = ("/snapshots/snapshots", {}) if made == "snapshots" else ("", {"dim": 2})

    def send(name, request, url):
        sent = {"Authorization": f"Bearer {cluster.token}", headers.REQUEST: request}
        url, message = f"{url}/v1/collections{path}", {"name": name, **more}
        return urllib3.request("POST", url, json=message, headers=sent, timeout=120)

    for name in (f"v{turn}" for turn in range(12)):
        now = cluster.transport().request("GET", "/v1/collections").headers[headers.NOW]
        with ThreadPoolExecutor(4) as pool:
            replies = list(pool.map(partial(send, name, f"{now}.same"), 2 * list(cluster.urls)))
        assert {(reply.status, reply.data) for reply in replies} == {(200, replies[0].data)}
        assert send(name, f"{now}.other", cluster.urls[0]).status == 409


def test_the_answer_with_a_large_backup_is_kept_for_its_repeat(cluster):
    random = np.random.default_rng(0)
    for number in range(8):
        names = ["".join(map(chr, random.integers(0x20000, 0x2A6D0, 256))) for _ in range(256)]
        cluster.client().create_collection(f"large-{number}", 2, attributes=dict.fromkeys(names, "int64"))
    first, repeat = sent_to_each(cluster, BACKUPS, {})
    assert (first.status, repeat.status, repeat.data == first.data) == (200, 200, True)
    assert len(zlib.compress(first.data)) > 1 << 20
    assert backups_held(cluster) == {first.json()["record"]["backup"]["id"]}
