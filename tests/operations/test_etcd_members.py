"""Real etcd members lose their disks, under `up` and in the foreground, and no acknowledged write is lost."""

import asyncio
import contextlib
import os
import shutil
import signal
import ssl

import aiohttp
import pytest

from medoid.catalog import etcd, records
from medoid.catalog.member import roster
from medoid.catalog.member.config import name_of
from medoid.catalog.member.notice import BUSY, Notices
from medoid.errors import Unavailable
from medoid.keeper.disk import Disk
from medoid.keeper.seats import PROGRESS
from medoid.net.loops import running
from tests.support.cluster import eventually, until
from tests.support.etcd_members import assert_all_hold, copy_disk, member_ids, write
from tests.support.foreground import Machines


@contextlib.asynccontextmanager
async def under_writes(store):
    """Keep writing, and afterwards find every acknowledged write on each member by itself."""
    written = set()

    async def keep_writing():
        while True:
            with contextlib.suppress(Unavailable):
                await write(store, written, 1)
            await asyncio.sleep(0.01)

    async with running(keep_writing()):
        yield
    assert written
    await assert_all_hold(store, written)


@pytest.fixture(scope="module")
def local(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


@pytest.fixture
def machines(tmp_path):
    with Machines(tmp_path) as machines:
        yield machines


async def test_a_plain_restart_keeps_the_seat(local):
    async with local.etcd() as store, under_writes(store):
        before = await member_ids(store)
        for name in ("etcd-0", "etcd-1", "etcd-2"):
            await asyncio.to_thread(local.restart, name)
            await asyncio.to_thread(local.up)
        await asyncio.to_thread(local.kill, "etcd")
        await asyncio.to_thread(local.up)
        # A member killed between a commit and its own write of it looks old, and may have a new seat.
        assert len(set(before) & set(await member_ids(store))) >= 2


@pytest.mark.parametrize("whole_cluster", [False, True])
@pytest.mark.parametrize("fault", ["empty", "old", "damaged log", "damaged database"])
async def test_a_bad_disk_rejoins_as_a_learner(local, tmp_path, fault, whole_cluster):
    disk = local.data_dir("etcd-1")
    async with local.etcd() as store, under_writes(store):
        before = await member_ids(store)
        local.pause("etcd-1")
        copy_disk(disk, tmp_path / "old")
        local.resume("etcd-1")
        await until(lambda: progress_passes(store, *local.slots("etcd-1"), tmp_path / "old"))
        local.kill("etcd" if whole_cluster else "etcd-1")
        if fault == "empty":
            shutil.rmtree(disk)
        elif fault == "old":
            copy_disk(tmp_path / "old", disk)
        else:
            (path,) = disk.glob("member/wal/*.wal" if fault == "damaged log" else "member/snap/db")
            with path.open("r+b") as file:
                file.write(b"\xff" * 10_000)
        await asyncio.to_thread(local.up)
        assert (await member_ids(store))[1] != before[1]
    shutil.rmtree(tmp_path / "old")


@pytest.mark.parametrize("killed", ["etcd-2", "etcd"])
async def test_a_flipped_bit_in_a_record_is_found_and_repaired(local, killed):
    async with local.etcd() as store, under_writes(store):
        before = await member_ids(store)
        await store.txn([], [etcd.put("precious", b"the right value")])
        database = local.data_dir("etcd-2") / "member/snap/db"
        eventually(lambda: b"the right value" in database.read_bytes())
        # Hashing makes etcd commit those pages, so that it will not replay the write.
        await store.call_member(store.urls[2], "maintenance/hash", {}, 60)
        local.kill(killed)
        database.write_bytes(database.read_bytes().replace(b"the right value", b"the sight value"))
        await asyncio.to_thread(local.up)

        async def replaced():
            return (await member_ids(store))[2] != before[2]

        await until(replaced)
        alone = etcd.Etcd(store.urls[2:], store._session, wary=False)
        assert (await alone.get("precious")).value == b"the right value"
        assert (await member_ids(store))[:2] == before[:2]
    assert any("records differ" in line["message"] for line in local.log("etcd-2"))


async def test_a_member_that_hangs_is_replaced(local):
    async with local.etcd() as store, under_writes(store):
        before, hung = await member_ids(store), local.pid("etcd-0")
        os.kill(hung, signal.SIGSTOP)  # etcd alone, not its keeper
        await asyncio.to_thread(eventually, lambda: local.pid("etcd-0") != hung, 300)
        assert (await member_ids(store))[0] != before[0]


async def progress_passes(store, slot, disk):
    seen = await store.get(PROGRESS + name_of(slot.address))
    return seen and records.decode(seen.value, int) > Disk(disk).read().position.entry


@pytest.mark.parametrize("disk", ["empty", "old", "old but trusted"])
async def test_a_forgetful_member_and_a_lagging_one_elect_no_one(machines, tmp_path, disk):
    """Members 0 and 1 commit alone. Then 0 is down, 1 has forgotten, and 2 never knew."""
    for i in range(3):
        machines.start("etcd", i)
    written = set()
    async with machines.etcd() as store:
        await member_ids(store)
        await write(store, set(), 5)
        machines.kill("etcd", 2)
        copy_disk(machines.data_dir("etcd", 1), tmp_path / "data/old")
        await write(store, written, 50)
        machines.kill("etcd", 0)
        machines.kill("etcd", 1)
        shutil.rmtree(machines.data_dir("etcd", 1))
        if disk != "empty":
            copy_disk(tmp_path / "data/old", machines.data_dir("etcd", 1))
        for i in (1, 2):
            machines.start("etcd", i, *["--trust-disk"] * (disk == "old but trusted"))
        newcomer = etcd.Etcd(store.urls, store._session)

        if disk == "old but trusted":  # what etcd does unguarded, which shows that this test can fail
            held = await until(lambda: newcomer.scan("test/"))
            assert written.isdisjoint(entry.key for entry in held)
            return
        with pytest.raises(Unavailable):
            await newcomer.scan("test/")
        machines.start("etcd", 0)
        await assert_all_hold(store, written)


async def test_a_new_machine_takes_the_seat_of_a_destroyed_one(machines):
    for i in range(3):
        machines.start("etcd", i)
    async with machines.etcd() as store:
        await member_ids(store)
        async with under_writes(store):
            machines.kill("etcd", 2)
            machines.members = [0, 1, 3]
            assert await asyncio.to_thread(machines.start("etcd", 3).wait, 60) == 2
            assert "--replaces" in machines.log("etcd", 3)
            machines.start("etcd", 3, "--replaces", machines.address("etcd", 2))
            store.urls[2] = f"https://{machines.address('etcd', 3)}"
            await member_ids(store)

            machines.members = [0, 1, 2]  # the old machine turns up after all
            assert await asyncio.to_thread(machines.start("etcd", 2).wait, 60) == 2
        assert len((await store.call("cluster/member/list", {}))["members"]) == 3


async def test_a_catalog_that_fills_its_quota_takes_writes_again(machines):
    for i in range(3):
        machines.start("etcd", i, "--quota", "8M")
    async with machines.etcd() as store:
        await member_ids(store)
        written = set()
        await write(store, written, 5)
        for _ in range(200):  # 50 MB of history
            await until(lambda: store.txn([], [etcd.put("ballast", bytes(250_000))]))
        await assert_all_hold(store, written)
    assert any("the catalog was full" in machines.log("etcd", i) for i in range(3))


async def test_etcd_admits_only_the_clusters_certificates(local, machines):
    anonymous = ssl.create_default_context(cafile=local.home.credentials / "ca.pem")
    stranger = ssl.create_default_context(cafile=local.home.credentials / "ca.pem")
    stranger.load_cert_chain(machines.credentials / "cert.pem", machines.credentials / "key.pem")
    (slot,) = local.slots("etcd-0")

    async def answers(url, tls):
        try:
            async with aiohttp.ClientSession() as session, session.get(f"{url}/version", ssl=tls) as reply:
                return reply.status == 200
        except aiohttp.ClientError:
            return False

    for address in (slot.address, slot.address.plus(1)):
        assert await answers(address.url(tls=True), local.security.client_tls)
        assert not await answers(address.url(tls=True), anonymous)
        assert not await answers(address.url(tls=True), stranger)
        assert not await answers(address.url(tls=False), True)


async def test_clients_leave_a_member_that_is_about_to_stall_and_keepers_stall_one_at_a_time(local):
    async with local.etcd() as keeper, local.etcd() as client:
        await member_ids(client)
        await roster.follow(client)
        members = (await roster.ROSTER.get(client, "")).record.members

        async def in_use():
            await roster.follow(client)
            return (await client.call("maintenance/status", {}))["header"]["member_id"]

        async with Notices(keeper) as later:
            async with Notices(keeper) as first:
                waiting = None
                for member, its_id in zip(members, await member_ids(client), strict=True):
                    await first.give(member)
                    waiting = waiting or asyncio.create_task(later.give(members[0]))
                    assert await in_use() != its_id
                assert not waiting.done()
            await asyncio.wait_for(waiting, 30)
        assert await BUSY.get(client, "") is None
