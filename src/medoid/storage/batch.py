"""A batch file: one acknowledged write, sorted by hash, waiting to be sealed.

A small batch has two sections: an Arrow schema and a record batch. A bulk one is an Arrow stream, of which
each tablet pulls its range. The schema's metadata states the batch's kind.

Up to release 0.4.0 it did not, and a batch with no VECTOR column was a delete. A bulk batch then had the
schema and a record batch for each partition.
"""

from collections.abc import Sequence
from typing import Literal

import pyarrow as pa

from medoid.errors import Error
from medoid.rows.ipc import encode_parts
from medoid.rows.schema import VECTOR
from medoid.storage.container import Packed, pack, pack_parts
from medoid.storage.pages import with_digests

BatchKind = Literal["rows", "delete"]
_KINDS: dict[bytes, BatchKind] = {b"rows": "rows", b"delete": "delete"}
_KIND = b"$kind"
_WITH_KIND = 3  # the file's format
_LEAST_BULK = 256 << 10
_LEAST_PIECE = 1 << 10
_MANY_TABLETS = 2048


def is_bulk(rows: pa.Table, partitions: int) -> bool:
    """Whether the rows are worth a pull by each tablet."""
    pullers = min(partitions, _MANY_TABLETS)
    return rows.nbytes >= max(_LEAST_BULK, _LEAST_PIECE * pullers)


def pack_ranged(rows: pa.Table, kind: BatchKind) -> Packed:
    """Arranged rows as a bulk batch."""
    stream = encode_parts(rows.combine_chunks().replace_schema_metadata({_KIND: kind}))
    return pack_parts(with_digests([stream]), _WITH_KIND)


def pack_batch(rows: pa.Table, kind: BatchKind) -> Packed:
    """Arranged rows as a small batch."""
    (whole,) = rows.combine_chunks().to_batches()
    return pack([whole.schema.with_metadata({_KIND: kind}).serialize(), whole.serialize()], _WITH_KIND)


def kind_of(piece: pa.Table) -> BatchKind:
    """Of the batch that it was read from."""
    if (stated := (piece.schema.metadata or {}).get(_KIND)) is None:
        return "rows" if VECTOR in piece.schema.names else "delete"
    if stated not in _KINDS:
        raise Error(f"a batch is of the kind {stated.decode()!r}, which this release does not know")
    return _KINDS[stated]


def sections_for(first: int, last: int) -> tuple[int, ...]:
    """Those of a batch that is cut by partition which `read_piece` needs for a run of them."""
    return 0, *range(first + 1, last + 2)


def read_piece(sections: Sequence[memoryview]) -> pa.Table | None:
    """The rows in the sections after the schema. None if there are none."""
    schema = pa.ipc.read_schema(pa.py_buffer(sections[0]))
    found = [pa.ipc.read_record_batch(pa.py_buffer(rows), schema) for rows in sections[1:] if len(rows)]
    return pa.Table.from_batches(found) if found else None
