"""The call by which a task's output becomes a file, without passing through a coordinator."""

import msgspec

from medoid.net.wire import Rpc
from medoid.protocol.files import Target
from medoid.protocol.outputs import Slices


class Store(msgspec.Struct, frozen=True):
    output: Slices
    name: str
    stamp: int
    targets: list[Target]


class Kept(msgspec.Struct, frozen=True):
    size: int
    digest: str
    holders: tuple[str, ...]


STORE: Rpc[Store, Kept | None] = Rpc("tasks.store", Store, Kept | None)  # type: ignore[arg-type]
"""The reply is None if the output is not to be had."""
