"""A process that is told to stop ends its requests quietly, however busy it is."""

import asyncio
import signal
import socket
import time

import aiohttp
from aiohttp import web

from medoid.net.security import Security
from medoid.net.server import make_app, run_until_signalled

REQUESTS = 30


async def test_requests_end_in_every_turn_of_the_loop_after_sigterm(caplog):
    """So one ends just as its time runs out. The last would never end."""
    all_came, ended = asyncio.Barrier(REQUESTS + 2), asyncio.Semaphore(0)

    async def slow(request):
        try:
            await all_came.wait()
            if (turns := int(request.match_info["turns"])) == REQUESTS:
                await asyncio.Event().wait()
            for _ in range(turns):
                await asyncio.sleep(0)
            time.sleep(0.03)
            return web.Response()
        finally:
            ended.release()

    async def ask(turns):
        async with session.get(f"http://127.0.0.1:{port}/slow/{turns}") as reply:
            return reply.status

    app, listener = make_app(Security("secret")), socket.create_server(("127.0.0.1", 0))
    app.router.add_get("/slow/{turns}", slow)
    port = listener.getsockname()[1]
    serving = asyncio.create_task(run_until_signalled(app, listener))
    async with asyncio.timeout(60), aiohttp.ClientSession() as session:
        asking = asyncio.gather(*map(ask, range(REQUESTS + 1)), return_exceptions=True)
        await all_came.wait()
        signal.raise_signal(signal.SIGTERM)
        await serving
        outcomes = await asking
        for _ in outcomes:
            await ended.acquire()
    assert outcomes[0] == 200 and isinstance(outcomes[-1], aiohttp.ClientConnectionError)
    assert [record for record in caplog.records if record.exc_info] == []
