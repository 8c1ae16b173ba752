"""Ask how a cluster is, or wait until it is well."""

import time
from collections.abc import Callable

from medoid.api.operations import STILL_LOOKING, Status
from medoid.client.transport import Transport
from medoid.errors import Unavailable

WAIT = 600.0  # seconds; a thousand nodes on new machines join in about one minute
_LONGEST_LOOK = 120.0


def ask(transport: Transport, nodes: int | None) -> Status:
    try:
        return transport.call("GET", "/v1/status", Status, query={"nodes": nodes}, patience=2, limit=15)
    except Unavailable as error:
        return unreachable(str(error))


def unreachable(why: str) -> Status:
    return Status(healthy=False, needs_person=[why], problems=[why], notes=[], gauges=[], processes=[])


def until_healthy(look: Callable[[], Status], timeout: float, safe: bool = False) -> Status:
    """The first status that is healthy, or `safe`; or the last one when time is up.

    With no time it is the first verdict. That a slow cluster is still looking is none.
    """
    deadline = time.monotonic() + timeout
    while True:
        began = time.monotonic()
        found = look()
        is_open = STILL_LOOKING in found.problems
        if found.is_well(safe) or time.monotonic() >= deadline + _LONGEST_LOOK * (is_open and not timeout):
            return found
        # A look asks every node, so rest for longer than it took.
        time.sleep(max(0, min(0.25 + time.monotonic() - began, deadline - time.monotonic())))
