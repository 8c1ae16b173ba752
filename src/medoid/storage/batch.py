"""A batch file: one acknowledged write, sorted by partition, waiting to be sealed.

Section 0 is the Arrow schema, and each later one an Arrow record batch. A bulk batch has one for each
partition, which that partition's node pulls; a small one has a single one. The schema's metadata states the
batch's kind. Up to release 0.4.0 it did not, and a batch with no VECTOR column was a delete.
"""

from collections.abc import Sequence
from itertools import pairwise
from typing import Literal

import numpy as np
import pyarrow as pa

from medoid.errors import Error
from medoid.rows.schema import VECTOR
from medoid.storage.container import Packed, pack

BatchKind = Literal["rows", "delete"]
_KINDS: dict[bytes, BatchKind] = {b"rows": "rows", b"delete": "delete"}
_KIND = b"$kind"
_WITH_KIND = 3  # the file's format
_LEAST_BULK = 256 << 10
_LEAST_PIECE = 1 << 10


def is_bulk(rows: pa.Table, partitions: int) -> bool:
    """Whether the rows are worth a section for each partition."""
    return rows.nbytes >= max(_LEAST_BULK, _LEAST_PIECE * partitions)


def pack_batch(rows: pa.Table, offsets: np.ndarray | None, kind: BatchKind | None = None) -> Packed:
    """Arranged rows, cut at the partitions' offsets if the batch is bulk. With no kind, 0.4.0 can read it."""
    (whole,) = rows.combine_chunks().to_batches()
    cuts = [0, len(whole)] if offsets is None else offsets.tolist()
    pieces = [whole[start:stop].serialize() if stop > start else b"" for start, stop in pairwise(cuts)]
    if kind is None:
        return pack([whole.schema.remove_metadata().serialize(), *pieces])
    return pack([whole.schema.with_metadata({_KIND: kind}).serialize(), *pieces], _WITH_KIND)


def kind_of(piece: pa.Table) -> BatchKind:
    """Of the batch that `read_piece` has read it from."""
    if (stated := (piece.schema.metadata or {}).get(_KIND)) is None:
        return "rows" if VECTOR in piece.schema.names else "delete"
    if stated not in _KINDS:
        raise Error(f"a batch is of the kind {stated.decode()!r}, which this release does not know")
    return _KINDS[stated]


def sections_for(partition: int) -> tuple[int, int]:
    """The sections of a bulk batch that `read_piece` needs."""
    return 0, partition + 1


def read_piece(sections: Sequence[memoryview]) -> pa.Table | None:
    """The rows of one partition of a bulk batch, or of a whole small one. None if there are none."""
    schema, rows = map(pa.py_buffer, sections)
    if not rows.size:
        return None
    return pa.Table.from_batches([pa.ipc.read_record_batch(rows, pa.ipc.read_schema(schema))])
