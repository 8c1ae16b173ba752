"""Having files read by a child process, whose memory is kept within that of its turns."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

from medoid.errors import BadRequest, Error, Forbidden, Unavailable
from medoid.net.loops import in_background
from medoid.node.box.board import Board, Turn
from medoid.node.transfers.reading_process import Ended, ReadingProcess, Work
from medoid.node.transfers.worker import Worker, holding_core

_BESIDE_TURNS = 256 << 20  # Python and its libraries, and freed pages
_AN_OPEN_FILE = 192 << 20
_SLACK = 1.5  # a turn's memory is an estimate
_LOOK_EVERY = 0.02
_MOST_PAUSED = 100  # looks, so that a pause of the node too does not count
_KEPT_IDLE = 10.0


class _Watched:
    def __init__(self, board: Board, most: int) -> None:
        """One call may have up to `most` bytes."""
        self.process, self._board, self._most = ReadingProcess(), board, most
        self.awaited: dict[str, float] = {}
        """For what it is kept while it has no call, and until when."""
        self._turns: list[Turn | None] = []
        self._was_too_large = False
        self._watch = in_background(self._keep_within_turns())

    async def call(self, turn: Turn | None, work: Work, answer: Any = None) -> Any:
        self._turns.append(turn)
        try:
            return await self.process.call(work, answer)
        finally:
            self._turns.remove(turn)
            self.awaited[""] = time.monotonic() + _KEPT_IDLE

    async def refusal(self, what: str) -> Error:
        if self._was_too_large:
            return Forbidden(
                f"{what} unfolds to more than the {self._most >> 20:,} MiB that a node has for it"
            )
        if await self.process.has_crashed():
            return BadRequest(f"{what} cannot be read: it has crashed its reader twice, so it may be damaged")
        return Unavailable(f"the process that reads {what} was stopped twice: its machine may lack memory")

    async def _keep_within_turns(self) -> None:
        allowed = 0.0  # it never falls, since freed pages are not given back at once
        paused = 0  # the node would answer its pings, so nobody else would give up on the process
        try:
            while self.process.is_running and (self._turns or self.awaited) and paused < _MOST_PAUSED:
                paused = paused + 1 if self.process.is_paused else 0
                asked = sum(_SLACK * turn.memory if turn else self._most for turn in self._turns)
                beside = _BESIDE_TURNS + _AN_OPEN_FILE * (len(self.awaited.keys() - {""}) + len(self._turns))
                allowed = max(allowed, beside + min(asked, self._most * len(self._turns)))
                if (over := int(self.process.size() - allowed)) > 0 and not await self._grow(over):
                    self._was_too_large = True
                    return
                allowed += max(over, 0)
                await asyncio.sleep(_LOOK_EVERY)
                self.awaited = {why: until for why, until in self.awaited.items() if until > time.monotonic()}
        finally:
            self.process.kill()

    async def _grow(self, more: int) -> bool:
        turn = next(filter(None, self._turns), None)
        if turn is None or _SLACK * (turn.memory + more) > self._most:
            return False
        return await self._board.grow(turn, turn.memory + more)


class Readers:
    """Calls share one process. If that ends, each is tried again alone, which shows whose fault it was."""

    def __init__(self, worker: Worker, board: Board, memory: int) -> None:
        self._worker, self._board, self._most = worker, board, memory // 3
        self._shared: _Watched | None = None

    @contextlib.asynccontextmanager
    async def in_turn(self, team: str, memory: int, what: str, work: Work) -> AsyncIterator[Any]:
        """The work's result. Its memory is kept for the block."""
        async with self._worker.room(team, memory) as turn:
            try:
                with holding_core(turn):
                    result = await self._running().call(turn, work)
            except Ended:
                pass
            else:
                yield result
                return
        async with self._worker.room(team, max(memory, self._most)) as turn:
            with holding_core(turn):
                result = await self._alone(what, work)
            yield result

    async def asking(self, what: str, work: Work, answer: Callable[[Any], Awaitable[Any]]) -> Any:
        """It takes no turn, since the answers to its questions need theirs."""
        with contextlib.suppress(Ended):
            return await self._running().call(None, work, answer)
        return await self._alone(what, work, answer)

    def keep_for(self, why: str, seconds: float) -> None:
        if self._shared:
            self._shared.awaited[why] = time.monotonic() + seconds

    def _running(self) -> _Watched:
        if not (self._shared and self._shared.process.is_running):
            self._shared = _Watched(self._board, self._most)
        return self._shared

    async def _alone(self, what: str, work: Work, answer: Any = None) -> Any:
        watched = _Watched(self._board, self._most)
        try:
            return await watched.call(None, work, answer)
        except Ended:
            raise await watched.refusal(what) from None
        finally:
            watched.process.kill()
