"""Bulk work outlasts a silence after which other calls are given up."""

import asyncio
import socket

import pytest
from aiohttp import web

from medoid.net import peers as module
from medoid.net.peers import Peers, Unreachable, patiently
from medoid.net.security import Security
from medoid.net.server import PING, make_app


@pytest.mark.parametrize("wakes", [True, False])
async def test_a_patient_call_outlives_an_ordinary_one_but_not_for_ever(monkeypatch, wakes):
    monkeypatch.setattr(module, "_BULK_GRACE", 3600)
    monkeypatch.setattr(module, "_FIRST_PATIENCE", 0.2)
    security = Security("secret")
    async with Peers(security) as peers:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            url = f"http://127.0.0.1:{listener.getsockname()[1]}"
            with patiently():
                patient = asyncio.create_task(peers.call(url, PING, None))
            with pytest.raises(Unreachable):
                await peers.call(url, PING, None)
            await asyncio.sleep(0.2)
            assert not patient.done()
            if wakes:
                await (runner := web.AppRunner(make_app(security), shutdown_timeout=0.1)).setup()
                await web.SockSite(runner, listener).start()
                await patient
                await runner.cleanup()
            else:
                calls = peers._peers[url].calls
                calls.update({key: call._replace(began=call.began - 3600) for key, call in calls.items()})
                with pytest.raises(Unreachable):
                    await patient
