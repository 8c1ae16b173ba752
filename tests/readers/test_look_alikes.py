"""Ordinary inputs that resemble a broken one are read, and those with two readings are refused."""

import numpy as np
import pandas as pd
import pytest

import medoid
from medoid.errors import BadRequest
from medoid.readers import read_ids
from medoid.rows.schema import ID
from tests.readers.saving import IDS, ROWS, X, jsonl, npy, parquet, raw, read

pytestmark = pytest.mark.usefixtures("in_own_folder")


def test_a_list_with_an_id_and_ids_is_refused():
    jsonl("a.jsonl", {"id": 7, "ids": [1, 2, 3]})
    with pytest.raises(BadRequest, match="either may be meant"):
        read_ids("a.jsonl", "int64")


def test_numbered_batches_of_one_row_keep_their_rows_ids():
    jsonl("a.jsonl", *({"id": n, "ids": [IDS[n]], "embeddings": [ROWS[n]]} for n in range(len(IDS))))
    assert read("a.jsonl")[ID] == IDS


def test_attributes_may_be_named_like_the_notes_of_a_batch():
    columns = {"shape": ["round"] * len(IDS), "included": [True] * len(IDS)}
    jsonl("a.jsonl", {"ids": IDS, "embeddings": ROWS, **columns})
    assert columns.items() <= read("a.jsonl").items()


@pytest.mark.parametrize(("name", "form", "missing"), [("a.csv", '"{}"', ""), ("a.jsonl", "[{}]", "[]")])
def test_a_missing_vector_among_bare_ones_is_a_bad_row(name, form, missing):
    lines = [missing if number == 3 else form.format(row) for number, row in enumerate(ROWS)]
    raw(name, "".join(line + "\n" for line in lines).encode())
    with pytest.raises(BadRequest, match="row 3"):
        read(name)


@pytest.mark.parametrize("shape", [(2048, 512), (512, 30)])
def test_tall_features_whose_rows_differ_in_scale_are_read(shape):
    random = np.random.default_rng(0)
    npy("a.npy", random.random(shape) * random.lognormal(size=(shape[0], 1)))
    assert len(read("a.npy")[ID]) == shape[0]


def test_a_column_of_lists_may_be_empty_in_one_shard():
    parquet("d/a.parquet", id=IDS[:6], emb=ROWS[:6], tags=[["x"]] * 6)
    pd.DataFrame({"id": IDS[6:], "emb": ROWS[6:], "tags": np.nan}).to_parquet("d/b.parquet")
    assert read()[ID] == IDS


def test_a_frame_is_no_column_of_ids():
    with pytest.raises(BadRequest, match="is no column"):
        medoid.Points(X, ids=pd.DataFrame({"id": IDS}))


def test_a_pair_of_rows_keeps_a_shape_that_begins_with_two():
    jsonl("a.jsonl", {"ids": IDS[:2], "embeddings": ROWS[:2], "shape": [2, 3]})
    assert read("a.jsonl")["shape"] == [2, 3]
