"""Two members start without the third if their deputies vouch for their disks, and only then."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from medoid.catalog import etcd
from medoid.catalog.least_release import shut_out_before
from medoid.catalog.member import roster
from medoid.errors import Unavailable
from medoid.keeper.deputies import Reach, are_vouched_for
from medoid.keeper.deputies import Testimony as Word
from medoid.keeper.disk import NOWHERE, Disk, Position, read_checked, write_checked
from medoid.keeper.originals import open_catalog
from medoid.net.addresses import Address
from medoid.net.security import load_security
from medoid.protocol.release import RELEASE
from tests.support.cluster import until
from tests.support.etcd_members import copy_disk, member_ids, write
from tests.support.foreground import Machines

A, B, C, S, T = (Address(name, 1) for name in "abcst")
ROSTER = roster.Roster((A, B, C), 7, "1")
CURRENT = Reach(ROSTER, Position(2, 100), (S,))
WORD = Word(ROSTER, [90] * 3, Position(2, 100))


@pytest.mark.parametrize(
    "other, word, verdict",
    [
        ({}, {}, True),
        ({"position": Position(2, 95)}, {}, True),  # it lagged a little at the cut
        ({}, {"progress": [90, 90, None]}, True),
        ({}, {"progress": [90, None, 90]}, False),
        ({}, {"told": Position(2, 101)}, False),
        ({}, {"told": Position(3, 95)}, False),  # their last entries were never committed
        ({"position": Position(2, 89)}, {}, False),
        ({"position": NOWHERE}, {"progress": [0] * 3}, False),
        ({"roster": replace(ROSTER, cluster="2")}, {}, False),
        ({"deputies": ()}, {}, False),
        ({"deputies": (S, T)}, {}, False),
    ],
)
def test_the_rule(other, word, verdict):
    assert are_vouched_for({A: CURRENT, B: replace(CURRENT, **other)}, {S: replace(WORD, **word)}) is verdict


@contextlib.asynccontextmanager
async def three_and_a_spare(folder, *options):
    with Machines(folder) as machines:
        machines.members = [0, 1, 2, 3]
        for i in machines.members:
            machines.start("etcd", i, *options)
        urls = [f"https://{machines.address('etcd', i)}" for i in machines.members]
        async with open_catalog(urls, load_security(machines.credentials, tls=True)) as store:
            await until(lambda: roster.ROSTER.get(store, ""))
            await roster.follow(store)
            await member_ids(store)
            assert not await roster.DEPUTIES.scan(store), "an earlier coordinator would not tell them"
            await shut_out_before(store, RELEASE, [], [])
            await until_named(machines, 1)
            yield machines, store


async def until_named(machines, count):
    disks = [Disk(machines.data_dir("etcd", i)) for i in range(3)]
    await until(lambda: asyncio.to_thread(all, (len(disk.read_deputies()) == count for disk in disks)))


async def assert_waits_for_0(machines, store):
    await until(lambda: asyncio.to_thread(lambda: "may be old" in machines.log("etcd", 1)))
    with pytest.raises(Unavailable):
        await store.call("maintenance/status", {}, patience=2)
    machines.start("etcd", 0)


async def assert_kept(store, written):
    assert written <= {entry.key for entry in await until(lambda: store.scan("test/"))}


@pytest.mark.parametrize("is_old", [False, True])
async def test_after_a_power_cut(tmp_path, is_old):
    """0 and 1 commit alone, and 0 stays away. Only what the spare was told shows that 1 has an old disk."""
    async with three_and_a_spare(tmp_path) as (machines, store):
        disk, memory = machines.data_dir("etcd", 1), machines.data_dir("etcd", 3) / "testimony.json"
        machines.kill("etcd", 2)
        await write(store, written := set(), 1)
        copy_disk(disk, tmp_path / "data/old")
        await write(store, written, 1)
        for i in 0, 1, 3:
            machines.kill("etcd", i)
        write_checked(memory, replace(read_checked(memory, Word), progress=[0] * 3))
        if is_old:
            copy_disk(tmp_path / "data/old", disk)
        for i in 1, 2, 3:
            machines.start("etcd", i)
        if is_old:
            await assert_waits_for_0(machines, store)
        await assert_kept(store, written)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/two-old-etcd-disks.md")
async def test_two_old_disks_lose_no_write_while_a_member_is_away(tmp_path):
    async with three_and_a_spare(tmp_path, "--takeover-after", 3600) as (machines, store):
        disk, memory = machines.data_dir("etcd", 1), machines.data_dir("etcd", 3) / "testimony.json"
        machines.kill("etcd", 2)
        await write(store, written := set(), 1)
        word = read_checked(memory, Word)
        copy_disk(disk, tmp_path / "data/old")
        await write(store, written, 1)
        for i in 0, 1, 3:
            machines.kill("etcd", i)
        write_checked(memory, replace(word, progress=[0] * 3, told=NOWHERE))
        copy_disk(tmp_path / "data/old", disk)
        for i in 1, 2, 3:
            machines.start("etcd", i)
        store.revision = 0  # a client that outlived the power cut would notice the loss, and refuse to read
        with contextlib.suppress(TimeoutError):  # waiting for 0 would be right
            await assert_kept(store, written)


async def test_nothing_is_answered_that_a_member_and_its_deputy_both_miss(tmp_path):
    async with three_and_a_spare(tmp_path, "--takeover-after", 3) as (machines, store):
        for i in 2, 3:
            machines.kill("etcd", i)
        asked = write(store, written := set(), 1), store.scan("test/")
        await etcd.Etcd(store.urls, store._session).txn([], [etcd.put("test/another's", b"")])
        for outcome in await asyncio.gather(*asked, return_exceptions=True):
            assert isinstance(outcome, Unavailable)
        machines.start("etcd", 3, "--takeover-after", 3)
        await until(lambda: asyncio.to_thread(lambda: "voting again" in machines.log("etcd", 3)))
        machines.kill("etcd", 3)  # now only a member, whose deputies have yet to come
        await write(store, written, 1)
        await assert_kept(store, written)


async def test_a_spare_that_was_given_up_does_not_vouch(tmp_path):
    """The spare and 2 miss a write, 1 goes back to just before it, and 0 stays away."""
    async with three_and_a_spare(tmp_path) as (machines, store):
        await write(store, written := set(), 1)
        machines.kill("etcd", 3)
        copy_disk(disk := machines.data_dir("etcd", 1), tmp_path / "data/old")
        await until_named(machines, 0)
        machines.kill("etcd", 2)
        await write(store, written, 1)
        for i in 0, 1:
            machines.kill("etcd", i)
        copy_disk(tmp_path / "data/old", disk)
        for i in 1, 2, 3:
            machines.start("etcd", i)
        await assert_waits_for_0(machines, store)
        await assert_kept(store, written)
