"""Finding files of which only the names are known, such as a backup's."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Container, Iterable, Sequence
from functools import cached_property

from msgspec.structs import replace

from medoid.catalog.data import File
from medoid.catalog.foreign import writer
from medoid.catalog.layout import Layout
from medoid.coordinator.context import Context
from medoid.coordinator.data.replicas.files import Replicas
from medoid.errors import Error, Unavailable
from medoid.protocol.files import IDENTIFY, INVENTORY
from medoid.protocol.nodes import NodeInfo


class Whereabouts(dict[str, tuple[str, ...]]):
    """For each file's name, the nodes that have just shown it."""

    def __init__(self) -> None:
        self.latest_stamp = 0
        self.answered: list[NodeInfo] = []
        self.damaged: set[str] = set()

    @cached_property
    def by_kind(self) -> dict[str, list[str]]:
        """The names, with those of which only damaged copies were shown."""
        kinds: dict[str, list[str]] = {}
        for name in sorted(self.damaged.union(self)):
            kinds.setdefault(name.partition("-")[2].partition("-")[0], []).append(name)
        return kinds

    def absent(
        self, nodes: Iterable[NodeInfo], writers: Container[str], holders: Container[str] = ()
    ) -> list[NodeInfo]:
        """Those of a catalog's nodes whose disks are out of reach.

        `writers` begin the names of its files, and `holders` are nodes that are known to have had some.
        """
        known, disks = {node.name: node for node in nodes}, {node.name: node.disk for node in self.answered}
        renamed = {disk for name, disk in disks.items() if disk and name not in known}
        used = {node for name, showing in self.items() if writer(name) in writers for node in showing}
        machines = {known[name].machine for name in used & known.keys()}

        def is_there(node: NodeInfo) -> bool:
            if node.disk:
                return node.disk in renamed or disks.get(node.name) == node.disk
            # With no ID on record only a file shows that a disk is the one. An idle node has its neighbours'.
            is_idle = node.name in disks and node.name not in holders
            return node.name in used or (is_idle and node.machine in machines)

        return [node for node in known.values() if not is_there(node)]

    def moved(self, file: File) -> File:
        return replace(file, holders=self.get(file.name, file.holders))

    def moved_layout(self, layout: Layout) -> Layout:
        return layout.with_files({each.file: self.moved(each.file) for each, _ in layout.stored()})


async def whereabouts(context: Context) -> Whereabouts:
    places = Whereabouts()

    async def ask(node: NodeInfo) -> None:
        with contextlib.suppress(Error):
            inventory = await context.peers.call(node.url, INVENTORY, "")
            places.answered.append(node)
            places.damaged.update(inventory.damaged)
            places.latest_stamp = max(places.latest_stamp, inventory.latest_stamp)
            for name in inventory.added:
                places[name] = (*places.get(name, ()), node.name)

    await context.members.refresh()
    await asyncio.gather(*map(ask, context.members.nodes.values()))
    return places


def disk_of(node: NodeInfo) -> str:
    return f"{node.name} {node.disk}"


async def read_named(
    context: Context, replicas: Replicas, name: str, holders: Sequence[str]
) -> tuple[File, bytes]:
    file = await identify(context, name, holders)
    return file, bytes(await replicas.read(file))


async def identify(context: Context, name: str, holders: Sequence[str]) -> File:
    """The file as most of its holders have it: one of them may hold another sound file under this name."""
    said = Counter[tuple[int, str]]()

    async def ask(node: str) -> None:
        with contextlib.suppress(Error, KeyError):
            said.update([await context.peers.call(context.members.nodes[node].url, IDENTIFY, name)])

    asking = [asyncio.create_task(ask(node)) for node in holders]
    try:
        for answer in asyncio.as_completed(asking):
            await answer
            if 2 * max(said.values(), default=0) > len(holders):  # so a disk that hangs is not waited for
                break
    finally:
        for task in asking:
            task.cancel()
    votes = said.most_common(2)
    if not votes or (votes[1:] and votes[0][1] == votes[1][1]):
        raise Unavailable(f"file {name} has no copy within reach, or its copies differ")
    return File(name, *votes[0][0], tuple(holders))
