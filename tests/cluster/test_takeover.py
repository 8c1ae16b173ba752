"""A coordinator's jobs are taken before its lease ends only if its whole machine has stopped."""

from types import SimpleNamespace

import pytest

from medoid.coordinator.jobs import takeover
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


@pytest.mark.parametrize("paused", [["coordinator-0"], ["coordinator-0", "etcd-0"]], ids=str)
async def test_on_a_machine_with_no_node_its_etcd_member_tells(cluster, monkeypatch, paused):
    url, own = cluster.url("coordinator-0"), {cluster.url(name) for name in ("coordinator-0", "etcd-0")}
    monkeypatch.setattr(takeover, "urlsplit", lambda each: SimpleNamespace(hostname=each in own))
    async with coordinator(cluster) as data:
        members = data.context.members
        members.workers = {name: node for name, node in members.workers.items() if node.machine != "m0"}
        assert not await has_stopped(data.context, url)
        cluster.pause(*paused)
        assert await has_stopped(data.context, url) == ("etcd-0" in paused)
