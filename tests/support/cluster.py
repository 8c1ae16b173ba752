"""A real local cluster, started through the product, and the faults that can befall its processes."""

import asyncio
import contextlib
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from medoid.catalog.etcd import Etcd
from medoid.cli.launcher import lifecycle, pids
from medoid.client.discovery import connect_local
from medoid.client.layout import Home
from medoid.errors import Error
from medoid.net.peers import open_session
from medoid.net.security import SECRET, load_security
from medoid.protocol.nodes import node_url
from tests.support import forked

MEDOID = [sys.executable, "-m", "medoid"]


def clean_env():
    """The environment, without anything that points at some other cluster."""
    pointers = {"MEDOID_DIR", "MEDOID_URL", "MEDOID_TOKEN", "MEDOID_CA"}
    return {name: value for name, value in os.environ.items() if name not in pointers}


def run_medoid(*args, env, code=0, timeout=600, fresh=False, **options):
    """Run the command line. It must exit with `code`, unless that is None.

    It is forked where that makes no difference. A test of how a command starts asks for a `fresh` Python.
    """
    words = list(map(str, args))
    if env and not fresh and not options and forked.can_run(words, env):
        done = forked.run(words, env, timeout)
    else:
        command = [*MEDOID, *words]
        done = subprocess.run(command, env=env, capture_output=True, text=True, timeout=timeout, **options)
    assert code in (None, done.returncode), f"{args} exited {done.returncode}:\n{done.stdout}{done.stderr}"
    return done


def start_server(command, log, env):
    """In a session of its own. Linux shares the cores out by session, and each `medoid up` starts three."""
    return subprocess.Popen(command, stdout=log, stderr=log, env=env, start_new_session=True)


def eventually(condition, timeout=60, what="the condition"):
    """Wait for `condition()` to be true, and return its value. For the steward's work, see `stepping`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.1)
    return value


async def until(condition):
    """Like `eventually`, for a coroutine function, which may fail meanwhile."""
    async with asyncio.timeout(90):
        while True:
            with contextlib.suppress(Error):
                if value := await condition():
                    return value
            await asyncio.sleep(0.1)


class Cluster:
    """A target is a process ("node-2", "etcd-0"), a machine ("m1") or a role ("coordinator")."""

    def __init__(self, folder):
        self.home = Home(Path(folder))
        self.dir = self.home.folder
        self.env = {**clean_env(), "MEDOID_DIR": str(self.dir)}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.destroy()

    def run(self, *args, env=None, **options):
        return run_medoid(*args, env=self.env | (env or {}), **options)

    def json(self, *args, **options):
        return json.loads(self.run(*args, "--json", **options).stdout)

    def up(self, **options):
        """`medoid up`, as in up(nodes=6, machines=3, job_ttl=5, tls=True). Restarts whatever is dead."""
        flags = [
            f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}")
            for name, value in options.items()
        ]
        self.run("up", *flags)
        return self

    def down(self):
        self.run("down")

    def destroy(self):
        """Stop everything and delete the data. The logs stay."""
        if self.home.read():
            self.kill("node", "coordinator", "etcd")
            self.home.record.unlink()
        for name in ("data", "box"):
            shutil.rmtree(self.dir / name, ignore_errors=True)

    def status(self):
        return self.json("status", code=None)

    def whole_status(self):
        """The first of which no part timed out, as one may on a busy machine."""

        def whole():
            found = self.status()
            return "part of the status could not be read" not in str(found["problems"]) and found

        return eventually(whole, what="a whole status")

    def is_healthy(self):
        return self.run("status", code=None).returncode == 0

    def wait_healthy(self, timeout=120):
        deadline = time.monotonic() + timeout
        while (done := self.run("status", code=None)).returncode:
            assert time.monotonic() < deadline, done.stdout + done.stderr
            time.sleep(0.2)

    @property
    def layout(self):
        return self.home.read()

    @property
    def urls(self):
        """The coordinators."""
        return [self.url(slot.name) for slot in self.slots("coordinator")]

    @property
    def token(self):
        """The cluster's secret, which acts as an admin's token."""
        return (self.home.credentials / SECRET).read_text()

    @property
    def security(self):
        return load_security(self.home.credentials, self.layout.tls)

    def transport(self, token=None):
        return connect_local(self.home, self.layout, token)

    def client(self, token=None):
        from medoid import Client

        return Client(self.urls, token or self.token, ca_file=str(self.home.credentials / "ca.pem"))

    @contextlib.asynccontextmanager
    async def etcd(self):
        async with open_session(self.security) as session:
            yield Etcd([self.url(slot.name) for slot in self.slots("etcd")], session)

    def slots(self, *targets):
        """The targets' processes, each with its name, role, machine and port."""
        found = [slot for slot in self.layout.slots if {slot.name, slot.machine, slot.role} & set(targets)]
        assert found, f"no process is {targets}"
        return found

    def url(self, name):
        return self.layout.url(*self.slots(name))

    def node_url(self, name):
        """Where the node answers calls."""
        return node_url(self.url(name), name)

    def data_dir(self, name):
        return self.home.data_dir(*self.slots(name))

    def pid(self, name):
        """None if it is not running."""
        return next(reversed(pids.pids_of(self.home, *self.slots(name))), None)

    def log(self, *targets):
        """The targets' log lines, parsed."""
        paths = [self.home.log_file(slot.name) for slot in self.slots(*targets)]
        lines = [line for path in paths if path.exists() for line in path.read_text().splitlines()]
        return [json.loads(line) for line in lines if line.startswith("{")]

    def kill(self, *targets):
        """kill -9, and wait until they are gone."""
        slots = self.slots(*targets)
        self._signal(slots, signal.SIGKILL)
        while any(pids.pids_of(self.home, slot) for slot in slots):
            time.sleep(0.01)

    def pause(self, *targets):
        self._signal(self.slots(*targets), signal.SIGSTOP)

    def resume(self, *targets):
        self._signal(self.slots(*targets), signal.SIGCONT)

    def start(self, *targets):
        """Start those of the targets that are dead. Unlike `up`, it does not wait until they serve."""
        lifecycle.start(
            self.home, [slot for slot in self.slots(*targets) if not pids.pids_of(self.home, slot)]
        )

    def restart(self, *targets):
        self.kill(*targets)
        self.start(*targets)

    def wipe(self, *targets):
        """Kill them and empty their disks."""
        self.kill(*targets)
        for slot in self.slots(*targets):
            shutil.rmtree(self.home.data_dir(slot), ignore_errors=True)

    def _signal(self, slots, number):
        for pid in [pid for slot in slots for pid in pids.pids_of(self.home, slot)]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)


def team_client(cluster, role="write", team=None):
    message = {"team": team or f"t{secrets.token_hex(3)}", "role": role}
    return cluster.client(cluster.transport().call("POST", "/v1/tokens", message=message)["token"])
