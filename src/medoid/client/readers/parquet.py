"""Parquet files."""

from collections.abc import Iterator, Mapping
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from medoid.client.readers.files import File
from medoid.client.readers.reader import Reader
from medoid.rows.attributes import attribute_type
from medoid.rows.batches import check_distinct, find_vector_column
from medoid.rows.schema import VECTOR, AttributeType
from medoid.rows.vectors import usual_length, vector_type_of

_SAMPLE_ROWS = 256


class ParquetReader(Reader):
    def __init__(self, file: File, vector_column: str | None, has_vectors: bool) -> None:
        super().__init__(file)
        self._vector: str | None = None
        with file.open() as source:
            parquet = _open(source)
            columns = parquet.schema_arrow
            check_distinct(columns.names)
            self.rows = parquet.metadata.num_rows
            if has_vectors and self.rows:
                self._vector = find_vector_column(columns, vector_column)
                self.vector_type = vector_type_of(columns.field(self._vector).type)
                for sample in parquet.iter_batches(_SAMPLE_ROWS, columns=[self._vector], use_threads=False):
                    self.dim = usual_length(pa.chunked_array([sample.column(0)]))
                    if self.dim is not None:
                        break
            self.all_null = _all_null(parquet.metadata)
        self.names = [name for name in columns.names if name != self._vector]
        self.kinds = {name: kind for name in self.names if (kind := attribute_type(columns.field(name).type))}

    def tables(self, columns: Mapping[str, AttributeType], rows: int) -> Iterator[pa.Table]:
        names = {name: name for name in columns} | ({self._vector: VECTOR} if self._vector else {})
        with self.file.open() as source:
            for batch in _open(source).iter_batches(rows, columns=list(names), use_threads=False):
                yield pa.Table.from_batches([batch]).select(list(names)).rename_columns(names)


def _open(source: Any) -> pq.ParquetFile:
    # Without a buffer size, Arrow holds a whole column chunk, which may be the whole file.
    return pq.ParquetFile(source, pre_buffer=False, buffer_size=1 << 20, page_checksum_verification=True)


def _all_null(metadata: pq.FileMetaData) -> set[str]:
    """Writers guess the type of a column with no values, so it must not count against other shards."""

    def is_null(group: pq.RowGroupMetaData, column: int) -> bool:
        statistics = group.column(column).statistics
        return statistics is not None and statistics.null_count == group.num_rows

    groups = [metadata.row_group(index) for index in range(metadata.num_row_groups)]
    columns = range(metadata.num_columns)
    return {metadata.schema.column(c).path for c in columns if all(is_null(group, c) for group in groups)}
