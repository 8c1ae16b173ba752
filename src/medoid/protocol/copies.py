"""Writing a new file to several machines. A spare takes the place of one that is slow."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Sequence

from medoid.errors import Unavailable
from medoid.net.peers import Peers
from medoid.net.wire import OnDisk
from medoid.protocol.fetching import deadline, patience
from medoid.protocol.files import PUT, Put, Target

COPIES = 3
QUORUM = 2
MOST_COPIES = 5
"""Of the small files that a whole collection or snapshot hangs on."""
_VITAL_KINDS = "layout", "manifest"
_SMALL = 1 << 20
_SPARE_AFTER = 0.2  # seconds beyond a copy's usual time
_HUNG_AFTER = 4  # times the patience, beyond the same
_LOOK_AGAIN = 0.1

Send = Callable[[Target], Awaitable[None]]


def copies_of(name: str) -> int:
    """How many machines should have the file, if there are so many."""
    return MOST_COPIES if name.split("-")[1] in _VITAL_KINDS else COPIES


async def send_copy(peers: Peers, put: Put, data: memoryview | OnDisk, target: Target) -> None:
    await peers.call(target.url, PUT, put, [data], deadline(len(data)))


class Copier:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._hung: set[str] = set()
        """Nodes that answer pings, but were waited for in vain and have stored no copy since."""
        self._unawaited: set[asyncio.Future[None]] = set()  # the event loop holds tasks only weakly

    async def write(self, send: Send, size: int, targets: Sequence[Target], copies: int) -> tuple[str, ...]:
        """Write to the first targets that work and are on different machines, and name them.

        On return every copy is durable, unless no further machine can take one. Two always are.
        """
        began, writing = time.monotonic(), _Writing(send, targets, copies, self._hung)
        try:
            while len(writing.stored) < QUORUM:
                # One spare at most: if all are slow, more copies only make them slower.
                writing.start_more(late_after=patience(size), spares=1)
                if not writing.sending:
                    causes = "; ".join(writing.failures[:3]) or "no node is up"
                    raise Unavailable(f"cannot write to {QUORUM} machines: {causes}"[:1000])
                await writing.wait(_LOOK_AGAIN)
            usual = 2 * (time.monotonic() - began)
            # A node that seems out of reach may be back, so even that gets the usual time.
            until = began + usual + (0 if size <= _SMALL else patience(0))
            while writing.start_more(late_after=usual + _SPARE_AFTER, spares=len(targets)):
                if any(map(self._works, writing.hopes(usual + _HUNG_AFTER * patience(size)))):
                    await writing.wait(_LOOK_AGAIN)
                elif (rest := until - time.monotonic()) > 0:
                    await writing.wait(min(rest, _LOOK_AGAIN))
                else:
                    return self._give_up(writing, size)
            return writing.holders()
        finally:
            for attempt, (target, _) in writing.sending.items():
                attempt.cancel()
                self._peers.doubt(target.url)  # or the next write would wait for it too

    def _works(self, target: Target) -> bool:
        return self._peers.answers(target.url) and target.url not in self._hung

    def _give_up(self, writing: "_Writing", size: int) -> tuple[str, ...]:
        late = [target for target, _ in writing.sending.values()]
        self._hung.update(target.url for target in late if self._peers.answers(target.url))
        if size > _SMALL:  # unsent copies would pile up in memory
            return writing.holders()
        while writing.sending:
            self._unawaited.add(attempt := writing.sending.popitem()[0])
            attempt.add_done_callback(self._unawaited.discard)
        return writing.holders(late)  # repair makes up for a late failure


class _Writing:
    """The attempts at one file's copies."""

    def __init__(self, send: Send, targets: Sequence[Target], copies: int, hung: set[str]) -> None:
        self._send = send
        self._targets = targets
        self._copies = copies
        self._hung = hung
        self._unused = list(targets)
        self.sending: dict[asyncio.Future[None], tuple[Target, float]] = {}
        """With the time at which each began."""
        self.stored: dict[str, Target] = {}
        """By machine."""
        self.failures: list[str] = []

    def start_more(self, late_after: float, spares: int) -> bool:
        """Have an attempt that is not late for each missing copy. False if there is nothing to wait for."""
        covered = {*self.stored, *(target.machine for target in self._under_way(late_after))}
        while len(covered) < self._copies and len(self.stored) + len(self.sending) < self._copies + spares:
            if not (free := [target for target in self._unused if target.machine not in covered]):
                break
            slow = {target.machine for target, _ in self.sending.values()}
            self._unused.remove(target := min(free, key=lambda target: target.machine in slow))
            self.sending[attempt := asyncio.ensure_future(self._copy_to(target))] = target, time.monotonic()
            attempt.add_done_callback(lambda attempt: attempt.cancelled() or attempt.exception())
            covered.add(target.machine)
        return len(self.stored) < self._copies and bool(self._under_way(math.inf))

    def hopes(self, hung_after: float) -> list[Target]:
        """Those that may yet add a machine."""
        return self._under_way(hung_after) + [t for t in self._unused if t.machine not in self.stored]

    async def wait(self, seconds: float) -> None:
        done, _ = await asyncio.wait(self.sending, timeout=seconds, return_when=asyncio.FIRST_COMPLETED)
        for attempt in done:
            target, _ = self.sending.pop(attempt)
            try:
                attempt.result()
            except Unavailable as error:
                self.failures.append(f"{target.name}: {error}")
            else:
                self.stored.setdefault(target.machine, target)

    def holders(self, late: Sequence[Target] = ()) -> tuple[str, ...]:
        by_machine = dict(self.stored)
        for target in late:
            by_machine.setdefault(target.machine, target)
        chosen = list(by_machine.values())[: self._copies]
        return tuple(target.name for target in self._targets if target in chosen)

    async def _copy_to(self, target: Target) -> None:
        await self._send(target)
        self._hung.discard(target.url)

    def _under_way(self, younger_than: float) -> list[Target]:
        since = time.monotonic() - younger_than
        return [t for t, began in self.sending.values() if began > since and t.machine not in self.stored]
