"""Bring a local cluster up, and take it down."""

import contextlib
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Sequence

from medoid.api.operations import Status
from medoid.cli.launcher import pids
from medoid.cli.launcher.logs import last_words
from medoid.cli.launcher.planning import Wishes, plan, record
from medoid.cli.launcher.ports import is_free, span
from medoid.client.discovery import connect_local
from medoid.client.layout import Home, Layout, Slot
from medoid.client.transport import Transport
from medoid.errors import Conflict, Unavailable
from medoid.keeper.program import find_etcd
from medoid.net.addresses import LOOPBACK
from medoid.net.security import CERTIFICATE
from medoid.storage.private import locked, make_folder_for_secrets, make_private_folder

_ROLES = ("etcd", "coordinator", "node")
_PORTS_LINGER = 10.0  # seconds; the etcd of a keeper that was killed goes a little later


def up(home: Home, wishes: Wishes, timeout: float) -> tuple[Layout, int]:
    """Start whatever is not running, and wait until it serves. Returns how many processes it started."""
    wishes.check()
    find_etcd()
    make_folder_for_secrets(home.folder)
    with locked(home.folder) as lock:
        for name in ("run", "logs", "data", "box"):
            make_private_folder(home.folder / name)
        if not (home.credentials / CERTIFICATE).exists():
            from medoid.cli.launcher.certificates import issue  # slow to import, and needed only once

            issue(home.credentials.parent, [LOOPBACK])
        before = home.read()
        if before:
            pids.stop(home, [slot for slot in before.slots if pids.is_displaced(home, slot)])
        if before and wishes.tls not in (None, before.tls) and len(_dead(home, before)) < len(before.slots):
            raise Conflict("encryption can change only while the cluster is down: run `medoid down` first")
        layout = plan(home, wishes)
        return layout, _start_until_ready(home, layout, time.monotonic() + timeout, lock)


def down(home: Home) -> int:
    """Returns how many processes were running."""
    if home.read() is None:
        return 0
    with locked(home.folder):
        layout = home.read() or Layout()
        # etcd goes last, so that no one spends their last moments waiting for it.
        stopped = pids.stop(home, [*layout.of("coordinator"), *layout.of("node")])
        return stopped + pids.stop(home, layout.of("etcd"))


def retire(home: Home, names: Sequence[str]) -> None:
    """Stop these processes for good. Their data folders stay."""
    with locked(home.folder):
        layout = home.read() or Layout()
        leaving = [slot for slot in layout.slots if slot.name in names]
        layout.slots = [slot for slot in layout.slots if slot not in leaving]
        layout.retired += [slot.name for slot in leaving]
        pids.stop(home, leaving)
        record(home, layout)


def start(home: Home, slots: Sequence[Slot], lock: int | None = None) -> None:
    """Start these processes, and return as soon as they exist.

    Until then they keep the folder's `lock`, or an `up` or `down` after a Ctrl-C would overlook them.
    """
    parents = []
    with home.log_file("launcher").open("wb") as errors:
        for role in _ROLES:
            if names := [slot.name for slot in slots if slot.role == role]:
                command = [sys.executable, "-P", "-m", pids.SPAWN, home.folder, lock or "", role, *names]
                parents.append(
                    subprocess.Popen(
                        list(map(str, command)),
                        stdin=subprocess.DEVNULL,
                        pass_fds=[] if lock is None else [lock],
                        stdout=subprocess.PIPE,
                        stderr=errors,
                        start_new_session=True,
                    )
                )
    for parent in parents:
        assert parent.stdout
        with parent.stdout:
            parent.stdout.read()


def _start_until_ready(home: Home, layout: Layout, deadline: float, lock: int) -> int:
    started: set[Slot] = set()
    seen = defaultdict[Slot, set[str]](set)
    while True:
        # Look again on every turn: a process that was killed a moment ago may take a while to go.
        dead = _dead(home, layout)
        if failed := next((slot for slot in dead if slot in started), None):
            raise Unavailable(f"{failed.name} did not start: {_last_words(home, failed)}")
        if dead:
            _require_ports(dead)
            start(home, dead, lock)
            started.update(dead)
            seen.clear()
        began = time.monotonic()
        if not (awaited := _awaited(home, layout, seen)):
            return len(started)
        if time.monotonic() > deadline:
            raise Unavailable(f"the cluster is not ready: {awaited}. Its logs are in {home.folder / 'logs'}")
        time.sleep(min(max(0.1, time.monotonic() - began), 1))  # a slow look means a busy machine


def _require_ports(slots: Sequence[Slot]) -> None:
    """Before any is started: whoever has one may be the original of this folder, which they would join."""
    deadline = time.monotonic() + _PORTS_LINGER
    for slot in slots:
        for offset in range(span(slot.role)):
            while not is_free(port := slot.port + offset):
                if time.monotonic() > deadline:
                    raise Unavailable(
                        f"{slot.name} did not start: cannot listen on port {port}, which another process "
                        "has. If one folder is a copy of another, only one of them can be up at a time"
                    )
                time.sleep(0.1)


def _dead(home: Home, layout: Layout) -> list[Slot]:
    return [slot for slot in layout.slots if not pids.pids_of(home, slot)]


def _awaited(home: Home, layout: Layout, seen: dict[Slot, set[str]]) -> str | None:
    """What is not ready yet: every coordinator must have `seen` every process that is not paused.

    That may be in different looks, since on a busy machine some etcd member is late for nearly every one.
    """
    expected = [slot for slot in layout.slots if not any(map(pids.is_paused, pids.pids_of(home, slot)))]
    for coordinator in (slot for slot in expected if slot.role == "coordinator"):
        only_this = Layout(slots=[coordinator], tls=layout.tls)
        try:
            with contextlib.closing(connect_local(home, only_this)) as transport:
                status = look(transport)
        except Unavailable as error:
            return str(error)
        seen[coordinator] |= {process.url for process in status.processes if process.up}
        if silent := [slot.name for slot in expected if layout.url(slot) not in seen[coordinator]]:
            return f"{len(silent)} of its processes do not answer, first {silent[0]}"
    return None


def look(transport: Transport) -> Status:
    """Without patience the call would end as soon as the coordinator said that etcd was slow."""
    return transport.call("GET", "/v1/status", Status, query={"brief": True}, patience=2, limit=20)


def _last_words(home: Home, slot: Slot) -> str:
    for path in (home.log_file("launcher"), home.log_file(slot.name)):
        if words := last_words(path):
            return f"{words} (see {path})"
    return "it left no log"
