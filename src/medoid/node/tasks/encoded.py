"""A table in memory, in the form in which it is sent. The other nodes of the box can map a large one."""

import os
import secrets
import weakref
from collections.abc import Callable, Sequence
from functools import cached_property
from typing import Self

import numpy as np
import pyarrow as pa
import xxhash

from medoid.jobs.slicing import Members
from medoid.jobs.tasks import Output
from medoid.net.wire import Bytes, WithBulk
from medoid.protocol.outputs import Loan
from medoid.rows.ipc import decode_table, encode_table, write_table

_MAPPED_FROM = 128 << 10  # a smaller table is cheaper to copy, and not worth a file descriptor


class Encoded:
    """The memory is an anonymous file: it cannot rot on a disk, and it ends with its last user."""

    def __init__(self, data: pa.Buffer, descriptor: tuple[int, int, str] | None = None) -> None:
        self.data, self.size = data, len(data)
        self.report, self.cpu_seconds = b"", 0.0
        self._offsets: np.ndarray | None = None
        self._descriptor = descriptor

    @classmethod
    def of(cls, output: Output) -> Self:
        """A copy. Raises OSError if the system has no room for it."""
        table = output.table
        small = table.nbytes < _MAPPED_FROM
        made = cls(encode_table(table)) if small else cls._mapped(lambda file: write_table(table, file))
        made.report = output.report
        made._offsets = None if output.offsets is None else np.array(output.offsets, np.int64)
        return made

    @classmethod
    def joined(cls, pieces: Sequence[Bytes]) -> Self:
        if sum(map(len, pieces)) < _MAPPED_FROM:
            return cls(pa.py_buffer(b"".join(pieces)))
        return cls._mapped(lambda file: [file.write(piece) for piece in pieces])

    @classmethod
    def borrowed(cls, loan: Loan, bulk: memoryview) -> Self:
        """Raises OSError if the lender has let go of it, or is out of this process's sight."""
        made = cls(_map_named(*loan.descriptor) if loan.descriptor else pa.py_buffer(bulk))
        made._offsets = (
            None if loan.offsets is None else np.frombuffer(loan.offsets, np.int64).reshape(loan.members, -1)
        )
        return made

    @classmethod
    def _mapped(cls, write: Callable[[pa.NativeFile], object]) -> Self:
        number = os.memfd_create(name := f"medoid-{secrets.token_hex(8)}")
        try:
            with pa.OSFile(f"/proc/self/fd/{number}", "wb") as file:
                write(file)
            made = cls(_map(number), (os.getpid(), number, name))
        except BaseException:
            os.close(number)
            raise
        weakref.finalize(made, os.close, number)
        return made

    @cached_property
    def table(self) -> pa.Table:
        return decode_table(self.data)

    @cached_property
    def digest(self) -> int:
        return xxhash.xxh3_64_intdigest(self.data)

    def slice(self, buckets: tuple[int, int] | None, members: Members | None = None) -> pa.Table:
        return Output(self.table, offsets=self._offsets).slice(buckets, members)

    def has(self, buckets: tuple[int, int] | None) -> bool:
        """A relayed copy does not know its buckets."""
        return buckets is None or self._offsets is not None

    def lend(self) -> WithBulk[Loan]:
        offsets = None if self._offsets is None else self._offsets.tobytes()
        members = 1 if self._offsets is None else len(np.atleast_2d(self._offsets))
        return WithBulk(Loan(self._descriptor, offsets, members), [] if self._descriptor else [self.data])


def _map(number: int) -> pa.Buffer:
    with pa.memory_map(f"/proc/self/fd/{number}") as file:
        return file.read_buffer()


def _map_named(process: int, number: int, name: str) -> pa.Buffer:
    # The number may mean another file by now. O_PATH only holds on to it while its name is checked.
    held = os.open(f"/proc/{process}/fd/{number}", os.O_PATH)
    try:
        if not os.readlink(f"/proc/self/fd/{held}").startswith(f"/memfd:{name}"):
            raise FileNotFoundError(name)
        return _map(held)
    finally:
        os.close(held)
