"""A purge reaches only so many dropped collections of its name, and names the backups of the others."""

import asyncio

import pyarrow as pa
import pytest

from medoid.api.collections import Write
from medoid.coordinator.purge import service as purges
from medoid.coordinator.purge.service import Purges
from medoid.storage.preparing import IdsToDelete
from tests.data.helpers import coordinator
from tests.support.backups import BACKUPS, ask_for_backup

pytestmark = pytest.mark.simulated


def test_it_waits_for_the_oldest_backups_and_ends_once_those_are_released(cluster, steward, monkeypatch):
    monkeypatch.setattr(purges, "_MOST_FORMERS", 1)
    client, call, backups, ids = cluster.client(), cluster.transport().call, [], pa.array([1])
    for _ in range(2):
        points = client.create_collection("daily", 2, partitions=1)
        points.insert([1, 2], [[1, 2], [3, 4]])
        backups.append(ask_for_backup(cluster))
        points.drop()
    client.create_collection("daily", 2, partitions=1)

    async def purge():
        async with coordinator(cluster) as data:
            stored = await data.collections.get("daily")
            async with Purges(data).starting(stored.record, "p", ids) as along:
                await data.intake.write(stored, Write(), IdsToDelete(ids), 0, "", along=along)

    asyncio.run(purge())
    steward.until("waiting")
    assert call("GET", path := "/v1/collections/daily/purges/p")["waits_for_backups"] == backups[:1]
    call("DELETE", BACKUPS, query={"through": backups[0]})
    steward.until()
    assert (call("GET", path)["state"], call("GET", path)["backups"]) == ("done", backups[1:])
