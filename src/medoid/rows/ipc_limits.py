"""Guards against a small Arrow stream that would unfold into more than a server's memory."""

import struct

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest, TooLarge
from medoid.rows.attributes import is_text

MAX_UNFOLDED_BYTES = 1 << 30


def refuse_compression(data: pa.Buffer) -> None:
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


def check_unfolded_size(table: pa.Table, sent_bytes: int) -> None:
    """Validate the table. Columns may share bytes, and null columns take none."""
    limit = max(MAX_UNFOLDED_BYTES, 2 * sent_bytes)
    chunks = [chunk for column in table.columns for chunk in column.chunks]
    size = 8 * table.num_rows * table.num_columns
    if table.num_rows > sent_bytes or size > limit:
        raise TooLarge(
            f"{sent_bytes:,} bytes of Arrow data claim {table.num_rows:,} rows; send smaller batches"
        )
    for chunk in chunks:
        size += chunk.get_total_buffer_size()
        if size <= limit:
            chunk.validate(full=True)
            size += _shared_bytes(chunk)
        if size > limit:
            raise TooLarge(f"the Arrow data unfolds to more than {limit >> 20:,} MiB; send smaller batches")


def _child(flatbuffer: bytes, table: int, field: int) -> int | None:
    """Where the table in a field of a FlatBuffers table starts, if the field is set."""
    vtable = table - struct.unpack_from("<i", flatbuffer, table)[0]
    slot = 4 + 2 * field
    if slot >= struct.unpack_from("<H", flatbuffer, vtable)[0]:
        return None
    offset = struct.unpack_from("<H", flatbuffer, vtable + slot)[0]
    return table + offset + struct.unpack_from("<I", flatbuffer, table + offset)[0] if offset else None


def _shared_bytes(column: pa.Array) -> int:
    """The size of the values that a dictionary or view column only points to."""
    column = getattr(column, "storage", column)
    if pa.types.is_dictionary(column.type) and is_text(column.type.value_type):
        lengths = _text_lengths(column.dictionary)
        return int(lengths.sum() + lengths[column.indices.drop_null().to_numpy()].sum())
    if pa.types.is_string_view(column.type):
        return int(_text_lengths(column).sum())
    if pa.types.is_list_view(column.type) or pa.types.is_large_list_view(column.type):
        return 8 * (pc.sum(column.sizes).as_py() or 0)
    return 0


def _text_lengths(texts: pa.Array) -> np.ndarray:
    if pa.types.is_string_view(texts.type) and len(texts):  # each view is four words, its length first
        return np.frombuffer(texts.buffers()[1], "<u4", 4 * len(texts))[::4].astype(np.int64)
    return pc.binary_length(texts.cast(pa.large_string())).fill_null(0).to_numpy()
