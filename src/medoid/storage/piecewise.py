"""Writing a segment that is too large to hold, from pieces that each fit.

The pieces go to one draft. From there each column is joined in a second, and the file is copied from that.
So readers find the same single chunk as in any other segment.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from medoid.rows.ipc import decode_table, encode_parts
from medoid.rows.ragged import Cells, Ragged, suits_full
from medoid.storage import segment
from medoid.storage.container import Bytes, pack_in_blocks
from medoid.storage.drafts import Draft
from medoid.storage.pages import with_digests

_ALIGN = 64

Chunks = Callable[[], Iterator[pa.Array]]
"""One column, from its start each time."""


class Written(NamedTuple):
    versions: int
    tombstones: int = 0
    digest: str = ""


class SegmentWriter:
    """Writes what `segment.pack_segment` would of the pieces end to end. Every method may block."""

    def __init__(self, new_draft: Callable[[], Draft]) -> None:
        self._new_draft = new_draft
        self._spool: _Spool | None = _Spool(new_draft())

    def add(self, piece: Ragged) -> None:
        if (spool := self._spool) and piece:
            spool.add(segment.as_stored(piece))

    def close(self) -> None:
        if spool := self._spool:
            with spool.draft:
                self._spool = None

    def finish(self, file: Draft) -> Written:
        """With no versions, nothing is written."""
        if not (spool := self._spool) or not spool.rows:
            return Written(0)
        with self._new_draft() as joined:
            spool.rewind()
            full, sparse = {}, {}
            for name, kind in spool.types.items():
                if suits_full(name, spool.cells[name], spool.rows):
                    full[name] = _Column(joined, kind, spool.full(name))
                else:
                    places = _Column(joined, pa.int32(), spool.places(name))
                    sparse[name] = places, _Column(joined, kind, spool.values(name))
            spool.draft.verify()
            tombstones = spool.tombstones
            del spool  # its room on the disk is free once nothing refers to it
            self.close()
            mapped = joined.map()
            versions = Ragged(
                pa.table({name: column.over(mapped.data) for name, column in full.items()}),
                {
                    name: Cells(
                        places.over(mapped.data).to_numpy(), pa.chunked_array([values.over(mapped.data)])
                    )
                    for name, (places, values) in sparse.items()
                },
            )
            sections = with_digests(
                [encode_parts(table) for table in segment.sections_of(versions)], mapped.release
            )
            digest = pack_in_blocks(sections, segment.format_of(versions), file.append, mapped.release)
            joined.verify()
            return Written(len(versions), tombstones, digest)


class _Spool:
    """The pieces, on disk."""

    def __init__(self, draft: Draft) -> None:
        self.draft = draft
        self.rows = self.tombstones = 0
        self.cells = Counter[str]()
        self.types: dict[str, pa.DataType] = {}
        """Of the columns that have any cell."""
        self._ranges: list[slice] = []

    def rewind(self) -> None:
        """After the last piece."""
        self._mapped = self.draft.map()
        self._pieces = []
        for part in self._ranges:
            self._pieces.append(Ragged.unfolded(decode_table(self._mapped.data[part])))
            self._mapped.release()

    def add(self, piece: Ragged) -> None:
        self.rows += len(piece)
        self.tombstones += int(np.count_nonzero(piece.full[segment.DELETED]))
        for name in piece.names:
            column = piece.sparse[name].values if name in piece.sparse else piece.full[name]
            if count := len(column) - column.null_count:
                self.cells[name] += count
                self.types[name] = column.type
        self._ranges.append(_add(self.draft, encode_parts(piece.folded())))

    def full(self, name: str) -> Chunks:
        def chunks() -> Iterator[pa.Array]:
            for piece in self._each():
                if name in piece.sparse:
                    yield piece.sparse[name].spread(len(piece))
                elif name in piece.names and piece.full[name].null_count < len(piece):
                    yield from piece.full[name].chunks
                else:
                    yield pa.nulls(len(piece), self.types[name])

        return chunks

    def values(self, name: str) -> Chunks:
        return lambda: (chunk for _, cells in self._cells(name) for chunk in cells.values.chunks)

    def places(self, name: str) -> Chunks:
        return lambda: (pa.array(cells.places + start, pa.int32()) for start, cells in self._cells(name))

    def _cells(self, name: str) -> Iterator[tuple[int, Cells]]:
        start = 0
        for piece in self._each():
            if name in piece.names and len((cells := piece.cells(name)).places):
                yield start, cells
            start += len(piece)

    def _each(self) -> Iterator[Ragged]:
        for piece in self._pieces:
            yield piece
            self._mapped.release()


class _Column:
    """Chunks as the buffers of one array, at the end of a draft."""

    def __init__(self, draft: Draft, kind: pa.DataType, chunks: Chunks) -> None:
        self._kind = kind
        self._length = sum(map(len, chunks()))
        self._nulls = sum(chunk.null_count for chunk in chunks())
        valid = _add(draft, _bits(chunk.is_valid() for chunk in chunks())) if self._nulls else None
        self._buffers, self._items = [valid], None
        if pa.types.is_fixed_size_list(kind):
            self._items = _Column(draft, kind.value_type, lambda: (chunk.flatten() for chunk in chunks()))
        elif pa.types.is_boolean(kind):
            self._buffers.append(_add(draft, _bits(chunk.fill_null(False) for chunk in chunks())))
        elif pa.types.is_large_string(kind):
            self._buffers += [_add(draft, _offsets(chunks())), _add(draft, map(_text, chunks()))]
        else:
            self._buffers.append(_add(draft, map(_fixed, chunks())))

    def over(self, data: memoryview) -> pa.Array:
        buffers = [None if part is None else pa.py_buffer(data[part]) for part in self._buffers]
        children = [self._items.over(data)] if self._items else None
        return pa.Array.from_buffers(self._kind, self._length, buffers, self._nulls, children=children)


def _add(draft: Draft, parts: Iterable[Bytes]) -> slice:
    start = len(draft)
    for part in parts:
        if len(part):
            draft.append(part)
    stop = len(draft)
    draft.append(bytes(-stop % _ALIGN))
    return slice(start, stop)


def _bits(chunks: Iterable[pa.Array]) -> Iterator[Bytes]:
    left = np.zeros(0, bool)
    for chunk in chunks:
        bits = np.append(left, chunk.to_numpy(zero_copy_only=False))
        whole, left = np.split(bits, [len(bits) // 8 * 8])
        yield np.packbits(whole, bitorder="little").data
    yield np.packbits(left, bitorder="little").data


def _ends(texts: pa.Array) -> np.ndarray:
    return np.frombuffer(texts.buffers()[1], np.int64, len(texts) + 1, 8 * texts.offset)


def _offsets(chunks: Iterable[pa.Array]) -> Iterator[Bytes]:
    total = 0
    yield bytes(8)
    for ends in map(_ends, chunks):
        yield (ends[1:] - ends[0] + total).data
        total += int(ends[-1] - ends[0])


def _text(texts: pa.Array) -> Bytes:
    first, last = _ends(texts)[[0, -1]].tolist()
    return texts.buffers()[2][first:last] if last > first else b""


def _fixed(values: pa.Array) -> Bytes:
    width = values.type.byte_width
    return values.buffers()[1][values.offset * width : (values.offset + len(values)) * width]
