"""A task's output on disk, for when the box's memory is full."""

import os
import tempfile
from pathlib import Path

import pyarrow as pa
import xxhash

from medoid.errors import Unavailable
from medoid.jobs.slicing import Members, cut
from medoid.jobs.tasks import Output
from medoid.rows.ipc import decode_table, encode_table

_BLOCK_BYTES = 1 << 18


class Spilled:
    """Blocks of rows in a file that vanishes with this object. Each block is checked when it is read."""

    def __init__(self, output: Output, folder: Path) -> None:
        table = output.table
        self.report, self.cpu_seconds, self.size = output.report, 0.0, table.nbytes
        self._offsets = output.offsets
        self._rows = len(table)
        self._step = max(1, len(table) * _BLOCK_BYTES // max(table.nbytes, 1))
        self._blocks: list[tuple[int, int, int]] = []
        try:
            self._file = tempfile.TemporaryFile(dir=folder)  # noqa: SIM115
            for start in range(0, len(table) + 1, self._step):
                block = encode_table(table.slice(start, self._step))
                self._blocks.append((block.size, self._file.tell(), xxhash.xxh3_64_intdigest(block)))
                self._file.write(block)
            self._file.flush()
        except OSError as error:
            raise Unavailable(f"no room in memory or on disk for a task's output: {error.strerror}") from None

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
