"""The tables of Lance, Delta or Iceberg that a collection has rows of.

GET /v1/collections/{collection}/tables -> list[TableInfo], in the order of their last imports
"""

from typing import Annotated, Literal

import msgspec
from xxhash import xxh3_64_hexdigest

from medoid.errors import without_credentials

TableKind = Literal["Lance", "Delta", "Iceberg"]
NO_PIECES = "none"
"""For `adds_to`, if the collection has only rows that were read from the table's files as plain ones."""
MOST_TURNS = 2_000  # that a record lists
_Word = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9_-]{0,64}\Z")]


class TableVersion(msgspec.Struct, frozen=True):
    kind: TableKind
    location: Annotated[str, msgspec.Meta(max_length=1024)]
    version: _Word
    """A number, which for Iceberg is a snapshot's ID."""

    def __post_init__(self) -> None:
        msgspec.structs.force_setattr(self, "location", without_credentials(self.location)[:1024])

    def __str__(self) -> str:
        return f"version {self.version} of the {self.kind} table {self.location}"


class TableInfo(msgspec.Struct, frozen=True, kw_only=True):
    table: TableVersion
    """As it was last imported."""
    key: _Word
    signs: Annotated[list[_Word], msgspec.Meta(max_length=4)]
    """By which this version is known in the table's history."""
    pieces: _Word
    """A digest of its files, and of how they were read."""
    turns: list[int] = []
    """Those of its last imports. A row is the table's for as long as one of them last wrote it."""
    count: int = 0
    """Of those pieces. Release 0.7.0 did not say."""
    written: _Word = ""
    """A digest of when each was added, as a file's name may be used again. Release 0.7.0 did not say."""
    id_column: str = ""
    """Empty if release 0.7.0 has left that open."""

    @property
    def state(self) -> str:
        """Changes with each version, and when another table replaces it."""
        return xxh3_64_hexdigest(ascii([self.key, self.table.version, self.signs]).encode())

    def is_beside(self, other: "TableInfo") -> bool:
        return (self.table.kind, self.table.location) == (other.table.kind, other.table.location)

    def may_precede(self, other: "TableInfo") -> bool:
        """Whether that may be a later version, as far as their places and columns tell."""
        return self.is_beside(other) and self.id_column in ("", other.id_column)


class TableImport(msgspec.Struct, frozen=True):
    """Its commit deletes the rows of the table with this key that it has not written again."""

    new: TableInfo
    joins: list[_Word] = []
    """The keys of other records, which are of the same table or of those that it replaces."""
    adds_to: _Word = ""
    """If it only adds rows, and deletes none: the `pieces` that the collection must still have."""
    after: _Word | None = None
    """The `state` of the last table from its place, if any, when it was planned. It has seen no other."""
    is_doubted: bool = False
    """Nothing else tells, so it is the table with its key only if it still has most of that one's rows."""
