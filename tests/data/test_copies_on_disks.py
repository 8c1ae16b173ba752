"""How many disks have a file at the moment that it is acknowledged. No steward runs unless it is stepped."""

import asyncio
from collections import Counter

import pytest

from tests.data.helpers import Tracked, coordinator, copies
from tests.support.leases import lease_held
from tests.support.stepping import Stepper

pytestmark = pytest.mark.simulated

NODES = [f"node-{number}" for number in range(6)]


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=len(NODES))


def counts(cluster, kind, nodes=NODES):
    return Counter(path.stem for path in copies(cluster, kind, nodes))


@pytest.mark.parametrize("rows", [10, 3000], ids=["small", "relayed"])
def test_a_paused_machine_costs_no_file_a_copy(cluster, steward, rows):
    points, wanted = (
        Tracked(cluster, partitions=6, dim=256),
        {"batch": 3, "segment": 3, "layout": 5, "manifest": 5},
    )
    points.insert([-1])
    points.snapshot()
    earlier = counts(cluster, "")
    cluster.pause(NODES[0])
    try:
        for turn in range(6):
            points.insert(range(turn * rows, (turn + 1) * rows))
            batches = counts(cluster, "batch", NODES[1:])
            assert max(batches[name] for name in batches.keys() - earlier.keys()) >= wanted["batch"]
            points.snapshot()  # or an older batch would have the next one sealed, and deleted, unseen
            earlier |= batches
        segments = counts(cluster, "segment", NODES[1:])
        for segment, _ in points.layout().stored():
            assert segment.file.name in earlier or segments[segment.file.name] >= wanted["segment"]
        for kind in "layout", "manifest":
            found = counts(cluster, kind, NODES[1:])
            assert {found[name] for name in found.keys() - earlier.keys()} == {wanted[kind]}
    finally:
        cluster.resume(NODES[0])
    points.check()
    points.call("DELETE")


def test_repair_brings_layouts_and_manifests_back_to_five_copies(cluster, steward):
    cluster.up()
    earlier, points = counts(cluster, ""), Tracked(cluster, partitions=1)
    points.insert(range(100))
    points.snapshot("v1")
    names = (counts(cluster, "layout") | counts(cluster, "manifest")).keys() - earlier.keys()
    assert len(names) == 2
    for name in names:
        for path in [path for path in copies(cluster) if path.stem == name][1:]:
            path.unlink()
    cluster.restart("node")
    cluster.up()
    steward.do("mend")
    assert [counts(cluster, "")[name] for name in names] == [5, 5]
    points.check("v1")


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_the_last_working_node_of_a_third_machine_gets_every_third_copy(start_cluster, fault):
    cluster = start_cluster(nodes=21, machines=3, coordinators=1)
    Stepper(cluster).take_over()
    points = Tracked(cluster, partitions=24)
    points.insert(range(500))
    *failing, last = [slot.name for slot in cluster.slots("node") if slot.machine == "m1"]

    async def written(write):
        async with coordinator(cluster) as data, lease_held(data):
            data.replicas._works = lambda _: True  # as when it chooses before it has heard of any failure
            await data.clock.refresh()
            async with data.clock.stamp() as stamp:
                return await write(data, stamp)

    async def seal(data, _):
        await data.sealer.seal((await data.collections.get(points.name)).record)

    getattr(cluster, fault)(*failing)
    asyncio.run(written(seal))
    files = [segment.file for segment, _ in points.layout().stored()]
    for blob in [bytes(10), bytes(2 << 20)] * 2:
        files.append(asyncio.run(written(lambda data, at, blob=blob: data.replicas.write("blob", blob, at))))
    stored = counts(cluster, "", [last])
    assert [file for file in files if last not in file.holders or file.name not in stored] == []
