"""Streamed replies, to readers that misbehave."""

import asyncio
import contextlib
from unittest.mock import AsyncMock

import pyarrow as pa
import pytest
from aiohttp.test_utils import TestServer

from medoid.coordinator.http.tables import stream_tables
from medoid.net.security import Security
from medoid.net.server import make_app


@pytest.fixture
async def ask():
    """Requests an endless stream. Gives the connection's reader, and an event for the stream's end."""
    ended = asyncio.Event()

    async def tables():
        while True:
            yield pa.table({"text": ["x" * 1000] * 1000})

    async def handle(request):
        try:
            return await stream_tables(request, tables(), AsyncMock())
        finally:
            ended.set()

    app = make_app(Security("secret"))
    app.router.add_get("/", handle)
    async with TestServer(app) as server, contextlib.AsyncExitStack() as stack:

        async def send(version):
            reader, writer = await asyncio.open_connection(server.host, server.port)
            stack.callback(writer.close)
            writer.write(f"GET / HTTP/{version}\r\nHost: x\r\n\r\n".encode())
            return reader, ended

        yield send


async def test_a_reader_that_stops_reading_is_cut_off(ask, monkeypatch):
    monkeypatch.setattr("medoid.coordinator.http.tables._STALLED", 0.2)
    reader, ended = await ask("1.1")
    await asyncio.wait_for(ended.wait(), 10)
    with contextlib.suppress(ConnectionError):
        assert not (await reader.read()).endswith(b"\r\n0\r\n\r\n")


async def test_a_protocol_that_cannot_mark_the_end_is_refused(ask):
    reader, _ = await ask("1.0")
    assert b" 400 " in await reader.readline()
