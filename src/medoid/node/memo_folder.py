"""A node's memos on its disk: a folder for each collection. Any thread may call these.

A collection's memos take at most a part of what its segments take here, so they go when those do.
"""

import contextlib
import os
import re
import shutil
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from medoid.catalog.segment_names import is_anothers_segment, is_segment
from medoid.errors import BadRequest, Error, Unavailable
from medoid.jobs.memos import Memo, Tops
from medoid.protocol.memos import Keep
from medoid.storage.container import Container
from medoid.storage.disk import Disk, spare_room, sync_path

_FOLDER = "memos"
_PART, _LEAST_ROOM = 4, 16 << 20  # a quarter of the segments' bytes, or so many
_ENOUGH_LEFT = 4 << 30
_DAY = 86_400
_LIFE = 40 * _DAY
_HEAD_START = 14 * _DAY  # of a wanted memo over the others, when one must make way
_BARRED_FOR = _DAY  # no task lasts so long, and a restore may bring the same epochs again
_UID = re.compile(r"[0-9a-z]{1,64}")
_NAME = re.compile(r"([0-9a-f]{1,9})\.([0-9a-f]{1,9})\.([0-9a-z-]{1,200})\.(wanted|spare)")
_BAR = re.compile(r"([0-9a-z]+)\.([0-9]+)")
"""An empty file beside the folders: a collection, and the last epoch from which it takes no memo."""


class _File(NamedTuple):
    path: Path
    memo: Memo
    size: int

    @property
    def worth(self) -> float:
        return self.memo.written + _HEAD_START * (self.path.suffix == ".wanted")


class MemoFolder:
    def __init__(self, data_dir: Path, disk: Disk) -> None:
        self._folder = data_dir / _FOLDER
        self._disk = disk
        self._lock = threading.Lock()
        self._sizes: dict[str, int] = {}
        self.may_have_some = True

    @property
    def size(self) -> int:
        return sum(self._sizes.copy().values())

    def find(self, uid: str, tops: Tops) -> list[Memo]:
        return [each.memo for each in self._files(uid) if each.memo.overlap(tops)]

    def read(self, uid: str, memo: Memo) -> memoryview:
        """Its file, or no bytes. A damaged one is deleted."""
        for path in self._paths(uid, memo):
            with contextlib.suppress(OSError):
                if sections_of(data := memoryview(path.read_bytes())):
                    return data
                path.unlink()
        return memoryview(b"")

    def keep(self, keep: Keep, data: memoryview) -> bool:
        """False if it is not kept. It is not synced: after a crash its digests tell."""
        uid, (wanted, spare) = keep.collection, self._paths(keep.collection, keep.memo)
        with self._lock, contextlib.suppress(OSError):
            if any(own == uid and keep.epoch <= through for _, own, through in self._bars()):
                return False
            new = _File(
                wanted if keep.is_wanted or wanted.exists() else spare,
                Memo((0, 0), "", time.time()),
                len(data),
            )
            if not self._make_room(uid, new):
                return False
            self.may_have_some = True
            self._folder.mkdir(exist_ok=True)
            new.path.parent.mkdir(exist_ok=True)
            (unfinished := new.path.with_name("unfinished")).write_bytes(data)
            spare.unlink(missing_ok=True)
            unfinished.rename(new.path)
            return True
        return False

    def drop(self, uid: str, memo: Memo) -> None:
        with self._lock, contextlib.suppress(OSError):
            for path in self._paths(uid, memo):
                path.unlink(missing_ok=True)
            self._sizes[uid] = sum(each.size for each in self._files(uid))

    def forget(self, through: dict[str, int]) -> None:
        """Returns only once they are gone for good."""
        with self._lock:
            try:
                for uid, epoch in through.items():
                    self._forget(uid, epoch)
            except OSError as error:
                raise Unavailable(f"its disk refused to delete memos: {error.strerror}") from None

    def _forget(self, uid: str, epoch: int) -> None:
        self.may_have_some = True
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self._of(uid))
            sync_path(self._folder)
        self._sizes.pop(uid, None)
        with contextlib.suppress(OSError):  # a disk that takes no empty file takes no memo
            self._folder.mkdir(exist_ok=True)
            (self._folder / f"{uid}.{epoch}").touch()
            for path, own, through in self._bars():
                if own == uid and through < epoch:
                    path.unlink()

    def tidy(self) -> None:
        with self._lock, contextlib.suppress(OSError):
            for path, _, _ in self._bars():
                if path.stat().st_mtime < time.time() - _BARRED_FOR:
                    path.unlink()
            self.may_have_some = bool(names := _names(self._folder))
            self._sizes = {uid: size for uid, size in self._sizes.items() if uid in names}
            for uid in filter(_UID.fullmatch, names):
                self._make_room(uid, None)
                if not self._sizes[uid]:
                    shutil.rmtree(self._of(uid))

    def _make_room(self, uid: str, new: _File | None) -> bool:
        """Deletes those of least worth that do not fit. False if the new one is among them."""
        (self._of(uid) / "unfinished").unlink(missing_ok=True)
        files = self._files(uid)
        self._sizes[uid] = own = sum(each.size for each in files)
        # Files come first: all memos together leave them as much free as they take, up to 4 GiB.
        usable = spare_room(self._folder.parent) + self.size
        room = min(self._room(uid), max(usable // 2, usable - _ENOUGH_LEFT) - (self.size - own))
        if new:
            files = [new, *(each for each in files if each.path.stem != new.path.stem)]
        kept, self._sizes[uid] = [], 0
        for each in sorted(files, key=lambda each: -each.worth):
            if self._sizes[uid] + each.size <= room and each.memo.written > time.time() - _LIFE:
                self._sizes[uid] += each.size
                kept.append(each)
            elif each is not new:
                each.path.unlink(missing_ok=True)
        return new in kept

    def _room(self, uid: str) -> int:
        sizes = self._disk.sizes().items()
        held = sum(size for name, size in sizes if is_segment(name) and not is_anothers_segment(name, uid))
        return held and max(held // _PART, _LEAST_ROOM)

    def _of(self, uid: str) -> Path:
        if not _UID.fullmatch(uid):
            raise BadRequest(f"{uid!r} is no collection's uid")
        return self._folder / uid

    def _paths(self, uid: str, memo: Memo) -> list[Path]:
        names = [f"{memo.tops[0]:x}.{memo.tops[1]:x}.{memo.label}.{kind}" for kind in ("wanted", "spare")]
        if not _NAME.fullmatch(names[0]):
            raise BadRequest(f"{names[0]!r} cannot name a memo")
        return [self._of(uid) / name for name in names]

    def _files(self, uid: str) -> list[_File]:
        files = []
        for match in filter(None, map(_NAME.fullmatch, _names(folder := self._of(uid)))):
            with contextlib.suppress(OSError):
                status = (path := folder / match[0]).stat()
                memo = Memo((int(match[1], 16), int(match[2], 16)), match[3], status.st_mtime)
                files.append(_File(path, memo, status.st_size))
        return files

    def _bars(self) -> Iterator[tuple[Path, str, int]]:
        for match in filter(None, map(_BAR.fullmatch, _names(self._folder))):
            yield self._folder / match[0], match[1], int(match[2])


def has_any(data_dir: Path) -> bool:
    return any(map(_UID.fullmatch, _names(data_dir / _FOLDER)))


def delete_all(data_dir: Path) -> None:
    shutil.rmtree(data_dir / _FOLDER, ignore_errors=True)


def sections_of(data: memoryview) -> list[memoryview] | None:
    """Of a memo's file, if it is sound."""
    with contextlib.suppress(Error):
        return Container(lambda offset, size: data[offset : offset + size], len(data), None).sections()
    return None


def _names(folder: Path) -> list[str]:
    with contextlib.suppress(OSError):
        return os.listdir(folder)
    return []
