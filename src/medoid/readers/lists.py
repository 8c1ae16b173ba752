"""Columns that come without a table: a list of IDs or labels, and the values in a file's folders' names."""

import re
from collections.abc import Iterable, Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.api.export import Kinds
from medoid.errors import BadRequest
from medoid.readers import cells
from medoid.readers.arrays import as_column, read_npy
from medoid.readers.datacomp import SUBSET, from_subset
from medoid.readers.files import File
from medoid.readers.reader import Columns, Reader
from medoid.rows.ids import as_id_column, integers_in_text
from medoid.rows.schema import AttributeType

_NULL_FOLDER = "__HIVE_DEFAULT_PARTITION__"


class ListReader(Reader):
    """Metadata that is one line or array entry for each row. Distinct integers or texts are IDs."""

    is_text = is_list = True

    def __init__(self, file: File, values: pa.Array, are_texts: bool = False) -> None:
        """If the format says that they `are_texts`, a code such as 1.10 is no float."""
        super().__init__(file)
        are_floats = pa.types.is_floating(values.type)
        if are_floats and (integers := cells.exact_integers(values)) is not None:
            values, are_floats = integers, False
        self._values = values = values.cast(pa.large_string())
        kind = "float64" if are_floats else cells.kind_of(values) or "string"
        kind = "string" if are_texts and kind == "float64" else kind
        are_ids = kind in ("int64", "string") and pc.count_distinct(values).as_py() == len(values)
        name = "id" if are_ids else file.unnumbered
        self.rows, self.names, self.kinds = len(values), [name], {name: kind}
        self.not_integers |= {name} if integers_in_text(values).null_count else set()
        self.note_rounded(name, values if are_floats else cells.rounded(values))

    def tables(self, columns: Columns, rows: int, alone: bool = False) -> Iterator[pa.Table]:
        yield pa.table({name: cells.convert(name, self._values, kind) for name, kind in columns.items()})


class PartitionReader(Reader):
    """Hive and Spark take a column out of the files, and name folders after it: lang=en/part-0.parquet."""

    is_text = True

    def __init__(self, file: File, rows: int, names: Iterable[str], known: Kinds) -> None:
        """The types that are `known`, from an export's record, are not guessed."""
        super().__init__(file)
        self._known = known
        self._values = {name: file.partition[name].replace(_NULL_FOLDER, "") for name in names}
        kinds = {
            name: known[name][0] if name in known else cells.kind_of(self._cell(name, "int64"))
            for name in self._values
        }
        self.origins = {name: origin for name in self._values if name in known and (origin := known[name][1])}
        self.rows, self.names = rows, list(self._values)
        self.kinds = {name: kind or "string" for name, kind in kinds.items()}
        self.all_null = {name for name, kind in kinds.items() if kind is None}
        for name in (name for name, kind in kinds.items() if kind == "float64" and name not in known):
            if texts := cells.versions(self._cell(name, "string")):
                self.versions[name] = texts

    def _cell(self, name: str, kind: AttributeType) -> pa.Array:
        """Folders are padded so that they sort, and month=09 is the number 9."""
        value = self._values[name]
        return pa.array([value if kind == "string" else re.sub(r"^0+(?=[0-9]+$)", "", value)])

    def _value(self, name: str, kind: AttributeType) -> pa.Array:
        if kind == "string" and self.file.partition[name] != _NULL_FOLDER:
            return pa.array([self._values[name]], pa.large_string())  # even "" or "NA"
        value = cells.convert(name, self._cell(name, kind), kind)
        return value.cast(pa.float32(), safe=False) if self.origins.get(name) == "float32" else value

    def tables(self, columns: Columns, rows: int, alone: bool = False) -> Iterator[pa.Table]:
        row = pa.table({name: self._value(name, kind) for name, kind in columns.items()})
        for start in range(0, self.rows, rows):
            yield row.take(np.zeros(min(rows, self.rows - start), int))


def read_list(file: File) -> pa.Array:
    """A 1-D .npy array, or else the lines of a text file."""
    if file.suffix != ".npy":
        with file.text() as text:
            return lines_of(text)
    values = read_npy(file)
    if values.dtype == SUBSET:
        return from_subset(values)
    if values.size != len(np.atleast_1d(values)):
        raise BadRequest(f"it must hold one value for each row, and has the shape {values.shape}")
    return as_id_column(as_column(values.ravel()))


def lines_of(text: Iterable[str]) -> pa.Array:
    lines = [line.rstrip("\r\n").removeprefix("\ufeff") for line in text]  # joined files each have their mark
    while lines and not lines[-1]:
        lines.pop()
    texts = pa.array(lines, pa.large_string())
    return texts if (floats := cells.saved_floats(texts)) is None else floats
