"""The calls by which a task's output becomes a file, without passing through a coordinator."""

import msgspec

from medoid.net.wire import Rpc
from medoid.protocol.files import Taken, Target
from medoid.protocol.outputs import Slices
from medoid.protocol.transfers import BatchOrder

WITHIN = 600
"""Seconds for either call. A node that is silent is given up long before."""


class Store(msgspec.Struct, frozen=True):
    output: Slices
    name: str
    stamp: int
    targets: list[Target]


class Kept(msgspec.Struct, frozen=True):
    size: int
    digest: str
    holders: tuple[str, ...]


class Save(msgspec.Struct, frozen=True):
    """Write the output, whose first column has the IDs, as a batch of an annotation."""

    output: Slices
    order: BatchOrder


SAVE = Rpc("tasks.save", Save, tuple[bool, Taken | None])
"""The reply says whether the output was there, and has the batch unless there are no rows."""
STORE: Rpc[Store, Kept | None] = Rpc("tasks.store", Store, Kept | None)  # type: ignore[arg-type]
"""The reply is None if the output is not to be had."""
