"""Promise 4, past what the cluster can survive: a job waits or is refused, and never answers from a part."""

import numpy as np
import pytest

import medoid
from tests.faults.model import shapes

SHAPE = shapes("missing", scale=0.25)[0]
JOB = {"k": 50, "snapshot": "v1", "recompute": True}


@pytest.fixture
def loaded(start_cluster):
    """No one node holds every partition."""
    cluster = start_cluster(nodes=6, machines=3)
    collection = cluster.client().create_collection("rows", SHAPE.dim, partitions=64)
    collection.insert(np.arange(SHAPE.rows), SHAPE.make(range(SHAPE.rows), 1).vectors.astype("float32"))
    collection.snapshot("v1")
    right = collection.select(**JOB)
    cluster.wait_healthy()
    return cluster, collection, right


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_job_waits_for_partitions_that_are_out_of_reach(loaded, fault):
    cluster, collection, right = loaded
    nodes = [slot.name for slot in cluster.slots("node")][1:]
    getattr(cluster, fault)(*nodes)
    waiting = collection.submit(**JOB)
    with pytest.raises(medoid.Unavailable):
        collection.select(**JOB, timeout=8)
    assert not waiting.done()
    cluster.resume(*nodes)
    cluster.up()
    result = waiting.wait()
    assert (result.ids, result.value, result.points) == (right.ids, right.value, SHAPE.rows)


def test_without_the_manifest_an_accepted_job_waits_and_a_new_one_is_refused(loaded):
    cluster, collection, right = loaded
    for url in cluster.urls:
        medoid.Client(url, cluster.token).collection("rows").describe("v1")
    cluster.kill("node")
    waiting = collection.submit(**JOB)
    cluster.restart("coordinator")  # so that none remembers the manifest
    for url in cluster.urls:
        medoid.Client(url, cluster.token).collections()
    with pytest.raises(medoid.Unavailable):
        medoid.Client(cluster.urls, cluster.token, patience=10).collection("rows").select(**JOB)
    assert not waiting.done()
    cluster.up()
    result = waiting.wait()
    assert (result.ids, result.value, result.points) == (right.ids, right.value, SHAPE.rows)


def test_a_job_is_refused_when_every_copy_is_gone(loaded):
    cluster, collection, _ = loaded
    cluster.wipe(*[slot.name for slot in cluster.slots("node")][1:])
    cluster.up()
    for snapshot in ("v1", None):
        with pytest.raises(medoid.Unavailable):
            collection.select(**JOB | {"snapshot": snapshot}, timeout=8)
    assert not cluster.status()["healthy"]


def test_a_job_is_refused_when_every_copy_has_a_flipped_bit(loaded):
    cluster, collection, _ = loaded
    vector = SHAPE.make([7], 1).vectors.astype("float32").tobytes()
    flipped = 0
    for path in [path for slot in cluster.slots("node") for path in cluster.data_dir(slot.name).rglob("*")]:
        if path.is_file() and (at := path.read_bytes().find(vector)) >= 0:
            with path.open("r+b") as file:
                file.seek(at)
                flipped += file.write(bytes([vector[0] ^ 1]))
    assert flipped >= 3
    with pytest.raises(medoid.Unavailable):
        collection.select(**JOB, timeout=8)
