"""Imports that never pause are merged as they go."""

import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.data.helpers import DIM, Tracked

pytestmark = pytest.mark.simulated

IMPORTS, ROWS = 30, 20


def test_their_segments_stay_few(cluster, tmp_path):
    points, client = Tracked(cluster, partitions=1), cluster.client()
    for number in range(IMPORTS):
        vectors = np.random.default_rng(number).normal(size=(ROWS, DIM)).astype("f4")
        rows = pa.table({"id": np.arange(ROWS) + ROWS * number, "vector": list(vectors)})
        pq.write_table(rows, path := tmp_path / f"{number}.parquet")
        client.import_files(points.name, path)
        time.sleep(1)
    assert max(len(tablet.segments) for tablet in points.layout().tablets) <= IMPORTS // 2
    assert client.collection(points.name).snapshot().rows == IMPORTS * ROWS
