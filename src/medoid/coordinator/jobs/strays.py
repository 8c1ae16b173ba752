"""Compute-only nodes that answer this coordinator, but are cut off from the nodes that store files.

Every task that went to one would fail slowly, so jobs pass it over for as long as that lasts.
"""

import asyncio
import contextlib
from collections.abc import Sequence

from medoid.coordinator.context import Context
from medoid.errors import Error
from medoid.net.loops import in_background
from medoid.protocol.compute import ComputeInfo
from medoid.protocol.crews import ASK_CREW
from medoid.protocol.nodes import NodeInfo

_LOOK_EVERY = 5.0  # seconds
_MOST_ASKED = 3


class Strays:
    def __init__(self, context: Context) -> None:
        self._members = context.members
        self._peers = context.peers
        self._doubted: set[int] = set()
        self.crews: set[int] = set()

    def doubt(self, reader: NodeInfo, holders: Sequence[NodeInfo]) -> None:
        """A task on the reader has failed or was late, and needed something from those holders."""
        stores = [each for each in holders if not isinstance(each, ComputeInfo)]
        if isinstance(reader, ComputeInfo):
            self._examine(reader, reader, stores[:_MOST_ASKED])
        else:
            for holder in (each for each in holders if isinstance(each, ComputeInfo)):
                self._examine(holder, reader, [holder])

    def _examine(self, suspect: NodeInfo, caller: NodeInfo, called: list[NodeInfo]) -> None:
        async def examine() -> None:
            try:
                while await self._is_cut_off(caller, called):
                    self.crews.add(suspect.crew)
                    await asyncio.sleep(_LOOK_EVERY)
            finally:
                self.crews.discard(suspect.crew)
                self._doubted.remove(suspect.crew)

        if called and suspect.crew not in self._doubted:
            self._doubted.add(suspect.crew)
            in_background(examine())

    async def _is_cut_off(self, caller: NodeInfo, called: list[NodeInfo]) -> bool:
        """Whether it reaches none of those that this coordinator reaches."""
        workers = self._members.workers
        urls = [
            each.url for each in called if workers.get(each.name) == each and self._peers.answers(each.url)
        ]
        with contextlib.suppress(Error):
            if urls and workers.get(caller.name) == caller:
                is_silent = not await self._peers.call(caller.url, ASK_CREW, dict.fromkeys(urls))
                return is_silent and await self._peers.probe(urls[0])
        return False
