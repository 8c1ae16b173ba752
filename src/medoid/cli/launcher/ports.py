"""Ports that a local cluster can keep across restarts.

They lie below the range from which the kernel serves outgoing connections. A port whose process is down
looks free, so each user's clusters are also listed in one folder, and a new cluster avoids all their ports.
"""

import contextlib
import hashlib
import os
import random
import socket
import tempfile
from collections.abc import Iterator
from pathlib import Path

from medoid.catalog.member.config import PORTS
from medoid.client.layout import Home
from medoid.errors import Error, Unavailable
from medoid.net.addresses import LOOPBACK, Address
from medoid.storage.private import locked, make_private_folder

_LOWEST, _HIGHEST = 10_000, 32_767


def span(role: str) -> int:
    return PORTS if role == "etcd" else 1


class Ports:
    def __init__(self, taken: set[int]) -> None:
        self._taken = taken
        candidates = _lasting_ports()
        start = random.SystemRandom().randrange(len(candidates))
        self._candidates = iter(candidates[start:] + candidates[:start])

    def take(self, role: str, count: int = 1) -> int:
        """The first port of so many processes in a row."""
        for first in self._candidates:
            ports = range(first, first + count * span(role))
            if self._taken.isdisjoint(ports) and all(map(self._may_have, ports)):
                self._taken.update(ports)
                return first
        raise Unavailable("this machine has too few free ports")

    def _may_have(self, port: int) -> bool:
        return is_free(port)


class ClaimedPorts(Ports):
    """For processes that choose at the same time, and listen only seconds later.

    Each holds the UDP ports of the same numbers, which the kernel gives to one process of any user.
    """

    def __init__(self) -> None:
        super().__init__(set())
        self._claims = contextlib.ExitStack()

    def close(self) -> None:
        self._claims.close()

    def _may_have(self, port: int) -> bool:
        claim = socket.socket(type=socket.SOCK_DGRAM)
        try:
            claim.bind((LOOPBACK, port))
            with socket.socket() as probe:  # on any address, since the servers need not use loopback
                probe.bind(("", port))
        except OSError:
            claim.close()
            return False
        self._claims.enter_context(claim)
        return True


@contextlib.contextmanager
def choosing_ports(home: Home) -> Iterator[Ports]:
    """No other cluster chooses during the block, so write the layout inside it."""
    clusters = Path(tempfile.gettempdir()) / f"medoid-clusters-{os.getuid()}"
    make_private_folder(clusters)
    if clusters.lstat().st_uid != os.getuid():
        raise Unavailable(f"{clusters} belongs to another user: set TMPDIR to a folder of your own")
    with locked(clusters):
        taken: set[int] = set()
        for link in clusters.iterdir():
            if not link.is_symlink():
                continue
            with contextlib.suppress(Error, OSError):
                if layout := Home(link).read():
                    taken.update(slot.port + i for slot in layout.slots for i in range(span(slot.role)))
                else:
                    link.unlink()
        with contextlib.suppress(FileExistsError):
            (clusters / hashlib.sha256(bytes(home.folder)).hexdigest()[:32]).symlink_to(home.folder)
        yield Ports(taken)


def _lasting_ports() -> list[int]:
    everything = list(range(_LOWEST, _HIGHEST - PORTS))
    try:
        low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    except OSError:
        return everything
    outside = [port for port in range(1100, 65_536 - PORTS) if not low - PORTS < port <= high]
    usual = [port for port in outside if _LOWEST <= port <= _HIGHEST]
    return next(ports for ports in (usual, outside, everything) if len(ports) >= 4096)


def is_free(port: int) -> bool:
    try:
        Address(LOOPBACK, port).listen().close()
    except Unavailable:
        return False
    return True
