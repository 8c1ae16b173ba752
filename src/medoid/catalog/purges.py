"""The records of purges. Each is written with its delete, and then carried on by the steward."""

import msgspec

from medoid.api.purges import PurgeInfo
from medoid.catalog.tables import Table


class Purge(msgspec.Struct, frozen=True, kw_only=True):
    info: PurgeInfo
    uid: str
    owner: str
    through: int
    """The last epoch before the delete. Versions written later stay, so a late pass does no harm."""
    at: int
    """The cluster's clock when it entered its present state."""


PURGES = Table("purges/", Purge)  # uid/purge, while it is unfinished
FINISHED_PURGES = Table("finished-purges/", Purge)  # uid/purge; leased for the request window
UNHELD = Table("unheld/", bool)  # backup/uid: the nodes no longer keep that collection's files for it


def ids_name(key: str) -> str:
    """The blob with a purge's IDs and their hashes, sorted by hash."""
    return f"purges/{key}"
