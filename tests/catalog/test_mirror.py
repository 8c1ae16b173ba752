"""A mirror of a large table is exact, and reads only what has changed."""

import random

import pytest

from medoid.catalog import history
from medoid.catalog.etcd import Full
from medoid.catalog.tables import TABLES, InBackup, Mirror, Table


def undeclared(prefix):
    """Or the process's later tests would take it for one of the catalog's."""
    table = Table(prefix, int, InBackup.DROPPED)
    TABLES[:] = [each for each in TABLES if each is not table]
    return table


@pytest.fixture
async def store(cluster, monkeypatch):
    monkeypatch.setattr("medoid.catalog.tables._COUNTED_AT_ONCE", 110)
    # A mirror rightly scans if etcd is slow to replay its history, or has dropped it after half a minute.
    monkeypatch.setattr("medoid.catalog.etcd._PATIENCE", 300)
    async with cluster.etcd() as store:
        await store.txn((), [history._READING.put("test", (await store.txn((), ())).revision)])
        scan, store.scans = store.dated_scan, 0

        async def counting(*arguments):
            store.scans += 1
            return await scan(*arguments)

        store.dated_scan = counting
        yield store


async def filled(store, prefix):
    table, model = undeclared(prefix), {f"{number:04}": number for number in range(1000)}
    await store.in_batches(map(table.put, model, model.values()))
    await (mirror := Mirror(store, table)).refresh()
    return table, model, mirror


async def read(mirror):
    return {stored.key: stored.record for stored in await mirror.refresh()}


async def test_it_follows_writes_and_deletes_without_another_scan(store):
    (table, model, mirror), draw = await filled(store, "followed/"), random.Random(0)
    for turn, writes in enumerate([0, 1, 2500, 40]):
        for _ in range(writes // 50 + bool(writes)):
            batch = {f"{draw.randrange(1500):04}": draw.randrange(9) for _ in range(min(writes, 50))}
            await store.in_batches(map(table.put, batch, batch.values()))
            model |= batch
        await store.txn((), [table.delete_under(f"0{turn}1"), undeclared("followed-not/").put("a", 1)])
        model = {key: value for key, value in model.items() if not key.startswith(f"0{turn}1")}
        assert await read(mirror) == model
    assert store.scans == 1


async def test_it_scans_again_if_the_history_is_gone_or_lacks_a_write(store):
    table, model, mirror = await filled(store, "rescanned/")
    for value in (1, 2):
        await store.txn((), [table.put("new", value)])
    await store.call("kv/compaction", {"revision": store.revision})
    assert (await read(mirror), store.scans) == (model | {"new": 2}, 2)

    changes = store.changes

    async def forgetful(*arguments):
        return {}, *(await changes(*arguments))[1:]

    store.changes = forgetful
    await store.txn((), [table.put("missed", 3)])
    assert (await read(mirror), store.scans) == (model | {"new": 2, "missed": 3}, 3)


async def test_it_scans_while_the_catalog_is_full(store):
    table, model, mirror = await filled(store, "full/")
    await store.txn((), [table.put("last", 1)])
    send = store.call_unchecked

    async def taking_no_put(url, path, body, timeout):
        if "request_put" in str(body):
            raise Full("database space exceeded")
        return await send(url, path, body, timeout)

    store.call_unchecked = taking_no_put
    assert await read(mirror) == model | {"last": 1}
