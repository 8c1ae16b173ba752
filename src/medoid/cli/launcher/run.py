"""A cluster on a step's machines, for as long as one command takes.

Every task runs nodes. The first also runs the command, and so nothing is gained by outliving it: it has the
only coordinator, and etcd on its loopback. All of them are the foreground commands.
"""

import asyncio
import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import psutil

from medoid.api.operations import some_of
from medoid.catalog.member.config import MEMBERS
from medoid.cli.display import note
from medoid.cli.launcher import meeting, slurm
from medoid.cli.launcher.certificates import issue
from medoid.cli.launcher.lifecycle import look
from medoid.cli.launcher.logs import last_words
from medoid.cli.launcher.meeting import Guest, Hello
from medoid.cli.launcher.ports import ClaimedPorts
from medoid.cli.launcher.scratch import STOPS, Scratch
from medoid.cli.loading import UNDER_RUN
from medoid.client.discovery import connect
from medoid.errors import BadRequest, Unavailable
from medoid.net.addresses import LOOPBACK, Address
from medoid.net.children import adopt_orphans, die_with
from medoid.net.loops import running
from medoid.net.security import AUTHORITY, SECRET
from medoid.protocol.copies import COPIES

MEDOID = [sys.executable, "-P", "-m", "medoid"]
_MOST_NODES = 16  # of a task. More would only help with many small jobs at once
_COMMAND_ENDS_WITHIN = 5.0  # seconds
_OTHERS_END_WITHIN = 20.0
_PATIENCE = 0.1  # of the timeout: for the last tasks, once most are there and no more come


@dataclass(frozen=True, kw_only=True)
class Settings:
    scratch: str
    shared: Path | None
    interface: str | None
    timeout: float


class _Orders(msgspec.Struct):
    coordinator: Address
    labels: list[str]
    host: str = ""
    """If the task is not to use the address from which it has called."""


class _Wait:
    """For all of the tasks, among which one sick machine must not hold up the others."""

    def __init__(self, timeout: float) -> None:
        self._timeout, self._progress = timeout, -1
        self._began = self._changed = time.monotonic()

    def is_over(self, progress: int, is_enough: bool) -> bool:
        now = time.monotonic()
        if progress != self._progress:
            self._progress, self._changed = progress, now
        has_stalled = now - self._changed > _PATIENCE * self._timeout
        return now - self._began > self._timeout or (is_enough and has_stalled)


def run(task: slurm.Task, settings: Settings, prepare: Callable[[], Sequence[str]]) -> int:
    """Returns the exit code. `prepare` gives the command, or refuses it, and only the first task calls it."""
    adopt_orphans()
    return asyncio.run(_until_signalled(partial(_run, task, settings, prepare)))


async def _until_signalled(work: Callable[[], Awaitable[int]]) -> int:
    heard: list[int] = []

    def stop(number: int) -> None:
        if not heard:  # a second signal must not cut the clearing up short
            working.cancel()
        heard.append(number)

    for number in STOPS:
        asyncio.get_running_loop().add_signal_handler(number, stop, number)
    try:
        return await (working := asyncio.ensure_future(work()))
    except asyncio.CancelledError:
        return 128 + heard[0]


async def _run(task: slurm.Task, settings: Settings, prepare: Callable[[], Sequence[str]]) -> int:
    own_umask = os.umask(0o077)
    with (
        contextlib.closing(Scratch(settings.scratch, task.step)) as scratch,
        contextlib.closing(ClaimedPorts()) as ports,
    ):
        member = _Member(task, settings, scratch, ports)
        return await (member.follow() if task.rank else member.lead(prepare, own_umask))


class _Member:
    def __init__(self, task: slurm.Task, settings: Settings, scratch: Scratch, ports: ClaimedPorts) -> None:
        self._task, self._settings, self._scratch, self._ports = task, settings, scratch, ports
        self._folder = scratch.folder
        self._authority = self._folder / "credentials"
        self._hello = Hello(task.rank, task.machine, task.cores)
        self._invitation = meeting.invitation_in(settings.shared, task.step)
        self._guests: dict[int, Guest] = {}
        self._own_nodes: dict[str, int] = {}
        """For the first task, how many it runs under each label."""
        self._meeting = contextlib.AsyncExitStack()

    async def follow(self) -> int:
        self._scratch.guard(None)
        line = await meeting.call(self._invitation, self._authority, self._hello, self._settings.timeout)
        with contextlib.closing(line):
            try:
                if orders := await line.receive(_Orders):
                    issue(self._authority, list({host := orders.host or line.own_host, LOOPBACK}))
                    async with running(*self._nodes(orders, host, _nodes_of(self._hello))):
                        await line.receive(bool)
            finally:
                self._clear_up()
        return 0

    async def lead(self, prepare: Callable[[], Sequence[str]], umask: int) -> int:
        self._scratch.guard(self._invitation)
        try:
            coordinator = Address(await self._meet(), self._ports.take("coordinator"))
            command = prepare()
            if self._task.step and (on_each_machine := slurm.on_each_machine("medoid-sweeper")):
                self._scratch.guard_all(on_each_machine)
            issue(self._authority, list({coordinator.host, LOOPBACK}))
            work = self._give_orders(coordinator), *self._catalog(coordinator), self._keep_labels(coordinator)
            async with running(*work):
                env = {
                    "MEDOID_URL": coordinator.url(tls=True),
                    "MEDOID_TOKEN": (self._authority / SECRET).read_text(),
                    "MEDOID_CA": str(self._authority / AUTHORITY),
                }
                await self._until_ready(env)
                return await _attend(command, {**os.environ, **env, UNDER_RUN: "1"}, umask)
        finally:
            await self._meeting.aclose()
            for guest in self._guests.values():
                guest.line.send(None)
            self._clear_up()
            # If this task fails first, Slurm may kill those that are still clearing up.
            gone = asyncio.gather(*(guest.gone.wait() for guest in self._guests.values()))
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(gone, _OTHERS_END_WITHIN)

    async def _meet(self) -> str:
        """Returns the address at which the others reach this machine."""
        task, timeout = self._task, self._settings.timeout
        if task.tasks == 1:
            return LOOPBACK
        hosts, wait = meeting.own_hosts(self._settings.interface), _Wait(timeout)
        await self._meeting.enter_async_context(
            meeting.hosting(self._invitation, self._authority, hosts, self._guests)
        )
        while True:
            missing = [str(rank) for rank in range(1, task.tasks) if rank not in self._guests]
            called = [g.line.own_host for g in self._guests.values() if g.hello.machine != task.machine]
            # Only a call from another machine shows which address the late ones can reach.
            is_enough = 2 * len(missing) < task.tasks and (bool(called) or task.machines == 1)
            if not missing or wait.is_over(len(missing), is_enough):
                break
            await asyncio.sleep(0.05)
        if missing:
            absent = f"{len(missing)} of {task.tasks} tasks have not called"
            if not is_enough:
                raise Unavailable(
                    f"{absent} in {timeout:g} s: {some_of(missing)}. Each must see "
                    f"{self._invitation.parent} (--shared), and reach {' or '.join(hosts)} (--interface)"
                )
            note(f"{absent}: {some_of(missing)}. Going on without them until they do")
        return next(iter(called), LOOPBACK)

    async def _give_orders(self, coordinator: Address) -> None:
        """To each task, however late it calls. The invitation goes once all have."""
        told = set[int]()
        while len(told) < self._task.tasks - 1:
            for hello, line, _ in (self._guests[rank] for rank in self._guests.keys() - told):
                host = coordinator.host if hello.machine == self._task.machine else ""
                line.send(_Orders(coordinator, [hello.machine], host))
                told.add(hello.rank)
            await asyncio.sleep(0.2)
        await self._meeting.aclose()

    def _present(self) -> list[Hello]:
        return [each.hello for each in self._guests.values() if not each.gone.is_set()]

    async def _keep_labels(self, coordinator: Address) -> None:
        """With too few machines for the copies, this task alone stands in: any other may then still die."""
        own = self._task.machine
        async with contextlib.AsyncExitStack() as nodes:
            while True:
                others = {hello.machine for hello in self._present()} - {own}
                labels = [own, *(f"{own}:{number}" for number in range(COPIES - 1 - len(others)))]
                if new := [label for label in labels if label not in self._own_nodes]:
                    self._own_nodes |= dict.fromkeys(new, count := _nodes_of(self._hello, len(labels)))
                    work = self._nodes(_Orders(coordinator, new), coordinator.host, count)
                    await nodes.enter_async_context(running(*work))
                await asyncio.sleep(0.2)

    def _catalog(self, coordinator: Address) -> Iterable[Coroutine[Any, Any, None]]:
        ports = [self._ports.take("etcd") for _ in range(MEMBERS)]
        members = ",".join(str(Address(LOOPBACK, port)) for port in ports)
        for port in ports:
            options = f"--port={port}", f"--members={members}", f"--data-dir={self._folder}/etcd-{port}"
            yield self._keep("etcd", LOOPBACK, options)
        (recovery := self._folder / "recovery").mkdir()
        options = f"--port={coordinator.port}", f"--etcd={members}", f"--recovery={recovery}"
        yield self._keep("coordinator", coordinator.host, ["--tls", *options])

    def _nodes(self, orders: _Orders, host: str, count: int) -> Iterable[Coroutine[Any, Any, None]]:
        task = self._task

        def options(label: str) -> list[str]:
            return [
                *("--tls", f"--coordinators={orders.coordinator}", f"--data-dir={self._folder}/nodes"),
                *(f"--machine={label}", f"--name={label}-{task.rank}", f"--count={count}"),
                *(
                    f"--port={self._ports.take('node', count)}",
                    f"--cores={task.cores}",
                    f"--memory={task.memory}",
                ),
            ]

        return [self._keep("node", host, options(label)) for label in orders.labels]

    async def _keep(self, role: str, host: str, options: Sequence[str]) -> None:
        """Start it again whenever it ends, unless it refuses what it was given."""
        place = f"--credentials={self._authority / host}", f"--host={host}", f"--bind={host}"
        while True:
            with (log := self._folder / f"{role}.log").open("ab") as file:
                env = {**os.environ, "TMPDIR": str(self._folder)}
                streams = {"stdin": subprocess.DEVNULL, "stdout": file, "stderr": file}
                process = _start(
                    [*MEDOID, role, *place, *options], env=env, pass_fds=[self._scratch.lock], **streams
                )
            if await _ended(process) == BadRequest.exit_code:
                raise Unavailable(f"`medoid {role}` cannot run on {self._task.machine}: {last_words(log)}")
            await asyncio.sleep(1)

    async def _until_ready(self, env: dict[str, str]) -> None:
        """For the nodes of every task that is still there. When time is up, enough for the copies will do."""
        wait, up, cause = _Wait(self._settings.timeout), dict[str, str](), "no node has joined"
        with contextlib.closing(connect(*env.values())) as transport:
            while True:
                try:
                    status = await asyncio.to_thread(look, transport)
                    up |= {p.name: p.machine for p in status.processes if p.role == "node" and p.up}
                    cause = some_of(status.problems) or cause
                except Unavailable as error:
                    cause = last_words(self._folder / "coordinator.log") or str(error)
                due = [(self._hello, *each) for each in self._own_nodes.items()]
                due += [(hello, hello.machine, _nodes_of(hello)) for hello in self._present()]
                late = {
                    hello.machine
                    for hello, label, count in due
                    if any(f"{label}-{hello.rank}-{number}" not in up for number in range(count))
                }
                joined = len(set(up.values()))
                if (joined >= COPIES and not late) or wait.is_over(
                    len(up), joined >= COPIES and joined > len(late)
                ):
                    break
                await asyncio.sleep(0.2)
        late |= {each.hello.machine for each in self._guests.values() if each.gone.is_set()}
        if joined < COPIES:
            raise Unavailable(f"the cluster did not start on {some_of(sorted(late))}: {cause}")
        if late:
            note(f"going on without nodes of {some_of(sorted(late))}, which have not joined")

    def _clear_up(self) -> None:
        """By SIGKILL, as they have nothing to save. That includes whatever the command has left running."""
        me, deadline = psutil.Process(), time.monotonic() + _OTHERS_END_WITHIN
        sweepers = {each.pid for each in self._scratch.sweepers}
        while children := [each for each in me.children() if each.pid not in sweepers]:
            for child in children:  # its own children then become this process's
                with contextlib.suppress(psutil.Error):
                    child.kill()
            psutil.wait_procs(children, timeout=1)
            if time.monotonic() > deadline:
                break
        self._scratch.remove()


def _nodes_of(hello: Hello, labels: int = 1) -> int:
    """Under each of its labels."""
    return max(min(hello.cores, _MOST_NODES) // labels, 1)


def _start(command: Sequence[str], **options: Any) -> "subprocess.Popen[bytes]":
    return subprocess.Popen(command, preexec_fn=partial(die_with, os.getpid()), **options)


async def _ended(process: "subprocess.Popen[bytes]") -> int:
    """As a shell would give it. asyncio's own watcher would compete with `_clear_up` for the dead."""
    while (code := process.poll()) is None:
        await asyncio.sleep(0.05)
    return code if code >= 0 else 128 - code


async def _attend(command: Sequence[str], env: dict[str, str], umask: int) -> int:
    process = _start(command, env=env, umask=umask)
    try:
        return await _ended(process)
    finally:
        process.terminate()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(_ended(process), _COMMAND_ENDS_WITHIN)
