"""Writing copies and hedging reads, with stand-ins for the nodes."""

import asyncio
from functools import partial

import pytest

from medoid.errors import Unavailable
from medoid.net.hedging import Hedges
from medoid.protocol.copies import write_copies
from medoid.protocol.files import Target

TARGETS = [Target(name, name[0], "") for name in ("a1", "a2", "b1", "c1", "d1", "e1")]


async def write(size, failing=(), stuck=()):
    """The holders, and those that had synced their copy when the write returned."""
    synced = set()

    async def send(target):
        await asyncio.sleep(3600 if target.name in stuck else 0.01)
        if target.name in failing:
            raise Unavailable("no room")
        synced.add(target.name)

    return await write_copies(send, size, TARGETS), set(synced)


async def test_copies_go_to_different_machines_and_to_substitutes():
    assert (await write(2 << 20))[0] == ("a1", "b1", "c1")
    assert (await write(2 << 20, failing={"a1", "b1"}))[0] == ("a2", "c1", "d1")


async def test_a_write_returns_once_two_machines_have_it_and_not_before():
    assert await write(10, stuck={"b1"}) == (("a1", "b1", "c1"), {"a1", "c1"})
    assert await write(2 << 20, stuck={"b1"}) == (("a1", "c1"), {"a1", "c1"})
    assert (await write(10, stuck={"a1", "b1"}))[1] == {"c1", "d1"}


async def test_two_nodes_of_one_machine_are_not_enough():
    with pytest.raises(Unavailable, match=r"2 machines: .*no room"):
        await write(10, failing={"b1", "c1", "d1", "e1"})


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
