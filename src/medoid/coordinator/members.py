"""The cluster's nodes, as this coordinator last read them."""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Collection

import msgspec

from medoid.catalog import etcd, records
from medoid.catalog.etcd import Etcd
from medoid.errors import Conflict, NotFound
from medoid.net.peers import Peers
from medoid.net.server import PING
from medoid.protocol.copies import COPIES
from medoid.protocol.nodes import Join, NodeInfo

KEEP_CONNECTIONS = 600.0
_NODES = "nodes/"
_CHANGED = "nodes-changed"  # written with every change, so that a refresh is one small read
_REMOVED = "nodes-removed"  # written with every removal, which leaves no other trace
RECORDS = "nodes"
"""How all three kinds of key start."""


class Members:
    def __init__(self, store: Etcd, peers: Peers) -> None:
        self._etcd = store
        self._peers = peers
        self._revision = 0
        self._warmed: dict[str, float] = {}
        self.nodes: dict[str, NodeInfo] = {}

    def is_up(self, name: str) -> bool:
        return name in self.nodes and self._peers.is_up(self.nodes[name].url)

    async def refresh(self) -> None:
        changed = await self._etcd.get(_CHANGED)
        if changed and changed.revision > self._revision:
            nodes = [records.decode(entry.value, NodeInfo) for entry in await self._etcd.scan(_NODES)]
            if changed.revision > self._revision:
                self.nodes, self._revision = {node.name: node for node in nodes}, changed.revision
                machines = defaultdict[str, list[str]](list)
                for node in nodes:
                    machines[node.machine].append(node.url)
                self._peers.kin = {node.url: machines[node.machine] for node in nodes}

    async def keep_warm(self) -> None:
        """Hold two connections to each node, for a call and its ping: a thousand handshakes take seconds."""
        for node in list(self.nodes.values()):
            if time.monotonic() - self._warmed.get(node.url, -math.inf) > KEEP_CONNECTIONS / 2:
                self._warmed[node.url] = time.monotonic()
                pings = [self._peers.call(node.url, PING, None) for _ in range(2)]
                await asyncio.gather(*pings, return_exceptions=True)

    async def join(self, join: Join, _: memoryview) -> int | None:
        """Record a node that has started. It stays draining if it was.

        A join that is older than the node's record, or than a removal, may be from a process that is gone.
        """
        node = msgspec.convert(msgspec.structs.asdict(join), NodeInfo)
        known, revision = await self._read(node.name)
        if known and known.machine != node.machine:
            raise Conflict(
                f"{node.name} belongs to machine {known.machine}, not {node.machine}: use a new name"
            )
        if revision > join.as_of:
            return self._etcd.revision
        node, key = msgspec.structs.replace(node, draining=bool(known and known.draining)), _NODES + node.name
        # Written even if it is the same, so that the join of an earlier process cannot follow it.
        writes = [etcd.put(key, records.encode(node)), *[etcd.put(_CHANGED, b"")] * (node != known)]
        when = [etcd.at_revision(key, revision), etcd.none_written_after(_REMOVED, join.as_of)]
        return None if (await self._etcd.txn(when, writes)).succeeded else self._etcd.revision

    async def set_draining(self, names: Collection[str], draining: bool) -> None:
        """A drain is refused if too few machines would stay, counting any drain that comes first."""
        left = list(names)
        while left:
            await self.refresh()
            if unknown := set(left) - self.nodes.keys():
                raise NotFound(f"there is no node {min(unknown)!r}")
            staying = {
                node.machine for node in self.nodes.values() if not (node.draining or node.name in names)
            }
            if draining and len(staying) < COPIES:
                raise Conflict(
                    f"that would leave fewer than {COPIES} machines to hold copies: add nodes first"
                )
            some = [
                msgspec.structs.replace(self.nodes[name], draining=draining) for name in left[: etcd.MAX_OPS]
            ]
            writes = [etcd.put(_NODES + node.name, records.encode(node)) for node in some]
            as_read = etcd.at_revision(_CHANGED, self._revision)
            if (await self._etcd.txn([as_read], [*writes, etcd.put(_CHANGED, b"")])).succeeded:
                del left[: len(some)]
        await self.refresh()

    async def remove(self, name: str, as_of: int) -> bool:
        """False if it has started again, or been drained or undrained, since that revision."""
        key = _NODES + name
        writes = [etcd.delete(key), etcd.put(_REMOVED, b""), etcd.put(_CHANGED, b"")]
        outcome = await self._etcd.txn([etcd.none_written_after(key, as_of, prefix=False)], writes)
        await self.refresh()
        return outcome.succeeded

    async def _read(self, name: str) -> tuple[NodeInfo | None, int]:
        entry = await self._etcd.get(_NODES + name)
        return (records.decode(entry.value, NodeInfo), entry.revision) if entry else (None, 0)
