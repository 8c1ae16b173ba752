"""Promise 1 for `medoid import`: whatever fails midway, every row takes effect exactly once."""

import contextlib
import json
import signal
import subprocess

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from tests.faults.user import Access
from tests.support.cluster import MEDOID

FILES, ROWS_EACH, DIM = 150, 1000, 32
STEP = 800  # so each file writes the last 200 IDs of the one before again
DISTINCT = STEP * (FILES - 1) + ROWS_EACH


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    """The folder, and the vector that each ID must end with: that of the later file."""
    folder, rng = tmp_path_factory.mktemp("files"), np.random.default_rng(0)
    last = np.zeros((DISTINCT, DIM), np.float32)
    for number in range(FILES):
        ids = np.arange(ROWS_EACH) + number * STEP
        last[ids] = rng.normal(size=(ROWS_EACH, DIM))
        vectors = pa.FixedSizeListArray.from_arrays(last[ids].ravel(), DIM)
        pq.write_table(pa.table({"id": ids, "vector": vectors}), folder / f"{number:03}.parquet")
    return folder, last


@pytest.fixture
def target(start_cluster):
    cluster = start_cluster(nodes=6, machines=3)
    return cluster, cluster.client().create_collection("rows", DIM, partitions=12)


@contextlib.contextmanager
def halted_import(cluster, collection, folder):
    """An importer that is stopped in mid-flight, so that a fault is sure to land inside the import."""

    def written():
        return sum(info.rows for info in collection.imports())

    before, command = written(), [*MEDOID, "import", "rows", str(folder), "--json"]
    with subprocess.Popen(command, env=cluster.env, stdout=subprocess.PIPE) as importer:
        try:
            # It runs in short bursts, so that it cannot finish between two looks.
            while written() < before + 10 * ROWS_EACH:
                importer.send_signal(signal.SIGCONT)
                with pytest.raises(subprocess.TimeoutExpired):
                    importer.wait(0.02)
                importer.send_signal(signal.SIGSTOP)
            yield importer
        finally:
            importer.kill()


def rows_of(cluster, snapshot):
    return Access(cluster.urls, cluster.token).rows("rows", snapshot)


def check_rows(cluster, collection, reply, vectors):
    assert reply["rows"] == FILES * ROWS_EACH and not reply["others_unfinished"]
    snapshot = collection.snapshot("done")
    assert snapshot.rows == DISTINCT
    table = rows_of(cluster, "done").sort_by("$id")
    assert np.array_equal(table["$id"], np.arange(DISTINCT))
    assert np.array_equal(table["$vector"].combine_chunks().flatten(), vectors.ravel())


@pytest.mark.parametrize(("fault", "machine"), [("kill", "m0"), ("pause", "m1"), ("wipe", "m2")])
def test_an_import_finishes_while_a_machine_is_gone(target, files, fault, machine):
    (cluster, collection), (folder, vectors) = target, files
    with halted_import(cluster, collection, folder) as importer:
        getattr(cluster, fault)(machine)
        importer.send_signal(signal.SIGCONT)
        output, _ = importer.communicate(timeout=300)
    assert importer.returncode == 0
    reply = json.loads(output)
    assert reply["replaced"] == FILES * ROWS_EACH - DISTINCT
    check_rows(cluster, collection, reply, vectors)


def test_a_killed_import_resumes_and_writes_nothing_twice(target, files):
    (cluster, collection), (folder, vectors) = target, files
    with halted_import(cluster, collection, folder):
        pass
    with halted_import(cluster, collection, folder):
        cluster.kill("m1")
    with pytest.raises(medoid.Conflict):
        collection.snapshot("early")

    (stopped,) = collection.imports()
    assert 0 < stopped.rows < FILES * ROWS_EACH and collection.snapshot("part", partial=True).rows == 0
    changed = np.arange(STEP // 2, DISTINCT, STEP)  # one row of each file, written or not
    vectors = vectors.copy()
    vectors[changed] *= -1
    collection.insert(changed, vectors[changed])

    reply = cluster.json("import", "rows", folder)
    assert reply["resumed"] >= stopped.rows >= 10 * ROWS_EACH
    assert reply["gave_way"] == len(changed)
    assert reply["replaced"] == FILES * ROWS_EACH - DISTINCT
    check_rows(cluster, collection, reply, vectors)
