"""The etcd client, against real members, and stand-ins that give their rarer error replies."""

import asyncio
import math
from functools import partial
from unittest import mock

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from medoid.catalog.etcd import Etcd, Fence, Outdated, Unreachable, at_revision, put, read
from medoid.errors import TooLarge, Unavailable

SOUND = {"header": {"revision": "7"}, "succeeded": True, "responses": [{"response_range": {}}] * 2}
on_both = pytest.mark.usefixtures("either_catalog")


@pytest.fixture(scope="module", params=["real", pytest.param("simulated", marks=pytest.mark.simulated)])
def either_catalog():
    """The simulator's members must pass what etcd's do."""


@pytest.fixture
async def members():
    servers, seen = [], []

    async def start(*answers):
        """One member for each function, which maps a path to the reply. The client is not wary."""
        for answer in answers:

            async def handle(request, answer=answer):
                seen.append(request.path)
                return web.json_response(answer(request.path))

            app = web.Application()
            app.router.add_post("/{path:.*}", handle)
            servers.append(server := TestServer(app))
            await server.start_server()
        return Etcd([str(server.make_url("")) for server in servers], session, wary=False), seen

    async with aiohttp.ClientSession() as session:
        yield start
    for server in servers:
        await server.close()


@pytest.mark.parametrize("code", [14, 9], ids=["3.4", "3.5"])
async def test_a_learner_is_passed_over(members, code):
    learner = {"code": code, "message": "etcdserver: rpc not supported for learner"}
    store, _ = await members(lambda _: learner, lambda _: SOUND)
    assert await store.get("key") is None


async def test_a_read_whose_revision_is_compacted_can_be_tried_again(members):
    compacted = {"code": 11, "message": "etcdserver: mvcc: required revision has been compacted"}
    store, _ = await members(lambda path: compacted if path.endswith("range") else SOUND)
    with pytest.raises(Unavailable, match="compacted"):
        await store.changes("blobs/", 1)


async def test_by_default_one_members_word_is_not_enough_and_a_learner_is_no_second(members, cluster):
    stand_ins, seen = await members(
        lambda _: {"code": 9, "message": "etcdserver: rpc not supported for learner"}
    )
    async with cluster.etcd() as real:
        await real.txn((), [put("confirmed", b"value")])
        alone = Etcd([real.urls[0], *stand_ins.urls], real._session)
        with pytest.raises(Unavailable):
            await alone.call("kv/txn", {"success": [read("confirmed")]}, patience=0)
        assert seen
        store = Etcd([*stand_ins.urls, *real.urls[:2], *stand_ins.urls], real._session)
        assert (await store.get("confirmed")).value == b"value"


@on_both
async def test_by_default_too_a_compacted_revision_can_be_tried_again(cluster):
    async with cluster.etcd() as store:
        old, new = [(await store.txn((), [put("compacted/key", b"")])).revision for _ in range(2)]
        await store.call("kv/compaction", {"revision": new})
        with pytest.raises(Unavailable, match="must start again"):
            await store.scan("compacted/", old)


async def test_a_request_past_the_limit_is_not_sent(members):
    store, seen = await members(lambda _: SOUND)
    with pytest.raises(TooLarge):
        await store.get("x" * 2_000_000)
    assert not seen


@on_both
@on_both
async def test_etcd_takes_the_longest_request_that_is_sent(cluster):
    async with cluster.etcd() as store:
        await store.txn((), [put(f"longest/{number}", bytes(749_000)) for number in range(2)])
        assert [len(entry.value) for entry in await store.scan("longest/")] == [749_000] * 2


async def test_batches_of_large_records_stay_within_the_limit(cluster):
    records = {f"large/{number:03}": bytes([number]) * 64_000 for number in range(100)}
    async with cluster.etcd() as store:
        await store.in_batches(map(put, records, records.values()))
        assert {entry.key: entry.value for entry in await store.scan("large/")} == records


def size_of(reply):
    parts = [reply, *(part.get("response_range", {}) for part in reply.get("responses", ()))]
    return sum(len(entry.value) for part in parts for entry in part.get("kvs", ()))


@on_both
async def test_no_reply_is_longer_than_the_oldest_etcd_passes(cluster):
    """The first records are small, so that the page has grown when it meets the wide ones."""
    sizes = [10] * 1000 + [1_000_000] + [60_000] * 150 + [10] * 1000
    records = {f"mixed/{number:04}": bytes([number % 256]) * size for number, size in enumerate(sizes)}
    async with cluster.etcd() as store:
        await store.in_batches(map(put, records, records.values()))
        revision, call, longest = store.revision, store.call, 0

        async def measured(*request):
            nonlocal longest
            reply = await call(*request)
            longest = max(longest, size_of(reply))
            return reply

        store.call = measured
        assert {entry.key: entry.value for entry in await store.scan("mixed/")} == records
        assert longest < 5 << 20
        await store.txn((), [put("mixed/1001", b"later")])
        for found in await store.scan("mixed/", revision), await store.get_many([*records, "none"], revision):
            assert [(entry.key, entry.value) for entry in found] == list(records.items())
        assert longest < 5 << 20


@on_both
@pytest.mark.parametrize("count, size", [(40, 200_000), (700, 10)])
async def test_a_transaction_reads_a_long_range_whole_and_at_one_moment(cluster, count, size):
    under = f"long-{count}/"
    records = {f"{under}{number:03}": bytes(size) for number in range(count)}
    async with cluster.etcd() as store, cluster.etcd() as other:
        await store.in_batches(map(put, records, records.values()))
        call, last = store.call, max(records)

        async def beside_writes(*request):
            await other.txn((), [put("beside", b""), put(last, bytes(size))])
            return await call(*request)

        store.call = beside_writes
        asked = [read(under, True, 2), read(under, True), read("beside")]
        _, revision, (first, found, (beside,)) = await store.txn((), asked)
    assert [(entry.key, entry.value) for entry in found] == list(records.items()) and first == found[:2]
    assert found[-1].revision == beside.revision <= revision


@on_both
async def test_many_ranges_are_read_whole(cluster):
    counts = {f"folders/{number}/": 230 if number == 7 else number % 3 for number in range(300)}
    keys = [[f"{folder}{each:03}" for each in range(count)] for folder, count in counts.items()]
    async with cluster.etcd() as store:
        await store.in_batches(put(key, b"") for own in keys for key in own)
        revision = store.revision
        await store.txn((), [put("folders/7/later", b""), put("folders/8/later", b"")])
        found = await store.scan_many(list(counts), revision)
    assert [[entry.key for entry in own] for own in found] == keys


async def test_a_page_that_the_gateway_refuses_is_asked_for_again_shorter(members):
    refusal = {"code": 8, "message": "grpc: received message larger than max (4200000 vs. 4194304)"}
    replies = iter([refusal, SOUND])
    store, seen = await members(lambda _: next(replies))
    limits, call = [], store.call
    store.call = lambda path, body: (
        limits.append(body["success"][0]["request_range"]["limit"]) or call(path, body)
    )
    assert await store.scan("wide/") == []
    assert len(seen) == 2 and limits[1] < limits[0]


@pytest.mark.parametrize("small", [0, 300])
@on_both
async def test_a_page_that_takes_too_long_is_asked_for_again_shorter(cluster, small):
    sizes = [10] * small + [2000] * 40
    records = {f"slow{small}/{number:04}": b"x" * size for number, size in enumerate(sizes)}
    async with cluster.etcd() as store:
        await store.in_batches(map(put, records, records.values()))
        call = store.call

        async def slow(path, body, *_):
            if size_of(reply := await call(path, body)) > 30_000:
                raise Unreachable("timed out")
            return reply

        store.call = slow
        for found in await store.scan(f"slow{small}/"), await store.get_many(list(records)):
            assert {entry.key: entry.value for entry in found} == records


async def test_an_outage_is_not_taken_for_a_long_page():
    store = Etcd(["a"], None, wary=False)
    store.call = mock.AsyncMock(side_effect=Unreachable("timed out"))
    with pytest.raises(Unreachable):
        await store.scan("any/")
    assert store.call.await_count == 2


@on_both
async def test_reads_at_once_share_a_trip_and_each_gets_its_own_records(cluster):
    async with cluster.etcd() as store:
        await store.txn((), [put(f"shared/{number}", bytes([number])) for number in range(10)])
        trips, call = [], store.call
        store.call = lambda *request: trips.append(request) or call(*request)
        found = await asyncio.gather(*(store.get(f"shared/{number % 10}") for number in range(60)))
        assert [entry.value[0] for entry in found] == [number % 10 for number in range(60)]
        assert len(trips) == 1


@on_both
async def test_a_read_never_rides_on_a_trip_that_began_before_it(cluster):
    async with cluster.etcd() as store, cluster.etcd() as writer:
        await store.txn((), [put("ridden", b"old")])
        call, answered, release = store.call, asyncio.Event(), asyncio.Event()

        async def slow(*request):
            reply = await call(*request)
            answered.set()
            await release.wait()
            return reply

        store.call = slow
        earlier = asyncio.create_task(store.get("ridden"))
        await answered.wait()
        await writer.txn((), [put("ridden", b"new")])
        later = asyncio.create_task(store.get("ridden"))
        await asyncio.sleep(0)
        release.set()
        assert ((await earlier).value, (await later).value) == (b"old", b"new")


@on_both
async def test_a_read_that_fails_takes_no_other_with_it(cluster):
    async with cluster.etcd() as store:
        bad, good = await asyncio.gather(
            store.get("x" * 2_000_000), store.get("none"), return_exceptions=True
        )
        assert isinstance(bad, TooLarge) and good is None


async def test_a_call_after_the_session_has_closed_is_unavailable():
    async with aiohttp.ClientSession() as session:
        store = Etcd(["http://unused.invalid"], session)
    with pytest.raises(Unavailable, match="stopping"):
        await store.call("kv/txn", {}, patience=math.inf)


@on_both
async def test_a_series_of_writes_says_that_it_was_stopped_halfway(cluster):
    async with cluster.etcd() as store:
        with pytest.raises(Outdated):
            await store.in_batches(
                (put(f"series/{at}", b"") for at in range(100)), [at_revision("series/0", 0)]
            )
        assert len(await store.scan("series/")) == 64


async def test_a_fenced_write_is_refused_while_the_catalog_is_full(cluster):
    async with cluster.etcd() as store:
        store.call = partial(store.call_member, store.urls[0], timeout=60)  # no retries
        with pytest.raises(Unavailable, match="space exceeded"), Fence([], [], 0):
            while True:
                await store.call("maintenance/alarm", {"action": "ACTIVATE", "alarm": "NOSPACE"})
                await store.txn((), [put("key", b"value")])
                # A keeper may just have lifted the alarm.
                assert not (await store.call("maintenance/alarm", {"action": "GET"})).get("alarms")
