"""A cluster with the records that the last release leaves in an upgrade. tests/release runs the real one."""

import asyncio
import json
import socket
from unittest import mock

import numpy as np
import pytest
from click.testing import CliRunner
from msgspec.structs import asdict, replace

from medoid.api.jobs import JobInfo
from medoid.api.operations import NodeState
from medoid.catalog import coordinators, etcd, records
from medoid.catalog.clock import TIME
from medoid.catalog.data import BLOBS
from medoid.catalog.jobs import JobCatalog, job_blob
from medoid.catalog.least_release import EARLIER_STEWARD
from medoid.cli import admin
from medoid.coordinator.members import CHANGED, NODES
from medoid.coordinator.upgrade import RELEASE_0_3
from medoid.errors import Conflict, Error, Unavailable
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.protocol.nodes import Join, NodeInfo
from tests.data.helpers import Tracked, coordinator
from tests.support.cluster import eventually, until

VECTORS = np.random.default_rng(0).normal(size=(300, 4)).astype("float32")


@pytest.fixture
def deaf_url():
    with socket.socket() as bound:
        bound.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{bound.getsockname()[1]}"


def in_catalog(cluster, step):
    async def run():
        async with cluster.etcd() as store:
            return await step(store)

    return asyncio.run(run())


def leave_running(cluster, result, job, algorithm, **number):
    async def accept(store):
        catalog = JobCatalog(store)
        done = await catalog.get(result.job)
        info = replace(done.info, job=job, state="running", request=replace(done.info.request, **number))
        lists = [
            BLOBS.put(job_blob(info, name), (await BLOBS.get(store, job_blob(done.info, name))).record)
            for name in done.attachments
        ]
        await catalog.create(replace(done, info=info, algorithm=algorithm, digest="earlier"), [], lists)

    in_catalog(cluster, accept)
    return cluster.client().job(job)


@pytest.fixture(scope="module")
def days(cluster):
    points = cluster.client().create_collection("days", dim=4)
    points.insert(range(300), VECTORS, day=np.arange(300) % 7)
    points.snapshot("v1")
    return points


@pytest.mark.parametrize(("objective", "name"), [("rbf", "gamma"), ("coverage", "threshold")])
@pytest.mark.parametrize(
    "body",
    [
        {"k": 5},
        {"k": 5, "snapshot": "v1", "routing": "region", "seed": 3, "timeout": 600, "balance": "day"},
        {"k": 5, "where": ["day > 0", "day < 6"], "given": [4, 2], "exclude": [], "stratify": None},
        {"k": 5, "where": "day > 0", "partial": True, "recompute": True, "allow_missing_given": False},
        {"ids": [9, 1, 30], "exclude": [7]},
    ],
)
def test_an_adopted_job_has_this_release_s_auto_or_its_sender_s_number(cluster, days, body, objective, name):
    """The earlier release records both as a number."""
    values = set()
    for asked in "auto", 0.7:
        message = body | {"collection": "days", "objective": objective, name: asked}
        job = cluster.transport().call("POST", "/v1/jobs", JobInfo, message).job
        expected = cluster.client().job(job).wait()
        result = leave_running(cluster, expected, f"adopted-{job}", 2, **{name: 0.7}).wait()
        assert (result.request, result.ids, result.value) == (expected.request, expected.ids, expected.value)
        values.add(result.value)
    assert len(values) == 2


def test_a_number_whose_origin_cannot_be_told_is_not_adopted(cluster, days):
    scored = days.score([1, 2], objective="rbf", gamma="auto", seed=5)  # a score's record has no seed
    with pytest.raises(Unavailable, match="submit it again"):
        leave_running(cluster, scored, "of-unknown-origin", 2, gamma=0.7).wait()


def test_a_job_that_the_earlier_release_accepted_is_run_by_this_one(cluster):
    points = cluster.client().create_collection("adopted", dim=4)
    points.insert(range(300), VECTORS)
    expected = points.select(5)
    result = leave_running(cluster, expected, "from-before", 1).wait()
    assert (result.algorithm, result.ids) == (ALGORITHM_VERSION, expected.ids)
    # Or a coordinator of that release would give this result for its own.
    assert not in_catalog(cluster, lambda store: JobCatalog(store).answered("earlier"))


def test_only_what_an_earlier_coordinator_could_not_follow_waits_for_it(cluster, deaf_url):
    earlier = coordinators.CoordinatorInfo("laggard", "gone", deaf_url, algorithm=RELEASE_0_3 - 1)
    in_catalog(cluster, lambda store: coordinators.announce(store, earlier))
    points = cluster.client().create_collection("mixed", dim=4, partitions=1, split_at=100)
    points.insert(range(300), VECTORS)
    assert points.snapshot("during").partitions > 1
    job = points.submit(5, snapshot="during")
    assert job.wait().algorithm == ALGORITHM_VERSION
    assert job.keep().kept
    for call in lambda: points.select(2, candidates_ids=[1, 2, 3]), lambda: points.delete([7], purge=True):
        with pytest.raises(Conflict, match=r"until the upgrade is finished.* laggard"):
            call()
    assert points.describe().rows == 300
    for table in "heads", "snapshots":  # which 0.1.0 must refuse after a split, and 0.2.0 must read
        found = in_catalog(cluster, lambda store, table=table: store.scan(f"{table}/{points.info.uid}"))
        assert {json.loads(entry.value)["format"] for entry in found} == {2}

    cluster.run("nodes", "remove", "laggard")
    points.delete([7], purge=True)
    assert points.describe().rows == 299


def test_a_coordinator_that_was_upgraded_before_any_node_says_so(start_cluster):
    async def downgrade(store):
        found = await store.scan("nodes/")
        nodes = {entry.key: replace(records.decode(entry.value, NodeInfo), algorithm=1) for entry in found}
        writes = [etcd.put(key, records.encode(node)) for key, node in nodes.items()]
        await store.txn((), [*writes, etcd.put("nodes-changed", b"")])

    cluster = start_cluster(nodes=3, coordinators=1)
    in_catalog(cluster, downgrade)
    assert "upgrade nodes" in cluster.run("status", code=3).stdout
    cluster.restart("node-0")
    cluster.wait_healthy()


async def test_once_files_may_be_in_the_new_format_no_earlier_node_joins(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1)
    rows = Tracked(cluster)
    rows.insert([1, 2])
    rows.snapshot()
    async with coordinator(cluster) as data:
        members = data.context.members
        fields = asdict(members.nodes["node-0"]) | {
            "release": 4,
            "as_of": data.context.etcd.revision,
        }
        with pytest.raises(Conflict, match=r"node-0 .* earlier release"):
            await members.join(Join(**fields), memoryview(b""))


async def test_once_files_may_be_in_the_new_format_an_earlier_coordinator_can_do_nothing(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1)
    rows = Tracked(cluster)
    rows.insert([1, 2])
    rows.snapshot()
    async with coordinator(cluster) as data:
        store = data.context.etcd

        async def is_fenced():
            return json.loads((await store.get(TIME.prefix)).value)["format"] == 5

        await until(is_fenced)
        with mock.patch.object(records, "FORMAT", 4):
            for step in data.clock.refresh, JobCatalog(store).running:  # for any file, and for any job
                with pytest.raises(Error, match="format 5; this release reads up to 4"):
                    await step()
        assert (await store.get(EARLIER_STEWARD.prefix)).lease  # so it is never free

        # It still lets a node of its own release in.
        node = replace(data.context.members.nodes["node-0"], release=RELEASE_0_3)
        await store.txn((), [NODES.put(node.name, node), etcd.put(CHANGED, b"")])

        async def is_turned_away():
            return not (await NODES.get(store, node.name)).record.url

        await until(is_turned_away)
    assert "last ran on node-0: upgrade it" in cluster.run("status", code=3).stdout
    cluster.restart("node-0", "coordinator")
    cluster.wait_healthy()
    rows.check()


def test_no_drain_begins_or_ends_beside_an_earlier_coordinator(start_cluster, deaf_url):
    cluster = start_cluster(nodes=4, coordinators=1)
    earlier = coordinators.CoordinatorInfo("laggard", "gone", deaf_url, algorithm=RELEASE_0_3)

    def dated():
        return in_catalog(cluster, lambda store: NODES.get(store, "node-0")).record.draining_since is not None

    cluster.transport().call("POST", "/v1/nodes/drain", list[str], {"names": ["node-0"]})
    in_catalog(cluster, lambda store: coordinators.announce(store, earlier))
    eventually(lambda: not dated(), what="the drain to be held up")
    assert "still runs on laggard" in cluster.run("nodes", "drain", "node-0", code=2).stderr
    assert not any(node.drained for node in cluster.transport().call("GET", "/v1/nodes", list[NodeState]))
    cluster.run("nodes", "remove", "laggard")
    eventually(dated, what="the drain to go on")


def test_a_drain_does_not_end_on_an_earlier_coordinators_word():
    state = NodeState(name="node-0", machine="m", url="", up=True, draining=True, copies_to_move=0)
    earlier = mock.Mock(**{"call.side_effect": [["node-0"], [state]]})
    with mock.patch.object(admin, "connect", lambda: earlier):
        assert "earlier release" in str(CliRunner().invoke(admin.drain, ["node-0"]).exception)
