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
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from itertools import islice
from pathlib import Path
from typing import Self

import msgspec
import pyarrow as pa
import xxhash

from medoid.api.collections import BeginImport, ColumnsRead, ImportInfo, Sent
from medoid.api.importing import (
    NOT_WHOLE,
    NOTHING_WRITTEN,
    PARTS_A_FEED,
    lacks_rows,
    other_files,
    part_bytes_in,
    restaged_note,
    unfinished_note,
)
from medoid.api.tables import TableVersion
from medoid.api.transfers import MAX_FILES, TransferInfo
from medoid.client.collection import Collection
from medoid.client.transport import Transport
from medoid.client.window import Window
from medoid.errors import BadRequest, Conflict, Error, NotFound, Unavailable
from medoid.pool import Pool
from medoid.readers.files import File
from medoid.readers.outdated import Outdated
from medoid.readers.recipe import name_of_rows
from medoid.readers.source import Source
from medoid.rows.checks import BadRow, ids_of_bad
from medoid.rows.schema import ID

Part = tuple[pa.Table, Sequence[BadRow]]
Feed = Callable[[], Iterable[Part]]
"""Some files' checked rows and skipped rows, cut the same way every time."""

_log = logging.getLogger(__name__)

_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_READERS = 6
_IN_FLIGHT = 4  # the most parts for each coordinator
_MOST_IN_FLIGHT = 48
PATIENCE_FACTOR = 10  # an import outlasts much more push-back than a call that someone waits for


@dataclass
class Imported:
    """An import so far."""

    collection: str
    expected_rows: int
    rows: int = 0
    """Rows that are staged. They count once the import is finished."""
    resumed: int = 0
    """Those of them that an earlier run had written."""
    replaced: int = 0
    """Those of them whose ID was there already. Known at the end."""
    gave_way: int = 0
    """Those of them that lost to changes which started after the import. Known at the end."""
    deleted: int = 0
    """The rows of its table's earlier version that this one lacks. Known at the end."""
    table: TableVersion | None = None
    bytes_sent: int = 0
    ignored_columns: list[str] = field(default_factory=list)
    skipped: list[BadRow] = field(default_factory=list)
    others_unfinished: list[str] = field(default_factory=list)
    """The imports that still hold off the collection's named snapshots."""
    superseded: list[str] = field(default_factory=list)
    """Earlier, unfinished runs on the same paths. They take room until they are abandoned."""
    known_files: int = 0
    """Those that `skip_known` has passed over."""
    transfer: str | None = None
    """If the nodes read the files."""

    @classmethod
    def by_nodes(cls, info: TransferInfo) -> Self:
        counts = "expected_rows", "rows", "resumed", "replaced", "gave_way", "deleted", "known_files"
        same = "collection", "ignored_columns", "table", *counts
        skipped = [BadRow(*msgspec.structs.astuple(row)) for row in info.skipped]
        return cls(**{name: getattr(info, name) for name in same}, skipped=skipped, transfer=info.transfer)

    def note_others(self, collection: Collection) -> None:
        for each in collection.imports():
            (self.superseded if each.superseded else self.others_unfinished).append(each.import_id)


Progress = Callable[[Imported], None]


class Import:
    def __init__(
        self,
        transport: Transport,
        collection: Collection,
        begin: BeginImport,
        columns: ColumnsRead | None,
        first: File | None = None,
    ) -> None:
        self._transport = transport
        self._collection = collection
        # Loading machines may keep different shares under one path, which must not pass for one input.
        source = f"{begin.source} (on {socket.gethostname()}) {_place_of(first)}"
        noted = (columns.ids, columns.left_out) if columns else ()
        self._info = collection.begin_import(msgspec.structs.replace(begin, source=source), *noted)
        self._landed = set(self._info.parts)
        self._senders = min(_IN_FLIGHT * len(transport.urls), _MOST_IN_FLIGHT)
        self._window = Window(self._senders)
        self._lock = threading.Lock()
        self._failures: list[BaseException] = []
        self._is_finished = self._info.replaced is not None
        self.part_bytes = part_bytes_in(self._info.fingerprint)
        """0, unless the nodes have begun it."""
        if self._info.restaged:
            _log.warning(restaged_note(self._info.import_id))

    def note_files(self, marks: dict[str, str], passed: dict[str, str]) -> None:
        """Before it is run."""
        try:
            with suppress(NotFound):  # it has ended
                self._collection.note_files(self._info.import_id, marks)
                for start in range(0, len(passed), MAX_FILES):
                    some = dict(islice(passed.items(), start, start + MAX_FILES))
                    self._collection.note_files(self._info.import_id, {}, some)
        except Conflict:  # it has been discarded, or cannot go on
            raise
        except (Error, KeyboardInterrupt) as error:
            raise self._explained(error) from None

    def run(
        self,
        feeds: Sequence[Feed],
        expected_rows: int,
        progress: Progress | None,
        source: Source | None = None,
    ) -> Imported:
        """`source` is where the feeds are from, if that is files."""
        self._state = Imported(self._collection.name, expected_rows)
        self._progress = progress or (lambda state: None)
        self._send_all(feeds)
        if not self._failures and (read := self._state.rows + len(self._state.skipped)) != expected_rows:
            self._failures.append(Error(f"only {read:,} of the {expected_rows:,} rows were read"))
        if source and self._info.outdated and not self._failures:
            self._delete_outdated(source)
        if self._failures:
            raise self._explained(self._failures[0])
        done = self._finish(source if source and source.tables else None)
        self._state.replaced, self._state.gave_way = done.replaced or 0, done.gave_way
        self._state.deleted = done.deleted
        self._state.skipped.sort(key=lambda bad: (bad.file or "", bad.row))
        self._state.note_others(self._collection)
        return self._state

    def _finish(self, table: Source | None) -> ImportInfo:
        sent = Sent(self._state.rows, distinct=table is not None and table.needs_distinct_ids)
        skipped = ids_of_bad(self._state.skipped, table.schema.id_type).to_pylist() if table else []
        try:
            done = self._collection.finish_import(self._info.import_id, sent, skipped)
            if done.rows < sent.rows:  # another importer has finished it
                raise lacks_rows(done.rows, sent.rows)
        except Conflict as refusal:
            raise _passing(refusal) from None
        return done

    @contextmanager
    def _unless_finished(self) -> Iterator[None]:
        """Another importer of the same input may have got to the end first."""
        try:
            yield
        except NotFound:
            if self._info.import_id in (each.import_id for each in self._collection.imports()):
                raise
            self._collection.finish_import(self._info.import_id)  # which refuses, if it was abandoned
            self._is_finished = True

    def _delete_outdated(self, source: Source) -> None:
        collection, import_id = self._collection, self._info.import_id
        outdated = Outdated(
            source.options.id_from_path or "", source.stems, self._info.outdated, _log.warning
        )
        patience = self._transport.patience * PATIENCE_FACTOR
        try:
            if outdated.needs_search:
                snapshot = collection.snapshot(partial=True)
                for partition in range(snapshot.partitions):
                    for table in collection.read_rows(snapshot.name, partition):
                        outdated.search(table[ID])
            with self._unless_finished():
                for name, ids in outdated.deletes(import_id, self._state.skipped):
                    collection.delete_during(import_id, ids.to_pylist(), patience, name)
        except (Error, KeyboardInterrupt) as error:
            self._failures.append(error)

    def _send_all(self, feeds: Sequence[Feed]) -> None:
        readers, senders = Pool(_READERS), Pool(self._senders)
        try:
            for index, feed in enumerate(feeds):
                readers.submit(self._read, feed, index * PARTS_A_FEED, senders)
            readers.shutdown()
            senders.shutdown()
        except KeyboardInterrupt as interrupt:
            self._failures.insert(0, interrupt)

    def _read(self, feed: Feed, first_part: int, senders: Pool) -> None:
        try:
            for part, (rows, skipped) in enumerate(() if self._failures else feed(), first_part):
                with self._lock:
                    self._state.skipped += skipped
                if (landed := self._info.request_ids.get(part)) and landed != name_of_rows(rows):
                    raise other_files()
                if part in self._landed or not len(rows) or self._is_finished:
                    self._count(len(rows), resumed=len(rows))
                    continue
                self._window.enter()
                if self._failures:
                    return self._window.leave()
                senders.submit(self._send, part, rows)
        except BaseException as error:  # the pool would swallow even an exit from `progress`
            self._failures.append(error)

    def _send(self, part: int, rows: pa.Table) -> None:
        try:
            query = {"import_id": self._info.import_id, "part": part, "request_id": name_of_rows(rows)}
            began = time.monotonic()
            with self._unless_finished():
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

    def _is_empty(self) -> bool:
        """Whether no importer has staged a row. Its turn would then only keep later deletes' keys."""
        try:
            return not any(
                each.rows for each in self._collection.imports() if each.import_id == self._info.import_id
            )
        except Error:
            return False

    def _explained(self, failure: BaseException) -> BaseException:
        failure = _passing(failure)
        if isinstance(failure, BadRequest) and not self._is_finished and self._is_empty():
            self._collection.abandon_import(self._info.import_id)
            failure.add_note(NOTHING_WRITTEN)
        else:
            failure.add_note(unfinished_note(self._info.import_id))
        return failure


def _passing(failure: BaseException) -> BaseException:
    """After a restore or a loss, the same command succeeds."""
    return Unavailable(failure) if isinstance(failure, Conflict) and NOT_WHOLE in str(failure) else failure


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
