"""A node's folder of immutable files. Every method may block, and may be called from any thread.

A copy is stored as `<name>.<stamp>`. The stamp is the cluster's clock when the copy was ordered, and a delete
only takes copies stamped before the time it names. So a delayed delete misses a copy that was written again.
"""

import contextlib
import os
import re
import secrets
import shutil
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np

from medoid.errors import BadRequest, Unavailable, is_shortage
from medoid.storage.container import Container, Damaged
from medoid.storage.drafts import UNFINISHED, Draft
from medoid.storage.mapped import Mapped, read_exactly
from medoid.storage.pages import READ_WHOLE
from medoid.storage.reads import read_into
from medoid.storage.sorted_rows import MappedRows, SortedRows

DISK_FULL, WRITE_REFUSED = "its disk is full", "its disk refused a write"
"""How its errors say so. Only their text reaches a coordinator."""
_NAME = re.compile(r"[a-z0-9-]{1,64}")
_COPY = re.compile(rf"({_NAME.pattern})\.([0-9]+)")
_PROBE_SIZE = 1 << 20
_MOST_RESERVED = 1 << 30
_TO_SEAL = 3  # times a batch: its segments have more keys and drafts, and their homes may share this disk
_HUNG_AFTER = 3.0  # seconds for one open, rename or delete


class _Copy(msgspec.Struct, gc=False):
    stamp: int
    size: int
    modified: int
    damaged: bool = False
    expected: str | None = None
    """The digest that it was asked for when it was found damaged."""
    stuck: bool = False


class Disk:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._lock = threading.Lock()  # keeps the folder and `_copies` in step
        self._copies: dict[str, _Copy] = {}
        self._watchers: dict[str, set[Callable[[str], None]]] = {}
        self._refused: int | None = None
        """The size of the largest write that has failed since a probe last passed."""
        self._discarded: set[Path] = set()
        """Unfinished files that could not be deleted. They may hold rows."""
        _make_folder(folder)
        self._home = os.fstat(os.open(folder.parent, os.O_RDONLY))  # left open, so its number stays its own
        for leftover in folder.glob("*" + UNFINISHED):
            self._discard(leftover)
        self.rescan()

    def is_in_place(self) -> bool:
        """False once the folder around this one has been moved, deleted, unmounted or mounted over."""
        try:
            return os.path.samestat(self._folder.parent.stat(), self._home)
        except (FileNotFoundError, NotADirectoryError):
            return False

    def has(self, name: str) -> bool:
        copy = self._copies.get(name)
        return copy is not None and not copy.damaged

    def sizes(self) -> dict[str, int]:
        """The size of every copy that is not known to be damaged."""
        return {name: copy.size for name, copy in self._copies.copy().items() if not copy.damaged}

    def latest_stamp(self) -> int:
        return max((copy.stamp for copy in self._copies.copy().values()), default=0)

    def damaged(self) -> list[str]:
        return [name for name, copy in self._copies.copy().items() if copy.damaged]

    def stuck(self) -> list[str]:
        """The copies and unfinished files that could not be deleted. It tries the second again."""
        for path in self._discarded.copy():
            self._discard(path)
        copies = [name for name, copy in self._copies.copy().items() if copy.stuck]
        return copies + [path.name for path in self._discarded.copy()]

    def _discard(self, path: Path) -> None:
        try:
            path.lstat()  # a read-only disk refuses to delete even what is not there
            path.unlink()
        except (FileNotFoundError, NotADirectoryError):
            pass
        except OSError:
            self._discarded.add(path)
            return
        self._discarded.discard(path)

    def is_full(self) -> bool:
        """Whether writes fail or only the reserve is left."""
        if self._discarded and self._refused is not None:  # each probe would leave one more
            return True
        # Nobody sends files to a full node, so it must find out for itself.
        if (size := self._refused) is not None and self._spare() >= 0:
            with contextlib.suppress(OSError), self._unfinished() as (_, file):
                file.truncate(size)  # meets a limit on the size of files, and takes no room
                file.write(bytes(_PROBE_SIZE))
                file.flush()
                os.fsync(file.fileno())
                self._refused = None
        return self._refused is not None or self._spare() < 0

    def space(self) -> tuple[int, int]:
        """The disk's device, and the bytes that are free on it beside the reserve."""
        return self._folder.stat().st_dev, max(0, self._spare())

    def owed(self) -> int:
        """The bytes that are used of the reserve."""
        return max(0, -self._spare())

    def reserve(self) -> int:
        return _reserve_of(shutil.disk_usage(self._folder).total)

    def write(
        self, name: str, stamp: int, data: memoryview, use_reserve: bool = True, only_deletes: bool = False
    ) -> None:
        """Return once the copy is durable. The reserve is kept for the writes that free space later."""
        with self._writing(len(data)):
            self.check_room(len(data), use_reserve, only_deletes)
            with self._unfinished() as (unfinished, file):
                file.write(data)
                file.flush()
                self._store(name, stamp, unfinished, file.fileno())

    def draft(self, size: int = 0, use_reserve: bool = True, only_deletes: bool = False) -> Draft:
        """For a file of that size, if it is known."""
        with self._writing(size):
            self.check_room(size, use_reserve, only_deletes)
            return Draft(self._folder, self._writing, self._discard)

    def adopt(self, name: str, stamp: int, draft: Draft) -> None:
        """As `write`."""
        with self._writing(len(draft)):
            try:
                self._store(name, stamp, draft.path, draft.descriptor)
            except FileNotFoundError:
                if not draft.is_deleted:
                    raise
                raise Unavailable("the write was given up") from None

    def check_room(self, size: int, use_reserve: bool = True, only_deletes: bool = False) -> None:
        """A file that cannot fit is not begun, since it would take the room of others meanwhile."""
        self._check_folder()
        free = shutil.disk_usage(self._folder).free
        if size > free or not (use_reserve or self._takes_batch(size, free, only_deletes)):
            raise Unavailable(DISK_FULL)

    def _takes_batch(self, size: int, free: int, only_deletes: bool) -> bool:
        """Only if every batch here could still be sealed, one at a time."""
        if free - self.reserve() // (2 if only_deletes else 1) < size:
            return False
        sealable = (free - size) // _TO_SEAL
        if sealable >= max(size, _MOST_RESERVED):
            return True
        return sealable >= max([size, *(own for name, own in self.sizes().items() if "-batch-" in name)])

    def _store(self, name: str, stamp: int, unfinished: Path, descriptor: int) -> None:
        if not _NAME.fullmatch(name):
            raise BadRequest(f"{name!r} cannot name a file")
        os.fsync(descriptor)
        status = os.fstat(descriptor)
        copy = _Copy(stamp, status.st_size, status.st_mtime_ns)
        with self._lock:
            if old := self._copies.get(name):
                copy.stamp = self._restamp(name, old, stamp)
            unfinished.rename(self._path(name, copy))
            self._copies[name] = copy
        try:
            sync_path(self._folder)
        except OSError:
            if not old:  # a copy that may not be durable must not be counted as one
                with contextlib.suppress(Unavailable):
                    self.delete([name], stamp + 1)
            raise
        self._check_folder()

    @contextlib.contextmanager
    def _writing(self, size: int) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if not is_shortage(error):
                self._refused = max(self._refused or 0, size)
            raise Unavailable(f"{WRITE_REFUSED}: {error.strerror}") from None

    @contextlib.contextmanager
    def _unfinished(self) -> Iterator[tuple[Path, BinaryIO]]:
        """A new file, which is deleted after the block unless it has been renamed."""
        path = self._folder / (secrets.token_hex(8) + UNFINISHED)
        try:
            with path.open("xb") as file:
                yield path, file
        finally:
            self._discard(path)

    def keep(self, name: str, stamp: int, digest: str) -> bool:
        """If a sound copy is here, make it as safe from deletes as one written at `stamp`."""
        try:
            self.verify(name, digest)
            with self._lock:
                self._copies[name].damaged = False
                self._restamp(name, self._copies[name], stamp)
                self._copies[name].stuck = False  # it is wanted after all
            sync_path(self._folder)
        except (Unavailable, KeyError, OSError):
            return False
        return True

    def delete(self, names: Iterable[str], stamped_before: int) -> None:
        refusal = None
        for name in names:
            with self._lock:
                copy = self._copies.get(name)
                if copy and copy.stamp < stamped_before:
                    try:
                        self._path(name, copy).unlink(missing_ok=True)
                        self._forget(name)
                    except OSError as error:
                        copy.stuck, refusal = True, error
        if refusal:
            raise Unavailable(f"its disk refused a delete: {refusal.strerror}")

    def when_gone(self, name: str, tell: Callable[[str], None]) -> None:
        """Call that with the name once the copy is not here. A delete waits for it."""
        with self._lock:
            if name in self._copies:
                self._watchers.setdefault(name, set()).add(tell)
            else:
                tell(name)

    def _forget(self, name: str) -> None:
        del self._copies[name]
        for tell in self._watchers.pop(name, ()):
            tell(name)

    def peek(self, name: str, start: int, rows: np.ndarray, into: np.ndarray) -> bool:
        """As `Mapped.take`, if the file has those bytes."""
        with contextlib.suppress(Unavailable), self._open(name, None) as (descriptor, size):
            if start + (int(rows[-1]) + 1) * into.strides[0] <= size:
                read_exactly(descriptor)
                Mapped(descriptor, size, True).take(start, rows, into)
                return True
        return False

    def read(self, name: str, digest: str | None, sections: Sequence[int] | None = None) -> list[memoryview]:
        """Verified sections, in memory of their own."""
        with self._open(name, digest) as (descriptor, size):
            return _reader(descriptor, size, digest).sections(sections)

    def identify(self, name: str) -> tuple[int, str]:
        """A file's size and digest, on the word of its header."""
        with self._open(name, None) as (descriptor, size):
            return size, _reader(descriptor, size, None).digest

    def verify(self, name: str, digest: str | None = None) -> None:
        """Check every byte, in little memory."""
        with self._open(name, digest) as (descriptor, size):
            _reader(descriptor, size, digest).verify()

    def recheck(self, name: str) -> int:
        """Take a damaged copy for sound again if it is, since errors may pass. Returns its size."""
        if (copy := self._copies.get(name)) is None:
            return 0
        with contextlib.suppress(Unavailable):
            self.verify(name, copy.expected)
            copy.damaged = False
        return copy.size

    def rows(self, name: str, digest: str, is_batch: bool = False) -> SortedRows:
        """Of a segment, or of a bulk batch. They stay readable once the file has been deleted."""
        with self._open(name, digest) as (descriptor, size):
            if size <= READ_WHOLE:
                return SortedRows.of(_reader(descriptor, size, digest).sections(), size, is_batch)
            read_exactly(descriptor)
            container = _reader(own := os.dup(descriptor), size, digest, closes=True)
            mapped, watched = Mapped(own, size, True), partial(_watched, name, self._copies.get(name), digest)
        return MappedRows(container, mapped, watched, is_batch)

    def read_part(self, name: str, digest: str, offset: int, size: int) -> bytes:
        """Its reader must verify the whole. The first part does so here too, so that damage gets known."""
        if not offset:
            self.verify(name, digest)
        with self._open(name, digest) as (descriptor, _):
            return os.pread(descriptor, size, offset)

    def rescan(self) -> None:
        """Notice files that were removed, added or changed behind this process's back."""
        if not self._lock.acquire(timeout=_HUNG_AFTER):
            raise Unavailable("its disk hangs")
        self._lock.release()
        touched = []
        self._check_folder()
        # Listing a large folder takes long, so writes go on meanwhile. Only what differs is looked at again.
        known = {
            f"{name}.{copy.stamp}": (copy.size, copy.modified) for name, copy in self._copies.copy().items()
        }
        differing = []
        for entry in list(os.scandir(self._folder)):
            try:
                status = entry.stat()
                if known.pop(entry.name, None) == (status.st_size, status.st_mtime_ns):
                    continue
            except OSError:
                pass
            differing.append(entry.name)
        for match in filter(None, map(_COPY.fullmatch, [*known, *differing])):
            with self._lock:
                if self._look_at(match[1], int(match[2])):
                    touched.append(match[1])
        for name in touched:
            with contextlib.suppress(Unavailable):
                self.verify(name)

    def _look_at(self, name: str, stamp: int) -> bool:
        """Bring `_copies` in step with one file. True if it was known, and has changed."""
        known = self._copies.get(name)
        is_that = known is not None and known.stamp == stamp
        try:
            status = (self._folder / f"{name}.{stamp}").stat()
        except FileNotFoundError:
            if is_that:
                self._forget(name)
            return False
        except OSError:  # one unreadable inode must not hide the rest
            self._copies.setdefault(name, _Copy(stamp, 0, 0, damaged=True))
            return is_that
        copy = _Copy(stamp, status.st_size, status.st_mtime_ns, expected=known.expected if known else None)
        if known and (
            known.stamp > stamp or (is_that and (known.size, known.modified) == (copy.size, copy.modified))
        ):
            return False
        self._copies[name] = copy
        return is_that

    @contextlib.contextmanager
    def _open(self, name: str, digest: str | None) -> Iterator[tuple[int, int]]:
        with self._lock:
            if (copy := self._copies.get(name)) is None:
                raise Unavailable(f"file {name} is not here")
            with _watched(name, copy, digest):
                descriptor = os.open(self._path(name, copy), os.O_RDONLY)
        with _watched(name, copy, digest):
            try:
                yield descriptor, os.fstat(descriptor).st_size
            finally:
                os.close(descriptor)

    def _restamp(self, name: str, copy: _Copy, stamp: int) -> int:
        if stamp > copy.stamp:
            with contextlib.suppress(FileNotFoundError):
                self._path(name, copy).rename(self._folder / f"{name}.{stamp}")
            copy.stamp = stamp
        return copy.stamp

    def _path(self, name: str, copy: _Copy) -> Path:
        return self._folder / f"{name}.{copy.stamp}"

    def _spare(self) -> int:
        return spare_room(self._folder)

    def _check_folder(self) -> None:
        """Files in a new folder at the old path would not be on this disk when it is next used."""
        if not self.is_in_place():
            raise Unavailable(f"{self._folder.parent} has been moved, deleted or unmounted")
        if not self._folder.is_dir():
            self._folder.mkdir(exist_ok=True)
            sync_path(self._folder.parent)


@contextlib.contextmanager
def _watched(name: str, copy: _Copy | None, digest: str | None) -> Iterator[None]:
    """A failure to read the copy marks it as damaged."""
    try:
        yield
    except (Damaged, OSError) as error:
        if isinstance(error, OSError) and is_shortage(error):
            raise Unavailable(f"file {name} cannot be read now: {error.strerror}") from None
        if copy:
            copy.damaged, copy.expected = True, digest or copy.expected
        raise Damaged(f"file {name} is damaged: {error}") from None


def spare_room(folder: Path) -> int:
    """The free bytes of its disk, less the reserve."""
    usage = shutil.disk_usage(folder)
    return usage.free - _reserve_of(usage.total)


def _reserve_of(total: int) -> int:
    return min(total // 20, _MOST_RESERVED)


def is_for_room(error: Exception) -> bool:
    """Whether a write failed, here or on another machine, because a disk did not take it."""
    return DISK_FULL in str(error) or WRITE_REFUSED in str(error)


def _make_folder(folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    with contextlib.suppress(OSError):  # a disk that cannot sync can still be read
        for each in folder.parents:  # whoever made them may not have
            sync_path(each)


def _reader(descriptor: int, size: int, digest: str | None, closes: bool = False) -> Container:
    def read(offset: int, count: int) -> memoryview:
        data = np.empty(count, np.uint8).data
        filled = 0
        while filled < count:
            if not (more := read_into(descriptor, data[filled:], offset + filled)):
                raise Damaged("it is cut short")
            filled += more
        return data

    if closes:
        weakref.finalize(read, os.close, descriptor)
    return Container(read, size, digest)


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
