"""Asking a coordinator who it is, since another may have got its address, and what it is doing."""

import contextlib

from medoid.errors import Error
from medoid.net.peers import Peers
from medoid.net.wire import Rpc

NAME = Rpc("coordinator-name", type(None), str)
DRIVEN = Rpc("jobs.driven", type(None), list[str])
"""The IDs of the jobs and queries that it has on the nodes."""


async def is_running(peers: Peers, name: str, url: str) -> bool:
    if not await peers.probe(url):
        return False
    with contextlib.suppress(Error):  # in doubt, it is
        return await peers.call(url, NAME, None, timeout=2) == name
    return True
