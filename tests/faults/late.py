"""Holding requests back, and delivering them once or twice, much later.

`python -m tests.faults.late SWITCH ARGUMENTS...` is `medoid ARGUMENTS...`, with everything that it sends to
nodes, coordinators and etcd passing through a `Bag`. `users_post` does the same for the workload's clients.
"""

import asyncio
import contextlib
import random
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp
import urllib3

from tests.support.post import intercepting

HOLD, FLUSH = "hold", "flush"
_SOONEST, _LATEST = 0.3, 60  # seconds; past a lease, the floor, and the time for which replaced files stay
_TICK = 0.1


class Bag:
    """The file `switch` says HOLD while requests are to be copied, and FLUSH when all must be delivered."""

    def __init__(self, switch, copied, held_back):
        self._switch, self._copied, self._held_back = switch, copied, held_back
        self._mode, self._waiting, self._lock = "", [], threading.Lock()

    def offer(self, deliver):
        """True if the request must not go through now."""
        if self._mode != HOLD or (chance := random.random()) >= self._copied:
            return False
        with self._lock:
            for _ in range(random.choice([1, 2])):
                delay = _SOONEST * (_LATEST / _SOONEST) ** random.random() ** 0.5
                self._waiting.append((time.monotonic() + delay, deliver))
        return chance < self._held_back

    def take_due(self):
        self._mode = self._switch.read_text() if self._switch.exists() else ""
        now = time.monotonic() + _LATEST * (self._mode == FLUSH)
        with self._lock:
            due = [deliver for when, deliver in self._waiting if when <= now]
            self._waiting = [each for each in self._waiting if each[0] > now]
        return due


@contextlib.contextmanager
def users_post(switch, recorder):
    """Until the block ends, by when all are delivered. The history gets the statuses of the late replies."""
    bag, ended, statuses = Bag(switch, copied=1, held_back=0.25), threading.Event(), []

    def deliver_one(deliver):
        with contextlib.suppress(urllib3.exceptions.HTTPError):  # another fault has struck its coordinator
            statuses.append(deliver().status)

    def deliver_all():
        with ThreadPoolExecutor(32) as pool:
            while not ended.wait(_TICK):
                pool.map(deliver_one, bag.take_due())
            pool.map(deliver_one, bag.take_due())

    postman = threading.Thread(target=deliver_all, daemon=True)
    postman.start()
    with intercepting(lambda _, __, deliver: bag.offer(deliver)):
        yield
    switch.write_text(FLUSH)
    ended.set()
    postman.join()
    recorder.note("deliveries", statuses=Counter(statuses))


def _intercept_calls(switch):
    bag, send, tasks = Bag(switch, copied=0.3, held_back=0.03), aiohttp.ClientSession._request, set()

    def start(work):
        tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(tasks.discard)

    async def deliver_one(session, arguments, options):
        if session.closed:
            return
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with asyncio.timeout(_LATEST), await send(session, *arguments, **options) as reply:
                await reply.read()

    async def deliver_all():
        while True:
            for loop, *request in bag.take_due():
                # A coordinator has several loops, and a session works only on its own.
                loop.call_soon_threadsafe(start, deliver_one(*request))
            await asyncio.sleep(_TICK)

    async def request(session, *arguments, **options):
        if not tasks:
            start(deliver_all())
        if hasattr(options.get("data"), "__aiter__"):  # it could be sent only once
            options["data"] = b"".join([piece async for piece in options["data"]])
        if bag.offer((asyncio.get_running_loop(), session, arguments, options)):
            raise aiohttp.ClientConnectionError("held back")
        return await send(session, *arguments, **options)

    aiohttp.ClientSession._request = request


def main():
    from medoid.cli.main import main as medoid

    _intercept_calls(Path(sys.argv.pop(1)))
    medoid()


if __name__ == "__main__":
    main()
