"""A node that has only its fence, and one call behind it."""

import contextlib

import aiohttp
from aiohttp.test_utils import TestServer

from medoid.errors import Unavailable
from medoid.net.peers import Peers
from medoid.net.security import Security
from medoid.net.server import make_app, serve
from medoid.net.wire import Body
from medoid.node.generations import Fence
from medoid.protocol.files import REMOVE, Remove
from medoid.protocol.generations import GENERATIONS

SECURITY = Security("secret")


@contextlib.asynccontextmanager
async def node(folder, *told, security=SECURITY, coordinators=("http://a:1",)):
    async def remove(*_):
        return None

    app = make_app(security, "n")
    Fence("n", folder, security, coordinators).guard(app)
    serve(app, REMOVE, remove)
    async with TestServer(app) as server, Peers(security) as peers:
        url = str(server.make_url("/n"))
        for each in told:
            await peers.call(url, GENERATIONS, each)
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


async def status_for_release_3(url):
    body, headers = Body(Remove([], 0), ()).joined(), {"Authorization": SECURITY.header}
    async with aiohttp.ClientSession() as session:
        return (await session.post(url + REMOVE.path, data=body, headers=headers)).status
