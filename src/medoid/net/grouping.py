"""Doing together what many callers ask for at once, as in a group commit."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, TypeVar

from medoid.net.loops import in_background

A = TypeVar("A")
R = TypeVar("R")


class Groups(Generic[A, R]):
    """A lone caller waits for nothing. Those who come while `at_once` groups are under way form the next.

    `run` gives a result or an error for each item. It runs in a task of its own, which no caller can cancel.
    A group's weights add up to 1 at most, unless it has one item. After `stuck_after` seconds a group no
    longer holds up the others. Until then the next also waits for `gather`, so that more can join it.
    """

    def __init__(
        self,
        run: Callable[[list[A]], Awaitable[Sequence[R | BaseException]]],
        at_once: int,
        stuck_after: float,
        gather: Callable[[], Awaitable[object]] | None = None,
    ) -> None:
        self._run = run
        self._gather = gather
        self._at_once = at_once
        self._stuck_after = stuck_after
        self._waiting: deque[tuple[A, float, asyncio.Future[R]]] = deque()
        self._weight = 0.0
        self._counted: set[asyncio.Task[None]] = set()

    async def join(self, item: A, weight: float) -> R:
        loop = asyncio.get_running_loop()
        self._waiting.append((item, weight, answer := loop.create_future()))
        self._weight += weight
        loop.call_soon(self._start)
        return await answer

    def _start(self) -> None:
        while self._waiting and (len(self._counted) < self._at_once or self._weight >= 1):
            items, answers, total = list[A](), list[asyncio.Future[R]](), 0.0
            while self._waiting and (not items or total + self._waiting[0][1] <= 1):
                item, weight, answer = self._waiting.popleft()
                self._weight -= weight
                if not answer.done():
                    items.append(item)
                    answers.append(answer)
                    total += weight
            if items:
                self._counted.add(in_background(self._serve(items, answers)))

    async def _serve(self, items: list[A], answers: list[asyncio.Future[R]]) -> None:
        loop, task = asyncio.get_running_loop(), asyncio.current_task()

        def make_way() -> None:
            self._counted.discard(task)
            self._start()

        timer = loop.call_later(self._stuck_after, make_way)
        try:
            try:
                results = await self._run(items)
            except Exception as error:
                results = [error] * len(items)
            for answer, result in zip(answers, results, strict=True):
                if answer.done():
                    continue
                if isinstance(result, BaseException):
                    answer.set_exception(result)
                else:
                    answer.set_result(result)
            if self._gather:
                await self._gather()
        finally:
            timer.cancel()
            loop.call_soon(make_way)
            for answer in answers:
                answer.cancel()
