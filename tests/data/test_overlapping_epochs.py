"""An import's next epoch is built while the last waits for a slow tablet, and gives the same rows."""

import asyncio
import time

import numpy as np
import pyarrow as pa
import pytest

from medoid.catalog.data import SEALERS
from medoid.coordinator.data.imports.stages import still_open
from medoid.coordinator.data.writes import backlog, epochs, sealer
from medoid.errors import Unavailable
from medoid.protocol.files import SEAL
from medoid.storage.segment import STAGED
from tests.data.helpers import Tracked, coordinator
from tests.support.leases import lease_held

pytestmark = pytest.mark.simulated

PARTS, ROWS, STEP = (1, 0, 5, 3, 4, 2, 9, 6, 8, 7, 10), 2000, 700


@pytest.mark.parametrize("fault", [None, "the slow tablet fails", "another seals first", "it splits"])
def test_each_row_is_its_highest_parts(cluster, monkeypatch, fault):
    monkeypatch.setattr(backlog, "_EPOCH_BATCHES", 2)
    monkeypatch.setattr(sealer, "_LOOK_AHEAD", 0.01)
    points = Tracked(cluster, partitions=4, dim=64, split_at=1000 if fault == "it splits" else 10**6)
    import_id = points.call("POST", "/imports", {"fingerprint": "files"})["import_id"]

    async def keep_others_from_sealing():
        async with coordinator(cluster) as data:
            store, collection = data.context.etcd, (await data.collections.get(points.name)).record
            stage = (await still_open(store, collection, import_id)).stage.record
            await store.txn((), [SEALERS.put(stage.uid, "test")])
            return stage

    async def seal():
        async def call(url, rpc, order, *rest, **named):
            if rpc is SEAL and order.epoch == STAGED + 2 and not order.span.first:
                await is_ahead.wait()
                attempts.append(url)
                if fault == "the slow tablet fails" and len(attempts) <= 4:
                    raise Unavailable("it timed out")
                if fault == "another seals first" and len(attempts) == 1:  # with one part, and not two
                    await data.sealer.seal_before(stage, order.batches[1].order)
            reply = await real(url, rpc, order, *rest, **named)
            if rpc is SEAL and order.epoch == STAGED + 3:
                is_ahead.set()
            return reply

        is_ahead, attempts = asyncio.Event(), []
        async with coordinator(cluster) as data, lease_held(data), asyncio.timeout(120):
            context = data.context
            real, context.peers.call = context.peers.call, call
            await context.etcd.txn((), [SEALERS.put(stage.uid, "test", context.lease.id)])
            await data.sealer._backlog.refresh(4)
            await data.sealer.seal(stage, (left := []).append)
            assert is_ahead.is_set() and left == sorted(left, reverse=True) and len(set(left)) > 1
            await asyncio.gather(*data.sealer._steps.values())

    stage = asyncio.run(keep_others_from_sealing())
    for part in PARTS:
        ids, by = range(STEP * part, STEP * part + ROWS), pa.array(np.full(ROWS, part))
        points.send(ids, points.vectors(ROWS), {"by": by}, import_id=import_id, part=part)
    asyncio.run(seal())
    done, distinct = points.call("POST", f"/imports/{import_id}/finish"), STEP * max(PARTS) + ROWS
    snapshot = points.call("POST", "/snapshots", {})
    assert (snapshot["rows"], done["replaced"]) == (distinct, ROWS * len(PARTS) - distinct)
    table = points.export(snapshot["name"]).sort_by("$id")
    assert np.array_equal(table["by"], np.minimum(np.arange(distinct) // STEP, max(PARTS)))


@pytest.mark.parametrize("victim", ["node-1", "coordinator-0", "coordinator-1", "a purge"])
def test_faults_and_purges_among_overlapping_epochs_lose_no_row(start_cluster, world, monkeypatch, victim):
    async def seal(self, *arguments, real=epochs.Epochs.seal):
        begun.append(arguments[-1])
        return await real(self, *arguments)

    begun, parts, cluster = [], 30, start_cluster(nodes=4, coordinators=2)
    points = Tracked(cluster, partitions=4)
    import_id = points.call("POST", "/imports", {"fingerprint": "files"})["import_id"]
    for part in np.random.default_rng(0).permutation(parts).tolist():
        by = {"by": pa.array(np.full(20, part))}
        points.send(range(7 * part, 7 * part + 20), points.vectors(20), by, import_id=import_id, part=part)
    with world.everywhere():
        monkeypatch.setattr(backlog, "_EPOCH_BATCHES", 2)
        monkeypatch.setattr(sealer, "_LOOK_AHEAD", 0.002)
        monkeypatch.setattr(epochs.Epochs, "seal", seal)
    while sum(map(bool, begun)) < 3:
        time.sleep(0.002)
    if victim == "a purge":
        cluster.client().collection(points.name).delete([0, 100], purge=True)
    else:
        cluster.kill(victim)
    points.call("POST", f"/imports/{import_id}/finish")
    table = points.export(points.call("POST", "/snapshots", {})["name"]).sort_by("$id")
    ids = np.setdiff1d(np.arange(7 * parts + 13), [0, 100] if victim == "a purge" else [])
    assert np.array_equal(table["$id"], ids) and np.array_equal(table["by"], np.minimum(ids // 7, parts - 1))
