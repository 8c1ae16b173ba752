"""Clearing the nodes' memory for a purge: fetched rows, and the outputs of jobs whose end a node has missed.

A node need be cleared only once after the old files have left the disks, since it cannot get them again.
"""

import asyncio
import contextlib
from collections.abc import Container, Sequence
from typing import NamedTuple

from medoid.catalog import coordinators
from medoid.catalog.jobs import JobCatalog
from medoid.coordinator.compute_nodes import ComputeNodes
from medoid.coordinator.context import Context
from medoid.errors import Error
from medoid.net.loops import all_of
from medoid.protocol.coordinators import DRIVEN
from medoid.protocol.memos import FORGET_MEMOS, Forget
from medoid.protocol.nodes import NodeInfo
from medoid.protocol.outputs import RELEASE_JOBS

_AT_ONCE = 64
_PATIENCE = 10.0


class Stay(NamedTuple):
    name: str
    joined: int = 0
    """The revision, if it is compute-only. One that was forgotten drops everything before it joins again."""


class Memories:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._compute = ComputeNodes(context)
        self._is_clear: dict[Stay, bool] = {}

    def begin_round(self) -> None:
        """The purges of one round share the nodes' answers."""
        self._is_clear = {}

    async def clear(self, files: Container[str], among: set[Stay] | None) -> set[Stay]:
        """Have these members, or all, keep only `files` and running jobs. Returns those that may not have."""
        await (members := self._context.members).refresh()
        nodes = {Stay(name): node for name, node in members.nodes.items() if node.release >= 7}
        for stored in members.compute_records:
            if stored.key in members.compute:
                nodes[Stay(stored.key, stored.created)] = members.compute[stored.key]
        wanted = set(nodes) if among is None else among & nodes.keys()
        new = sorted(wanted - self._is_clear.keys())
        caching = set(await self._compute.evict_all_but(files, [nodes[each] for each in new if each.joined]))
        released = await self._release_ended_jobs([nodes[each] for each in new if each.name not in caching])
        for each in new:
            self._is_clear[each] = each.name not in caching if each.joined else each.name in released
        return {each for each in wanted if not self._is_clear[each]}

    async def forget_memos(self, nodes: Sequence[NodeInfo], order: Forget) -> set[str]:
        """Returns the nodes that have none of those left, and will take no more."""
        turns = asyncio.Semaphore(_AT_ONCE)

        async def forget(node: NodeInfo) -> str:
            async with turns:
                with contextlib.suppress(Error):
                    if node.release >= 7:
                        await self._context.peers.call(node.url, FORGET_MEMOS, order, timeout=_PATIENCE)
                    return node.name
            return ""

        return set(await all_of(map(forget, nodes))) - {""}

    async def _release_ended_jobs(self, nodes: Sequence[NodeInfo]) -> set[str]:
        """Returns the nodes that have done so."""
        peers, turns = self._context.peers, asyncio.Semaphore(_AT_ONCE)

        async def release(node: NodeInfo, jobs: list[str]) -> list[str] | None:
            async with turns:
                with contextlib.suppress(Error):
                    if node.url and peers.is_up(node.url):
                        return await peers.call(node.url, RELEASE_JOBS, jobs, timeout=_PATIENCE)
            return None

        kept = await all_of(release(node, []) for node in nodes)
        running = await self._running() if any(kept) else set()  # afterwards, so no new job is missed

        async def finish(node: NodeInfo, jobs: list[str] | None) -> str:
            if ended := [job for job in jobs or () if job not in running]:
                jobs = await release(node, ended)
            return "" if jobs is None else node.name

        return set(await all_of(map(finish, nodes, kept)))

    async def _running(self) -> set[str]:
        """A query has no record. If its coordinator is silent, it only has to make its outputs again."""
        store, peers = self._context.etcd, self._context.peers

        async def driven(url: str) -> list[str]:
            with contextlib.suppress(Error):
                if peers.is_up(url):
                    return await peers.call(url, DRIVEN, None, timeout=_PATIENCE)
            return []

        urls = [each.url for each in await coordinators.list_all(store)]
        return set(await JobCatalog(store).running()).union(*await all_of(map(driven, urls)))
