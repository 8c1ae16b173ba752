"""Work in the background neither dies unseen nor trips over its own end."""

import asyncio
import errno
import gc
import resource
from unittest import mock

import pytest
from aiohttp import web

from medoid.errors import Unavailable
from medoid.net.grouping import Groups
from medoid.net.loops import SingleFlight, every, running
from medoid.net.peers import Peers
from medoid.net.security import Security
from medoid.net.server import make_app, serve_line
from medoid.node.box.memory import Heap
from medoid.protocol.dispatch import Dispatcher
from medoid.protocol.nodes import node_url
from medoid.protocol.tasks import LINE

SECURITY = Security("secret")


async def test_a_failure_ends_the_block():
    async def fail():
        raise OSError(errno.EMFILE, "no descriptors")

    with pytest.raises(OSError, match="no descriptors"):
        async with asyncio.timeout(60), running(asyncio.sleep(0), fail()):
            await asyncio.Event().wait()


async def test_so_does_a_cancellation_that_nobody_asked_for():
    async def wait_in_vain():
        (future := asyncio.Future()).cancel()
        await future

    with pytest.raises(RuntimeError, match="cancelled"):
        async with asyncio.timeout(60), running(wait_in_vain()):
            await asyncio.Event().wait()


async def test_the_blocks_own_timeout_is_its_own():
    with pytest.raises(TimeoutError):
        async with running(asyncio.Event().wait()), asyncio.timeout(0):
            await asyncio.Event().wait()


def test_memory_is_measured_with_no_descriptor_to_spare():
    heap, limits = Heap(), resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    try:
        size = heap.size()
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert size > 0


@pytest.fixture
async def listen():
    runners = []

    async def start(app):
        runners.append(runner := web.AppRunner(app, shutdown_timeout=0.1))
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        return f"http://127.0.0.1:{runner.addresses[0][1]}"

    yield start
    for runner in runners:
        await runner.cleanup()


async def test_a_closed_line_leaves_no_deadline_for_a_failed_ping_to_move(listen):
    app = make_app(SECURITY)
    serve_line(app, LINE, lambda line: line.receive())
    url = await listen(app)
    async with Peers(SECURITY) as peers, asyncio.timeout(60):
        dispatcher = Dispatcher(peers)
        async with running(dispatcher.run()):
            link = dispatcher.connect(url)
            while not link._deadline:
                await asyncio.sleep(0.01)
        assert link._deadline is None


async def test_only_the_node_that_is_meant_is_up(listen):
    node, coordinator = await listen(make_app(SECURITY, "a:1-0")), await listen(make_app(SECURITY))
    stranger = await listen(make_app(Security("another cluster's"), "a:1-0"))
    async with Peers(SECURITY) as peers, asyncio.timeout(60):
        while not await peers.probe(node_url(node, "a:1-0")):
            pass
        for url in node, node_url(node, "b-0"), node_url(coordinator, "a:1-0"), node_url(stranger, "a:1-0"):
            assert not await peers.probe(url)


async def test_a_repeated_step_outlives_work_that_was_cancelled_under_it():
    steps = asyncio.Queue()

    async def step():
        steps.put_nowait(None)
        (future := asyncio.Future()).cancel()
        await future

    async with asyncio.timeout(60), running(every(0, step)):
        assert [await steps.get(), await steps.get()] == [None, None]


async def logged_after(tasks, caplog):
    await asyncio.wait(tasks)
    tasks.clear()
    await asyncio.sleep(0)
    gc.collect()
    return [record.getMessage().partition("\n")[0] for record in caplog.records]


async def test_shared_work_may_fail_after_its_last_caller_has_left(caplog):
    gc.collect()  # what earlier tests have left
    caplog.clear()
    tasks, begun = [], asyncio.Event()

    async def fail_on_the_way_out():
        tasks.append(asyncio.current_task())
        begun.set()
        try:
            await asyncio.Event().wait()
        finally:
            raise Unavailable("a file turns out to be damaged")

    async with running(SingleFlight().run("key", fail_on_the_way_out)):
        await begun.wait()
    assert await logged_after(tasks, caplog) == []


async def test_work_that_nobody_awaits_says_why_it_failed(caplog):
    tasks = []

    async def run(items):
        tasks.append(asyncio.current_task())
        return items

    gather = mock.AsyncMock(side_effect=Unavailable("no answer"))
    assert await Groups(run, 1, 60, gather).join("item", 0) == "item"
    assert "Groups._serve must wait: no answer" in await logged_after(tasks, caplog)
