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
from medoid.rows.schema import AttributeType, IdType


class ListReader(Reader):
    """Metadata that is one line or array entry for each row. These are IDs, unless some repeat."""

    is_text = True

    def __init__(self, file: File) -> None:
        super().__init__(file)
        values = read_list(file).cast(pa.large_string())
        distinct = pc.count_distinct(values).as_py() == len(values)
        name = "id" if distinct else file.unnumbered
        self.rows, self.names = len(values), [name]
        self.kinds[name] = cells.kind_of(values, False) or "string"
        self._id_type: IdType = "string" if integers_in_text(values).null_count else "int64"

    def id_type(self, name: str) -> IdType:
        return self._id_type

    def tables(self, columns: Mapping[str, AttributeType], rows: int) -> Iterator[pa.Table]:
        values = read_list(self.file).cast(pa.large_string())
        yield pa.table({name: cells.convert(name, values, kind, False) for name, kind in columns.items()})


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
        for name, value in self._values.items():
            self.kinds[name] = cells.kind_of(value, False) or "string"
            self.all_null |= {name} if cells.kind_of(value, False) is None else set()

    def tables(self, columns: Mapping[str, AttributeType], rows: int) -> Iterator[pa.Table]:
        values = {
            name: cells.convert(name, self._values[name], kind, False)[0] for name, kind in columns.items()
        }
        for start in range(0, self.rows, rows):
            yield pa.table(
                {name: pa.repeat(value, min(rows, self.rows - start)) for name, value in values.items()}
            )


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
