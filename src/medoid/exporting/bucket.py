"""An export to a URL. Stores cannot rename, so files get their names at once, beside a marker.

A late delete could not be fenced. So nothing is overwritten, and a discarded export keeps its marker.
"""

import errno
import posixpath
import secrets
import tempfile
from collections.abc import Callable
from contextlib import suppress
from itertools import islice
from typing import Any, BinaryIO

from medoid.api.export import MARKER, Contents
from medoid.errors import Conflict
from medoid.exporting.destination import Destination
from medoid.exporting.stores import OF_ONE_MACHINE, plain_errors, store_errors, upload
from medoid.readers.files import shown
from medoid.storage.conditional import unconditional

_OF_THE_SPOOL = *OF_ONE_MACHINE, errno.ENOSPC, errno.EROFS, errno.EFBIG
_BLOCK = 1 << 16  # a footer is often all that is read


class Bucket(Destination):
    def __init__(self, url: str, contents: Contents, store: Any, root: str, spool: str | None = None) -> None:
        """Each file is first written without a name in the folder `spool`."""
        super().__init__(shown(url), contents)
        self._store, self._root, self._spool = store, root.rstrip("/"), spool or tempfile.gettempdir()
        self.is_concurrent = bool(store.async_impl)  # others, such as ftp, have one connection

    def begin(self) -> set[int]:
        with store_errors(self.shown):
            is_marked = self._is_marked()
            found = self._own_among(self._names())
            if is_marked or len(found) == self.contents.partitions:
                return found
            if not self._store.async_impl:
                self._store.makedirs(self._root, exist_ok=True)
        self._try_conditions()
        self._create(MARKER, lambda file: file.write(self._marker), lambda: True)
        with store_errors(self.shown):
            # An export may have begun meanwhile, or even been published.
            is_marked, names = self._is_marked(), self._names()
            try:
                found = self._own_among(names)
            except Conflict:
                numbers = (number for number in map(self._number, names) if number is not None)
                if is_marked and not any(map(self._is_ours, islice(numbers, 1))) and not found:
                    self._unmark()  # it would keep readers from the other's files
                raise
            if is_marked and self._has_all(names):
                self._unmark()
        return found

    def add(self, partition: int, write: Callable[[BinaryIO], None]) -> None:
        if not (self._create(self.name(partition), write, self._is_marked) or self._is_ours(partition)):
            raise self._lost()

    def open(self, partition: int) -> BinaryIO:
        return self._store.open(f"{self._root}/{self.name(partition)}", "rb", block_size=_BLOCK)

    def publish(self) -> None:
        with store_errors(self.shown):
            if not self._has_all(names := self._names()):
                raise self._lost()
            self._own_among(names)
            if self._is_marked():
                self._unmark()

    def discard(self) -> None:
        with store_errors(self.shown):
            for number in map(self._number, self._names() if self._is_marked() else ()):
                if number is not None and self._is_ours(number):
                    with suppress(FileNotFoundError):
                        self._store.rm_file(f"{self._root}/{self.name(number)}")

    def withdraw(self) -> None:
        self.discard()
        with store_errors(self.shown):
            if self._is_marked():
                self._unmark()

    def _try_conditions(self) -> None:
        """Some stores take a conditional write for a plain one."""
        name = f".trial-{secrets.token_hex(8)}"
        try:
            is_replaced = all(
                self._create(name, lambda file: file.write(b"."), lambda: True) for _ in range(2)
            )
        finally:
            with store_errors(self.shown), suppress(FileNotFoundError):
                self._store.rm_file(f"{self._root}/{name}")
        if is_replaced:
            raise unconditional()

    def _create(self, name: str, write: Callable[[BinaryIO], object], is_wanted: Callable[[], bool]) -> bool:
        with plain_errors(self._spool, _OF_THE_SPOOL), tempfile.TemporaryFile(dir=self._spool) as file:
            write(file)
            file.seek(0)
            with store_errors(self.shown):
                if not is_wanted():
                    return False
                try:
                    upload(self._store, f"/dev/fd/{file.fileno()}", f"{self._root}/{name}", exclusive=True)
                except OSError:  # s3fs does not always say that the name is taken with FileExistsError
                    if not self._store.exists(f"{self._root}/{name}"):
                        raise
                    return False
        return True

    def _names(self) -> list[str]:
        self._store.invalidate_cache()
        try:
            found = [each.rstrip("/") for each in self._store.ls(self._root, detail=False)]
        except FileNotFoundError:
            return []
        finally:
            self._store.invalidate_cache()
        return [posixpath.basename(each) for each in found if each != self._root]

    def _is_marked(self) -> bool:
        """Refuses another export's marker."""
        try:
            text = self._store.cat_file(f"{self._root}/{MARKER}", start=0, end=1024).decode(errors="replace")
        except FileNotFoundError:
            return False
        tag, _, said = text.strip().partition(": ")
        if tag != self.contents.tag:
            raise Conflict(
                f"{self.shown} has another export ({said}): finish that one, or name an empty folder"
            )
        return True

    def _unmark(self) -> None:
        with suppress(FileNotFoundError):
            self._store.rm_file(f"{self._root}/{MARKER}")

    def _lost(self) -> Conflict:
        return Conflict(f"this export's files in {self.shown} have been deleted or replaced")
