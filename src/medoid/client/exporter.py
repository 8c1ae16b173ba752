"""An export that this process writes. Run again, it keeps the files that it had finished."""

import contextlib
import os
import re
import secrets
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, fields, replace
from functools import partial
from pathlib import Path
from typing import Any, Self, TypedDict

import msgspec
import pyarrow as pa

from medoid.api import collections as api
from medoid.api.export import UNFINISHED, Contents, Count, User, listed, no_row_passes
from medoid.api.locations import local_path
from medoid.api.transfers import ExportRows, TransferInfo
from medoid.client.collection import Collection
from medoid.client.options import path_list, plain
from medoid.errors import BadRequest, Cancelled
from medoid.exporting.bucket import Bucket
from medoid.exporting.destination import Destination
from medoid.exporting.folder import Folder
from medoid.exporting.parts import Parts, Read
from medoid.exporting.stores import is_remote, store_at
from medoid.pool import Pool
from medoid.readers.files import PathLike, shown
from medoid.rows.annotating import joined_schema, short_names
from medoid.rows.selection import Selection

_WRITERS = 8
_MOST_GROUPS = 512  # that fit a header
_OF_A_CLIENT = "the export of a client "  # longer than any transfer's name
_LEAST_REQUESTS = 64
_ROWS_A_REQUEST = 1 << 16


@dataclass
class Exported:
    """An export so far."""

    collection: str
    snapshot: str
    digest: str
    """The snapshot's."""
    folder: str
    files: int
    expected_rows: int
    """0 with a filter, until the end."""
    rows: int = 0
    resumed: int = 0
    """Those of the rows that an earlier run had written."""
    annotations: list[str] = field(default_factory=list)
    """Each as NAME@SNAPSHOT."""
    transfer: str | None = None
    """If the nodes write it."""

    @classmethod
    def by_nodes(cls, info: TransferInfo, folder: str) -> Self:
        return replace(cls(**{each.name: getattr(info, each.name) for each in fields(cls)}), folder=folder)


Progress = Callable[[Exported], object]


class ExportOptions(TypedDict, total=False):
    snapshot: str | None
    partial: bool
    where: str | Sequence[str] | None
    columns: str | Sequence[str] | None
    with_: str | Sequence[str]
    allow_unjudged: bool


def export_request(folder: PathLike, options: Mapping[str, Any]) -> ExportRows:
    given = {name.removesuffix("_"): plain(value) for name, value in options.items()}
    try:
        asked = msgspec.convert(given | {"folder": ""}, ExportRows, strict=True)
    except msgspec.ValidationError as error:
        raise BadRequest(f"the export's options are not valid: {error}") from None
    (asked := msgspec.structs.replace(asked, folder=path_list([folder])[0])).check()
    return asked


def this_user() -> str:
    """For the header USER. `os.umask` would change the mask for a moment, in every thread."""
    with contextlib.suppress(OSError):
        if found := re.search(r"Umask:\s*([0-7]+)", Path("/proc/self/status").read_text(errors="replace")):
            return msgspec.json.encode(
                User(os.geteuid(), int(found[1], 8), (os.getegid(), *os.getgroups()[:_MOST_GROUPS]))
            ).decode()
    return "null"


def export(
    find: Callable[[str], Collection],
    is_running: Callable[[str], bool],
    name: str,
    asked: ExportRows,
    patience: float,
    progress: Progress,
) -> Exported:
    def take(collection: Collection, snapshot: str | None) -> api.SnapshotInfo:
        if snapshot is None:
            return collection.snapshot(partial=asked.partial)
        return collection.snapshot_info(snapshot)

    def read(some: range) -> Iterator[pa.Table]:
        return collection.read_some(
            own.name, api.Export(partition=some.start, count=len(some), **choice), patience
        )

    def has_ended(run: str) -> bool:
        """A client that still ran would have the folder's lock."""
        return run.startswith(_OF_A_CLIENT) or not is_running(run)

    store = store_at(asked.folder) if is_remote(asked.folder) else None
    own = take(collection := find(name), asked.snapshot)
    named = (each.partition("@") for each in listed(asked.with_) or ())
    taken = [own, *(take(find(other), snapshot if at else None) for other, at, snapshot in named)]
    source, *annotations = (f"{each.collection}@{each.name}" for each in taken)
    choice: dict[str, Any] = {"where": asked.where, "columns": asked.columns, "with_": annotations or None}
    choice["allow_unjudged"] = asked.allow_unjudged
    schema = joined_schema(schemas := {each.collection: each.schema for each in taken})
    selection = Selection.of(
        schema, asked.where, listed(asked.columns), short_names(schemas) if annotations else {}
    )
    contents = Contents.of(
        source,
        schema,
        [each.digest for each in taken],
        selection,
        own.rows,
        own.partitions,
        collection.info.placement_key,
        collection.info.uid,
    )
    if not contents.is_whole:
        list(read(range(0)))  # the cluster may refuse it, and then no folder is made
    destination = (
        Bucket(asked.folder, contents, *store)
        if store
        else Folder(local_path(asked.folder), contents, None, _OF_A_CLIENT + secrets.token_hex(8), has_ended)
    )
    state = Exported(name, own.name, own.digest, shown(asked.folder), own.partitions, contents.stamp.rows)
    state.annotations = annotations
    return _Export(destination, read, state, progress).run(selection.where)


class _Export:
    def __init__(self, destination: Destination, read: Read, state: Exported, progress: Progress) -> None:
        self._destination, self._state, self._progress = destination, state, progress
        self._parts = Parts(destination, read, self._tell)
        self._lock = threading.Lock()
        self._stopped = False

    def run(self, where: str | None) -> Exported:
        with self._destination.alone():
            found = self._destination.begin()
            try:
                count = self._write_all(found)
            except BaseException as error:
                error.add_note(UNFINISHED)
                raise
            if where and not count.rows:
                self._destination.withdraw()
                raise no_row_passes(where)
            self._destination.contents.check(count, self._destination.shown)
            self._destination.publish()
        self._state.expected_rows = count.rows
        return self._state

    def _write_all(self, found: set[int]) -> Count:
        contents = self._destination.contents
        partitions = range(contents.partitions)
        step = max(1, len(partitions) // max(_LEAST_REQUESTS, contents.rows_read // _ROWS_A_REQUEST))
        runs = (partitions[start : start + step] for start in partitions[::step])
        pool = Pool(_WRITERS if self._destination.is_concurrent else 1)
        try:
            return sum(pool.map(partial(self._parts.complete, found=found), runs), Count())
        finally:
            with self._lock:
                self._stopped = True
            pool.shutdown(wait=False, cancel_futures=True)

    def _tell(self, rows: int, resumed: bool) -> None:
        """A failed run does not wait for its threads, so they end here."""
        with self._lock:
            if self._stopped:
                raise Cancelled("another part of the export has failed")
            self._state.rows += rows
            self._state.resumed += rows * resumed
            if rows > 0:
                self._progress(self._state)
