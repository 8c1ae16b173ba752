"""No machine's date decides when a result goes."""

import time
from unittest import mock

import pytest

from medoid.catalog.jobs import JOBS
from medoid.coordinator.jobs.run import age
from medoid.coordinator.steward import Steward
from tests.data.helpers import Tracked, coordinator

pytestmark = pytest.mark.simulated

DAY = 86_400


async def test_a_result_goes_by_the_clusters_clock_alone(cluster):
    points = Tracked(cluster)
    points.insert(range(20))
    job = cluster.client().collection(points.name).select(3).job
    cluster.kill("coordinator")
    async with coordinator(cluster, job_ttl=7 * DAY) as data:
        steward = Steward(data)
        steward.elected = True

        async def is_kept_after(days):
            await data.clock.advance(days * DAY, 3600)
            with mock.patch("medoid.coordinator.steward._rest_since", return_value=0):
                await steward._expire()
            return bool(await JOBS.get(data.context.etcd, job))

        with mock.patch("time.time", return_value=time.time() + 30 * DAY):
            assert [await is_kept_after(days) for days in (0.1, 3, 3.9)] == [True] * 3
        with mock.patch("time.time", return_value=time.time() - 30 * DAY):
            assert not await is_kept_after(0.2)


async def test_an_adopted_job_is_no_older_than_the_clusters_clock_says(cluster):
    cluster.up()
    points = Tracked(cluster)
    points.insert(range(20))
    job = cluster.client().collection(points.name).select(3).job
    async with coordinator(cluster) as data:
        record = (await JOBS.get(data.context.etcd, job)).record
        with mock.patch("time.time", return_value=time.time() + 30 * DAY):
            assert 100 <= age(record, record.accepted + 100, sealing=0) < 110
