"""Ordering repair's copies, so that no node can hold up a wave.

A copy that is late goes on by itself. It counts for nothing until a later wave orders it again, under that
wave's stamp, and then the node has only to verify it.
"""

import asyncio
import time
from functools import partial

from medoid.errors import Unavailable
from medoid.net.loops import for_callers
from medoid.net.peers import Peers
from medoid.protocol.fetching import deadline
from medoid.protocol.files import COPY, Copy
from medoid.protocol.nodes import NodeInfo

_AWAITED = 10.0  # seconds, beyond what the file's size is given


class Copying:
    def __init__(self, peers: Peers, rate: float) -> None:
        self._peers = peers
        self._rate = rate
        self.late: dict[str, set[str]] = {}
        """By node, the files that it is still copying though no wave waits for them."""
        self._slack: dict[str, int] = {}
        """Doubles whenever a node's late copies end well, so that even a very slow disk is heard out."""

    @property
    def under_way(self) -> set[str]:
        """The late files, except on nodes whose last late copy came to nothing."""
        return {file for node, files in self.late.items() if self._slack.get(node) != 1 for file in files}

    async def order(self, node: NodeInfo, order: Copy) -> None:
        """Returns once the node has the copy."""
        file, start = order.file, time.monotonic()
        usual, slack = _AWAITED + file.size / self._rate, self._slack.get(node.name, 1)
        call = for_callers(self._peers.call(node.url, COPY, order, (), 2 * deadline(file.size)))
        await asyncio.wait([call], timeout=usual * slack)
        if not call.done():
            self.late.setdefault(node.name, set()).add(file.name)
            call.add_done_callback(partial(self._ended, node.name, file.name, slack))
            raise Unavailable("it is late, so others are asked meanwhile")
        if time.monotonic() - start < usual:
            self._slack.pop(node.name, None)
        await call

    def _ended(self, node: str, file: str, slack: int, call: asyncio.Task[None]) -> None:
        if left := self.late.pop(node, set()) - {file}:
            self.late[node] = left
        self._slack[node] = 1 if call.cancelled() or call.exception() else 2 * slack
