"""Writing a new file to several machines, without waiting for a slow one."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence

from medoid.errors import Unavailable
from medoid.net.peers import Peers
from medoid.node.fetching import deadline, patience
from medoid.node.file_calls import PUT, Put, Target

COPIES = 3
QUORUM = 2
_SMALL = 1 << 20

Send = Callable[[Target], Awaitable[None]]
_unfinished: set[asyncio.Future[None]] = set()  # the event loop holds tasks only weakly


async def send_copy(peers: Peers, put: Put, data: memoryview, target: Target) -> None:
    await peers.call(target.url, PUT, put, [data], deadline(len(data)))


async def write_copies(send: Send, size: int, targets: Sequence[Target]) -> tuple[str, ...]:
    """Write to the first three targets that work and are on different machines, and name them.

    Two copies are durable on return. The third copy of a small file may still be on its way; for a large
    file it gets as long again as the first two took, so that unsent copies never pile up in memory.
    """
    unused, wanted, start = list(targets), COPIES, time.monotonic()
    running: dict[asyncio.Task[None], Target] = {}
    written: list[Target] = []
    failures: list[str] = []
    give_up = None
    try:
        while len(written) < COPIES:
            for target in list(unused):
                machines = {used.machine for used in (*written, *running.values())}
                if len(machines) < wanted and target.machine not in machines:
                    unused.remove(target)
                    running[task := asyncio.ensure_future(send(target))] = target
                    _unfinished.add(task)
                    task.add_done_callback(_forget)
            wait = patience(size)
            if len(written) >= QUORUM:
                if size <= _SMALL:
                    written += running.values()
                    running.clear()
                give_up = give_up or 2 * time.monotonic() - start + 0.5
                wait = give_up - time.monotonic()
            if not running or wait <= 0:
                break
            done, _ = await asyncio.wait(running, timeout=wait, return_when=asyncio.FIRST_COMPLETED)
            if not done and len(written) < QUORUM:
                wanted = COPIES + 1  # no more: if all are slow, more copies only make them slower
            for task in done:
                target = running.pop(task)
                try:
                    task.result()
                    written.append(target)
                except Unavailable as error:
                    failures.append(f"{target.name}: {error}")
    finally:
        for task in running:
            task.cancel()
    if len(written) < QUORUM:
        reasons = "; ".join(failures[:3]) or "too few nodes are up"
        raise Unavailable(f"cannot write to {QUORUM} machines: {reasons}")
    return tuple(target.name for target in targets if target in written[:COPIES])


def _forget(task: asyncio.Future[None]) -> None:
    _unfinished.discard(task)
    if not task.cancelled():
        task.exception()  # repair makes up for a late failure
