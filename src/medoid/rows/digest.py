"""A digest of a set of rows that does not depend on their order, or on the writes that led to them.

It is built on a sum of one checksum for each row, so a write changes it without the other rows being read.
It tells accidents apart, and is no proof against forgery. Stored data depends on it, so it never changes.
"""

from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from xxhash import xxh3_64_intdigest, xxh3_128_hexdigest

from medoid.rows.placement import Span, hash_ids, mix, partition_of, unmix
from medoid.rows.ragged import Ragged
from medoid.rows.schema import HASH, ID, VECTOR, Schema, to_matrix

MODULUS = 1 << 64
_SAMPLE = 1024  # texts, which tell whether a column has few different ones


class Tally(NamedTuple):
    """For each partition of a span, a number of rows and the total of their checksums."""

    counts: tuple[int, ...]
    checksums: tuple[int, ...]

    @classmethod
    def of(cls, span: Span, hashes: np.ndarray, sums: np.ndarray, signs: np.ndarray | int = 1) -> "Tally":
        """Of rows with these hashes and checksums. Those with the sign -1 are taken away."""
        places, signs = partition_of(hashes, span.partitions) - span.first, np.asarray(signs, np.int64)
        counts, totals = np.zeros(span.width, np.int64), np.zeros(span.width, np.uint64)
        np.add.at(counts, places, signs)
        np.add.at(totals, places, sums * signs.view(np.uint64))  # modulo 2**64
        return cls(tuple(counts.tolist()), tuple(totals.tolist()))

    def plus(self, other: "Tally", sign: int = 1) -> "Tally":
        counts = (own + sign * more for own, more in zip(self.counts, other.counts, strict=True))
        sums = (
            (own + sign * more) % MODULUS for own, more in zip(self.checksums, other.checksums, strict=False)
        )
        return Tally(tuple(counts), tuple(sums))


def checksums(rows: pa.Table | Ragged) -> np.ndarray:
    """A uint64 for each row, of its HASH, VECTOR and attributes. A null counts as a missing attribute."""
    rows = rows if isinstance(rows, Ragged) else Ragged(rows)
    return mix(mix(_sums(rows), 1) ^ rows.full[HASH].to_numpy(), 2)


def count_differing(hashes: np.ndarray, sums: np.ndarray) -> int:
    """How many of the hashes come with more than one checksum."""
    hashes, sums = hashes[order := np.argsort(hashes, kind="stable")], sums[order]
    return len(np.unique(hashes[1:][(hashes[1:] == hashes[:-1]) & (sums[1:] != sums[:-1])]))


def count_differing_rows(rows: pa.Table) -> int:
    """How many IDs have different rows among these checked ones."""
    hashes = hash_ids(rows[ID])
    _, which, counts = np.unique(hashes, return_inverse=True, return_counts=True)
    return count_differing(hashes[twice := counts[which] > 1], _sums(Ragged(rows.filter(twice))))


def vector_hashes_in(sums: np.ndarray, rows: Ragged) -> np.ndarray:
    """From the checksums of rows that have all but their vectors."""
    hashes: np.ndarray = unmix(unmix(sums, 2) ^ rows.full[HASH].to_numpy(), 1) - _sums(rows)
    return hashes


def _sums(rows: Ragged) -> np.ndarray:
    sums = np.zeros(len(rows), np.uint64)
    for name in rows.names:
        if name == VECTOR or not name.startswith("$"):
            places, values = rows.cells(name)
            key = xxh3_64_intdigest(name.encode())
            sums[places] += hash_vectors(to_matrix(values)) if name == VECTOR else _hash_values(values, key)
    return sums


def hash_vectors(matrix: np.ndarray) -> np.ndarray:
    words: np.ndarray = matrix.view(np.uint16 if matrix.shape[1] * matrix.itemsize % 4 else np.uint32)
    return np.einsum("ij,j->i", words, mix(np.arange(words.shape[1]), 0) | np.uint64(1), dtype=np.uint64)


def _hash_values(values: pa.ChunkedArray, key: int) -> np.ndarray:
    if pa.types.is_large_string(values.type):
        if 8 * len(values[:_SAMPLE].unique()) > min(len(values), _SAMPLE):
            return hash_ids(values, key)
        labels = values.combine_chunks().dictionary_encode()  # each is hashed once
        return hash_ids(labels.dictionary, key)[labels.indices.to_numpy()]
    numbers = values.to_numpy()
    return mix(numbers.view(np.uint64) if numbers.itemsize == 8 else numbers, key)


def total(sums: np.ndarray) -> int:
    return int(sums.sum(dtype=np.uint64))


def rows_digest(schema: Schema, partitions: int, rows: int, checksum: int) -> str:
    """`checksum` is the total of the rows' checksums."""
    shape = {name: getattr(schema, name) for name in ("dim", "id_type", "vector_type", "attributes")}
    return xxh3_128_hexdigest(msgspec.json.encode([shape, partitions, rows, checksum], order="sorted"))
