"""A write that is acknowledged can be sealed, however little room is left."""

import asyncio
import math
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from medoid.catalog.data import SEALERS
from medoid.catalog.usage import LEDGER, Ledger
from medoid.coordinator.data.writes import sealer
from medoid.errors import Unavailable
from medoid.storage import disk
from tests.data.helpers import Tracked, coordinator
from tests.support.leases import lease_held

pytestmark = pytest.mark.simulated

MB = 1 << 20


@pytest.mark.parametrize("is_counted", [True, False], ids=["all disks are small", "one is"])
def test_a_backlog_that_does_not_fit_twice_is_sealed_in_pieces(cluster, steward, monkeypatch, is_counted):
    monkeypatch.setattr(sealer, "_SMALLER_FOR", math.inf)
    rows, sizes = Tracked(cluster, partitions=2, dim=256), []
    uid = rows.info["uid"]

    async def seal():
        async with coordinator(cluster) as data, lease_held(data):
            store, seal_epoch = data.context.etcd, data.sealer._epochs.seal
            await store.txn((), [SEALERS.put(uid, "test", data.context.lease.id)])
            for first in range(0, 8000, 1000):
                await asyncio.to_thread(rows.insert, range(first, first + 1000))

            async def within_room(collection, head, batches, *more):
                sizes.append(len(batches))
                if len(batches) > 2:
                    raise Unavailable(f"node-0: {disk.WRITE_REFUSED}: No space left on device")
                return await seal_epoch(collection, head, batches, *more)

            data.sealer._epochs.seal = within_room
            collection = (await data.collections.get(rows.name)).record
            await store.txn((), [LEDGER.put("", Ledger(free_disk=3 * 20 * MB if is_counted else None))])
            try:
                if not is_counted:
                    with pytest.raises(Unavailable, match="No space"):
                        await data.sealer.seal_before(collection, 2**62)
                await data.sealer.seal_before(collection, 2**62)
            finally:
                await store.txn((), [LEDGER.delete(""), SEALERS.delete(uid)])

    asyncio.run(seal())
    assert sizes == [8] * (not is_counted) + [2, 2, 2, 2]
    rows.check()


@pytest.mark.parametrize(("seconds", "room"), [(math.inf, 2 * MB), (0, math.inf)])
async def test_epochs_stay_small_only_for_a_while(monkeypatch, seconds, room):
    monkeypatch.setattr(sealer, "_SMALLER_FOR", seconds)
    monkeypatch.setattr(sealer, "LEDGER", Mock(get=AsyncMock(return_value=None)))
    own = sealer.Sealer(*[Mock()] * 5)
    with pytest.raises(Unavailable), own._learning_room("uid", 8 * MB):
        raise Unavailable(disk.DISK_FULL)
    assert await own._room_for("uid") == room


def test_a_disk_keeps_the_room_to_seal_its_largest_batch(tmp_path, monkeypatch):
    own = disk.Disk(tmp_path / "files")

    def usage(_):
        return SimpleNamespace(total=2000, free=2000 - sum(own.sizes().values()))

    def take(name, size):
        own.write(f"c-batch-{name}", 1, memoryview(bytes(size)), use_reserve=False)

    monkeypatch.setattr(disk.shutil, "disk_usage", usage)
    with pytest.raises(Unavailable, match=disk.DISK_FULL):
        take("half", 1100)
    take("large", 450)
    take("small", 150)
    with pytest.raises(Unavailable, match=disk.DISK_FULL):
        take("more", 150)
    own.write("c-segment-large", 1, memoryview(bytes(450)))
    own.delete(["c-batch-large"], 2)
    take("more", 150)
