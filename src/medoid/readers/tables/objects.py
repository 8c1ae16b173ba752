"""Python's objects in place of paths."""

import hashlib
import os
import posixpath
import re
import tempfile
from collections.abc import Iterator
from functools import partial
from typing import Any, Self
from urllib.parse import unquote

import pyarrow as pa

from medoid.errors import BadRequest
from medoid.pool import Pool
from medoid.readers.files import reading, shown
from medoid.readers.known import digest
from medoid.readers.reader import Reader
from medoid.readers.tables.delta import Delta, id_in_log
from medoid.readers.tables.iceberg import Iceberg
from medoid.readers.tables.lance import as_lance, branch_of, stamp_of
from medoid.readers.tables.parquet_rows import ParquetRows, in_common_types
from medoid.readers.tables.places import Places
from medoid.readers.tables.table import Piece, Rows, Table, by_library, library, plain_schema, top_level
from medoid.readers.typed_tables import TypedReader
from medoid.rows.foreign import is_lazy_frame, is_stored_table, table_kind


class InPython(str):
    """An object where a path is due. As text it is that of its table, if it has one."""

    value: Any
    version: str | None
    sign: str | None
    """The last of its table's `signs`."""

    def __new__(cls, value: Any) -> Self:
        url, version, sign = f"python://{type(value).__name__}", None, None
        match table_kind(value):
            case "Lance":
                with by_library("Lance", shown(value.uri)):
                    url = value.uri.rstrip("/") + branch_of(value)
                    version, sign = f"0{value.version}", stamp_of(value)  # with a zero, it is no tag
            case "Delta":
                url, version, sign = value.table_uri, str(value.version()), digest(value.metadata().id)
            case "Iceberg":
                # That file has its current version.
                url, sign = value.metadata_location, str(value.metadata.table_uuid)
        self = super().__new__(cls, _path_of(url, is_quoted=table_kind(value) != "Iceberg"))
        self.value, self.version, self.sign = value, version, sign
        return self

    def version_with(self, asked: str | None) -> str | None:
        if asked is not None and self.version is not None:
            name = type(self.value).__name__
            raise BadRequest(f"this {name} has a version already: open it at the one that is wanted")
        return self.version


def _path_of(url: str, is_quoted: bool) -> str:
    path = re.sub("^file:(//)?(?=/)", "", url)
    is_url = path != url or re.fullmatch("[^?#]+://[^?#]+", url)  # a query stays as it is spelled
    path = unquote(path) if is_quoted and is_url else path
    return re.sub("^s3a://", "s3://", path).rstrip("/") if "://" in path else os.path.abspath(path)


def table_of(given: InPython, version: str | None) -> Table | None:
    """It is read by its own means, which may have credentials that nothing else has."""
    if (kind := table_kind(value := given.value)) is None:
        return None
    given.version_with(version)
    root = posixpath.dirname(posixpath.dirname(given)) if kind == "Iceberg" else str(given)
    places = Places(_filesystem(is_local := "://" not in root), None)
    location = os.path.realpath(root) if is_local else shown(root)
    with by_library(kind, location):
        if kind == "Lance":
            return as_lance(value, places.filesystem, root, location, {})
        if kind == "Iceberg":
            return Iceberg(value.metadata, version, places, location, None if is_local else value.io)
        id_at = partial(id_in_log, value.table_uri, storage_options=value._storage_options)
        if id_at(value.version()) not in (None, value.metadata().id):  # the object reads its log only now
            raise BadRequest(f"{location} now holds another table than the one that was given")
        if is_local:
            return Delta(value, places, root, location, id_at)
        import pyarrow.fs

        handler = library("Delta", "fs").DeltaStorageHandler(value.table_uri, value._storage_options)
        return Delta(value, places, root, location, id_at, pyarrow.fs.PyFileSystem(handler))


def rows_of(pieces: list[Piece]) -> pa.Table:
    def read(piece: Piece) -> pa.Table:
        with reading(piece.name):
            reader = piece.rows.reader(piece, None, False)
            assert isinstance(reader, TypedReader)
            return reader.whole()

    with Pool(8) as pool, reading(pieces[0].name):
        parts = list(pool.map(read, pieces))
        if isinstance(rows := pieces[0].rows, ParquetRows):
            parts = in_common_types(parts, rows)
        return pa.concat_tables(parts, promote_options="permissive")


def pieces_of(given: InPython) -> list[Piece]:
    """Of an object with no versions. Rows are read more than once, so all but plain files are first saved."""
    import pyarrow.dataset as ds  # slow to import

    value, filesystem = given.value, _filesystem(is_local=False)
    with by_library("Arrow" if is_stored_table(value) else type(value).__name__, type(value).__name__):
        if type(value) is ds.FileSystemDataset and value.files and _is_unfiltered(value):
            found = zip(value.get_fragments(), value.filesystem.get_file_info(value.files), strict=True)
            return [
                Piece.at(filesystem, f"{at}/{file.path}", file.path, facts, _Held(), (fragment, value.schema))
                for at, (fragment, file) in enumerate(found)
                if (
                    facts := (file.size, file.mtime_ns, str(fragment.partition_expression), str(value.schema))
                )
            ]
        saved, content = _saved(value)
        fragment = ds.IpcFileFormat().make_fragment(saved)
        held = fragment, fragment.physical_schema
        return [Piece.at(filesystem, given, f"the {type(value).__name__}", content, _Held(), held)]


def _is_unfiltered(dataset: Any) -> bool:
    try:
        return dataset.get_fragments() is not None
    except ValueError:
        return False


def _saved(value: Any) -> tuple[pa.Buffer, str]:
    """As a mapped file that has no name, and a digest of it."""
    with tempfile.NamedTemporaryFile(prefix="medoid-") as file:
        batches = _batches_of(value)
        schema = pa.schema(map(_plain, batches.schema), batches.schema.metadata)
        with pa.OSFile(file.name, "wb") as sink, pa.ipc.new_file(sink, schema) as writer:
            for batch in batches:
                writer.write_batch(batch.cast(schema))
        return pa.memory_map(file.name).read_buffer(), hashlib.file_digest(file, "sha1").hexdigest()


def _batches_of(value: Any) -> pa.RecordBatchReader:
    if is_lazy_frame(value):
        schema = value.clear().collect().to_arrow().schema
        tables = (frame.to_arrow() for frame in value.collect_batches(maintain_order=True))
        return pa.RecordBatchReader.from_batches(
            schema, (each for table in tables for each in table.to_batches())
        )
    if hasattr(value, "to_arrow_batch_reader"):
        return value.to_arrow_batch_reader()
    return (value.scanner() if hasattr(value, "scanner") else value).to_reader()


def _plain(field: pa.Field) -> pa.Field:
    """A file can have only one dictionary for each field."""
    if pa.types.is_dictionary(kind := field.type):
        return field.with_type(kind.value_type)
    if pa.types.is_struct(kind):
        return field.with_type(pa.struct(map(_plain, kind)))
    if pa.types.is_map(kind):
        return field.with_type(pa.map_(_plain(kind.key_field), _plain(kind.item_field), kind.keys_sorted))
    if pa.types.is_large_list(kind):
        return field.with_type(pa.large_list(_plain(kind.value_field)))
    if pa.types.is_list(kind) or pa.types.is_fixed_size_list(kind):
        return field.with_type(pa.list_(_plain(kind.value_field), getattr(kind, "list_size", -1)))
    return field


def _filesystem(is_local: bool) -> Any:
    """No piece is opened through the one in memory."""
    import fsspec  # slow to import

    return fsspec.filesystem("file" if is_local else "memory")


class _Held(Rows, frozen=True):
    def reader(self, piece: Piece, vector_column: str | None, has_vectors: bool) -> Reader:
        return _FragmentReader(piece, vector_column, has_vectors)


class _FragmentReader(TypedReader):
    def __init__(self, piece: Piece, vector_column: str | None, has_vectors: bool) -> None:
        self._fragment, self._columns = piece.held
        super().__init__(piece, vector_column, has_vectors)

    def _infer_schema(self) -> pa.Schema:
        self.rows = self._fragment.count_rows()
        return plain_schema(self._columns)

    def _batches(self, columns: list[str], rows: int) -> Iterator[pa.RecordBatch]:
        import pyarrow.dataset as ds

        named = {name: ds.field(name) for name in top_level(self._columns, columns)}
        return self._fragment.to_batches(self._columns, named, batch_size=rows, batch_readahead=1)
