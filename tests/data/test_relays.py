"""A seal in two hops gives the rows of a seal in one, whatever becomes of its relays."""

import asyncio
from collections import Counter

import pytest

from medoid.catalog.data import SEALERS
from medoid.catalog.layout import Layout, Tablet
from medoid.coordinator.data.writes import epochs, relays
from medoid.errors import Unavailable
from medoid.protocol.files import DROP_LOT, GATHER, READ_LOT, SEAL, BulkBatch, FileRef
from medoid.rows.placement import Span
from tests.data.helpers import Tracked, coordinator

pytestmark = pytest.mark.simulated

NODES = 6


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=NODES, coordinators=1)


def test_each_of_800_machines_pulls_from_a_few_dozen():
    spans = [Span(25 * at // 2, 25 * (at + 1) // 2, 10_000) for at in range(800)]
    bands = relays.bands_of(Layout(tuple(Tablet(span, (), homes=(str(span),)) for span in spans)))
    assert [at for band in bands for at in band] == list(range(800))
    assert {len(band) for band in bands} <= {28, 29}
    batches = [BulkBatch(FileRef(str(at), 100, "", (str(at % 800),)), at, 0) for at in range(1600)]
    shares = relays.in_shares(batches, 28)
    assert sorted(each.order for share in shares for each in share) == list(range(1600))
    assert max(len({each.file.urls for each in share}) for share in shares) <= 30


@pytest.mark.parametrize("fault", [None, "relay is down", "no relay is up", "relay forgets", "tablet fails"])
def test_the_rows_are_those_that_were_written_last(cluster, monkeypatch, fault):
    monkeypatch.setattr(relays, "WIDE", NODES)
    monkeypatch.setattr(epochs, "_RESTS", (0,))
    points, gathers, seals = Tracked(cluster, partitions=20, dim=64), [], []

    async def keep_others_from_sealing():
        async with coordinator(cluster) as data:
            uid = (await data.collections.get(points.name)).record.uid
            await data.context.etcd.txn((), [SEALERS.put(uid, "test")])

    async def seal():
        async def call(url, rpc, message, *rest, **named):
            {GATHER: gathers, SEAL: seals}.get(rpc, []).append((url, message))
            is_first_relay = rpc is GATHER and len(gathers) == 1
            if (fault == "relay is down" and is_first_relay) or (fault == "no relay is up" and rpc is GATHER):
                raise Unavailable("it is down")
            attempts = sum(not order.span.first for _, order in seals)
            if fault == "tablet fails" and rpc is SEAL and not message.span.first and attempts <= 4:
                raise Unavailable("it timed out")
            reply = await real(url, rpc, message, *rest, **named)
            if fault == "relay forgets" and is_first_relay:
                await real(url, DROP_LOT, message.name)
            return reply

        async with coordinator(cluster) as data:
            collection, peers = (await data.collections.get(points.name)).record, data.context.peers
            real, peers.call = peers.call, call
            await data.sealer.seal_before(collection, 1 << 60)
            await data.context.etcd.txn((), [SEALERS.delete(collection.uid)])
            await asyncio.gather(*data.sealer._epochs._relays._drops)
            for url, order in gathers:
                with pytest.raises(Unavailable, match="no longer"):
                    await real(url, READ_LOT, (order.name, Span(), True))

    asyncio.run(keep_others_from_sealing())
    for number in range(8):  # each replaces half of the last, and has attributes of its own
        points.insert(range(1000 * number, 1000 * number + 2000), {f"a{number % 3}": [number] * 2000})
        if number == 4:
            points.delete(range(0, 90_000, 3))
            points.insert([3, 4, 5000])
    asyncio.run(seal())
    table = points.export(points.snapshot())
    points.check()
    assert set(table["a1"].drop_null().to_pylist()) == {1, 4, 7}
    assert len(gathers) == {"relay is down": NODES + 1, "no relay is up": 3 * NODES}.get(fault, NODES)
    assert {bool(order.batches) for _, order in seals} == {fault == "no relay is up"}
    most = max(Counter(order.span for _, order in seals).values())
    assert most >= {"relay forgets": 2, "tablet fails": 5}.get(fault, 1)
