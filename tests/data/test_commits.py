"""A change's conditions and its answer are in its transaction, and a commit that fails is never a success."""

import asyncio
import contextlib
import json
import secrets
import socket
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

import medoid
from medoid.api import headers
from medoid.api.collections import BeginImport
from medoid.api.operations import MOST_BACKUPS, HeldBackup, MakeBackup
from medoid.catalog import etcd
from medoid.catalog.after_restore import AFTER_RESTORE
from medoid.catalog.answers import Copy
from medoid.catalog.data import BLOBS
from medoid.catalog.holds import LEDGER, Holds, backup_id
from medoid.catalog.jobs import JOBS, JobCatalog
from medoid.coordinator.http.collections import collection_routes
from medoid.coordinator.http.jobs import JobRoutes
from medoid.coordinator.http.nodes import NodeRoutes
from medoid.coordinator.http.once import Once
from medoid.coordinator.http.routes import Caller, Router
from medoid.coordinator.http.transfers import TransferRoutes
from medoid.coordinator.jobs.executor import Executor
from medoid.coordinator.jobs.service import Jobs
from medoid.coordinator.losses import accepting
from medoid.coordinator.recovery.backups import Backups
from medoid.coordinator.steward import Steward
from medoid.coordinator.transfers.service import Transfers
from medoid.errors import Unavailable
from tests.data.helpers import Tracked, coordinator
from tests.support.backups import back_up, lose_catalog
from tests.support.bare_http import answered
from tests.support.losses import lose, scan

pytestmark = pytest.mark.simulated


@pytest.fixture
def points(client, name):
    points = client.create_collection(name, 2)
    points.insert([1, 2], np.eye(2))
    return points


@pytest.fixture
async def data(cluster):
    async with coordinator(cluster) as data:
        await data.clock.refresh()
        yield data


@pytest.fixture
async def cut_and_repeat(data, monkeypatch):
    """Sends a request whose first copy ends before its answer is recorded, and gives the repeat's answer."""

    async def admit(*_):
        return Caller("ops", "admin")

    async def nothing(*_):
        return SimpleNamespace(gauges=[])

    async def cut(*_):
        raise Unavailable("cut")

    router = Router(app := web.Application(), admit, Once(data.context, data.clock))
    router.add(
        *NodeRoutes(data.context, data.rolls, nothing).routes(),
        *collection_routes(data, nothing, nothing, Steward(data).acceptor.accept),
        *JobRoutes(
            data, executor := Executor(data.context, data), Jobs(data.context, data, executor)
        ).routes(),
        *TransferRoutes(data, Transfers(data), executor.verdicts).routes(),
    )

    async def send(method, path, message=None, meanwhile=lambda: None):
        await data.clock.refresh()
        name = {headers.REQUEST: Once(data.context, data.clock).now + ".same"}
        with monkeypatch.context() as patch:
            patch.setattr(Copy, "settle", cut)
            assert (await http.request(method, path, json=message, headers=name)).status != 200
        meanwhile()
        reply = await http.request(method, path, json=message, headers=name)
        return reply.status, await reply.text()

    async with TestClient(TestServer(app)) as http:
        yield send


@pytest.mark.parametrize("undone", [False, True])
async def test_the_repeat_of_a_cut_drain_gets_its_answer(cluster, cut_and_repeat, undone):
    def undrain():
        assert answered(cluster, "POST", "nodes/undrain", node).status == 200

    node = {"names": ["node-3"]}
    answer = await cut_and_repeat("POST", "/v1/nodes/drain", node, *[undrain] * undone)
    draining = [each["name"] for each in answered(cluster, "GET", "nodes").json() if each["draining"]]
    undrain()
    assert (answer, draining) == ((200, '["node-3"]'), [] if undone else ["node-3"])


async def test_the_repeat_of_a_cut_drop_gets_its_answer(client, points, cut_and_repeat):
    assert await cut_and_repeat("DELETE", f"/v1/collections/{points.name}") == (200, "null")
    assert points.name not in [each.name for each in client.collections()]


@pytest.mark.parametrize("is_dropped", [False, True])
async def test_the_repeat_of_a_cut_acceptance_reports_all_that_went(
    cluster, data, cut_and_repeat, monkeypatch, is_dropped
):
    def lose_results():
        (tracked := Tracked(cluster, partitions=1)).insert(range(9))
        points = cluster.client().collection(tracked.name)
        for job in (jobs := [points.submit(k) for k in (1, 2)]):
            job.wait()
        if is_dropped:
            tracked.call("DELETE")
        lose(tracked, *(e.record for e in scan(tracked, BLOBS, "jobs/") for job in jobs if job.id in e.key))
        return tracked, sorted(job.id for job in jobs)

    async def cut_at_the_second(store, blob, step=accepting._without_job_file):
        if reached.setdefault("first", blob.key) != blob.key:
            raise Unavailable("cut")
        return await step(store, blob)

    (tracked, jobs), reached = await asyncio.to_thread(lose_results), {}
    with monkeypatch.context() as patch:
        patch.setattr(accepting, "_without_job_file", cut_at_the_second)
        assert (await cut_and_repeat("POST", tracked.path + "/accept-loss"))[0] != 200
    status, text = await cut_and_repeat("POST", tracked.path + "/accept-loss")
    assert status == 200
    assert (sorted(json.loads(text)["jobs"]), json.loads(text)["earlier"]) == (jobs, False)


@pytest.mark.parametrize(
    "change", ["create", "snapshot", "unname", "begin", "finish", "abandon", "submit", "keep", "link"]
)
async def test_the_repeat_of_a_cut_change_gets_its_answer_after_it_was_undone(
    client, points, cut_and_repeat, change
):
    def delete_job():
        client.job(new).wait()
        client.job(new).delete()

    own, new = f"/v1/collections/{points.name}", secrets.token_hex(8)
    points.snapshot("v1")
    scores = points.annotate(f"{points.name}-scores")
    begun = f"{own}/imports/{points.begin_import(BeginImport(fingerprint='first')).import_id}"
    job = {"collection": points.name, "snapshot": "v1", "k": 1, "job": new}
    if change == "keep":
        client._transport.call("POST", "/v1/jobs", message=job)
        client.job(new).wait()
    *request, expected = {
        "create": (
            "POST",
            "/v1/collections",
            {"name": new, "dim": 2},
            lambda: client.collection(new).drop(),
            {"name": new},
        ),
        "snapshot": (
            "POST",
            f"{own}/snapshots",
            {"name": "v2", "partial": True},
            lambda: points.delete_snapshot("v2"),
            {"rows": 2},
        ),
        "unname": ("DELETE", f"{own}/snapshots/v1", None, points.drop, None),
        "begin": (
            "POST",
            f"{own}/imports",
            {"fingerprint": "second", "source": "x"},
            points.drop,
            {"source": "x"},
        ),
        "finish": ("POST", f"{begun}/finish", None, points.drop, {"rows": 0}),
        "abandon": ("DELETE", begun, None, points.drop, None),
        "submit": ("POST", "/v1/jobs", job, delete_job, {"job": new}),
        "keep": ("POST", f"/v1/jobs/{new}/keep", None, delete_job, {"kept": True}),
        "link": ("POST", f"/v1/collections/{scores.name}/link", {"to": points.name}, scores.drop, None),
    }[change]
    status, text = await cut_and_repeat(*request)
    assert status == 200, text
    assert json.loads(text).items() >= expected.items() if expected else text == "null"
    assert new not in [each.name for each in client.collections()]


@pytest.mark.parametrize("change, undoing", [("", "/revoke"), ("/revoke", "")])
async def test_the_repeat_of_a_cut_change_of_a_location_gets_its_answer(
    cluster, cut_and_repeat, tmp_path, change, undoing
):
    def send(path):
        assert answered(cluster, "POST", "locations" + path, asked).status == 200

    asked = {"team": secrets.token_hex(4), "urls": [tmp_path.as_uri()]}
    if change:
        send("")
    status, text = await cut_and_repeat("POST", "/v1/locations" + change, asked, lambda: send(undoing))
    assert (status, asked["team"] in text) == (200, True)
    assert (asked["team"] in answered(cluster, "GET", "locations").data.decode()) == bool(change)


@pytest.mark.parametrize("path", ["jobs", "tokens"])
async def test_the_header_alone_names_a_job_or_a_token(cluster, points, cut_and_repeat, path):
    if path == "jobs":
        assert (await cut_and_repeat("POST", "/v1/jobs", {"collection": points.name, "k": 1}))[0] == 200
    else:
        sent = {headers.REQUEST: answered(cluster, "GET", path).headers[headers.NOW] + ".same"}
        for _ in range(2):
            assert (
                answered(cluster, "POST", path, {"team": points.name, "role": "read"}, **sent).status == 200
            )
    assert sum(points.name in each.values() for each in answered(cluster, "GET", path).json()) == 1


@pytest.mark.parametrize("change", ["create", "drop", "drain", "submit"])
def test_a_late_first_copy_does_not_undo_what_followed_its_repeat(cluster, client, points, change):
    sent = {headers.REQUEST: answered(cluster, "GET", "collections").headers[headers.NOW] + ".late"}
    node = {"names": ["node-3"]}
    request = {
        "create": ("POST", "collections", {"name": points.name, "dim": 2}),
        "drop": ("DELETE", f"collections/{points.name}"),
        "drain": ("POST", "nodes/drain", node),
        "submit": ("POST", "jobs", {"collection": points.name, "k": 1}),
    }[change]
    if change == "drain":
        assert [answered(cluster, "POST", f"nodes/{each}", node).status for each in ("drain", "undrain")] == [
            200
        ] * 2
    points.drop()
    if change != "create":
        client.create_collection(points.name, 2)
    assert answered(cluster, *request, **sent).status == 412


async def test_a_job_is_not_kept_if_its_annotation_was_dropped_since_the_check(points, data):
    (scores := points.annotate("scores")).insert([1, 2], score=[1.0, 2.0])
    (job := points.submit(1, with_="scores", where="score > 1")).wait()
    checked = await JOBS.get(data.context.etcd, job.id)
    scores.drop()
    assert not await JobCatalog(data.context.etcd).keep(checked)
    assert not job.poll().kept


async def test_a_file_that_the_floor_has_passed_is_written_again_unless_it_is_not_wanted(data):
    while not data.clock.time.floor:
        await asyncio.sleep(0.1)
        await data.clock.refresh()
    stamps = [
        data.clock.stamp(),
        data.clock.stamp(),
        contextlib.nullcontext(0),
    ]  # the first, as after a pause
    data.clock.stamp = stamps.pop
    assert await data.blobs.put_if([etcd.exists("clock")], "wanted", b"piece")
    assert await data.blobs.read("wanted") == b"piece"
    assert await data.blobs.put_if([etcd.exists("absent")], "unwanted", b"piece") is None


async def test_copies_and_repeats_of_a_backup_that_fails_keep_one_backup(data, monkeypatch):
    async def full():
        raise Unavailable("the location is full")

    def make():
        return Backups(data).make(MakeBackup(), request="same")

    await Holds(data.context.etcd).release(None)
    with monkeypatch.context() as patch:
        patch.setattr(data.rolls, "publish", full)
        for _ in range(2):
            failures = await asyncio.gather(*(make() for _ in range(4)), return_exceptions=True)
            assert set(map(str, failures)) == {"the location is full"}
    (held,) = (await LEDGER.get(data.context.etcd, "")).record
    assert held.id.encode() in await make()


async def test_a_copy_that_loses_while_it_writes_its_hold_leaves_no_backup(data, monkeypatch):
    async def after_the_other_copy(*arguments):
        monkeypatch.setattr(data.replicas, "write", write)
        await Backups(data).make(MakeBackup(), request="raced")
        return await write(*arguments)

    write, holds = data.replicas.write, Holds(data.context.etcd)
    await holds.release(None)
    monkeypatch.setattr(Backups, "_seal", AsyncMock(return_value=set()))  # so the first file is the hold
    monkeypatch.setattr(data.replicas, "write", after_the_other_copy)
    await Backups(data).make(MakeBackup(), request="raced")
    assert [each.saved for each in await holds.held()] == [False]


async def test_backups_that_nobody_has_never_push_out_a_saved_one(data):
    holds = Holds(data.context.etcd)
    await holds.release(None)
    await holds.add(saved := HeldBackup(id=backup_id(1, "outage"), left=2, saved=True))
    for number in range(MOST_BACKUPS):
        await holds.add(HeldBackup(id=backup_id(2, str(number)), left=2))
    await Backups(data).make(MakeBackup())
    first, *unsaved = (await LEDGER.get(data.context.etcd, "")).record
    await holds.release(None)
    assert (first, len(unsaved)) == (saved, MOST_BACKUPS)


def test_a_burst_of_transfers_stops_at_the_limit(cluster):
    client = cluster.client(
        cluster.run("token", "create", "--team", "burst", "--role", "write").stdout.strip()
    )

    def start(number):
        with contextlib.suppress(medoid.TooLarge):
            return client.submit_import("burst", [f"{url}/{number}.parquet"])

    with socket.create_server(("127.0.0.1", 0), backlog=1000) as silent, ThreadPoolExecutor(40) as pool:
        cluster.client().allow_location(url := f"http://127.0.0.1:{silent.getsockname()[1]}", team="burst")
        started = [*map(start, range(90)), *filter(None, pool.map(start, range(90, 130)))]
        running = sum(each.state == "running" for each in client.transfers())
        list(pool.map(lambda each: each.cancel(), started))
    assert running <= 100 <= len(started)


def test_an_importer_joins_the_annotation_that_another_has_just_made(client, points, tmp_path, monkeypatch):
    def annotate_second(*arguments):
        annotate(*arguments)
        return annotate(*arguments)

    annotate = medoid.Collection.annotate
    monkeypatch.setattr(medoid.Collection, "annotate", annotate_second)
    pq.write_table(pa.table({"id": [1, 2], "score": [0.5, 1.5]}), file := tmp_path / "share.parquet")
    client.import_files("shared", file, annotates=points.name)
    assert client.collection("shared").snapshot().rows == 2


async def test_the_request_window_ends_by_the_clusters_clock_whatever_the_leases_say(start_cluster, tmp_path):
    def insert(one):
        row = {"rows": [{"id": one, "vector": [1, 0]}]}
        assert answered(cluster, "POST", f"collections/points/rows?request_id=row-{one}", row).status == 200

    cluster = start_cluster(nodes=3, coordinators=1)
    cluster.client().create_collection("points", 2)
    insert(1)
    back_up(cluster, file := tmp_path / "catalog.json")
    lose_catalog(cluster)
    cluster.run("catalog", "restore", file)
    insert(2)
    (points := cluster.client().collection("points")).delete([1, 2])
    insert(1), insert(2)
    assert points.snapshot().rows == 0
    async with coordinator(cluster) as data:
        written = await data.clock.now()
        while data.clock.time.horizon < written + 2000:
            await data.clock.advance(200, 3600)
        assert await AFTER_RESTORE.get(data.context.etcd, "") is None
    while points.refresh().ticket < data.clock.time.now:
        await asyncio.sleep(0.1)
    insert(1), insert(2)
    assert points.snapshot().rows == 2
