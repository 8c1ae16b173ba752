"""Work that stands still for a local or passing cause goes on, here or elsewhere."""

import asyncio
import errno
import time
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from medoid.catalog.data import BLOBS
from medoid.catalog.jobs import JobCatalog, driving
from medoid.coordinator.jobs.driver import Stuck
from medoid.coordinator.jobs.execution import HAND_OVER_SECONDS
from medoid.coordinator.jobs.executor import Executor
from medoid.coordinator.jobs.requests import Requests
from medoid.coordinator.jobs.run import Run
from medoid.coordinator.jobs.service import Jobs
from medoid.errors import Unavailable
from medoid.net.peers import Peers
from medoid.node.box.board import Board, Need
from medoid.protocol.dispatch import Dispatcher
from tests.data.helpers import Tracked, coordinator, copies
from tests.support.cluster import eventually
from tests.support.stepping import Stepper

pytestmark = pytest.mark.simulated


@pytest.fixture
def rows(cluster):
    rows = Tracked(cluster, partitions=1)
    rows.insert(range(300))
    rows.snapshot("v1")
    return rows


def let_reach_nodes(data, are_up):
    peers, nodes = data.context.peers, data.context.members.nodes
    peers.is_up = lambda _: are_up
    peers.down = lambda: [] if are_up else [node.url for node in nodes.values()]


async def driven_elsewhere(cluster, data, rows, trouble):
    """A run in this process, of a job that another coordinator has adopted."""
    catalog = JobCatalog(data.context.etcd)
    done = await catalog.get(cluster.client().collection(rows.name).select(3, snapshot="v1").job)
    record = replace(done, info=replace(done.info, job=f"of-{rows.name}", state="running"))
    await catalog.create(record, [], [driving(record.info.job, cluster.urls[0], 0)])
    data.snapshots.of_job = mock.AsyncMock(side_effect=trouble)
    return catalog, Run(catalog, data, Executor(data.context, data), Requests(data.blobs), record)


@pytest.mark.parametrize("trouble", [Unavailable("the layout cannot be read"), OSError(errno.EMFILE, "")])
async def test_a_job_that_cannot_read_its_snapshot_counts_as_stalled(cluster, rows, trouble):
    async with coordinator(cluster) as data, asyncio.timeout(60):
        _, run = await driven_elsewhere(cluster, data, rows, trouble)
        while run.stalled_for <= HAND_OVER_SECONDS:
            assert not run.task.done()
            await asyncio.sleep(0.1)
        run.leave()


async def test_a_coordinator_cannot_refuse_a_job_that_it_no_longer_drives(cluster, rows):
    async with coordinator(cluster) as data:
        catalog, run = await driven_elsewhere(cluster, data, rows, Stuck("gave up"))
        await run.task
        assert (await catalog.get(run.info.job)).info.state != "refused"


@pytest.mark.parametrize(("still_waits_for", "offers_in_all"), [(None, 2), ("partition 3", 1)])
async def test_a_job_is_offered_once_in_each_outage(cluster, monkeypatch, still_waits_for, offers_in_all):
    monkeypatch.setattr("medoid.coordinator.jobs.service.HAND_OVER_SECONDS", 0)
    async with coordinator(cluster) as data:
        jobs = Jobs(data.context, data, Executor(data.context, data))
        jobs.catalog = mock.AsyncMock()
        jobs.catalog.running.return_value = {"job": mock.Mock(driver=data.context.config.url)}
        run = jobs._runs["job"] = mock.Mock(stalled_for=10)
        offers = []
        for is_up in False, False, True, False, False:
            let_reach_nodes(data, is_up)
            run.info.waiting_for = still_waits_for if is_up else "partition 3"
            await jobs.oversee()
            offers.append(jobs.catalog.resign.await_count)
        assert offers == [1, 1, 1, offers_in_all, offers_in_all]


async def test_a_coordinator_that_is_still_cut_off_leaves_anothers_offer_to_the_third(cluster):
    async with coordinator(cluster) as data:
        jobs = Jobs(data.context, data, Executor(data.context, data))
        jobs.catalog, jobs._claim = mock.AsyncMock(), mock.AsyncMock()
        let_reach_nodes(data, False)
        jobs._runs["job"] = mock.Mock(stalled_for=10)
        with mock.patch("medoid.coordinator.jobs.service.time") as clock:
            claims = []
            for now, driver in (0, data.context.config.url), (10, cluster.urls[0]), (11, None), (20, None):
                clock.monotonic.return_value = now
                jobs.catalog.running.return_value = {"job": mock.Mock(driver=driver)}
                await jobs.oversee()
                jobs._runs.clear()
                claims.append(jobs._claim.await_count)
        assert claims == [0, 0, 0, 1]


async def test_a_query_at_a_coordinator_that_reaches_no_node_is_soon_left_to_the_others(cluster, rows):
    async with coordinator(cluster) as data, asyncio.timeout(60):
        snapshot = await data.snapshots.take(rows.name, "v1")
        await data.snapshots.partitions(snapshot)
        let_reach_nodes(data, False)
        with pytest.raises(Unavailable, match=r"partition 0 .* is out of reach"):
            await Executor(data.context, data).describe("team", snapshot)


@pytest.mark.real
async def test_a_line_whose_bytes_are_not_taken_is_given_up(cluster):
    async with coordinator(cluster) as data, Peers(cluster.security) as peers, asyncio.timeout(60):
        dispatcher, url = Dispatcher(peers), data.context.members.nodes["node-0"].url
        link = dispatcher.connect(url)
        while not link._deadline:
            await asyncio.sleep(0.01)
        cluster.pause("node-0")
        try:
            dispatcher.release(url, "x" * (64 << 20), [])  # no answer is owed to this
            await asyncio.shield(link.task)
        finally:
            cluster.resume("node-0")


@pytest.mark.real
async def test_a_task_that_waits_for_its_turn_follows_its_files(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1, memory="2G")
    steward = await asyncio.to_thread(Stepper(cluster).take_over)
    rows = Tracked(cluster, partitions=1)
    rows.insert(range(300))
    rows.snapshot("v1")
    (old,) = (await asyncio.to_thread(rows.layout)).tablets[0].segments
    board = Board(cluster.dir / "box", 1, 1 << 40)
    beating = asyncio.create_task(board.run())

    def outlast_the_files():
        job = rows.http.call(
            "POST", "/v1/jobs", message={"collection": rows.name, "snapshot": "v1", "ids": [1]}
        )
        waiting = cluster.client().job(job["job"])
        eventually(lambda: len(board._live()) > 1, 60, "the task")
        rows.insert([1000])
        rows.snapshot()
        steward.run_until(
            lambda: not any(old.file.name in path.name for path in copies(cluster)), 180, "collection"
        )
        return waiting

    async with board.turn(Need(1 << 36)):
        job = await asyncio.to_thread(outlast_the_files)
    beating.cancel()
    job.wait()
    assert not [line for line in cluster.log("coordinator") if "is not here" in str(line)]


async def test_a_frame_with_no_copy_left_is_made_again(cluster, rows):
    cluster.client().collection(rows.name).select(3, snapshot="v1")
    async with coordinator(cluster) as data:
        (frame,) = await BLOBS.scan(data.context.etcd, f"shared-frames/{rows.info['uid']}/")
        expected = bytes(await data.blobs.read(frame.key))
        for path in copies(cluster, "blob"):
            if frame.record.name in path.name:
                path.unlink()
        cluster.client().collection(rows.name).select(3, snapshot="v1", recompute=True)
        assert bytes(await data.blobs.read(frame.key)) == expected


@pytest.mark.real
def test_a_download_turns_from_a_paused_coordinator(cluster):
    client = cluster.client()
    points = client.create_collection("download", 1024, partitions=8)
    points.insert(range(20_000), np.ones((20_000, 1024), np.float32))
    tables = points.read_rows(points.snapshot("v1").name)
    count, began = len(next(tables)), time.monotonic()
    serving = cluster.slots("coordinator")[cluster.urls.index(client._transport._last_to_answer)].name
    cluster.pause(serving)
    try:
        assert count + sum(map(len, tables)) == 20_000
        assert time.monotonic() - began < 55  # the socket's own time-out is a minute
    finally:
        cluster.resume(serving)
