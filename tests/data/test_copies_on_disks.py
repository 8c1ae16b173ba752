"""How many disks have a file at the moment that it is acknowledged. No steward runs unless it is stepped."""

from collections import Counter

import pytest

from tests.data.helpers import Tracked, copies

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
