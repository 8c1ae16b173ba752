"""A task's output on disk, for when the box's memory is full."""

import errno
import os
import tempfile
import threading
import weakref
from pathlib import Path

import pyarrow as pa
import xxhash

from medoid.errors import Unavailable
from medoid.jobs.slicing import Members, cut
from medoid.jobs.tasks import Output
from medoid.protocol.tasks import NO_ROOM
from medoid.rows.ipc import decode_table, encode_table
from medoid.storage.disk import spare_room

_BLOCK_BYTES = 1 << 18
_ENOUGH_LEFT = 4 << 30


class Spilled:
    """Blocks of rows in a file that vanishes with this object. Each block is checked when it is read."""

    def __init__(self, output: Output, folder: Path) -> None:
        table = output.table
        self.report, self.cpu_seconds, self.size = output.report, 0.0, table.nbytes
        self._offsets = output.offsets
        self._rows = len(table)
        self._step = max(1, len(table) * _BLOCK_BYTES // max(table.nbytes, 1))
        self._blocks: list[tuple[int, int, int]] = []
        self._file = tempfile.TemporaryFile(dir=folder)  # noqa: SIM115
        for start in range(0, len(table) + 1, self._step):
            block = encode_table(table.slice(start, self._step))
            self._blocks.append((block.size, self._file.tell(), xxhash.xxh3_64_intdigest(block)))
            self._file.write(block)
        self._file.flush()

    def slice(self, buckets: tuple[int, int] | None, members: Members | None = None) -> pa.Table:
        """As `Output.slice`. Raises OSError if the disk does not return what it was given."""
        if buckets is None and members is None:
            return self._read(0, self._rows)
        assert self._offsets is not None
        return cut(self._read, self._offsets, buckets, members)

    def _read(self, start: int, count: int) -> pa.Table:
        tables, stop = [], start + count
        for size, position, digest in self._blocks[start // self._step : stop // self._step + 1]:
            block = os.pread(self._file.fileno(), size, position)
            if xxhash.xxh3_64_intdigest(block) != digest:
                raise OSError("a spilled output is damaged")
            tables.append(decode_table(block))
        return pa.concat_tables(tables).slice(start % self._step, stop - start).combine_chunks()


class Spills:
    """A node's outputs on disk. Beside the reserve they leave as much free as they take, up to 4 GiB."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._counting = threading.RLock()
        self._unwritten = self.size = 0

    def add(self, output: Output) -> Spilled:
        """Any thread may call this."""
        self._count(size := output.table.nbytes, size)
        try:
            if spare_room(self._folder) - self._unwritten < self._to_leave():
                raise Unavailable(NO_ROOM)
            spilled = Spilled(output, self._folder)
            self._count(size)
            weakref.finalize(spilled, self._count, -size)
            return spilled
        except OSError as error:
            raise Unavailable(
                NO_ROOM
                if error.errno == errno.ENOSPC
                else f"a task's output cannot be written: {error.strerror}"
            ) from None
        finally:
            self._count(-size, -size)

    def excess(self) -> int:
        """The bytes that must go, once files have taken over half of what was left to them."""
        return self._to_leave() // 2 - spare_room(self._folder)

    def _to_leave(self) -> int:
        return min(self.size, _ENOUGH_LEFT)

    def _count(self, size: int, unwritten: int = 0) -> None:
        with self._counting:
            self.size += size
            self._unwritten += unwritten
