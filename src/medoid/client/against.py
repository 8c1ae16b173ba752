"""The rows that `match` looks for."""

import logging
import os
from collections.abc import Mapping
from typing import Any, NamedTuple, cast

import pyarrow as pa

from medoid.api.collections import CollectionInfo
from medoid.api.verdicts import digest_of_pieces
from medoid.client.notes import NAMES_IDS, Note
from medoid.client.options import FileOptions, file_options, is_table, open_files
from medoid.client.writers import PathLike
from medoid.errors import BadRequest
from medoid.jobs.match import against
from medoid.readers import Source
from medoid.readers.in_memory import in_memory
from medoid.rows.batches import from_arrays, from_table
from medoid.rows.columns import NoIdColumn
from medoid.rows.ipc import encode_parts
from medoid.rows.placement import last_of_each_id
from medoid.rows.schema import Schema
from medoid.rows.vector_columns import NoVectors, OtherVectors
from medoid.storage.container import pack_in_blocks

_log = logging.getLogger(__name__)

_FOR_ANY_FILES = ("id_column", "vector_column", "on_bad_row", "as_given")


def open_against(path: PathLike, options: Mapping[str, Any]) -> Source:
    """Rows without IDs are numbered."""
    return open_files(path, cast(FileOptions, {**options, "attributes": []}), row_numbers=True)


class FilesToMatch(NamedTuple):
    source: Source
    note: Note

    @staticmethod
    def open(path: PathLike, options: Mapping[str, Any]) -> "FilesToMatch":
        return FilesToMatch(
            open_against(path, options), Note.of(path, file_options(cast(FileOptions, options)))
        )

    @staticmethod
    def reopen(path: PathLike, options: Mapping[str, Any], annotation: CollectionInfo) -> "FilesToMatch":
        """As the annotation's job read its files. Other files may lack the columns that it named."""
        if not (note := Note.kept_for(annotation)):
            files = FilesToMatch.open(path, options)
            was_named = (annotation.against_note or "").endswith(NAMES_IDS) and "id_column" not in options
            if was_named and any(shard.columns for shard in files.source.files):
                raise BadRequest(f"the job of {annotation.name!r} had --id-column, so give that option again")
            return files
        if note.is_of(path):
            return FilesToMatch.open(path, {**note.options, **options})
        earlier = {name: note.options[name] for name in _FOR_ANY_FILES if name in note.options}
        while True:
            try:
                return FilesToMatch.open(path, {**earlier, **options})
            except (NoIdColumn, NoVectors, OtherVectors) as error:
                if (
                    earlier.pop("id_column" if isinstance(error, NoIdColumn) else "vector_column", None)
                    is None
                ):
                    raise


def open_like_rows(path: PathLike, of_rows: Mapping[str, Any]) -> Source:
    """With the options that the rows' own files were read with, but for a column that these files lack."""
    options = {name: of_rows[name] for name in _FOR_ANY_FILES if of_rows.get(name) is not None}
    try:
        return open_against(path, options)
    except (NoIdColumn, NoVectors, OtherVectors) as error:
        if (
            name := options.pop("id_column" if isinstance(error, NoIdColumn) else "vector_column", None)
        ) is None:
            raise
        source = open_like_rows(path, options)
        if any(name in shard.columns for shard in source.files):  # only some lack it
            raise
        return source


def _like_rows(table: Any, of_rows: Mapping[str, Any]) -> pa.Table:
    """As `open_like_rows`."""
    try:
        return from_table(table, of_rows.get("id_column"), of_rows.get("vector_column"), for_collection=False)
    except (NoIdColumn, NoVectors, OtherVectors) as error:
        if of_rows.get(name := "id_column" if isinstance(error, NoIdColumn) else "vector_column") is None:
            raise
        return _like_rows(table, {**of_rows, name: None})


def rows_to_match(
    rows: Any, schema: Schema, of_rows: Mapping[str, Any] | None = None, role: str = "against"
) -> pa.Table:
    """From files, which may be open already, an array or a table."""
    if isinstance(rows, str | os.PathLike):
        rows = open_like_rows(rows, of_rows or {})
    if isinstance(rows, Source):
        against.check_size(rows.expected_rows * against.row_bytes(rows.schema), role)
        read, skipped = rows.read_all()
        for row in skipped:
            _log.warning(f"skipped {row}")
        # A match names its rows by their IDs. Those of an outside set name nothing.
        batch = last_of_each_id(read) if len(read) and role == "against" else read
        if replaced := len(read) - len(batch):
            _log.warning(
                f"replaced {replaced:,} rows {against.purpose(role)}, since a later row has the same ID"
            )
    elif is_table(rows):
        batch = _like_rows(
            rows.read_all() if isinstance(rows, pa.RecordBatchReader) else in_memory(rows), of_rows or {}
        )
    else:
        batch = from_arrays(None, rows)
    checked = against.checked(batch, schema, role)
    against.check_size(checked.nbytes, role)
    return checked


def against_digest(rows: pa.Table) -> str:
    """As a cluster records it for rows that it is sent in one piece."""
    stream = encode_parts(rows.combine_chunks())
    return digest_of_pieces([pack_in_blocks([stream], 1, write=lambda _: None, after_block=lambda: None)])
