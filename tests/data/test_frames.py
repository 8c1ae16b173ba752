"""A new snapshot costs what has changed: it shares the frame of the last, unless its lowest rows differ."""

import asyncio
from unittest import mock

import numpy as np
import pyarrow as pa
import pytest

import medoid
from medoid.api.collections import CreateSnapshot
from medoid.catalog.data import BLOBS
from medoid.catalog.layout import FRAMES
from medoid.catalog.tables import Mirror
from medoid.coordinator.http import collections
from medoid.coordinator.upkeep import expiry
from medoid.coordinator.upkeep.stock import Stocktaker
from medoid.rows.ipc import decode_table
from medoid.rows.placement import DEFAULT_PLACEMENT_KEY, hash_ids
from tests.data.helpers import coordinator
from tests.support.snapshot import Snapshot

pytestmark = pytest.mark.simulated

ROWS, DIM, PARTITIONS = 100_000, 8, 5


def frames(cluster, points):
    async def read():
        async with cluster.etcd() as store:
            return {blob.record.name for blob in await BLOBS.scan(store, FRAMES + points.info.uid)}

    return asyncio.run(read())


def test_frames_are_shared_while_they_can_be_and_dropped_when_idle(cluster, monkeypatch):
    vectors = np.random.default_rng(0).normal(size=(ROWS, DIM)).astype(np.float32)
    ids = np.argsort(hash_ids(pa.array(np.arange(ROWS)), DEFAULT_PLACEMENT_KEY))  # lowest hash first
    points, options = (
        cluster.client().create_collection("c", DIM, partitions=PARTITIONS),
        {"merge_capacity": 90},
    )

    def subset(snapshot, rows):
        """It must be that of a process which makes the frame for just these rows."""
        alone = medoid.select(vectors[rows], 20, ids=ids[rows], partitions=PARTITIONS, **options)
        assert points.select(20, snapshot=snapshot, recompute=True, **options).ids == alone.ids

    points.insert(ids[1:-3], vectors[1:-3])
    points.snapshot("first")
    shared = frames(cluster, points)
    for row in range(ROWS - 3, ROWS):
        points.insert(ids[[row]], vectors[[row]])
        points.snapshot(f"with-{row}")
    assert frames(cluster, points) == shared and len(shared) == 1
    subset(f"with-{row}", slice(1, None))

    points.insert(ids[:1], vectors[:1])
    points.snapshot("lower")
    (latest,) = frames(cluster, points) - shared
    subset("lower", slice(None))

    async def expire_idle_frames():
        async with coordinator(cluster) as data:
            store = data.context.etcd
            stock = await Stocktaker(store, Mirror(store, BLOBS), data.snapshots.mirror).take()
            await expiry.Expiry(data.context, data.clock).expire(stock)

    monkeypatch.setattr(expiry, "_FRAME_IDLE_FOR", 0)
    monkeypatch.setattr(expiry, "_FRAME_BYTES_A_NUMBER", 0)  # or both would be small enough to stay
    asyncio.run(expire_idle_frames())
    assert frames(cluster, points) == {latest}
    subset("first", slice(1, -3))


def test_a_filtered_job_has_a_frame_made_only_if_it_reads_one(cluster):
    vectors = np.random.default_rng(1).normal(size=(ROWS, DIM)).astype(np.float32)
    points = cluster.client().create_collection("filtered", DIM, partitions=100)
    points.insert(range(ROWS), vectors)
    alone = medoid.Points(vectors, partitions=100)
    for where, made in ("id < 50", 0), ("id >= 50", 1):
        options = {"where": where, "merge_capacity": 20_000}
        assert points.select(20, **options).ids == alone.select(20, **options).ids
        assert len(frames(cluster, points)) == made
    points.drop()


@pytest.mark.parametrize("partitions", [3, 40])  # a voter has one partition, or several
def test_a_frame_that_several_nodes_fit_is_that_of_one_process(cluster, partitions):
    alone, stages = Snapshot(1 << 18, partitions, dim=72, vector_type="float16"), []
    points = cluster.client().create_collection("wide", 72, vector_type="float16", partitions=partitions)
    points.insert(alone.ids, alone.vectors)
    points.snapshot("v1")

    async def stored():
        async with coordinator(cluster) as data:
            (blob,) = await BLOBS.scan(data.context.etcd, FRAMES + points.info.uid)
            return decode_table(await data.blobs.read(blob.key))

    assert asyncio.run(stored()).equals(alone.run(alone.job("frame"), on_stage=stages.append).table)
    assert [len(stage.tasks) for stage in stages[1:]] == [1, 2, 1, 2, 1]
    points.drop()


async def test_a_large_snapshot_is_named_before_its_frame_is_made(cluster, monkeypatch):
    async def prepare(snapshot):
        await may_end.wait()
        made.set_result(snapshot.name)

    monkeypatch.setattr(collections, "_MOST_ROWS_AWAITED", 2)
    points = cluster.client().create_collection("large", 2)
    points.insert(range(3), np.ones((3, 2)))
    may_end, made = asyncio.Event(), asyncio.get_running_loop().create_future()
    async with coordinator(cluster) as data, asyncio.timeout(60):
        handlers = collections._Handlers(data, prepare, None, None)
        monkeypatch.setattr(handlers, "_find_own", lambda _: data.collections.get("large"))
        monkeypatch.setattr(collections, "_named", lambda _: CreateSnapshot(name="v1"))
        assert (await handlers.create_snapshot(mock.Mock(**{"caller.team": "admin"}))).rows == 3
        may_end.set()
        assert await made == "v1"
    points.drop()


async def test_a_known_snapshot_takes_one_trip_and_is_never_a_namesakes(cluster):
    async with coordinator(cluster) as data:
        for rows in 3, 5:
            points = cluster.client().create_collection("again", 2)
            points.insert(range(rows - 1), np.ones((rows - 1, 2)))
            points.snapshot("v1")
            assert (await data.snapshots.take("again", None)).rows == (rows - 1,)
            points.insert([-1], [[1, 1]])
            points.snapshot()
            for name, expected in ("v1", rows - 1), (None, rows):
                assert (await data.snapshots.take("again", name)).rows == (expected,)
                with (
                    mock.patch.object(data.clock, "refresh"),
                    mock.patch.object(data.context.etcd, "call", wraps=data.context.etcd.call) as call,
                ):
                    assert (await data.snapshots.take("again", name)).rows == (expected,)
                assert call.call_count == 1
            points.drop()
