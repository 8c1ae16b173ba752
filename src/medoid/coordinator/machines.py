"""Each machine's figures, for `top` and the metrics. One node answers for each box and disk."""

import asyncio
import contextlib
import math
import time
from collections import Counter, defaultdict
from typing import NamedTuple

from medoid.api.top import Disk, Machine
from medoid.coordinator.members import Members
from medoid.errors import Error
from medoid.net.loops import SingleFlight, all_of
from medoid.net.peers import Peers, Unreachable
from medoid.protocol.nodes import NodeInfo
from medoid.protocol.vitals import VITALS, Vitals

_AT_ONCE = 128
_TRIED = 2  # nodes of one disk
_PATIENCE = 2.0
_KEPT = 0.01  # seconds for each call that it took, so any number of watchers costs a few hundredths of a core
_OF_THE_HOST = "cpus", "busy_cpus", "cpu_seconds", "memory", "memory_available"


class Reading(NamedTuple):
    machines: list[Machine]
    running: Counter[int]
    """By the team's code."""
    waiting: Counter[int]


class Machines:
    def __init__(self, members: Members, peers: Peers) -> None:
        self._members, self._peers = members, peers
        self._asking = SingleFlight[None]()
        self._last, self._fresh_until = Reading([], Counter(), Counter()), -math.inf

    async def read(self) -> Reading:
        if time.monotonic() > self._fresh_until:
            await self._asking.run(None, self._ask_all)
        return self._last

    async def _ask_all(self) -> None:
        by_disk, by_machine = (
            defaultdict[object, list[NodeInfo]](list),
            defaultdict[str, list[NodeInfo]](list),
        )
        for node in sorted(self._members.workers.values(), key=lambda node: node.url):
            by_disk[node.machine, node.box, node.mount].append(node)
            by_machine[node.machine].append(node)
        heard, turns = dict[str, Vitals | None](), asyncio.Semaphore(_AT_ONCE)

        async def ask(nodes: list[NodeInfo]) -> None:
            able = (node for node in nodes if node.url and self._peers.answers(node.url))
            for _, node in zip(range(_TRIED), able, strict=False):
                with contextlib.suppress(Unreachable, TimeoutError):
                    async with turns:
                        heard[node.name] = await self._vitals(node)
                    return

        await all_of(map(ask, by_disk.values()))
        # One box may play several machines.
        boxes = {
            node.box: own for nodes in by_disk.values() for node in nodes if (own := heard.get(node.name))
        }
        running, waiting = Counter[int](), Counter[int]()
        for own in boxes.values():
            running.update(own.running)
            waiting.update(own.waiting)
        machines = [self._machine(name, by_machine[name], heard) for name in sorted(by_machine)]
        self._last = Reading(machines, running, waiting)
        self._fresh_until = time.monotonic() + _KEPT * len(by_disk)

    async def _vitals(self, node: NodeInfo) -> Vitals | None:
        """None from an earlier release."""
        try:
            async with asyncio.timeout(_PATIENCE):  # unlike the call's own, this does not mark it as down
                return await self._peers.call(node.url, VITALS, None)
        except Unreachable:
            raise
        except Error:
            return None

    def _machine(self, name: str, nodes: list[NodeInfo], heard: dict[str, Vitals | None]) -> Machine:
        machine = Machine(
            machine=name,
            up=any(node.name in heard for node in nodes),
            compute_only=all(node.name in self._members.compute for node in nodes),
            cores=sum({node.box: node.cores for node in nodes}.values()),
        )
        told = [(node, own) for node in nodes if (own := heard.get(node.name))]
        # Containers may each have another disk at one path. The fullest comes last, and is kept.
        found = [(node.mount, own.disk) for node, own in told if own.disk]
        disks = dict(sorted(found, key=lambda each: (each[0], -each[1][1] / max(each[1][0], 1))))
        machine.disks = [Disk(mount=mount, size=size, free=free) for mount, (size, free) in disks.items()]
        if boxes := list({node.box: own for node, own in told}.values()):
            for figure in _OF_THE_HOST:
                setattr(machine, figure, getattr(boxes[0], figure))
            machine.running = sum(sum(own.running.values()) for own in boxes)
            machine.waiting = sum(sum(own.waiting.values()) for own in boxes)
        return machine
