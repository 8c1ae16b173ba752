"""A late copy of a coordinator's request for a sealer's lock holds nobody up."""

import asyncio
import time

import pytest

from medoid.catalog.data import SEALERS
from medoid.coordinator.steward import STEWARD
from tests.support.cluster import eventually

pytestmark = pytest.mark.simulated


def test_an_import_finishes_on_another_coordinator(cluster):
    async def deliver_late():
        async with cluster.etcd() as store:
            if claim := await store.get(STEWARD.prefix):  # it shows one coordinator's lease
                holder = STEWARD.decode(claim).record
                await store.txn([SEALERS.absent(uid)], [SEALERS.put(uid, holder, claim.lease)])
                return holder

    uid = cluster.client().create_collection("points", 2).info.uid
    path = "/v1/collections/points/imports"
    begun = cluster.transport().call("POST", path, message={"fingerprint": "nothing to seal"})
    holder = eventually(lambda: asyncio.run(deliver_late()))
    others, began = cluster.transport(), time.monotonic()
    others.urls.remove(cluster.url(holder))
    others.call("POST", f"{path}/{begun['import_id']}/finish", limit=60)
    assert time.monotonic() - began < 10  # simulated seconds
