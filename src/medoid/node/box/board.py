"""Shares a box's cores and memory among its nodes, with no process in charge.

Each node, and each piece of work, has a row in a file that all of the box's nodes map. A process writes only
rows that it has locked, and no one ever waits for a lock, so a dead or paused node holds nobody up: the rows
of its work just go stale. Two nodes may read the board at the same moment and both start a task. That costs
a little time, nothing more.
"""

import asyncio
import contextlib
import fcntl
import mmap
import os
import random
import socket
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Container, Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from medoid.errors import Busy
from medoid.node.box import turns
from medoid.node.box.memory import Heap
from medoid.node.box.turns import FREE, MOST_MEMORY, READY, ROW, RUNNING, WAITING, admit, lane_of
from medoid.protocol.memory import KEPT_SHARE
from medoid.protocol.vitals import team_code

_NODE = np.dtype(
    [("held", "i8"), ("kept", "i8"), ("port", "u2"), ("has_spare", "?"), ("indexed", "u4")], align=True
)
"""`held` is what a node holds beyond the memory of its running work. `kept` is the tables' part of that,
and `indexed` the KiB of its indexes. That lies in the padding of release 0.6.0's rows."""
_INDEXED_SHARE = 0.06  # of the memory: a machine of two cores and 8 GB can index 5 million rows
_GATHERED_SHARE = 0.2  # of the memory
_SHARED = 100 << 20  # the libraries, and the pages that all nodes have from their parent
_ROWS = 16_384
_BEAT = 0.25
_STALE = 1.5
_AFTER_A_CALL = 0.02
_LENT_AFTER = 0.2  # seconds. Sooner, a task would often lose its turn for nothing
_FULL = 0.5  # past this part, spare pages go back: arriving files take memory without asking
_SPARE = 8 << 20  # less is not worth asking for, or giving back
_KEEPS_PAGES_FROM = 256 << 20
_NEXT_TASK_WITHIN = 0.5  # seconds
_LOOK_EVERY = 10.0
_BUSY = 0.1  # CPU seconds in that time
_SHRINKS = 5  # connections and cached tables outlast the work by half a minute
_AGE_COUNTS = (
    0.9  # so a job's tasks go in turn, or the one whose order travelled longest would be last for ever
)
_ANY_SIZE = 1e30
BACKGROUND = 8.0
"""The size of work that is no job's, and that nobody waits for at once."""


@dataclass(frozen=True)
class Need:
    memory: int
    threads: int = 0
    """Work with none waits only for memory."""
    team: str = ""
    size: float = 0.0
    """Of its job, in seconds of the box."""
    age: float = 0.0
    """Of its job, in seconds."""
    is_task: bool = False
    """More like it are likely to follow."""
    share: float = 1.0
    """Of its team."""


class Turn:
    def __init__(self, row: np.ndarray, dispatch: Callable[[], None]) -> None:
        self._row = row
        self._dispatch = dispatch
        self.granted = asyncio.Event()
        self.over = False

    async def take_cores(self, threads: int) -> None:
        """For work that began with none."""
        self._row["threads"], self._row["state"] = threads, READY
        self.granted.clear()
        self._dispatch()
        await self.granted.wait()

    @contextlib.asynccontextmanager
    async def lending_cores(self) -> AsyncIterator[None]:
        """Surrounds a wait for another machine. If that drags on, other work gets the cores meanwhile."""
        lent = 0

        def lend() -> None:
            nonlocal lent
            lent = int(self._row["threads"][0])
            self.give_up_cores()

        timer = asyncio.get_running_loop().call_later(_LENT_AFTER, lend)
        try:
            yield
        finally:
            timer.cancel()
        if lent:
            await self.take_cores(lent)

    @property
    def memory(self) -> int:
        return int(self._row["memory"][0])

    @memory.setter
    def memory(self, memory: int) -> None:
        self._row["memory"] = memory

    @property
    def size(self) -> float:
        return float(self._row["size"][0])

    def reassess(self, size: float, is_starved: bool) -> None:
        lane = lane_of(self.size)
        self._row["size"], self._row["is_starved"] = size, is_starved
        if lane_of(size) != lane:
            self._dispatch()

    def give_up_cores(self) -> None:
        if not self.over:
            self._row["threads"] = 0
            self._dispatch()


class Board:
    def __init__(self, folder: Path, cores: int, memory: int) -> None:
        self._cores = cores
        self._memory = memory - _SHARED
        self._most_kept = memory * KEPT_SHARE
        self._heap = Heap()
        folder.mkdir(parents=True, exist_ok=True)
        self._file = os.open(folder / "board-2", os.O_RDWR | os.O_CREAT, 0o600)
        size = _ROWS * (ROW.itemsize + _NODE.itemsize + 8)
        os.posix_fallocate(self._file, 0, size)  # a write to a hole would crash on a full disk
        mapped = mmap.mmap(self._file, size)
        self._rows = np.frombuffer(mapped, ROW, _ROWS)
        self._nodes = np.frombuffer(mapped, _NODE, _ROWS, self._rows.nbytes)
        self._gathered = np.frombuffer(mapped, np.int64, _ROWS, self._rows.nbytes + self._nodes.nbytes)
        """The bytes of each node's gathered shares, which are part of what it holds."""
        self._mine: dict[int, Turn] = {}
        self._in_use = asyncio.Event()
        # An empty datagram tells a node that its turn may have come, or that memory is short.
        self._bell = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._bell.bind(("127.0.0.1", 0))
        self._bell.setblocking(False)
        self._port = self._bell.getsockname()[1]
        self._seat = self._lock_any(_ROWS, ()) - _ROWS
        self._kept = self._needed = self._indexed = 0
        self.drop_indexes: Callable[[], None] = lambda: None
        self.drop_gathered: Callable[[], None] = lambda: None
        self.keep_gathered(0)
        self._next_sweep = self._spare_until = 0.0
        self._next_look: asyncio.TimerHandle | None = None
        self._shrink()

    @contextlib.asynccontextmanager
    async def turn(self, need: Need) -> AsyncIterator[Turn]:
        """Wait until the box has room for some work, and keep that room for the length of the block."""
        index, now, team = self._lock_any(0, self._mine), time.monotonic(), team_code(need.team)
        asked = now - _AGE_COUNTS * need.age, need.memory, team, need.threads
        self._rows[index] = (now, *asked, self._port, False, WAITING, need.share, need.size)
        turn = self._mine[index] = Turn(self._rows[index : index + 1], self._dispatch)
        self._in_use.set()
        try:
            self._dispatch()
            await turn.granted.wait()
            is_large_task = need.is_task and need.memory >= _KEEPS_PAGES_FROM
            with self._keeping_pages() if is_large_task else contextlib.nullcontext():
                yield turn
        finally:
            turn.over = True
            del self._mine[index]
            self._declare()
            self._rows["state"][index] = FREE
            fcntl.lockf(self._file, fcntl.LOCK_UN, 1, index)
            if not self._mine:
                self._in_use.clear()
            self._dispatch()

    @contextlib.contextmanager
    def _keeping_pages(self) -> Iterator[None]:
        """For this node's next task, if it comes soon and no other work lacks the memory."""
        with self._heap.keeping_pages():
            yield
        self._spare_until = time.monotonic() + _NEXT_TASK_WITHIN
        asyncio.get_running_loop().call_later(_NEXT_TASK_WITHIN + _AFTER_A_CALL, self._dispatch)

    async def grow(self, turn: Turn, memory: int) -> bool:
        """Let running work have that much memory, if the box can spare it without waiting."""
        if not turn.over and memory <= turn.memory:
            return True
        rows = self._rows[self._live()]
        taken = int(rows["memory"][rows["state"] != WAITING].sum()) - turn.memory
        if fits := not turn.over and taken + memory <= self.most_for_files():
            turn.memory = max(turn.memory, memory)
        return fits

    def room(self, memory: int, quick: bool = True) -> contextlib.AbstractAsyncContextManager[object]:
        """A turn for work on files, which needs memory but is not worth a core."""
        if memory < _SPARE:
            return contextlib.nullcontext()
        return self.turn(Need(memory, size=0 if quick else BACKGROUND))

    def most_for_files(self) -> int:
        """The memory that slow work on files can ever get."""
        return int(MOST_MEMORY * self._for_work())

    def threads_for(self, memory: int, size: float, asked: int) -> int:
        rows = self._rows[self._live()]
        return max(asked, turns.least_threads(rows, self._cores, self._for_work(), size, memory))

    def threads_for_a_latecomer(self, size: float) -> int:
        """The running tasks will end before it, so it shares the cores with those that still wait."""
        return self._cores // (1 + int(np.count_nonzero(self._rivals(size)["state"] != RUNNING)))

    def niceness(self, turn: Turn, size: float, seconds: float, cpu_seconds: float) -> int:
        """For running work, by what it has shown so far."""
        rows = self._rows[self._live()]
        turn.reassess(size, turns.is_starved(rows, self._cores, size, seconds, cpu_seconds))
        return turns.niceness(rows, size)

    def is_full(self, size: float = _ANY_SIZE) -> bool:
        """Whether every core has work, or is about to, that would not yield to a job of that size."""
        return bool(self._rivals(size)["threads"].sum() >= self._cores)

    def work(self) -> tuple[dict[int, int], dict[int, int]]:
        """How much runs, and how much waits, by the team's code."""
        rows = self._rows[self._live()]
        teams, runs = rows["team"], rows["state"] == RUNNING
        return dict(Counter(teams[runs].tolist())), dict(Counter(teams[~runs].tolist()))

    def _rivals(self, size: float) -> np.ndarray:
        rows = self._rows[self._live()]
        return rows[lane_of(rows["size"]) <= lane_of(size)]

    def keep(self, memory: int) -> None:
        """Declare the bytes of the tables that this node keeps between tasks."""
        self._kept = memory
        self._declare()

    def may_keep(self, memory: int, part: float) -> bool:
        """Whether this much more may stay in memory between tasks, within that part of the room for it."""
        if (too_much := self._nodes["kept"].sum() + memory > part * self._most_kept) and memory > _SPARE:
            self._sweep()
        return not too_much

    def keep_indexes(self, memory: int) -> None:
        """Any thread may call this."""
        self._indexed = memory
        self._nodes["indexed"][self._seat] = memory >> 10

    def may_index(self, memory: int) -> bool:
        self._sweep()  # on a box that is never full, nothing else would free a dead node's room
        return bool((int(self._nodes["indexed"].sum()) << 10) + memory <= _INDEXED_SHARE * self._memory)

    def keep_gathered(self, memory: int) -> None:
        """Any thread may call this."""
        self._gathered[self._seat] = memory

    def may_gather(self, memory: int) -> bool:
        self._sweep()
        return bool(self._gathered.sum() + memory <= _GATHERED_SHARE * self._memory)

    async def notice(self, *_: object) -> None:
        """This node is answering a call, which may have taken memory without asking for a turn."""
        if not self._next_look:
            self._next_look = asyncio.get_running_loop().call_later(_AFTER_A_CALL, self._look)

    async def run(self) -> None:
        asyncio.get_running_loop().add_reader(self._bell, self._answer_bell)
        await asyncio.gather(self._beat(), self._shrink_when_idle())

    async def _beat(self) -> None:
        """Keep this node's rows fresh, and notice when another's go stale."""
        while True:
            await self._in_use.wait()
            await asyncio.sleep(_BEAT)
            self._rows["beat"][list(self._mine)] = time.monotonic()
            self._declare()
            if not all(turn.granted.is_set() for turn in self._mine.values()):
                self._dispatch()

    async def _shrink_when_idle(self) -> None:
        """Spare pages make the next task faster, but a box may have a thousand nodes."""
        shrinks_left = 0
        while True:
            before = time.process_time()
            await asyncio.sleep(_LOOK_EVERY)
            if time.process_time() - before > _BUSY:
                shrinks_left = _SHRINKS
            elif shrinks_left:
                shrinks_left -= 1
                self._shrink()

    def _look(self) -> None:
        self._next_look = None
        self._declare()
        if self._nodes["has_spare"][self._seat] and self._is_over(self._live()):
            self._dispatch()

    def _dispatch(self, ring: bool = True) -> None:
        live = self._live()
        admitted, short = admit(self._rows[live], self._cores, self._for_work())
        if short and self._start_on_spare_pages(live, admitted):
            return self._dispatch(ring)
        ports = set[int]()
        for index in live[admitted].tolist():
            if index in self._mine:
                self._grant(index)
            else:
                ports.add(int(self._rows["port"][index]))
        if short or self._is_over(live):
            self._sweep()
            # A busy box is nearly always full, by what its tasks state, and has most use for what it keeps.
            has_few = self._has_few_tasks(live)
            is_full = has_few and self._is_over(live, 1)  # as beside a task that takes nearly all of it
            if is_full or (short and has_few):
                ports.update(self._nodes["port"][self._gathered > 0].tolist())
                ports.discard(self._port)
                self.drop_gathered()
                self._declare()
            if is_full:
                ports.update(self._nodes["port"][self._nodes["indexed"] > 0].tolist())
                ports.discard(self._port)
                self.drop_indexes()
                self._declare()
            ports.update(self._ports_with_spare())
            if self._nodes["has_spare"][self._seat] and (short or time.monotonic() >= self._spare_until):
                self._shrink()
                return self._dispatch()
        for port in ports if ring else ():
            with contextlib.suppress(OSError):
                self._bell.sendto(b"", ("127.0.0.1", port))

    def _start_on_spare_pages(self, live: np.ndarray, admitted: list[int]) -> bool:
        """Start the next work if it is this node's, and fits once it takes over the pages that are spare."""
        if not self._nodes["has_spare"][self._seat] or time.monotonic() >= self._spare_until:
            return False
        rows, spare = self._rows[live], self._held() - self._kept - self._needed
        more = admitted or admit(rows, self._cores, self._for_work() + spare).admitted
        if is_own := bool(more) and (index := int(live[more[0]])) in self._mine:
            self._grant(index)
        return is_own

    def _grant(self, index: int) -> None:
        self._rows["state"][index] = RUNNING
        self._mine[index].granted.set()
        self._declare()

    def _has_few_tasks(self, live: np.ndarray) -> bool:
        rows = self._rows[live]
        return bool(np.count_nonzero(rows["threads"][rows["state"] == RUNNING]) <= max(self._cores // 2, 1))

    def _ports_with_spare(self) -> list[int]:
        # A copy: if another node set its flag after NumPy had counted them, NumPy would write past its array.
        return self._nodes["port"][self._nodes["has_spare"].copy()].tolist()

    def _for_work(self) -> int:
        return self._memory - int(self._nodes["held"].sum())

    def _is_over(self, live: np.ndarray, part: float = _FULL) -> bool:
        running = live[self._rows["state"][live] != WAITING]
        return bool(self._nodes["held"].sum() + self._rows["memory"][running].sum() > part * self._memory)

    def _answer_bell(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                self._bell.recv(1)
        self._dispatch(ring=False)

    def _held(self) -> int:
        mine = self._rows[list(self._mine)]
        return max(self._heap.size() - int(mine["memory"][mine["state"] != WAITING].sum()), 0) + self._kept

    def _declare(self) -> None:
        held = self._held()
        self._needed = min(self._needed, held - self._kept)
        has_spare = held - self._kept > self._needed + _SPARE
        self._nodes[self._seat] = held, self._kept, self._port, has_spare, self._indexed >> 10

    def _shrink(self) -> None:
        self._heap.shrink()
        self._needed = self._held() - self._kept
        self._declare()

    def _sweep(self) -> None:
        """Clear the rows of dead nodes. A paused one keeps its lock, as it does its memory."""
        if time.monotonic() < self._next_sweep:
            return
        self._next_sweep = time.monotonic() + 1
        for seat in np.flatnonzero(self._nodes["held"] | self._nodes["kept"]).tolist():
            if seat != self._seat and self._lock(_ROWS + seat):
                self._nodes[seat] = self._gathered[seat] = 0
                fcntl.lockf(self._file, fcntl.LOCK_UN, 1, _ROWS + seat)

    def _live(self) -> np.ndarray:
        taken = np.flatnonzero(self._rows["state"] != FREE)
        return taken[abs(time.monotonic() - self._rows["beat"][taken]) < _STALE]

    def _lock_any(self, first: int, mine: Container[int]) -> int:
        for byte in (first + random.randrange(_ROWS) for _ in range(200)):
            if byte not in mine and self._lock(byte):
                return byte
        raise Busy("too many tasks are waiting on this box")

    def _lock(self, byte: int) -> bool:
        try:
            fcntl.lockf(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, byte)
        except OSError:
            return False
        return True
