"""A job under `rbf` that rescales its rows has stages of its own, which a cluster must run too."""

import numpy as np
import pytest

import medoid
from tests.support.shapes import groups_among_lone_rows

pytestmark = pytest.mark.simulated


def test_a_cluster_picks_among_tiny_vectors_as_one_process_does(client, name):
    vectors = groups_among_lone_rows(1e-25)
    collection = client.create_collection(name, dim=32, vector_type="float32", partitions=4)
    collection.insert(np.arange(len(vectors)), vectors)
    options = {"objective": "rbf", "gamma": 1e50, "merge_capacity": 1000, "given": [0]}
    result = collection.select(29, columns=["vector"], **options)
    assert result.value > 550 and result.request.gamma == 1e50
    assert result.ids == medoid.select(vectors, 29, partitions=4, **options).ids
    assert np.array_equal(result.columns["vector"], vectors[result.ids])
