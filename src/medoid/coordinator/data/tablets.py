"""How a collection's partitions are grouped into tablets. No result depends on it."""

import asyncio
from collections.abc import Sequence

from msgspec.structs import replace

from medoid.catalog.layout import Layout, Tablet, empty_layout
from medoid.coordinator.data.homes import deal, fingerprint
from medoid.coordinator.data.replicas import Replicas
from medoid.errors import Unavailable


async def homed(replicas: Replicas, uid: str, tablets: Sequence[Tablet]) -> Layout:
    """A layout in which each tablet has homes, and those that had some mostly keep them."""
    if not (nodes := replicas.open_nodes()):
        raise Unavailable("the cluster has no node that takes files")
    layout = Layout(tuple(tablets))
    homes = await asyncio.to_thread(deal, layout.partition_homes(), nodes, uid)
    return layout.with_homes(homes, fingerprint(nodes))


def first_tablets(partitions: int, is_upgraded: bool) -> Sequence[Tablet]:
    tablets = empty_layout(partitions).tablets
    return [replace(tablet, checksums=(0,)) for tablet in tablets] if is_upgraded else tablets
