"""Copies follow the nodes that come and go."""

import asyncio
from collections import Counter

import pytest

from tests.data.helpers import Tracked, coordinator
from tests.support.cluster import eventually

pytestmark = pytest.mark.simulated


def is_at_home_on(points, nodes):
    layout = points.layout()
    firsts = Counter(homes[0] for homes in layout.partition_homes())
    return firsts == dict.fromkeys(nodes, layout.partitions // len(nodes)) and all(
        set(nodes) >= {*segment.file.holders, *tablet.homes}
        and (segment.is_tail or set(segment.file.holders) == set(tablet.homes))  # the tail has no homes
        for tablet in layout.tablets
        for segment in tablet.segments
    )


def test_nodes_drain_and_fill_while_rows_are_written(start_cluster):
    cluster = start_cluster(nodes=6, machines=3)
    points, nodes = Tracked(cluster, partitions=12), [f"node-{number}" for number in range(6)]
    points.insert(range(30_000))
    points.snapshot("v1")

    async def drain(names, draining):
        async with coordinator(cluster) as data:
            await data.context.members.set_draining(names, draining)

    def settled(on):
        points.insert(points.random.integers(0, 40_000, 20).tolist())
        points.call("POST", "/snapshots", {})
        return is_at_home_on(points, on)

    def left_to_drain():
        gauges = cluster.status()["gauges"]
        return sum(gauge["value"] for gauge in gauges if gauge["name"] == "copies_on_draining_node")

    asyncio.run(drain(nodes[4:], True))
    eventually(lambda: settled(nodes[:4]))
    eventually(lambda: not left_to_drain())
    cluster.wipe(*nodes[4:])
    points.check()
    cluster.up()
    asyncio.run(drain(nodes[4:], False))
    eventually(lambda: settled(nodes))
    cluster.wait_healthy()
    points.check()


def test_the_copies_of_a_node_that_stays_dead_are_made_elsewhere(start_cluster):
    cluster = start_cluster(nodes=4)
    points = Tracked(cluster, partitions=6)
    points.insert(range(30_000))
    points.snapshot("v1")
    cluster.kill("node-3")
    eventually(lambda: is_at_home_on(points, ["node-0", "node-1", "node-2"]), timeout=150)
    eventually(lambda: {"name": "missing_copies", "value": 0, "labels": {}} in cluster.status()["gauges"])
    cluster.kill("node-1", "node-2")
    points.check("v1")
