"""Writing a new file to several machines. A spare takes the place of one that is slow."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from functools import partial

from medoid.errors import Unavailable
from medoid.net.peers import Peers
from medoid.net.wire import OnDisk
from medoid.protocol.fetching import deadline, patience
from medoid.protocol.files import PUT, Put, Target

COPIES = 3
QUORUM = 2
MOST_COPIES = 5
"""Of the small files that a whole collection or snapshot hangs on."""
_VITAL_KINDS = "layout", "manifest", "prints"
_SMALL, _LARGE = 1 << 20, 4 << 20
_SPARE_AFTER = 0.2  # seconds beyond a copy's usual time
_HUNG_AFTER = 4  # times the patience, beyond the same
_FOR_A_THIRD = 7.0  # seconds more. A small copy then has nearly all the time that its call has
_LOOK_AGAIN = 0.1
_LAG, _LAGS = 0.02, 3  # seconds beyond a copy's usual time, and so many times in a row
_AVOIDED_FOR = 5.0
_MOST_HELD_UP = 6.0  # seconds in all, by copies in a row that each came long after the others
_LONG_AFTER = 1.0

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
        self._lags: dict[str, tuple[int, float]] = {}
        """How many of a node's copies in a row have lagged, and when the last did."""
        self._held_up: dict[str, tuple[float, float]] = {}
        """The seconds in which a node had late copies under way since a prompt one, and until when."""
        self._unawaited: set[asyncio.Future[None]] = set()  # the event loop holds tasks only weakly

    async def write(self, send: Send, size: int, targets: Sequence[Target], copies: int) -> tuple[str, ...]:
        """Write to the first targets that work and are on different machines, and name those that have it.

        They are fewer than `copies` only if no further target can take one. Two always have it.
        """
        began = time.monotonic()
        with self._writing(send, targets, copies) as writing:
            while len(writing.stored) < QUORUM:
                # One spare at most: if all are slow, more copies only make them slower.
                writing.start_more(late_after=patience(size), spares=1)
                if not writing.sending:
                    causes = "; ".join(writing.failures[:3]) or "no node is up"
                    raise Unavailable(f"cannot write to {QUORUM} machines: {causes}"[:1000])
                await writing.wait(_LOOK_AGAIN)
            usual = 2 * (time.monotonic() - began)
            writing.tell(partial(self._note_pace, usual + _LONG_AFTER + patience(size) - patience(0)))
            holders = await self._finish(writing, size, began, usual)
            self._note_lags(writing)
            return holders

    def lags(self, url: str) -> bool:
        """Whether its copies have lately been holding writes up, as those on a slow disk do."""
        count, when = self._lags.get(url, (0, 0.0))
        return count >= _LAGS and time.monotonic() - when < _AVOIDED_FOR

    def _note_pace(self, limit: float, url: str, seconds: float) -> None:
        if seconds > limit:
            (total, until), now = self._held_up.get(url, (0.0, -math.inf)), time.monotonic()
            self._held_up[url] = total + min(seconds, now - until), now
        else:
            self._held_up.pop(url, None)

    def is_too_slow(self, url: str) -> bool:
        """Whether writes no longer wait for it. It still gets their copies, and a prompt one ends this."""
        return self._held_up.get(url, (0,))[0] > _MOST_HELD_UP

    def _note_lags(self, writing: "_Writing") -> None:
        now, limit = time.monotonic(), 2 * sorted(writing.seconds.values())[:QUORUM][-1] + _LAG
        unfinished = {target.url: now - began for target, began in writing.sending.values()}
        for url, seconds in (writing.seconds | unfinished).items():
            if seconds > limit:
                self._lags[url] = self._lags.get(url, (0,))[0] + 1, now
            else:
                self._lags.pop(url, None)

    async def add(self, send: Send, size: int, targets: Sequence[Target]) -> tuple[str, ...]:
        """One more copy of a file that is durable already, if any of the targets can take it."""
        with self._writing(send, targets, 1) as writing:
            return await self._finish(writing, size, time.monotonic(), usual=patience(size) - patience(0))

    @contextlib.contextmanager
    def _writing(self, send: Send, targets: Sequence[Target], copies: int) -> Iterator["_Writing"]:
        writing = _Writing(send, targets, copies, self._hung, self._works)
        try:
            yield writing
        finally:
            for attempt, (target, _) in writing.sending.items():
                attempt.cancel()
                self._peers.suspect(target.url)  # or the next write would wait for it too

    async def _finish(self, writing: "_Writing", size: int, began: float, usual: float) -> tuple[str, ...]:
        # A node that seems out of reach may be back, so even that gets the usual time.
        until = began + usual + (0 if size <= _SMALL else patience(0))
        # A spare for a large file adds to the load that has made its copy late, and repair must then move it.
        late_after = usual + _SPARE_AFTER + max(patience(size) - patience(_LARGE), 0)
        while writing.start_more(late_after, spares=math.inf):
            slack = max(usual, _FOR_A_THIRD * (len(writing.stored) < COPIES))
            if any(map(self._works, writing.hopes(slack + _HUNG_AFTER * patience(size)))):
                await writing.wait(_LOOK_AGAIN)
            elif (rest := until - time.monotonic()) > 0:
                await writing.wait(min(rest, _LOOK_AGAIN))
            else:
                self._give_up(writing, size)
                break
        return writing.holders()

    def _works(self, target: Target) -> bool:
        url = target.url
        return self._peers.answers(url) and url not in self._hung and not self.is_too_slow(url)

    def _give_up(self, writing: "_Writing", size: int) -> None:
        late = [target for target, _ in writing.sending.values()]
        self._hung.update(target.url for target in late if self._peers.answers(target.url))
        while writing.sending and size <= _SMALL:  # large unsent copies would pile up in memory
            self._unawaited.add(attempt := writing.sending.popitem()[0])
            attempt.add_done_callback(self._unawaited.discard)


class _Writing:
    """The attempts at one file's copies."""

    def __init__(
        self,
        send: Send,
        targets: Sequence[Target],
        copies: int,
        hung: set[str],
        works: Callable[[Target], bool],
    ) -> None:
        self._works = works
        self._send = send
        self._targets = targets
        self._copies = copies
        self._hung = hung
        self._unused = list(targets)
        self.sending: dict[asyncio.Future[None], tuple[Target, float]] = {}
        """With the time at which each began."""
        self.stored: dict[str, Target] = {}
        """By machine."""
        self.seconds: dict[str, float] = {}
        """That each finished copy took, by URL."""
        self.failures: list[str] = []
        self._listener: Callable[[str, float], None] = lambda *_: None

    def tell(self, listener: Callable[[str, float], None]) -> None:
        """Of each entry in `seconds`, also one that comes after the write has returned."""
        self._listener = listener
        for url, seconds in self.seconds.items():
            listener(url, seconds)

    def start_more(self, late_after: float, spares: float) -> bool:
        """Have an attempt that is not late for each missing copy. False if there is nothing to wait for."""
        covered = {*self.stored, *(target.machine for target in self._under_way(late_after))}
        while len(covered) < self._copies and len(self.stored) + len(self.sending) < self._copies + spares:
            if not (free := [target for target in self._unused if target.machine not in covered]):
                break
            slow = {target.machine for target, _ in self.sending.values()}
            racks = {"", *(target.rack for target in (*self.stored.values(), *self._under_way(late_after)))}
            target = min(free, key=lambda t: (t.machine in slow, t.rack in racks or not self._works(t)))
            self._unused.remove(target)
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

    def holders(self) -> tuple[str, ...]:
        chosen = list(self.stored.values())[: self._copies]
        return tuple(target.name for target in self._targets if target in chosen)

    async def _copy_to(self, target: Target) -> None:
        began = time.monotonic()
        await self._send(target)
        self.seconds[target.url] = time.monotonic() - began
        self._hung.discard(target.url)
        self._listener(target.url, self.seconds[target.url])

    def _under_way(self, younger_than: float) -> list[Target]:
        since = time.monotonic() - younger_than
        return [t for t, began in self.sending.values() if began > since and t.machine not in self.stored]
