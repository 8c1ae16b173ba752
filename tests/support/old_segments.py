"""Segments as they were written up to release 0.3.0, which every later one must read."""

from medoid.rows.ipc import encode_table
from medoid.rows.ragged import Ragged
from medoid.storage import segment
from medoid.storage.container import pack


def pack_as_release_3_did(versions):
    """Every column reaches every row, and the keys have no widths."""
    padded = Ragged(versions.select([name for name in versions.names if name != segment.WIDTH]).table())
    return pack([encode_table(table) for table in segment.sections_of(padded)])
