"""Which release a process is of, and so which stored formats it can read."""

import msgspec

from medoid.net.wire import Rpc

RELEASE = 8
"""Release 0.8.0. It is raised with `catalog.records.FORMAT`, whether or not the algorithm changes."""
LEAST_BESIDE = RELEASE - 1
"""Only the last release's processes may run beside this one's. The data of all earlier ones opens."""
_LAST_UNSTATED = 4

WHICH_RELEASE = Rpc("which-release", type(None), int)
"""A record may be outdated: its process may have just been upgraded."""


async def tell_release(_: None, __: memoryview) -> int:
    return RELEASE


class StatesRelease(msgspec.Struct, frozen=True, kw_only=True):
    algorithm: int = 1
    """The version that its jobs run. A coordinator of 0.1.0 records none."""
    release: int = 0
    """Up to 0.4.0 a process states none, and its algorithm's version stands for it."""

    def __post_init__(self) -> None:
        if not self.release:
            msgspec.structs.force_setattr(self, "release", min(self.algorithm, _LAST_UNSTATED))
