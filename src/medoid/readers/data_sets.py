"""Arrow's data sets, and whatever else gives rows and has no versions."""

import hashlib
import json
import os
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

import fsspec
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs
from fsspec.implementations.arrow import ArrowFSWrapper

from medoid.readers import listing
from medoid.readers.files import File, file_at, name_of, reading
from medoid.readers.known import digest
from medoid.readers.reader import Reader
from medoid.readers.table_logs import refuse_logged_table
from medoid.readers.tables.table import (
    LOST_INDEX,
    Piece,
    Rows,
    by_library,
    lost_index,
    plain_schema,
    top_level,
)
from medoid.readers.typed_tables import TypedReader
from medoid.rows.columns import named_ranges
from medoid.rows.foreign import is_lazy_frame, is_stored_table

_NOWHERE = fsspec.filesystem("memory")  # no piece is opened through it


class _Held(Rows, frozen=True):
    """A piece holds its fragment, its columns and its number of rows, unless the fragment can count them."""

    def reader(self, piece: Piece, vector_column: str | None, has_vectors: bool) -> Reader:
        return _Reader(piece, vector_column, has_vectors)


@dataclass(frozen=True)
class _OfFile(Piece):
    """Unlike a table's, a data set's file may be written again."""

    file: File = field(kw_only=True, repr=False, compare=False)

    @property
    def has_version(self) -> bool:
        return self.file.has_version

    def check_unchanged(self) -> None:
        self.file.check_unchanged()


class _Store(ArrowFSWrapper):  # type: ignore[misc]
    cachable = False

    def info(self, path: str, **named: Any) -> Any:
        """A store's times are in whole seconds, and Arrow gives a tag only with an open file."""
        info = super().info(path, **named)
        if info["type"] == "file" and not isinstance(self.fs, pyarrow.fs.PyFileSystem):
            with self.fs.open_input_file(path) as file:
                info["ETag"] = (file.metadata().get("ETag") or b"").decode()
        return info


def is_of_files(value: Any) -> bool:
    """Whether its rows are those of its files, with no filter."""
    try:
        return (
            type(value) is ds.FileSystemDataset and _has_places(value) and value.get_fragments() is not None
        )
    except ValueError:
        return False


def pieces_of(value: Any, path: str) -> list[Piece]:
    """Rows are read more than once, so all but plain files are first saved."""
    with by_library("Arrow" if is_stored_table(value) else type(value).__name__, _name(value)):
        if is_of_files(value):
            return _pieces_of_files(value)
        saved, content = _saved(value)
        fragment = ds.IpcFileFormat().make_fragment(saved)
        held = fragment, fragment.physical_schema, None
        return [Piece.at(_NOWHERE, path, f"the {type(value).__name__}", content, _Held(), held)]


def refuse_tables_files(value: Any, advice: str) -> None:
    """As for files that are named one by one."""
    for child in value.children if isinstance(value, ds.UnionDataset) else ():
        refuse_tables_files(child, advice)
    if _has_places(value):
        filesystem, paths = _places(value)
        files = listing.side_by_side(filesystem, lambda path: _looked_up(filesystem, path), paths)
        refuse_logged_table(files, advice, set(files))


def _name(value: Any) -> str:
    """With the address of a file, by which a store's failure is told from a damaged file."""
    if not _has_places(value):
        return type(value).__name__
    filesystem, paths = _places(value)
    return f"the data set of {name_of(filesystem, paths[0])}"


def _has_places(value: Any) -> bool:
    """One that is made of buffers has no filesystem, and Arrow crashes when it is asked for that."""
    return isinstance(value, ds.FileSystemDataset) and bool(value.files) and "<Buffer>" not in value.files


def _places(dataset: Any) -> tuple[Any, list[str]]:
    """Its filesystem as fsspec's, and its files' paths there."""
    store, paths = dataset.filesystem, dataset.files
    while isinstance(store, pyarrow.fs.SubTreeFileSystem):
        store, paths = store.base_fs, [store.base_path + path for path in paths]
    if isinstance(store, pyarrow.fs.LocalFileSystem):
        return fsspec.filesystem("file"), list(map(os.path.abspath, paths))
    if isinstance(handler := getattr(store, "handler", None), pyarrow.fs.FSSpecHandler):
        return handler.fs, list(map(handler.fs._strip_protocol, paths))
    return _Store(store), paths


def _looked_up(filesystem: Any, path: str) -> File:
    with reading(name := name_of(filesystem, path)):
        return file_at(filesystem, path, name)


def _pieces_of_files(dataset: Any) -> list[Piece]:
    (filesystem, paths), fragments = _places(dataset), list(dataset.get_fragments())

    def pieces(at: int) -> list[Piece]:
        file, whole, found = _looked_up(filesystem, paths[at]), fragments[at], list[Piece]()
        with reading(file.name):
            how = str(whole.partition_expression), str(dataset.schema)
            seen = dataset.filesystem.get_file_info(whole.path)
            earlier = Piece.at(_NOWHERE, f"{at}/{seen.path}", "", (seen.size, seen.mtime_ns, *how), _Held())
            for part, fragment, schema, rows in _parts(whole, dataset.schema):
                path = digest([filesystem.unstrip_protocol(file.resolved), part])
                facts = file.size, file.version, *how
                found.append(
                    _OfFile(
                        *(_NOWHERE, path, file.name, 0, digest(facts), path),
                        rows=_Held(),
                        held=(fragment, schema, rows),
                        in_0_7=None if part else earlier,
                        file=file,
                    )
                )
        return found

    return [piece for own in listing.side_by_side(filesystem, pieces, range(len(paths))) for piece in own]


def _parts(fragment: Any, schema: pa.Schema) -> Iterator[tuple[str, Any, pa.Schema, int | None]]:
    """A whole file, or else each of its row groups that the fragment has. Arrow would count all its rows."""
    pandas = {k: v for k, v in (fragment.physical_schema.metadata or {}).items() if k == b"pandas"}
    kept = plain_schema(schema).metadata or {}
    groups = fragment.row_groups if isinstance(fragment, ds.ParquetFileFragment) else None
    if groups is None or [each.id for each in groups] == list(range(fragment.metadata.num_row_groups)):
        yield "", fragment, schema.with_metadata(kept | pandas), None
        return
    sizes = [fragment.metadata.row_group(at).num_rows for at in range(fragment.metadata.num_row_groups)]
    ranges = named_ranges(schema.with_metadata(pandas), sum(sizes))
    for group in groups:
        first, rows = sum(sizes[: group.id]), sizes[group.id]
        spans = {name: each[first : first + rows] for name, each in ranges.items()}
        index = [{"name": k, "start": it.start, "stop": it.stop, "step": it.step} for k, it in spans.items()]
        own = {b"pandas": json.dumps({"index_columns": index}).encode()} if index else pandas
        yield (
            str(group.id),
            fragment.subset(row_group_ids=[group.id]),
            schema.with_metadata(kept | own),
            rows,
        )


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


class _Reader(TypedReader):
    def __init__(self, piece: Piece, vector_column: str | None, has_vectors: bool) -> None:
        self._fragment, self._columns, self._count = piece.held
        super().__init__(piece, vector_column, has_vectors)

    def _infer_schema(self) -> pa.Schema:
        self.rows = self._fragment.count_rows() if self._count is None else self._count
        name = lost_index(self._columns, self.rows)
        if name and name not in named_ranges(self._columns, self.rows) and not isinstance(self.file, _OfFile):
            self.notes[LOST_INDEX] = name  # that of its first file, and of all that one's rows
        return plain_schema(self._columns, b"pandas")

    def _batches(self, columns: list[str], rows: int) -> Iterator[pa.RecordBatch]:
        named = {name: ds.field(name) for name in top_level(self._columns, columns)}
        return self._fragment.to_batches(self._columns, named, batch_size=rows, batch_readahead=1)

    def whole(self) -> pa.Table:
        table = super().whole()
        self.file.check_unchanged()
        for name, numbers in self._ranges.items():
            table = table.append_column(name, pa.array(numbers, pa.int64()))
        return table
