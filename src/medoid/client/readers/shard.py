"""One file of vectors, joined row by row with its metadata file if it has one."""

from collections.abc import Iterator, Mapping

import pyarrow as pa

from medoid.client.readers.files import reading
from medoid.client.readers.lists import PartitionReader
from medoid.client.readers.reader import Reader, in_batches
from medoid.errors import BadRequest
from medoid.rows.schema import AttributeType

_OWN_COLUMNS = ({"id", "representative", "similarity"}, {"id", "gain", "represents"})


class Shard:
    def __init__(self, vectors: Reader, metadata: Reader | None) -> None:
        self.vectors, file = vectors, vectors.file
        self.readers = [self.vectors]
        self.name, self.rows = file.name, self.vectors.rows
        self.metadata = metadata
        if self.metadata is not None:
            self._check_metadata(self.metadata)
            self.readers.append(self.metadata)
        self.columns = {name: reader for reader in self.readers for name in reader.names}
        if file.partition and not vectors.stamp:  # an export must read back to its digest
            self.readers.append(PartitionReader(file, self.rows, taken=self.columns))
            self.columns |= dict.fromkeys(self.readers[-1].names, self.readers[-1])

    def tables(
        self, columns: Mapping[str, AttributeType], rows: int, id_column: str | None
    ) -> Iterator[pa.Table]:
        """The vectors and those of the columns that this shard has, exactly `rows` at a time."""
        streams = []
        for reader in self.readers:
            own = {
                name: kind
                for name, kind in columns.items()
                if self.columns.get(name) is reader or (name == id_column and name in reader.kinds)
            }
            if own or reader is self.vectors:
                streams.append(_read(reader, own, rows))
        for parts in zip(*streams, strict=True):
            ids = [part[id_column] for part in parts if id_column in part.column_names]
            if len(ids) > 1 and not ids[0].cast(pa.large_string()).equals(ids[1].cast(pa.large_string())):
                raise BadRequest(
                    f"{self.name} and its metadata differ in their IDs; rows are paired by position"
                )
            yield pa.table({name: part[name] for part in parts for name in part.column_names})

    def _check_metadata(self, table: Reader) -> None:
        if any(own <= set(table.names) for own in _OWN_COLUMNS):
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


def _read(reader: Reader, columns: Mapping[str, AttributeType], rows: int) -> Iterator[pa.Table]:
    left = reader.rows
    with reading(reader.file.name):
        for table in in_batches(reader.tables(columns, rows), rows):
            if table.num_rows != min(rows, left):
                break
            table.validate(full=True)  # an array's text is not checked to be UTF-8 as it is read
            left -= table.num_rows
            yield table
        else:
            if not left:
                return
        raise BadRequest(f"it should have {reader.rows:,} rows and does not; it is damaged or has changed")
