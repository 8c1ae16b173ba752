"""Writes a snapshot into a folder, a Parquet file for each partition, and checks them against its digest.

The files wait in a subfolder that readers pass over until all are there, so part of an export is never taken
for the whole. Run again, an export keeps the files that it had finished.
"""

import fcntl
import os
import re
import secrets
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from medoid.api.collections import SnapshotInfo
from medoid.api.export import ExportWriter, Stamp, TooFine, stamp_in
from medoid.client.writers import plain_errors
from medoid.errors import BadRequest, Cancelled, Conflict
from medoid.pool import Pool
from medoid.readers.files import PathLike, reading
from medoid.readers.reader import in_batches
from medoid.rows.digest import MODULUS, checksums, rows_digest, total
from medoid.rows.placement import hash_ids
from medoid.rows.schema import HASH, ID, VECTOR
from medoid.storage.disk import sync_path

_UNFINISHED = "_unfinished"
_PART = re.compile(r"part-[0-9]+-of-[0-9]+\.parquet((\.[0-9a-f]+)?\.tmp)?")
_WRITERS = 8
_GROUP_ROWS = 1 << 15
_GROUP_VALUES = 1 << 23


@dataclass
class Exported:
    """An export so far."""

    collection: str
    snapshot: str
    digest: str
    folder: str
    files: int
    expected_rows: int
    rows: int = 0
    resumed: int = 0
    """Those of the rows that an earlier run had written."""


class Export:
    def __init__(
        self,
        snapshot: SnapshotInfo,
        placement_key: int,
        read: Callable[[int], Iterator[pa.Table]],
        folder: PathLike,
    ) -> None:
        if "://" in os.fspath(folder) or not os.fspath(folder):
            raise BadRequest(f"an export goes to a folder on this machine, not to {os.fspath(folder)!r}")
        self._schema = snapshot.schema
        self._stamp = Stamp.of(
            snapshot.schema, snapshot.digest, snapshot.rows, snapshot.partitions, placement_key
        )
        self._read = read
        self._folder = Path(folder).expanduser()
        self._drafts = self._folder / _UNFINISHED
        self._names = [f"part-{n:05}-of-{snapshot.partitions:05}.parquet" for n in range(snapshot.partitions)]
        self._state = Exported(
            snapshot.collection,
            snapshot.name,
            snapshot.digest,
            str(folder),
            snapshot.partitions,
            snapshot.rows,
        )
        self._checksum = 0
        self._lock = threading.Lock()
        self._stopped = False

    def run(self, progress: Callable[[Exported], None] | None) -> Exported:
        self._progress = progress or (lambda state: None)
        with plain_errors(self._folder), self._alone():
            self._prepare()
            try:
                self._write_all()
            except BaseException as error:
                error.add_note("the export is unfinished: run it again to complete it")
                raise
            stamp = self._stamp
            found = rows_digest(self._schema, stamp.partitions, self._state.rows, self._checksum % MODULUS)
            if found != stamp.digest:
                raise Conflict(
                    f"the rows in {self._folder} do not have the snapshot's digest; use a new folder"
                )
            for name in self._names:
                if (self._drafts / name).exists() or not (self._folder / name).exists():
                    (self._drafts / name).replace(self._folder / name)
            self._drafts.rmdir()
            for folder in (self._folder, self._folder.resolve().parent):
                sync_path(folder)
        return self._state

    @contextmanager
    def _alone(self) -> Iterator[None]:
        self._folder.mkdir(parents=True, exist_ok=True)
        with ExitStack() as stack:
            stack.callback(os.close, folder := os.open(self._folder, os.O_RDONLY))
            try:
                fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise Conflict(
                    f"another export is writing to {self._folder}; let it end, or stop it"
                ) from None
            except OSError:
                pass  # some shared disks have no locks, and there the drafts' names keep the runs apart
            else:
                stack.callback(fcntl.flock, folder, fcntl.LOCK_UN)  # a forked child may have it open too
            yield

    def _prepare(self) -> None:
        """An import reads the whole folder, so it may hold nothing else. Only our own drafts are deleted."""
        for path in [*self._folder.iterdir(), *self._drafts.glob("*")]:
            is_draft = path.parent == self._drafts
            if path == self._drafts or (path.name in self._names and self._is_ours(path)):
                continue
            if is_draft and _PART.fullmatch(path.name):
                continue
            if is_draft or not (path.name.startswith(".") or path.name == "lost+found"):
                raise Conflict(f"{path} is no part of this export; name an empty folder")
        for path in self._drafts.glob("*"):
            if not (path.name in self._names and self._is_ours(path)):
                path.unlink()
        self._drafts.mkdir(exist_ok=True)

    def _is_ours(self, path: Path) -> bool:
        try:
            with reading(str(path)):
                return stamp_in(pq.read_schema(path)) == self._stamp
        except BadRequest:
            return False

    def _write_all(self) -> None:
        pool = Pool(_WRITERS)
        try:
            list(pool.map(self._write, range(len(self._names))))
        finally:
            with self._lock:
                self._stopped = True
            pool.shutdown(wait=False, cancel_futures=True)

    def _write(self, partition: int) -> None:
        name = self._names[partition]
        for path in (self._drafts / name, self._folder / name):
            if path.exists():
                return self._count_again(path)
        # The lock may not reach a run on another machine, whose half-written file must not pass for this one.
        writing = self._drafts / f"{name}.{secrets.token_hex(8)}.tmp"
        size, counted = min(_GROUP_ROWS, _GROUP_VALUES // max(self._schema.dim, 1)), 0
        for narrows in (True, False):
            with self._unless_stopped():
                file = pa.OSFile(str(writing), "wb")
            with suppress(TooFine), file, ExitStack() as stack:
                writer = ExportWriter(file, self._schema, self._stamp, narrows)
                stack.callback(writer.finish)  # or Arrow would try, after the file is closed
                for number, rows in enumerate(in_batches(self._read(partition), size)):
                    writer.write(rows)
                    if number == counted:
                        self._count(rows)
                        counted += 1
                break
        sync_path(writing)  # the collection may be dropped as soon as the export has ended
        with self._unless_stopped():
            writing.replace(self._drafts / name)

    @contextmanager
    def _unless_stopped(self) -> Iterator[None]:
        """A failed run does not wait for its threads, and the next run may have the folder by now."""
        with self._lock:
            if self._stopped:
                raise Cancelled("another part of the export has failed")
            yield

    def _count_again(self, path: Path) -> None:
        names = {self._stamp.id_column: ID} | (
            {self._stamp.vector_column: VECTOR} if self._schema.dim else {}
        )
        with reading(str(path)), pq.ParquetFile(path, pre_buffer=False) as file:
            for group in range(file.num_row_groups):
                rows = file.read_row_group(group).rename_columns(names)
                stored = [each.cast(pa.float64()) if each.type == pa.float32() else each for each in rows]
                self._count(pa.table(stored, rows.column_names), resumed=True)

    def _count(self, rows: pa.Table, resumed: bool = False) -> None:
        hashes = pa.array(hash_ids(rows[ID], self._stamp.placement_key))
        checksum = total(checksums(rows.append_column(HASH, hashes)))
        with self._unless_stopped():
            self._checksum += checksum
            self._state.rows += len(rows)
            self._state.resumed += len(rows) * resumed
            self._progress(self._state)
