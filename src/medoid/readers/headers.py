"""Files, readers and shards as messages, so that one machine decides from what others have opened."""

import copy
from collections.abc import Callable, Iterator, Sequence
from functools import cached_property, partial
from typing import Any, Self

import msgspec
import pyarrow as pa

from medoid.api.export import Kinds, Stamp
from medoid.errors import BadRequest, encodable
from medoid.readers.files import File, reading
from medoid.readers.formats import Open
from medoid.readers.reader import Columns, Reader
from medoid.readers.shard import LeftOut, Shard
from medoid.readers.tables.lance import LanceRows
from medoid.readers.tables.parquet_rows import ParquetRows
from medoid.readers.tables.table import Piece
from medoid.rows.schema import AttributeType, Origin, VectorType

FilesystemAt = Callable[[str], Any]


class FileHeader(msgspec.Struct, frozen=True, array_like=True, tag=True):
    origin: str
    path: str
    name: str
    size: int
    changed: str
    resolved: str
    etag: str
    ends: str = ""
    rows: ParquetRows | LanceRows | None = None
    """If it is a piece of a table."""

    @classmethod
    def of(cls, file: File) -> Self:
        """Of a file on a confined filesystem."""
        origin, paths = file.filesystem.origin, file.path + file.resolved
        if encodable(paths) != paths:
            raise BadRequest(f"{file.name}: its name is not UTF-8; rename it")
        rows: Any = file.rows if isinstance(file, Piece) else None
        return cls(
            origin, file.path, file.name, file.size, file.changed, file.resolved, file.tag, file.ends, rows
        )

    @property
    def files(self) -> list[Self]:
        return [self]

    def on(self, at: FilesystemAt) -> File:
        make = partial(Piece, rows=self.rows) if self.rows else File
        return make(
            at(self.origin),
            self.path,
            self.name,
            self.size,
            self.changed,
            self.resolved,
            self.etag,
            self.ends,
        )


class _Facts(msgspec.Struct, array_like=True):
    """Every attribute of a `Reader` but its file."""

    is_text: bool
    is_array: bool
    is_list: bool
    is_one_vector: bool
    is_one_object: bool
    has_gaps: bool
    stamp: Stamp | None
    exported: Kinds | None
    rows: int
    names: list[str]
    kinds: dict[str, AttributeType]
    unusable: dict[str, str]
    all_null: set[str]
    untyped: dict[str, AttributeType]
    long_integers: set[str]
    not_integers: set[str]
    not_ids: dict[str, str]
    vector: str | None
    origins: dict[str, Origin]
    dim: int | None
    vector_type: VectorType
    notes: dict[str, str]
    versions: dict[str, set[str]] = {}
    class_labels: set[str] = set()
    can_skip: bool = False
    index: list[str] = []
    respelled: set[str] = set()


class ReaderHeader(msgspec.Struct, frozen=True, array_like=True, tag=True):
    file: FileHeader
    how: Open
    facts: _Facts

    @classmethod
    def of(cls, reader: Reader, how: Open | None = None) -> Self:
        """`how` it was opened is known already if it came from a header."""
        how = reader.how if isinstance(reader, _Described) else how
        assert how
        facts = _Facts(*(getattr(reader, name) for name in _Facts.__struct_fields__))
        file = FileHeader.of(reader.file)
        if not isinstance(reader, _Described):
            file = msgspec.structs.replace(file, ends=reader.file.ends_now)
        return cls(file, how, facts)

    @property
    def files(self) -> list[FileHeader]:
        return [self.file]

    def on(self, at: FilesystemAt) -> Reader:
        return _Described(self.file.on(at), self.how, self.facts)


class ShardHeader(msgspec.Struct, frozen=True, array_like=True, tag=True):
    vectors: ReaderHeader
    metadata: ReaderHeader | None
    left_out: LeftOut | None = None
    stem: str | None = None
    """None from release 0.5.0, which decoded no name."""
    first_row: int = 0
    """Its place in the input, for rows that are numbered."""

    @classmethod
    def of(cls, shard: Shard, first_row: int = 0) -> Self:
        metadata = ReaderHeader.of(shard.metadata) if shard.metadata else None
        return cls(ReaderHeader.of(shard.vectors), metadata, shard.left_out, shard.stem, first_row)

    @property
    def files(self) -> list[FileHeader]:
        return [each.file for each in (self.vectors, self.metadata) if each]

    @property
    def rows(self) -> int:
        return self.vectors.facts.rows

    @property
    def rows_kept(self) -> int:
        return self.rows - (self.left_out.count if self.left_out else 0)

    def on(self, at: FilesystemAt) -> Shard:
        shard = Shard(self.vectors.on(at), self.metadata.on(at) if self.metadata else None)
        shard.left_out = self.left_out
        shard.stem = shard.vectors.file.spelled_stem if self.stem is None else self.stem
        return shard


Header = FileHeader | ReaderHeader | ShardHeader


def named(subjects: Sequence[Header]) -> str:
    """For a message about any one of their files."""
    first, *others = (file.name for each in subjects for file in each.files)
    return f"one of the files from {first} to {others[-1]}" if others else first


def header_of(subject: File | Reader | Shard) -> Header:
    if isinstance(subject, File):
        return FileHeader.of(subject)
    return ShardHeader.of(subject) if isinstance(subject, Shard) else ReaderHeader.of(subject)


class _Described(Reader):
    """It opens its file again only if it is read."""

    def __init__(self, file: File, how: Open, facts: _Facts) -> None:
        self.file, self.how = file, how
        vars(self).update(msgspec.structs.asdict(facts))

    @cached_property
    def _opened(self) -> Reader:
        try:
            reader = self.how.reader(self.file)
        except BadRequest:
            self._check_facts()
            raise
        self._check_facts()
        return reader

    def _check_facts(self) -> None:
        with reading(self.file.name):
            self.file.check_unchanged()  # or they are another file's

    def is_empty(self, name: str) -> bool:
        return self._opened.is_empty(name)

    def from_row(self, first: int) -> Reader:
        rest = copy.copy(self)
        rest._opened, rest.rows = self._opened.from_row(first), self.rows - first
        return rest

    def tables(self, columns: Columns, rows: int, alone: bool = False) -> Iterator[pa.Table]:
        return self._opened.tables(columns, rows, alone)
