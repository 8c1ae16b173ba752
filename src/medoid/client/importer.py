"""Sends a large input as the numbered parts of one import, over all coordinators at once.

The cluster remembers which parts have landed, so the same input, sent again, carries on where it stopped.
Each part is named by a digest of its rows, so that other rows are never taken for those that have landed.
"""

import logging
import os
import socket
import threading
import time
import uuid
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import chain, islice
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from medoid.api.collections import BeginImport, ImportInfo
from medoid.client.collection import Collection
from medoid.client.transport import Transport
from medoid.client.window import Window
from medoid.errors import HIDDEN, BadRequest, Conflict, Error, Unavailable
from medoid.pool import Pool
from medoid.readers.files import File
from medoid.rows.checks import BadRow

Part = tuple[pa.Table, Sequence[BadRow]]
Feed = Callable[[], Iterable[Part]]
"""One file's checked rows and skipped rows, cut the same way every time."""
Outdated = Callable[[Mapping[str, int | None], Sequence[BadRow]], Iterable[pa.Array]]
"""The IDs to delete, given `ImportInfo.outdated` and the skipped rows."""

_log = logging.getLogger(__name__)

_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_READERS = 6
_IN_FLIGHT = 4  # the most parts for each coordinator
_MOST_IN_FLIGHT = 48
_DELETED_AT_ONCE = 2_000  # so that a request stays small even if the IDs are long
_PARTS_PER_FEED = 1 << 20
_LEAP = 10**7  # seconds by which only a restore puts the cluster's clock forward
PATIENCE_FACTOR = 10  # an import outlasts much more push-back than a call that someone waits for


@dataclass
class Imported:
    """An import so far."""

    collection: str
    expected_rows: int
    rows: int = 0
    """Rows that are durable."""
    resumed: int = 0
    """Those of them that an earlier run had written."""
    replaced: int = 0
    """Those of them whose ID was there already. Known at the end."""
    bytes_sent: int = 0
    ignored_columns: list[str] = field(default_factory=list)
    skipped: list[BadRow] = field(default_factory=list)
    others_unfinished: list[str] = field(default_factory=list)
    """The imports that still hold off the collection's snapshots."""


Progress = Callable[[Imported], None]


class Import:
    def __init__(
        self,
        transport: Transport,
        collection: Collection,
        begin: BeginImport,
        id_columns: list[str] | None,
        first: File | None = None,
    ) -> None:
        self._transport = transport
        self._collection = collection
        # Loading machines may keep different shares under one path, and must not close each other's imports.
        source = f"{begin.source} (on {socket.gethostname()}) {_place_of(first)}"
        self._info = collection.begin_import(msgspec.structs.replace(begin, source=source), id_columns)
        self._landed = set(self._info.parts)
        self._senders = min(_IN_FLIGHT * len(transport.urls), _MOST_IN_FLIGHT)
        self._window = Window(self._senders)
        self._lock = threading.Lock()
        self._failures: list[BaseException] = []
        self._wrote = bool(self._landed)
        self._deleting_since: int | None = None

    def run(
        self,
        feeds: Sequence[Feed],
        expected_rows: int,
        progress: Progress | None,
        outdated: Outdated | None = None,
    ) -> Imported:
        self._state = Imported(self._collection.name, expected_rows)
        self._progress = progress or (lambda state: None)
        self._send_all(feeds)
        if not self._failures and (read := self._state.rows + len(self._state.skipped)) != expected_rows:
            self._failures.append(Error(f"only {read:,} of the {expected_rows:,} rows were read"))
        if outdated and self._info.outdated and not self._failures:
            self._delete(outdated(self._info.outdated, self._state.skipped))
        if self._failures:
            raise self._explained(self._failures[0])
        done = self._collection.finish_import(self._info.import_id)
        if done.rows < self._state.rows:
            raise Unavailable(
                f"the cluster counts only {done.rows:,} of the {self._state.rows:,} rows that were sent, as "
                "after a restore of its catalog: run the import again"
            )
        self._check_deletes_stand()
        self._state.replaced = done.replaced or 0
        self._state.skipped.sort(key=lambda bad: (bad.file or "", bad.row))
        for other in self._collection.imports():
            if self._supersedes(other):
                self._collection.abandon_import(other.import_id)
                if other.rows:
                    _log.warning(
                        f"import {other.import_id}, an earlier run on these paths, is closed. Any of its "
                        f"{other.rows:,} rows that are no longer in the files stay in the collection"
                    )
            else:
                self._state.others_unfinished.append(other.import_id)
        return self._state

    def _delete(self, outdated: Iterable[pa.Array]) -> None:
        ids, self._wrote = chain.from_iterable(each.to_pylist() for each in outdated), True
        patience = self._transport.patience * PATIENCE_FACTOR
        try:
            self._deleting_since = self._collection.refresh().ticket
            while some := list(islice(ids, _DELETED_AT_ONCE)):
                self._collection.delete_during(self._info.import_id, some, patience)
            self._check_deletes_stand()
        except (Error, KeyboardInterrupt) as error:
            self._failures.append(error)

    def _check_deletes_stand(self) -> None:
        """Unlike parts, they are not counted, so any restore since the first may have undone some."""
        since = self._deleting_since
        if since is not None and self._collection.refresh().ticket - since > _LEAP:
            raise Unavailable(
                "the catalog was restored meanwhile, so rows of the replaced files may be back: run the "
                "import again with --replace"
            )

    def _supersedes(self, other: ImportInfo) -> bool:
        """Whether `other` is a run on the same input before that was mended, and its rows are rewritten.

        If a bad file was removed instead, part of it is still there, and the user must decide.
        """
        same = self._info.source  # of which release 0.2.0 left out the last word
        earlier = other.source in (same, same.rpartition(" ")[0]) and _number(other) < _number(self._info)
        # URLs that differ only in their hidden users or queries may be different inputs.
        return earlier and HIDDEN not in other.source and other.rows <= self._state.replaced

    def _send_all(self, feeds: Sequence[Feed]) -> None:
        readers, senders = Pool(_READERS), Pool(self._senders)
        try:
            for index, feed in enumerate(feeds):
                readers.submit(self._read, feed, index * _PARTS_PER_FEED, senders)
            readers.shutdown()
            senders.shutdown()
        except KeyboardInterrupt as interrupt:
            self._failures.insert(0, interrupt)

    def _read(self, feed: Feed, first_part: int, senders: Pool) -> None:
        try:
            for part, (rows, skipped) in enumerate(() if self._failures else feed(), first_part):
                with self._lock:
                    self._state.skipped += skipped
                if (landed := self._info.request_ids.get(part)) and landed != _name_of(rows):
                    raise Conflict(
                        "an unfinished import has written other rows from files of the same names, sizes and "
                        "times. If it is another machine's, `touch` these files; if they have changed, "
                        "abandon it"
                    )
                if part in self._landed or not len(rows):
                    self._count(len(rows), resumed=len(rows))
                    continue
                self._window.enter()
                if self._failures:
                    return self._window.leave()
                self._wrote = True
                senders.submit(self._send, part, rows)
        except BaseException as error:  # the pool would swallow even an exit from `progress`
            self._failures.append(error)

    def _send(self, part: int, rows: pa.Table) -> None:
        try:
            query = {"import_id": self._info.import_id, "part": part, "request_id": _name_of(rows)}
            began = time.monotonic()
            self._collection.send_rows(rows, query, self._transport.patience * PATIENCE_FACTOR)
            self._window.answered(rows.nbytes, time.monotonic() - began)
            self._count(len(rows), sent=rows.nbytes)
        except BaseException as error:
            self._failures.append(error)
        finally:
            self._window.leave()

    def _count(self, rows: int, resumed: int = 0, sent: int = 0) -> None:
        with self._lock:
            self._state.rows += rows
            self._state.resumed += resumed
            self._state.bytes_sent += sent
            self._progress(self._state)

    def _is_shared(self) -> bool:
        """Whether another importer of the same input has written to this import, or may have."""
        try:
            return any(
                each.rows for each in self._collection.imports() if each.import_id == self._info.import_id
            )
        except Unavailable:
            return True

    def _explained(self, failure: BaseException) -> BaseException:
        if isinstance(failure, BadRequest) and not self._wrote and not self._is_shared():
            self._collection.abandon_import(self._info.import_id)
            failure.add_note("nothing was written")
        else:
            failure.add_note(
                f"import {self._info.import_id} is unfinished: run it again to complete it, or abandon it"
            )
        return failure


def _number(info: ImportInfo) -> int:
    """Imports are numbered as they begin. Their times are by the clocks of different coordinators."""
    return int(info.import_id.rpartition("-")[2])


def _place_of(file: File | None) -> str:
    """Host names repeat. Clones of a machine differ in their boots, and its containers in their folders."""
    boot = _BOOT_ID.read_text() if _BOOT_ID.exists() else uuid.getnode()
    place: object = None
    if file and file.is_local:
        folder = os.stat(file.folder)
        place = folder.st_dev, folder.st_ino
    elif file and file.on_disk:  # an archive, whose URL may have a relative path
        place = os.path.abspath(file.on_disk)
    return xxhash.xxh32_hexdigest(repr((boot, place)).encode())


def _name_of(rows: pa.Table) -> str:
    """Unlike the bytes that are sent, it does not depend on how a library has laid the rows out."""
    digest = xxhash.xxh3_64()
    for column in rows.columns:
        is_text = column.type == pa.large_string()
        digest.update((pc.binary_length(column).fill_null(-1) if is_text else column.is_valid()).to_numpy())
        for chunk in filter(len, column.drop_null().chunks):
            if is_text:
                offsets = np.frombuffer(chunk.buffers()[1], np.int64)[chunk.offset :]
                digest.update(chunk.buffers()[2][offsets[0] : offsets[len(chunk)]])
            else:
                values = chunk.flatten() if pa.types.is_nested(chunk.type) else chunk
                digest.update(values.to_numpy(zero_copy_only=False).view(np.uint8))
    return digest.hexdigest()
