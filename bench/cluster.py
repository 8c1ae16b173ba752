"""A throwaway local cluster, and loading generated data into any cluster, both as a user would."""

import os
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from joblib import Parallel, delayed

import medoid
from bench.generators.stream import Stream

BATCH_BYTES, BATCHES_A_TASK, WRITERS = 12 << 20, 2, min(8, os.cpu_count())


def command(*arguments: object) -> None:
    program = Path(sys.executable).with_name("medoid")
    subprocess.run([program, *map(str, arguments)], check=True, stdout=sys.stderr)


@contextmanager
def local_cluster(nodes: int, *options: str) -> Iterator[None]:
    """Inside, `medoid.Client()` reaches a new cluster. Its data goes in TMPDIR and is removed afterwards."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # so that a time-out cleans up too
    with tempfile.TemporaryDirectory(prefix="medoid-") as folder:
        os.environ["MEDOID_DIR"] = folder
        for name in "MEDOID_URL", "MEDOID_TOKEN":
            os.environ.pop(name, None)
        try:
            command("up", "--nodes", nodes, *options)
            yield
        finally:
            command("down")


def _insert(name: str, data: Stream, batch: int, start: int, stop: int) -> None:
    collection = medoid.Client().collection(name)
    for ids, vectors, attributes in data.batches(batch, start, stop):
        collection.insert(ids, vectors, **attributes)


def load(name: str, data: Stream, start: int = 0, stop: int | None = None, writers: int = WRITERS) -> None:
    """Generate the rows start:stop and insert them into the collection, from several processes."""
    stop = len(data) if stop is None else stop
    batch = BATCH_BYTES // (data.dim * data.dtype.itemsize)
    step = batch * BATCHES_A_TASK
    Parallel(writers)(
        delayed(_insert)(name, data, batch, first, min(first + step, stop))
        for first in range(start, stop, step)
    )
