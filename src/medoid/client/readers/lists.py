"""Columns that come without a table: a list of IDs or labels, and the values in a file's folders' names."""

from collections.abc import Iterable, Iterator, Mapping

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.client.readers import cells
from medoid.client.readers.arrays import PICKLED, as_column
from medoid.client.readers.datacomp import SUBSET, from_subset
from medoid.client.readers.files import File
from medoid.client.readers.reader import Reader
from medoid.errors import BadRequest
from medoid.rows.ids import as_id_column, integers_in_text
from medoid.rows.schema import AttributeType


class ListReader(Reader):
    """Metadata that is one line or array entry for each row. These are IDs, unless some repeat."""

    is_text = True

    def __init__(self, file: File) -> None:
        super().__init__(file)
        values = read_list(file).cast(pa.large_string())
        name = "id" if pc.count_distinct(values).as_py() == len(values) else file.unnumbered
        self.rows, self.names = len(values), [name]
        self.kinds[name] = cells.kind_of(values) or "string"
        self.not_integers |= {name} if integers_in_text(values).null_count else set()

    def tables(self, columns: Mapping[str, AttributeType], rows: int) -> Iterator[pa.Table]:
        values = read_list(self.file).cast(pa.large_string())
        yield pa.table({name: cells.convert(name, values, kind) for name, kind in columns.items()})


class PartitionReader(Reader):
    """Hive and Spark take a column out of the files, and name folders after it: lang=en/part-0.parquet."""

    is_text = True

    def __init__(self, file: File, rows: int, taken: Iterable[str]) -> None:
        super().__init__(file)
        self._values = {
            name: pa.array([value.replace("__HIVE_DEFAULT_PARTITION__", "")])
            for name, value in file.partition
            if name not in taken
        }
        self.rows, self.names = rows, list(self._values)
        self.kinds = {name: cells.kind_of(value) or "string" for name, value in self._values.items()}
        self.all_null = {name for name, value in self._values.items() if cells.kind_of(value) is None}

    def tables(self, columns: Mapping[str, AttributeType], rows: int) -> Iterator[pa.Table]:
        row = pa.table(
            {name: cells.convert(name, self._values[name], kind) for name, kind in columns.items()}
        )
        for start in range(0, self.rows, rows):
            yield row.take(np.zeros(min(rows, self.rows - start), int))


def read_list(file: File) -> pa.Array:
    """A 1-D .npy array, or else the lines of a text file."""
    if file.suffix != ".npy":
        with file.text() as text:
            return lines_of(text)
    if b"'|O'" in file.head[:128]:
        raise BadRequest(f"it holds {PICKLED}")
    with file.open() as source:
        values = np.lib.format.read_array(source, allow_pickle=False)
    if values.dtype == SUBSET:
        return from_subset(values)
    if values.size != len(np.atleast_1d(values)):
        raise BadRequest(f"it must hold one value for each row, and has the shape {values.shape}")
    return as_id_column(as_column(values.ravel()))


def lines_of(text: Iterable[str]) -> pa.Array:
    lines = [line.rstrip("\r\n") for line in text]
    while lines and not lines[-1]:
        lines.pop()
    if any("\0" in line for line in lines[:1]):
        raise UnicodeError
    return pa.array(lines, pa.large_string())
