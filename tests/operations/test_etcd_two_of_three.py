"""Two members start without the third if a spare vouches for their disks, and only then."""

import asyncio

import pytest
from msgspec.structs import replace

from medoid.catalog.member import roster
from medoid.catalog.member.disk import NOWHERE, Position
from medoid.catalog.member.originals import open_catalog
from medoid.catalog.member.traces import Memory, Reach, vouches
from medoid.catalog.member.traces import Testimony as Word
from medoid.errors import Unavailable
from medoid.net.addresses import Address
from medoid.net.security import load_security
from tests.support.cluster import until
from tests.support.etcd_members import copy_disk, member_ids, write
from tests.support.foreground import Machines

A, B, C = (Address(name, 1) for name in "abc")
ROSTER = roster.Roster((A, B, C), 7, "1")
CURRENT = Reach(ROSTER, Position(2, 100), True, 0)


@pytest.mark.parametrize(
    "other, verdict",
    [
        ({}, True),
        ({"position": Position(2, 95), "has_all": False}, True),  # it lagged a little at the cut
        ({"position": Position(2, 89), "has_all": False}, False),
        ({"position": Position(3, 95), "has_all": False}, False),  # it would be elected
        ({"position": NOWHERE}, False),
        ({"roster": replace(ROSTER, cluster="2")}, False),
        ({"position": Position(2, 5000), "untold": 1000}, None),
    ],
)
def test_the_rule(other, verdict):
    assert vouches(Word(ROSTER, [90] * 3, []), {A: CURRENT, B: replace(CURRENT, **other)}) is verdict


@pytest.mark.parametrize("is_old", [False, True])
async def test_after_a_power_cut(tmp_path, monkeypatch, is_old):
    """0 and 1 commit alone, and 0 never comes back. Only the traces can show that the disk of 1 is old."""
    for name in "_PATIENCE", "_SLOW":
        monkeypatch.setattr(f"medoid.catalog.member.traces.{name}", 60)
    with Machines(tmp_path) as machines:
        machines.members, written = [0, 1, 2, 3], set()
        for i in machines.members:
            machines.start("etcd", i)
        urls = [f"https://{machines.address('etcd', i)}" for i in machines.members]
        disk, spare = machines.data_dir("etcd", 1), machines.data_dir("etcd", 3)
        async with open_catalog(urls, load_security(machines.credentials, tls=True)) as store:

            async def is_watched():
                await roster.follow(store)
                await write(store, written, 1)
                return await Memory(spare).testify()

            await until(is_watched)
            progress = (spare / "progress.json").read_bytes()
            await member_ids(store)
            for i in range(3):
                await until(
                    lambda i=i: asyncio.to_thread((machines.data_dir("etcd", i) / "roster.json").exists)
                )
                await until(lambda i=i: store.get_from(urls[i], min(written)))
            machines.kill("etcd", 2)
            copy_disk(disk, tmp_path / "data/old")
            await write(store, written, 1)
            for i in 0, 1, 3:
                machines.kill("etcd", i)
            (spare / "progress.json").write_bytes(progress)
            if is_old:
                copy_disk(tmp_path / "data/old", disk)
            for i in 1, 2, 3:
                machines.start("etcd", i)
            if is_old:
                await until(lambda: asyncio.to_thread(lambda: "may be old" in machines.log("etcd", 1)))
                with pytest.raises(Unavailable):
                    await store.call("maintenance/status", {}, patience=2)
                machines.start("etcd", 0)
            assert written <= {entry.key for entry in await until(lambda: store.scan("test/"))}
