"""The panel's data sets. Each is made once, and kept in $MEDOID_BENCH_CACHE."""

import zlib
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import numpy as np

from bench.corpus import Corpus
from bench.generators import real
from bench.generators.stream import Stream

ROWS_AT_ONCE = 100_000
MOST_KEPT_ROWS = 10_000_000


class Embedded(Stream):
    """Evenly spaced rows of a real data set."""

    def __init__(self, name: str, points: int, dim: int) -> None:
        super().__init__(points, dim, 0, "float16")
        self.name = name

    @cached_property
    def source(self) -> np.ndarray:
        return real.load(self.name)

    def make(self, ids: np.ndarray) -> np.ndarray:
        return self.source[ids * len(self.source) // self.points]


class CorpusQuarter(Stream):
    """Every fourth of 10M rows of the corpus, and the first 2,500 picks of greedy on all of them."""

    def __init__(self) -> None:
        picks = np.load(Path(__file__).with_name("corpus-10m-picks.npy"))
        self.corpus, self.rows = Corpus(10_000_000), np.union1d(np.arange(0, 10_000_000, 4), picks)
        super().__init__(len(self.rows), 64, 0)

    def make(self, ids: np.ndarray) -> np.ndarray:
        return self.corpus.make(self.rows[ids])


@dataclass(frozen=True)
class Data:
    name: str
    stream: Stream

    @property
    def is_real(self) -> bool:
        return isinstance(self.stream, Embedded)

    @property
    def is_streamed(self) -> bool:
        return len(self.stream) > MOST_KEPT_ROWS

    @property
    def bytes(self) -> int:
        return len(self.stream) * self.stream.dim * self.stream.dtype.itemsize

    def path(self) -> Path:
        # A generator that has changed gets a new file. Real rows would take a model to make again.
        mark = 0 if self.is_real else zlib.crc32(self.stream[:: len(self.stream) // 64].tobytes())
        return real.cache_dir() / f"panel-{self.name}-{len(self.stream)}-{mark:08x}.npy"

    def load(self) -> np.ndarray | Stream:
        if self.is_streamed:
            return self.stream
        return np.asarray(np.load(real.built(self.path(), self._write), mmap_mode="r"))

    def _write(self, path: Path) -> None:
        stream = self.stream
        rows = np.lib.format.open_memmap(path, "w+", stream.dtype, (len(stream), stream.dim))
        for ids, vectors, _ in stream.batches(ROWS_AT_ONCE):
            rows[ids] = vectors
        rows.flush()
