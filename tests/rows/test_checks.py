import contextlib
import datetime
import decimal
import random

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from medoid.errors import BadRequest, Conflict, TooLarge
from medoid.rows.attributes import attributes_of, merge_attributes
from medoid.rows.batches import from_arrays, from_ipc, from_json_rows, from_table
from medoid.rows.checks import check_rows, infer_schema, split_rows, with_attributes
from medoid.rows.ids import cast_ids
from medoid.rows.ipc import encode_table
from medoid.rows.placement import arrange
from medoid.rows.schema import ID, VECTOR, Schema, to_matrix
from tests.support.memory import memory_cap

MATRIX = np.arange(1, 13, dtype=np.float32).reshape(4, 3)


def checked(batch):
    return check_rows(batch, infer_schema(batch))


@pytest.mark.parametrize(
    "flavour", [pa.list_, pa.large_list, pa.list_view, pa.large_list_view, lambda t: pa.list_(t, 3)]
)
@pytest.mark.parametrize("values", [pa.float16(), pa.float32(), pa.float64(), pa.uint8()])
def test_every_list_flavour(flavour, values):
    lists = pa.array(list(MATRIX.astype(values.to_pandas_dtype())), pa.list_(values))
    table = pa.table({"id": range(4), "emb": pa.array(lists.to_pylist(), flavour(values))})
    rows = checked(from_table(pa.concat_tables([table[1:2], table[:0], table[2:]])))
    assert np.array_equal(to_matrix(rows[VECTOR]), MATRIX[1:])
    assert to_matrix(rows[VECTOR]).dtype == (np.float16 if values == pa.float16() else np.float32)


def test_frames_tensors_and_odd_arrays_agree():
    ids, source = list("abcd"), list("xyxy")
    tensor = pa.FixedShapeTensorArray.from_numpy_ndarray(MATRIX)
    frame = pl.DataFrame({"id": ids, "v": MATRIX, "source": pl.Series(source, dtype=pl.Categorical)})
    batches = [
        from_table(pd.DataFrame({"id": ids, "v": list(MATRIX), "source": pd.Categorical(source)})),
        from_table(pd.DataFrame({"id": ids, "v": list(MATRIX), "source": source}, index=[9, 2, 5, 1])),
        from_table(frame),
        from_table(pa.table({"id": ids, "v": tensor, "source": source})),
        from_arrays(frame["id"], frame["v"], {"source": frame["source"]}),
        from_arrays(pd.Series(ids), pd.Series(list(MATRIX)), {"source": pd.Series(source)}),
        from_arrays(np.array(ids), np.asfortranarray(MATRIX.astype(">f8")), {"source": np.array(source)}),
        from_json_rows(
            [
                {"id": i, "vector": v.tolist(), "source": s}
                for i, v, s in zip(ids, MATRIX, source, strict=True)
            ]
        ),
    ]
    for batch in batches:
        assert checked(batch).to_pydict() == {ID: ids, VECTOR: MATRIX.tolist(), "source": source}


def test_sound_float16_vectors_are_not_copied():
    matrix = MATRIX.astype(np.float16)
    assert np.shares_memory(to_matrix(checked(from_arrays(None, matrix))[VECTOR]), matrix)


def test_every_float16_value_is_judged_rightly():
    matrix = np.arange(2**16, dtype=np.uint16).view(np.float16).reshape(-1, 1)
    rows, _ = split_rows(from_arrays(None, matrix), Schema(dim=1, vector_type="float16"))
    assert rows[ID].to_pylist() == np.flatnonzero(np.isfinite(matrix) & (matrix != 0)).tolist()


@pytest.mark.parametrize(
    ("bad_id", "vector", "reason"),
    [
        ("x", [1, float("nan")], "NaN"),
        ("x", [-float("inf"), 1], "infinity"),
        ("x", [1e39, 1], "too large for float32"),
        ("x", [None, 1], "holds a null"),
        ("x", None, "vector is missing"),
        ("x", [0, -0.0], "all zeros"),
        ("x", [1e-60, 0], "all zeros"),
        ("x", [1, 2, 3], "3 values, not 2"),
        ("x", [], "0 values, not 2"),
        (None, [1, 2], "ID is missing"),
        ("", [1, 2], "ID is missing"),
        pytest.param("x" * 4097, [1, 2], "longer than", id="long"),
    ],
)
def test_a_bad_row_is_refused_or_split_off(bad_id, vector, reason):
    batch = from_arrays(["a", bad_id, "c"], [[1, 2], vector, [3, 4]], {"n": [0, 1, 2]})
    schema = infer_schema(batch)
    with pytest.raises(BadRequest, match=f"row 1.*{reason}"):
        check_rows(batch, schema)
    rows, bad = split_rows(batch, schema)
    assert rows.to_pydict() == {ID: ["a", "c"], VECTOR: [[1, 2], [3, 4]], "n": [0, 2]}
    assert [(row.row, row.id) for row in bad] == [(1, bad_id)]


def test_float16_takes_wider_vectors_only_without_loss():
    schema = Schema(dim=3, vector_type="float16")
    assert np.array_equal(to_matrix(check_rows(from_arrays(None, MATRIX), schema)[VECTOR]), MATRIX)
    with pytest.raises(BadRequest, match="float16"):
        check_rows(from_arrays(None, MATRIX / 10), schema)


def test_limits_on_dimension():
    assert infer_schema(from_arrays(None, np.ones((1, 4096)))).dim == 4096
    with pytest.raises(TooLarge):
        infer_schema(from_arrays(None, [[1] * 4097]))
    with pytest.raises(BadRequest, match="2-D"):
        from_arrays(None, np.ones(5))


def test_attribute_types():
    attributes = {
        "small": np.array([1], np.uint8),
        "price": [decimal.Decimal("1.5")],
        "nan": np.array([np.nan], np.float16),
        "when": pa.array([3_600_000_000_999], pa.timestamp("ns", "Asia/Tokyo")),
        "nothing": [None],
        "same": "web",
    }
    assert checked(from_arrays([1], [[1]], attributes)).drop_columns([ID, VECTOR]).to_pylist() == [
        {"small": 1, "price": 1.5, "nan": None, "when": datetime.datetime(1970, 1, 1, 1), "same": "web"}
    ]


def test_attributes_merge_or_clash():
    schema = Schema(dim=1, attributes={"day": "date", "n": "int64", "x": "float64"})
    rows = check_rows(from_arrays([1], [[1]], {"x": [2], "day": ["2024-01-31"], "new": [True]}), schema)
    merged = Schema(dim=1, attributes=merge_attributes(schema.attributes, attributes_of(rows.schema)))
    assert with_attributes(rows, merged).to_pylist() == [
        {ID: 1, VECTOR: [1], "day": datetime.date(2024, 1, 31), "n": None, "new": True, "x": 2.0}
    ]
    for clash in ({"n": ["1"]}, {"n": [1.5]}, {"x": [2**53 + 1]}, {"day": ["soon"]}):
        with pytest.raises(Conflict, match=f"attribute '{next(iter(clash))}' is"):
            check_rows(from_arrays([1], [[1]], clash), schema)
    for name, values in [("$hash", [1]), ("", [1]), ("tags", [["a"]])]:
        with pytest.raises(BadRequest, match="attribute"):
            check_rows(from_arrays([1], [[1]], {name: values}), schema)


def test_ids_convert_only_without_loss():
    assert cast_ids(["20", "-9223372036854775808"], "int64").to_pylist() == [20, -(2**63)]
    assert cast_ids(np.array([20.0]), "string").to_pylist() == ["20"]
    assert cast_ids({7}, "int64").to_pylist() == [7]
    unusable = [["020"], ["9223372036854775808"], [1.5], [2.0**53], [None], [True], [1, "a"], [2**64], "12"]
    for ids in [*unusable, np.array([2**63], np.uint64), np.ones((2, 2), int), [1, True]]:
        with pytest.raises(BadRequest):
            cast_ids(ids, "int64")


@pytest.mark.parametrize("compression", [None, "zstd"])
def test_ipc_that_claims_more_than_it_holds_is_refused(compression):
    table = from_arrays(None, np.ones((1000, 4096), np.float32))
    sink = pa.BufferOutputStream()
    if compression is None:
        table = pa.table({ID: pa.nulls(10**7), VECTOR: pa.nulls(10**7)})
    options = pa.ipc.IpcWriteOptions(compression=compression)
    with pa.ipc.new_stream(sink, table.schema, options=options) as out:
        out.write_table(table)
    with pytest.raises(BadRequest, match=r"compressed|claim"):
        from_ipc(sink.getvalue())


@pytest.mark.timeout(300)
@memory_cap()
def test_damaged_ipc_is_refused_or_sound():
    table = pa.table({"id": list("abcd"), "v": MATRIX.tolist(), "s": pa.array("xyxy").dictionary_encode()})
    good = encode_table(table).to_pybytes()
    generator = random.Random(0)
    accepted = 0
    for _ in range(4000):
        data = bytearray(good)
        for _ in range(generator.randint(1, 3)):
            data[generator.randrange(len(data))] = generator.choice([0, 1, 255, generator.randrange(256)])
        with contextlib.suppress(BadRequest):
            arrange(checked(from_table(from_ipc(bytes(data)))), 3)[0].validate(full=True)
            accepted += 1
    assert 0 < accepted < 4000


@pytest.mark.parametrize("text_type", [pa.string(), pa.string_view()])
def test_ipc_that_repeats_one_long_value_is_refused(text_type):
    def body(text, rows):
        texts = pa.DictionaryArray.from_arrays(np.zeros(rows, np.int8), pa.array([text], text_type))
        return encode_table(from_arrays(None, np.ones((rows, 1)), {"text": texts}))

    assert checked(from_ipc(body("web", 10_000)))["text"].to_pylist() == ["web"] * 10_000
    with pytest.raises(TooLarge, match="unfolds"):
        from_ipc(body("x" * 10**6, 10_000))
