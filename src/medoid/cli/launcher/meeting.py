"""How the tasks of a step find each other, with nobody else let in.

The first task writes an invitation that only its user can read, with its addresses and a new authority. Each
other task calls it over TLS, and keeps that line open: either end takes its loss for the end of the other.
"""

import asyncio
import contextlib
import ipaddress
import os
import socket
import ssl
import stat
from collections.abc import AsyncIterator
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
import psutil

from medoid.cli.launcher.certificates import AUTHORITY_FILES, issue
from medoid.errors import BadRequest, Unavailable
from medoid.net.addresses import LOOPBACK, Address
from medoid.net.security import Security, load_security
from medoid.storage.private import make_private_folder, write_new

T = TypeVar("T")

_CALL_WITHIN = 10.0  # seconds
_KEEPALIVE = {"TCP_KEEPIDLE": 30, "TCP_KEEPINTVL": 10, "TCP_KEEPCNT": 9}


class _Invitation(msgspec.Struct):
    hosts: list[str]
    port: int
    authority: dict[str, str]


class Hello(msgspec.Struct, frozen=True):
    rank: int
    machine: str
    cores: int


class Line:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        self.own_host: str = writer.get_extra_info("sockname")[0]
        connection = writer.get_extra_info("socket")
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for name in filter(lambda name: hasattr(socket, name), _KEEPALIVE):
            connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), _KEEPALIVE[name])

    def send(self, message: object) -> None:
        if not self._writer.is_closing():
            self._writer.write(msgspec.json.encode(message) + b"\n")

    async def receive(self, kind: type[T]) -> T | None:
        """None at the end."""
        try:
            return msgspec.json.decode(await self._reader.readline(), type=kind | None)
        except (OSError, ValueError, msgspec.DecodeError):
            return None

    def close(self) -> None:
        self._writer.transport.abort()


class Guest(NamedTuple):
    hello: Hello
    line: Line
    gone: asyncio.Event


def invitation_in(folder: Path | None, step: str) -> Path:
    folder = folder or (Path.cwd() if os.access(".", os.W_OK) else Path.home())
    return folder / f".medoid-run-{os.getuid()}-{step}"


def own_hosts(interface: str | None) -> list[str]:
    """The addresses at which the other machines may reach this one, the likeliest first."""
    hosts = [
        each.address
        for name, addresses in psutil.net_if_addrs().items()
        for each in sorted(addresses, key=lambda each: each.family)
        if each.family in (socket.AF_INET, socket.AF_INET6) and interface in (None, name)
        if not ipaddress.ip_address(each.address).is_link_local
    ]
    if interface and not hosts:
        raise BadRequest(f"{socket.gethostname()} has no address on an interface {interface!r}")
    if interface:
        return hosts[:1]
    hosts = [host for host in hosts if not Address(host, 0).is_loopback]
    named = set[object]()
    with contextlib.suppress(OSError):
        named = {each[4][0] for each in socket.getaddrinfo(socket.gethostname(), 0)} if hosts else named
    return sorted(hosts, key=lambda host: (":" in host, host not in named)) or [LOOPBACK]


@contextlib.asynccontextmanager
async def hosting(
    invitation: Path, credentials: Path, hosts: list[str], guests: dict[int, Guest]
) -> AsyncIterator[None]:
    """Fill `guests` with the tasks that call during the block. Their lines outlast it."""
    security = _security(credentials)

    async def greet(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        line = Line(reader, writer)
        with contextlib.closing(line), contextlib.suppress(TimeoutError, asyncio.CancelledError):
            said = await asyncio.wait_for(line.receive(tuple[str, Hello]), 6 * _CALL_WITHIN)
            if said and security.admits(said[0]):
                guests[said[1].rank] = guest = Guest(said[1], line, asyncio.Event())
                await line.receive(bool)
                guest.gone.set()

    with contextlib.ExitStack() as stack:
        port, bound = 0, []
        for host in hosts:
            with contextlib.suppress(Unavailable):
                port = (listener := Address(host, port).listen()).getsockname()[1]
                server = await asyncio.start_server(
                    greet, sock=listener, ssl=security.server_tls, backlog=4096
                )
                stack.callback(server.close)
                bound.append(host)
        authority = {name: (credentials / name).read_text() for name in AUTHORITY_FILES}
        try:
            stack.callback(invitation.unlink, missing_ok=True)
            invitation.unlink(missing_ok=True)
            write_new(invitation, b"")  # the secret goes in only once the file is seen to be private
            with open(os.open(invitation, os.O_WRONLY | os.O_NOFOLLOW), "wb") as file:
                _require_private(invitation, file.fileno())
                file.write(msgspec.json.encode(_Invitation(bound, port, authority)))
        except OSError as error:
            raise BadRequest(f"cannot write {invitation}: {error.strerror}. Use another --shared") from None
        yield


async def call(invitation: Path, credentials: Path, hello: Hello, timeout: float) -> Line:
    """It leaves the step's authority in `credentials`."""
    if not os.access(invitation.parent, os.W_OK):  # the first task has failed, and cannot say so
        raise BadRequest(f"cannot write to {invitation.parent}. Use another --shared")
    cause = f"the first task has not written {invitation}. All machines must see that folder: set --shared"
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout):
            while True:
                if invited := _read(invitation):
                    make_private_folder(credentials)
                    for name in AUTHORITY_FILES:
                        (credentials / name).write_text(invited.authority[name])
                    security, hosts = _security(credentials), ", ".join(invited.hosts)
                    cause = (
                        f"the first task does not answer on port {invited.port} of {hosts}: see --interface"
                    )
                    for host in invited.hosts:
                        if line := await _dial(host, invited.port, security.client_tls):
                            line.send((security.header, hello))
                            return line
                await asyncio.sleep(0.2)
    raise Unavailable(f"task {hello.rank} on {hello.machine} has waited {timeout:g} s, and {cause}")


async def _dial(host: str, port: int, tls: ssl.SSLContext | None) -> Line | None:
    try:
        calling = asyncio.open_connection(host, port, ssl=tls, server_hostname="localhost")
        return Line(*await asyncio.wait_for(calling, _CALL_WITHIN))
    except OSError:
        return None


def _security(credentials: Path) -> Security:
    issue(credentials, [LOOPBACK])
    return load_security(credentials / LOOPBACK, tls=True)


def _read(invitation: Path) -> _Invitation | None:
    try:
        os.close(os.open(invitation.parent, os.O_RDONLY))  # or NFS would remember that it was missing
        with open(os.open(invitation, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK), "rb") as file:
            _require_private(invitation, file.fileno())
            return msgspec.json.decode(file.read(), type=_Invitation)
    except (OSError, msgspec.DecodeError):  # it is yet to be written
        return None


def _require_private(path: Path, descriptor: int) -> None:
    found = os.fstat(descriptor)
    if found.st_uid != os.getuid() or found.st_mode & 0o077 or not stat.S_ISREG(found.st_mode):
        raise BadRequest(
            f"{path} is not a file of this user's alone, so it cannot hold a secret: set --shared"
        )
