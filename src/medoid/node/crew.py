"""Answering a survey for all the nodes of this machine."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable

from aiohttp import web

from medoid.errors import Error
from medoid.net.peers import Peers
from medoid.net.server import serve
from medoid.protocol.crews import ASK_CREW, Answers, Questions
from medoid.protocol.files import INVENTORY, Inventory
from medoid.protocol.nodes import is_same_node

_WAIT = 1.0  # seconds; a slower node must not hold up the others' answers


class Crew:
    def __init__(self, url: str, peers: Peers, inventory: Callable[[str], Awaitable[Inventory]]) -> None:
        self._url = url
        self._peers = peers
        self._inventory = inventory
        self._asked_at = time.monotonic()

    def add_routes(self, app: web.Application) -> None:
        serve(app, ASK_CREW, self.answer)
        serve(app, INVENTORY, self._answer_alone)

    def unasked_for(self) -> float:
        return time.monotonic() - self._asked_at

    async def _answer_alone(self, version: str, _: memoryview) -> Inventory:
        self._asked_at = time.monotonic()
        return await self._inventory(version)

    async def answer(self, questions: Questions, _: memoryview) -> Answers:
        answers: Answers = {}
        self._asked_at = time.monotonic()

        async def ask(url: str, version: str | None) -> None:
            if is_same_node(url, self._url):
                answers[url] = None if version is None else await self._inventory(version)
            else:
                answers.update(await self._peers.call(url, ASK_CREW, {url: version}))

        async def ask_briefly(url: str) -> None:
            with contextlib.suppress(Error, TimeoutError):
                async with asyncio.timeout(_WAIT):  # unlike the call's own, this does not mark it as down
                    await ask(url, questions[url])

        await asyncio.gather(*map(ask_briefly, questions))
        return answers
