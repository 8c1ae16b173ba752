"""Each call that changes something arrives again, or for the first time, after its sender has gone on."""

import asyncio
import contextlib
import json
import secrets

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from tests.support.cluster import eventually, team_client
from tests.support.post import Post

pytestmark = pytest.mark.simulated

VECTORS = np.random.default_rng(0).normal(size=(100, 4)).astype(np.float32)


@pytest.fixture
def client(cluster):
    return cluster.client()


@pytest.fixture
def name():
    return "c" + secrets.token_hex(4)


@pytest.fixture
def post():
    return Post()


@pytest.fixture
def file(tmp_path):
    pq.write_table(pa.table({"id": range(100), "vector": VECTORS.tolist()}), tmp_path / "rows.parquet")
    return tmp_path / "rows.parquet"


@pytest.fixture(params=["answered", "given up"])
def late(request, cluster, post):
    """Runs `call(client)` so that `post` keeps a copy that the cluster has answered, or has never seen."""

    def run(call):
        hasty = medoid.Client(cluster.urls, cluster.token, patience=0.05)
        hasty.collections()
        if request.param == "answered":
            with post.copying():
                call(cluster.client())
        else:
            with post.holding(), pytest.raises(medoid.Unavailable):
                call(hasty)

    return run


def filled(client, name):
    collection = client.create_collection(name, 4)
    collection.insert(range(100), VECTORS)
    return collection


def state(client, name):
    collection = client.collection(name)
    return (
        collection.snapshot(partial=True).digest,
        [snapshot.name for snapshot in collection.snapshots()],
        collection.imports(),
        {job.job for job in client.jobs()},
    )


CHANGES = {
    "insert": lambda collection: collection.insert([1000], VECTORS[:1]),
    "delete": lambda collection: collection.delete(range(10)),
    "snapshot": lambda collection: collection.snapshot("v2"),
    "delete_snapshot": lambda collection: collection.delete_snapshot("v1"),
    "submit": lambda collection: collection.select(3),
    "drop": lambda collection: collection.drop(),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_never_reaches_a_later_collection_of_the_same_name(client, name, late, post, change):
    first = filled(client, name)
    first.snapshot("v1")
    late(lambda sender: CHANGES[change](sender.collection(name)))
    first.drop()
    filled(client, name).snapshot("v1")
    before = state(client, name)
    post.deliver()
    assert state(client, name) == before


def test_a_paused_coordinator_does_not_delete_from_the_next_collection(cluster, client, name):
    filled(client, name)
    sender = medoid.Client(cluster.urls[:2], cluster.token)
    collection = sender.collection(name)
    sender._transport._turn = -1  # so that the first coordinator is asked first
    cluster.pause("coordinator-0")
    try:
        collection.delete(range(10))
        collection.drop()
        again = filled(sender, name)
    finally:
        cluster.resume("coordinator-0")
    cluster.wait_healthy()
    assert again.snapshot().rows == 100


@pytest.mark.parametrize("ticket", [False, True])
def test_a_write_with_only_a_request_id_is_not_made_again_on_a_later_collection(
    cluster, client, name, ticket
):
    first, http = filled(client, name), cluster.transport()
    query = {"request_id": "r", "ticket": first.info.ticket if ticket else None}

    def delete(**more):
        http.call("POST", f"/v1/collections/{name}/deletes", message={"ids": [1]}, query=query | more)

    delete()
    first.drop()
    again = filled(client, name)
    with pytest.raises(medoid.Conflict, match="earlier collection"):
        delete()
    assert again.snapshot().rows == 100
    delete(request_id="another")
    assert again.snapshot().rows == 99


def test_a_handle_does_not_pass_to_a_later_collection(client, name):
    old = filled(client, name)
    old.drop()
    filled(client, name).snapshot("v1")
    for call in (old.refresh, old.snapshots, old.describe, lambda: old.insert([1], VECTORS[:1])):
        with pytest.raises(medoid.NotFound, match="has been dropped"):
            call()


def test_a_finished_import_is_not_begun_again(client, name, late, post, file):
    client.create_collection(name, 4)
    late(lambda sender: sender.import_files(name, file))
    client.import_files(name, file)
    collection = client.collection(name)
    collection.delete([0])
    post.deliver()
    assert collection.imports() == []
    assert collection.snapshot().rows == 99


def test_a_dropped_collection_is_not_created_again(client, name, late, post):
    late(lambda sender: sender.create_collection(name, 4))
    if name not in [info.name for info in client.collections()]:
        client.create_collection(name, 4)
    client.drop_collection(name)
    post.deliver()
    assert name not in [info.name for info in client.collections()]


def test_an_automatic_snapshot_that_was_taken_again_is_not_deleted(client, name, late, post):
    collection = filled(client, name)
    automatic = collection.snapshot().name
    late(lambda sender: sender.collection(name).delete_snapshot(automatic))
    collection.delete_snapshot(automatic)
    assert collection.snapshot().name == automatic
    post.deliver()
    assert [snapshot.name for snapshot in collection.snapshots()] == [automatic]


def test_a_refusal_stands_when_its_cause_has_gone(cluster, client, name, post):
    collection, http = filled(client, name), cluster.transport()
    begun = http.call("POST", f"/v1/collections/{name}/imports", message={"fingerprint": "f"})
    other = client.create_collection(name + "-other", 4)
    with post.copying():
        for refused in (
            lambda: collection.snapshot("early"),
            lambda: collection.submit(3, snapshot="v1"),
            lambda: collection.delete_snapshot("v1"),
            lambda: client.create_collection(other.name, 4),
        ):
            with pytest.raises(medoid.BadRequest):
                refused()
    collection.abandon_import(begun["import_id"])
    collection.snapshot("v1")
    other.drop()
    before = state(client, name)
    assert [reply.status for reply in post.deliver()] == [409, 404, 404, 409] * 2
    assert state(client, name) == before
    assert other.name not in [info.name for info in client.collections()]


def test_a_drop_that_was_refused_for_a_running_job_does_not_follow_it(cluster, client, name, post):
    collection = filled(client, name)
    collection.snapshot("v1")
    cluster.pause("node")
    try:
        job = collection.submit(3, snapshot="v1")
        with post.copying(), pytest.raises(medoid.Conflict, match="is running"):
            collection.drop()
    finally:
        cluster.resume("node")
    job.wait()
    post.deliver()
    assert collection.snapshot().rows == 100


def test_a_write_that_was_refused_for_a_quota_does_not_land_once_there_is_room(start_cluster, post):
    client = team_client(start_cluster(nodes=3, coordinators=1, disk_room=200 << 20))
    kept, ballast = client.create_collection("kept", 256), client.create_collection("ballast", 256)
    vectors = np.random.default_rng(0).normal(size=(4000, 256)).astype(np.float32)

    def has_room(collection, first):
        with contextlib.suppress(medoid.TooLarge):
            return collection.insert(range(first, first + len(vectors)), vectors)

    assert not all(has_room(ballast, first) for first in range(0, 100_000, len(vectors)))
    with post.copying():
        assert not has_room(kept, 0)
    ballast.drop()
    eventually(lambda: has_room(kept, 10_000))
    assert {reply.status for reply in post.deliver()} == {413}
    assert kept.snapshot().rows == len(vectors)


def test_every_copy_gets_the_first_answer(client, name, post):
    collection = filled(client, name)
    with post.copying():
        taken = collection.snapshot()
    collection.delete([0])
    assert {json.loads(reply.data)["name"] for reply in post.deliver()} == {taken.name}


def test_a_node_that_takes_copies_again_is_not_drained(cluster, late, post):
    http, names = cluster.transport(), {"names": ["node-0"]}
    late(lambda sender: sender._transport.call("POST", "/v1/nodes/drain", message=names))
    http.call("POST", "/v1/nodes/undrain", message=names)
    post.deliver()
    assert not any(node["draining"] for node in http.call("GET", "/v1/nodes"))


def test_a_job_that_expired_is_not_started_again_nor_its_successor_cancelled(start_cluster, name):
    cluster = start_cluster(nodes=3, job_ttl=1, request_ttl=600)
    client, http, post = cluster.client(), cluster.transport(), Post()
    collection, asked = (
        filled(client, name),
        {"collection": name, "snapshot": "v1", "k": 3, "job": "my-own-id"},
    )
    collection.snapshot("v1")
    with post.copying():
        collection.submit(3)  # its result may expire before it could be fetched
        http.call("POST", "/v1/jobs", message=asked)
    with post.holding(), pytest.raises(medoid.Unavailable):
        http.call("DELETE", "/v1/jobs/my-own-id", patience=0.05)
    eventually(lambda: not client.jobs())
    cluster.pause("node")
    http.call("POST", "/v1/jobs", message=asked)
    post.deliver()
    assert [(job.job, job.state) for job in client.jobs()] == [("my-own-id", "running")]


def test_a_copy_that_comes_after_its_answer_is_forgotten_is_refused(start_cluster, name):
    cluster = start_cluster(nodes=3)
    filled(cluster.client(), name)  # on a busy machine, that may not fit in the short window
    cluster.down()
    client, post = cluster.up(request_ttl=2).client(), Post()
    collection, idle = client.collection(name), cluster.client().collection(name)
    with post.copying(), pytest.raises(medoid.NotFound):
        collection.submit(3, snapshot="v1")
    collection.snapshot("v1")

    async def receipts():
        async with cluster.etcd() as store:
            return await store.scan("receipts/")

    eventually(lambda: not asyncio.run(receipts()))
    assert {reply.status for reply in post.deliver()} == {412}
    assert idle.snapshot("v2").rows == 100  # a sender who is still there asks anew
    assert not client.jobs()


async def test_a_join_from_an_earlier_process_neither_moves_a_node_nor_brings_it_back(start_cluster):
    from medoid.net.peers import Peers
    from medoid.protocol.nodes import JOIN, Join

    cluster = start_cluster(nodes=4)
    http, url = cluster.transport(), cluster.url("node-0")
    async with cluster.etcd() as store, Peers(cluster.security) as peers:
        record = json.loads((await store.get("nodes/node-0")).value)["record"]
        join = msgspec.convert(record | {"url": cluster.url("node-1"), "as_of": store.revision}, Join)
        cluster.restart("node-0")
        while (await store.get("nodes/node-0")).revision <= join.as_of:
            await asyncio.sleep(0.1)
        await peers.call(cluster.urls[0], JOIN, join)
        assert http.call("GET", "/v1/nodes")[0]["url"] == url

        join = msgspec.structs.replace(join, url=url, as_of=store.revision)
        cluster.kill("node-0")
        http.call("POST", "/v1/nodes/remove", message={"names": ["node-0"]})
        await peers.call(cluster.urls[0], JOIN, join)
        assert "node-0" not in [node["name"] for node in http.call("GET", "/v1/nodes")]
