"""A coordinator's side of `deputies`: a member that misses a revision has a deputy told in its place.

That goes for reads too, since a repeated request is acknowledged on reading its receipt.
"""

import asyncio
import time
from collections.abc import Awaitable
from functools import partial

from medoid.catalog.etcd import Answer, Etcd
from medoid.catalog.latencies import Latencies
from medoid.catalog.member.config import client_url, keeper_address
from medoid.catalog.member.roster import DEPUTIES, Deputies
from medoid.errors import Error, Unavailable
from medoid.keeper.deputies import TELL, Commit
from medoid.keeper.disk import Position
from medoid.net.addresses import Address
from medoid.net.hedging import Hedges
from medoid.net.loops import all_of
from medoid.net.peers import Peers

_TRY_ANOTHER_AFTER = 0.1  # seconds
_FAILURE = 1.0  # counts as so many seconds


class Absentees:
    def __init__(self, keepers: Peers) -> None:
        self._keepers = keepers
        self._latencies = Latencies()
        self._covered = "", 0

    async def cover(self, store: Etcd, answer: Answer, second: Awaitable[str]) -> None:
        """`second` gives the member that has confirmed the answer."""
        if answer.cluster == self._covered[0] and answer.revision <= self._covered[1]:
            return
        named = [DEPUTIES.decode(each).record for each in answer.own if each.key.startswith(DEPUTIES.prefix)]
        absent = [each for each in named if client_url(each.member) != answer.member]
        await all_of(self._cover(store, answer, second, each) for each in absent)
        await asyncio.shield(second)
        self._covered = answer.cluster, answer.revision

    async def _cover(self, store: Etcd, answer: Answer, second: Awaitable[str], named: Deputies) -> None:
        url = client_url(named.member)

        async def ask() -> None:
            if url != answer.likely_second or url != await asyncio.shield(second):
                await store.require_on(url, answer)

        async def attempt(way: str) -> None:
            began, penalty = time.monotonic(), 0.0
            try:
                await (ask() if way == url else self._tell(store, answer, named.spares))
            except Error as error:
                penalty = _FAILURE
                raise Unavailable(error) from None
            finally:
                self._latencies.note(way, time.monotonic() - began + penalty)

        ways = [url, "deputies"]
        first = self._latencies.choose(url, ways)
        attempts = (partial(attempt, way) for way in dict.fromkeys([first, *ways]))
        silence = f"neither {named.member} nor a spare that stands in for it answers"
        await Hedges(1).first_answer(attempts, _TRY_ANOTHER_AFTER, silence)

    async def _tell(self, store: Etcd, answer: Answer, spares: tuple[Address, ...]) -> None:
        status = await store.call_member(answer.member, "maintenance/status", {}, answer.timeout)
        commit = Commit(answer.cluster, Position(int(status["raftTerm"]), int(status["raftIndex"])))
        keepers = [keeper_address(spare).url(tls=True) for spare in spares]
        calls = (partial(self._keepers.call, url, TELL, commit, timeout=answer.timeout) for url in keepers)
        await Hedges(len(spares)).first_answer(calls, 0, "no spare")
