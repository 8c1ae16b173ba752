"""A stored answer with a least gain keeps its picks, and gets their own columns."""

import numpy as np
import pytest

import medoid
from medoid.api.results import rescored
from tests.support.snapshot import Snapshot

ROW = np.arange(300)
VECTORS = np.random.default_rng(0).normal(size=(200, 32)).astype(np.float32)[ROW % 200]
# Copies that weigh 0.6 and 0.3 come to just under 0.9.
ATTRIBUTES = {"w": np.repeat([0.6, 0.9, 0.3], 100), "label": ROW, "half": ROW % 2}
OPTIONS = {"objective": "coverage", "threshold": 0.99, "weight": "w", "min_gain": 0.9}


@pytest.mark.parametrize("more", [{}, {"balance": "half"}, {"candidates": "true"}])
@pytest.mark.simulated
def test_other_columns_belong_to_the_stored_picks(client, name, more):
    rows = client.create_collection(name, dim=32, vector_type="float32", partitions=3)
    rows.insert(ROW, VECTORS, **ATTRIBUTES)
    first = rows.select(180, **OPTIONS, **more)
    again = rows.select(180, **OPTIONS, **more, columns=["label", "vector"])
    assert "root" not in [stage.name for stage in again.trace]
    assert again.ids == first.ids == again.columns["label"]
    assert (again.columns["vector"] == VECTORS[again.ids]).all()
    assert min(first.gains) >= 0.9


def test_the_columns_of_other_rows_are_refused():
    snapshot = Snapshot(100, 2)
    scored = snapshot.run(snapshot.job("score", columns=("row",)), ids=[3, 4])
    stored = medoid.Points(snapshot.vectors, snapshot.ids).score([snapshot.ids[4], snapshot.ids[3]])
    with pytest.raises(medoid.Error, match="not the result's picks"):
        rescored(stored.to_arrow(), scored, snapshot.job("score").schema)
