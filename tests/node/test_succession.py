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
from medoid.protocol.succession import SUCCESSIONS, Succession

SECURITY = Security("secret")
FIRST, SECOND = Succession("c", "first"), Succession("c", "second", frozenset({"first"}))


@contextlib.asynccontextmanager
async def node(folder, *told, security=SECURITY):
    async def remove(*_):
        return None

    app = make_app(security, "n")
    Successions("n", folder, security).guard(app)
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


@pytest.mark.parametrize("is_upgraded, status", [(False, 200), (True, 503)])
async def test_calls_of_release_3_are_refused_once_the_heir_has_none(tmp_path, is_upgraded, status):
    told, body = Succession("c", "first", is_upgraded=is_upgraded), Body(Remove([], 0), ()).joined()
    async with node(tmp_path, told) as url, aiohttp.ClientSession() as session:
        reply = await session.post(url + REMOVE.path, data=body, headers={"Authorization": SECURITY.header})
        assert reply.status == status


async def test_a_refusal_does_not_answer_for_another_node(tmp_path):
    async with node(tmp_path, FIRST) as url, Peers(SECURITY) as peers:
        peers.caller = lambda: "c original"
        with pytest.raises(Unreachable):
            await peers.call(url + "ext", REMOVE, Remove([], 0))


async def test_what_a_disk_was_told_in_another_cluster_does_not_count(tmp_path):
    async with node(tmp_path, FIRST, security=Security("another")):
        pass
    async with node(tmp_path) as url:
        assert await served(url, "c original") == ["c original"]


async def test_damaged_records_are_told_again(tmp_path):
    (tmp_path / "successions.json").write_bytes(b"\xff[{")
    for some in ([FIRST], []):
        async with node(tmp_path, *some) as url:
            assert await served(url, "c original", "c first") == ["c first"]
