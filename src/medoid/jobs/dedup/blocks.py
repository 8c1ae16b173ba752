"""Finding copies among more rows than a task can hold. They lie in *blocks*, which it reads again and again.

It keeps as many of them as its box can spare memory for. That changes only its time.
"""

from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa

from medoid.jobs.dedup.copies import Finder, Rows
from medoid.jobs.regions.numbering import by_bucket
from medoid.kernels.codes import Codes, Space
from medoid.rows.schema import VECTOR, to_matrix

_Piece = tuple[np.ndarray, Rows]
"""Where some rows are in a list, and those rows."""


class Blocks:
    """Stands in for a `Finder`. A list of rows is an array of their places in all the blocks, end to end."""

    def __init__(
        self, tables: Sequence[pa.Table], sizes: Sequence[int], finder: Finder, most_sites: int, spare: float
    ) -> None:
        """It holds about `most_sites` beside one block, and keeps `spare` bytes for later."""
        self._tables, self._finder, self._most_sites = tables, finder, most_sites
        self._starts = np.cumsum([0, *sizes])
        self._block = np.arange(len(sizes), dtype=np.min_scalar_type(len(sizes))).repeat(sizes)
        self._space = Space.around(vectors := to_matrix(tables[int(np.argmax(sizes))][VECTOR]), True)
        self._kept_codes: dict[int, Codes] = {}
        self._kept_vectors: dict[int, np.ndarray] = {}
        # Codes go first, since they are smaller and are needed more often.
        coded = self._starts[1:] * sum(each.nbytes for each in self._space.encode(vectors[:1]).arrays)
        self._keeps_codes, self._spare = coded <= spare, spare - coded[-1]

    def counts(self, points: np.ndarray, sites: np.ndarray) -> np.ndarray:
        found = np.zeros(len(sites))
        for among, held in self._joined(sites, with_vectors=False):
            for _, rows in self._by_block(points, with_vectors=False):
                found[among] += self._finder.counts(rows, held)
        return found

    def pairs(self, points: np.ndarray, sites: np.ndarray, room: int) -> tuple[np.ndarray, np.ndarray] | None:
        found, count = np.empty((room, 2), "<i4"), 0
        for site_at, held in self._joined(sites, with_vectors=True):
            for point_at, rows in self._by_block(points, with_vectors=True):
                if (pairs := self._finder.pairs(rows, held, room - count)) is None:
                    return None
                found[count : count + len(pairs[0])] = np.c_[point_at[pairs[0]], site_at[pairs[1]]]
                count += len(pairs[0])
        found[:count].view("<i8").sort(axis=0)  # by site and then by point, without a copy
        return found[:count, 0].copy(), found[:count, 1].copy()

    def _joined(self, places: np.ndarray, with_vectors: bool) -> Iterator[_Piece]:
        order, _ = by_bucket(self._block[places], len(self._tables))
        for start in range(0, len(order := order.astype(np.int32)), self._most_sites):
            some = order[start : start + self._most_sites]
            yield some, self._gathered(places[some], with_vectors)

    def _gathered(self, places: np.ndarray, with_vectors: bool) -> Rows:
        """The places must be in the order of their blocks."""
        vectors, codes = [], []
        for _, rows in self._by_block(places, with_vectors):
            vectors.append(rows.vectors[rows.places] if with_vectors else np.empty(0))
            codes.append(rows.codes)
        return Rows(np.concatenate(vectors), np.arange(len(places)), Codes.concatenate(codes))

    def _by_block(self, places: np.ndarray, with_vectors: bool) -> Iterator[_Piece]:
        order, offsets = by_bucket(self._block[places], len(self._tables))
        for block, some in enumerate(np.split(order := order.astype(np.int32), offsets[1:-1])):
            if len(some):
                yield some, self._rows(block, places[some] - self._starts[block], with_vectors)

    def _rows(self, block: int, own: np.ndarray, with_vectors: bool) -> Rows:
        is_coded, threads = block in self._kept_codes, self._finder.threads
        vectors = self._vectors(block) if with_vectors or not is_coded else np.empty(0)
        if not self._keeps_codes[block]:
            return Rows(vectors, own, self._space.encode(vectors[own], threads))
        if not is_coded:
            self._kept_codes[block] = self._space.encode(vectors, threads)
        return Rows(vectors, own, self._kept_codes[block][own])

    def _vectors(self, block: int) -> np.ndarray:
        if block in self._kept_vectors:
            return self._kept_vectors[block]
        if (vectors := to_matrix(self._tables[block][VECTOR])).nbytes <= self._spare:
            self._kept_vectors[block] = vectors.copy()  # or it would keep the block's IDs alive
            self._spare -= vectors.nbytes
        return vectors
