"""A keeper's account of its member's records is right, or is given up."""

import asyncio
import contextlib
import secrets
from types import SimpleNamespace

import pytest

from medoid.catalog import etcd
from medoid.catalog.member import witness
from medoid.catalog.member.witness import EVERY_KEY, Witness


class Records:
    """Every member is the same real one, except that those in `damaged` lack a record."""

    def __init__(self, store):
        self.store = store
        self.damaged = set()
        self.reads = 0

    async def revision(self, _):
        return (await self.store.txn((), ())).revision

    async def pages(self, member, revision):
        query = {"key": EVERY_KEY, "range_end": EVERY_KEY, "revision": revision}
        page = await self.store.call_unchecked(self.store.urls[0], "kv/range", query, 30)
        self.reads += 1
        yield query, {"kvs": page["kvs"][member in self.damaged :]}


@pytest.fixture
async def scene(cluster, monkeypatch):
    async with cluster.etcd() as store:
        monkeypatch.setattr(witness, "client_url", lambda _: store.urls[0])
        monkeypatch.setattr(witness, "_CHECK_EVERY", 0.05)
        monkeypatch.setattr(witness, "_CHECK_REST", 0)
        records, disk = Records(store), SimpleNamespace(is_uncompared=lambda: False)
        yield store, records, Witness("own", records, disk, store._session)


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.02)


@contextlib.asynccontextmanager
async def kept(keeper):
    async def originals():
        return ["other"]

    task = asyncio.create_task(keeper.run(originals))
    try:
        await until(lambda: keeper.account)
        yield
    finally:
        task.cancel()


async def test_a_delete_at_the_compacted_revision_is_not_missed(scene):
    (store, _, keeper), key = scene, f"accounted-{secrets.token_hex(4)}"
    await store.txn((), [etcd.put(key, b"")])
    deleted = (await store.txn((), [etcd.delete(key), etcd.put(key + "-too", b"")])).revision
    keeper._hashes = await keeper._read("own", deleted - 1)
    keeper.account = witness.Account(deleted - 1, witness._total(keeper._hashes))
    await store.call("kv/compaction", {"revision": deleted, "physical": True})
    following = asyncio.create_task(keeper._follow())
    await until(lambda: not keeper.account or keeper.account.revision >= deleted)
    following.cancel()
    assert not keeper.account or await keeper.matches(keeper.account)


async def test_an_account_that_two_members_contradict_starts_anew(scene):
    _, _, keeper = scene
    async with kept(keeper):
        keeper.account, wrong = keeper.account._replace(total=keeper.account.total ^ 1), keeper._hashes
        await until(lambda: keeper._hashes is not wrong)
        assert await keeper.matches(keeper.account)


async def test_an_account_outlasts_damage_to_its_own_member(scene):
    _, records, keeper = scene
    async with kept(keeper):
        hashes, checked = keeper._hashes, records.reads + 8
        records.damaged.add("own")
        await until(lambda: records.reads > checked)
        assert keeper.account and keeper._hashes is hashes
        records.damaged.clear()
        assert await keeper.matches(keeper.account)
