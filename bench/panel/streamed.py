"""Points too many for memory. Each partition is generated whenever a task reads it."""

import time

import numpy as np
import pyarrow as pa

import medoid
from bench.generators.stream import Stream
from medoid.rows.placement import hash_ids, partition_offsets
from medoid.rows.schema import HASH, ID, VECTOR, from_matrix


class _Rows:
    def __init__(self, stream: Stream, order: np.ndarray) -> None:
        self.stream, self.order, self.num_rows = stream, order, len(order)
        self.seconds: list[float] = []

    def slice(self, start: int, count: int) -> pa.Table:
        began, ids = time.thread_time(), self.order[start : start + count]
        table = pa.table({ID: ids, HASH: hash_ids(pa.array(ids)), VECTOR: from_matrix(self.stream[ids])})
        self.seconds.append(time.thread_time() - began)
        return table


class StreamedPoints(medoid.Points):
    """Rows are placed as a cluster places them, so the subsets are the same. There are no attributes."""

    _digest = "streamed"

    def __init__(self, stream: Stream, partitions: int, threads: int) -> None:
        super().__init__(stream[:1], partitions=partitions, threads=threads)
        hashes = hash_ids(pa.array(np.arange(len(stream))))
        self._rows = _Rows(stream, np.argsort(hashes))
        self._offsets = partition_offsets(hashes[self._rows.order], partitions)

    def generating(self) -> float:
        """The CPU seconds spent on making rows so far."""
        return sum(self._rows.seconds)
