"""An export: a snapshot's rows as Parquet, with what an import needs to give the same digest."""

from collections.abc import Sequence
from typing import Any, Self

import msgspec
import pyarrow as pa
from xxhash import xxh3_128_hexdigest

from medoid.errors import BadRequest, Conflict
from medoid.rows.digest import MODULUS, rows_digest
from medoid.rows.origins import labelled
from medoid.rows.schema import ID, VECTOR, AttributeType, Origin, Schema
from medoid.rows.selection import Selection

PARQUET = "application/vnd.apache.parquet"
MARKER = "UNFINISHED-EXPORT.parquet"
"""It lies beside an export's files until all are there. It is not Parquet, so any reader stops at it."""
UNFINISHED = "the export is unfinished: run it again to complete it"

_KEY = b"medoid.export"
SOURCE_KEY = b"medoid.export.source"
"""COLLECTION@SNAPSHOT@UID, so that a match against the file knows whose IDs it gives."""
_ATTRIBUTES = b"medoid.export.attributes"

Kinds = dict[str, tuple[AttributeType, Origin | None]]


class Selecting(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    where: str | list[str] | None = None
    """Only the rows that pass this filter, or all of these."""
    columns: str | list[str] | None = None
    """Only the IDs and these attributes, or `vector`: a list, or names with commas between them."""
    with_: str | list[str] | None = msgspec.field(default=None, name="with")
    """Likewise annotations, each NAME or NAME@SNAPSHOT, whose columns count as attributes."""
    allow_unjudged: bool = False
    """Read saved verdicts also for rows that are newer than their job."""


def listed(names: str | list[str] | None) -> list[str] | None:
    return list(filter(None, names.split(","))) if isinstance(names, str) else names


class Stamp(msgspec.Struct, frozen=True, kw_only=True):
    """In the metadata of each file. All but the two names are those of the whole snapshot.

    Some of its rows or columns have a digest of how they were chosen. After a filter, both counts are 0.
    """

    id_column: str
    vector_column: str
    digest: str
    rows: int
    partitions: int
    placement_key: int

    @classmethod
    def of(cls, schema: Schema, digest: str, rows: int, partitions: int, placement_key: int) -> Self:
        taken = {name.lower() for name in schema.attributes}  # SQL engines ignore case
        ids, vectors = ID if "id" in taken else "id", VECTOR if "vector" in taken else "vector"
        return cls(
            id_column=ids,
            vector_column=vectors if schema.dim else ids,  # a stamp counts only while its columns are there
            digest=digest,
            rows=rows,
            partitions=partitions,
            placement_key=placement_key,
        )


class Count(msgspec.Struct, frozen=True, omit_defaults=True):
    """Of some files' rows."""

    rows: int = 0
    checksum: int = 0
    resumed: int = 0
    """The rows that an earlier run had written."""

    def __add__(self, other: "Count") -> "Count":
        checksum = (self.checksum + other.checksum) % MODULUS
        return Count(self.rows + other.rows, checksum, self.resumed + other.resumed)


class User(msgspec.Struct, frozen=True):
    uid: int
    umask: int
    groups: tuple[int, ...] = ()


class Contents(msgspec.Struct, frozen=True):
    """What an export's files hold, one for each partition."""

    source: str
    """COLLECTION@SNAPSHOT."""
    schema: Schema
    stamp: Stamp
    partitions: int
    rows_read: int
    is_whole: bool
    """It has just the snapshot's rows and columns."""
    uid: str = ""
    """The collection's."""

    @classmethod
    def of(
        cls,
        source: str,
        schema: Schema,
        digests: Sequence[str],
        selection: Selection,
        rows: int,
        partitions: int,
        placement_key: int,
        uid: str = "",
    ) -> Self:
        """`schema` and `digests` are those of the snapshot with its annotations."""
        result = selection.result(schema)
        is_whole = len(digests) == 1 and result == schema and not selection.where
        digest = digests[0] if is_whole else _digest([digests, selection, schema])
        counts = (0, 0) if selection.where else (rows, partitions)
        return cls(
            source, result, Stamp.of(result, digest, *counts, placement_key), partitions, rows, is_whole, uid
        )

    @property
    def origin(self) -> str:
        """For `SOURCE_KEY`."""
        return f"{self.source}@{self.uid}"

    @property
    def tag(self) -> str:
        """The same only for exports with the same files."""
        return _digest(self.stamp)

    def check(self, count: Count, folder: str) -> None:
        found = rows_digest(self.schema, self.partitions, count.rows, count.checksum)
        if self.is_whole and found != self.stamp.digest:
            raise Conflict(f"the rows in {folder} do not have the snapshot's digest; use a new folder")
        if self.stamp.partitions and count.rows != self.stamp.rows:
            raise Conflict(f"{folder} has {count.rows:,} rows, and not {self.stamp.rows:,}; use a new folder")


def no_row_passes(where: str) -> BadRequest:
    return BadRequest(f"the filter {where!r} matches no row, so nothing was exported")


def _digest(value: object) -> str:
    return xxh3_128_hexdigest(msgspec.json.encode(value, order="sorted"))


def stamp_in(columns: pa.Schema) -> Stamp | None:
    """Arrow hands metadata on to any table that is made from an export, which may lack its columns."""
    if _KEY not in (columns.metadata or {}):
        return None
    try:
        stamp = msgspec.json.decode(columns.metadata[_KEY], type=Stamp)
    except msgspec.DecodeError as error:
        raise BadRequest(f"its record of an export is damaged: {error}") from None
    return stamp if {stamp.id_column, stamp.vector_column} <= set(columns.names) else None


def attributes_in(columns: pa.Schema) -> Kinds | None:
    """Those that the export had, of which a table that was made from it may lack some."""
    try:
        return msgspec.json.decode((columns.metadata or {}).get(_ATTRIBUTES, b"null"), type=Kinds | None)
    except msgspec.DecodeError as error:
        raise BadRequest(f"its record of an export is damaged: {error}") from None


class TooFine(Exception):
    """A column that is recorded as float32 has other values, as when a labelled table was edited."""


class ExportWriter:
    """One file. It is whole only after `finish`.

    If it `narrows`, float32 columns are float32 again, so filters read them alike wherever the file goes.
    """

    def __init__(
        self, sink: Any, schema: Schema, stamp: Stamp, narrows: bool = False, source: str = ""
    ) -> None:
        import pyarrow.parquet as pq  # slow to import

        self._names = {ID: stamp.id_column} | ({VECTOR: stamp.vector_column} if schema.dim else {})
        self._own = [ID, *[VECTOR] * bool(schema.dim), *sorted(schema.attributes)]
        empty = pa.Table.from_batches([], schema.arrow()).select(self._own).rename_columns(self._names)
        origins = {name: origin for name in schema.attributes if (origin := schema.origin(name))}
        self._narrow = [name for name, origin in origins.items() if narrows and origin == "float32"]
        empty = self._narrowed(empty)
        kinds = {name: (kind, origins.get(name)) for name, kind in sorted(schema.attributes.items())}
        self._columns = labelled(empty, origins).schema.with_metadata(
            {_KEY: msgspec.json.encode(stamp), _ATTRIBUTES: msgspec.json.encode(kinds), SOURCE_KEY: source}
        )
        scalars = [stamp.id_column, *schema.attributes]
        self._writer = pq.ParquetWriter(
            sink,
            self._columns,
            # Embeddings hardly shrink. A dictionary of floats might take -0.0 for 0.0.
            compression=dict.fromkeys(scalars, "snappy"),
            use_dictionary=[name for name, kind in schema.attributes.items() if kind == "string"],
            write_statistics=scalars,
            write_page_checksum=True,
        )

    def write(self, rows: pa.Table) -> None:
        if len(rows):
            columns = self._narrowed(rows.select(self._own)).columns
            self._writer.write_table(pa.Table.from_arrays(columns, schema=self._columns))

    def _narrowed(self, rows: pa.Table) -> pa.Table:
        for name in self._narrow:
            narrow = rows[name].cast(pa.float32(), safe=False)
            if not narrow.cast(pa.float64()).equals(rows[name]):
                raise TooFine(name)
            rows = rows.set_column(rows.column_names.index(name), name, narrow)
        return rows

    def note(self, key: bytes, value: bytes) -> None:
        self._writer.add_key_value_metadata({key: value})

    def finish(self) -> None:
        self._writer.close()
