"""Which reader a file calls for: by its name's ending, or else by the signature at its start."""

import re
from collections.abc import Callable, Sequence

from medoid.errors import BadRequest, Forbidden
from medoid.readers import arrays
from medoid.readers.csv_rows import CsvReader
from medoid.readers.files import File, reading
from medoid.readers.json_rows import JsonReader
from medoid.readers.json_shapes import BARE
from medoid.readers.lists import ListReader, read_list
from medoid.readers.questions import Question
from medoid.readers.reader import Reader
from medoid.readers.tables.table import Piece
from medoid.readers.typed_tables import ArrowReader, ParquetReader
from medoid.rows.attributes import is_text
from medoid.rows.vector_columns import NoVectors

FORMATS: dict[str, str] = {
    **dict.fromkeys([".parquet", ".pq", ".parq"], "Parquet"),
    **dict.fromkeys([".arrow", ".arrows", ".feather", ".ipc"], "Arrow"),
    **dict.fromkeys([".jsonl", ".ndjson", ".json"], "JSON"),
    **dict.fromkeys([".csv", ".tsv"], "CSV"),
    **dict.fromkeys(sorted(arrays.SUFFIXES), "arrays"),
}
_TYPED: dict[str, Callable[[File, str | None, bool], Reader]] = {
    "Parquet": ParquetReader,
    "Arrow": ArrowReader,
}
_SIGNATURES = {
    rb"PAR1": "Parquet",
    rb"ARROW1|\xff{4}...\0.\0\0\0": "Arrow",
    rb"\x93NUMPY": "arrays",
}
# What is often found where vectors should be.
_OTHER_SIGNATURES = {
    rb"version https://git-lfs": "a Git LFS pointer; fetch the real file with `git lfs pull`",
    rb"(?i)\s*<(!doctype|html|\?xml)": "a web page, as a failed download leaves",
    rb"\x80[\x02-\x05]|PK.{28}[^\0]*\.pkl": "a pickle, which is never loaded, as it can run code; save .npy",
    rb"PK.*(\[Content_Types\]|xl/|opendocument)": "a spreadsheet; save it as CSV",
    rb"PK.{28}[^\0]*\.(csv|tsv|json|txt|parquet)|\xfd7zXZ": "a zip or xz archive; unpack it first",
    rb"\x89HDF": "HDF5, which is not read; save the array as .npy",
    rb"ORC|Obj\x01|SQLite format|.{8}DUCK": "ORC, Avro or a database, which are not read; save Parquet",
}


def format_of(file: File) -> str | None:
    if isinstance(file, Piece):
        return "piece"
    if file.suffix in FORMATS and not (file.compression and FORMATS[file.suffix] == "Parquet"):
        return FORMATS[file.suffix]
    return (
        _match(_SIGNATURES, file) or FORMATS.get(file.suffix) or ("text" if file.suffix == ".txt" else None)
    )


def foreign_format(file: File) -> str | None:
    return _match(_OTHER_SIGNATURES, file)


def open_reader(
    file: File,
    vector_column: str | None = None,
    has_vectors: bool = True,
    stands_alone: bool = False,
    attributes: Sequence[str] | None = None,
) -> Reader:
    """Unless it `stands_alone`, a file without vectors is metadata: its rows go with another's, by place."""
    if isinstance(file, Piece):
        with reading(file.name):
            return file.rows.reader(file, vector_column, has_vectors)
    is_metadata = not (has_vectors or stands_alone)
    kind = format_of(file)
    try:
        with reading(file.name):
            if kind is None:
                raise BadRequest(f"its name must end in one of {', '.join(FORMATS)}")
            if file.compression and kind not in ("JSON", "CSV", "text") and not _match(_SIGNATURES, file):
                raise BadRequest("only CSV and JSON are read compressed; unpack it first")
            if kind == "arrays" and has_vectors:
                return arrays.ArrayReader(file, vector_column)
            if kind in ("arrays", "text") and is_metadata:
                return ListReader(file, values := read_list(file), kind == "arrays" and is_text(values.type))
            if kind == "arrays":
                raise NoVectors("it holds arrays, and no table of IDs and values")
            if kind in _TYPED:
                return _TYPED[kind](file, vector_column, has_vectors)
            how = file, vector_column, has_vectors, is_metadata
            reader = JsonReader(*how, attributes) if kind == "JSON" else CsvReader(*how)
            if reader.names == [BARE] and not stands_alone:
                return ListReader(file, reader.texts(BARE), reader.kinds.get(BARE) == "string")
            return reader
    except Forbidden:
        raise
    except BadRequest:
        if kind and not file.head:
            raise BadRequest(f"{file.name} is empty, as a writer that was stopped leaves it") from None
        if file.head.startswith(b"\x1f\x8b\x08") and not file.compression:
            raise BadRequest(f"{file.name} is compressed with gzip, so its name must end in .gz") from None
        if actual := foreign_format(file):
            raise BadRequest(f"{file.name} is {actual}") from None
        if (actual := _match(_SIGNATURES, file)) not in (None, kind):
            raise BadRequest(f"{file.name} holds {actual}, which its name's ending does not say") from None
        raise


class Open(Question, frozen=True):
    """A file's reader, or why it has none."""

    vector_column: str | None = None
    has_vectors: bool = True
    stands_alone: bool = False
    attributes: tuple[str, ...] | None = None

    def reader(self, file: File) -> Reader:
        return open_reader(file, self.vector_column, self.has_vectors, self.stands_alone, self.attributes)

    def __call__(self, file: File) -> Reader | BadRequest:
        try:
            return self.reader(file)
        except Forbidden:  # which says nothing about the file
            raise
        except BadRequest as error:
            return error


def _match(signatures: dict[bytes, str], file: File) -> str | None:
    return next((what for start, what in signatures.items() if re.match(start, file.head, re.S)), None)
