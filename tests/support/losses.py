"""Losing a tracked collection's files, and checking what is left."""

import asyncio
from unittest import mock

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from medoid.catalog.data import BATCHES, BLOBS, HEADS
from medoid.catalog.losses import SPARES, spare_name
from medoid.coordinator.data.replicas.outdated_lists import OutdatedLists
from medoid.rows.placement import hash_ids, partition_of
from tests.data.helpers import Tracked, coordinator, copies
from tests.support.cluster import eventually
from tests.support.leases import lease_held


def scan(tracked, table, under=""):
    async def read():
        async with tracked.cluster.etcd() as store:
            return sorted(await table.scan(store, under), key=lambda each: each.created)

    return asyncio.run(read())


def waiting(tracked):
    return [each.record.file for each in scan(tracked, BATCHES, tracked.info["uid"])]


def blobs(tracked, under):
    return [each.record for each in scan(tracked, BLOBS, under)]


def layout_file(tracked):
    return scan(tracked, HEADS, tracked.info["uid"])[0].record.layout


def losses(tracked):
    return [each for each in tracked.cluster.client().status().losses if each.collection == tracked.name]


def lose(tracked, *files):
    """Delete every copy, and wait until the nodes have noticed."""
    cluster = tracked.cluster

    def unreachable():
        return next(
            each["value"] for each in cluster.whole_status()["gauges"] if each["name"] == "unreachable_files"
        )

    before, names = unreachable(), {file.name for file in files}
    for path in copies(cluster):
        if path.name.partition(".")[0] in names:
            path.unlink()
    eventually(lambda: unreachable() >= before + len(names))


def lose_layout(tracked, *others, keep_spare=False):
    """No coordinator has it in memory any more. Without a spare it is as release 0.5.0 leaves it."""

    async def drop_spare():
        async with tracked.cluster.etcd() as store:
            await store.txn((), [SPARES.delete(uid + "/"), BLOBS.delete(spare_name(uid))])

    file, uid = layout_file(tracked), tracked.info["uid"]
    tracked.cluster.kill("coordinator", "node")
    if not keep_spare:
        asyncio.run(drop_spare())
    for path in copies(tracked.cluster):
        if path.name.partition(".")[0] in {each.name for each in (file, *others)}:
            path.unlink()
    tracked.cluster.up()


def forget_fingerprints(tracked):
    """Write the layout again as release 0.5.0 does, which knows only the tail's and keeps no spare."""

    def bare(head, layout):
        tablets = (
            replace(t, segments=tuple(s if s.is_tail else replace(s, outdated=None) for s in t.segments))
            for t in layout.tablets
        )
        return head, replace(layout, tablets=tuple(tablets))

    async def write():
        async with coordinator(tracked.cluster) as data, lease_held(data), data.clock.stamp() as stamp:
            assert await data.layouts.update((await data.collections.get(tracked.name)).record, bare, stamp)

    with (
        mock.patch("medoid.coordinator.data.layouts.staged_spare", mock.AsyncMock(return_value=[])),
        mock.patch.object(OutdatedLists, "add", mock.AsyncMock()),
    ):
        asyncio.run(write())


def seal(points, steward):
    """In this process, so with its limits."""

    async def run():
        async with steward.steward() as (data, _):
            await data.sealer.seal((await data.collections.get(points.name)).record)

    asyncio.run(run())


def accept(tracked):
    return tracked.cluster.client().collection(tracked.name).accept_loss()


def in_partition(tracked, index, ids, partitions=2):
    places = partition_of(hash_ids(pa.array(list(ids)), tracked.info["placement_key"]), partitions)
    return np.array(list(ids))[places == index].tolist()


def alike(tracked, ids, others):
    """Those of the IDs that have the fingerprint of one of the others."""
    own, wanted = (
        hash_ids(pa.array(each, pa.int64()), tracked.info["placement_key"]) >> 32 for each in (ids, others)
    )
    return np.array(ids)[np.isin(own, wanted)].tolist()


def forget(tracked, ids, *snapshots):
    for one in ids:
        tracked.rows.pop(one, None)
    for name in snapshots:
        del tracked.snapshots[name]


def check(tracked):
    """Its rows are the model's, and its digest is that of a collection which was given only those."""
    assert not losses(tracked)
    tracked.check()
    points = tracked.cluster.client().collection(tracked.name)
    twin = Tracked(tracked.cluster, partitions=points.refresh().partitions)
    if tracked.rows:
        twin.send(list(tracked.rows), np.frombuffer(b"".join(tracked.rows.values()), "f4").reshape(-1, 8))
    assert twin.call("POST", "/snapshots", {})["digest"] == points.snapshot().digest
    twin.call("DELETE")


def start_purge(tracked, ids):
    tracked.call("POST", "/deletes", {"ids": ids, "purge": True})
    forget(tracked, ids)


def has_bytes(cluster, vector):
    return any(vector in path.read_bytes() for path in copies(cluster))
