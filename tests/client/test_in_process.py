"""`medoid.select` and `medoid.Points`."""

import copy
import pickle
import subprocess
import sys

import numpy as np
import pandas as pd
import polars as pl
import pyarrow.parquet as pq
import pytest

import medoid
from bench import check
from bench.corpus import Corpus
from tests.client.helpers import clusters, table_of

DATA = Corpus(3000, dim=16)
VECTORS = DATA[:]
ATTRIBUTES = DATA.attributes(np.arange(len(DATA)))


@pytest.mark.parametrize(
    "objective", [{}, {"objective": "rbf", "gamma": 2.0}, {"objective": "coverage", "threshold": 0.8}]
)
def test_the_value_is_exact(objective):
    result = medoid.select(VECTORS, k=np.int64(40), partitions=3, **objective)
    assert len(set(result.ids)) == result.k == 40
    assert result.points == 3000
    assert result.value == pytest.approx(check.value(VECTORS, VECTORS[result.ids], **objective), rel=1e-9)
    assert result.value == pytest.approx(sum(result.gains), rel=1e-9)


def test_every_kind_of_input_gives_the_same_subset():
    table = table_of(VECTORS, **ATTRIBUTES)
    frame = pd.DataFrame({"id": range(3000), "emb": list(VECTORS), **ATTRIBUTES})
    shuffled = np.random.default_rng(0).permutation(3000)
    shuffled_attributes = {name: values[shuffled] for name, values in ATTRIBUTES.items()}
    options = {"k": 20, "where": "day < 200", "partitions": 2}
    results = [
        medoid.select(VECTORS, attributes=ATTRIBUTES, **options),
        medoid.select(VECTORS.tolist(), attributes=ATTRIBUTES, **options),
        medoid.select(np.asfortranarray(VECTORS, np.float64), attributes=ATTRIBUTES, threads=1, **options),
        medoid.select(VECTORS[shuffled], ids=shuffled, attributes=shuffled_attributes, **options),
        medoid.select(table, **options),
        medoid.select(frame, **options),
        medoid.select(frame.iloc[shuffled], **options),
        medoid.select(pl.from_arrow(table), **options),
    ]
    assert len({(tuple(result.ids), result.value, result.snapshot_digest) for result in results}) == 1


def test_a_later_selection_builds_on_an_earlier_result(tmp_path):
    points = medoid.Points(VECTORS)
    first = points.select(10)
    first.write(tmp_path / "first.csv")
    more = points.select(10, given=first)
    assert not set(more.ids) & set(first.ids)
    assert more.given_value == pytest.approx(first.value)
    assert more.value == pytest.approx(points.score(first.ids + more.ids).value)
    for given in (tmp_path / "first.csv", np.array(first.ids), set(first.ids), pd.Series(first.ids)):
        again = points.select(10, given=given)
        assert (again.ids, again.lists) == (more.ids, more.lists)


def test_weights_move_the_pick():
    vectors, labels = clusters([90, 10])
    points = medoid.Points(vectors, attributes={"worth": np.where(labels, 100.0, 1.0)})
    assert labels[points.select(1).ids] == 0
    assert labels[points.select(1, weight="worth").ids] == 1


def test_an_attribute_cannot_shadow_a_column_of_the_result():
    table = table_of(VECTORS[:50], key=[f"k{n}" for n in range(50)], gain=np.arange(50))
    result = medoid.select(table, 3, id_column="key", columns=["id", "gain"])
    assert result.to_arrow().column_names == ["id", "gain", "represents", "id_", "gain_"]
    assert result.ids == [f"k{n}" for n in result.columns["id_"]]


def test_a_result_survives_parquet_copying_and_other_processes(tmp_path):
    result = medoid.select(VECTORS, 5, attributes=ATTRIBUTES, columns="source")
    result.write(tmp_path / "picks.parquet")
    saved = medoid.Result.from_arrow(pq.read_table(tmp_path / "picks.parquet"))
    for twin in (saved, copy.copy(result), copy.deepcopy(result), pickle.loads(pickle.dumps(result))):
        assert twin == result
        assert twin.to_arrow() == result.to_arrow()


@pytest.mark.parametrize(
    ("vectors", "options", "cause"),
    [
        (VECTORS, {"k": 0}, "k must be"),
        (VECTORS, {"k": 2.5}, "k cannot be"),
        (VECTORS, {"k": 1, "sed": 1}, "no option 'sed'"),
        (VECTORS, {"k": 1, "objective": "euclid"}, "objective"),
        (VECTORS, {"k": 1, "where": "colour = 1"}, "colour"),
        (VECTORS, {"k": 1, "given": [3000]}, "3000"),
        (VECTORS, {"k": 1, "given": 7}, "IDs must be a list"),
        (VECTORS, {"k": 1, "columns": 7}, "columns"),
        (VECTORS, {"k": 1, "ids": [1, 2]}, "2 IDs"),
        (VECTORS, {"k": 1, "partitions": 0}, "partitions"),
        (VECTORS[0], {"k": 1}, "2-D"),
        (VECTORS[:0], {"k": 1}, "no vectors"),
        (np.array([[1.0, 2.0], [np.nan, 1.0]]), {"k": 1}, "row 1.*NaN"),
    ],
)
def test_a_bad_call_names_its_cause(vectors, options, cause):
    with pytest.raises(medoid.BadRequest, match=cause):
        medoid.select(vectors, **options)


def test_a_time_out_refuses_the_job():
    with pytest.raises(medoid.Unavailable, match="time-out"):
        medoid.select(VECTORS, 5, timeout=1e-9)


def test_the_package_and_the_help_load_no_heavy_library():
    code = "import sys, medoid.cli.main as m; m.run(['--help']); sys.exit('numpy' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True, capture_output=True)
    assert all(getattr(medoid, name) for name in medoid.__all__)
