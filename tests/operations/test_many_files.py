"""With a week's results, status goes by the steward's count of them."""

import asyncio

import pytest

from medoid.catalog.data import BLOBS, File
from medoid.coordinator.upkeep.health import MANY_BLOBS
from tests.support.cluster import eventually

pytestmark = pytest.mark.simulated


def test_status_reports_the_stewards_count_while_there_are_many_blobs(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=2)

    def write(ops):
        async def run():
            async with cluster.etcd() as store:
                await store.in_batches(ops)

        asyncio.run(run())

    write(
        BLOBS.put(f"many/{number}", File(f"lost-{number}", 1, "", ("node-0",)))
        for number in range(MANY_BLOBS)
    )
    status = eventually(lambda: "last checked" in str(found := cluster.status()) and found, 120)
    assert f"{MANY_BLOBS:,} of {MANY_BLOBS:,} files have no copy within reach." in status["problems"]
    write([BLOBS.delete_under("many/")])
    cluster.wait_healthy()
    assert "last checked" not in str(cluster.status())
