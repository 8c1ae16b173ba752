"""A node checks a large Arrow write, and must do with it just what a coordinator does with a small one."""

import numpy as np
import pyarrow as pa
import pytest

import medoid
from medoid.api.jobs import ARROW
from medoid.rows.ipc import encode_table

pytestmark = pytest.mark.simulated

ROWS, DIM = 12_000, 64
VECTORS = np.random.default_rng(0).normal(size=(ROWS, DIM)).astype("f4")


def table(vectors=VECTORS, **columns):
    embedding = pa.FixedSizeListArray.from_arrays(vectors.ravel(), DIM)
    return pa.table({"key": np.arange(ROWS) % 11_000, "embedding": embedding, **columns})


def post(cluster, name, rows, **query):
    return cluster.transport().call(
        "POST",
        f"/v1/collections/{name}/rows",
        query={"id_column": "key", "vector_column": "embedding", **query},
        body=bytes(encode_table(rows)),
        headers={"Content-Type": ARROW},
    )


@pytest.mark.parametrize("unfolds", [False, True])
def test_one_large_write_stores_what_many_small_ones_do(cluster, unfolds):
    text = pa.DictionaryArray.from_arrays(np.zeros(ROWS, "i1"), ["x" * (1000 if unfolds else 1)])
    rows, client = table(score=np.arange(ROWS, dtype="f4"), text=text), cluster.client()
    large, small = (client.create_collection(f"{size}-{unfolds}", DIM, partitions=5) for size in "LS")
    for _ in range(2):
        assert post(cluster, large.name, rows, request_id="once")["rows"] == ROWS
    for start in range(0, ROWS, 1000):
        post(cluster, small.name, rows[start : start + 1000])
    assert large.snapshot().rows == 11_000
    assert large.snapshot().digest == small.snapshot().digest
    assert client.collection(large.name).schema == client.collection(small.name).schema


def test_a_bad_row_refuses_a_large_write_by_name(cluster):
    collection = cluster.client().create_collection("spoiled", DIM)
    vectors = VECTORS.copy()
    vectors[7_777, 3] = np.nan
    with pytest.raises(medoid.BadRequest, match="7777"):
        post(cluster, "spoiled", table(vectors))
    assert collection.snapshot().rows == 0


def test_a_large_write_passes_a_paused_node(cluster):
    collection = cluster.client().create_collection("patient", DIM)
    cluster.pause("node-0")
    try:
        for _ in range(4):
            post(cluster, "patient", table())
    finally:
        cluster.resume("node-0")
    assert collection.snapshot().rows == 11_000
