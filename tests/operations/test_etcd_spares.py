"""A spare machine takes the seat of a dead etcd member by itself, and no acknowledged write is lost."""

import asyncio
import json
import shutil
import signal

import psutil
import pytest

import medoid
from medoid.catalog import etcd
from medoid.catalog.member.roster import ROSTER, SPARES
from medoid.errors import Unavailable
from medoid.net.addresses import Address
from tests.operations.load import answer, fill, under_load
from tests.support.cluster import eventually, run_medoid, until
from tests.support.etcd_members import assert_all_hold, copy_disk, member_ids, write
from tests.support.foreground import Machines

SOON = "--takeover-after", 3


@pytest.fixture
def machines(tmp_path):
    with Machines(tmp_path, count=6) as machines:
        yield machines


def start_etcd(machines, count):
    machines.members = list(range(count))
    for i in machines.members:
        machines.start("etcd", i, *SOON)


async def seated(machines, store, without=()):
    """The machines that vote, once they are three and the roster agrees."""
    numbers = {Address.parse(machines.address("etcd", i)): i for i in machines.members}

    async def settled():
        stored = await ROSTER.get(store, "")
        listed = (await store.call("cluster/member/list", {}))["members"]
        voters = {Address.parse(each["peerURLs"][0]).plus(-1) for each in listed if not each.get("isLearner")}
        agreed = stored and len(listed) == 3 and voters == set(stored.record.members)
        found = {numbers[voter] for voter in voters}
        return agreed and found.isdisjoint(without) and found

    found = await until(settled)
    store.prefer([f"https://{machines.address('etcd', i)}" for i in sorted(found)])
    await member_ids(store)
    return found


async def test_a_member_that_started_before_there_was_a_spare_becomes_one(machines):
    start_etcd(machines, 3)
    async with machines.etcd() as store:
        await seated(machines, store)
        machines.members.append(3)
        machines.start("etcd", 3, *SOON)
        await until(lambda: SPARES.scan(store))
        keeper = psutil.Process(machines.processes["etcd", 0].pid)
        for process in (paused := [keeper, *keeper.children()]):
            process.suspend()
        await seated(machines, store, without=[0])
        for process in paused:
            process.resume()
        eventually(lambda: "standing by" in machines.log("etcd", 0) or machines.processes["etcd", 0].poll())
        assert machines.processes["etcd", 0].poll() is None


def test_three_members_are_lost_for_good_one_after_another_under_load(machines):
    start_etcd(machines, 6)
    for i in range(3):
        machines.start("coordinator", i)
        machines.start("node", i)
    env = machines.env("http")

    def members():
        done = run_medoid("status", "--json", env=env, code=None)
        processes = json.loads(done.stdout)["processes"]
        ready = done.returncode == 0 and sum(each["role"] == "node" for each in processes) == 3
        return ready and {each["url"] for each in processes if each["role"] == "etcd" and not each["spare"]}

    eventually(members)
    client = medoid.Client(env["MEDOID_URL"], env["MEDOID_TOKEN"])
    expected = answer(fill(client, "kept"))
    with under_load(client):
        for i in range(3):
            machines.kill("etcd", i)
            shutil.rmtree(machines.data_dir("etcd", i))
            lost = f"https://{machines.address('etcd', i)}"
            eventually(lambda lost=lost: lost not in (members() or {lost}), what="a spare to take the seat")
    assert members() == {f"https://{machines.address('etcd', i)}" for i in (3, 4, 5)}
    assert "no spare stands by" in run_medoid("status", env=env).stdout

    # Everything restarts with the options that it always had, and no founder is there.
    running = [*(("etcd", i) for i in (3, 4, 5)), *(("coordinator", i) for i in range(3))]
    for place in running:
        machines.kill(*place)
    for place in running:
        machines.start(*place)
    eventually(members)
    assert answer(client.collection("kept")) == expected


async def test_a_member_that_was_only_paused_comes_back_as_a_spare(machines):
    start_etcd(machines, 4)
    async with machines.etcd() as store:
        await seated(machines, store)
        written, keeper = set(), psutil.Process(machines.processes["etcd", 0].pid)
        for process in (family := [keeper, *keeper.children()]):
            process.send_signal(signal.SIGSTOP)
        assert await seated(machines, store, without=[0]) == {1, 2, 3}
        await write(store, written, 20)
        for process in family:
            process.send_signal(signal.SIGCONT)

        async def offered():
            return [str(each.record) for each in await SPARES.scan(store)] == [machines.address("etcd", 0)]

        await until(offered)
        assert not (machines.data_dir("etcd", 0) / "member").exists()
        machines.kill("etcd", 1)
        assert await seated(machines, store, without=[1]) == {0, 2, 3}
        await assert_all_hold(store, written)


async def test_a_former_member_does_not_vouch_for_an_old_disk(machines, tmp_path):
    """1 and 3 commit alone. Then 3 is down, 2 never knew, and 0 and 1 believe that 0 still has its seat."""
    start_etcd(machines, 4)
    written = set()
    async with machines.etcd() as store:
        await seated(machines, store)
        machines.kill("etcd", 0)
        await write(store, set(), 5)
        copy_disk(machines.data_dir("etcd", 1), tmp_path / "data/old")
        await seated(machines, store, without=[0])
        machines.kill("etcd", 2)
        await write(store, written, 50)
        for i in (3, 1):
            machines.kill("etcd", i)
        copy_disk(tmp_path / "data/old", machines.data_dir("etcd", 1))
        for i in (0, 1, 2):
            machines.start("etcd", i, *SOON)
        with pytest.raises(Unavailable):
            await etcd.Etcd(store.configured, store._session).scan("test/")
        machines.start("etcd", 3, *SOON)
        await seated(machines, store)
        await assert_all_hold(store, written)


async def test_a_spare_changes_nothing_without_both_other_members(machines):
    start_etcd(machines, 4)
    async with machines.etcd() as store:
        await seated(machines, store)
        before = await ROSTER.get(store, "")
        for i in (0, 1):
            machines.kill("etcd", i)
        await asyncio.sleep(8)
        for i in (0, 1):
            machines.start("etcd", i, *SOON)
        await seated(machines, store)
        assert await ROSTER.get(store, "") == before


def test_up_offers_a_spare_and_a_new_one_when_the_dead_machine_is_removed(start_cluster):
    cluster = start_cluster(nodes=4)
    assert "1 of 1 etcd spares up" in cluster.run("status").stdout
    expected = answer(fill(cluster.client(), "kept"))
    cluster.wipe("m0")

    def has_seat():
        taker = next(each for each in cluster.status()["processes"] if each["name"] == "etcd-3")
        return taker["up"] and not taker["spare"]

    eventually(has_seat, timeout=120, what="the spare to take the seat")
    cluster.restart("etcd-1")  # with only two members left, this would stop the cluster
    assert "etcd-0" in cluster.run("nodes", "remove", "m0").stdout
    cluster.wait_healthy()
    assert answer(cluster.client().collection("kept")) == expected
    cluster.up(nodes=4)
    assert [each["name"] for each in cluster.status()["processes"] if each["spare"]] == ["etcd-4"]
