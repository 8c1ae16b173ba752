"""Tables too large for one message: received a piece at a time, and cut into pieces to send."""

from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from urllib3.exceptions import HTTPError

from medoid.api.headers import SKIP
from medoid.api.jobs import ARROW
from medoid.client.transport import Transport
from medoid.errors import Unavailable

PIECE_BYTES = 16 << 20
_TRIES = 5


def download(
    transport: Transport,
    path: str,
    query: Mapping[str, Any] | None = None,
    patience: float | None = None,
    headers: Mapping[str, str] | None = None,
    body: bytes | None = None,
) -> Iterator[pa.Table]:
    """An Arrow stream as tables. The first is empty, so that there is always one.

    The rows always come in the same order, so a stream that breaks is asked for from where it stopped.
    The reply says where it starts, since a proxy may lose that header. Rows that come again are dropped.
    """
    delivered: int | None = None
    failures = 0  # since the last new row
    while failures < _TRIES:
        try:
            sent = {"Accept": ARROW, SKIP: str(delivered or 0), **(headers or {})}
            reply = transport.request(
                "POST" if body else "GET",
                path,
                query=query,
                body=body,
                headers=sent,
                stream=True,
                patience=patience,
            )
            with reply, transport.watching(reply, misses=1 + failures):
                reply.auto_close = False  # type: ignore[attr-defined]
                reader, position = pa.ipc.open_stream(reply), int(reply.headers.get(SKIP, 0))
                if delivered is None:
                    delivered = 0
                    yield pa.Table.from_batches([], reader.schema)
                for batch in reader:
                    if position + len(batch) > delivered:
                        yield pa.Table.from_batches([batch.slice(delivered - position)])
                        delivered, failures = position + len(batch), 0
                    position += len(batch)
                reply.read()  # raises unless the body ends as it should
            return
        except (HTTPError, OSError, pa.ArrowInvalid) as error:
            problem, failures = error, failures + 1
    raise Unavailable(f"the download of {path} broke off {_TRIES} times: {problem}")


def in_even_pieces(tables: Iterable[pa.Table]) -> Iterator[pa.Table]:
    """Stored rows in pieces of about PIECE_BYTES. The cuts depend on the rows, and not on how they came."""
    waiting: list[pa.Table] = []
    before = 0
    for table in filter(len, tables):
        sizes = np.zeros(len(table), np.int64)
        for column in table.columns:
            if column.type == pa.large_string():
                sizes += pc.binary_length(column).fill_null(0).to_numpy()
            is_vector = pa.types.is_fixed_size_list(column.type)
            sizes += column.type.list_size * column.type.value_type.byte_width if is_vector else 8
        marks = (before + np.r_[0, np.cumsum(sizes)]) // PIECE_BYTES
        before, start = before + int(sizes.sum()), 0
        for end in (np.flatnonzero(np.diff(marks)) + 1).tolist():
            yield pa.concat_tables([*waiting, table[start:end]])
            waiting, start = [], end
        waiting += [table[start:]] * (start < len(table))
    if waiting:
        yield pa.concat_tables(waiting)


def in_pieces(table: pa.Table) -> list[pa.Table]:
    """Slices of about PIECE_BYTES or less, however the sizes of the rows vary."""
    count = min(-(-table.nbytes // PIECE_BYTES), len(table))
    if count <= 1:
        return [table]
    step = -(-len(table) // count)
    slices = [table.slice(start, step) for start in range(0, len(table), step)]
    return [
        piece for part in slices for piece in (in_pieces(part) if part.nbytes > 2 * PIECE_BYTES else [part])
    ]
