"""Having a tablet's next segment made by one of its homes."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar

from medoid.catalog.clock import Clock
from medoid.catalog.data import File
from medoid.catalog.layout import Tablet
from medoid.catalog.segment_names import segment_kind
from medoid.coordinator.data.replicas.files import Replicas
from medoid.errors import Unavailable
from medoid.net.hedging import Hedges
from medoid.net.peers import Peers
from medoid.net.wire import Bytes, Rpc
from medoid.protocol.fetching import deadline, patience
from medoid.protocol.files import Built, Compact, Erase, Patch, Seal, Target, Thin
from medoid.storage.disk import is_for_room

M = TypeVar("M", Seal, Patch, Compact, Thin, Erase)
B = TypeVar("B", bound=Built)

_AT_ONCE_A_NODE = 4
_AT_ONCE = 2048
_HEDGES = 16
_BUILDERS = 4
_MOST_DOUBLINGS = 5


class Builds:
    """The builds of one seal or one round of compaction, in one collection."""

    def __init__(self, peers: Peers, clock: Clock, replicas: Replicas, uid: str, failures: int = 0) -> None:
        """Each of the `failures` of the same work doubles its time, or a slow box would never end it."""
        self._slack = 3 << min(failures, _MOST_DOUBLINGS)
        self._kind = segment_kind(uid)
        self._peers = peers
        self._clock = clock
        self._replicas = replicas
        self._hedges = Hedges(_HEDGES)
        self._gate = asyncio.Lock()
        self._turns = asyncio.Semaphore(_AT_ONCE)
        self._node_turns = defaultdict[tuple[str, ...], asyncio.Semaphore](
            lambda: asyncio.Semaphore(_AT_ONCE_A_NODE)
        )

    async def run(
        self,
        tablet: Tablet,
        rpc: Rpc[M, B],
        order: Callable[[str, list[Target]], M],
        size: int,
        bulk: Sequence[Bytes] = (),
        holders: Sequence[str] = (),
    ) -> tuple[File, B]:
        """Send `order(file name, targets)`, and again to another node if the first fails or is slow.

        It goes to one of the `holders` of its input, if those are given, and else to a home.
        """

        async def attempt(builder: Target, targets: list[Target]) -> tuple[File, B]:
            name = self._clock.new_name(self._kind)
            timeout = self._slack * deadline(size)
            message = order(name, targets)
            try:
                built = await self._peers.call(builder.url, rpc, message, bulk, timeout)
            except Unavailable as error:
                if is_for_room(error):  # or retries would fill the one disk that has some
                    self._replicas.remove_soon({target.name: [name] for target in targets})
                raise
            file = File(name, built.size, built.digest, built.holders)
            return await self._replicas.completed(file, message.stamp, targets), built

        async with self._node_turns[tablet.homes[:1]], self._turns:
            async with self._gate:  # one start for each turn of the event loop, which inserts share
                await asyncio.sleep(0)
            targets = self._replicas.targets(tablet.homes)
            builders = self._replicas.targets(holders) if holders else targets
            attempts = (partial(attempt, builder, targets) for builder in builders[:_BUILDERS])
            return await self._hedges.first_answer(
                attempts, 3 * patience(size), f"{tablet.span.named} cannot be written"
            )
