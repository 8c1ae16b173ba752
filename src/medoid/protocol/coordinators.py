"""Telling a coordinator from another that has since got its address."""

import contextlib

from medoid.errors import Error
from medoid.net.peers import Peers
from medoid.net.wire import Rpc

NAME = Rpc("coordinator-name", type(None), str)


async def is_running(peers: Peers, name: str, url: str) -> bool:
    if not await peers.probe(url):
        return False
    with contextlib.suppress(Error):  # in doubt, it is
        return await peers.call(url, NAME, None, timeout=2) == name
    return True
