"""Runs `medoid` commands as forks of a parent that has imported them, which is most of a command's cost.

Each command is still a process of its own, with its own environment, pipes and exit code.
"""

import functools
import gc
import importlib
import json
import os
import selectors
import signal
import socket
import subprocess
import sys
import threading
import time

_SERVERS = {"etcd", "coordinator", "node"}  # they set their environment before they import NumPy
_READ_LATE = {"MEDOID_DIR", "MEDOID_URL", "MEDOID_TOKEN", "MEDOID_CA", "PYTEST_CURRENT_TEST"}
_sending = threading.Lock()


def can_run(arguments, env):
    """Not a server, and not a command with settings of its own, which an import may read."""
    return _SERVERS.isdisjoint(arguments[:1]) and _read_early(env) == _read_early(os.environ)


def run(arguments, env, timeout):
    """Like `subprocess.run` with `capture_output` and `text`."""
    reading, writing = zip(*(os.pipe() for _ in range(3)), strict=True)
    with _sending:
        requests, _ = _parent(_read_early(env))
        socket.send_fds(requests, [json.dumps([arguments, env, os.getcwd()]).encode()], writing)
    for descriptor in writing:
        os.close(descriptor)
    out, err, report = received = [bytearray() for _ in reading]
    try:
        report.extend(os.read(reading[2], 64))  # the pid
        if not _receive(dict(zip(reading, received, strict=True)), time.monotonic() + timeout):
            raise subprocess.TimeoutExpired(arguments, timeout, bytes(out), bytes(err))
    finally:
        for descriptor in reading:
            os.close(descriptor)
        if len(report.split()) == 1:
            os.kill(int(report), signal.SIGKILL)
    _, code = map(int, report.split())
    texts = (each.decode().replace("\r\n", "\n").replace("\r", "\n") for each in (out, err))
    return subprocess.CompletedProcess(arguments, code, *texts)


def _receive(buffers, deadline):
    """Returns whether all of the pipes were closed in time."""
    with selectors.DefaultSelector() as selector:
        for descriptor, buffer in buffers.items():
            selector.register(descriptor, selectors.EVENT_READ, buffer)
        while selector.get_map() and (left := deadline - time.monotonic()) > 0:
            for key, _ in selector.select(left):
                key.data.extend(data := os.read(key.fd, 1 << 16))
                if not data:
                    selector.unregister(key.fd)
        return not selector.get_map()


def _read_early(env):
    return frozenset((name, value) for name, value in env.items() if name not in _READ_LATE)


@functools.cache
def _parent(env):
    """The socket to it, and its process, which ends when this one does."""
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with theirs:
        command = [sys.executable, "-P", __file__, str(theirs.fileno())]
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        process = subprocess.Popen(command, env=dict(env), pass_fds=[theirs.fileno()], **pipes)
    assert ours.recv(1), process.stderr.read().decode()
    return ours, process


def _serve(requests):
    """Returns in each command's process. The process above it reports its pid, and then its exit code."""
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    requests.send(b"!")
    while True:
        request, descriptors, _, _ = socket.recv_fds(requests, 1 << 20, 3)
        if not request:
            os._exit(0)
        if os.fork() == 0:
            break
        for descriptor in descriptors:
            os.close(descriptor)
    requests.close()
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    out, err, report = descriptors
    if pid := os.fork():
        try:
            os.write(report, b"%d " % pid)
            os.write(report, b"%d" % os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
        finally:
            os._exit(0)
    os.dup2(out, 1)
    os.dup2(err, 2)
    for descriptor in descriptors:
        os.close(descriptor)
    sys.argv[1:], env, folder = json.loads(request)
    os.environ.clear()
    os.environ.update(env)
    os.chdir(folder)


def _main():
    from medoid.cli import main
    from medoid.cli.no_pandas import keep_pandas_out

    keep_pandas_out()
    for name in (main.USER_COMMANDS | main.OPERATOR_COMMANDS).keys() - _SERVERS:
        main.medoid.get_command(None, name)
    for module in ("client.client", "client.local", "cli.launcher.certificates"):
        importlib.import_module(f"medoid.{module}")
    gc.freeze()
    _serve(socket.socket(fileno=int(sys.argv[1])))
    main.main()


if __name__ == "__main__":
    _main()
