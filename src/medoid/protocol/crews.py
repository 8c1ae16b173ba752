"""Asking all the nodes of a machine through one of them, so that upkeep follows the number of machines."""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

from medoid.errors import Error
from medoid.net.peers import PATIENCE, Peers
from medoid.net.wire import Rpc
from medoid.protocol.files import Inventory
from medoid.protocol.nodes import NodeInfo

Questions = dict[str, str | None]
"""By URL: the version of the last inventory, or None for a mere ping."""
Answers = dict[str, Inventory | None]
"""Of the nodes that answered in time."""

ASK_CREW = Rpc("ask-crew", Questions, Answers)
MANY_NODES = 1024
"""Up to so many, a coordinator keeps connections to each."""
_AT_ONCE, _PINGS_AT_ONCE = 64, MANY_NODES


async def ask_crews(
    peers: Peers, nodes: Iterable[NodeInfo], question: Callable[[NodeInfo], str | None]
) -> Answers:
    """Any node that is not among the answers must be asked itself."""
    crews, turns = defaultdict[int, Questions](dict), asyncio.Semaphore(_AT_ONCE)
    for node in nodes:
        if node.url and peers.answers(node.url):
            crews[node.crew][node.url] = question(node)
    answers: Answers = {}
    are_many = sum(map(len, crews.values())) > MANY_NODES
    patience = (4 if are_many else 2) * PATIENCE

    async def ask(questions: Questions) -> None:
        relay = min(questions)
        async with turns:
            with contextlib.suppress(Error):
                answers.update(await peers.call(relay, ASK_CREW, questions, timeout=patience))
                # Asking thousands directly, because relays were slow, would take a handshake with each.
                if are_many and (rest := {url: questions[url] for url in questions if url not in answers}):
                    answers.update(await peers.call(relay, ASK_CREW, rest, timeout=patience))

    await asyncio.gather(*(ask(questions) for questions in crews.values() if len(questions) > 1))
    return answers


async def roll_call(peers: Peers, nodes: Sequence[NodeInfo]) -> dict[str, float | None]:
    """The URLs of the nodes that answer, with the seconds that a ping took unless it was a neighbour's."""
    urls, turns = [node.url for node in nodes], asyncio.Semaphore(_PINGS_AT_ONCE)
    heard: dict[str, float | None] = {}
    if len(nodes) > MANY_NODES:
        heard = dict.fromkeys(await ask_crews(peers, nodes, lambda _: None))
    if len(nodes) > _AT_ONCE:  # some are then always down, and are tried again in the background
        urls = [url for url in urls if url not in heard and peers.is_up(url)]

    async def ping(url: str) -> None:
        async with turns:
            began = time.monotonic()
            if await peers.probe(url):
                heard[url] = time.monotonic() - began

    await asyncio.gather(*map(ping, urls))
    return heard
