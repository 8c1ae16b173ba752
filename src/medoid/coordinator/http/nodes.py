"""The routes that take nodes out of service. A node is added just by starting it."""

import asyncio
import contextlib
from collections import defaultdict
from functools import partial

from medoid.api.operations import NodeNames, NodeState, Removal
from medoid.catalog import coordinators, etcd
from medoid.catalog.departures import DEPARTED, Heirs
from medoid.coordinator import members
from medoid.coordinator.compute_nodes import ComputeNodes
from medoid.coordinator.context import Context
from medoid.coordinator.data.fencing.generations import unseat
from medoid.coordinator.data.fencing.roll import Rolls
from medoid.coordinator.http.routes import Call, Route
from medoid.coordinator.looks import Check
from medoid.errors import Conflict, Error, NotFound, Unavailable
from medoid.protocol.coordinators import is_running
from medoid.protocol.crews import roll_call
from medoid.protocol.nodes import NodeInfo

_LOOK_FOR = 8.0  # seconds; otherwise the steward's next round finds it


def _carry_through(call: Call) -> None:
    """Once part of it has taken effect, a node that starts meanwhile must not make it "not carried out"."""
    if call.fence:
        call.fence.meant.clear()


class NodeRoutes:
    def __init__(self, context: Context, rolls: Rolls, data_health: Check) -> None:
        self._rolls = rolls
        self._context = context
        self._members = context.members
        self._data_health = data_health

    def routes(self) -> list[Route]:
        return [
            Route("GET", "/v1/nodes", self._list, "admin", reply=list[NodeState]),
            Route("POST", "/v1/nodes/drain", self._drain, "admin", body=NodeNames, reply=list[str]),
            Route("POST", "/v1/nodes/undrain", self._undrain, "admin", body=NodeNames, reply=list[str]),
            Route("POST", "/v1/nodes/remove", self._remove, "admin", body=Removal, reply=list[str]),
        ]

    async def _list(self, _: Call | None = None) -> list[NodeState]:
        """List the nodes, and how much each draining one has yet to hand over."""
        await self._members.refresh()
        nodes, compute = list(self._members.workers.values()), self._members.compute
        heard = await roll_call(self._context.peers, nodes)
        gauges = (await self._data_health()).gauges if any(node.draining for node in nodes) else []
        left = {
            gauge.labels["node"]: gauge.value for gauge in gauges if gauge.name == "copies_on_draining_node"
        }
        return [
            NodeState(
                name=node.name,
                machine=node.machine,
                rack=node.rack,
                url=node.origin,
                up=node.url in heard,
                draining=node.draining,
                copies_to_move=int(left.get(node.name, node.draining)),
                drained=left.get(node.name) == 0,
                compute_only=node.name in compute,
            )
            for node in nodes
        ]

    async def _drain(self, call: Call) -> list[str]:
        """Start moving all copies off these nodes or machines. Returns the nodes' names."""
        return await self._set_draining(call, True)

    async def _undrain(self, call: Call) -> list[str]:
        """Let draining nodes or machines take copies again. Returns the nodes' names."""
        return await self._set_draining(call, False)

    async def _set_draining(self, call: Call, draining: bool) -> list[str]:
        call.means(members.RECORDS)
        names = list(await self._named(call.body.names))
        await self._members.set_draining(
            names, draining, partial(_carry_through, call), call.concluding(names)
        )
        return names

    async def _remove(self, call: Call) -> list[str]:
        """Forget nodes that are drained or dead, and dead coordinators. Returns their names."""
        call.means(members.RECORDS)
        names, as_of = set(call.body.names), (await self._context.etcd.txn((), ())).revision
        nodes = [node for node in await self._list() if names & {node.name, node.machine}]
        # They hold nothing, so they need no drain. One that still runs joins again.
        compute = [node for node in self._members.compute.values() if names & {node.name, node.machine}]
        nodes = [node for node in nodes if not node.compute_only]
        for node in nodes:
            if node.up and (node.copies_to_move or not node.draining):
                raise Conflict(f"{node.name} is up and not yet drained: run `medoid nodes drain` first")
        dead = []
        for known in await coordinators.list_all(self._context.etcd):
            is_meant = names & {known.name, known.machine}
            if is_meant and not await is_running(self._context.peers, known.name, known.url):
                dead.append(known.name)
            elif known.name in names:
                raise Conflict(f"{known.name} is up: stop it first")
        # With fewer machines fewer must vouch, so a lost catalog would otherwise take writes again.
        if call.body.not_restored:
            await unseat(self._context, {node.name for node in nodes})
        elif nodes:
            await call.confirm()
        heirs, cleared, forgetting = Heirs(self._members.nodes.values()), {}, defaultdict(list)
        for each in await DEPARTED.scan(self._context.etcd):
            name, deleting = heirs.name_for(old := each.record.node), DEPARTED.delete(each.key)
            if heir := heirs.of(old):  # the record would let it join again
                forgetting[heir.name].append(deleting)
            elif name in names or (name == old.name and old.machine in names):
                cleared[each.key] = name, etcd.only_if([DEPARTED.unchanged(each)], [deleting])
        gone = [node.name for node in nodes] + [node.name for node in compute]
        gone += [*dict.fromkeys(name for name, _ in cleared.values()), *dead]
        for node in nodes:
            also = [*forgetting[node.name], *call.concluding(gone) * (node is nodes[-1])]
            if not await self._members.remove(node.name, as_of, also):
                raise Conflict(f"{node.name} has just been started or undrained, and is not yet drained")
            _carry_through(call)
        if nodes:  # if they had a file's last copies, its collection takes no writes from now on
            with contextlib.suppress(Unavailable, TimeoutError):
                await asyncio.wait_for(asyncio.ensure_future(self._data_health()), _LOOK_FOR)
        await ComputeNodes(self._context).forget(compute)
        if cleared:
            await self._context.etcd.in_batches(
                [*(op for _, op in cleared.values()), etcd.put(members.CHANGED, b"")]
            )
        with contextlib.suppress(
            Error, TimeoutError
        ):  # or a restore would let them in. The steward tries too
            await asyncio.wait_for(asyncio.ensure_future(self._rolls.publish_changes()), _LOOK_FOR)
        for name in dead:
            await coordinators.forget(self._context.etcd, name)
        return gone

    async def _named(self, names: list[str]) -> dict[str, NodeInfo]:
        await self._members.refresh()
        nodes, wanted = self._members.nodes.values(), set(names)
        if unknown := wanted - {node.name for node in nodes} - {node.machine for node in nodes}:
            if any(min(unknown) in (node.name, node.machine) for node in self._members.compute.values()):
                raise Conflict(f"{min(unknown)} is compute-only, so it has no copies to move: just stop it")
            raise NotFound(f"there is no node or machine {min(unknown)[:200]!r}")
        return {node.name: node for node in nodes if wanted & {node.name, node.machine}}
