"""No call lets one team fill the catalog or the nodes, and ordinary use is far from any bound."""

import asyncio
import itertools
import secrets
import shutil

import numpy as np
import pytest

from medoid.catalog.usage import LEDGER
from medoid.coordinator.data.quota import COLLECTION_BYTES
from medoid.errors import TooLarge
from tests.data.helpers import coordinator
from tests.support.cluster import eventually, team_client
from tests.support.quotas import DIM, filled, held, write

pytestmark = pytest.mark.simulated

CATALOG_ROOM, DISK_ROOM = 4 << 20, 200 << 20


def record_sizes(cluster):
    async def read():
        async with cluster.etcd() as store:
            return {entry.key: len(entry.key) + len(entry.value) for entry in await store.scan("")}

    return asyncio.run(read())


def test_long_requests_and_wide_schemas_stay_out_of_jobs_and_snapshots_records(cluster):
    columns = [f"{number:03}" + "n" * 250 for number in range(200)]
    points = filled(cluster.client(), text="a", **dict.fromkeys(columns, 1))
    reader = team_client(cluster, "read")
    where = f"text in ('a', '{'b' * 60_000}')"
    for seed in range(3):
        write(points, 1)
        job = reader.collection(points.name).submit(2, where=where, columns=columns, seed=seed)
        result = job.wait()
        if not seed:
            before = sum(record_sizes(cluster).values())
    assert sum(record_sizes(cluster).values()) - before < 20_000

    cluster.restart("coordinator")
    cluster.up()
    for info in (job.info, reader.job(job.id).info, reader.jobs()[0], job.cancel(), result):
        assert (info.request.where, list(info.request.columns)) == (where, columns)
    assert list(result.columns) == columns
    assert sum(map(len, job.assignments())) == 49
    assert all(len(each.schema.attributes) == 201 for each in points.snapshots())


def cancelled_jobs(client, points, _):
    points.submit(1, where=f"day < {secrets.randbits(60)}" + " " * 600).cancel()


def collections(client, points, _):
    client.create_collection(f"c{secrets.token_hex(8)}", DIM)


def dropped_collections(client, points, _):
    client.create_collection("n" * 128, DIM).drop()


def deleted_snapshots(client, points, turn):
    points.delete_snapshot(points.snapshot(f"{turn:0128}").name)


def imports(client, points, turn):
    path = f"/v1/collections/{points.name}/imports"
    begun = client._transport.call("POST", path, message={"fingerprint": "f", "source": "s" * 1024})
    client._transport.call("POST", f"{path}/{begun['import_id']}/finish")


def empty_parts(client, points, turn):
    path = f"/v1/collections/{points.name}"
    begun = client._transport.call("POST", f"{path}/imports", message={"fingerprint": "f"})
    for part in itertools.count():
        query = {"import_id": begun["import_id"], "part": part}
        client._transport.call("POST", f"{path}/rows", message={"rows": []}, query=query)


def empty_writes(client, points, turn):
    path, query = f"/v1/collections/{points.name}/rows", {"request_id": f"{turn:064}"}
    client._transport.call("POST", path, message={"rows": []}, query=query if turn % 2 else {})


def lists(client, points, turn):
    points.select(1, exclude=np.arange(turn + 1, 500_000))  # a cancelled job would not keep its list


def results(client, points, turn):
    if not turn:
        write(points, 50, text="t" * 100_000)
    points.select(50, columns=["text"])


def rows(client, points, turn):
    write(points, 50, first=50 * turn, text="t" * 100_000)


@pytest.fixture(scope="module")
def small(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1, catalog_room=CATALOG_ROOM, disk_room=DISK_ROOM)


def until_refused(greed, client, points, most):
    with pytest.raises(TooLarge, match="quota") as refusal:
        for turn in range(most):
            greed(client, points, turn)
    return str(refusal.value)


def others_can_work(cluster):
    points = filled(team_client(cluster))
    assert len(points.select(3, snapshot=points.snapshot("v1").name).ids) == 3
    points.drop()


@pytest.mark.parametrize(
    "greed",
    [cancelled_jobs, collections, dropped_collections, deleted_snapshots, imports, empty_parts, empty_writes],
)
def test_a_team_that_fills_the_catalog_is_refused_alone(small, greed):
    client = team_client(small)
    points = filled(client, day=1)
    # Spare collections take up most of its quota, so that the rest is soon spent.
    spare = []
    with pytest.raises(TooLarge):
        while True:
            spare.append(client.create_collection(f"c{secrets.token_hex(8)}", DIM))
    if greed is dropped_collections:
        until_refused(empty_writes, client, points, 3_000)  # so that only the room of one collection is freed
        full = held(small, points.info.owner, "catalog")
        spare.pop().drop()
        eventually(lambda: held(small, points.info.owner, "catalog") < full - 2**17)
    assert "in the catalog" in until_refused(greed, client, points, 3_000)
    others_can_work(small)
    assert sum(record_sizes(small).values()) < CATALOG_ROOM
    eventually(lambda: held(small, points.info.owner, "catalog") >= 2**19)
    for each in [points, *spare]:
        each.drop()
    eventually(lambda: held(small, points.info.owner, "catalog") < 2**19, what="the drops to be counted")


@pytest.mark.parametrize("greed", [lists, results, rows])
def test_a_team_that_fills_the_nodes_is_refused_alone(start_cluster, greed):
    cluster = start_cluster(nodes=3, coordinators=1, disk_room=DISK_ROOM)
    client = team_client(cluster)
    points = filled(client)
    assert "on the nodes" in until_refused(greed, client, points, DISK_ROOM // (3 * 4_000_000))
    others_can_work(cluster)
    if greed is rows:
        assert f"quota of rows on the nodes: {points.info.owner}" in cluster.run("status", code=None).stdout
        assert points.delete(range(50)).rows == 50
        assert points.select(1).ids


def test_old_versions_count_against_the_team_whose_jobs_keep_them(cluster):
    points = filled(team_client(cluster, team="owner"), rows=1000, dim=256)
    theirs, size = team_client(cluster, "read", "reader").collection(points.name), 3 * 1000 * 256 * 4
    for _ in range(4):
        theirs.score([1])
        write(points, 1000)
    points.snapshot()
    eventually(
        lambda: held(cluster, "reader", "jobs") > 4 * size and held(cluster, "owner", "rows") < 1.2 * size
    )


def test_a_week_of_ordinary_jobs_is_well_inside_the_quota(cluster):
    points, jobs = filled(team_client(cluster), source="web"), 20
    theirs = team_client(cluster, "read", "ordinary").collection(points.name)
    for seed in range(jobs):
        write(points, 1)
        theirs.select(3, seed=seed, where="source in ('web', 'books')", exclude=[1])
    snapshots = team_client(cluster, team="marker")
    filled(snapshots)
    eventually(
        lambda: held(cluster, "marker", "rows") and held(cluster, "ordinary", "catalog") > 2_000 * jobs
    )
    assert held(cluster, "ordinary", "catalog") / jobs * 168_000 < 0.75 * (1 << 30)


def test_a_disk_that_nodes_share_counts_once(cluster):
    async def free_disk():
        async with cluster.etcd() as store:
            return (ledger := await LEDGER.get(store, "")) and ledger.record.free_disk

    counted = eventually(lambda: asyncio.run(free_disk()))
    assert counted == pytest.approx(shutil.disk_usage(cluster.dir).free, rel=0.5, abs=2 << 30)


async def test_what_is_both_let_in_and_counted_shows_once(cluster):
    async with coordinator(cluster) as data:
        await data.quota.reserve("twice", catalog=COLLECTION_BYTES)
        team_client(cluster, team="twice").create_collection("twice", DIM)
        while not (count := await LEDGER.get(data.context.etcd, "")) or "twice" not in str(count.record):
            await asyncio.sleep(0.1)
        await data.quota.refresh()
        shown = [each.value for each in data.quota.gauges() if each.labels["team"] == "twice"]
        assert shown == [COLLECTION_BYTES]
