"""Rows keep their numbers, cells their values, and the whole input decides a column's type."""

import csv
import logging
import tempfile

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import medoid
from medoid.errors import BadRequest
from medoid.readers import ReadOptions, csv_blocks, open_source, read_ids
from medoid.rows.schema import ID, VECTOR, Schema
from tests.readers.saving import (
    IDS,
    NAMES,
    NUMBERS,
    PAIRS,
    ROWS,
    X,
    jsonl,
    made,
    npy,
    parquet,
    raw,
    read,
    table,
    text,
)

pytestmark = pytest.mark.usefixtures("in_own_folder")

SEEDED = settings(derandomize=True, database=None, deadline=None, max_examples=40)
TEXTS = st.text("a0.'\"=+-@,;\\ \t\r\né\ufeff", min_size=1, max_size=5) | st.sampled_from(
    ["NA", "null", "20.0", "7", "1E+18", "Total", "id", "true", "2024-01-31"]
)


def as_frame(path, rows, **options):
    pd.DataFrame([row or [np.nan] * 6 for row in rows]).to_csv(path, index=False, **options)


SAVERS = {
    "a.csv": as_frame,
    "headless.csv": lambda path, rows: as_frame(path, rows, header=False),
    "cell.csv": lambda path, rows: pl.DataFrame({"emb": [row and str(row) for row in rows]}).write_csv(path),
    "empty.jsonl": lambda path, rows: jsonl(path, *(row or [] for row in rows)),
    "nulls.jsonl": lambda path, rows: jsonl(path, *(row or [None] * 6 for row in rows)),
    "null.jsonl": lambda path, rows: jsonl(path, *(row or [*ROWS[0][1:], None] for row in rows)),
}


@pytest.mark.parametrize("name", SAVERS)
@pytest.mark.parametrize("missing", [{0}, {3, 4}, {5}, {0, 5, 6, 10}])
def test_a_missing_vector_keeps_its_number(name, missing):
    rows = [None if n in missing else row for n, row in enumerate(ROWS)]
    paths = [made(f"{part}/{name}") for part in "xy"]
    SAVERS[name](paths[0], rows[:6])
    SAVERS[name](paths[1], rows[6:])
    with pytest.raises(BadRequest, match=f"row {min(missing)}"):
        read(paths)
    found = read(paths, skip_bad_rows=True)
    assert dict(zip(found[ID], found[VECTOR], strict=True)) == {n: row for n, row in enumerate(rows) if row}


def test_an_empty_row_keeps_its_place_beside_metadata():
    as_frame("a.csv", [*ROWS[:3], None, *ROWS[4:]])
    table("m.csv", [["id", "n"], *([name, 1] if n != 8 else ["", ""] for n, name in enumerate(NAMES))])
    found = read("a.csv", metadata="m.csv", skip_bad_rows=True)
    assert found[ID] == [name for n, name in enumerate(NAMES) if n not in (3, 8)]
    assert found[VECTOR] == [row for n, row in enumerate(ROWS) if n not in (3, 8)]


def test_an_empty_list_is_a_bad_row_among_batches_too():
    jsonl("a.jsonl", ROWS[:5], [], ROWS[5:])
    with pytest.raises(BadRequest, match="row 5"):
        read("a.jsonl")


def save_cells(path, cells, first=0):
    table(path, [["id", "x", "emb"], *([n, cell, ROWS[n]] for n, cell in enumerate(cells, first))])


@SEEDED
@given(
    st.lists(
        st.sampled_from(["NA", "none", "", "EU", "1", "0.5", "1234567890123456789", "true", "2024-01-31"]),
        min_size=2,
        max_size=4,
    ),
    st.integers(1, 3),
)
def test_drawn_cells_are_the_same_however_they_are_sharded(cells, cut):
    with tempfile.TemporaryDirectory(dir=".") as folder:
        save_cells(f"{folder}/all.csv", cells)
        save_cells(f"{folder}/d/0.csv", cells[:cut])
        save_cells(f"{folder}/d/1.csv", cells[cut:], cut)
        assert read(f"{folder}/d") == read(f"{folder}/all.csv")


def test_the_collection_says_what_a_cell_is():
    save_cells("a.csv", ["None", ""])
    rows = open_source("a.csv", ReadOptions(), Schema(dim=6, attributes={"x": "string"})).read_all()[0]
    assert rows["x"].to_pylist() == ["None", None]
    save_cells("a.csv", [1234567890123456789])
    with pytest.raises(BadRequest, match="'x' is float64"):
        open_source("a.csv", ReadOptions(), Schema(dim=6, attributes={"x": "float64"})).read_all()


def test_a_label_of_a_last_shard_of_one_row_is_read():
    np.savez(made("d/0.npz"), emb=X[:11], label=NAMES[:11], model="clip")
    np.savez("d/1.npz", emb=X[11:], label=NAMES[11], model="clip")
    assert read() == {ID: NUMBERS, VECTOR: ROWS, "label": NAMES}


@pytest.mark.parametrize("other", [b"train", ["train"]])
def test_a_column_that_one_shard_cannot_give_is_refused(other):
    parquet("d/0.parquet", id=IDS[:6], emb=ROWS[:6], split=["train"] * 6)
    parquet("d/1.parquet", id=IDS[6:], emb=ROWS[6:], split=[other] * 6)
    with pytest.raises(BadRequest, match=r"1\.parquet has column 'split'"):
        read()


@pytest.mark.parametrize("ending", ["csv", "jsonl", "parquet"])
@SEEDED
@given(
    st.lists(TEXTS, min_size=1, max_size=4, unique=True)
    | st.lists(st.integers(-(2**63), 2**63 - 1), min_size=1, max_size=4, unique=True),
    st.lists(TEXTS, min_size=4, max_size=4),
    st.sampled_from(["note", "ID", "-x"]),
)
def test_drawn_results_read_back_as_the_same_rows(ending, ids, notes, name):
    result = medoid.select(
        X[: len(ids)], 4, ids=ids, attributes={name: notes[: len(ids)]}, columns=[name, "vector"]
    )
    result.write(path := f"picks.{ending}")
    found = read(path)
    assert (found[ID], found[name]) == (result.ids, result.columns[name])
    assert found[VECTOR] == result.columns["vector"].tolist()
    assert read_ids(path, "string").to_pylist() == list(map(str, result.ids))


@SEEDED
@given(
    st.lists(TEXTS, min_size=12, max_size=12), st.integers(200, 400), st.sampled_from(["\n", "\r\n", "\r"])
)
def test_drawn_cells_are_kept_wherever_a_block_ends(cells, size, end):
    cells = [f"x{cell}\r\n" for cell in cells]
    with open("a.csv", "w", newline="") as file:
        rows = [["id", "x", "emb"], *zip(IDS, cells, ROWS, strict=True)]
        csv.writer(file, lineterminator=end).writerows(rows)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(csv_blocks, "BLOCK_BYTES", size)
        assert read("a.csv") == {ID: IDS, VECTOR: ROWS, "x": cells}


def test_a_line_end_across_the_first_4_mib():
    start = f'id,emb,x\n1,"{ROWS[0]}",{"a" * (3 << 20)}\n2,"{ROWS[1]}","'
    cell = "b" * ((4 << 20) - len(start) - 1) + "\r\nc"
    raw("a.csv", f'{start}{cell}"\n'.encode())
    assert read("a.csv")["x"][1][-4:] == cell[-4:]


@pytest.mark.parametrize("cell", ['"Blue" sky.jpg', r'"a \"b\" c"', '""a'])
def test_a_quote_that_closes_within_a_cell_is_refused(cell):
    text("a.csv", ["id;emb", f'12" disc;{ROWS[0]}', f"{cell};{ROWS[1]}"])
    with pytest.raises(BadRequest, match="quote closes in the middle of a cell"):
        read("a.csv")


LONG = [52345678901 + n for n in NUMBERS]


@pytest.mark.parametrize("save", [np.savetxt, lambda path, ids: npy("d/ids.npy", ids)])
def test_long_ids_that_were_floats_are_integers_unless_they_were_rounded(save):
    npy("d/emb.npy", X)
    save("d/ids.txt", np.array(LONG, float))
    assert read()[ID] == LONG
    save("d/ids.txt", np.array(LONG, float) * 2**24)
    with pytest.raises(BadRequest, match="rounded IDs"):
        read()


def test_ids_that_savetxt_wrote_into_a_table():
    np.savetxt("a.csv", np.c_[LONG, X], delimiter=",", header="id,e0,e1,e2,e3,e4,e5")
    assert read("a.csv") == {ID: LONG, VECTOR: ROWS}


@pytest.mark.parametrize(
    "save",
    [
        lambda frame: frame.to_csv("d/a.csv", index=False),
        lambda frame: frame.to_csv("d/a.csv", index=False, float_format="%.1f"),
        lambda frame: frame.to_json("d/a.jsonl", orient="records", lines=True),
        lambda frame: text("d/a.csv", ["id,emb", f'1.6105216041436938E18,"{ROWS[0]}"']),
    ],
)
def test_ids_that_floats_have_rounded_are_refused(save):
    made("d/a")
    save(pd.DataFrame({"id": np.array(LONG, float) * 2**25, "emb": ROWS}))
    with pytest.raises(BadRequest, match="rounded IDs"):
        read()


def batch(part, **more):
    return {"ids": IDS[part], "embeddings": ROWS[part], "metadatas": [{"n": n} for n in NUMBERS[part]]} | more


def test_every_value_of_a_batch_reaches_its_rows():
    about = {"included": ["embeddings", "metadatas"], "uris": None}
    jsonl("a.jsonl", *(batch(slice(*ends), split="test", **about) for ends in [(0, 9), (9, 11), (11, 12)]))
    rows = read("a.jsonl", attributes=["metadatas.n", "split"])
    assert rows == {ID: IDS, VECTOR: ROWS, "metadatas.n": NUMBERS, "split": ["test"] * 12}
    jsonl("a.jsonl", batch(slice(6), labels=[1] * 6), batch(slice(6, 12), labels=[1] * 5))
    with pytest.raises(BadRequest, match="'labels' has no entry for each row"):
        read("a.jsonl")


def test_a_row_with_an_id_is_no_batch():
    jsonl("a.jsonl", *({"id": one, "emb": row, "ids": [5, 6][: one % 3]} for one, row in PAIRS))
    assert read("a.jsonl")[ID] == read_ids("a.jsonl", "int64").to_pylist() == IDS


TOKENS = np.random.default_rng(0).normal(size=(12, 5, 8)).astype("f4")


@pytest.mark.parametrize(
    "save",
    [
        lambda: parquet("d/a.parquet", emb=pa.FixedShapeTensorArray.from_numpy_ndarray(TOKENS)),
        lambda: parquet("d/a.parquet", hidden=TOKENS.tolist(), probs=X[:, :3].tolist()),
        lambda: np.savez(made("d/a.npz"), hidden=TOKENS, probs=X[:, :3]),
        lambda: jsonl("d/a.jsonl", *({"hidden": each.tolist(), "probs": [0.5, 0.25]} for each in TOKENS)),
    ],
)
def test_a_vector_for_each_token_must_be_pooled(save):
    save()
    with pytest.raises(BadRequest, match="pool them into one"):
        read()


@pytest.mark.parametrize(("points", "is_unit"), [(2000, False), (385, False), (100, False), (100, True)])
def test_a_transposed_array_is_refused_at_any_count(points, is_unit, caplog):
    random = np.random.default_rng(0)
    rows = random.normal(size=(points, 384)) + (0 if is_unit else random.normal(size=384))
    rows /= np.linalg.norm(rows, axis=1, keepdims=True) if is_unit else 1
    npy("a.npy", rows)
    npy("eigenvectors.npy", np.linalg.qr(rows.T[:, :16])[0])
    assert [len(read(name)[ID]) for name in ("a.npy", "eigenvectors.npy")] == [points, 384]
    assert not [record for record in caplog.records if record.levelno >= logging.WARNING]
    npy("a.npy", rows.T)
    with pytest.raises(BadRequest, match="is transposed"):
        read("a.npy")


def test_a_lone_column_that_may_be_labels_is_no_list_of_ids():
    pd.DataFrame({"label": NUMBERS}, index=IDS).to_parquet("a.parquet")
    jsonl("a.jsonl", *({"label": n % 3 + 5} for n in NUMBERS))
    for path in "a.parquet", "a.jsonl":
        with pytest.raises(BadRequest, match="needs a column named 'id'"):
            read_ids(path, "int64")
    pd.DataFrame({"image_id": IDS}, index=NUMBERS[::-1]).to_parquet("a.parquet")
    assert read_ids("a.parquet", "int64").to_pylist() == IDS


def test_lists_that_were_joined_with_their_byte_order_marks():
    raw("a.txt", "a\n".encode("utf-8-sig") + "b\n".encode("utf-8-sig"))
    assert read_ids("a.txt", "string").to_pylist() == ["a", "b"]


def test_parquet_files_that_were_appended_to_one_another_are_refused():
    for part in slice(6), slice(6, 12):
        with open("a.parquet", "ab") as file:
            pq.write_table(pa.table({"id": IDS[part], "emb": ROWS[part]}), file, compression="none")
    with pytest.raises(BadRequest, match="several Parquet files"):
        read("a.parquet")


def test_an_arrow_stream_needs_no_end_mark_but_whole_batches():
    rows = pa.record_batch({"id": IDS, "emb": ROWS})
    start, batch = rows.schema.serialize().to_pybytes(), rows.serialize().to_pybytes()
    raw("a.arrows", start + batch)
    assert read("a.arrows") == {ID: IDS, VECTOR: ROWS}
    for kept in 1, 4, 6, 8, 20, len(batch) - 1:
        raw("a.arrows", start + batch + batch[:kept])
        with pytest.raises(BadRequest, match="cannot be read"):
            read("a.arrows")


def test_among_several_lists_text_is_an_id():
    points = medoid.Points(X, NAMES)
    first = points.select(2)
    one = next(name for name in NAMES if name not in first.ids)
    text(one, ["other"])
    for lists in [first, one], [one, first], iter([one, first.ids]):
        assert set(points.select(12, exclude=lists).ids) == set(NAMES) - {one, *first.ids}


@pytest.mark.parametrize("edit", [lambda rows: rows[:2], lambda rows: rows.sort_by("id")])
def test_a_result_whose_idle_picks_were_removed_or_moved_is_refused(edit):
    medoid.select(np.eye(2)[[0, 1] * 6], 8, objective="coverage", threshold=0.9).write("a.parquet")
    pq.write_table(edit(pq.read_table("a.parquet")), "a.parquet")
    with pytest.raises(BadRequest, match="was changed after medoid wrote it"):
        medoid.Result.read("a.parquet")


_NO_COUNT = pytest.mark.xfail(strict=True, reason="such a file does not say how many candidates there were")


@pytest.mark.parametrize("options", [{"given": [0]}, pytest.param({"candidates": "true"}, marks=_NO_COUNT)])
def test_a_result_with_no_digest_that_lost_its_last_idle_picks_is_refused(options):
    table = medoid.select(np.ones((500, 4)), 400, **options).to_arrow()
    table = table.replace_schema_metadata({b"medoid.result": table.schema.metadata[b"medoid.result"]})
    pq.write_table(table, "a.parquet")
    assert len(medoid.Result.read("a.parquet").ids) == 400
    pq.write_table(table[:350], "a.parquet")
    with pytest.raises(BadRequest, match="was changed after medoid wrote it"):
        medoid.Result.read("a.parquet")


@pytest.mark.parametrize("layout", [{}, {"row_group_size": 2, "write_page_index": True}])
@pytest.mark.parametrize("kept", [1.0, 0.5])
def test_appended_parquet_files_are_refused_however_well_they_compress(layout, kept):
    for first in 10, 20:
        rows = {"id": range(first, first + 6), "emb": ROWS[:6], "text": ["x" * 100_000] * 6}
        with open("a.parquet", "ab") as file:
            file.truncate(int(kept * file.tell()))  # as a writer that was stopped leaves it
            pq.write_table(pa.table(rows), file, compression="zstd", **layout)
        if first == 10:
            assert read("a.parquet")["$id"] == list(range(10, 16))
    with pytest.raises(BadRequest, match="several Parquet files"):
        read("a.parquet")


@pytest.mark.parametrize("order", [["blob", "id", "emb"], ["id", "emb", "blob"]])
def test_parquet_files_in_the_cells_of_one_are_not_taken_for_appended_ones(order):
    pq.write_table(pa.table({"id": [1]}), inner := pa.BufferOutputStream())
    rows = pa.table({"id": IDS, "emb": ROWS, "blob": [inner.getvalue().to_pybytes()] * 12}).select(order)
    pq.write_table(rows, "a.parquet", compression="none", row_group_size=2, write_page_index=True)
    assert read("a.parquet")["$id"] == IDS
    with open("a.parquet", "ab") as file:
        pq.write_table(rows, file, compression="none", row_group_size=2, write_page_index=True)
    with pytest.raises(BadRequest, match="several Parquet files"):
        read("a.parquet")
