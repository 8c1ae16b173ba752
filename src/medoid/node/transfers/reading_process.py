"""The child process in which a node reads users' files.

A small file may unfold to any size, Arrow has no limit for that, and some damaged files crash it. A thread
cannot be stopped, but a process can. Each call has a socket of its own, and a thread in the child.
"""

import asyncio
import contextlib
import mmap
import os
import pickle
import select
import signal
import socket
import subprocess
import sys
import threading
import traceback
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import numpy as np

from medoid.errors import Error, Forbidden, Unavailable, is_shortage
from medoid.node.box.memory import Heap

Ask = Callable[[Any], Any]
Work = Callable[[Ask], Any]
"""It is sent as a pickle, and may put questions to the node. A `PickleBuffer` in its result saves copies."""

NICENESS = 14  # as a task of a large job
_COMMAND = sys.executable, "-Pm", "medoid.cli.launcher.reader"
_LENGTH = 8
_TO_EXIT = 5.0  # seconds
_CRASHES = signal.SIGSEGV, signal.SIGABRT, signal.SIGFPE, signal.SIGBUS, signal.SIGILL
_SHRINK_AFTER = 3.0  # seconds without a call


class Ended(Exception):
    """The process has ended during a call, which need not have been the cause."""


class ReadingProcess:
    def __init__(self) -> None:
        self._calls, its = socket.socketpair()
        with its:
            self._child = subprocess.Popen(_COMMAND, stdin=its.fileno())
        self._calls.setblocking(False)
        self._is_killed = False

    @property
    def is_running(self) -> bool:
        return not self._is_killed and self._child.poll() is None

    @property
    def is_paused(self) -> bool:
        with contextlib.suppress(ChildProcessError):
            return bool(os.waitid(os.P_PID, self._child.pid, os.WSTOPPED | os.WNOHANG | os.WNOWAIT))
        return False

    def size(self) -> int:
        """Its memory, without that of the libraries."""
        with contextlib.suppress(OSError):
            _, resident, of_files, *_ = map(int, Path(f"/proc/{self._child.pid}/statm").read_bytes().split())
            return (resident - of_files) * mmap.PAGESIZE
        return 0

    def kill(self) -> None:
        self._is_killed = True
        self._calls.close()
        self._child.kill()
        threading.Thread(target=self._child.wait, daemon=True).start()  # a dead mount may keep it for long

    async def has_crashed(self) -> bool:
        """Whether it has ended by its own fault. A kill, as for the machine's memory, shows nothing."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            return -await asyncio.to_thread(self._child.wait, _TO_EXIT) in _CRASHES
        return False

    async def call(self, work: Work, answer: Callable[[Any], Awaitable[Any]] | None = None) -> Any:
        loop, (line, its) = asyncio.get_running_loop(), socket.socketpair()

        async def receive(size: int) -> memoryview:
            rest = whole = np.empty(size, np.uint8).data
            while rest:
                if not (count := await loop.sock_recv_into(line, rest)):
                    raise Ended
                rest = rest[count:]
            return whole

        async def exchange(message: object) -> tuple[str, Any]:
            try:
                await loop.sock_sendall(line, pickle.dumps(message))
                head, sizes = pickle.loads(await receive(int.from_bytes(await receive(_LENGTH))))
                return pickle.loads(head, buffers=[await receive(size) for size in sizes])
            except ConnectionError:
                raise Ended from None

        with line:
            with its, contextlib.suppress(ConnectionError):  # which the exchange then meets too
                socket.send_fds(self._calls, [b"."], [its.fileno()])
            line.setblocking(False)
            kind, value = await exchange(work)
            while kind == "question" and answer:
                kind, value = await exchange(await answer(value))
        if kind == "error":
            raise value
        return value


def serve_calls() -> None:
    """The child's side. It ends when its node does."""
    os.nice(NICENESS)
    with contextlib.suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text("1000")
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    calls, heap = socket.socket(fileno=sys.stdin.fileno()), Heap()
    while True:
        if not select.select([calls], [], [], _SHRINK_AFTER)[0]:
            if not any(each.name == "call" for each in threading.enumerate()):
                heap.shrink()
        elif descriptors := socket.recv_fds(calls, 1, 1)[1]:
            threading.Thread(target=_serve, args=descriptors, name="call", daemon=True).start()
        else:
            os._exit(0)


def _serve(descriptor: int) -> None:
    asking = threading.Lock()

    def send(kind: str, value: object) -> None:
        buffers = list[pickle.PickleBuffer]()
        head = pickle.dumps((kind, value), protocol=5, buffer_callback=buffers.append)
        head = pickle.dumps((head, [len(each.raw()) for each in buffers]))
        line.sendall(len(head).to_bytes(_LENGTH) + head)
        for each in buffers:
            line.sendall(each.raw())

    def ask(question: object) -> Any:
        with asking:
            send("question", question)
            return pickle.load(incoming)

    line = socket.socket(fileno=descriptor)
    with line, line.makefile("rb") as incoming, contextlib.suppress(ConnectionError):
        try:
            send("result", pickle.load(incoming)(ask))
        except Error as error:
            send("error", error)
        except MemoryError:
            send("error", Forbidden("a file unfolds to more than a node's memory"))
        except Exception as error:
            fault = Unavailable(error) if is_shortage(error) else RuntimeError(repr(error))
            fault.add_note(traceback.format_exc())
            send("error", fault)
