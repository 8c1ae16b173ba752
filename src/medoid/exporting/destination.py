"""Where an export goes. Any step may be taken twice, or long after its writer was given up."""

import re
from abc import ABC, abstractmethod
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from typing import BinaryIO

import pyarrow.parquet as pq

from medoid.api.export import MARKER, Contents, stamp_in
from medoid.errors import BadRequest, Conflict
from medoid.readers.files import reading

DRAFTS = "_unfinished"
_NUMBER = re.compile(r"part-([0-9]{5})-")


class Destination(ABC):
    is_concurrent = True

    def __init__(self, shown: str, contents: Contents) -> None:
        self.shown = shown.rstrip("/")
        self.contents = contents

    def alone(self) -> AbstractContextManager[None]:
        """Keeps other exports out, where that can be done, while one process writes all of this one."""
        return nullcontext()

    def holder(self) -> str:
        """The run that has claimed the place, if another may take it over once that one has ended."""
        return ""

    @abstractmethod
    def begin(self) -> set[int]:
        """Claims the place, unless it holds anything else. Gives the partitions whose files are there."""

    @abstractmethod
    def add(self, partition: int, write: Callable[[BinaryIO], None]) -> None:
        """Its file appears whole and durable, or not at all."""

    @abstractmethod
    def open(self, partition: int) -> BinaryIO: ...

    @abstractmethod
    def publish(self) -> None:
        """Only from then on can the place be read as a table."""

    @abstractmethod
    def discard(self) -> None:
        """Deletes the files of an export that can never be finished."""

    def withdraw(self) -> None:
        """Frees the place of a refused export, unless the next one can take it over as it is."""
        return

    def name(self, partition: int) -> str:
        return f"part-{partition:05}-of-{self.contents.partitions:05}.parquet"

    def stranger(self, name: str) -> Conflict:
        return Conflict(f"{self.shown}/{name} is no part of this export; name an empty folder")

    def _number(self, name: str) -> int | None:
        number = int(match[1]) if (match := _NUMBER.match(name)) else self.contents.partitions
        return number if number < self.contents.partitions and name == self.name(number) else None

    def _own_among(self, names: list[str]) -> set[int]:
        """An import reads the whole folder, so it may hold nothing else. Each file is checked later."""
        found = set[int]()
        for name in sorted(names):
            if (number := self._number(name)) is not None and (found or self._is_ours(number)):
                found.add(number)
            elif not (name.startswith(".") or name in (DRAFTS, MARKER, "lost+found")):
                raise self.stranger(name)
        return found

    def _has_all(self, names: list[str]) -> bool:
        return len(set(map(self._number, names)) - {None}) == self.contents.partitions

    def _is_ours(self, partition: int) -> bool:
        try:
            with reading(f"{self.shown}/{self.name(partition)}"), self.open(partition) as file:
                return stamp_in(pq.read_schema(file)) == self.contents.stamp
        except BadRequest:
            return False

    @property
    def _marker(self) -> bytes:
        return f"{self.contents.tag}: this export of {self.contents.source} is unfinished\n".encode()
