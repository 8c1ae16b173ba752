"""Segments as they were written up to release 0.3.0, which every later one must read."""

from itertools import pairwise

from medoid.rows.ipc import encode_table
from medoid.rows.ragged import Ragged
from medoid.storage import segment
from medoid.storage.container import pack


def pack_as_release_3_did(versions):
    """Every column reaches every row, and the keys have no widths."""
    padded = Ragged(versions.select([name for name in versions.names if name != segment.WIDTH]).table())
    return pack([encode_table(table) for table in segment.sections_of(padded)])


def old_batch(rows, offsets=None):
    """As release 0.4.0 wrote it: with no kind, and a bulk one cut at the partitions' offsets."""
    (whole,) = rows.combine_chunks().to_batches()
    cuts = [0, len(whole)] if offsets is None else offsets.tolist()
    pieces = [whole[start:stop].serialize() if stop > start else b"" for start, stop in pairwise(cuts)]
    return pack([whole.schema.remove_metadata().serialize(), *pieces])
