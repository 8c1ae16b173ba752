"""A pull that a task makes itself while it runs, a few sources at a time."""

import asyncio
from collections.abc import Callable, Sequence
from typing import Any

import pyarrow as pa

from medoid.node.tasks.inbox import Inbox
from medoid.protocol.outputs import Slice


class Unpulled(Exception):
    """Ends the task, which will start over once these slices can be had."""

    def __init__(self, slices: list[Slice]) -> None:
        self.slices = slices


class Pieces(Sequence[pa.Table]):
    """Made on the event loop, and read by the task's thread. It keeps nothing."""

    def __init__(
        self, job: str, slices: list[Slice], crews: Sequence[int], inbox: Callable[[], Inbox]
    ) -> None:
        self._job, self._crews, self._inbox = job, list(zip(slices, crews, strict=True)), inbox
        self._loop = asyncio.get_running_loop()
        self.nbytes = 0

    def __len__(self) -> int:
        return len(self._crews)

    def __getitem__(self, part: Any) -> Any:
        if not isinstance(part, slice):
            return self[part : part + 1 or None][0]
        return asyncio.run_coroutine_threadsafe(self._pull(dict(self._crews[part])), self._loop).result()

    async def _pull(self, crews: dict[Slice, int]) -> list[pa.Table]:
        inbox = self._inbox()
        try:
            # Starting over is dear, so a silent crew is waited for until its call fails.
            if await inbox.fill(self._job, crews) and (lacking := await inbox.fill(self._job, crews)):
                raise Unpulled(lacking)
        finally:
            inbox.close()
        self.nbytes += sum(inbox[each].nbytes for each in crews)
        return [inbox[each] for each in crews]
