"""The transport, against a real server process."""

import asyncio
import contextlib
import gc
import os
import signal
import socket
import subprocess
import sys
import time
import weakref
from functools import partial

import numpy as np
import pytest
import uvloop

from medoid.errors import NotFound, Unavailable
from medoid.net.hangups import worth_logging
from medoid.net.hedging import Hedges
from medoid.net.loops import SingleFlight
from medoid.net.peers import PATIENCE, Peers, Unreachable
from medoid.net.security import Security
from medoid.net.server import make_app, run_until_signalled, serve
from medoid.net.wire import Rpc, WithBulk

SECURITY = Security("secret")
ECHO = Rpc("echo", float, float)


async def echo(seconds, bulk):
    if seconds < 0:
        raise NotFound("no such time")
    await asyncio.sleep(seconds)
    return WithBulk(seconds, [bulk[:3], bulk[3:]])


@pytest.fixture
def server():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        process = subprocess.Popen(
            [sys.executable, __file__, str(listener.fileno())], pass_fds=[listener.fileno()]
        )
        process.url = f"http://127.0.0.1:{listener.getsockname()[1]}"
    yield process
    process.kill()
    process.wait()


@pytest.fixture
async def peers(server):
    async with Peers(SECURITY) as peers:
        while not await peers.probe(server.url):
            assert server.poll() is None
        yield peers


async def test_idle_connections_are_bounded(peers, server, monkeypatch):
    monkeypatch.setattr("medoid.net.peers._MOST_IDLE", 8)
    async with Peers(SECURITY) as other:
        for _ in range(2):
            await asyncio.gather(*(other.call(server.url, ECHO, 0.0) for _ in range(40)))
            assert 0 < sum(map(len, other._session.connector._conns.values())) <= 8


@pytest.mark.parametrize("size", [0, 5, 1 << 20, (9 << 20) + 1])
async def test_bulk_bytes_arrive_whole_and_aligned(server, peers, size):
    sent = np.random.default_rng(size).bytes(size)
    reply, received = await peers.fetch(server.url, ECHO, 0.0, [sent])
    assert (reply, received) == (0.0, sent)
    assert not size or np.frombuffer(received, np.uint8).ctypes.data % 8 == 0


@pytest.mark.parametrize("is_overtaken", [False, True])
def test_a_body_that_a_paused_peer_never_took_is_freed_with_no_collector(server, is_overtaken):
    async def race(peers, body):
        attempts = [partial(peers.call, server.url, ECHO, 0.0, [body], 1)]
        if is_overtaken:
            await Hedges(1).first_answer([*attempts, partial(asyncio.sleep, 0)], 0.3, "no echo")
        else:
            with contextlib.suppress(Unavailable):  # pytest.raises would keep the frames
                await Hedges(1).first_answer(attempts, 0.3, "no echo")
                pytest.fail("a paused peer answered")

    async def run():
        async with Peers(SECURITY) as peers:
            while not await peers.probe(server.url):
                assert server.poll() is None
            server.send_signal(signal.SIGSTOP)
            freed = asyncio.Event()
            weakref.finalize(body := np.zeros(64 << 20, np.uint8), freed.set)
            await race(peers, body.data)
            del body
            await asyncio.wait_for(freed.wait(), 10)

    gc.disable()
    try:
        uvloop.run(run())  # as servers do. Unlike asyncio's own loop, it keeps unsent bytes without a copy
    finally:
        gc.enable()


async def test_an_error_keeps_its_class(server, peers):
    with pytest.raises(NotFound, match="no such time"):
        await peers.call(server.url, ECHO, -1.0)


async def test_a_call_that_the_release_lacks_can_be_tried_elsewhere(server, peers):
    with pytest.raises(Unavailable, match="release that has no /rpc/tasks"):
        await peers.call(server.url, Rpc("tasks.run", float, float), 0.0)


async def test_a_call_without_the_secret_is_refused_and_can_be_tried_elsewhere(server, peers):
    """As Unauthorized it would reach a team, whose token is not to blame."""
    async with Peers(Security("guess")) as stranger:
        with pytest.raises(Unreachable, match="needs the cluster's secret"):
            await stranger.call(server.url, ECHO, 0.0)


async def test_work_that_outlasts_the_session_finds_its_peer_unreachable(server):
    async with Peers(SECURITY) as peers:
        pass
    with pytest.raises(Unreachable, match="stopping"):
        await peers.call(server.url, ECHO, 0.0)
    with pytest.raises(Unreachable, match="stopping"):
        async with peers.watching(server.url, None):
            await peers.open_line(server.url, "/line")
    assert not await peers.is_gone(server.url)


def test_only_a_fault_is_logged_of_work_that_the_end_of_the_process_cuts_short(caplog):
    async def work(error):
        try:
            await asyncio.Event().wait()
        finally:
            raise error

    async def main():
        tasks.extend(asyncio.create_task(work(error)) for error in (Unavailable("stopping"), KeyError()))
        await asyncio.sleep(0)

    tasks = []
    asyncio.run(main())
    assert len(caplog.records) == 2
    assert [record.exc_info[0] for record in filter(worth_logging, caplog.records)] == [KeyError]


async def test_only_a_peer_whose_process_has_ended_is_gone(server, peers):
    assert not await peers.is_gone(server.url)
    server.send_signal(signal.SIGSTOP)
    assert not await peers.is_gone(server.url)
    server.kill()
    server.wait()
    assert await peers.is_gone(server.url)


async def test_a_busy_peer_is_waited_for_and_a_paused_one_is_not(server, peers):
    assert await peers.call(server.url, ECHO, 2 * PATIENCE, timeout=None) == 2 * PATIENCE
    os.kill(server.pid, signal.SIGSTOP)
    with pytest.raises(Unreachable):
        await peers.call(server.url, ECHO, 0.0, timeout=None)
    assert not peers.is_up(server.url)
    os.kill(server.pid, signal.SIGCONT)
    while not peers.is_up(server.url):
        await asyncio.sleep(0.05)


async def test_long_work_outlasts_a_stall_that_ends_a_new_call(server, peers, monkeypatch):
    monkeypatch.setattr("medoid.net.peers._MOST_GRACE", 600)
    async with peers.watching(server.url, None) as deadline:
        peers.expect(server.url, deadline, began=time.monotonic() - 1200)
        server.send_signal(signal.SIGSTOP)
        with pytest.raises(Unreachable):
            await asyncio.create_task(peers.call(server.url, ECHO, 0.0, timeout=None))
        await asyncio.sleep(0.3)
        assert not deadline.expired()


async def test_a_late_answer_to_a_ping_still_counts(server, peers):
    server.send_signal(signal.SIGSTOP)
    assert not await peers.probe(server.url)
    server.send_signal(signal.SIGCONT)
    await peers._peers[server.url].late_ping
    assert peers.is_up(server.url)


async def test_a_call_that_runs_out_of_time_does_not_give_up_a_peer_that_answers(server, peers):
    with pytest.raises(Unreachable):
        async with peers.watching(server.url, None) as deadline:
            await peers.call(server.url, ECHO, 0.0)
            deadline.reschedule(0)
            await asyncio.Event().wait()
    assert peers.is_up(server.url)


async def test_a_call_gets_more_time_while_several_peers_answer_late(server, peers, monkeypatch):
    async with peers.watching(server.url, 100) as deadline:
        limit = deadline.when()
        for other in "abcd":  # all at once, as after a pause
            peers._overload.note_late_answer(other)
        assert not peers._overload.is_on()
        monkeypatch.setattr("medoid.net.overload._APART", -1)
        for other in "abcd":
            peers._overload.note_late_answer(other)
        while deadline.when() == limit:
            await asyncio.sleep(0.05)
        assert deadline.when() == limit + 300


async def test_callers_share_a_run_until_the_last_one_leaves():
    flights, runs = SingleFlight(), []

    async def work():
        runs.append(asyncio.current_task())
        await asyncio.Event().wait()

    callers = [asyncio.create_task(flights.run("key", work)) for _ in range(2)]
    for caller, cancelled in zip(callers, [False, True], strict=True):
        await asyncio.sleep(0.01)
        caller.cancel()
        await asyncio.sleep(0.01)
        assert [run.cancelled() for run in runs] == [cancelled]


if __name__ == "__main__":
    app = make_app(SECURITY)
    serve(app, ECHO, echo)
    asyncio.run(run_until_signalled(app, socket.socket(fileno=int(sys.argv[1]))))
