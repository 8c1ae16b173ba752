"""Shares that were put together from several files. A job reads each twice, so they stay a while."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

import msgspec
import pyarrow as pa

from medoid.protocol.files import PartitionRef

_MOST, _SECONDS = 3, 10.0

Load = Callable[[PartitionRef], contextlib.AbstractAsyncContextManager[pa.Table]]


class Gathered:
    def __init__(self, load: Load) -> None:
        self._load = load
        self._kept: dict[bytes, tuple[pa.Table, asyncio.TimerHandle]] = {}
        """The last used last."""

    @contextlib.asynccontextmanager
    async def share(self, partition: PartitionRef) -> AsyncIterator[pa.Table]:
        files = [([file.digest for file in piece.segments], piece.span) for piece in partition.pieces]
        key = msgspec.msgpack.encode((files, partition.epoch, partition.schema, partition.rows))
        if key in self._kept:
            yield self._keep(key, self._kept[key][0])
            return
        async with self._load(partition) as share:
            yield share
        if _is_copy(share):  # and its files have now been verified again
            self._keep(key, share)

    def forget(self) -> None:
        for key in list(self._kept):
            self._drop(key)

    def _keep(self, key: bytes, share: pa.Table) -> pa.Table:
        if key in self._kept:
            self._drop(key)
        elif len(self._kept) == _MOST:
            self._drop(next(iter(self._kept)))
        self._kept[key] = share, asyncio.get_running_loop().call_later(_SECONDS, self._drop, key)
        return share

    def _drop(self, key: bytes) -> None:
        self._kept.pop(key)[1].cancel()


def _is_copy(share: pa.Table) -> bool:
    """Files are mapped read-only, so what can be written to is not backed by one."""
    chunks = (chunk for column in share.columns for chunk in column.chunks if chunk.null_count < len(chunk))
    return all(buffer.is_mutable for chunk in chunks for buffer in chunk.buffers() if buffer)
