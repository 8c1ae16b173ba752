"""One file of vectors, joined row by row with its metadata file if it has one."""

import math
import re
import zlib
from collections.abc import Iterator, Mapping
from typing import Self

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import BadRequest
from medoid.readers.files import File, reading
from medoid.readers.lists import PartitionReader
from medoid.readers.reader import Reader, in_batches
from medoid.rows.columns import is_result, listed
from medoid.rows.schema import AttributeType

_MOST_BYTES = 1 << 27  # of a batch, however far its file unfolds


class LeftOut(msgspec.Struct, frozen=True, array_like=True):
    """The rows of a shard that an import does not write."""

    count: int
    packed: bytes

    @classmethod
    def of(cls, mask: np.ndarray) -> Self:
        return cls(int(mask.sum()), zlib.compress(np.packbits(mask).tobytes()))

    def mask(self, rows: int) -> np.ndarray:
        return np.unpackbits(np.frombuffer(zlib.decompress(self.packed), np.uint8), count=rows).view(bool)


class Shard:
    def __init__(self, vectors: Reader, metadata: Reader | None) -> None:
        self.vectors, file = vectors, vectors.file
        self.readers = [self.vectors]
        self.name = file.name
        self.stem = file.stem  # from which `--id-from-path` makes IDs
        self.metadata = metadata
        self.left_out: LeftOut | None = None
        self.start = 0  # its first row's place in the file
        if self.metadata is not None:
            if vectors.has_gaps and (self.metadata.has_gaps or self.metadata.rows != self.rows):
                for reader in vectors, self.metadata:
                    reader.keep_empty_rows(at_the_end=False)
            self._check_metadata(self.metadata)
            self.readers.append(self.metadata)
        self.columns = {name: reader for reader in self.readers for name in reader.names}
        for each in self.files:
            if folders := self._folders(each):
                self.readers.append(PartitionReader(each, self.rows, folders, vectors.exported or {}))
                self.columns |= dict.fromkeys(folders, self.readers[-1])

    @property
    def rows(self) -> int:
        return self.vectors.rows

    @property
    def rows_kept(self) -> int:
        return self.rows - (self.left_out.count if self.left_out else 0)

    @property
    def files(self) -> list[File]:
        return [reader.file for reader in (self.vectors, self.metadata) if reader]

    def from_row(self, first: int) -> "Shard":
        """Of one that has no metadata and leaves no row out."""
        assert not (self.metadata or self.left_out)
        rest = Shard(self.vectors.from_row(first), None)
        rest.stem, rest.start = self.stem, first
        return rest

    def number_rows(self, on_into_the_next: bool) -> None:
        """The rows' places become their IDs, so an empty one is a bad row, unless metadata has none."""
        if self.metadata is None:
            self.vectors.keep_empty_rows(at_the_end=on_into_the_next)
            for reader in self.readers:
                reader.rows = self.rows

    def tables(
        self, columns: Mapping[str, AttributeType], rows: int, id_column: str | None
    ) -> Iterator[pa.Table]:
        """The vectors and those of the columns that this shard has, `rows` at a time unless they are long."""
        streams = []
        for reader in self.readers:
            own = {
                name: kind
                for name, kind in columns.items()
                if self.columns.get(name) is reader or (name == id_column and name in reader.kinds)
            }
            if own or reader is self.vectors:
                streams.append(_read(reader, own, rows))
        for parts in _in_step(streams):
            ids = [part[id_column] for part in parts if id_column in part.column_names]
            if len(ids) > 1 and not ids[0].cast(pa.large_string()).equals(ids[1].cast(pa.large_string())):
                raise BadRequest(
                    f"{self.name} and its metadata differ in their IDs; rows are paired by position"
                )
            yield pa.table({name: part[name] for part in parts for name in part.column_names})

    def _folders(self, file: File) -> list[str]:
        """The attributes that folders such as lang=en give. An export must read back to its digest, so it
        takes only those that it has lost to them, when it was split."""
        vectors = self.vectors
        names = [name for name in file.partition if name not in self.columns]
        if not vectors.stamp:
            return names
        had = None if vectors.exported is None else list(vectors.exported)
        if had is None:  # release 0.3.0 kept no list, but no other writer names its files so
            had = [] if re.fullmatch(r"part-[0-9]+-of-[0-9]+", file.stem) else names
        if others := [name for name in names if name not in had]:
            vectors.notes["$folders"] = f"it is an export, so it takes no {listed(others)} from its folders"
        return [name for name in names if name in had]

    def _check_metadata(self, table: Reader) -> None:
        if is_result(table.names):
            raise BadRequest(
                f"{table.file.name} is a result of medoid's, whose rows are in another order, so it is "
                f"not the metadata of {self.name}; move it, or name the files to read"
            )
        if table.rows != self.rows:
            hint = (
                "; its first line is taken as a header, and an empty one is no row"
                if table.is_text and table.rows == self.rows - 1
                else ""
            )
            raise BadRequest(
                f"{self.name} has {self.rows:,} rows, but {table.file.name} has {table.rows:,}{hint}"
            )


def _in_step(streams: list[Iterator[pa.Table]]) -> Iterator[list[pa.Table]]:
    """Equally many rows of each."""
    nothing = pa.table({})
    held = [next(stream, nothing) for stream in streams]
    while count := min(map(len, held)):
        yield [table[:count] for table in held]
        pairs = zip(held, streams, strict=True)
        held = [table[count:] if len(table) > count else next(stream, nothing) for table, stream in pairs]


def _read(reader: Reader, columns: Mapping[str, AttributeType], rows: int) -> Iterator[pa.Table]:
    # A node has a bound of its own, and must cut a file just as a node of another release does.
    left, most = reader.rows, math.inf if hasattr(reader.file.filesystem, "most_read") else _MOST_BYTES
    with reading(reader.file.name):
        for table in in_batches(reader.tables(columns, rows), rows, most):
            if table.num_rows > left or (table.num_rows < min(rows, left) and table.nbytes <= most):
                break
            table.validate(full=True)  # an array's text is not checked to be UTF-8 as it is read
            reader.file.check_unchanged()
            left -= table.num_rows
            yield table
        else:
            if not left:
                return
        raise BadRequest(f"it should have {reader.rows:,} rows and does not; it is damaged or has changed")
