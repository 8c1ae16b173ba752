"""Starting and signalling simulated processes. The `medoid` commands are such processes too."""

import contextlib
import io
import os
import resource
import signal
import subprocess
import sys
import threading
import traceback
from functools import partial
from pathlib import Path

from medoid.cli import main
from tests.simulator.isolation import View
from tests.simulator.scheduler import FIRST_PID, Process, running
from tests.support import forked
from tests.support.cluster import MEDOID

_RealPopen = subprocess.Popen
_TESTS = Path(__file__).parents[1]


def install(patches, scheduler):
    def kill(pid, number):
        if pid < FIRST_PID:
            return real_kill(pid, number)
        if not (process := scheduler.processes[pid]).is_alive:
            raise ProcessLookupError
        if number == signal.SIGSTOP:
            process.is_paused = True
        elif number == signal.SIGCONT:
            process.resume()
        elif number in process.signal_handlers:
            process.signal_handlers[number]()
        elif number:
            process.exit(-number)

    def limit(pid, kind, limits):
        assert kind == resource.RLIMIT_FSIZE, "no other limit is simulated"
        scheduler.processes[pid].view.largest_file = limits[0]

    patches.function(resource, "prlimit", limit)
    real_kill = patches.function(os, "kill", kill)
    patches.value(subprocess, "Popen", _Popen)
    patches.function(main, "keep_pandas_out", lambda: None)  # it would stay out of later tests
    patches.function(forked, "can_run", lambda *_: False)


def start(name, work, env, stdout, stderr, argv=()):
    """It exits with what `work` returns. It owns the two streams."""

    def run():
        try:
            code = work()
        except SystemExit as stop:
            code = stop.code
        except Exception:
            traceback.print_exc()
            code = 1
        process.exit(code or 0)

    scheduler = running()
    process = Process(scheduler, name)
    process.view = View(list(argv), dict(env), stdout, stderr)
    process.at_exit |= {partial(_flush, stream): None for stream in (stdout, stderr)}
    scheduler.spawn(process, run, threading.Thread(name=name))
    return process


def _flush(stream):
    with contextlib.suppress(OSError):
        stream.flush()


def _program(args):
    """What to run and its `sys.argv`, if it is `medoid` or a script among the tests."""
    words = list(map(str, args)) if isinstance(args, list | tuple) else []
    if words[: len(MEDOID)] == MEDOID:
        return main.main, words[len(MEDOID) - 1 :]
    if words[:2] == [sys.executable, "-P"] and (script := Path(words[2])).is_relative_to(_TESTS):
        return partial(exec, compile(script.read_text(), script, "exec"), {"__name__": "__main__"}), words[2:]
    return None


class _Popen(_RealPopen):
    def __new__(cls, args, *others, **options):
        if running() and (program := _program(args)):
            return _Command(args, *program, *others, **options)
        return super().__new__(cls)


class _Command:
    """As `subprocess.Popen`. What it writes to a pipe can be read once it has ended."""

    def __init__(
        self, args, work, argv, env=None, stdout=None, stderr=None, text=False, start_new_session=False
    ):
        self.args, self._is_text = args, text
        out = _stream(stdout, sys.stdout)
        err = out if stderr == subprocess.STDOUT else _stream(stderr, sys.stderr)
        self._pipes = [
            own.buffer if to == subprocess.PIPE else None for own, to in ((out, stdout), (err, stderr))
        ]
        self._process = start("medoid", work, os.environ if env is None else env, out, err, argv)
        self.pid = self._process.pid

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.wait()

    @property
    def returncode(self):
        return self._process.exit_code

    def poll(self):
        return self.returncode

    def wait(self, timeout=None):
        if not self._process.exited.wait_for(lambda: not self._process.is_alive, timeout):
            raise subprocess.TimeoutExpired(self.args, timeout)
        return self.returncode

    def communicate(self, input=None, timeout=None):
        assert input is None, "a simulated command has no standard input"
        self.wait(timeout)
        return tuple(pipe and self._read(pipe.getvalue()) for pipe in self._pipes)

    def _read(self, content):
        return io.TextIOWrapper(io.BytesIO(content), "utf-8").read() if self._is_text else content

    def send_signal(self, number):
        if self._process.is_alive:
            os.kill(self.pid, number)

    def terminate(self):
        self.send_signal(signal.SIGTERM)

    def kill(self):
        self.send_signal(signal.SIGKILL)


def _stream(target, inherited):
    if target in (subprocess.PIPE, subprocess.DEVNULL):
        return io.TextIOWrapper(io.BytesIO(), "utf-8", "backslashreplace")
    return inherited if target is None else open(os.dup(target.fileno()), "a", 1, "utf-8")
