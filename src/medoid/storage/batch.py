"""A batch file: one acknowledged write, sorted by partition, waiting to be sealed.

Section 0 is the Arrow schema, and each later one an Arrow record batch. A bulk batch has one for each
partition, which that partition's node pulls; a small one has a single one. Deletes have no VECTOR column.
"""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np
import pyarrow as pa

from medoid.storage.container import Packed, pack

_LEAST_BULK = 256 << 10
_LEAST_PIECE = 1 << 10


def is_bulk(rows: pa.Table, partitions: int) -> bool:
    """Whether the rows are worth a section for each partition."""
    return rows.nbytes >= max(_LEAST_BULK, _LEAST_PIECE * partitions)


def pack_batch(rows: pa.Table, offsets: np.ndarray | None) -> Packed:
    """Arranged rows, cut at the partitions' offsets if the batch is bulk."""
    (whole,) = rows.combine_chunks().to_batches()
    cuts = [0, len(whole)] if offsets is None else offsets.tolist()
    pieces = [whole[start:stop].serialize() if stop > start else b"" for start, stop in pairwise(cuts)]
    return pack([whole.schema.serialize(), *pieces])


def sections_for(partition: int) -> tuple[int, int]:
    """The sections of a bulk batch that `read_piece` needs."""
    return 0, partition + 1


def read_piece(sections: Sequence[memoryview]) -> pa.Table | None:
    """The rows of one partition of a bulk batch, or of a whole small one. None if there are none."""
    schema, rows = map(pa.py_buffer, sections)
    if not rows.size:
        return None
    return pa.Table.from_batches([pa.ipc.read_record_batch(rows, pa.ipc.read_schema(schema))])
