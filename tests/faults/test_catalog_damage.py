"""The worst bit to flip on one etcd member's disk: one that turns a record into another valid record."""

import asyncio
import contextlib
import re
import shutil
from functools import partial

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

import medoid
from medoid.catalog.data import HEADS, SEALERS
from medoid.catalog.etcd import delete, put, read
from medoid.catalog.member.config import keeper_address, name_of
from medoid.catalog.member.notice import BUSY
from medoid.errors import Unavailable
from medoid.keeper import audit
from medoid.keeper.admission import STANCE
from medoid.keeper.originals import open_catalog
from medoid.keeper.program import find_etcd
from medoid.keeper.seats import COMMIT, PROGRESS
from medoid.net.addresses import Address
from medoid.net.peers import Peers
from medoid.net.security import load_security
from tests.data.helpers import Tracked
from tests.faults.model import shapes
from tests.support.cluster import eventually, until
from tests.support.etcd_members import member_ids
from tests.support.foreground import Machines

SHAPE = shapes("damage", scale=0)[0]


def point_snapshots_at_the_next_epoch(folder, epoch):
    """From an even epoch, that takes one bit."""
    flipped = 0
    for path in folder.rglob("db"):
        with path.open("r+b") as file:
            for found in re.finditer(rb'"epoch": ?(%d)\b' % epoch, file.read()):
                file.seek(found.end() - 1)
                flipped += file.write(bytes([found[1][-1] ^ 1]))
    return flipped


@pytest.mark.parametrize("running", [True, False])
def test_a_flipped_bit_on_one_member_changes_no_snapshot(start_cluster, running):
    cluster = start_cluster(nodes=3)
    collection = cluster.client().create_collection("rows", SHAPE.dim, partitions=4)
    snapshots = []
    for version in range(1, 5):
        collection.insert(np.arange(500), SHAPE.make(range(500), version).vectors)
        snapshots.append(collection.snapshot(f"v{version}"))
    old = next(snapshot for snapshot in snapshots if snapshot.epoch % 2 == 0)
    right = collection.select(20, snapshot=old.name)

    for member in (slot.name for slot in cluster.slots("etcd")):
        cluster.wait_healthy()
        if not running:
            cluster.kill(member)
        assert point_snapshots_at_the_next_epoch(cluster.data_dir(member), old.epoch)
        cluster.kill("coordinator")  # so that none remembers the record
        cluster.up()
        for url in cluster.urls * 2:
            rows = medoid.Client(url, cluster.token).collection("rows")
            result = rows.select(20, snapshot=old.name, recompute=True)
            assert (result.ids, result.value) == (right.ids, right.value)
            assert rows.snapshots() == snapshots
        cluster.wipe(member)
        cluster.up()


def damage_batches(folder, field):
    """In each waiting write's record, one bit of its key, or of the revision that created it."""
    (path,) = folder.rglob("snap/db")
    with path.open("r+b") as file:
        found = list(
            re.finditer(
                rb"/medoid/(b)atches/[0-9a-f]+/[0-9a-z-]+\x10[\x80-\xff]*([\0-\x7f])\x18", file.read()
            )
        )
        for match in found:
            group = 1 if field == "key" else 2
            file.seek(match.start(group))
            file.write(bytes([match[group][0] ^ (0x10 if field == "key" else 0x40)]))
    return len(found)


@pytest.mark.parametrize("field", ["key", "revision"])
async def test_a_flipped_bit_in_a_waiting_write_loses_nothing_across_a_full_restart(start_cluster, field):
    cluster = start_cluster(nodes=3, coordinators=1)
    points = Tracked(cluster)
    uid = points.info["uid"]
    async with cluster.etcd() as store:
        await store.txn((), [SEALERS.put(uid, "test")])  # so that the write waits
        # The audit of a large catalog waits for its turn, and would otherwise come before the seal.
        for number in range(130):  # which also gives revisions a second byte
            await store.txn((), [put(f"ballast/{number}", bytes(130_000))])
        await store.txn((), [BUSY.put("", cluster.slots("etcd-2")[0].address)])
    points.insert(range(10))
    async with cluster.etcd() as store:
        before = await member_ids(store)
        for url in store.urls:  # this makes etcd commit its pages, so that it will not replay the write
            await store.get_from(url, "any")
            await store.call_member(url, "maintenance/hash", {}, 60)
    cluster.kill("coordinator", "etcd")
    assert damage_batches(cluster.data_dir("etcd-0"), field)
    cluster.start("etcd")
    async with cluster.etcd() as store:
        await member_ids(store)
        await store.txn((), [SEALERS.delete(uid)])
        cluster.start("coordinator")
        points.check()
        points.insert(range(10, 20))
        points.check()
        await store.txn((), [BUSY.delete("")])

        async def replaced():
            return (await member_ids(store))[0] != before[0]

        await until(replaced)
    points.check()


async def test_a_head_that_an_earlier_release_took_from_a_damaged_member_drops_no_more_writes(start_cluster):
    points = Tracked(cluster := start_cluster(nodes=3, coordinators=1))
    points.insert(range(10))
    points.check()
    async with cluster.etcd() as store:
        head = await HEADS.get(store, points.info["uid"])
        await store.txn((), [HEADS.put(head.key, replace(head.record, sealed_through=1 << 30))])
    points.insert(range(10, 20))
    points.check()


def flip_on_disk(folder, pattern):
    with (folder / "member/snap/db").open("r+b") as file:
        found = list(re.finditer(pattern, file.read(), re.DOTALL))
        assert found
        for match in found:
            file.seek(match.start(1))
            file.write(bytes([match[1][0] ^ 1]))


@contextlib.asynccontextmanager
async def damaged_beside_an_empty_disk(folder, monkeypatch, pattern, leader=0):
    """Member 0 has a bit flipped in the byte that `pattern` captures, and then member 1 loses its disk."""
    # A member that restarts drops its log up to its last snapshot. A newcomer then gets a database.
    (program := folder / "etcd").write_text(f'#!/bin/sh\nexec {find_etcd().path} "$@" --snapshot-count=50\n')
    program.chmod(0o700)
    monkeypatch.setenv("MEDOID_ETCD", str(program))
    with Machines(folder, count=3) as machines:
        for i in range(3):
            machines.start("etcd", i)
        async with machines.etcd() as store:
            await member_ids(store)
            await store.txn((), [BUSY.put("", Address("127.0.0.1", 1))])  # a large catalog's audit then waits
            await store.txn((), [put("rewritten", b"an earlier value")])
            await store.txn((), [put("precious", b"the right value")])
            await store.txn((), [put("rewritten", b"a later value")])
            await store.txn((), [put("gone", b"")])
            await store.txn((), [delete("gone")])
            for number in range(130):
                await store.txn((), [put(f"ballast/{number}", bytes(130_000))])
            for i in (0, 2):
                await until(partial(store.get_from, store.urls[i], "precious"))
                machines.kill("etcd", i)
                machines.start("etcd", i)
                ids = await member_ids(store)

            async def leads():
                now = (await store.call_member(store.urls[leader], "maintenance/status", {}, 60))["leader"]
                move = "maintenance/transfer-leadership", {"targetID": ids[leader]}, 10
                if now in ids and now != ids[leader]:
                    await store.call_member(store.urls[ids.index(now)], *move)
                return now == ids[leader]

            await until(leads)
            flip_on_disk(machines.data_dir("etcd", 0), pattern)
            machines.kill("etcd", 1)
            shutil.rmtree(machines.data_dir("etcd", 1))
            machines.start("etcd", 1)
            yield machines, store


@pytest.mark.parametrize(
    ("pattern", "leader"),
    [(rb"the (r)ight value", 0), (rb"/medoid/precious\x10(.)", 0), (rb"the (r)ight value", 2)],
    ids=["the leader's value", "the leader's revision", "a follower's value"],
)
async def test_a_member_that_lost_its_disk_does_not_copy_anothers_damage(
    tmp_path, monkeypatch, pattern, leader
):
    async with damaged_beside_an_empty_disk(tmp_path, monkeypatch, pattern, leader) as (_, store):
        await member_ids(store)
        right, copied = [await until(partial(store.get_from, store.urls[i], "precious")) for i in (2, 1)]
        assert right.value == b"the right value"
        assert copied == right


async def test_a_copy_of_one_of_two_that_differ_does_not_decide_between_them(tmp_path, monkeypatch):
    """The bit makes another revision, at which this record might as well have been created."""
    pattern = rb"/medoid/rewritten\x10(.)\x18.\x20\x02"
    async with damaged_beside_an_empty_disk(tmp_path, monkeypatch, pattern) as (machines, store):
        eventually(
            lambda: re.search(
                "nothing shows which|voting again", machines.log("etcd", 1).rpartition("rejoining")[2]
            )
        )
        status = await until(lambda: store.call_member(store.urls[1], "maintenance/status", {}, 60))
        assert status.get("isLearner")
        progress = partial(store.get, PROGRESS + name_of(Address.parse(store.urls[1])))
        earlier = await progress()

        async def has_reported():  # so that no spare takes its seat
            return await progress() != earlier

        await until(has_reported)
        await store.txn((), [BUSY.delete("")])
        with pytest.raises(Unavailable, match="learner"):  # or the audit would evict the sound one
            await audit._hashes([Address.parse(url) for url in store.urls], store, store._session)
        await store.txn((), [delete("rewritten")])
        await member_ids(store)


@pytest.mark.parametrize(
    "pattern", [rb"t\x0a./medoid/gon(e)", rb"an (e)arlier value"], ids=["delete", "value"]
)
async def test_a_copy_of_damaged_history_does_not_outvote_the_sound_member(tmp_path, monkeypatch, pattern):
    async with damaged_beside_an_empty_disk(tmp_path, monkeypatch, pattern) as (machines, store):
        eventually(lambda: "voting again" in machines.log("etcd", 1))
        assert await until(partial(store.get_from, store.urls[1], "precious"))
        assert await store.get_from(store.urls[1], "gone") is None
        keeper = keeper_address(Address.parse(store.urls[1])).url(tls=True)
        async with Peers(load_security(machines.credentials, tls=True)) as peers:

            async def is_witness():
                return not (await peers.call(keeper, STANCE, None)).is_copy

            assert not await is_witness()
            before = await member_ids(store)
            await store.call("kv/compaction", {"revision": store.revision, "physical": True})
            await store.txn((), [BUSY.delete("")])
            await until(is_witness)
        assert (await member_ids(store))[2] == before[2]


@contextlib.asynccontextmanager
async def long_pause(machines, store, ids):
    """A follower is paused until the leader's log has moved on. Gives the leader, and that follower."""

    async def status(i):
        return await store.call_member(store.urls[i], "maintenance/status", {}, 60)

    away = (ids.index((await status(0))["leader"]) + 1) % 3
    keeper = psutil.Process(machines.processes["etcd", away].pid)
    paused = [keeper, *keeper.children()]
    for process in paused:
        process.suspend()
    store.leave(store.urls[away])
    while int((await status((away + 1) % 3))["raftIndex"]) < 10_300:
        await asyncio.gather(*(store.call(*COMMIT, 60, confirm=False) for _ in range(200)))
    yield ids.index((await status((away + 1) % 3))["leader"]), away
    for process in paused:
        process.resume()


async def send_damage_to_a_voter(machines, store, ids, pattern):
    async with long_pause(machines, store, ids) as (leader, away):
        flip_on_disk(machines.data_dir("etcd", leader), pattern)
    return leader, away


async def account_of(machines, member):
    async with Peers(load_security(machines.credentials, tls=True)) as peers:
        return (await peers.call(keeper_address(Address.parse(member)).url(tls=True), STANCE, None)).account


async def test_a_member_that_wakes_after_another_has_died_serves_with_the_third(tmp_path):
    with Machines(tmp_path, count=3) as machines:
        for i in range(3):
            machines.start("etcd", i)
        async with machines.etcd() as store:
            ids, urls = await member_ids(store), store.urls
            await store.txn((), [put("precious", b"the right value")])
            async with long_pause(machines, store, ids) as (leader, away):
                machines.kill("etcd", 3 - away - leader)
            async with open_catalog(urls, load_security(machines.credentials, tls=True)) as catalog:
                await until(partial(catalog.is_echo, urls[away]))
                assert (await catalog.get("precious")).value == b"the right value"


async def test_a_keepers_account_follows_the_writes_and_vouches_for_a_woken_member(tmp_path):
    with Machines(tmp_path, count=3) as machines:
        for i in range(3):
            machines.start("etcd", i)
        async with machines.etcd() as store:
            ids, urls = await member_ids(store), store.urls
            await store.txn((), [put("precious", b"the right value")])
            async with long_pause(machines, store, ids) as (leader, away):
                before = (database := machines.data_dir("etcd", away) / "member/snap/db").stat().st_ino
                await until(partial(account_of, machines, urls[leader]))
                await store.txn((), [put("rewritten", b"first"), put("gone", b"")])
                await store.txn((), [put("rewritten", bytes(500_000)), delete("gone")])
                machines.kill("etcd", 3 - away - leader)
            async with open_catalog(urls, load_security(machines.credentials, tls=True)) as catalog:
                assert (await until(partial(catalog.get, "precious"))).value == b"the right value"
                assert (await catalog.txn((), [put("later", b"a write")])).succeeded
            assert database.stat().st_ino != before, "it was sent the leader's"


async def test_a_voter_that_is_sent_the_leaders_damage_does_not_outvote_the_sound_member(tmp_path):
    """It is paused until the leader's log has moved on, so its keeper sees no start."""
    with Machines(tmp_path, count=3) as machines:
        for i in range(3):
            machines.start("etcd", i)
        async with machines.etcd() as store:
            ids = await member_ids(store)
            await store.txn((), [put("precious", b"the right value")])
            leader, away = await send_damage_to_a_voter(machines, store, ids, rb"the (r)ight value")

            async def is_mended():
                return (await member_ids(store))[leader] != ids[leader]

            await until(is_mended)
            assert (await member_ids(store))[3 - away - leader] == ids[3 - away - leader]
            for url in store.urls:
                assert (await until(partial(store.get_from, url, "precious"))).value == b"the right value"


async def test_a_voters_fresh_copy_confirms_no_damage(tmp_path):
    """The keepers' comparisons are held up, so that the copy stays unvetted."""
    with Machines(tmp_path, count=3) as machines:
        for i in range(3):
            machines.start("etcd", i)
        async with machines.etcd() as store:
            ids, urls = await member_ids(store), store.urls
            await store.txn((), [put("precious", b"an earlier value")])
            await store.txn((), [put("precious", b"the right value")])
            await store.call("kv/compaction", {"revision": store.revision, "physical": True})
            right = await store.get("precious")
            await store.txn((), [BUSY.put("", Address("127.0.0.1", 1))])
            for number in range(130):
                await store.txn((), [put(f"ballast/{number}", bytes(130_000))])
            leader, away = await send_damage_to_a_voter(machines, store, ids, rb"/medoid/precious\x10(.)")
            damaged = await until(partial(store.get_from, urls[away], "precious"))
            assert damaged == await until(partial(store.get_from, urls[leader], "precious")) != right

            order = [urls[leader], urls[3 - away - leader], urls[away]]  # the last is the first witness
            async with open_catalog(order, load_security(machines.credentials, tls=True)) as catalog:
                await catalog.txn((), ())
                with pytest.raises(Unavailable, match="says otherwise"):
                    await catalog.call("kv/txn", {"success": [read("precious")]}, patience=0)

                machines.kill("etcd", 3 - away - leader)  # the only one that can say otherwise
                with pytest.raises(Unavailable, match=r"the catalog \(etcd\) cannot be reached"):
                    await catalog.get("precious")

                async def names_the_copy():  # each try asks the next member, the dead one too
                    with pytest.raises(Unavailable, match="cannot be reached") as refusal:
                        await catalog.call("kv/txn", {"success": [read("precious")]}, patience=0)
                    return "one may be the other's copy" in str(refusal.value)

                await until(names_the_copy)
                assert [await catalog.is_echo(urls[i]) for i in (leader, away)] == [False, True]
