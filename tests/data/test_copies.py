"""Writing copies and hedging reads, with stand-ins for the nodes."""

import asyncio
from functools import partial
from types import SimpleNamespace

import pytest

from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.data.replicas.spreading import far_apart
from medoid.errors import Unavailable
from medoid.net.hedging import Hedges
from medoid.protocol.copies import Copier
from medoid.protocol.files import Target
from medoid.protocol.nodes import NodeInfo
from tests.support.cluster import until

TARGETS = [Target(name, name[0], name) for name in ("a1", "a2", "b1", "c1", "d1", "e1")]
SIZES = 10, 2 << 20


class Nodes:
    """Those that are `silent` answer nothing. Those that are `hung` answer pings, but store nothing."""

    def __init__(self, targets=TARGETS, failing=(), silent=(), hung=(), slow=(), delay=1):
        self.targets, self.failing, self.silent, self.hung, self.slow = targets, failing, silent, hung, slow
        self.doubted, self.delay = set(), delay
        self.copier = Copier(self)

    def answers(self, url):
        return url not in self.silent

    def suspect(self, url):
        self.doubted.add(url)

    async def write(self, size, copies=3):
        """The holders, and those that had synced their copy when the write returned."""
        synced = set()

        async def send(target):
            if target.name in (*self.silent, *self.hung):
                await asyncio.Event().wait()
            await asyncio.sleep(self.delay if target.name in self.slow else 0)
            if target.name in self.failing:
                raise Unavailable("no room")
            synced.add(target.name)

        return await self.copier.write(send, size, self.targets, copies), set(synced)


def on(*names):
    return names, set(names)


@pytest.mark.parametrize("size", SIZES)
async def test_copies_go_to_different_machines_and_to_substitutes(size):
    assert await Nodes().write(size) == on("a1", "b1", "c1")
    assert await Nodes(failing={"a1", "b1"}).write(size) == on("a2", "c1", "d1")
    assert await Nodes().write(size, copies=5) == on("a1", "b1", "c1", "d1", "e1")
    assert await Nodes(TARGETS[:-1]).write(size, copies=5) == on("a1", "b1", "c1", "d1")


@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize("fault", ["silent", "hung"])
async def test_a_spare_has_the_third_copy_before_the_write_returns(size, fault):
    nodes = Nodes(**{fault: {"b1"}})
    assert await nodes.write(size) == on("a1", "c1", "d1")
    assert nodes.doubted == {"b1"}
    assert await Nodes(**{fault: {"b1", "d1"}}).write(size) == on("a1", "c1", "e1")
    assert await Nodes(**{fault: {"b1", "c1"}}).write(size) == on("a1", "d1", "e1")
    assert await Nodes(**{fault: {"a1", "b1"}}).write(size) == on("c1", "d1", "e1")
    assert await Nodes(TARGETS[:4], **{fault: {"a1"}}).write(size) == on("a2", "b1", "c1")


@pytest.mark.parametrize("size", SIZES)
async def test_a_slow_machine_is_waited_for_if_there_is_no_spare(size):
    assert await Nodes(TARGETS[:4], slow={"b1"}).write(size) == on("a1", "b1", "c1")


@pytest.mark.parametrize("fault", ["silent", "hung"])
async def test_writes_go_on_with_two_machines(fault):
    nodes = Nodes(TARGETS[:4], **{fault: {"b1"}})
    assert await nodes.write(10) == on("a1", "c1")
    assert await nodes.write(2 << 20) == on("a1", "c1")
    assert await Nodes(TARGETS[:4], failing={"b1"}).write(10) == on("a1", "c1")


async def test_a_third_disk_that_takes_seconds_still_gets_every_copy():
    nodes = Nodes(TARGETS[:4], slow={"b1"}, delay=3.5)
    assert [await nodes.write(size) for size in SIZES] == [on("a1", "b1", "c1")] * 2


async def test_writes_to_three_machines_soon_avoid_a_slow_disk():
    nodes = Nodes(TARGETS[:4], slow={"b1"}, delay=2.5)
    assert {"a1", "c1"} in [(await nodes.write(10))[1] for _ in range(4)]
    await until(lambda: asyncio.sleep(0, not nodes.copier._unawaited))
    assert await nodes.write(10) == on("a1", "c1"), "a copy that was as slow changes nothing"
    await until(lambda: asyncio.sleep(0, not nodes.copier._unawaited))
    nodes.delay = 0
    await nodes.write(10)
    nodes.delay = 0.5
    assert await nodes.write(10) == on("a1", "b1", "c1")


async def test_a_hung_disk_is_not_waited_for_again_until_it_has_stored_a_copy():
    nodes = Nodes(TARGETS[:4], hung={"b1"})
    await nodes.write(10)
    nodes.hung, nodes.slow = (), {"b1"}
    assert (await nodes.write(10))[1] == {"a1", "c1"}
    await asyncio.sleep(1.1)
    assert await nodes.write(10) == on("a1", "b1", "c1")


async def test_a_node_whose_copies_keep_coming_last_is_known_to_lag():
    nodes = Nodes(hung={"b1"})
    for _ in range(3):
        assert not nodes.copier.lags("b1")
        await nodes.write(10)
    assert nodes.copier.lags("b1")


async def test_a_spare_comes_from_another_rack_if_that_has_one_that_works():
    targets = [Target(name, name, name, name[0]) for name in ("a1", "b1", "c1", "a2", "b2", "c2")]
    assert await Nodes(targets, failing={"c1"}).write(10) == on("a1", "b1", "c2")
    assert await Nodes(targets, failing={"c1"}, silent={"c2"}).write(10) == on("a1", "b1", "a2")


@pytest.mark.simulated
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a spare for a late copy may be in any rack")
async def test_a_file_leaves_its_rack_though_the_others_are_slow():
    targets = [Target(name, name, name, name[0]) for name in ("a1", "b1", "c1", "a2", "a3")]
    holders, _ = await Nodes(targets, slow={"b1", "c1"}, delay=3).write(10)
    assert len({name[0] for name in holders}) > 1


async def test_two_nodes_of_one_machine_are_not_enough():
    with pytest.raises(Unavailable, match=r"2 machines: .*no room"):
        await Nodes(failing={"b1", "c1", "d1", "e1"}).write(10)


def replicas_on(machines, down):
    """Eight nodes on each machine."""
    names = [f"{machine}{number}" for machine in machines for number in range(8)]
    nodes = {name: NodeInfo(name=name, machine=name[0], box=name[0], cores=1, url=name) for name in names}
    peers = SimpleNamespace(is_up=lambda url: url not in down, is_ailing=lambda _: False)
    return Replicas(SimpleNamespace(members=SimpleNamespace(nodes=nodes), peers=peers), None)


@pytest.mark.parametrize("machines", ["abc", "abcde"])
def test_a_machine_with_one_working_node_is_among_the_targets(machines):
    replicas = replicas_on(machines, down={f"c{number}" for number in range(1, 8)})
    for key in map(str, range(100)):
        first = replicas.targets(key=key)[: len(machines)]
        assert {target.machine for target in first} == set(machines)
        assert "c0" in [target.name for target in first]


def test_nodes_that_seem_down_are_named_from_every_machine():
    replicas = replicas_on("abc", down={f"{machine}{number}" for machine in "bc" for number in range(8)})
    for key in map(str, range(100)):
        assert {target.machine for target in replicas.targets(key=key)} == set("abc")


@pytest.mark.parametrize("count", [3, 6, 24, 25, 26, 800])
def test_no_run_of_a_third_of_the_names_has_three_neighbours_of_the_order(count):
    order = [int(name[4:]) for name in far_apart({f"host{number}": "" for number in range(count)})]
    assert sorted(order) == list(range(count))
    for at in range(count):
        three = [order[(at + step) % count] for step in range(3)]
        assert max(three) - min(three) >= count // 3


async def test_only_a_few_slow_calls_are_hedged_at_a_time():
    hedges, second_tries, release = Hedges(2), [], asyncio.Event()

    async def second(number):
        second_tries.append(number)
        await release.wait()
        return number

    calls = asyncio.gather(
        *(hedges.first_answer([asyncio.Event().wait, partial(second, n)], 0.01, "") for n in range(6))
    )
    while len(second_tries) < 2:
        await asyncio.sleep(0.3)
    assert len(second_tries) == 2
    release.set()
    assert await calls == list(range(6))
