"""Counts a job's rounds from the traffic itself: every node stands behind a proxy that takes notes."""

import asyncio
import contextlib
import itertools
import socket
from collections import Counter

import aiohttp
import msgspec
import pytest
from aiohttp import web

from bench.corpus import Corpus
from medoid.api.operations import Status
from medoid.net.loops import first_of, running
from medoid.node.config import NodeConfig
from medoid.node.server import run_node
from medoid.protocol import outputs, tasks
from tests.support.cluster import eventually

DATA = Corpus(24_000, dim=32, seed=5)
PARTITIONS = 12
RPCS = {rpc.path: rpc for rpc in (outputs.PULL, outputs.LEND, outputs.PIECE)}


def listen():
    listener = socket.create_server(("127.0.0.1", 0))
    return listener, f"http://127.0.0.1:{listener.getsockname()[1]}"


async def proxy(listener, target, traffic):
    async def forward(request):
        body = await request.read()
        if rpc := RPCS.get(request.path[request.path.index("/rpc/") :]):
            head = body[8 : 8 + int.from_bytes(body[:8], "little")]
            traffic.append(msgspec.msgpack.decode(head, type=rpc.message))
        headers = {"Authorization": request.headers["Authorization"]}
        async with session.post(target + request.path, data=body, headers=headers) as reply:
            return web.Response(status=reply.status, body=await reply.read())

    async def forward_line(request):
        async def pump(source, sink, take):
            async for frame in source:
                take(frame.data)
                await sink.send_bytes(frame.data)

        def note(data):
            traffic.extend(msgspec.msgpack.decode(data, type=list[tasks.Command]))

        await (front := web.WebSocketResponse()).prepare(request)
        headers = {"Authorization": request.headers["Authorization"]}
        async with session.ws_connect(target + request.path, headers=headers) as back:
            await first_of(pump(front, back, note), pump(back, front, lambda _: None))
        return front

    app = web.Application(client_max_size=1 << 30)
    app.router.add_post("/{path:.*}", forward)
    app.router.add_get("/{node}" + tasks.LINE, forward_line)
    runner = web.AppRunner(app, shutdown_timeout=0.1)
    await runner.setup()
    async with aiohttp.ClientSession() as session, contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(runner.cleanup)
        await web.SockSite(runner, listener).start()
        await asyncio.Event().wait()


def watched_node(cluster, slot, traffic):
    (front, url), (back, hidden) = listen(), listen()
    config = NodeConfig(
        name=slot.name,
        machine=slot.machine,
        origin=url,
        data_dir=cluster.data_dir(slot.name),
        box_dir=cluster.dir / "box" / slot.name,
        coordinators=tuple(cluster.urls),
        security=cluster.security,
        cores=1,
        memory=4 << 30,
    )
    return proxy(front, hidden, traffic), run_node(config, back)


def count_rounds(traffic):
    """A round is a wave of transfers between two waves of tasks. The last, in which the finalists go out
    to the partitions, includes its replies."""
    runs = [call for call in traffic if isinstance(call, tasks.Run)]
    started = [(run.order.stage, start.task.partitions) for run in runs for start in run.starts.values()]
    reading = {stage: bool(partitions) for stage, partitions in started}
    reads = Counter(partition for _, partitions in set(started) for partition in partitions)
    assert [reads[partition] for partition in range(PARTITIONS)] == [2] * PARTITIONS

    receivers, running_now = [], None
    for call in traffic:
        if isinstance(call, tasks.Run):
            running_now = call.order.stage
        elif isinstance(call, outputs.Piece) and call.table.file:
            continue  # the snapshot's frame
        elif not isinstance(call, tasks.Command):
            receivers.append(running_now)
    waves = [stage for stage, _ in itertools.groupby(receivers)]
    scoring = [stage for stage, reads_data in reading.items() if reads_data][-1]
    return waves.index(scoring) + 1


@pytest.mark.parametrize("routing", ["hash", "region"])
async def test_a_job_takes_two_or_three_rounds(start_cluster, routing):
    cluster, traffic = start_cluster(nodes=6), []
    cluster.kill("node")

    def use_cluster():
        eventually(lambda: cluster.transport().call("GET", "/v1/status", Status).healthy)
        points = cluster.client().create_collection("points", dim=DATA.dim, partitions=PARTITIONS)
        points.insert(range(len(DATA)), DATA[:])
        points.snapshot("v1")
        for capacity, rounds in (None, 2), (2_000, 3):
            traffic.clear()
            result = points.select(200, snapshot="v1", routing=routing, merge_capacity=capacity)
            assert count_rounds(traffic) == result.rounds == rounds
            ran = {call.order.stage for call in traffic if isinstance(call, tasks.Run)}
            assert ran == {stage.name for stage in result.trace if stage.round}

    parts = (part for slot in cluster.slots("node") for part in watched_node(cluster, slot, traffic))
    async with running(*parts):
        await asyncio.to_thread(use_cluster)
