"""A download that has begun ends whole, unless a purge reaches it."""

import json
import socket

import numpy as np
import pyarrow as pa
import pytest
import urllib3

from medoid.api.jobs import ARROW
from tests.support.lifetimes import stored_snapshots
from tests.support.stepping import Stepper

pytestmark = pytest.mark.simulated

ROWS = 48_000  # with their long IDs, one partition is more than the sockets' buffers take


def drop(cluster, points, _):
    cluster.client().drop_collection(points.name)


def delete(cluster, points, job):
    job.delete()
    points.delete_snapshot("v1")
    Stepper(cluster).run_until(lambda: not stored_snapshots(cluster), what="expiry")


@pytest.mark.parametrize("remove", [delete, drop])
def test_a_download_outlasts_its_snapshot(cluster, steward, remove):
    random = np.random.default_rng(0)
    points = cluster.client().create_collection(remove.__name__, 2, id_type="string", partitions=2)
    points.insert([random.bytes(120).hex() for _ in range(ROWS)], random.normal(size=(ROWS, 2)))
    job = points.submit(2, snapshot=points.snapshot("v1").name)
    job.wait()
    snapshot, assignments = f"/v1/collections/{points.name}/snapshots/v1", f"/v1/jobs/{job.id}/assignments"
    downloads = [(f"{snapshot}/export", "*/*")]
    downloads += [(path, kind) for path in (f"{snapshot}/rows", assignments) for kind in (ARROW, "*/*")]
    small_buffer = [(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)]

    with urllib3.connection_from_url(cluster.urls[0], retries=False, socket_options=small_buffer) as pool:

        def begin(path, kind):
            headers = {"Authorization": f"Bearer {cluster.token}", "Accept": kind}
            return pool.request("GET", path, headers=headers, preload_content=False)

        expected = [begin(*download).read() for download in downloads]
        begun = [begin(*download) for download in downloads]
        assert {reply.status for reply in begun} == {200}
        remove(cluster, points, job)
        assert [reply.read() == whole for reply, whole in zip(begun, expected, strict=True)] == [True] * 5
        assert {begin(*download).json()["status"] for download in downloads} == {404}


def test_dates_beyond_pythons_years_are_given_as_text(cluster):
    points = cluster.client().create_collection("far", 3)
    day = pa.array([2**31 - 1, -719_163, None], pa.date32())
    moment = pa.array([2**63 - 1, -(2**62), 0], pa.timestamp("us"))  # the first is DuckDB's infinity
    points.insert([0, 1, 2], np.eye(3), day=day, moment=moment)
    expected = [
        ("5881580-07-11", "294247-01-10T04:00:54.775807"),
        ("0000-12-31", "-144169-06-28T09:59:32.612096"),
        (None, "1970-01-01T00:00:00"),
    ]
    path = f"/v1/collections/far/snapshots/{points.snapshot().name}/rows"
    rows = map(json.loads, cluster.transport().request("GET", path).data.splitlines())
    assert {row["$id"]: (row["day"], row["moment"]) for row in rows} == dict(enumerate(expected))

    job = points.submit(3, columns=["day", "moment"])
    for result in (
        json.loads(job.wait().to_json()),
        cluster.transport().call("GET", f"/v1/jobs/{job.id}/result"),
    ):
        found = zip(result["columns"]["day"], result["columns"]["moment"], strict=True)
        assert dict(zip(result["ids"], found, strict=True)) == dict(enumerate(expected))
        assert {group["value"] for group in result["groups"]["day"]} == {day for day, _ in expected}
