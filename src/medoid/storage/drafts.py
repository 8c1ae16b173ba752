"""Files that are too large to hold: written and read a block at a time."""

import contextlib
import os
import secrets
import weakref
from collections import deque
from collections.abc import Callable, Iterator
from itertools import islice
from pathlib import Path
from typing import Self

from xxhash import xxh3_64

from medoid.errors import Unavailable
from medoid.storage.container import BLOCK, Bytes, Container, Damaged
from medoid.storage.mapped import Mapped

UNFINISHED = ".tmp"
_IOV_MAX = 1024


class Draft:
    """A new file. It is deleted at the end of a `with` block, unless its disk has adopted it.

    It stays open while anything refers to it, since a thread may outlive the call that started it.
    """

    def __init__(
        self,
        folder: Path,
        writing: Callable[[int], contextlib.AbstractContextManager],
        discard: Callable[[Path], None],
    ) -> None:
        """`writing(size)` surrounds each write."""
        self.path = folder / (secrets.token_hex(8) + UNFINISHED)
        self.descriptor = os.open(self.path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o666)
        weakref.finalize(self, os.close, self.descriptor)
        self._delete = weakref.finalize(self, discard, self.path)
        self._writing = writing
        self._size = 0
        self._written = xxh3_64()
        self.pace: Callable[[int], None] = lambda _: None
        """It hears of the bytes of each read and write, and may rest."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._delete()

    def __len__(self) -> int:
        return self._size

    @property
    def is_deleted(self) -> bool:
        return not self._delete.alive

    def append(self, *parts: Bytes) -> None:
        rest = deque(memoryview(part).cast("B") for part in parts if len(part))
        self.pace(size := sum(map(len, rest)))
        for part in rest:
            self._written.update(part)
        with self._writing(self._size + size):
            while rest:
                self._size += (count := os.pwritev(self.descriptor, list(islice(rest, _IOV_MAX)), self._size))
                while rest and len(rest[0]) <= count:
                    count -= len(rest.popleft())
                if count:
                    rest[0] = rest[0][count:]

    def read(self, offset: int, size: int) -> memoryview:
        self.pace(size)
        try:
            return memoryview(os.pread(self.descriptor, size, offset))
        except OSError as error:
            raise Unavailable(f"a new file cannot be read back: {error.strerror}") from None

    def blocks(self) -> Iterator[memoryview]:
        for start in range(0, self._size, BLOCK):
            yield self.read(start, BLOCK)

    def container(self, digest: str) -> Container:
        return Container(self.read, self._size, digest)

    def map(self) -> Mapped:
        with self._writing(0):
            return Mapped(self.descriptor, self._size)

    def verify(self) -> None:
        """That the disk still returns what it was given."""
        found = xxh3_64()
        for block in self.blocks():
            found.update(block)
        if found.digest() != self._written.digest():
            raise Damaged("a new file has changed since it was written")
