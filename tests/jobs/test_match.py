"""`match` in process, against NumPy."""

import numpy as np
import pytest

import medoid
from medoid.jobs.match import plan
from tests.support.copies import unit, with_copies

VECTORS, OTHERS = np.split(with_copies(1_500)[0], [1_200])
VECTORS = VECTORS.astype(np.float16)
COSINES = unit(VECTORS) @ unit(OTHERS).T
BEST = COSINES.max(1)


@pytest.fixture(autouse=True)
def small_steps(monkeypatch):
    for name, value in ("_BLOCK_BYTES", 7_000), ("_JOINED_ROWS", 50), ("_JOINED_TASKS", 4):
        monkeypatch.setattr(plan, name, value)


@pytest.mark.parametrize("partitions", [1, 23])
@pytest.mark.parametrize(
    ("options", "wanted"),
    [
        ({"above": 0.9}, np.flatnonzero(BEST >= 0.9)),
        ({"above": -1}, range(1_200)),
        ({"above": 1}, []),
        ({"below": 0.6}, np.flatnonzero(BEST < 0.6)),
        ({"below": -1}, []),
        ({"below": 0.6, "where": "n < 9"}, np.flatnonzero(BEST[:9] < 0.6)),
        ({"top": 40}, np.argsort(-BEST)[:40]),
        ({"top": 5_000}, np.argsort(-BEST)),
    ],
)
def test_it_gives_exactly_the_rows_that_pass(options, wanted, partitions):
    found = medoid.match(VECTORS, OTHERS, attributes={"n": range(1_200)}, partitions=partitions, **options)
    row, nearest, similarity = (column.to_numpy() for column in found.to_arrow().columns)
    assert list(row if "top" in options else np.sort(row)) == list(wanted)
    assert (nearest == COSINES.argmax(1)[row]).all()
    assert np.allclose(similarity, BEST[row], rtol=0, atol=1e-12)
    assert (found.points, found.rows) == (9 if "where" in options else 1_200, len(row))


def test_a_row_at_the_threshold_is_above_it_and_not_below():
    others = {"id": ["a", "b"], "vector": VECTORS[[7, 7]]}
    assert medoid.match(VECTORS, others, above=1).to_arrow().to_pylist() == [
        {"id": 7, "nearest": "a", "similarity": 1}
    ]
    assert set(medoid.match(VECTORS, others, below=1).ids) == set(range(1_200)) - {7}


@pytest.mark.parametrize(
    ("others", "options", "cause"),
    [
        (OTHERS, {}, "exactly one"),
        (OTHERS, {"above": 0.5, "top": 3}, "exactly one"),
        (OTHERS, {"below": 90}, "from -1 to 1"),
        (OTHERS, {"top": 0}, "--top must"),
        (OTHERS[:, :5], {"top": 1}, "have 5 numbers"),
        (OTHERS[:0], {"top": 1}, "no rows to match"),
        (0 * OTHERS, {"top": 1}, "all zeros"),
    ],
)
def test_a_bad_request_is_refused(others, options, cause):
    with pytest.raises(medoid.BadRequest, match=cause):
        medoid.match(VECTORS, others, **options)
