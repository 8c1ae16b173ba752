"""One file of vectors, joined row by row with its metadata file if it has one."""

from collections.abc import Iterator, Mapping

import pyarrow as pa

from medoid.client.readers.files import File, reading
from medoid.client.readers.formats import open_reader
from medoid.client.readers.reader import Reader, in_batches
from medoid.errors import BadRequest
from medoid.rows.schema import AttributeType


class Shard:
    def __init__(self, file: File, metadata: File | None, vector_column: str | None) -> None:
        self.vectors = open_reader(file, vector_column)
        self.readers = [self.vectors]
        self.name, self.size, self.rows = file.name, file.size, self.vectors.rows
        if metadata is not None:
            table = open_reader(metadata, has_vectors=False)
            if table.rows != self.rows:
                raise BadRequest(
                    f"{file.name} has {self.rows:,} rows, but {metadata.name} has {table.rows:,}"
                )
            self.readers.append(table)
            self.size += metadata.size
        self.columns = {name: reader for reader in self.readers for name in reader.names}

    def tables(self, columns: Mapping[str, AttributeType], rows: int) -> Iterator[pa.Table]:
        """The vectors and those of the columns that this shard has, exactly `rows` at a time."""
        streams = []
        for reader in self.readers:
            own = {name: kind for name, kind in columns.items() if self.columns.get(name) is reader}
            if own or reader is self.vectors:
                streams.append(_read(reader, own, rows))
        for parts in zip(*streams, strict=True):
            yield pa.table({name: part[name] for part in parts for name in part.column_names})


def _read(reader: Reader, columns: Mapping[str, AttributeType], rows: int) -> Iterator[pa.Table]:
    left = reader.rows
    with reading(reader.file.name):
        for table in in_batches(reader.tables(columns, rows), rows):
            if table.num_rows != min(rows, left):
                break
            table.validate(full=True)  # Parquet's text is not checked to be UTF-8 as it is read
            left -= table.num_rows
            yield table
        else:
            if not left:
                return
        raise BadRequest(f"it should have {reader.rows:,} rows and does not; it is damaged or has changed")
