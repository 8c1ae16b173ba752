"""What is replaced, expired or dropped goes away, and nothing else does."""

import asyncio
import time

import pytest

from medoid.catalog import etcd
from medoid.catalog.data import BLOBS, PINS
from medoid.catalog.layout import FRAMES
from tests.data.helpers import Tracked, coordinator, copies
from tests.support.stepping import Stepper

pytestmark = pytest.mark.simulated


def test_files_level_off_and_only_what_a_snapshot_needs_is_kept(start_cluster):
    cluster = start_cluster(nodes=4, snapshot_ttl=3)
    stranger = cluster.data_dir("node-0") / "files" / "000000-segment-of-another-catalog.0"
    stranger.write_bytes(b"")
    points, dropped = Tracked(cluster, partitions=2, dim=64), Tracked(cluster)
    dropped.insert(range(100))
    dropped.snapshot("v1")
    dropped.call("DELETE")

    async def frames():
        async with cluster.etcd() as store:
            return sorted(await BLOBS.scan(store, FRAMES), key=lambda blob: blob.revision)

    for round in range(6):
        points.insert(range(10_000))
        asked = time.monotonic()
        points.snapshot(f"v{round}", request_id=f"v{round}")
        if round == 2:
            its_frame, kept_until = asyncio.run(frames())[-1].key, asked + 60

    def has_its_frame():
        is_there = any(blob.key == its_frame for blob in asyncio.run(frames()))
        assert is_there or time.monotonic() > kept_until, "it gives way to later ones only after a minute"
        return is_there

    for step in range(60):
        has_its_frame()
        points.insert([step, 10_000 + step])
        last = points.snapshot()
    assert all(len(partition.segments) <= 9 for partition in points.layout().tablets)
    steward = Stepper(cluster).take_over()
    for round in (0, 1, 3, 4, 5):
        points.call("DELETE", f"/snapshots/v{round}")
    steward.run_until(lambda: {blob.key for blob in asyncio.run(frames())} <= {its_frame}, within=120)
    kept_until -= steward.seconds
    if not has_its_frame():
        points.call("POST", "/snapshots", {"name": "v2", "request_id": "v2"})  # which makes it again

    async def pinned(change):
        async with coordinator(cluster) as data:
            if change == "unpin":
                snapshot = await data.snapshots.take(points.name, last)
                return await data.context.etcd.txn((), [PINS.delete(f"{snapshot.uid}/{last}/job")])
            snapshot = await data.snapshots.take(points.name, None)  # again, in case it has expired
            assert snapshot.name == last
            return (
                await data.context.etcd.txn(
                    *data.snapshots.pin([snapshot], "job", data.context.etcd.revision)
                )
            ).succeeded

    last = points.snapshot()
    assert asyncio.run(pinned("pin"))
    steward.run_until(lambda: [found["name"] for found in points.call("GET", "/snapshots")] == ["v2", last])

    def segments():
        return [segment for partition in points.layout().tablets for segment in partition.segments]

    # The rows of v2 and of today. The 60 that small inserts replaced are too few to be worth a merge.
    steward.run_until(lambda: sum(segment.versions for segment in segments()) <= 10_000 + 10_060 + 60)
    # Besides segments: v2's frame, the layout and two manifests on all four machines, and the stranger.
    steward.run_until(
        lambda: len(copies(cluster)) == 3 * (len(segments()) + 1) + 4 * 3 + 1,
        within=120,
        what="garbage collection",
    )
    assert stranger.exists()
    points.check("v2", last)
    asyncio.run(pinned("unpin"))
    steward.run_until(lambda: len(points.call("GET", "/snapshots")) == 1)

    async def history_is_gone():
        async with cluster.etcd() as store:
            try:
                await store.call("kv/range", {"key": "YQ==", "revision": 2})
            except etcd.Refused:
                return True

    steward.run_until(lambda: asyncio.run(history_is_gone()))
