"""Which reader a file's name calls for."""

from typing import Literal

from medoid.client.readers import arrays
from medoid.client.readers.csv_rows import CsvReader
from medoid.client.readers.files import File, reading
from medoid.client.readers.json_rows import JsonReader
from medoid.client.readers.parquet import ParquetReader
from medoid.client.readers.reader import Reader
from medoid.errors import BadRequest

Format = Literal["arrays", "Parquet", "JSON", "CSV"]

FORMATS: dict[str, Format] = {
    ".parquet": "Parquet",
    ".pq": "Parquet",
    ".jsonl": "JSON",
    ".ndjson": "JSON",
    ".json": "JSON",
    ".csv": "CSV",
    ".tsv": "CSV",
    **dict.fromkeys(sorted(arrays.SUFFIXES), "arrays"),
}


def format_of(file: File) -> Format:
    if file.suffix not in FORMATS:
        raise BadRequest(f"{file.name}: its name must end in one of {', '.join(FORMATS)}")
    if file.compression and FORMATS[file.suffix] not in ("JSON", "CSV"):
        raise BadRequest(f"{file.name}: only CSV and JSON are read compressed; unpack it first")
    return FORMATS[file.suffix]


def open_reader(file: File, vector_column: str | None = None, has_vectors: bool = True) -> Reader:
    kind = format_of(file)
    with reading(file.name):
        if kind == "Parquet":
            return ParquetReader(file, vector_column, has_vectors)
        if kind != "arrays":
            return (JsonReader if kind == "JSON" else CsvReader)(file, vector_column, has_vectors)
        if not has_vectors:
            raise BadRequest("this must be a Parquet, CSV or JSON file")
        return arrays.ArrayReader(file, vector_column)
