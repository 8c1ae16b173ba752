"""Every later step of some work needs the permit of its start."""

import asyncio
from functools import partial

import pytest

import medoid
from medoid.catalog.tokens import id_of
from medoid.coordinator.http import tables
from tests.support.cluster import eventually
from tests.support.importing import column
from tests.support.lake import points
from tests.support.simulation import in_every_process

pytestmark = pytest.mark.simulated


def token_of(cluster, role, **more):
    return cluster.transport().call("POST", "/v1/tokens", message={"team": "vision", "role": role, **more})[
        "token"
    ]


@pytest.mark.parametrize("route", ["export", "rows"])
@pytest.mark.parametrize("end", ["revoked", "expired"])
def test_a_download_ends_with_its_token(cluster, client, name, route, end):
    (rows := client.create_collection(name, 8, partitions=4)).insert(points(range(100)))
    rows.snapshot("v1")
    token, send, sent = token_of(cluster, "read", expires=60), tables._send, []

    async def counted(*arguments):
        await send(*arguments)
        sent.append(True)
        if len(sent) == 1:
            revoke = partial(cluster.transport().call, "DELETE", f"/v1/tokens/{id_of(token)}")
            await (asyncio.to_thread(revoke) if end == "revoked" else asyncio.sleep(61))

    with in_every_process(tables, "_send", counted), pytest.raises(medoid.Unauthorized, match=end):
        cluster.transport(token).request("GET", f"/v1/collections/{name}/snapshots/v1/{route}")
    assert len(sent) == 1


def test_a_wait_tells_an_expired_token_nothing_and_its_job_ends(cluster, client, name):
    client.create_collection(name, 8).insert(points(range(10)))
    http = cluster.transport(token_of(cluster, "read", expires=5))
    job = http.call("POST", "/v1/jobs/match", message={"collection": name, "against_pieces": 1, "top": 1})[
        "job"
    ]
    with pytest.raises(medoid.Unauthorized, match="expired"):
        http.call("GET", f"/v1/jobs/{job}", query={"wait": 15})
    eventually(lambda: client.job(job).info.state == "cancelled")


def test_a_read_token_sends_no_rows_to_a_job_that_saves(cluster, client, name):
    writer, reader = (token_of(cluster, role) for role in ("write", "read"))
    cluster.client(writer).create_collection(name, 2).insert([1], [[1.0, 0.0]])
    asked = {"collection": name, "against_pieces": 1, "above": 0.9, "save_as": f"{name}-leaks"}
    job = cluster.transport(writer).call("POST", "/v1/jobs/match", message=asked)["job"]

    def send(token, row):
        cluster.transport(token).call(
            "POST", f"/v1/jobs/{job}/against", message={"rows": [{"id": row, "vector": [1, 0]}]}
        )

    with pytest.raises(medoid.Forbidden, match="role write"):
        send(reader, "the reader's")
    send(writer, "the writer's")
    eventually(lambda: client.job(job).info.state == "done")
    assert column(client.collection(f"{name}-leaks"), "nearest") == {1: "the writer's"}
