"""Iceberg tables, by PyIceberg."""

import posixpath
import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cache, partial
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from medoid.api.tables import TableVersion
from medoid.errors import BadRequest
from medoid.readers.files import File, name_of
from medoid.readers.tables.parquet_rows import FIELD_ID, INSIDE, STORED_AS, ParquetRows
from medoid.readers.tables.places import Places
from medoid.readers.tables.table import Piece, Table, is_confined, library, location_of

METADATA = re.compile(r".*/((metadata/|v)[0-9]+|[0-9]+-[0-9a-f-]{36})(\.gz)?\.metadata\.json(\.gz)?")
NO_SNAPSHOT = "none"
# A table with no catalog commits by giving its metadata such a name. Any other is written before its commit.
_COMMITTED = re.compile(r".*/v[0-9]+(\.gz)?\.metadata\.json(\.gz)?")


class _Files:
    """In place of PyIceberg's `FileIO`, which a table's own properties could point at any host or class."""

    def __init__(self, places: Places, location: str = "") -> None:
        self._places, self.location = places, location

    def new_input(self, location: str) -> "_Files":
        return _Files(self._places, location)

    def open(self, seekable: bool = True) -> Any:
        filesystem, path = self._places(self.location)
        return filesystem.open(path, "rb")


class Iceberg(Table):
    def __init__(
        self, metadata: Any, version: str | None, places: Places, location: str, io: Any = None
    ) -> None:
        """`io` opens the table's files, if it has credentials of its own."""
        self._metadata, self._io = metadata, io or _Files(places)
        table = library("Iceberg", "table").Table(("table",), metadata, location, self._io, None)
        snapshot = metadata.current_snapshot() if version is None else _snapshot(metadata, version)
        scan = table.scan(snapshot_id=snapshot.snapshot_id if snapshot and version else None)
        self.at = TableVersion("Iceberg", location, str(snapshot.snapshot_id) if snapshot else NO_SNAPSHOT)
        # A change of columns makes no snapshot. A tag keeps its snapshot's, but a branch has the table's.
        is_branch = version in metadata.refs and metadata.refs[version].snapshot_ref_type == "branch"
        self._columns = metadata.schema() if is_branch else scan.projection()
        self.signs = [str(metadata.table_uuid)]
        names = dict(_mapped_names(metadata.name_mapping() or ()))
        as_arrow = library("Iceberg", "io.pyarrow").schema_to_pyarrow(self._columns)
        self._schema = pa.schema(_as_stored(each, names) for each in as_arrow)
        ages, self.pieces, read = self._ages(snapshot), [], cache(self._positions)
        tasks = list(scan.plan_files()) if snapshot else []
        by_age = sorted(range(len(tasks)), key=lambda at: ages[tasks[at].file.file_path])
        self.scanned = np.argsort(by_age).tolist()
        for task in map(tasks.__getitem__, by_age):
            if (file := task.file).file_format.name != "PARQUET":
                raise BadRequest(
                    f"this table of Iceberg has files of {file.file_format.name}; only Parquet is read"
                )
            url = file.file_path
            filesystem, path = (places.filesystem, url) if io else places(url)
            rows = ParquetRows.of(self._schema, self._constants(file), _deleted(task, read))
            name, held = url if io else name_of(filesystem, path), io and partial(_opened, io, url)
            self.pieces.append(
                Piece.at(filesystem, path, name, (url, file.file_size_in_bytes, rows), rows, held)
            )
        self.written = [ages[tasks[at].file.file_path][-1] for at in by_age]
        if not self.pieces:
            self.pieces = [
                Piece.at(places.filesystem, location, location, "", ParquetRows.none(self._schema))
            ]

    def continues(self, version: str, signs: Sequence[str]) -> bool:
        return self.signs == list(signs) or any(
            str(each.snapshot_id) == version for each in self._metadata.snapshots
        )

    def _ages(self, snapshot: Any) -> dict[str, tuple[int, int, str, int]]:
        """Each ends in the snapshot that added the file. Format 1 has no sequence numbers."""
        times = {each.snapshot_id: each.timestamp_ms for each in self._metadata.snapshots}
        return {
            (url := entry.data_file.file_path): (
                entry.sequence_number or 0,
                times.get(entry.snapshot_id, 0),
                url,
                entry.snapshot_id,
            )
            for manifest in (snapshot.manifests(self._io) if snapshot else ())
            for entry in manifest.fetch_manifest_entry(self._io)
        }

    def _constants(self, file: Any) -> dict[str, pa.Array]:
        """As in the specification's "Column Projection"."""
        fields = dict(_with_paths(self._schema))
        values = {number: self._columns.find_field(number).initial_default for number in fields}
        for place, each in enumerate(self._metadata.specs()[file.spec_id].fields):
            if str(each.transform) == "identity":
                values[each.source_id] = file.partition[place]
        stored = file.column_sizes or file.value_counts or {}
        return {
            path: pa.array([getattr(value, "bytes", value)], kind)
            for number, (path, kind) in fields.items()
            if (value := values[number]) is not None and not (INSIDE in path and number in stored)
        }

    def _positions(self, url: str, file_format: str) -> Callable[[str], pa.ChunkedArray]:
        """Gives the rows that this file deletes from another."""
        with self._io.new_input(url).open() as file:
            data = file.read()
        if file_format == "PARQUET":
            listed = pq.ParquetFile(pa.BufferReader(data), read_dictionary=["file_path"]).read(
                ["file_path", "pos"]
            )
            return lambda of: listed["pos"].filter(pc.equal(listed["file_path"], of))
        if file_format != "PUFFIN":
            raise BadRequest(f"this table of Iceberg lists deleted rows in {file_format}, which is not read")
        puffin = library("Iceberg", "table.puffin").PuffinFile(data)
        vectors = library("Iceberg", "table.deletion_vector").deletion_vectors_from_puffin_file(puffin)
        by_file = {each.referenced_data_file: each for each in vectors}
        return lambda of: by_file[of].to_vector() if of in by_file else pa.chunked_array([], pa.int64())


def open_iceberg(places: Places, files: Sequence[File], is_vouched_for: bool, version: str | None) -> Iceberg:
    """From one file of metadata, or from all that a table's folder has, of which it takes the newest."""
    serializers = library("Iceberg", "serializers", is_confined(places.filesystem))

    def read(file: File) -> Any:
        is_packed = ".gz" in posixpath.basename(file.place)
        with pa.input_stream(file.open(), compression="gzip" if is_packed else None) as stream:
            return serializers.FromByteStream.table_metadata(stream)

    numbers = {file: int(re.findall("[0-9]+", posixpath.basename(file.place) + "0")[0]) for file in files}
    newest, counts = max(files, key=numbers.__getitem__), Counter(numbers.values())
    metadata = read(newest)
    # A commit that lost to another leaves its file, and so does a dropped table that had this folder.
    rivals = (file for file in files if counts[numbers[file]] > 1 and file != newest)
    for rival in rivals:
        if numbers[rival] == numbers[newest] or read(rival).table_uuid != metadata.table_uuid:
            raise BadRequest(
                f"only its catalog knows whether {newest.name} or another is this Iceberg table's metadata: "
                "give the path of that file, or in Python the table itself"
            )
    is_known = all(_COMMITTED.fullmatch(file.place) for file in files)
    is_pinned = version in {str(each.snapshot_id) for each in metadata.snapshots}
    if not (is_vouched_for or is_known or is_pinned):
        raise BadRequest(
            f"only its catalog knows whether this Iceberg table's newest metadata, {newest.name}, was ever "
            "committed. Give the path of the file that the catalog has, or in Python the table itself. "
            "To read the rows of the newest, give its path or add --as-given"
        )
    location = location_of(places.filesystem, posixpath.dirname(newest.folder))
    table = Iceberg(metadata, version, places, location)
    table.notes = [f"no catalog was asked: its newest metadata is {newest.name}"] * (
        len(files) > 1 and not is_known
    )
    return table


def _snapshot(metadata: Any, version: str) -> Any:
    is_number = re.fullmatch("-?[0-9]+", version)
    found = metadata.snapshot_by_name(version) or (is_number and metadata.snapshot_by_id(int(version)))
    if not found:
        raise BadRequest(f"it has no version {version!r}: give the ID of a snapshot, a tag or a branch")
    return found


def _deleted(task: Any, read: Callable[[str, str], Callable[[str], pa.ChunkedArray]]) -> np.ndarray | None:
    if not task.delete_files:
        return None
    deleted = np.zeros(task.file.record_count, bool)
    for each in task.delete_files:
        deleted[read(each.file_path, each.file_format.name)(task.file.file_path).to_numpy()] = True
    return deleted


def _with_paths(fields: Iterable[pa.Field], above: str = "") -> Iterator[tuple[int, tuple[str, pa.DataType]]]:
    """By their IDs, and with the fields of their structs."""
    for each in fields:
        yield int(each.metadata[FIELD_ID]), (above + each.name, each.type)
        if pa.types.is_struct(each.type):
            yield from _with_paths(each.type, above + each.name + INSIDE)


def _mapped_names(fields: Any) -> list[tuple[bytes, bytes]]:
    """For files that were added to the table, and so have no field IDs."""
    own = [(str(each.field_id).encode(), "\n".join(each.names).encode()) for each in fields]
    return own + [pair for each in fields for pair in _mapped_names(each.fields)]


def _as_stored(field: pa.Field, names: dict[bytes, bytes]) -> pa.Field:
    kind, number = field.type, field.metadata[FIELD_ID]
    if pa.types.is_struct(kind):
        kind = pa.struct([_as_stored(each, names) for each in kind])
    return pa.field(field.name, kind, metadata={FIELD_ID: number, STORED_AS: names.get(number, b"")})


def _opened(io: Any, url: str) -> Any:
    file = io.new_input(url).open()
    return file if isinstance(file, pa.NativeFile) else pa.PythonFile(file, "r")
