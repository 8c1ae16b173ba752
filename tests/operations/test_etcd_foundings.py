"""No disk or process passes from one catalog into another."""

import asyncio
import os
import shutil
import urllib.request
from unittest import mock
from urllib.error import HTTPError

import pytest

import medoid
from medoid.catalog import coordinators, etcd
from medoid.catalog.member.roster import ROSTER
from medoid.keeper.program import find_etcd
from tests.support.cluster import eventually, run_medoid, until
from tests.support.etcd_members import assert_all_hold, copy_disk, member_ids, write
from tests.support.foreground import Machines


@pytest.fixture
def machines(tmp_path):
    with Machines(tmp_path) as machines:
        yield machines


async def found(machines, writes):
    """A new catalog, with its roster on every disk."""
    for i in machines.members:
        shutil.rmtree(machines.data_dir("etcd", i), ignore_errors=True)
        machines.start("etcd", i)
    async with machines.etcd() as store:
        await member_ids(store)
        await write(store, written := set(), writes)
        await until(lambda: ROSTER.get(store, ""))

    async def saved():
        return all((machines.data_dir("etcd", i) / "roster.json").exists() for i in machines.members)

    await until(saved)
    return written


def kill(machines, members):
    for i in members:
        machines.kill("etcd", i)


@pytest.mark.parametrize(
    "earlier_members, restarted", [([0, 1, 2], [0]), ([0, 1, 2], [0, 1, 2]), ([3, 4, 5], [0, 1, 2])]
)
async def test_a_disk_of_another_catalog_is_set_aside(tmp_path, earlier_members, restarted):
    """It is of a lost catalog on these machines, or of another cluster, and its log is the longest."""
    with Machines(tmp_path, count=6) as machines:
        machines.members = earlier_members
        strange = await found(machines, 200)
        kill(machines, earlier_members)
        copy_disk(machines.data_dir("etcd", earlier_members[0]), tmp_path / "data/earlier")
        machines.members = [0, 1, 2]
        written = await found(machines, 5)
        kill(machines, restarted)
        copy_disk(tmp_path / "data/earlier", machines.data_dir("etcd", 0))
        for i in restarted:
            machines.start("etcd", i)
        async with machines.etcd() as store:
            await assert_all_hold(store, written)
            for url in store.urls:
                held = await etcd.Etcd([url], store._session, wary=False).scan("test/")
                assert strange.isdisjoint(entry.key for entry in held)
        assert any(machines.data_dir("etcd", 0).glob("foreign-member-*/snap/db"))


async def test_a_coordinator_that_outlives_its_catalog_ends_and_writes_nothing(machines):
    await found(machines, 0)
    coordinator = machines.start("coordinator", 0)
    async with machines.etcd() as store:
        await until(lambda: coordinators.list_all(store))
    kill(machines, machines.members)
    await found(machines, 0)
    assert await asyncio.to_thread(coordinator.wait, 60) == 3
    assert "replaced by another" in machines.log("coordinator", 0)
    async with machines.etcd() as store:
        assert all(entry.key.startswith(("etcd-", "witness/")) for entry in await store.scan(""))


async def test_a_founding_that_two_founders_forget_starts_again(machines, tmp_path):
    """Those two are held up before their etcd runs, and are then killed."""
    hang = "while kill -0 $PPID; do sleep 0.1; done"
    (stuck := tmp_path / "etcd").write_text(
        f'#!/bin/sh\n[ $# = 1 ] && exec {find_etcd().path} "$@"\n{hang}\n'
    )
    stuck.chmod(0o755)
    machines.start("etcd", 0)
    with mock.patch.dict(os.environ, MEDOID_ETCD=str(stuck)):
        for i in (1, 2):
            machines.start("etcd", i)
    eventually(lambda: "starting a new catalog" in machines.log("etcd", 0))
    kill(machines, [1, 2])
    for i in (1, 2):
        machines.start("etcd", i)
    async with machines.etcd() as store:
        await member_ids(store)


def boot(machines, members, coordinator, nodes=()):
    machines.members = members
    for i in members:
        machines.start("etcd", i)
    machines.start("coordinator", coordinator)
    for i in nodes:
        machines.start("node", i)
    env = machines.env("http", coordinators=[coordinator])
    client = medoid.Client(env["MEDOID_URL"], env["MEDOID_TOKEN"])
    if nodes:
        eventually(lambda: sum(each.role == "node" for each in client.status().processes) == 3)
    return env, client


def kill_all(machines):
    for process in list(machines.processes):
        machines.kill(*process)


def assert_given_up(env):
    """From its first answer on, also for a write that meets no node."""
    url, headers = env["MEDOID_URL"], {"Authorization": f"Bearer {env['MEDOID_TOKEN']}"}

    def refuses():
        request = urllib.request.Request(f"{url}/v1/catalog/backups", method="DELETE", headers=headers)
        with pytest.raises(OSError) as refusal:
            urllib.request.urlopen(request, timeout=60)
        return isinstance(refusal.value, HTTPError) and b"has been given up" in refusal.value.read()

    eventually(refuses)
    with pytest.raises(medoid.Unavailable, match="has been given up"):
        medoid.Client(url, env["MEDOID_TOKEN"], patience=1).collection("rows").insert([2], [[3, 4]])


def test_a_catalog_that_was_restored_elsewhere_takes_no_writes_when_all_its_members_return(tmp_path):
    backup, old, new, nodes = tmp_path / "backup.json", [0, 1, 2], [3, 4, 5], [0, 1, 2]
    with Machines(tmp_path, count=6) as machines:
        env, client = boot(machines, old, 0, nodes)
        client.create_collection("rows", dim=2).insert([1], [[1, 2]])
        run_medoid("catalog", "backup", backup, env=env)
        kill_all(machines)
        env, client = boot(machines, new, 1, nodes)
        run_medoid("catalog", "restore", backup, env=env)
        assert_given_up(boot(machines, old, 0)[0])
        client.collection("rows").insert([3], [[5, 6]])
