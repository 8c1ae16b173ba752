"""The receiving end of a line: runs this node's tasks, and passes the others on to its neighbours."""

import logging
import time
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from medoid.errors import Error, Unavailable
from medoid.net.lines import Line, Socket
from medoid.net.loops import in_background
from medoid.node.tasks.runner import Runner
from medoid.protocol.dispatch import Dispatcher, Slip
from medoid.protocol.files import PartitionRef
from medoid.protocol.nodes import is_same_node
from medoid.protocol.tasks import (
    Cancel,
    Command,
    Copied,
    Done,
    Failed,
    Greet,
    Move,
    News,
    Order,
    Release,
    Run,
    Start,
)

log = logging.getLogger(__name__)

# Good news may wait for that of the order's other tasks: for this part of their time, within these limits.
_GATHER, _LEAST_GATHER, _MOST_GATHER = 0.1, 0.05, 0.25


class _Open(NamedTuple):
    """A slip that has not ended."""

    beat: float
    cancel: Callable[[bool], object]
    move: Callable[[PartitionRef], None]


class Desk:
    def __init__(self, url: str, runner: Runner, dispatcher: Dispatcher) -> None:
        self._url = url
        self._runner = runner
        self._dispatcher = dispatcher
        self._open: dict[int, _Open] = {}
        self._long: dict[int, bytes] = {}
        self._line = Line(Command, lambda: min((each.beat for each in self._open.values()), default=None))

    async def serve(self, socket: Socket) -> None:
        try:
            await self._line.carry(socket, self._take)
        finally:
            for each in self._open.values():
                each.cancel(False)

    def _take(self, commands: list[Command]) -> None:
        for command in commands:
            match command:
                case Run(order, starts, beat, long):
                    self._long |= {place: new for place, new in long.values() if new is not None}
                    order = replace(order, **{name: self._long[place] for name, (place, _) in long.items()})
                    for number, start in starts.items():
                        tell = partial(self._tell, command, time.monotonic(), number)
                        self._open[number] = self._start(order, start, tell, beat)
                case Cancel(number, is_needless) if number in self._open:
                    self._open.pop(number).cancel(is_needless)
                case Move(number, partition) if number in self._open:
                    self._open[number].move(partition)
                case Greet(nodes):
                    self._runner.greet(nodes)
                case Release(job, nodes):
                    for url in nodes:
                        if is_same_node(url, self._url):
                            self._runner.release(job)
                        else:
                            self._dispatcher.release(url, job, [url])

    def _start(self, order: Order, start: Start, tell: Callable[[News], None], beat: float) -> _Open:
        if is_same_node(start.node, self._url):
            task = in_background(self._run(order, start, tell))

            def cancel(is_needless: bool) -> None:
                task.cancel()
                if is_needless:
                    self._runner.drop(order, start.task.index)

            return _Open(beat, cancel, partial(self._runner.move, order, start.task.index))
        self._dispatcher.start(start.node, [slip := Slip(order, start, tell)])
        return _Open(beat, partial(self._dispatcher.cancel, slip), partial(self._dispatcher.move, slip))

    async def _run(self, order: Order, start: Start, tell: Callable[[News], None]) -> None:
        try:
            tell(await self._runner.run(order, start, tell))
        except Error as error:
            tell(Failed.of(error))
        except OSError as shortage:  # this machine's, so another may do better
            tell(Failed(Unavailable.status, str(shortage)))
        except Exception as fault:
            log.exception("%s task %d failed", order.stage, start.task.index, extra={"job": order.job})
            tell(Failed(Error.status, f"internal error: {fault!r}"))

    def _tell(self, run: Run, began: float, number: int, news: News) -> None:
        if not isinstance(news, Copied):
            self._open.pop(number, None)
        may_wait = isinstance(news, Done | Copied) and any(other in self._open for other in run.starts)
        wait = min(max(_GATHER * (time.monotonic() - began), _LEAST_GATHER), _MOST_GATHER)
        self._line.send((number, news), wait if may_wait else 0)
