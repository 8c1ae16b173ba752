"""Writing a new file to several machines, without waiting for a slow one."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Sequence

from medoid.errors import Unavailable
from medoid.net.hedging import Hedges, Race
from medoid.net.peers import Peers
from medoid.net.wire import OnDisk
from medoid.protocol.fetching import deadline, patience
from medoid.protocol.files import PUT, Put, Target

COPIES = 3
QUORUM = 2
_SMALL = 1 << 20

Send = Callable[[Target], Awaitable[None]]


async def send_copy(peers: Peers, put: Put, data: memoryview | OnDisk, target: Target) -> None:
    await peers.call(target.url, PUT, put, [data], deadline(len(data)))


async def write_copies(send: Send, size: int, targets: Sequence[Target]) -> tuple[str, ...]:
    """Write to the first three targets that work and are on different machines, and name them.

    Two copies are durable on return. The third copy of a small file may still be on its way; for a large
    file it gets as long again as the first two took, so that unsent copies never pile up in memory.
    """
    unused, began = list(targets), time.monotonic()
    written: list[Target] = []
    sending: list[Target] = []

    async def copy_to(target: Target) -> Target:
        try:
            await send(target)
        except Unavailable as error:
            sending.remove(target)
            raise Unavailable(f"{target.name}: {error}") from None
        return target

    def next_copy() -> Awaitable[Target] | None:
        taken = {target.machine for target in sending}
        if not (target := next((target for target in unused if target.machine not in taken), None)):
            return None
        unused.remove(target)
        sending.append(target)
        return copy_to(target)

    # One spare at most: if all are slow, more copies only make them slower.
    with Race(next_copy, COPIES, patience(size), Hedges(1), f"cannot write to {QUORUM} machines") as race:
        for _ in range(QUORUM):
            written.append(await race.answer())
        race.wait = math.inf
        if size <= _SMALL:
            race.let_run()  # repair makes up for a late failure
            written += [target for target in sending if target not in written]
        else:
            with contextlib.suppress(TimeoutError, Unavailable):
                async with asyncio.timeout(time.monotonic() - began + 0.5):
                    written.append(await race.answer())
    return tuple(target.name for target in targets if target in written[:COPIES])
