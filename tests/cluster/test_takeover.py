"""A coordinator's jobs are taken before its lease ends only if its whole machine has stopped."""

import pytest

from medoid.coordinator.jobs.takeover import has_stopped
from tests.data.helpers import coordinator

pytestmark = pytest.mark.simulated


@pytest.mark.parametrize(
    ("paused", "is_due"),
    [(["m0"], True), (["node-0"], False), (["coordinator-0"], False), (["coordinator-0", "node"], False)],
    ids=str,
)
async def test_a_silent_coordinator_may_be_busy_or_out_of_this_ones_reach(cluster, paused, is_due):
    async with coordinator(cluster) as data:
        url = cluster.url("coordinator-0")
        assert not await has_stopped(data.context, url)
        cluster.pause(*paused)
        assert await has_stopped(data.context, url) == is_due
