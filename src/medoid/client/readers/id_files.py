"""A list of IDs in a file: any file that `--out` writes, or a user's own."""

import os
from collections.abc import Iterable

import numpy as np
import pyarrow as pa

from medoid.client.readers.datacomp import SUBSET, from_subset
from medoid.client.readers.files import File, PathLike, find_files, is_pipe, reading
from medoid.client.readers.formats import FORMATS, open_reader
from medoid.client.readers.spreadsheet import unescape_text
from medoid.errors import BadRequest
from medoid.rows.batches import find_id_column, listed
from medoid.rows.ids import cast_ids
from medoid.rows.schema import IdType

_BLOCK_ROWS = 1 << 18


def read_ids(path: PathLike, id_type: IdType) -> pa.Array:
    """The IDs in file order: a table's `id` column, a 1-D .npy array, or else one ID on each line."""
    if is_pipe(path):
        with reading(os.fspath(path)), open(path, encoding="utf-8-sig", newline="") as piped:
            return _from_lines(piped, id_type)
    files, is_folder = find_files(path)
    if is_folder or len(files) > 1:
        raise BadRequest(f"{path} must be one file of IDs")
    file = files[0]
    if FORMATS.get(file.suffix, "arrays") != "arrays":
        return _from_table(file, id_type)
    with reading(file.name):
        if file.suffix == ".npy":
            with file.open() as source:
                ids = np.lib.format.read_array(source, allow_pickle=False)
            return cast_ids(from_subset(ids) if ids.dtype == SUBSET else ids, id_type)
        with file.text() as text:
            return _from_lines(text, id_type)


def _from_lines(text: Iterable[str], id_type: IdType) -> pa.Array:
    # Spaces may be part of a string ID, but never of a number.
    lines = [line.rstrip("\r\n") if id_type == "string" else line.strip() for line in text]
    return cast_ids(pa.array([line for line in lines if line], pa.large_string()), id_type)


def _from_table(file: File, id_type: IdType) -> pa.Array:
    reader = open_reader(file, has_vectors=False)
    with reading(file.name):
        name = find_id_column(reader.names, None)
        if name is None and not reader.names and not reader.rows:
            return cast_ids([], id_type)
        # The lone column of a CSV file may have no header, and then its name would be a lost ID.
        if name is None and (len(reader.names) != 1 or FORMATS[file.suffix] == "CSV"):
            raise BadRequest(f"it needs a column named 'id', and has {listed(reader.names)}")
        tables = list(reader.tables({name or reader.names[0]: "string"}, _BLOCK_ROWS))
        ids = pa.concat_tables(tables).column(0) if tables else pa.array([], pa.string())
        return cast_ids(unescape_text(ids) if FORMATS[file.suffix] == "CSV" else ids, id_type)
