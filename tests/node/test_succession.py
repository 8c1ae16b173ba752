"""Whose calls a node takes, once catalogs have been restored."""

import contextlib

import aiohttp
import pytest
from aiohttp.test_utils import TestServer

from medoid.errors import Unavailable
from medoid.net.peers import Peers, Unreachable
from medoid.net.security import Security
from medoid.net.server import make_app, serve
from medoid.net.wire import Body
from medoid.node.succession import Successions
from medoid.protocol.files import REMOVE, Remove
from medoid.protocol.succession import LEAP, SUCCESSIONS, Succession

SECURITY = Security("secret")
FIRST, SECOND = Succession("c", "first"), Succession("c", "second", frozenset({"first"}))


@contextlib.asynccontextmanager
async def node(folder, *told, security=SECURITY, coordinators=("http://a:1",), stamp=0):
    async def remove(*_):
        return None

    app = make_app(security, "n")
    Successions("n", folder, security, coordinators, stamp).guard(app)
    serve(app, REMOVE, remove)
    async with TestServer(app) as server, Peers(security) as peers:
        url = str(server.make_url("/n"))
        for each in told:
            await peers.call(url, SUCCESSIONS, [each])
        yield url


async def served(url, *callers):
    found = []
    async with Peers(SECURITY) as peers:
        for caller in callers:
            peers.caller = lambda caller=caller: caller
            try:
                await peers.call(url, REMOVE, Remove([], 0))
                found.append(caller)
            except Unavailable as error:
                assert "has been given up" in str(error)
    return found


@pytest.mark.parametrize("told", [(FIRST, SECOND), (SECOND, FIRST), (SECOND,)])
async def test_only_the_last_heir_is_served_under_a_name_also_after_a_restart(tmp_path, told):
    callers = "c original", "c first", "c second", "empty third", ""
    for some in (told, ()):
        async with node(tmp_path, *some) as url:
            assert await served(url, *callers) == ["c second", "empty third", ""]


async def test_a_late_disk_does_not_bar_a_restore_that_never_heard_of_its_heir(tmp_path):
    async with node(tmp_path, SECOND, Succession("c", "third")) as url:
        assert await served(url, "c original", "c third") == ["c third"]


async def status_for_release_3(url):
    body, headers = Body(Remove([], 0), ()).joined(), {"Authorization": SECURITY.header}
    async with aiohttp.ClientSession() as session:
        return (await session.post(url + REMOVE.path, data=body, headers=headers)).status


@pytest.mark.parametrize("is_upgraded, status", [(False, 200), (True, 503)])
async def test_calls_of_release_3_are_refused_once_the_heir_has_none(tmp_path, is_upgraded, status):
    async with node(tmp_path, Succession("c", "first", is_upgraded=is_upgraded)) as url:
        assert await status_for_release_3(url) == status


@pytest.mark.parametrize(
    "stamp, later, status", [(LEAP + 10**7, [], 503), (2 * LEAP, [], 200), (LEAP, [SECOND], 200)]
)
async def test_they_are_taken_again_after_a_later_restore(tmp_path, stamp, later, status):
    async with node(
        tmp_path, Succession("c", "first", is_upgraded=True, at=LEAP), *later, stamp=stamp
    ) as url:
        assert await status_for_release_3(url) == status
        assert await served(url, "c original") == []


async def test_a_refusal_does_not_answer_for_another_node(tmp_path):
    async with node(tmp_path, FIRST) as url, Peers(SECURITY) as peers:
        peers.caller = lambda: "c original"
        with pytest.raises(Unreachable):
            await peers.call(url + "ext", REMOVE, Remove([], 0))


async def test_what_a_disk_was_told_in_another_cluster_does_not_count(tmp_path):
    async with node(tmp_path, FIRST, security=Security("another"), coordinators=["http://b:1"]):
        pass
    async with node(tmp_path) as url:
        assert await served(url, "c original") == ["c original"]


async def test_records_outlast_a_new_secret_and_new_coordinators_in_turn(tmp_path):
    moved = ["http://b:1"]
    async with node(tmp_path, FIRST, security=Security("leaked")):
        pass
    for told, where in ([], {}), ([FIRST], {}), ([], {"coordinators": moved}):
        async with node(tmp_path, *told, **where) as url:
            assert await served(url, "c original", "c first") == ["c first"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells which of the two is wanted")
async def test_only_one_of_two_restores_that_shared_no_disk_is_served(tmp_path):
    async with node(tmp_path, FIRST, Succession("c", "unaware")) as url:
        assert len(await served(url, "c first", "c unaware")) == 1


async def test_damaged_records_are_told_again(tmp_path):
    (tmp_path / "successions.json").write_bytes(b"\xff[{")
    for some in ([FIRST], []):
        async with node(tmp_path, *some) as url:
            assert await served(url, "c original", "c first") == ["c first"]
