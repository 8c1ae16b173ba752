"""One version of a table, as pieces that the rest of the readers take for files."""

import importlib
import json
import os
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from typing import Any

import msgspec
import pyarrow as pa

from medoid.api.tables import TableInfo, TableKind, TableVersion
from medoid.errors import BadRequest, Error, Forbidden, Unavailable
from medoid.readers import listing
from medoid.readers.files import File, cause_of, name_of
from medoid.readers.known import digest
from medoid.readers.outages import may_pass
from medoid.readers.reader import Reader

LOST_INDEX = "lost index"  # the topic of a note
_LIBRARIES = {"Lance": "lance", "Delta": "deltalake", "Iceberg": "pyiceberg"}


class Rows(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """How any machine reads a piece."""

    def reader(self, piece: "Piece", vector_column: str | None, has_vectors: bool) -> Reader:
        raise NotImplementedError


@dataclass(frozen=True)
class Piece(File):
    """A table's files never change, so `changed` is a digest of all that decides the piece's rows."""

    rows: Rows = field(default=Rows(), repr=False, compare=False)
    held: Any = field(default=None, repr=False, compare=False)
    """What this process has open already, which may have credentials of its own."""
    in_0_7: File | None = field(default=None, repr=False, compare=False)
    """As release 0.7.0 knew it, if that was in another way."""

    @classmethod
    def at(
        cls, filesystem: Any, path: str, name: str, facts: object, rows: Rows, held: Any = None
    ) -> "Piece":
        return cls(filesystem, path, name, 0, digest(facts), path, rows=rows, held=held)

    @property
    def partition(self) -> dict[str, str]:
        return {}

    @property
    def series(self) -> str:
        return ""

    @property
    def start(self) -> str:
        return self.changed

    @property
    def ends_now(self) -> str:
        return ""

    def check_unchanged(self) -> None:
        pass

    def open(self, in_order: bool = True) -> Any:
        return self.held() if callable(self.held) else super().open(in_order)


class Table(ABC):
    """`pieces` are in the order in which they were written. A table with no rows has one, for its columns."""

    at: TableVersion
    pieces: list[Piece]
    signs: list[str]
    """The last tells this version from any other table's with the same number."""
    written: list[object]
    """What tells each piece from an earlier one whose file had the same name and size."""
    notes: Sequence[str] = ()
    lost_index: str | None = None
    scanned: Sequence[int] = ()
    """The places of the pieces as its library reads them, if that is in another order."""

    def in_scan_order(self) -> list[Piece]:
        return [self.pieces[at] for at in self.scanned] or self.pieces

    @abstractmethod
    def continues(self, version: str, signs: Sequence[str]) -> bool | None:
        """Whether it is the table that was in its place, and had these then. None if nothing tells."""

    def may_be_copy_of(self, other: TableInfo) -> bool:
        """Of a table in another place. It may also have been moved."""
        return self.signs == other.signs


def library(kind: TableKind, module: str = "", is_for_nodes: bool = False) -> Any:
    try:
        return importlib.import_module(".".join(filter(None, [_LIBRARIES[kind], module])))
    except ImportError:
        refusal, where = (Forbidden, " on the nodes") if is_for_nodes else (BadRequest, "")
        raise refusal(f"to read a table of {kind}, run pip install 'medoid[{kind.lower()}]'{where}") from None


@contextmanager
def by_library(kind: str, name: str) -> Iterator[None]:
    """Each has errors of its own, and one in Rust may panic, which is no `Exception`."""
    try:
        yield
    except BaseException as error:
        is_panic = type(error).__name__ == "PanicException"
        if isinstance(error, Error | MemoryError) or not (isinstance(error, Exception) or is_panic):
            raise
        refusal = (
            Unavailable if "://" in name and isinstance(error, Exception) and may_pass(error) else BadRequest
        )
        raise refusal(f"{name}: this table of {kind} cannot be read: {cause_of(error, name)}") from None


def is_confined(filesystem: Any) -> bool:
    return hasattr(filesystem, "origin")


def location_of(filesystem: Any, root: str) -> str:
    return os.path.realpath(root) if listing.is_local(filesystem) else name_of(filesystem, root).rstrip("/")


def number_of(version: str, kind: TableKind) -> int:
    if not (version.isascii() and version.isdecimal() and int(version) < 1 << 63):
        raise BadRequest(f"a table of {kind} has no version {version!r}: give a number")
    return int(version)


def plain_schema(schema: pa.Schema, *kept: bytes) -> pa.Schema:
    """What its first writer said of all the rows, such as pandas' index, need not hold for a piece."""
    keys = b"huggingface", *kept
    return schema.with_metadata({k: v for k, v in (schema.metadata or {}).items() if k in keys})


def lost_index(schema: pa.Schema, rows: int) -> str | None:
    """The name of pandas' index, if only the metadata has it, and it is not the numbers of these rows."""
    with suppress(KeyError, TypeError, ValueError):
        for index in json.loads((schema.metadata or {})[b"pandas"])["index_columns"]:
            is_range = isinstance(index, dict) and index["name"] and index["name"] not in schema.names
            if is_range and range(index["start"], index["stop"], index["step"]) != range(rows):
                return str(index["name"])
    return None


def top_level(schema: pa.Schema, columns: Sequence[str]) -> list[str]:
    """The columns that hold these, of which "a.b" may be a field of the struct "a"."""
    return [
        each.name
        for each in schema
        if each.name in columns
        or (pa.types.is_struct(each.type) and any(name.startswith(each.name + ".") for name in columns))
    ]
