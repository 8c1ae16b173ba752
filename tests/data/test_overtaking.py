"""A copy of a write that its sender has given up never lands on top of a later write to any of its IDs."""

import asyncio
import contextlib
import json
import secrets
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from unittest.mock import AsyncMock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from medoid import Client
from medoid.api import headers
from medoid.api.collections import BeginImport, Write
from medoid.api.jobs import ARROW
from medoid.catalog import etcd
from medoid.catalog.data import BATCHES
from medoid.coordinator.data.writes import write_leader
from medoid.coordinator.data.writes.write_leader import UNSAID
from medoid.errors import Stale, Unavailable
from medoid.net.peers import Peers, Unreachable
from medoid.rows.batches import from_json_rows
from medoid.rows.checks import check_rows
from medoid.rows.ipc import encode_table
from medoid.storage.preparing import IdsToDelete
from tests.data.helpers import coordinator
from tests.support.bare_http import answered
from tests.support.leases import lease_held

pytestmark = pytest.mark.simulated


@pytest.fixture
def points(client, name):
    points = client.create_collection(name, 2)
    points.insert([1, 2, 3], np.ones((3, 2)), version=0)
    return points


def held_back(cluster, points, path, message, request_id=None):
    """A request as the client would send it now, and that arrives when it is called."""
    now = answered(cluster, "GET", f"collections/{points.name}").headers[headers.NOW]
    query = f"request_id={request_id or secrets.token_hex(8)}&ticket={points.info.ticket}"
    sent = {headers.REQUEST: f"{now}.{secrets.token_hex(8)}", headers.COLLECTION: points.info.uid}
    return lambda: (
        answered(cluster, "POST", f"collections/{points.name}/{path}?{query}", message, **sent).status
    )


def rows(*ids, version, **more):
    return {"rows": [{"id": one, "vector": [1, 1], "version": version, **more} for one in ids]}


def versions(cluster, points):
    path = f"/v1/collections/{points.name}/snapshots/{points.snapshot().name}/rows"
    reply = cluster.transport().request("GET", path)
    return {row["$id"]: row["version"] for row in map(json.loads, reply.data.splitlines())}


@pytest.mark.parametrize("purge", [False, True])
def test_the_first_copy_of_a_delete_spares_the_rows_that_followed_its_repeat(cluster, points, purge):
    first = held_back(cluster, points, "deletes", {"ids": [1, 2], "purge": purge})
    points.delete([2, 1], purge=purge)
    points.insert([1], np.ones((1, 2)), version=1)
    points.snapshot("later")
    assert (first(), versions(cluster, points)) == (412, {1: 1, 3: 0})
    assert points.snapshot_info("later").rows == 2


@pytest.mark.parametrize("purge", [False, True])
def test_first_copies_of_inserts_that_come_together_bring_no_row_back(cluster, points, purge):
    ids = range(10, 30)
    late = [held_back(cluster, points, "rows", rows(one, version=1)) for one in [*ids, 4]]
    for one in ids:
        points.insert([one], np.ones((1, 2)), version=1)
    points.delete(ids, purge=purge)
    with ThreadPoolExecutor(len(late)) as pool:
        assert list(pool.map(lambda send: send(), late)) == [412] * len(ids) + [200]
    assert versions(cluster, points) == {1: 0, 2: 0, 3: 0, 4: 1}


def test_a_write_that_is_asked_anew_takes_effect_once(cluster, points):
    late = held_back(cluster, points, "rows", rows(1, version=1), "same")
    points.insert([1], np.ones((1, 2)), version=2)
    assert [late(), late()] == [412, 412]
    anew = held_back(cluster, points, "rows", rows(1, version=1), "same")
    assert (anew(), versions(cluster, points)[1]) == (200, 1)
    points.insert([1], np.ones((1, 2)), version=3)
    assert [late(), anew(), held_back(cluster, points, "rows", rows(1, version=1), "same")()] == [200] * 3
    assert versions(cluster, points) == {1: 3, 2: 0, 3: 0}


@pytest.mark.parametrize(
    ("path", "message", "left"),
    [
        ("deletes", {"ids": [1], "purge": True}, {2: 0, 3: 0}),
        ("rows", rows(1, version=7, label=1), {1: 7, 2: 0, 3: 0}),
        ("rows", rows(1, 2, version=7), {1: 7, 2: 7, 3: 0}),
    ],
)
def test_a_write_that_is_asked_anew_changes_the_contested_row(cluster, points, path, message, left):
    late = held_back(cluster, points, path, message, "same")
    points.insert([1], np.ones((1, 2)), version=1)
    assert [late(), held_back(cluster, points, path, message, "same")()] == [412, 200]
    assert versions(cluster, points) == left


def test_a_write_may_be_asked_anew_under_another_request_id(cluster, points):
    late = held_back(cluster, points, "deletes", {"ids": [1, 2]})
    points.insert([1], np.ones((1, 2)), version=1)
    assert [late(), held_back(cluster, points, "deletes", {"ids": [1, 2]})()] == [412, 200]


def test_many_clients_may_write_one_id_at_once(cluster, points):
    def write(writer):
        own = cluster.client().collection(points.name)
        for turn in range(10):
            own.insert([1], np.ones((1, 2)), version=10 * writer + turn)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write, range(8)))
    assert versions(cluster, points)[1] % 10 == 9


@pytest.mark.parametrize("count", [1, 100_000])  # a node checks so many rows
@pytest.mark.parametrize("purge", [False, True])
def test_a_late_delete_spares_a_later_write_of_one_of_its_ids(cluster, points, purge, count):
    late = held_back(cluster, points, "deletes", {"ids": [2, 3], "purge": purge})
    points.insert(np.arange(count) + 3, np.ones((count, 2)), version=1)
    assert late() == 412
    assert versions(cluster, points) == {1: 0, 2: 0} | dict.fromkeys(range(3, 3 + count), 1)


@pytest.mark.parametrize("purge", [False, True])
def test_of_late_inserts_only_those_with_a_deleted_id_are_refused(cluster, points, purge):
    late = [held_back(cluster, points, "rows", rows(one, one + 100, version=1)) for one in range(10, 30)]
    for first in 10, 13, 16:  # the coordinators take turns
        points.delete(range(first, first + 3), purge=purge and first == 13)
    with ThreadPoolExecutor(len(late)) as pool:
        assert list(pool.map(lambda send: send(), late)) == [412] * 9 + [200] * 11
    assert set(versions(cluster, points)) == {1, 2, 3, *range(19, 30), *range(119, 130)}


def test_a_large_late_insert_brings_no_row_back(cluster, points):
    now = answered(cluster, "GET", f"collections/{points.name}").headers[headers.NOW]
    points.delete([1])
    with pytest.raises(Unavailable, match="keeps changing"):  # 412 each time
        cluster.transport().request(
            "POST",
            f"/v1/collections/{points.name}/rows",
            body=encode_table(
                pa.table({"id": range(100_000), "vector": [[1.0, 1.0]] * 100_000})
            ).to_pybytes(),
            headers={headers.REQUEST: f"{now}.late", "Content-Type": ARROW},
            patience=0,
        )
    assert versions(cluster, points) == {2: 0, 3: 0}


def test_a_late_delete_spares_the_rows_of_a_later_import(cluster, client, points, tmp_path):
    late = held_back(cluster, points, "deletes", {"ids": [1, 2]})
    pq.write_table(pa.table({"id": [1], "vector": [[1.0, 1.0]], "version": [1]}), tmp_path / "new.parquet")
    client.import_files(points.name, tmp_path / "new.parquet")
    assert (late(), versions(cluster, points)) == (412, {1: 1, 2: 0, 3: 0})


@pytest.mark.parametrize(
    ("path", "message", "left"),
    [
        ("deletes", {"ids": [1, 2], "purge": True}, {}),
        ("rows", rows(1, 2, version=7, label=1), {2: 7}),
        ("rows", rows(1, 2, version=7), {2: 7}),
    ],
)
def test_a_write_lands_though_another_of_its_ids_sets_out_before_each_copy(
    cluster, points, path, message, left
):
    statuses, rivals = [], []
    with ThreadPoolExecutor(10) as pool:
        while 200 not in statuses and len(statuses) < 10:
            send = held_back(cluster, points, path, message, "same")
            rivals.append(pool.submit(points.insert, [1], np.ones((1, 2)), version=1))
            wait(rivals, timeout=1 if statuses else None)  # it lands by then, unless it is made to wait
            statuses.append(send())
    assert [each.result() for each in rivals] == [1] * len(rivals)
    assert (statuses[0], statuses[-1], versions(cluster, points)) == (412, 200, {1: 1, 3: 0} | left)


def test_many_clients_may_write_ids_that_overlap_in_part(cluster, points):
    together = threading.Barrier(8)

    def write(writer):
        own = cluster.client().collection(points.name)
        together.wait()
        for turn in range(10):
            own.insert([1, 10 + writer], np.ones((2, 2)), version=turn)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write, range(8)))
    assert versions(cluster, points) == {2: 0, 3: 0} | dict.fromkeys([1, *range(10, 18)], 9)


def deleting(data, stored):
    """Sends a delete through that coordinator, and gives its count, or None for a 412."""

    async def send(ids, seen, request_id=None):
        write = Write(request_id=request_id, ticket=ticket)
        with contextlib.suppress(Stale):
            return await data.intake.write(stored, write, IdsToDelete(pa.array(ids)), 0, "", seen=seen)

    ticket = int(data.clock.time.now)
    return send


async def test_a_third_copy_that_is_given_up_at_once_spares_the_next_write(cluster, points):
    async with coordinator(cluster) as data:
        await data.clock.refresh()
        send = deleting(data, await data.collections.get(points.name))
        for _ in range(3):
            seen = data.context.etcd.revision
            assert [await send([1], seen), await send([1, 2], seen, "same")] == [1, None]


async def test_a_commit_that_is_held_up_on_its_way_to_etcd_spares_a_later_write(cluster, client, name):
    points = client.create_collection(name, 2, attributes={"version": "int64"})
    async with coordinator(cluster) as data:
        store, is_held, may_go = data.context.etcd, asyncio.Event(), asyncio.Event()
        await data.clock.refresh()
        send, txn = deleting(data, await data.collections.get(name)), store.txn
        data.clock.now = AsyncMock(return_value=await data.clock.now() + 30)  # all is "at the same moment"

        async def held_if_it_would_land(when, then, otherwise=()):
            is_commit = any(key.startswith(BATCHES.prefix) for key, _ in etcd.changes_in(then))
            if is_commit and (await txn(when, ())).succeeded:
                is_held.set()
                await may_go.wait()
            return await txn(when, then, otherwise)

        seen = store.revision
        assert await send([9], seen) == 1
        store.txn = held_if_it_would_land
        late = asyncio.ensure_future(send([1, 2], seen))
        await is_held.wait()
        await asyncio.to_thread(points.insert, [1], np.ones((1, 2)), version=1)
        may_go.set()
        assert (await late, versions(cluster, points)) == (None, {1: 1})


async def test_a_late_insert_that_comes_together_with_a_later_one_spares_it(cluster, points):
    async with coordinator(cluster) as data:
        stored = await data.collections.get(points.name)
        seen, group = data.context.etcd.revision, data.intake._together
        write_together, have_come = group.write, []

        async def when_all_have_come(*arguments):
            have_come.append(own := asyncio.Event())
            for each in have_come if len(have_come) == 2 else ():
                each.set()
            await asyncio.ensure_future(own.wait())
            return await write_together(*arguments)

        async def send(*ids, version):
            check = partial(check_rows, from_json_rows(rows(*ids, version=version)["rows"], True))
            with contextlib.suppress(Stale):
                return await data.intake.write(stored, Write(), check, 0, "", seen=seen)

        group.write = when_all_have_come
        data.intake._small_writes[stored.record.uid] += 1
        assert set(await asyncio.gather(send(1, 2, version=1), send(1, 3, version=2))) == {2, None}


async def test_a_write_of_other_ids_is_committed_in_one_transaction_however_slow_that_is(
    cluster, client, name
):
    client.create_collection(name, 2)
    async with coordinator(cluster) as data:
        store, tries = data.context.etcd, []
        await data.clock.refresh()
        send, txn = deleting(data, await data.collections.get(name)), store.txn
        now = data.clock.now = AsyncMock(return_value=await data.clock.now() + 60)  # well above the floor

        async def after_another_write(when, then, otherwise=()):
            if any(key.endswith("/slow") for key, _ in etcd.changes_in(then)):
                tries.append(then)
                now.return_value += 5
                assert await send([100 + len(tries)], store.revision) == 1
            return await txn(when, then, otherwise)

        store.txn = after_another_write
        assert (await send([1, 2], store.revision, "slow"), len(tries)) == (2, 1)


def cut_off(data, urls):
    async def call(url, *arguments, **options):
        if url in urls:
            raise Unreachable(url)
        return await Peers.call(data.context.peers, url, *arguments, **options)

    data.context.peers.call = call


def insert_through(cluster, url, name, one):
    Client(url, cluster.token).collection(name).insert([one], np.ones((1, 2)))


async def test_a_slow_write_lands_while_two_coordinators_are_cut_off_from_each_other(cluster, client, name):
    client.create_collection(name, 2)
    insert_through(cluster, cluster.urls[0], name, 0)
    async with coordinator(cluster) as data:
        await data.clock.refresh()
        cut_off(data, cluster.urls[:1])
        store, send = data.context.etcd, deleting(data, await data.collections.get(name))
        for other in range(10, 20):
            seen = store.revision
            await asyncio.to_thread(insert_through, cluster, cluster.urls[0], name, other)
            if deleted := await send([1], seen, "slow"):
                break
        assert deleted == 1


@contextlib.asynccontextmanager
async def two_that_reach_no_other(cluster):
    async with (
        coordinator(cluster) as first,
        coordinator(cluster, url="another") as second,
        lease_held(first),
        lease_held(second),
    ):
        for each in first, second:
            await each.clock.refresh()
            each.context.peers.is_gone = AsyncMock(return_value=False)
            cut_off(each, [*cluster.urls, "", "another"])
        yield first, second


async def test_so_it_does_if_they_reach_no_third(cluster, client, name):
    client.create_collection(name, 2)
    async with two_that_reach_no_other(cluster) as (leader, data):
        stored = await data.collections.get(name)
        lead, send = deleting(leader, stored), deleting(data, stored)
        assert await lead([0], UNSAID) == 1
        seen = leader.context.etcd.revision
        for other in range(10, 13):
            assert await lead([other], UNSAID) == 1
            with pytest.raises(Unavailable, match="reaches no other"):
                await send([other], UNSAID)
        assert await lead([1], seen, "slow") == 1


@pytest.mark.xfail(strict=True, raises=Unavailable, reason="only a coordinator passes a commit on")
async def test_a_coordinator_that_reaches_no_other_still_writes(cluster, client, name):
    client.create_collection(name, 2)
    async with two_that_reach_no_other(cluster) as both:
        stored = await both[0].collections.get(name)
        assert [await deleting(each, stored)([1], UNSAID) for each in both] == [1, 1]


@pytest.mark.parametrize("fate", ["loses its lease", "reaches no node", "is killed"])
async def test_a_coordinator_that_reaches_no_other_waits_for_the_leader_to_fail(cluster, client, name, fate):
    client.create_collection(name, 2)
    async with two_that_reach_no_other(cluster) as (leader, data):
        stored = await data.collections.get(name)
        lead, send = (partial(deleting(each, stored), [1], UNSAID) for each in (leader, data))
        assert await lead() == 1
        await leader.intake.overtaking.resign_if_cut_off()
        with pytest.raises(Unavailable, match="reaches no other"):
            await send()
        if fate == "loses its lease":
            await leader.context.etcd.call("lease/revoke", {"ID": str(leader.context.lease.id)})
        elif fate == "reaches no node":
            cut_off(leader, [node.url for node in leader.context.members.nodes.values()])
            await leader.intake.overtaking.resign_if_cut_off()
        else:
            data.context.peers.is_gone.return_value = True
        assert await send() == 1
        if fate == "is killed":  # or so a firewall made it seem
            leader.context.peers.is_gone.return_value = True
            assert await lead() == 1
            with pytest.raises(Unavailable, match="reaches no other"):
                await send()


async def test_overtaken_writes_that_come_together_still_share_their_batches(cluster, points, monkeypatch):
    monkeypatch.setattr(write_leader, "_SHORTEST_TURN", 600)  # however slow the box
    own_ids = range(10, 30)
    points.insert(own_ids, np.ones((20, 2)), version=0)
    async with coordinator(cluster) as data:
        await data.clock.refresh()
        send = deleting(data, await data.collections.get(points.name))
        batches = data.replicas.write_batch = AsyncMock(wraps=data.replicas.write_batch)
        seen = data.context.etcd.revision
        assert await send([1], seen) == 1

        async def copies_needed(one):
            count = 1
            while not await send([1, one], seen if count == 1 else data.context.etcd.revision, f"r{one}"):
                count += 1
            return count

        copies = await asyncio.gather(*map(copies_needed, own_ids))
        assert copies == [2] * 20 and batches.await_count < 20
    assert versions(cluster, points) == {2: 0, 3: 0}


@pytest.mark.parametrize("has_ended", [True, False])
def test_a_late_delete_spares_the_rows_of_an_import_that_had_begun(cluster, points, has_ended):
    path = f"/v1/collections/{points.name}"
    import_id = points.begin_import(BeginImport(fingerprint="new")).import_id
    late = held_back(cluster, points, "deletes", {"ids": [1, 2]})
    cluster.transport().request(
        "POST",
        f"{path}/rows",
        query={"import_id": import_id, "part": 0},
        body=json.dumps(rows(1, version=1)).encode(),
        headers={"Content-Type": "application/json"},
    )
    if has_ended:
        points.finish_import(import_id)
    status = late()
    points.finish_import(import_id)
    assert (status, versions(cluster, points)) == (412, {1: 1, 2: 0, 3: 0})
