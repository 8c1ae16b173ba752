"""What every order of an import or export by the nodes says."""

from collections.abc import Iterable
from typing import Self

import msgspec

from medoid.net.wire import Rpc
from medoid.protocol.files import Target
from medoid.storage.preparing import Shape

RESOLVE = Rpc("transfer.resolve", list[str], list[str])
"""The real path of each folder's URL."""


class Reach(msgspec.Struct, frozen=True):
    """What a node may touch for a team."""

    team: str
    allowed: list[str]
    barred: list[str]
    """The cluster's own, even if they lie in an allowed one."""
    folders: list[str] | None = None
    """Where the allowed folders led when they were allowed."""

    def at(self, origins: Iterable[str]) -> Self:
        """Only on these hosts, since a team may have a location on each of a thousand."""
        starts = tuple({origin + "/" for origin in origins})
        return msgspec.structs.replace(self, allowed=[url for url in self.allowed if url.startswith(starts)])


class BatchOrder(msgspec.Struct, frozen=True):
    """How a node writes rows of its own as a batch, which a coordinator then commits."""

    shape: Shape
    name: str
    stamp: int
    targets: list[Target]
