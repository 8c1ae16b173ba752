"""A value from Python is stored as it was given, or refused."""

import datetime as dt
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import medoid
from medoid.errors import BadRequest
from medoid.rows.attributes import cast_attribute
from medoid.rows.batches import from_arrays, from_json_rows, from_table
from medoid.rows.checks import check_rows, infer_schema
from medoid.rows.ids import cast_ids
from medoid.rows.schema import ID, VECTOR

DAY, NOON = dt.date(2024, 3, 1), dt.datetime(2024, 3, 2, 12)
SEEDED = settings(derandomize=True, database=None, deadline=None, max_examples=300)


def objects(values):
    return np.fromiter(values, object, len(values))


def ones(values):
    return np.ones((len(values), 2))


def table(column, count):
    return {"id": range(count), "emb": [[0.5, 1.5]] * count, "x": column}


WAYS = {
    "list": lambda values: from_arrays(None, ones(values), {"x": values}),
    "iterator": lambda values: from_arrays(None, ones(values), {"x": iter(values)}),
    "array": lambda values: from_arrays(None, ones(values), {"x": objects(values)}),
    "series": lambda values: from_arrays(None, ones(values), {"x": pd.Series(values, dtype=object)}),
    "dict": lambda values: from_table(table(values, len(values))),
    "frame": lambda values: from_table(pd.DataFrame(table(pd.Series(values, dtype=object), len(values)))),
    "struct": lambda values: from_table(table([{"y": one} for one in values], len(values))),
    "json": lambda values: from_json_rows([{"id": 1, "vector": [1, 2], "x": one} for one in values]),
}


def checked(batch):
    return check_rows(batch, infer_schema(batch))


def stored(batch):
    rows = checked(batch)
    return rows.column(2).to_pylist() if rows.num_columns > 2 else [None] * len(rows)


def meaning(value):
    """Equal only for the same value, in whatever type."""
    if pd.isna(value):
        return None
    if isinstance(value, dt.date):
        return pd.Timestamp(value)
    value = value.item() if isinstance(value, np.generic) and not isinstance(value, str) else value
    return isinstance(value, bool), value


KINDS = [
    st.booleans(),
    st.integers(-9, 9),
    st.integers(-(2**64), 2**64),
    st.integers(0, 2**63 - 1).map(np.int64),
    st.integers(0, 255).map(np.uint8),
    st.floats(),
    st.floats(width=32).map(np.float32),
    st.floats(width=16).map(np.float16),
    st.text("a\0é", max_size=3),
    st.dates(dt.date(1900, 1, 1), dt.date(2200, 1, 1)),
    st.datetimes(dt.datetime(1900, 1, 1), dt.datetime(2200, 1, 1)),
    st.sampled_from([None, pd.NaT, pd.NA]),
]
COLUMNS = st.lists(st.sampled_from(KINDS), min_size=1, max_size=3).flatmap(
    lambda kinds: st.lists(st.one_of(kinds), min_size=1, max_size=5)
)


@pytest.mark.parametrize("way", WAYS)
@SEEDED
@given(COLUMNS)
def test_drawn_values_are_kept_or_refused(way, values):
    try:
        found = stored(WAYS[way](values))
    except BadRequest:
        kinds = {type(one) for one in values if not pd.isna(one)}
        assert len(set(map(type, values))) > 1 or kinds == {int}
    else:
        assert list(map(meaning, found)) == list(map(meaning, values))


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ([0, np.float16(0.75)], [0, 0.75]),
        ([np.float16(0.5), 2049], [0.5, 2049]),
        ([DAY, NOON], [dt.datetime(2024, 3, 1), NOON]),
        ([DAY, pd.NaT], [DAY, None]),
        (["a", np.nan], ["a", None]),
        ([Decimal("0.5"), 2], [0.5, 2]),
    ],
)
def test_usual_mixtures_are_kept(way, values, expected):
    assert stored(WAYS[way](values)) == expected


@pytest.mark.parametrize("values", [[DAY, 5], [1.5, True], {7: "a", 8: "b"}, {"a", "b"}])
def test_what_has_no_one_reading_is_refused(values):
    with pytest.raises(BadRequest, match="'x'"):
        from_arrays(None, ones(values), {"x": values})


def test_vectors_keep_their_fractions_and_masks():
    batch = from_table({"id": [1, 2], "emb": [[np.float16(1.5), 0], [np.float16(2.25), np.float16(3.5)]]})
    assert checked(batch)[VECTOR].to_pylist() == [[1.5, 0], [2.25, 3.5]]
    masked = np.ma.array([[1.0, 2], [3, 4]], mask=[[0, 0], [0, 1]])
    for vectors in masked, list(masked):
        with pytest.raises(BadRequest, match="row 1"):
            medoid.Points(vectors)
    with pytest.raises(BadRequest, match="no order"):
        medoid.Points(masked.data, ids={"a", "b"})


@pytest.mark.parametrize("wrap", [list, iter, tuple, objects, pd.Series, pd.Index, np.array])
@SEEDED
@given(
    st.lists(st.integers(2, 2**63 - 1), min_size=1, max_size=4)
    | st.lists(st.integers(2**63, 2**64 - 1), min_size=1, max_size=4)
    | st.lists(st.text("a\0'é0", max_size=3).map("{}.".format), min_size=1, max_size=4)
)
def test_drawn_ids_are_kept(wrap, ids):
    texts = list(map(str, ids))
    assert cast_ids(wrap(ids), "string").to_pylist() == texts
    assert list(map(str, checked(from_arrays(wrap(ids), ones(ids)))[ID].to_pylist())) == texts


@pytest.mark.parametrize("kind", [pa.decimal128(38, 0), pa.decimal128(30, 2), pa.decimal256(50, 0)])
def test_whole_decimals_keep_every_digit_as_integers(kind):
    values = [1234567890123456789, -(2**63), None]
    column = pa.array([one and Decimal(one) for one in values], kind)
    assert cast_attribute("user", column, "int64").to_pylist() == values
    for other in Decimal("0.5"), Decimal(2**63):
        with pytest.raises(BadRequest, match="'user' is int64"):
            cast_attribute("user", pa.array([other]), "int64")
