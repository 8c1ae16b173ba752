"""Request bodies past a team's allowance, on a server of their own."""

import asyncio

import pytest
from aiohttp import test_utils, web

from medoid.coordinator.http import bodies
from medoid.errors import Busy

BODY = bytes(1 << 20)


@pytest.mark.parametrize(("query", "statuses"), [("", [200] * 2 + [429] * 4), ("?part=0", [200] * 6)])
async def test_parts_of_imports_wait_for_room_and_other_bodies_are_refused(monkeypatch, query, statuses):
    monkeypatch.setattr(bodies, "MAX_HELD_FOR_TEAM", 2 * len(BODY))
    receiver, arrived, held, all_there = bodies.Bodies(), [], set(), asyncio.Event()

    async def handle(request):
        arrived.append(request)
        if len(arrived) == len(statuses):
            all_there.set()
        try:
            async with receiver.receive(request, "team") as body:
                held.add(id(request))
                await all_there.wait()
                assert len(held) <= 2 and body == BODY
                held.remove(id(request))
        except Busy:
            return web.Response(status=429)
        return web.Response()

    app = web.Application()
    app.router.add_post("/", handle)
    async with test_utils.TestClient(test_utils.TestServer(app)) as client:
        replies = await asyncio.gather(*(client.post("/" + query, data=BODY) for _ in statuses))
    assert sorted(reply.status for reply in replies) == statuses
