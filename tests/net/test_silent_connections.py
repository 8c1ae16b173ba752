"""A connection that needs no token cannot be held for ever."""

import asyncio
import socket

from medoid.net import server
from medoid.net.security import Security


async def test_only_a_connection_whose_headers_never_end_is_closed(monkeypatch):
    monkeypatch.setattr(server, "_FIRST_HEADERS", 2.0, raising=False)
    listener = socket.create_server(("127.0.0.1", 0))
    serving = asyncio.create_task(server.run_until_signalled(server.make_app(Security("secret")), listener))
    connections = []
    for end in b"\r\n", b"":
        reader, writer = await asyncio.open_connection(*listener.getsockname())
        writer.write(b"GET / HTTP/1.1\r\nHost: medoid\r\n" + end)
        connections.append((reader, writer))
    (answered, _), (silent, _) = connections
    try:
        async with asyncio.timeout(30):
            assert await silent.read() == b""
            assert (await answered.read(1 << 16)).startswith(b"HTTP/1.1")
        assert not answered.at_eof()
    finally:
        serving.cancel()
        for _, writer in connections:
            writer.close()
        await asyncio.gather(serving, return_exceptions=True)
