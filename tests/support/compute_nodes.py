"""Having compute-only nodes read small collections, and looking into their caches."""

import asyncio
from collections import defaultdict

from medoid.coordinator.jobs import offloading, placement
from medoid.net.peers import Peers
from medoid.node import fetched
from medoid.protocol.compute import EVICT
from medoid.rows.ipc import encode_table


def offload_any_task(world, patch):
    """As if fetching cost nothing."""
    with world.everywhere():
        for name in "LEAST_GAIN", "_FETCH", "_SERVE", "_CALLS":
            patch.setattr(offloading, name, 0)
        patch.setattr(placement, "LEAST_GAIN", 0)


def note_fetches(world, patch):
    """By file, the bytes that any compute-only node has fetched from now on."""
    noted, fetch = defaultdict(list), fetched.fetch_slices

    async def noting(peers, wanted, *rest):
        for file, rows in zip(wanted, found := await fetch(peers, wanted, *rest), strict=True):
            noted[file.name].append(encode_table(rows.lent(slice(None)).folded()).to_pybytes())
        return found

    with world.everywhere():
        patch.setattr(fetched, "fetch_slices", noting)
    return noted


def compute_nodes(cluster):
    return [slot.name for slot in cluster.layout.nodes(compute_only=True)]


def cached(cluster, *names):
    """The bytes that these nodes, or all, keep of each file."""
    return cached_at(cluster, [cluster.node_url(name) for name in names or compute_nodes(cluster)])


def cached_at(cluster, urls):
    async def ask():
        async with Peers(cluster.security) as peers:
            return [await peers.call(url, EVICT, []) for url in urls]

    answers = asyncio.run(ask())
    return {file: sum(each.get(file, 0) for each in answers) for of_node in answers for file in of_node}


def stored(cluster):
    """The names of the files on the nodes' disks."""
    return {path.stem for path in cluster.dir.glob("data/*/files/*")}
