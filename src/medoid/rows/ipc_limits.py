"""The gate for Arrow streams from outside: names, depth and unfolded size, before anything else reads one."""

import struct
from collections.abc import Iterable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest, TooLarge
from medoid.rows.attributes import MAX_NAME_LENGTH, is_text
from medoid.rows.columns import named_ranges
from medoid.rows.vector_shapes import is_spark_vector

MAX_UNFOLDED_BYTES = 1 << 30
MAX_DEPTH = 16
MAX_FIELDS = 8192
"""Nested ones too. A vector may come as a column for each value."""

_CELL = 8  # bytes that a value takes once it is stored, even a null
_ARRAY = 256  # that Arrow spends on an array beside its buffers
_BYTES = (pa.binary(), pa.large_binary(), pa.binary_view())


def unfolded_size(data: bytes | memoryview | pa.Buffer) -> int:
    """About how many bytes the stream's rows take, or a refusal. It validates them, a batch at a time.

    Columns may share bytes, null columns take none, and a dictionary may grow with each batch.
    """
    buffer = pa.py_buffer(data)
    limit, size, rows = max(MAX_UNFOLDED_BYTES, 2 * buffer.size), 0, 0

    def add(more: int) -> None:
        nonlocal size
        if (size := size + more) > limit:
            raise TooLarge(f"the Arrow data unfolds to more than {limit >> 20:,} MiB; send smaller batches")

    try:
        _refuse_compression(buffer)
        reader = pa.ipc.open_stream(source := pa.BufferReader(buffer))
        fields = _count_fields(reader.schema, 1)
        for batch in reader:
            if (rows := rows + batch.num_rows) > buffer.size:
                raise TooLarge(
                    f"{buffer.size:,} bytes of Arrow data claim {rows:,} rows; send smaller batches"
                )
            add(_CELL * batch.num_rows * batch.num_columns + _ARRAY * fields)
            for column in batch.columns:
                add(column.get_total_buffer_size())
                column.validate(full=True)
                add(_implied_bytes(column))
        if source.tell() < buffer.size:
            raise BadRequest("more follows the end of the Arrow stream; send all rows in one stream")
        add(_CELL * rows * len(named_ranges(reader.schema, rows)))
    except (pa.ArrowException, OSError, ValueError, struct.error) as error:
        raise BadRequest(f"the body is not a valid Arrow IPC stream: {error}") from None
    return size


def _count_fields(fields: Iterable[pa.Field], depth: int) -> int:
    count = 0
    for field in fields:
        if len(field.name) > MAX_NAME_LENGTH:
            raise BadRequest(
                f"{field.name[:50]!r} cannot name an attribute: use 1 to {MAX_NAME_LENGTH} characters"
            )
        if depth > MAX_DEPTH:
            raise BadRequest(f"the Arrow data is nested more than {MAX_DEPTH} deep")
        kind = getattr(field.type, "storage_type", field.type)
        kind = kind.value_type if pa.types.is_dictionary(kind) else kind
        count += 1 + _count_fields(map(kind.field, range(kind.num_fields)), depth + 1)
        if count > MAX_FIELDS:
            raise TooLarge(f"the Arrow data has more than {MAX_FIELDS:,} columns")
    return count


def _refuse_compression(data: pa.Buffer) -> None:
    """Arrow inflates a compressed buffer to whatever size it claims, and has no option to stop that."""
    for message in pa.ipc.MessageReader.open_stream(data):
        if message.type == "schema":
            continue
        # Field numbers are those of Arrow's Message.fbs.
        metadata = message.metadata.to_pybytes()
        header = _child(metadata, struct.unpack_from("<I", metadata)[0], 2)
        batch = _child(metadata, header, 1) if header and message.type == "dictionary" else header
        if (batch and _child(metadata, batch, 3)) or b"ARROW:experimental_compression" in metadata:
            raise BadRequest("compressed Arrow data is not accepted; write it with compression=None")


def _child(flatbuffer: bytes, table: int, field: int) -> int | None:
    """Where the table in a field of a FlatBuffers table starts, if the field is set."""
    vtable = table - struct.unpack_from("<i", flatbuffer, table)[0]
    slot = 4 + 2 * field
    if slot >= struct.unpack_from("<H", flatbuffer, vtable)[0]:
        return None
    offset = struct.unpack_from("<H", flatbuffer, vtable + slot)[0]
    return table + offset + struct.unpack_from("<I", flatbuffer, table + offset)[0] if offset else None


def _implied_bytes(column: pa.Array) -> int:
    """The size of the values, at any depth, that the column only points to or leaves out."""
    column = getattr(column, "storage", column)
    kind = column.type
    if pa.types.is_dictionary(kind):
        sizes = _sizes(getattr(column.dictionary, "storage", column.dictionary))
        return int(sizes.sum() + sizes[column.indices.drop_null().to_numpy()].sum())
    if kind in (pa.string_view(), pa.binary_view()):
        return int(_sizes(column).sum())
    if pa.types.is_struct(kind):
        inner = sum(_CELL * len(column) + _implied_bytes(column.field(at)) for at in range(kind.num_fields))
        return inner + (_dense_bytes(column.field("size")) if is_spark_vector(kind) else 0)
    if pa.types.is_list_view(kind) or pa.types.is_large_list_view(kind):
        values = column.sizes.to_numpy(zero_copy_only=False).sum(dtype=np.float64)
        return int(values * _sizes(column.values).max(initial=0))
    if isinstance(column, pa.ListArray | pa.LargeListArray | pa.FixedSizeListArray):
        values = column.values
        weightless = pa.types.is_null(values.type) or pa.types.is_boolean(values.type)
        return _CELL * len(values) if weightless else _implied_bytes(values)
    return 0


def _dense_bytes(sizes: pa.Array) -> int:
    """Of sparse vectors with these sizes."""
    numbers = sizes.cast(pa.int64()).fill_null(0).to_numpy().astype(np.float64)
    return int(_CELL * np.abs(numbers).sum())


def _sizes(values: pa.Array) -> np.ndarray:
    """At least the bytes of each value."""
    kind = values.type
    if kind in (pa.string_view(), pa.binary_view()) and len(
        values
    ):  # each view is four words, its length first
        return np.frombuffer(values.buffers()[1], "<u4", 4 * len(values))[::4].astype(np.float64)
    if is_text(kind) or kind in _BYTES:
        return pc.binary_length(values.cast(pa.large_binary())).fill_null(0).to_numpy().astype(np.float64)
    if len(values) > MAX_UNFOLDED_BYTES // _CELL:
        raise TooLarge(f"the Arrow data claims {len(values):,} values; send smaller batches")
    if pa.types.is_nested(kind) or pa.types.is_dictionary(kind):
        size = values.get_total_buffer_size() + _implied_bytes(values)
    else:
        size = max(kind.byte_width if pa.types.is_fixed_size_binary(kind) else 0, _CELL)
    return np.broadcast_to(float(size), len(values))
