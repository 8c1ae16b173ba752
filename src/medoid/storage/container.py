"""The one file format: a table of contents, then sections that can each be read and verified alone.

    "medoid", format (u16), section count (u64)
    for each section: offset (u64), size (u64), digest of the section and its padding
    padding, then the digest of all the above, which is the file's digest
    the sections, each padded with zeros to a multiple of 64 bytes

Integers are little-endian, and digests are XXH3-128.
"""

import struct
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
from xxhash import xxh3_128, xxh3_128_digest

from medoid.errors import Error, Unavailable

FORMAT = 4
"""The latest that this release reads. docs/formats.md says what each has added."""
_MAGIC = b"medoid"
_LEAD = struct.Struct("<6sHQ")
_ENTRY = struct.Struct("<QQ16s")
_DIGEST = 16
_ALIGN = 64
BLOCK = 1 << 20

Bytes: TypeAlias = bytes | memoryview | pa.Buffer


class Damaged(Unavailable):
    """A file's bytes are not the ones that were written."""


class Packed(NamedTuple):
    data: memoryview
    digest: str


def padded(size: int) -> int:
    return size + -size % _ALIGN


def _header_size(count: int) -> int:
    return padded(_LEAD.size + count * _ENTRY.size + _DIGEST)


def _header(sections: Sequence[tuple[int, bytes]], version: int) -> bytes:
    """For sections of these sizes and digests. It ends in the file's digest."""
    header = bytearray(offset := _header_size(len(sections)))
    _LEAD.pack_into(header, 0, _MAGIC, version, len(sections))
    for index, (size, digest) in enumerate(sections):
        _ENTRY.pack_into(header, _LEAD.size + index * _ENTRY.size, offset, size, digest)
        offset += padded(size)
    header[-_DIGEST:] = xxh3_128_digest(header[:-_DIGEST])
    return bytes(header)


def pack(sections: Sequence[Bytes], version: int = 1) -> Packed:
    return pack_parts([[section] for section in sections], version)


def pack_parts(sections: Sequence[Sequence[Bytes]], version: int) -> Packed:
    """Of sections that are each in parts."""
    sizes = [sum(map(len, parts)) for parts in sections]
    offset, entries = _header_size(len(sections)), []
    array = np.zeros(offset + sum(map(padded, sizes)), np.uint8)
    data = array.data
    for parts, size in zip(sections, sizes, strict=True):
        at = offset
        for part in filter(len, parts):
            array[at : (at := at + len(part))] = np.frombuffer(part, np.uint8)  # NumPy copies without the GIL
        entries.append((size, xxh3_128_digest(data[offset : offset + padded(size)])))
        offset += padded(size)
    header = _header(entries, version)
    data[: len(header)] = header
    return Packed(data, header[-_DIGEST:].hex())


def pack_in_blocks(
    sections: Sequence[Sequence[Bytes]],
    version: int,
    write: Callable[[Bytes], None],
    after_block: Callable[[], None],
) -> str:
    """As `pack_parts`, in little memory. Returns the file's digest."""

    def blocks(parts: Sequence[Bytes]) -> Iterator[Bytes]:
        for part in parts:
            for start in range(0, len(part), BLOCK):
                yield memoryview(part)[start : start + BLOCK]
                after_block()
        yield bytes(-sum(map(len, parts)) % _ALIGN)

    entries = []
    for parts in sections:
        hasher = xxh3_128()
        for block in blocks(parts):
            hasher.update(block)
        entries.append((sum(map(len, parts)), hasher.digest()))
    write(header := _header(entries, version))
    for parts in sections:
        for block in blocks(parts):
            write(block)
    return header[-_DIGEST:].hex()


def repack(sections: Sequence[Bytes], digest: str) -> Packed:
    """The file that the sections were read from. Only its digest tells its format."""
    for version in range(1, FORMAT + 1):
        if (file := pack(sections, version)).digest == digest:
            return file
        del file  # there is room for only one
    raise Damaged("its sections do not make up the file")


class Container:
    """A file that `read(offset, size)` reads. Without `digest` it is checked only against itself."""

    def __init__(self, read: Callable[[int, int], memoryview], size: int, digest: str | None) -> None:
        self._read, self._size = read, size
        _, version, self.count = _LEAD.unpack(self.unverified(0, _LEAD.size))
        self._header = bytes(self.unverified(0, _header_size(self.count)))
        found = xxh3_128_digest(self._header[:-_DIGEST])
        if found != self._header[-_DIGEST:] or digest not in (None, found.hex()):
            raise Damaged("its header has the wrong digest")
        self.digest = found.hex()
        if version > FORMAT:
            raise Error(f"a file has format {version}; this release reads up to {FORMAT}")

    @classmethod
    def over(cls, data: memoryview, digest: str) -> "Container":
        return cls(lambda offset, size: data[offset : offset + size], len(data), digest)

    def sections(self, wanted: Sequence[int] | None = None) -> list[memoryview]:
        """The wanted sections, or all, verified."""
        return [self.section(index) for index in (range(self.count) if wanted is None else wanted)]

    def section(self, index: int) -> memoryview:
        offset, size, digest = self._entry(index)
        data = self.unverified(offset, padded(size))
        if xxh3_128_digest(data) != digest:
            raise Damaged(f"section {index} has the wrong digest")
        return data[:size]

    def extent(self, index: int) -> slice:
        """Where in the file a section is."""
        offset, size, _ = self._entry(index)
        if offset + padded(size) > self._size:
            raise Damaged("it is cut short")
        return slice(offset, offset + size)

    def verify(self, wanted: Sequence[int] | None = None) -> None:
        for index in range(self.count) if wanted is None else wanted:
            offset, size, digest = self._entry(index)
            hasher, end = xxh3_128(), offset + padded(size)
            for start in range(offset, end, BLOCK):
                hasher.update(self.unverified(start, min(BLOCK, end - start)))
            if hasher.digest() != digest:
                raise Damaged(f"section {index} has the wrong digest")

    def _entry(self, index: int) -> tuple[int, int, bytes]:
        return _ENTRY.unpack_from(self._header, _LEAD.size + index * _ENTRY.size)

    def unverified(self, offset: int, size: int) -> memoryview:
        if offset + size > self._size:
            raise Damaged("it is cut short")
        return self._read(offset, size)
