"""CPU milliseconds in which a node reads one partition of 200,000 x 768 float16.

python -m bench.reading [--repeats 7]
"""

import argparse
import os
import statistics
import tempfile
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa

from bench.corpus import Corpus
from medoid.rows.filters import columns_in, filter_mask
from medoid.rows.placement import Span, arrange
from medoid.rows.schema import ID, VECTOR, Schema, from_matrix, to_matrix
from medoid.storage import segment, writes
from medoid.storage.disk import Disk
from medoid.storage.index import Index, IndexedRows
from medoid.storage.live import Live
from medoid.storage.sorted_rows import SortedRows

ROWS, DIM = 200_000, 768
SCHEMA = Schema(dim=DIM, vector_type="float16", attributes={"source": "string", "day": "int64"})
FILTERS = {
    "0.02%": "source = 's39' and day >= 353",
    "1%": "source = 's11' and day >= 178",
    "12%": "source = 's00' and day >= 178",
    "all": None,
}
_IDS = np.random.default_rng(0).permutation(ROWS)
LAYOUTS = {
    "one segment": [_IDS],
    "and two of inserts": [_IDS, _IDS[:2000], _IDS[1990:2100]],
    "six segments": np.array_split(_IDS, 6),
    "forty segments": np.array_split(_IDS, 40),
}


def written(disk: Disk, epochs: list[np.ndarray]) -> Iterator[tuple[str, str]]:
    corpus, keys = Corpus(ROWS, DIM), []
    for epoch, ids in enumerate(epochs, 1):
        vectors = np.random.default_rng(epoch).integers(1, 15_000, (len(ids), DIM), np.uint16)
        rows = SCHEMA.arrow().empty_table().select([ID, VECTOR, *SCHEMA.attributes])
        rows = pa.table(
            {ID: ids, VECTOR: from_matrix(vectors.view(np.float16)), **corpus.attributes(ids)}, rows.schema
        )
        versions = writes.apply(writes.label([(arrange(rows, 1)[0], epoch, 0)]), keys, epoch).versions
        keys.append(versions.full.select(segment.KEYS))
        disk.write(name := f"segment-{epoch}", 1, (file := segment.pack_segment(versions)).data)
        yield name, file.digest


def read(disk: Disk, files: list[tuple[str, str]], where: str | None, index: Index | None = None) -> float:
    """As a task does, which then touches each row."""

    def opened(number: int) -> SortedRows:
        own.append(disk.rows(*files[number]))
        return own[-1]

    began, own = time.thread_time(), []
    if index:
        segments = [IndexedRows(index, lambda number, *rest: disk.peek(files[number][0], *rest), opened)]
    else:
        segments = list(map(opened, range(len(files))))
    live = Live(segments, Span(), len(files))
    assert len(live) == ROWS
    if where:
        live = live.where(SCHEMA, columns_in(where), partial(filter_mask, where, schema=SCHEMA))
    to_matrix(live.table(SCHEMA)[VECTOR])[:, 0].copy()
    for each in own:
        each.settle()
        each.release()
    del live, segments, own[:]
    return 1000 * (time.thread_time() - began)


def evicted(folder: str) -> int:
    """Drop its files from the page cache. Returns the bytes that this process has read from disks."""
    for path in Path(folder).iterdir():
        with path.open() as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return psutil.Process().io_counters().read_bytes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=7)
    repeats = range(parser.parse_args().repeats)
    for layout, epochs in LAYOUTS.items():
        with tempfile.TemporaryDirectory() as folder:
            files = list(written(disk := Disk(Path(folder)), epochs))
            began = time.thread_time()
            index = Index([disk.rows(*file) for file in files], Span(), SCHEMA.attributes)
            print(f"{layout}: its index takes {1000 * (time.thread_time() - began):.0f}")
            for name, where in FILTERS.items():
                cached = statistics.median(read(disk, files, where) for _ in repeats)
                indexed = statistics.median(read(disk, files, where, index) for _ in repeats)
                before, from_disk = evicted(folder), read(disk, files, where)
                size = (evicted(folder) - before) / 1e6
                read(disk, files, None)
                print(
                    f"  {name:6} {cached:6.1f}; by the index {indexed:6.1f};",
                    f"from disk {from_disk:6.1f}, {size:.0f} MB",
                )


if __name__ == "__main__":
    main()
