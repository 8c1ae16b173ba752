"""The gate before the new format, stepped by hand. tests/release runs the real earlier release against it."""

import asyncio
import json
from unittest import mock

import msgspec
import pytest

from medoid.catalog import coordinators, etcd, records
from medoid.catalog.clock import TIME, Time, setting
from medoid.catalog.jobs import JobCatalog
from medoid.catalog.least_release import EARLIER_STEWARD, LEAST_RELEASE
from medoid.coordinator import upgrade
from medoid.coordinator.members import CHANGED, NODES
from medoid.coordinator.steward import STEWARD, Steward
from medoid.errors import Conflict, Error
from medoid.net.wire import Rpc
from medoid.protocol.nodes import Join
from medoid.protocol.release import LEAST_BESIDE as LAST
from medoid.protocol.release import RELEASE
from tests.data.helpers import coordinator
from tests.support.leases import lease_held

pytestmark = pytest.mark.simulated

EARLIER = coordinators.CoordinatorInfo("laggard", "gone", "", algorithm=LAST, release=LAST)


@pytest.fixture(scope="module")
def idle(cluster):
    cluster.kill("coordinator")
    return cluster


@pytest.fixture
async def context(idle):
    """Every node is upgraded, and the gate has yet to be passed."""
    async with idle.etcd() as store:
        writes = [etcd.put(CHANGED, b""), etcd.put(LEAST_RELEASE.prefix, records.encode(LAST, LAST))]
        for node in await NODES.scan(store):
            record = msgspec.structs.replace(node.record, url=idle.node_url(node.key), release=RELEASE)
            writes.append(NODES.put(node.key, record))
        await store.txn((), [*writes, EARLIER_STEWARD.delete(""), etcd.delete("drivers/")])
        await store.txn((), setting(Time("abcdef")))
        await coordinators.forget(store, EARLIER.name)
    async with coordinator(idle) as data:
        yield data.context


async def format_of(store, table):
    return json.loads((await store.get(table.prefix)).value)["format"]


def test_a_new_cluster_has_passed_the_gate_by_itself(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1)
    cluster.kill("coordinator")

    async def is_known():
        async with coordinator(cluster) as data:
            return upgrade.is_known_finished(data.context, to=RELEASE)

    assert asyncio.run(is_known())


async def test_a_coordinator_that_is_down_holds_the_gate_until_it_is_removed(context):
    await coordinators.announce(context.etcd, EARLIER)
    with pytest.raises(Conflict, match=r"a purge must wait .* laggard"):
        await upgrade.require_finished(context, "a purge", to=RELEASE)
    assert await format_of(context.etcd, TIME) == LAST
    await coordinators.forget(context.etcd, EARLIER.name)
    assert await upgrade.is_finished(context, to=RELEASE)


async def test_a_node_that_is_down_holds_the_gate(context):
    node = msgspec.structs.replace(context.members.nodes["node-0"], url="", release=LAST)
    await context.etcd.txn((), [NODES.put(node.name, node), etcd.put(CHANGED, b"")])
    with pytest.raises(Conflict, match="still runs on node-0\\."):
        await upgrade.require_finished(context, "a purge", to=RELEASE)
    assert not upgrade.is_known_finished(context, to=RELEASE)


async def test_an_earlier_coordinator_that_starts_at_the_last_moment_holds_the_gate(context):
    refresh = context.members.refresh

    async def meanwhile():
        await refresh()
        await coordinators.announce(context.etcd, EARLIER)

    with mock.patch.object(context.members, "refresh", meanwhile):
        assert not await upgrade.is_finished(context, to=RELEASE)
    assert (await LEAST_RELEASE.get(context.etcd, "")).record == LAST


async def test_behind_the_gate_an_earlier_coordinator_can_do_nothing(context):
    store, gate = context.etcd, RELEASE
    await coordinators.announce(store, msgspec.structs.replace(EARLIER, release=gate))
    assert await upgrade.is_finished(context, to=gate)
    assert await format_of(store, TIME) == gate  # at once, and after the next tick
    await store.txn((), setting(Time("abcdef", 1)))
    steps = lambda: TIME.get(store, ""), JobCatalog(store).running, lambda: LEAST_RELEASE.get(store, "")
    with mock.patch.object(records, "FORMAT", gate - 1):
        for step in steps:  # for any file, any job and any join
            with pytest.raises(Error, match=f"format {gate}; this release reads up to {gate - 1}"):
                await step()
    # What it requires before it stands for steward.
    assert not (await store.txn([etcd.leased_to(EARLIER_STEWARD.prefix, 0)], ())).succeeded


async def test_a_steward_of_the_last_release_is_replaced_at_once(idle, context):
    """Its purges reach less far."""
    store, laggard = context.etcd, EARLIER
    await coordinators.announce(store, laggard)
    await store.txn((), [STEWARD.put("", laggard.name)])
    async with coordinator(idle) as data, lease_held(data):
        await (steward := Steward(data))._tick()
        assert steward.elected and not await upgrade.is_finished(data.context, to=RELEASE)
        await coordinators.forget(store, laggard.name)


async def as_release_3_left_it(context):
    """The nodes' processes stand in for those of that release. Returns the node that has one."""
    store, node = context.etcd, context.members.nodes["node-0"]
    writes = [NODES.put(node.name, msgspec.structs.replace(node, release=3)), etcd.put(CHANGED, b"")]
    await store.txn((), [*writes, LEAST_RELEASE.delete("")])
    await store.txn((), [etcd.put(TIME.prefix, records.encode(Time("abcdef")))])
    return node


async def test_an_upgraded_process_is_not_taken_for_its_old_record(start_cluster):
    """After everything was stopped, each starts at its old address, and then says what it is."""
    cluster = start_cluster(nodes=3, coordinators=1)
    async with coordinator(cluster) as data:
        context = data.context
        await as_release_3_left_it(context)
        (running,) = await coordinators.list_all(context.etcd)
        outdated = msgspec.structs.replace(running, release=3)
        with mock.patch.object(coordinators, "list_all", mock.AsyncMock(return_value=[outdated])):
            assert await upgrade._too_early(context) == []


async def test_a_coordinator_does_not_start_beside_release_3(idle, context, monkeypatch):
    monkeypatch.setattr(upgrade, "WHICH_RELEASE", Rpc("unknown-to-the-nodes", type(None), int))
    await as_release_3_left_it(context)
    async with coordinator(idle) as data:
        with pytest.raises(Conflict, match=r"before 0.7.0 still runs on node-0, .* Stop every process"):
            await upgrade.shut_out_the_earliest(data.context, cancel := mock.AsyncMock())
    assert (await LEAST_RELEASE.get(context.etcd, ""), cancel.called) == (None, False)
    assert await format_of(context.etcd, TIME) == 1  # so that release goes on


async def test_release_3_is_shut_out_once_it_has_stopped_though_a_node_stays_away(idle, context):
    node = await as_release_3_left_it(context)
    gone = msgspec.structs.replace(node, release=3, url=node.origin)  # where no later node answers
    await context.etcd.txn((), [NODES.put(node.name, gone), etcd.put(CHANGED, b"")])
    async with coordinator(idle) as data:
        await upgrade.shut_out_the_earliest(data.context, cancel := mock.AsyncMock())
        assert cancel.called
        assert not await upgrade.is_finished(data.context, to=RELEASE)
    assert await format_of(context.etcd, TIME) == LAST
    assert (await LEAST_RELEASE.get(context.etcd, "")).record == LAST


async def test_a_node_that_goes_back_is_refused_and_counts_as_down(context):
    assert await upgrade.is_finished(context, to=RELEASE)
    fields = msgspec.structs.asdict(context.members.nodes["node-0"]) | {"release": LAST}
    with pytest.raises(Conflict, match=r"node-0 .* earlier release"):
        await context.members.join(Join(**fields, as_of=context.etcd.revision), memoryview(b""))
    assert "last ran on node-0" in "".join(await upgrade.shut_out(context))
    assert not context.members.is_up("node-0")
