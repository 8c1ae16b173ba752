"""A pull that a task makes itself while it runs, a few sources at a time."""

import asyncio
import itertools
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import pyarrow as pa
from msgspec.structs import replace

from medoid.jobs.slicing import Members
from medoid.node.tasks.inbox import Inbox, Watch
from medoid.protocol.outputs import Slice


class Unpulled(Exception):
    """Ends the task, which will start over once these slices can be had."""

    def __init__(self, slices: list[Slice]) -> None:
        self.slices = slices


class Pieces(Sequence[pa.Table]):
    """Made on the event loop, and read by the task's thread. It keeps nothing."""

    def __init__(
        self, job: str, slices: list[Slice], crews: Sequence[int], inbox: Callable[[], Inbox], watch: Watch
    ) -> None:
        self._job, self._inbox, self._watch = job, inbox, watch
        self._sources = [
            (each, crew, member)
            for each, crew in zip(slices, crews, strict=True)
            for member in (range(*each.members[:2]) if each.members else [0])
        ]
        self._loop = asyncio.get_running_loop()
        self.nbytes = 0

    def __len__(self) -> int:
        return len(self._sources)

    def __getitem__(self, part: Any) -> Any:
        if not isinstance(part, slice):
            return self[part : part + 1 or None][0]
        crews = {}
        for (each, crew), group in itertools.groupby(self._sources[part], lambda source: source[:2]):
            members = [member for *_, member in group]
            crews[replace(each, members=each.members and Members(members[0], members[-1] + 1))] = crew
        return asyncio.run_coroutine_threadsafe(self._pull(crews), self._loop).result()

    async def _pull(self, crews: dict[Slice, int]) -> list[pa.Table]:
        inbox = self._inbox()
        try:
            # Starting over is dear, so a silent crew is waited for until its call fails.
            fill = partial(inbox.fill, self._job, crews, self._watch)
            if await fill() and (lacking := await fill()):
                raise Unpulled(lacking)
        finally:
            inbox.close()
        self.nbytes += sum(inbox[each].nbytes for each in crews)
        return [inbox[each] for each in crews]
