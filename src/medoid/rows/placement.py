"""Where a row lives: a keyed hash of its ID, cut into equal ranges.

Stored data depends on these functions, so they never change. The tests hold their golden values.
"""

from collections.abc import Callable, Iterable
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from medoid import splitmix
from medoid.errors import BadRequest
from medoid.rows.schema import HASH, ID, VECTOR, from_matrix, to_matrix

Map = Callable[..., Iterable[Any]]
"""`map`, or that of a pool of threads."""

DEFAULT_PLACEMENT_KEY = 0x6D65646F6964  # "medoid"
ROWS_PER_PARTITION = 200_000
SPLIT_AT = 250_000
"""Rows a partition. Above ROWS_PER_PARTITION, so that a few more rows do not split what was just imported."""
MAX_PARTITIONS = 16_384
TOPS = 1 << 32
"""Only the top 32 bits of a hash place its row."""

_WORD = (1 << 64) - 1
_BLOCK = 1 << 15  # words hashed at a time, so that every pass stays in the cache


def default_partitions(expected_rows: int) -> int:
    return min(max(-(-expected_rows // ROWS_PER_PARTITION), 1), MAX_PARTITIONS)


def splits_for(rows: int, partitions: int, split_at: int | None) -> int:
    """How often the partitions must double to have at most `split_at` rows each, on average."""
    times = 0
    while split_at and rows > split_at * partitions << times and 2 * partitions << times <= MAX_PARTITIONS:
        times += 1
    return times


def check_partitions(partitions: int) -> int:
    if not 1 <= partitions <= MAX_PARTITIONS:
        raise BadRequest(f"partitions must be between 1 and {MAX_PARTITIONS:,}, not {partitions:,}")
    return partitions


def mix(words: np.ndarray, key: int) -> np.ndarray:
    """Two keyed SplitMix64 rounds over 64-bit words. For each key this is a bijection."""
    mixed, round_keys = words.astype(np.uint64), _round_keys(key)
    for start in range(0, len(mixed), _BLOCK):
        block = mixed[start : start + _BLOCK]
        for round_key in round_keys:
            block ^= round_key
            splitmix.finish(block)
    return mixed


def unmix(mixed: np.ndarray, key: int) -> np.ndarray:
    words = mixed.copy()
    for round_key in _round_keys(key)[::-1]:
        splitmix.undo_finish(words)
        words ^= round_key
    return words


def _round_keys(key: int) -> np.ndarray:
    keys = np.array([(key + splitmix.GOLDEN) & _WORD, (key + 2 * splitmix.GOLDEN) & _WORD], np.uint64)
    splitmix.finish(keys)
    return keys


def hash_ids(ids: pa.Array | pa.ChunkedArray, key: int = DEFAULT_PLACEMENT_KEY) -> np.ndarray:
    """The uint64 hash of each ID. The IDs are int64 or strings, with no nulls."""
    if pa.types.is_integer(ids.type):
        return mix(ids.to_numpy(), key)
    texts = ids.cast(pa.large_binary()).to_numpy(zero_copy_only=False)
    return mix(np.fromiter(map(xxhash.xxh3_64_intdigest, texts), np.uint64, len(texts)), key)


def partition_of(hashes: np.ndarray, partitions: int) -> np.ndarray:
    """The partition of each hash. It rises with the hash, so sorting by hash sorts by partition."""
    return (((hashes >> np.uint64(32)) * np.uint64(partitions)) >> np.uint64(32)).astype(np.int64)


def partition_offsets(sorted_hashes: np.ndarray, partitions: int) -> np.ndarray:
    """Partition p is rows offsets[p] to offsets[p + 1]."""
    numbers = np.arange(partitions + 1)
    firsts = -(-(numbers << 32) // partitions)
    found = np.searchsorted(sorted_hashes, firsts.astype(np.uint64) << 32)
    return np.where(numbers < partitions, found, len(sorted_hashes))


class Span(NamedTuple):
    """The hashes of partitions `first` to `stop` - 1, out of `partitions`; by default, all hashes.

    Doubling the count cuts each partition exactly in two.
    """

    first: int = 0
    stop: int = 1
    partitions: int = 1

    @classmethod
    def of(cls, index: int, partitions: int) -> "Span":
        return cls(index, index + 1, partitions)

    @property
    def width(self) -> int:
        return self.stop - self.first

    @property
    def named(self) -> str:
        """For messages."""
        return f"partition {self.first}" if self.width == 1 else f"partitions {self.first} to {self.stop - 1}"

    def doubled(self, times: int) -> "Span":
        """The same hashes, after so many splits."""
        return Span(self.first << times, self.stop << times, self.partitions << times)

    @property
    def tops(self) -> tuple[int, int]:
        """The range of the top 32 bits of its hashes."""
        return -(-(self.first << 32) // self.partitions), -(-(self.stop << 32) // self.partitions)

    def in_parts(self, count: int) -> list["Span"]:
        """At most so many equal spans with the same hashes. They need not end where partitions do."""
        low, high = self.tops
        ends = sorted({low + (high - low) * part // count for part in range(count + 1)})
        return [Span(first, stop, TOPS) for first, stop in pairwise(ends)]

    def among(self, sorted_hashes: np.ndarray) -> slice:
        first, stop = (
            int(sorted_hashes.searchsorted(np.uint64(top << 32))) if top < TOPS else len(sorted_hashes)
            for top in self.tops
        )
        return slice(first, stop)

    def rows_of(self, table: pa.Table) -> slice:
        """The span's rows of a table that is sorted by HASH."""
        return self.among(table[HASH].to_numpy())

    def cut(self, table: pa.Table) -> pa.Table:
        return table[self.rows_of(table)]


def arrange(
    table: pa.Table, partitions: int, key: int = DEFAULT_PLACEMENT_KEY, each: Map = map
) -> tuple[pa.Table, np.ndarray]:
    """Checked rows as shares laid end to end, and their partition offsets.

    The result has HASH after ID, is one chunk, and holds only the last row of each ID.
    """
    hashes = hash_ids(table[ID], key)
    table = last_writes(table.add_column(table.column_names.index(ID) + 1, HASH, pa.array(hashes)), each)
    return table, partition_offsets(table[HASH].to_numpy(), partitions)


def last_writes(table: pa.Table, each: Map = map) -> pa.Table:
    """The last row of each ID, sorted by (HASH, ID), in one chunk."""
    return gather(table, last_write_order(table[HASH].to_numpy(), table[ID]), each)


def last_write_order(hashes: np.ndarray, ids: pa.Array | pa.ChunkedArray) -> np.ndarray:
    """The position of the last row of each ID, in (hash, ID) order."""
    order = np.argsort(hashes)
    ordered = hashes[order]
    same = ordered[1:] == ordered[:-1]
    if not same.any():
        return order
    # Only rows that share a hash need their IDs compared: rewrites, and strings that collide.
    tied = np.flatnonzero(np.append(same, False) | np.append(False, same))
    ties = pa.table({"hash": ordered[tied], "id": ids.take(order[tied]), "row": order[tied]})
    ties = ties.sort_by([(name, "ascending") for name in ties.column_names])
    order[tied] = ties["row"].to_numpy()
    overwritten = pc.equal(ties["id"][:-1], ties["id"][1:]).to_numpy()
    return np.delete(order, tied[:-1][overwritten])


def last_of_each_id(rows: pa.Table) -> pa.Table:
    """In their own order."""
    last = last_write_order(hash_ids(rows[ID]), rows[ID])
    return rows if len(last) == len(rows) else rows.take(np.sort(last))


def gather(table: pa.Table, rows: np.ndarray, each: Map = map) -> pa.Table:
    """The given distinct rows in one chunk. Each vector is copied once, however many chunks there are."""
    columns = []
    for name, column in zip(table.column_names, table.columns, strict=True):
        if column.num_chunks == 1:
            columns.append(column.chunk(0).take(rows))
        elif name == VECTOR and len(column) and not column.null_count:
            columns.append(_gather_vectors(column, rows, each))
        else:
            columns.append(column.combine_chunks().take(rows))
    return pa.Table.from_arrays(columns, schema=table.schema)


def _gather_vectors(column: pa.ChunkedArray, rows: np.ndarray, each: Map) -> pa.Array:
    # Arrow would join the chunks first. Rows that are not wanted all land on one spare row at the end.
    places = np.full(len(column), len(rows))
    places[rows] = np.arange(len(rows))
    matrices = [to_matrix(chunk) for chunk in column.chunks]
    gathered = np.empty((len(rows) + 1, column.type.list_size), matrices[0].dtype)
    ends = np.cumsum([len(matrix) for matrix in matrices])
    list(each(gathered.__setitem__, np.split(places, ends[:-1]), matrices))
    return from_matrix(gathered[:-1])
