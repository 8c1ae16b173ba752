"""A task's folder, which goes when the task does.

The task and its servers hold a lock on it. A *sweeper*, `python -m ...scratch PARENT PREFIX [FILE]`, waits
for that lock and removes what a task that was killed has left.
"""

import contextlib
import fcntl
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path

from medoid.errors import BadRequest

_SWEEPERS_END_WITHIN = 10.0  # seconds
STOPS = signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2
"""Slurm warns of a time limit with any of them."""


class Scratch:
    def __init__(self, parent: str, step: str) -> None:
        """An empty `parent` stands for each machine's own TMPDIR."""
        sweep(parent, "", wait=False)
        self._parent, self._step = parent, f"{step}-"
        try:
            draft = Path(tempfile.mkdtemp(prefix=".medoid-", dir=parent or None))
        except OSError as error:
            place = f"{parent or 'TMPDIR'} on {socket.gethostname()}"
            raise BadRequest(f"cannot write to {place}: {error.strerror}. Use another --scratch") from None
        self.lock = os.open(draft, os.O_RDONLY)
        fcntl.flock(self.lock, fcntl.LOCK_EX)
        self._own = self._step + draft.name.removeprefix(".medoid-")
        self.folder = draft.rename(draft.with_name(_named(self._own)))
        self.sweepers: list[subprocess.Popen[bytes]] = []

    def guard(self, file: Path | None) -> None:
        """Start a sweeper for this folder, and for one more file."""
        self._start_sweeper([], self._own, str(file or ""))

    def guard_all(self, on_each_machine: Sequence[str]) -> None:
        """Start one for every task's. Slurm kills a step's own sweepers along with it."""
        self._start_sweeper(on_each_machine, self._step)

    def _start_sweeper(self, through: Sequence[str], *words: str) -> None:
        command = [*through, sys.executable, "-P", "-m", __name__, self._parent, *words]
        null = subprocess.DEVNULL
        self.sweepers.append(
            subprocess.Popen(command, stdin=null, stdout=null, stderr=null, start_new_session=True)
        )

    def remove(self) -> None:
        shutil.rmtree(self.folder, ignore_errors=True)
        fcntl.flock(self.lock, fcntl.LOCK_UN)

    def close(self) -> None:
        self.remove()
        for sweeper in self.sweepers:
            with contextlib.suppress(subprocess.TimeoutExpired):
                sweeper.wait(_SWEEPERS_END_WITHIN)
            sweeper.kill()
            sweeper.wait()
        os.close(self.lock)


def _named(prefix: str) -> str:
    """With the host, since a shared file system may keep each machine's locks to itself."""
    return f"medoid-run-{socket.gethostname()}+{prefix}"


def sweep(parent: str, prefix: str, wait: bool) -> bool:
    """Remove this user's folders whose tasks have ended. Returns whether there were any."""
    found = False
    for folder in Path(parent or tempfile.gettempdir()).glob(_named(prefix) + "*"):
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            stack.callback(os.close, lock := os.open(folder, os.O_RDONLY | os.O_NOFOLLOW | os.O_DIRECTORY))
            if os.fstat(lock).st_uid != os.getuid():
                continue
            fcntl.flock(lock, fcntl.LOCK_EX if wait else fcntl.LOCK_EX | fcntl.LOCK_NB)
            found |= folder.exists()
            shutil.rmtree(folder, ignore_errors=True)
    return found


def _main(parent: str, prefix: str, file: str = "") -> None:
    for number in STOPS:
        signal.signal(number, signal.SIG_IGN)
    for _ in range(10):  # the servers' children die a moment later, and may write until then
        if not sweep(parent, prefix, wait=True):
            break
    if file:
        Path(file).unlink(missing_ok=True)


if __name__ == "__main__":
    _main(*sys.argv[1:])
