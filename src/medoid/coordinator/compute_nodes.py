"""Compute-only nodes join, and are forgotten once they fall silent.

They have a table of their own, so nothing that counts copies, votes or releases ever meets one.
"""

import asyncio
import contextlib
import logging
import operator
import time
from collections.abc import Container, Iterable, Sequence
from itertools import compress

from medoid.catalog import etcd
from medoid.coordinator.context import Context
from medoid.coordinator.members import COMPUTE_CHANGED, COMPUTE_NODES, NODES
from medoid.errors import Conflict, Error
from medoid.net.loops import all_of
from medoid.protocol.compute import EVICT, FORGOTTEN_AFTER, ComputeInfo
from medoid.protocol.crews import roll_call
from medoid.protocol.nodes import WHO, NodeInfo

log = logging.getLogger(__name__)

_AT_ONCE = 64
_PATIENCE = 10.0


class ComputeNodes:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._members = context.members
        self._joins = asyncio.Semaphore(_AT_ONCE)
        self._silent_since: dict[ComputeInfo, float] = {}

    async def join(self, node: ComputeInfo, _: object = None) -> None:
        """A late join may put a dead process in a live one's place. That one then joins again."""
        async with self._joins:
            known = await COMPUTE_NODES.get(self._context.etcd, node.name)
            if node.release < self._members.least_release:
                raise _refusal(node, "it runs an earlier release than the cluster's files need. Upgrade it.")
            if known and known.record.process != node.process and await self._runs(known.record):
                raise _refusal(node, f"the node at {known.record.origin} has that name. Give it a --name.")
            writes = [COMPUTE_NODES.put(node.name, node), etcd.put(COMPUTE_CHANGED, b"")]
            if not (await self._context.etcd.txn([NODES.absent(node.name)], writes)).succeeded:
                raise _refusal(node, "a node that stores files has that name. Give it a --name.")

    async def is_member(self, node: ComputeInfo, _: object = None) -> bool:
        if self._members.compute.get(node.name) != node:  # every node asks, so only a no is worth a read
            await self._members.refresh()
        return self._members.compute.get(node.name) == node

    async def forget_silent(self, is_steward: bool) -> None:
        if not is_steward:
            return self._silent_since.clear()
        asked = time.monotonic()
        heard = await roll_call(self._context.peers, list(self._members.compute.values()))
        silent = [
            each.record
            for each in self._members.compute_records
            if each.record.url not in heard or each.key not in self._members.compute
        ]
        now = time.monotonic()
        self._silent_since = {node: self._silent_since.get(node, asked) for node in silent}
        gone = [node for node, since in self._silent_since.items() if now - since >= FORGOTTEN_AFTER]
        await self.forget(gone)

    async def forget(self, nodes: Iterable[ComputeInfo]) -> None:
        """Unless they have joined again since."""
        meant, changed = set(nodes), etcd.put(COMPUTE_CHANGED, b"")
        leaving = [each for each in self._members.compute_records if each.record in meant]
        for each in leaving:
            await self._context.etcd.txn(
                [COMPUTE_NODES.unchanged(each)], [COMPUTE_NODES.delete(each.key), changed]
            )
            log.info("the compute-only node %s is forgotten", each.key)
        if leaving:
            await self._members.refresh()

    async def evict_all_but(self, files: Container[str], nodes: Sequence[NodeInfo]) -> list[str]:
        """Have the nodes drop the rows of all other files. Returns those that may still have some."""
        peers, turns = self._context.peers, asyncio.Semaphore(_AT_ONCE)

        async def has_evicted(node: NodeInfo) -> bool:
            async with turns:
                with contextlib.suppress(Error):
                    if node.url and peers.is_up(node.url):
                        kept = await peers.call(node.url, EVICT, [], timeout=_PATIENCE)
                        if others := [name for name in kept if name not in files]:
                            await peers.call(node.url, EVICT, others, timeout=_PATIENCE)
                        return True
            return False

        silent = [*compress(nodes, map(operator.not_, await all_of(map(has_evicted, nodes))))]
        if len(silent) <= _AT_ONCE:  # a cache ends with its process
            have_left = await all_of(peers.has_left(node.url) for node in silent)
            silent = [*compress(silent, map(operator.not_, have_left))]
        return [node.name for node in silent]

    async def _runs(self, node: ComputeInfo) -> bool:
        with contextlib.suppress(Error):
            return await self._context.peers.call(node.url, WHO, None) == node.process
        return False


def _refusal(node: ComputeInfo, reason: str) -> Conflict:
    return Conflict(f"{node.name} at {node.origin} is not let in, since {reason}")
