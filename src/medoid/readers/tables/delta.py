"""Delta tables, by delta-rs."""

import base64
import json
import posixpath
import re
import shutil
import tempfile
import uuid
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cache, partial
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from medoid.api.tables import TableVersion
from medoid.errors import BadRequest, Forbidden
from medoid.readers import listing
from medoid.readers.files import name_of, turn_at
from medoid.readers.known import digest
from medoid.readers.tables.parquet_rows import FIELD_ID, STORED_AS, ParquetRows
from medoid.readers.tables.places import Places
from medoid.readers.tables.table import Piece, Table, by_library, is_confined, library, location_of, number_of

LOG = "_delta_log"
_NUMBERED = re.compile(r"[0-9]{20}\..*(json|parquet)")
# Under these, the files and what the library says of them tell all.
_FEATURES = {
    *("columnMapping", "deletionVectors", "timestampNtz", "v2Checkpoint", "vacuumProtocolCheck"),
    *("typeWidening", "typeWidening-preview", "variantType", "variantType-preview"),
}
_ABSOLUTE = re.compile("/|[A-Za-z][A-Za-z0-9+.-]*:/")
IdAt = Callable[[int], str | None]
"""Gives a table's ID at a version, or None if its log no longer has that."""
_FROM_Z85 = str.maketrans(
    "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#",
    "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz!#$%&()*+-;<=>?@^_`{|}~",
)


def log_of(filesystem: Any, root: str) -> list[str]:
    """The names of its commits and checkpoints."""
    with turn_at(filesystem):
        entries = listing.matches(filesystem, f"{root}/{LOG}/0*", root.count("/") + 2)
    return sorted(filter(_NUMBERED.fullmatch, map(posixpath.basename, entries)))


class Delta(Table):
    def __init__(
        self, table: Any, places: Places, root: str, location: str, id_at: IdAt, files: Any = None
    ) -> None:
        """`files` is Arrow's filesystem of the table's folder, if that has credentials of its own."""
        _check_protocol(table.protocol())
        self._id_at = cache(id_at)
        self.at, self.signs = (
            TableVersion("Delta", location, str(table.version())),
            [digest(table.metadata().id)],
        )
        mapping = table.metadata().configuration.get("delta.columnMapping.mode", "none").lower()
        schema = pa.schema(_as_stored(each, mapping) for each in _schema_of(table))
        added = pa.table(table.get_add_actions())
        by_age = pc.sort_indices(added, [("modification_time", "ascending"), ("path", "ascending")])
        added, self.scanned = added.take(by_age), np.argsort(by_age.to_numpy()).tolist()
        is_parted = "partition" in added.column_names
        partitions = added.select(["partition"] * is_parted).flatten().combine_chunks()
        deleted, self.pieces, self.plain_files = _deleted(table, added), [], set[str]()
        for row, url in enumerate(added["path"].to_pylist()):
            inside = unquote(url)
            filesystem, path = (
                places(inside)
                if _ABSOLUTE.match(url)
                else (places.filesystem, f"{root}/{url if listing.is_web(places.filesystem) else inside}")
            )
            values = {
                name.removeprefix("partition."): partitions[name].chunk(0).take([row])
                for name in partitions.column_names
            }
            rows = ParquetRows.of(schema, values, deleted.get(url))
            held = partial(files.open_input_file, inside) if files and not _ABSOLUTE.match(url) else None
            name = name_of(filesystem, path) if _ABSOLUTE.match(url) else f"{location}/{inside}"
            facts = url, added["size_bytes"][row].as_py(), rows
            self.pieces.append(Piece.at(filesystem, path, name, facts, rows, held))
            if mapping == "none" and not rows.deleted and all(f"{key}=" in unquote(inside) for key in values):
                self.plain_files.add(path)
        self.written = added["modification_time"].to_pylist()
        if not self.pieces:
            self.pieces = [Piece.at(places.filesystem, root, location, "", ParquetRows.none(schema))]

    def continues(self, version: str, signs: Sequence[str]) -> bool | None:
        """CREATE OR REPLACE gives the table a new ID, and keeps its history until the log is cleaned."""
        if self.signs == list(signs):
            return True
        with by_library("Delta", self.at.location):
            if (then := self._id_at(int(version))) is None and int(version) < int(self.at.version):
                return None
        return [digest(then)] == list(signs)


def id_in_log(url: str, version: int, storage_options: Any = None) -> str | None:
    deltalake = library("Delta")
    try:
        return deltalake.DeltaTable(url, version, storage_options).metadata().id
    except deltalake.exceptions.DeltaError:  # a store's failure is an OSError
        return None


def open_delta(places: Places, root: str, version: str | None) -> Delta:
    """The library reads a copy of the log. So it needs no credentials, and opens nothing unchecked."""
    filesystem = places.filesystem
    deltalake = library("Delta", is_for_nodes=is_confined(filesystem))
    number = None if version is None else number_of(version, "Delta")

    def id_at(version: int) -> str | None:
        if not any(int(name[:20]) == version for name in log_of(filesystem, root)):
            return None
        with _copy_of_log(filesystem, root, version) as folder:
            return id_in_log(folder, version)

    with _copy_of_log(filesystem, root, number) as folder:
        table = deltalake.DeltaTable(folder, version=number)
        _check_protocol(table.protocol())
        _copy(filesystem, root, Path(folder), _deletion_files(filesystem, pa.table(table.get_add_actions())))
        return Delta(table, places, root, location_of(filesystem, root), id_at)


@contextmanager
def _copy_of_log(filesystem: Any, root: str, version: int | None) -> Iterator[str]:
    with tempfile.TemporaryDirectory(prefix="medoid-") as folder:
        copy = partial(_copy, filesystem, root, Path(folder))
        copies = copy([f"{LOG}/{name}" for name in _needed(filesystem, root, version)])
        sidecars = [name for each in copies if ".checkpoint." in each.name for name in _sidecars(each)]
        copy([f"{LOG}/_sidecars/{_inside(filesystem, name)}" for name in sidecars])
        yield folder


def _schema_of(table: Any) -> pa.Schema:
    """A field keeps the marks of Arrow's extension type, though Delta may store it as that does not allow."""
    try:
        return pa.schema(table.schema().to_arrow())
    except pa.ArrowInvalid:
        bare = json.loads(
            table.schema().to_json(),
            object_hook=lambda each: {k: v for k, v in each.items() if not k.startswith("ARROW:extension:")},
        )
        return pa.schema(library("Delta").Schema.from_json(json.dumps(bare)).to_arrow())


def _check_protocol(protocol: Any) -> None:
    unknown = sorted(set(protocol.reader_features or ()) - _FEATURES)
    if unknown or protocol.min_reader_version > 3:
        needs = ", ".join(unknown) or f"reader version {protocol.min_reader_version}"
        raise BadRequest(f"this table of Delta needs {needs}, which is not read; write its rows as Parquet")


def _needed(filesystem: Any, root: str, version: int | None) -> list[str]:
    """A checkpoint stands for all before it, once `_last_checkpoint` says that it is whole."""
    first, note = 0, f"{root}/{LOG}/_last_checkpoint"
    if listing.is_there(filesystem, note):
        with turn_at(filesystem), filesystem.open(note, "rb") as file:
            hint = file.read(1 << 24)
        with suppress(ValueError, KeyError, TypeError):  # it is written in place, and may be cut short
            first = int(json.loads(hint)["version"])
    names = log_of(filesystem, root)
    is_there = any(name.startswith(f"{first:020}.checkpoint.") for name in names)
    if version is not None:
        if not any(int(name[:20]) == version for name in names):
            raise BadRequest(
                f"it has no version {version}; its log has {int(names[0][:20])} to {int(names[-1][:20])}"
            )
        names = [name for name in names if int(name[:20]) <= version]
    return (
        [name for name in names if int(name[:20]) >= first]
        if is_there and int(names[-1][:20]) >= first
        else names
    )


def _copy(filesystem: Any, root: str, folder: Path, names: list[str]) -> list[Path]:
    def copy(name: str) -> Path:
        (target := folder / name).parent.mkdir(parents=True, exist_ok=True)
        with (
            turn_at(filesystem),
            filesystem.open(f"{root}/{name}", "rb") as file,
            target.open("wb") as written,
        ):
            shutil.copyfileobj(file, written, 1 << 22)
        return target

    return listing.side_by_side(filesystem, copy, list(dict.fromkeys(names)))


def _sidecars(checkpoint: Path) -> list[str]:
    if checkpoint.suffix == ".json":
        actions = [json.loads(line) for line in checkpoint.read_bytes().splitlines() if line.strip()]
    else:
        actions = pq.ParquetFile(checkpoint).read(["sidecar"]).drop_null().to_pylist()
    return [unquote(each["sidecar"]["path"]) for each in actions if each.get("sidecar")]


def _deletion_files(filesystem: Any, added: pa.Table) -> list[str]:
    """As the protocol's "Deletion Vector Descriptor Schema" names them."""
    names = []
    for vector in _deletion_vectors(added).values():
        kind, text = vector["storageType"], vector["pathOrInlineDv"]
        if kind == "u":
            name = uuid.UUID(bytes=base64.b85decode(text[-20:].translate(_FROM_Z85)))
            names.append(_inside(filesystem, posixpath.join(text[:-20], f"deletion_vector_{name}.bin")))
        elif kind != "i" and (is_confined(filesystem) or not listing.is_local(filesystem)):
            raise _lies_outside(filesystem)
    return names


def _inside(filesystem: Any, name: str) -> str:
    """The library would read the name as a URL."""
    if not re.fullmatch(r"([\w=-][\w.=-]*/)*[\w=-][\w.=-]*", name):
        raise _lies_outside(filesystem)
    return name


def _lies_outside(filesystem: Any) -> BadRequest:
    refusal = Forbidden if is_confined(filesystem) else BadRequest
    return refusal("a part of this table's log may lie outside its folder; in Python, import the DeltaTable")


def _deletion_vectors(added: pa.Table) -> dict[str, dict[str, Any]]:
    if "deletion_vector" not in added.column_names:
        return {}
    some = added.select(["path", "deletion_vector"]).drop_null()
    return dict(zip(some["path"].to_pylist(), some["deletion_vector"].to_pylist(), strict=True))


def _deleted(table: Any, added: pa.Table) -> dict[str, np.ndarray]:
    """By the files' paths in the log."""
    vectors, found = _deletion_vectors(added), {}
    top = unquote(table.table_uri).rstrip("/")
    paths = {
        _plain(unquote(url) if _ABSOLUTE.match(url) else f"{top}/{unquote(url)}"): url for url in vectors
    }
    for batch in pa.RecordBatchReader.from_stream(table.deletion_vectors()) if vectors else ():
        for url, kept in zip(batch["filepath"].to_pylist(), batch["selection_vector"], strict=True):
            found[paths[_plain(unquote(url))]] = ~kept.values.to_numpy(zero_copy_only=False)
    for url, vector in vectors.items():
        if np.count_nonzero(found.get(url, ())) != vector["cardinality"]:
            raise BadRequest(f"the rows that are deleted from {unquote(url)} are not as many as the log says")
    return found


def _plain(url: str) -> str:
    return re.sub("^file:/+", "/", url)


def _as_stored(field: pa.Field, mapping: str) -> pa.Field:
    marks, kind = field.metadata or {}, field.type
    if pa.types.is_struct(kind):
        kind = pa.struct([_as_stored(each, mapping) for each in kind])
    found = {} if mapping == "none" else {STORED_AS: marks[b"delta.columnMapping.physicalName"]}
    found |= {FIELD_ID: marks[b"delta.columnMapping.id"]} if mapping == "id" else {}
    return pa.field(field.name, kind, metadata=found)
