"""Which failures a file and the cluster would survive, and a `status` whose checks are slow."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from medoid.api.operations import Health, Process, Status
from medoid.catalog.data import File
from medoid.catalog.member.config import name_of
from medoid.catalog.member.roster import SPARES, Roster
from medoid.client.status import until_healthy
from medoid.coordinator.looks import Looks
from medoid.coordinator.safety import Domains, margins
from medoid.keeper import deputies
from medoid.keeper.spare import Spare
from medoid.net.addresses import Address
from medoid.protocol.nodes import NodeInfo


def domains(racks):
    """Node a1x is on machine a1, which is in rack a if that is among the labels."""
    names = [rack + machine + node for rack in "abc" for machine in "123" for node in "xy"]
    return Domains(
        {
            name: NodeInfo(
                name=name, machine=name[:2], rack=name[0] * (name[0] in racks), box="", cores=1, url=name
            )
            for name in names
        }
    )


@pytest.mark.parametrize(
    ("racks", "holders", "copies"),
    [
        ("abc", "a1x b1x c1x", 3),
        ("abc", "a1x a2x b1x", 3),
        ("abc", "a1x a2x a3x", 2),
        ("abc", "a1x a1y b1x", 2),
        ("abc", "a1x removed", 1),
        ("abc", "", 0),
        ("ab", "a1x a2x a3x", 3),
        ("", "a1x a2x a3x", 3),
    ],
)
def test_copies_that_fail_together_count_for_less(racks, holders, copies):
    assert domains(racks).copies(holders.split()) == copies


def test_a_file_is_safe_with_three_copies_that_do_not_fail_together():
    two, one_rack, three, five = (
        File("f", 1, "", tuple(holders.split()))
        for holders in ("a1x b1x", "a1x a2x a3x", "a1x b1x c1x", "a1x a2x b1x b2x c1x")
    )
    assert list(map(domains("abc").is_safe, [two, one_rack, three, five])) == [False, False, True, True]


@pytest.mark.parametrize(
    ("votes", "spares", "is_safe", "needs_person"),
    [(3, 0, True, False), (2, 1, False, False), (2, 0, False, True), (1, 2, False, True)],
)
def test_a_spare_without_a_seat_is_no_vote(votes, spares, is_safe, needs_person):
    found = margins(
        [
            Process(name="", role="etcd", machine="", url="", up=at < votes or at >= 3, spare=at >= 3)
            for at in range(3 + spares)
        ]
    )
    assert (not found.problems, found.problems != found.passing) == (is_safe, needs_person)


async def test_a_spare_withdraws_its_offer_while_its_disk_is_full(tmp_path):
    address, store, memory = Address("host", 1), mock.AsyncMock(), deputies.Memory(tmp_path)
    spare = Spare(SimpleNamespace(address=address), store, None, memory, None)
    spare._lease = mock.AsyncMock(id=7)

    async def offer(progress):
        await memory.note(Roster(()), [progress])
        await spare._offer()
        return store.txn.call_args.args[1]

    standing = [SPARES.put(name_of(address), address, 7)]
    assert await offer(1) == standing
    with mock.patch.object(deputies, "write_checked", side_effect=OSError):
        assert await offer(2) == [SPARES.delete(name_of(address))]
    assert await offer(3) == standing


async def test_a_check_that_always_outlasts_the_patience_is_still_heard():
    answers, timed_out = asyncio.Queue(), ["part of the status could not be read: timed out"]
    looks = Looks(answers.get)

    async def answer(problem):
        answers.put_nowait(Health(problems=[problem]))
        await looks._running.task

    assert (await looks.take(["up"], 0.01)).problems == timed_out
    for problem in "first", "second":
        await answer(problem)
        found = await looks.take(["up"], 0.01)
        assert found.problems == [problem] and "s old" in found.notes[0]
    for basis in ["down"], ["up"]:  # what was found before a process failed says nothing any more
        assert (await looks.take(basis, 0.01)).problems == timed_out

    for problem in "begun before the call", "begun after it":
        answers.put_nowait(Health(problems=[problem]))
    assert await looks.take(["up"], 600) == Health(problems=["begun after it"])


@pytest.mark.parametrize("verdict", [[], ["a disk is full"]])
@pytest.mark.parametrize("is_down", [False, True])
def test_one_call_of_status_gets_the_verdict_of_a_slow_check(verdict, is_down):
    async def check():
        while len(calls) < 4:
            await asyncio.sleep(0.001)
        calls.clear()
        return Health(problems=verdict)

    def ask():
        calls.append(None)
        found = runner.run(looks.take(["up"], 0.01))
        lasting = [each for each in found.problems if each not in found.passing]
        rest = {"notes": [], "gauges": [], "processes": [down] if verdict and is_down else []}
        return Status(healthy=not found.problems, problems=found.problems, needs_person=lasting, **rest)

    calls, looks = [], Looks(check)
    down = Process(name="", role="node", machine="", url="", up=False)
    with asyncio.Runner() as runner:
        found = until_healthy(ask, timeout=0)
    assert (found.healthy, found.problems) == (not verdict, verdict)
