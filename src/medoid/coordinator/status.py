"""Find out what is up and what is wrong."""

import asyncio
import contextlib
import statistics
import time
from collections.abc import Sequence
from functools import cache
from typing import Any

from msgspec.structs import replace

from medoid.api.operations import Gauge, Health, Process, Status, some_of
from medoid.catalog import coordinators, departures
from medoid.catalog.member import roster
from medoid.catalog.member.config import MEMBERS, client_url, name_of
from medoid.coordinator.context import Context
from medoid.coordinator.looks import Check, Looks
from medoid.coordinator.safety import margins
from medoid.errors import Error
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.net.addresses import Address
from medoid.net.loops import SingleFlight, all_of
from medoid.protocol.coordinators import is_running
from medoid.protocol.copies import COPIES
from medoid.protocol.crews import roll_call
from medoid.protocol.nodes import NodeInfo

_SLOW = 0.4  # seconds beyond the median ping
_ETCD_PATIENCE = 1.5
CATALOG_PATIENCE = 4.0
_CHECK_PATIENCE = 8.0
NO_CATALOG = "the catalog does not answer: two etcd members must be up and trusted"
_FULL = "the catalog is full, and takes no writes. If that lasts, restart each member with a larger --quota"
_DISPUTED_FOR = 10.0  # as long as keepers rest between audits


class Prober:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._probes = SingleFlight[Status]()
        self._coordinators: list[coordinators.CoordinatorInfo] = []
        self._removed: list[Process] = []
        self._looks = cache(Looks)

    async def await_health(self, checks: Sequence[Check], nodes: int, seconds: float, safe: bool) -> Status:
        """The cluster cannot know how many nodes are yet to join, so the caller says."""
        deadline = time.monotonic() + seconds
        while True:
            began, found = time.monotonic(), await self.probe(checks)
            if (joined := sum(map(_has_joined, found.processes))) < nodes:
                problems = [*found.problems, f"{joined:,} of {nodes:,} nodes have joined"]
                found = replace(found, healthy=False, safe=False, problems=problems)
            if found.is_well(safe) or (now := time.monotonic()) >= deadline:
                return found
            await asyncio.sleep(min(0.25 + now - began, deadline - now))

    async def probe(self, checks: Sequence[Check], ask_nodes: bool = True) -> Status:
        """Callers at the same moment share one probe. Unasked nodes are as the steward found them."""
        return await self._probes.run((*checks, ask_nodes), lambda: self._ask_all(checks, ask_nodes))

    async def _ask_all(self, checks: Sequence[Check], ask_nodes: bool) -> Status:
        """Without a catalog, it still reports on the processes that this coordinator knew of."""
        (members, etcd_health), (others, catalog_health) = await asyncio.gather(
            self._etcd(), self._processes(ask_nodes)
        )
        parts, processes = [etcd_health, catalog_health], [*members, *others]
        needed = [each for each in processes if not each.compute_only]
        if not catalog_health.problems:
            basis = self._context.members.nodes, [each for each in others if not each.compute_only]
            parts += await all_of(self._looks(check).take(basis, _CHECK_PATIENCE) for check in checks)
        problems = [line for part in parts for line in part.problems]
        machines = {each.machine for each in needed if each.role == "node"}
        if len(machines) < COPIES and not catalog_health.problems:
            problems.append(f"nodes have joined from {len(machines)} machines, and copies need {COPIES}")
        outages = margins(needed)
        passing = {line for part in (*parts, outages) for line in part.passing}
        return Status(
            healthy=all(process.up for process in needed) and not problems,
            safe=not (problems or outages.problems),
            needs_person=[line for line in outages.problems + problems if line not in passing],
            problems=problems + outages.passing,
            notes=[line for part in parts for line in part.notes],
            gauges=[gauge for part in parts for gauge in part.gauges],
            processes=processes,
            losses=[loss for part in parts for loss in part.losses],
            removed=self._removed,
        )

    async def _processes(self, ask_nodes: bool) -> tuple[list[Process], Health]:
        context, health = self._context, Health()
        try:
            async with asyncio.timeout(CATALOG_PATIENCE):
                _, self._coordinators, departed = await asyncio.gather(
                    context.members.refresh(),
                    coordinators.list_all(context.etcd),
                    departures.latest_first(context.etcd),
                )
            heirs = departures.Heirs(context.members.nodes.values())
            away = {
                heirs.name_for(it.record.node): it.record.node
                for it in departed
                if not heirs.of(it.record.node)
            }
            self._removed = [
                Process(name=name, role="node", machine=node.machine, url=node.origin, up=False)
                for name, node in away.items()
            ]
        except (Error, TimeoutError):
            health.problems.append(NO_CATALOG)
        nodes, peers = list(context.members.workers.values()), context.peers
        compute = context.members.compute
        coordinating, heard = await asyncio.gather(
            all_of(map(self._coordinator, self._coordinators)), self._heard(nodes, ask_nodes)
        )
        processes = coordinating + [
            Process(
                name=node.name,
                role="node",
                machine=node.machine,
                url=node.origin,
                up=node.url in heard,
                draining=node.draining,
                compute_only=node.name in compute,
            )
            for node in nodes
        ]
        delays = {node.name: delay for node in nodes if (delay := heard.get(node.url))}
        limit = statistics.median(delays.values() or [0]) + _SLOW
        late = sorted((name for name in delays if delays[name] > limit), key=lambda name: -delays[name])
        slow = [f"{name} ({delays[name]:.1f} s)" for name in late]
        slow += [n.name for n in nodes if n.url in heard and peers.is_ailing(n.url) and n.name not in late]
        other = [node.name for node in nodes if node.algorithm != ALGORITHM_VERSION]
        if other and len(other) == len(nodes):
            health.problems.append(
                f"no node runs the algorithm of {context.config.name}, so its jobs cannot run: upgrade nodes"
            )
        named = [each for each in processes if each.role == "coordinator"]
        silent = [each.name for each in named if not each.up]
        remarks = {
            "if gone for good, forget with `medoid nodes remove NAME`": silent,
            "the only coordinator that is running": [each.name for each in named if len(named) == 1],
            "slow to answer": slow,
            "removed as dead or replaced, so no purge reaches their disks. Start them again, or wipe them "
            "and run `medoid nodes remove NAME`": [each.name for each in self._removed],
            f"running another algorithm than version {ALGORITHM_VERSION}, so left out of jobs": other,
        }
        health.notes += [f"{remark}: {some_of(names)}" for remark, names in remarks.items() if names]
        health.gauges.append(Gauge("slow_processes", len(slow)))
        return processes, health

    async def _coordinator(self, known: coordinators.CoordinatorInfo) -> Process:
        up = await is_running(self._context.peers, known.name, known.url)
        return Process(name=known.name, role="coordinator", machine=known.machine, url=known.url, up=up)

    async def _heard(self, nodes: list[NodeInfo], ask: bool) -> dict[str, float | None]:
        members, peers = self._context.members, self._context.peers
        if ask:
            heard = await roll_call(peers, nodes)
            members.answering = {name for name, node in members.nodes.items() if node.url in heard}
            return heard
        away = {*members.absences.record.since}
        away.update(name for name, node in members.compute.items() if not peers.is_up(node.url))
        return {node.url: None for node in nodes if node.url and node.name not in away}

    async def _etcd(self) -> tuple[list[Process], Health]:
        store, members, health = self._context.etcd, [], Health()
        try:
            async with asyncio.timeout(CATALOG_PATIENCE):
                _, spares = await asyncio.gather(roster.follow(store), roster.SPARES.scan(store))
                offered = [stored.record for stored in spares]
        except (Error, TimeoutError):
            offered = []
        urls = store.urls
        for url, reply in zip(urls, await asyncio.gather(*map(self._ask_member, urls)), strict=True):
            address = Address.parse(url)
            name = name_of(address)
            up = bool(reply.get("leader")) and not (reply.get("isLearner") or reply.get("isEcho"))
            members.append(Process(name=name, role="etcd", machine=address.host, url=url, up=up))
            errors = (_FULL if "NOSPACE" in error else error.strip() for error in reply.get("errors", ()))
            health.problems += [f"{name} reports: {error}" for error in dict.fromkeys(errors)]
            if reply.get("isLearner"):
                health.notes.append(f"{name} is catching up, and does not vote yet")
            elif reply.get("isEcho"):
                health.notes.append(
                    f"{name} has copied the leader's database, and is not trusted until it has been compared "
                    "with both other members: if one of them is down, start it"
                )
            if "dbSize" in reply:
                health.gauges.append(Gauge("catalog_bytes", int(reply["dbSize"]), {"member": name}))
        pair, when = store.disputed
        if time.monotonic() - when < _DISPUTED_FOR:
            health.problems.append(f"etcd's members {pair} disagree, until the damaged one has been replaced")
        waiting = [_spare(address) for address in offered if client_url(address) not in urls]
        if not waiting and len(store.configured) > MEMBERS:
            health.notes.append("no spare stands by to take the seat of an etcd member")
        if unknown := [each.name for each in (*members, *waiting) if each.url not in store.configured]:
            health.notes.append(f"not in --etcd of {self._context.config.name}: {some_of(unknown)}")
        health.gauges.append(Gauge("etcd_spares", len(waiting)))
        return [*members, *waiting], health

    async def _ask_member(self, url: str) -> dict[str, Any]:
        store = self._context.etcd
        try:
            reply = await store.call_member(url, "maintenance/status", {}, _ETCD_PATIENCE)
        except Error:
            return {}
        with contextlib.suppress(Error, TimeoutError):
            if await asyncio.wait_for(store.is_echo(url), _ETCD_PATIENCE):
                reply["isEcho"] = True  # like a learner, it cannot stand in for another member
        return reply


def _has_joined(process: Process) -> bool:
    return process.role == "node" and (process.up or not process.compute_only)


def _spare(address: Address) -> Process:
    """It is up, for its offer ends with its lease."""
    url = client_url(address)
    return Process(name=name_of(address), role="etcd", machine=address.host, url=url, up=True, spare=True)
