"""A delete is cut into requests by its bytes, as well as by its IDs."""

import numpy as np
import pytest

from medoid.client import collection
from medoid.coordinator.http import bodies

pytestmark = pytest.mark.simulated

BODY = 2 << 20


@pytest.mark.parametrize("purge", [False, True])
@pytest.mark.parametrize("filler", ["x", "語", "\x01", '"'], ids=["plain", "wide", "control", "quote"])
def test_ids_that_pass_one_body_are_all_deleted(client, name, world, monkeypatch, filler, purge):
    ids = [f"{row}{filler * (4000 // len(filler.encode()))}." for row in range(600)]
    points = client.create_collection(name, 2, id_type="string", partitions=1)
    points.insert(["stays", *ids], np.ones((len(ids) + 1, 2)))
    with world.everywhere():
        for module in bodies, collection:
            monkeypatch.setattr(module, "MAX_BODY", BODY, raising=False)
    assert points.delete(ids, purge=purge).rows == len(ids)
    assert points.select(1).ids == ["stays"] and points.snapshot().rows == 1
