"""The tables of Lance, Delta or Iceberg that a collection has rows of.

GET /v1/collections/{collection}/tables -> list[TableInfo], in the order of their last imports
"""

from typing import Annotated, Literal

import msgspec

from medoid.errors import without_credentials

TableKind = Literal["Lance", "Delta", "Iceberg"]
MOST_TURNS = 2_000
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
    """By which its later versions are known."""
    pieces: _Word
    """A digest of its files, and of how they were read."""
    turns: Annotated[list[int], msgspec.Meta(max_length=2 * MOST_TURNS)] = []
    """Those of its imports. A row is the table's for as long as one of them was the last to write it."""


class TableImport(msgspec.Struct, frozen=True):
    """Its commit deletes the rows of the table with this key that it has not written again."""

    new: TableInfo
    joins: Annotated[list[_Word], msgspec.Meta(max_length=16)] = []
    """The keys of other records that have turned out to be of the same table."""
    adds_to: _Word = ""
    """If it only adds rows, and deletes none: the `pieces` that the collection must still have."""
