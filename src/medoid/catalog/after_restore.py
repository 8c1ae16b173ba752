"""The request window after a restore, in which requests may still arrive that were sent before the loss."""

from typing import ClassVar

import msgspec

from medoid.catalog.etcd import Compare, Etcd
from medoid.catalog.tables import InBackup, Table


class Window(msgspec.Struct, frozen=True):
    least_format: ClassVar[int] = 5

    lacks_receipts: bool
    """The backup is by release 0.3.0 or earlier, and does not say which requests it has."""


AFTER_RESTORE = Table("after-restore", Window, InBackup.REBUILT)  # lease: the request window


async def open_window(store: Etcd, lacks_receipts: bool, guard: Compare, lease: int) -> None:
    """Call it after the collections are written, since those that are newer than this are in doubt."""
    await store.txn([guard], [AFTER_RESTORE.put("", Window(lacks_receipts), lease)])
