"""Find out what is up and what is wrong."""

import asyncio
import statistics
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

from msgspec.structs import replace

from medoid.api.operations import Gauge, Health, Process, Status, some_of
from medoid.catalog import coordinators
from medoid.catalog.member import roster
from medoid.catalog.member.config import MEMBERS, client_url, name_of
from medoid.coordinator.context import Context
from medoid.errors import Error
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.net.addresses import Address
from medoid.net.loops import SingleFlight
from medoid.protocol.coordinators import is_running
from medoid.protocol.copies import COPIES

Check = Callable[[], Awaitable[Health]]

_SLOW = 0.4  # seconds beyond the median ping
_ETCD_PATIENCE = 1.5
_CATALOG_PATIENCE = 4.0
_CHECK_PATIENCE = 8.0
_FULL = "the catalog is full, and takes no writes. If that lasts, restart each member with a larger --quota"
_DISPUTED_FOR = 10.0  # as long as keepers rest between audits


class Prober:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._probes = SingleFlight[Status]()
        self._coordinators: list[coordinators.CoordinatorInfo] = []

    async def await_health(self, checks: Sequence[Check], nodes: int, seconds: float) -> Status:
        """The cluster cannot know how many nodes are yet to join, so the caller says."""
        deadline = time.monotonic() + seconds
        while True:
            began, found = time.monotonic(), await self.probe(checks)
            if (joined := sum(each.role == "node" for each in found.processes)) < nodes:
                problems = [*found.problems, f"{joined:,} of {nodes:,} nodes have joined"]
                found = replace(found, healthy=False, problems=problems)
            if found.healthy or (now := time.monotonic()) >= deadline:
                return found
            await asyncio.sleep(min(0.25 + now - began, deadline - now))

    async def probe(self, checks: Sequence[Check]) -> Status:
        """Callers at the same moment share one probe, for it asks every node."""
        return await self._probes.run(tuple(checks), lambda: self._ask_all(checks))

    async def _ask_all(self, checks: Sequence[Check]) -> Status:
        """Without a catalog, it still reports on the processes that this coordinator knew of."""
        (members, etcd_health), (others, catalog_health) = await asyncio.gather(
            self._etcd(), self._processes()
        )
        parts = [etcd_health, catalog_health]
        if not catalog_health.problems:
            parts += await asyncio.gather(*map(_run, checks))
        processes = [*members, *others]
        problems = [line for part in parts for line in part.problems]
        machines = {each.machine for each in others if each.role == "node"}
        if len(machines) < COPIES and not catalog_health.problems:
            problems.append(f"nodes have joined from {len(machines)} machines, and copies need {COPIES}")
        return Status(
            healthy=all(process.up for process in processes) and not problems,
            problems=problems,
            notes=[line for part in parts for line in part.notes],
            gauges=[gauge for part in parts for gauge in part.gauges],
            processes=processes,
            losses=[loss for part in parts for loss in part.losses],
        )

    async def _processes(self) -> tuple[list[Process], Health]:
        context, health = self._context, Health()
        try:
            async with asyncio.timeout(_CATALOG_PATIENCE):
                await context.members.refresh()
                self._coordinators = await coordinators.list_all(context.etcd)
        except (Error, TimeoutError):
            health.problems.append("the catalog does not answer: at least two etcd members must be up")
        processes = [
            Process(name=known.name, role="coordinator", machine=known.machine, url=known.url, up=False)
            for known in self._coordinators
        ] + [
            Process(
                name=node.name,
                role="node",
                machine=node.machine,
                url=node.origin,
                up=False,
                draining=node.draining,
            )
            for node in context.members.nodes.values()
        ]
        urls = [each.url for each in self._coordinators] + [n.url for n in context.members.nodes.values()]
        delays = await asyncio.gather(*map(self._probe, processes, urls))
        usual = statistics.median(delays or [0])
        slow = [
            f"{process.name} ({delay:.1f} s)"
            for delay, process in sorted(zip(delays, processes, strict=True), key=lambda pair: -pair[0])
            if process.up and delay > usual + _SLOW
        ]
        other = [node.name for node in context.members.nodes.values() if node.algorithm != ALGORITHM_VERSION]
        if other and len(other) == len(context.members.nodes):
            health.problems.append(
                f"no node runs the algorithm of {context.config.name}, so its jobs cannot run: upgrade nodes"
            )
        named = [each for each in processes if each.role == "coordinator"]
        silent = [each.name for each in named if not each.up]
        remarks = {
            "if gone for good, forget with `medoid nodes remove NAME`": silent,
            "the only coordinator that is running": [each.name for each in named if len(named) == 1],
            "slow to answer": slow,
            f"running another algorithm than version {ALGORITHM_VERSION}, so left out of jobs": other,
        }
        health.notes += [f"{remark}: {some_of(names)}" for remark, names in remarks.items() if names]
        health.gauges.append(Gauge("slow_processes", len(slow)))
        return processes, health

    async def _probe(self, process: Process, url: str) -> float:
        began = time.monotonic()
        peers = self._context.peers
        is_node = process.role == "node"
        process.up = await (peers.probe(url) if is_node else is_running(peers, process.name, url))
        return time.monotonic() - began

    async def _etcd(self) -> tuple[list[Process], Health]:
        store, members, health = self._context.etcd, [], Health()
        try:
            async with asyncio.timeout(_CATALOG_PATIENCE):
                await roster.follow(store)
                offered = [stored.record for stored in await roster.SPARES.scan(store)]
        except (Error, TimeoutError):
            offered = []
        urls = store.urls
        for url, reply in zip(urls, await asyncio.gather(*map(self._ask_member, urls)), strict=True):
            address = Address.parse(url)
            name = name_of(address)
            up = bool(reply.get("leader")) and not reply.get("isLearner")
            members.append(Process(name=name, role="etcd", machine=address.host, url=url, up=up))
            errors = (_FULL if "NOSPACE" in error else error.strip() for error in reply.get("errors", ()))
            health.problems += [f"{name} reports: {error}" for error in dict.fromkeys(errors)]
            if reply.get("isLearner"):
                health.notes.append(f"{name} is catching up, and does not vote yet")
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
        try:
            return await self._context.etcd.call_member(url, "maintenance/status", {}, _ETCD_PATIENCE)
        except Error:
            return {}


def _spare(address: Address) -> Process:
    """It is up, for its offer ends with its lease."""
    url = client_url(address)
    return Process(name=name_of(address), role="etcd", machine=address.host, url=url, up=True, spare=True)


async def _run(check: Check) -> Health:
    try:
        async with asyncio.timeout(_CHECK_PATIENCE):
            return await check()
    except (Error, TimeoutError) as error:
        return Health(problems=[f"part of the status could not be read: {str(error) or 'timed out'}"])
