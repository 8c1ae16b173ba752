"""The worst bit to flip on one etcd member's disk: one that turns a record into another valid record."""

import asyncio
import re
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

import medoid
from medoid.catalog.data import HEADS, SEALERS
from medoid.catalog.etcd import put
from medoid.catalog.member.notice import BUSY
from medoid.net.addresses import Address
from tests.data.helpers import Tracked
from tests.faults.model import shapes
from tests.operations.test_etcd_members import member_ids, until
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


@pytest.mark.xfail(run=False, reason="a member with a new disk copies the leader's, unchecked")
async def test_a_member_that_lost_its_disk_does_not_copy_anothers_damage(tmp_path):
    """It needs 10,000 writes, so it runs only with `--runxfail`."""
    with Machines(tmp_path, count=3) as machines:
        for i in range(3):
            machines.start("etcd", i)
        async with machines.etcd() as store:
            ids = await member_ids(store)
            await store.txn((), [BUSY.put("", Address("127.0.0.1", 1))])  # a large catalog's audit then waits
            await store.txn((), [put("precious", b"the right value")])
            for number in range(130):
                await store.txn((), [put(f"ballast/{number}", bytes(130_000))])

            async def write():
                for _ in range(160):
                    await store.call_member(store.urls[0], "kv/put", {"key": "AA=="}, 60)

            await asyncio.gather(*(write() for _ in range(64)))  # so that the log's start is dropped
            damaged = ids.index(
                (await store.call_member(store.urls[0], "maintenance/status", {}, 60))["leader"]
            )
            with (machines.data_dir("etcd", damaged) / "member/snap/db").open("r+b") as file:
                for found in re.finditer(b"the right value", file.read()):
                    file.seek(found.start())
                    file.write(b"the sight value")
            machines.kill("etcd", emptied := (damaged + 1) % 3)
            shutil.rmtree(machines.data_dir("etcd", emptied))
            machines.start("etcd", emptied)
            await member_ids(store)
            assert (await store.get_from(store.urls[emptied], "precious")).value == b"the right value"
