"""What a node tells of its machine."""

import zlib

import msgspec

from medoid.net.wire import Rpc


def team_code(team: str) -> int:
    """A box knows a team only by this."""
    return zlib.crc32(team.encode())


class Vitals(msgspec.Struct, frozen=True, kw_only=True):
    cpus: int
    busy_cpus: float
    cpu_seconds: float
    memory: int
    memory_available: int
    disk: tuple[int, int] | None
    """The size and the free bytes of the one with this node's files."""
    running: dict[int, int]
    """The box's work, by its team's code."""
    waiting: dict[int, int]


VITALS = Rpc("vitals", type(None), Vitals)
