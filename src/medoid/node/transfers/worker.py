"""Where a transfer's work runs on a node: behind small jobs, for its team, and within its locations."""

import asyncio
import concurrent.futures
import os
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager, contextmanager
from functools import partial
from typing import Any, TypeVar

import msgspec

from medoid.api.locations import LOCAL
from medoid.node.box.board import BACKGROUND, Board, Need, Turn
from medoid.node.config import NodeConfig
from medoid.node.transfers.reading_process import NICENESS
from medoid.protocol.transfers import Reach
from medoid.readers.confinement import Confinement

T = TypeVar("T")
Run = Callable[[Callable[[], Any]], Awaitable[Any]]

_HOLDS_CORE = 3.0  # seconds. After that it is more likely waiting for a server, and must not hold up jobs


class Worker:
    def __init__(self, config: NodeConfig, board: Board) -> None:
        self._own = [f"{LOCAL}{folder.absolute()}/" for folder in (config.data_dir, config.box_dir)]
        self.most_read = config.memory // 8
        self._board = board

    def confined(self, reach: Reach) -> Callable[[], Confinement]:
        """It can be sent to a reading process."""
        reach = msgspec.structs.replace(reach, barred=reach.barred + self._own)
        return partial(Confinement, reach, self.most_read)

    def confinement(self, reach: Reach) -> Confinement:
        return self.confined(reach)()

    def room(self, team: str, memory: int) -> AbstractAsyncContextManager[Turn]:
        return self._board.turn(Need(memory, threads=1, team=team, size=BACKGROUND))

    @asynccontextmanager
    async def turn(self, team: str, memory: int) -> AsyncIterator[Run]:
        """The memory is kept for the block, and a core for the one function that it runs."""
        async with self.room(team, memory) as turn:

            async def run(work: Callable[[], T]) -> T:
                with holding_core(turn):
                    return await in_background(work)

            yield run


@contextmanager
def holding_core(turn: Turn) -> Iterator[None]:
    timer = asyncio.get_running_loop().call_later(_HOLDS_CORE, turn.give_up_cores)
    try:
        yield
    finally:
        timer.cancel()
        turn.give_up_cores()


async def in_background(work: Callable[[], T]) -> T:
    """In a thread of low priority that nothing waits for, since a dead mount may never let it go."""
    outcome = concurrent.futures.Future[T]()

    def run() -> None:
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), min(os.nice(0) + NICENESS, 19))
        if outcome.set_running_or_notify_cancel():
            try:
                outcome.set_result(work())
            except BaseException as error:
                outcome.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return await asyncio.wrap_future(outcome)
