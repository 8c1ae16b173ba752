"""Tables as bytes: the Arrow IPC stream format."""

import io
from typing import Any

import pyarrow as pa

# Otherwise Arrow refuses an array of 2**31 values: 2.8 million vectors of 768.
_OPTIONS = pa.ipc.IpcWriteOptions(allow_64bit=True)
_LARGE = 256 << 10  # bytes, from which counting them first is cheaper than a buffer that grows by copying


def encode_table(table: pa.Table) -> pa.Buffer:
    if table.get_total_buffer_size() < _LARGE:
        write_table(table, sink := pa.BufferOutputStream())
        return sink.getvalue()
    write_table(table, counter := pa.MockOutputStream())
    write_table(table, pa.FixedSizeBufferWriter(buffer := pa.allocate_buffer(counter.size())))
    return buffer


class _Parts(io.RawIOBase):
    """Not made anew for each table: only the collector frees a class, and all that its methods close over."""

    def __init__(self) -> None:
        self.parts: list[bytes | pa.Buffer] = []

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        self.parts.append(data)
        return len(data)


def encode_parts(table: pa.Table) -> list[bytes | pa.Buffer]:
    """The same bytes, without a copy of the table's buffers."""
    write_table(table, pa.PythonFile(sink := _Parts(), "w"))
    return sink.parts


def write_table(table: pa.Table, sink: pa.NativeFile) -> None:
    with pa.ipc.new_stream(sink, table.schema, options=_OPTIONS) as writer:
        writer.write_table(table)


def decode_table(data: bytes | memoryview | pa.Buffer) -> pa.Table:
    """The table in `data`, without a copy. It is not validated, so this is for the cluster's own bytes."""
    return pa.ipc.open_stream(pa.py_buffer(data)).read_all()
