"""One plausible reading is taken, several are refused by name, and what holds no rows is left out.

Each rule is tried on every format, and on Python's tables.
"""

import gc
import io
import json
import pickle
import threading
import weakref
from pathlib import Path

import fsspec
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.errors import BadRequest
from medoid.readers import read_ids
from medoid.rows.ipc import encode_table
from medoid.rows.schema import ID, VECTOR
from tests.readers.saving import (
    IDS,
    NAMES,
    NUMBERS,
    PAIRS,
    ROWS,
    X,
    arrow,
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

TABLES = ["parquet", "arrow", "jsonl", "csv"]
FORMATS = [*TABLES, "npy", "npz"]
PLACES = [[10.5 + n, 50.5] for n in NUMBERS]
INDICES = [list(range(n, n + 6)) for n in NUMBERS]


def save(path, **columns):
    rows = list(zip(*columns.values(), strict=True))
    {
        ".parquet": lambda: parquet(path, **columns),
        ".arrow": lambda: arrow(path, **columns),
        ".jsonl": lambda: jsonl(path, *(dict(zip(columns, row, strict=True)) for row in rows)),
        ".csv": lambda: table(made(path), [list(columns), *rows]),
        ".npy": lambda: npy(path, columns["emb"]),
        ".npz": lambda: np.savez(made(path), **columns),
    }[Path(path).suffix]()


CLUTTER = {
    "config.json": lambda path: jsonl(path, {"id": "m", "input_shape": [1, 3, 224, 224]}),
    "preprocessor.json": lambda path: jsonl(
        path, {"mean": [0.48, 0.45, 0.4], "std": [0.26, 0.26, 0.27]}, indent=2
    ),
    "history.json": lambda path: jsonl(
        path, {"loss": [0.9, 0.5, 0.4, 0.3, 0.2], "acc": [0.1, 0.5, 0.6, 0.7, 0.8]}
    ),
    "tokenizer.json": lambda path: jsonl(path, {"vocab": {f"w{n}": n for n in range(2000)}}),
    "classes.json": lambda path: jsonl(path, list("abcdefghij")),
    "settings.json": lambda path: text(path, ["// a comment", "{}"]),
    "log.jsonl": lambda path: jsonl(path, {"step": 1, "loss": 0.5}, {"step": 2, "loss": 0.4}),
    "stats.csv": lambda path: table(path, [("name", "count"), ("a", 5)]),
    "boxes.csv": lambda path: table(path, [("x1", "x2"), (0.5, 1.5), (2.5, 3.5)]),
    "summary.parquet": lambda path: parquet(path, name=["a"], count=[5]),
    "mean.npy": lambda path: npy(path, X.mean(0)),
    "labels.npy": lambda path: npy(path, np.arange(12) % 3),
    "scores.npy": lambda path: npy(path, np.linspace(0, 1, 12)),
    "umap.npy": lambda path: npy(path, PLACES),
    "images.npy": lambda path: npy(path, np.ones((12, 4, 4, 3), "u1")),
    "part-0.json": lambda path: jsonl(path, {"mean": ROWS[0]}),
    "captions.json": lambda path: jsonl(path, NAMES),
    "failed.json": lambda path: jsonl(path, []),
    "mean.txt": lambda path: np.savetxt(path, X[:1]),
    "losses.txt": lambda path: np.savetxt(path, X.ravel()),
    "part.index": lambda path: raw(path, b"x"),
    "rank0.log": lambda path: text(path, ROWS),
    "pca.pkl": lambda path: raw(path, pickle.dumps(X)),
    "model.pt": lambda path: raw(path, b"PK"),
    "index.ann": lambda path: raw(path, b"\0" * 9),
    "notes.docx": lambda path: raw(path, b"PK"),
    "LICENSE-2.0": lambda path: text(path, ["Apache"]),
    "part-0.tar": lambda path: raw(path, b"x"),
    "part-0.parquet.bak": lambda path: parquet(path, emb=ROWS),
}


@pytest.mark.parametrize("ending", FORMATS)
@pytest.mark.parametrize("name", CLUTTER)
def test_a_file_that_holds_no_rows_is_named_and_passed_over(ending, name, caplog):
    save(f"d/part-0.{ending}", emb=ROWS[:7])
    save(f"d/part-1.{ending}", emb=ROWS[7:])
    CLUTTER[name](f"d/{name}")
    assert read() == {ID: NUMBERS, VECTOR: ROWS}
    assert f"left out: 'd/{name}'" in caplog.text


def test_metadata_is_found_among_other_files():
    npy("d/emb.npy", X)
    parquet("d/metadata.parquet", id=IDS, location=PLACES)
    for name, write in CLUTTER.items():
        write(f"d/{name}")
    assert read() == {ID: IDS, VECTOR: ROWS}


@pytest.mark.parametrize("ending", ["json", "npy"])
def test_a_file_for_each_point_beside_settings(ending):
    for n, row in enumerate(ROWS):
        jsonl(f"d/{n}.json", {"emb": row}) if ending == "json" else npy(f"d/{n}.npy", row)
    jsonl("d/config.json", {"mean": [0.48, 0.45, 0.4]})
    assert read()[VECTOR] == ROWS


@pytest.mark.parametrize("ending", TABLES)
@pytest.mark.parametrize("stems", [("part-0", "part-1"), ("0a1b2c3d", "4e5f6a7b"), ("l=en/a", "l=fr/a")])
def test_a_shard_that_lacks_its_vectors_is_refused(ending, stems):
    save(f"d/{stems[0]}.{ending}", id=IDS[:6], emb=ROWS[:6])
    save(f"d/{stems[1]}.{ending}", id=IDS[6:])
    with pytest.raises(BadRequest, match=f"{stems[1]}.*no column holds"):
        read()


@pytest.mark.parametrize("ending", [*TABLES, "npz"])
def test_vectors_under_another_name_are_not_passed_over(ending):
    save(f"d/books.{ending}", emb=ROWS)
    save(f"d/web.{ending}", embedding=ROWS)
    with pytest.raises(BadRequest, match=r"web.*no column 'emb'"):
        read(vector_column="emb")


def test_every_folder_that_is_given_must_hold_rows():
    save("d/a.parquet", emb=ROWS)
    raw("e/b.h5", b"1")
    with pytest.raises(BadRequest, match="e holds no file"):
        read(["d", "e"])


def test_one_of_several_versions_can_be_named():
    npy("d/layer_1.npy", X)
    npy("d/layer_12.npy", -X)
    assert read(vector_column="layer_1")[VECTOR] == ROWS
    assert read(vector_column="layer_12")[VECTOR] == (-X).tolist()


def test_a_dict_from_ids_to_vectors_is_not_read_as_columns():
    with pytest.raises(BadRequest, match="from IDs to vectors"):
        medoid.select({f"doc{n}": row for n, row in enumerate(ROWS)}, 1)


def test_an_index_that_is_only_in_the_metadata_is_pointed_out(caplog):
    pd.DataFrame({"emb": ROWS}, pd.RangeIndex(100, 184, 7)).to_parquet(made("d/a.parquet"))
    assert read(as_given=True)[ID] == NUMBERS
    assert "'__index_level_0__'; if it holds the IDs" in caplog.text
    assert read(id_column="__index_level_0__")[ID] == IDS


def test_an_array_in_python_is_doubted_as_one_in_a_file_is(caplog):
    with pytest.raises(BadRequest, match="is transposed"):
        medoid.select(X.T / np.linalg.norm(X, axis=1), 1)
    medoid.select(np.c_[IDS, X], 1)
    assert "the first value of each vector is an integer" in caplog.text


@pytest.mark.parametrize(
    "array",
    [
        np.c_[X, np.arange(12) % 2],
        np.c_[1e9 * X[:, :5], X[:, 5], X[:, 0]].astype("f4"),
        np.c_[3000.5 + 10 * np.arange(12), X].astype("f2"),
        (np.c_[X, 150.5 + 3 * np.arange(12)].astype("f4").view("u4") & 0xFFFF0000).view("f4"),
    ],
    ids=["a flag", "large values", "an outlier in float16", "an outlier that was bfloat16"],
)
def test_integers_that_are_no_ids_stay_in_an_array(array):
    npy("d/a.npy", array)
    assert np.allclose(read()[VECTOR], array)


def test_an_array_whose_rows_differ_as_dimensions_do_is_transposed():
    random = np.random.default_rng(0)
    vectors = random.normal(size=(501, 384)) + 0.5 * random.normal(size=384)
    npy("d/a.npy", vectors.T)
    with pytest.raises(BadRequest, match=r"is transposed.*--vector-column '\*'"):
        read()
    assert len(read(vector_column="*")[ID]) == 384
    npy("d/a.npy", random.normal(size=(384, 501)) + 0.5 * random.normal(size=501))
    assert len(read()[ID]) == 384


@pytest.mark.parametrize("shape", [(64, 100), (256, 300), (128, 1000)])
def test_centred_vectors_are_not_taken_for_transposed(shape):
    vectors = np.random.default_rng(0).normal(size=shape)
    npy("d/a.npy", vectors - vectors.mean(0))
    assert len(read()[ID]) == shape[0]


def test_a_row_of_totals_is_no_point():
    save("d/a.csv", id=[*NAMES[1:], "Total"], emb=ROWS)
    with pytest.raises(BadRequest, match="'Total'"):
        read()


def test_rows_that_are_cut_short_are_not_taken_for_settings():
    save("d/a.jsonl", emb=ROWS)
    raw("d/more.json", json.dumps([{"emb": row} for row in ROWS]).encode()[:-9])
    with pytest.raises(BadRequest, match=r"more\.json"):
        read()


SETS = [
    ("epoch1", "epoch2"),
    ("epoch=1", "epoch=2"),
    ("embTrain", "embTest"),
    ("trainset", "testset"),
    ("emb", "emb_v2"),
    ("layer_6/a", "layer_12/a"),
    ("train/a", "validation/a"),
    ("train-00000-of-00001", "test-00000-of-00001"),
]


@pytest.mark.parametrize("ending", FORMATS)
@pytest.mark.parametrize("stems", SETS)
def test_splits_and_versions_are_refused_by_name(ending, stems):
    for stem, rows in zip(stems, (ROWS[:7], ROWS[7:]), strict=True):
        save(f"d/{stem}.{ending}", emb=rows)
    with pytest.raises(BadRequest, match="more than one set") as refused:
        read()
    assert all(stem[:4] in str(refused.value) for stem in stems)
    assert read([f"d/{stem}.{ending}" for stem in stems])[VECTOR] == ROWS


def test_a_data_sets_splits_may_have_any_names():
    for split in "ab":
        arrow(f"d/{split}/data-00000-of-00001.arrow", emb=ROWS)
    jsonl("d/dataset_dict.json", {"splits": ["a", "b"]})
    with pytest.raises(BadRequest, match=r"splits.*'a', 'b'"):
        read()


@pytest.mark.parametrize("ending", FORMATS)
@pytest.mark.parametrize("stems", [("0-of-2", "1-of-2", "0-of-1"), ("0-of-1-0a1b2c3d", "0-of-1-4e5f6a7b")])
def test_shards_that_were_saved_twice_are_refused(ending, stems):
    for stem in stems:
        save(f"d/data-{stem}.{ending}", emb=ROWS)
    with pytest.raises(BadRequest, match=f"{stems[-1]}"):
        read()


@pytest.mark.parametrize("ending", FORMATS)
@pytest.mark.parametrize("way", ["copy", "link", "joined"])
def test_rows_that_a_folder_has_twice_are_refused(ending, way):
    save(f"d/0/a.{ending}", emb=ROWS[:8])
    if way == "link":
        Path("d/1").symlink_to("0")
    else:
        save(f"d/1/a.{ending}", emb=ROWS if way == "joined" else ROWS[:8])
    with pytest.raises(BadRequest, match=r"more than once, as 'd/0/a.*'d/1/a"):
        read()


@pytest.mark.parametrize("ending", FORMATS)
def test_shards_may_begin_with_the_same_blanks(ending):
    for number in range(2):
        save(f"d/{number}.{ending}", emb=[ROWS[0]] * 8 + [ROWS[number + 1]])
    assert len(read()[VECTOR]) == 18


@pytest.mark.parametrize("ending", TABLES)
@pytest.mark.parametrize("stems", [("books", "web"), ("split=test/a", "split=train/a")])
def test_tables_with_other_names_are_one_set(ending, stems):
    cut = 7 if "web" in stems else 6
    for stem, rows in zip(stems, (ROWS[:cut], ROWS[cut:]), strict=True):
        save(f"d/{stem}.{ending}", emb=rows)
    assert read()[VECTOR] == ROWS


VERSIONS = [
    ("a", "a_old"),
    ("a_new", "a_old"),
    ("a", "a_before_the_fix"),
    ("a", "fixed_a"),
    ("a", "a_fp16"),
    ("a", "a.recomputed"),
    ("a", "earlier/a"),
    ("part-0", "part-0-normalized"),
]


@pytest.mark.parametrize("ending", FORMATS)
@pytest.mark.parametrize("stems", VERSIONS)
@pytest.mark.parametrize("has_ids", [False, True])
def test_a_file_with_more_words_in_its_name_may_be_another_version(ending, stems, has_ids):
    for stem, part, sign in zip(stems, (slice(12), slice(3, 10)), (1, -1), strict=True):
        save(f"d/{stem}.{ending}", emb=(sign * X[part]).tolist(), **{"id": IDS[part]} if has_ids else {})
    with pytest.raises(BadRequest, match="more than one set") as refused:
        read()
    assert stems[1].partition("/")[0].rstrip("16") in str(refused.value)
    assert len(read([f"d/{stem}.{ending}" for stem in stems], as_given=has_ids)[VECTOR]) == 19


@pytest.mark.parametrize("ending", TABLES)
@pytest.mark.parametrize("columns", [{"id": IDS}, {"text": NAMES, "lang": ["en"] * 12}])
def test_ids_or_texts_tell_whether_tables_hold_the_same_points(ending, columns):
    for stem, part in ("dog", slice(6)), ("hot_dog", slice(6, 12)):
        save(f"d/{stem}.{ending}", emb=ROWS[part], **{name: each[part] for name, each in columns.items()})
    assert read()[VECTOR] == ROWS
    for stem, sign in ("minilm", 1), ("mpnet", -1):
        save(f"e/{stem}.{ending}", emb=(sign * X).tolist(), **columns)
    with pytest.raises(BadRequest, match=r"minilm.*mpnet.*more than one set"):
        read("e")


def test_metadata_tells_whether_arrays_hold_the_same_points():
    for stem, part in ("a", slice(6)), ("a_more", slice(6, 12)):
        npy(f"d/{stem}.npy", X[part])
        parquet(f"d/{stem}.parquet", id=IDS[part])
    assert read() == {ID: IDS, VECTOR: ROWS}
    parquet("d/a_more.parquet", id=IDS[:6])
    with pytest.raises(BadRequest, match="more than one set"):
        read()


@pytest.mark.parametrize("stems", [("a", "a_1"), ("a", "a-part2"), ("l=en/a", "l=en-US/a"), ("a", "2024/a")])
def test_numbers_and_partitions_make_no_versions(stems):
    for stem, rows in zip(stems, (ROWS[:7], ROWS[7:]), strict=True):
        save(f"d/{stem}.parquet", emb=rows)
    assert sorted(read()[VECTOR]) == sorted(ROWS)


def in_python(make):
    return lambda **columns: medoid.Points(make(columns))


def from_file(ending):
    def points(**columns):
        save(f"a.{ending}", **columns)
        return medoid.Points.read(f"a.{ending}")

    return points


WAYS = {ending: from_file(ending) for ending in TABLES} | {
    make.__module__: in_python(make) for make in (dict, pa.table, pd.DataFrame, pl.DataFrame)
}
WIDE = {f"e{n}": X[:, n].tolist() for n in range(6)}
PRINTED = list(map(json.dumps, ROWS))
ONE_READING = {
    "a place beside text": {"location": PLACES, "embedding_json": PRINTED},
    "a place beside text of any name": {"location": PLACES, "clip": PRINTED},
    "a place beside lists": {"location": PLACES, "x": ROWS},
    "a place beside numbered columns": {"location": PLACES, **WIDE},
    "boxes": {"x1": IDS, "y1": IDS, "x2": IDS, "y2": IDS, "embedding": PRINTED},
    "one-hot labels": {"v": ROWS, **{f"label{n}": [n % 2] * 12 for n in range(9)}},
    "tags": {"v": ROWS, "tags": [[1, 1, 2, 3, 5, 8, 13]] * 12},
    "prices with spaces for thousands": {"price": ["1\xa0200,5", "1 200,5"] * 6, **WIDE},
    "the model's name": {"v": ROWS, "embedding_model": ["m"] * 12},
    "a sparse vector too": {"dense": ROWS, "indices": [[1, 9]] * 12, "values": PLACES},
    "numbered columns": WIDE,
}
SEVERAL = {
    "'scores'.*'e\\*'|'e\\*'.*'scores'": {"scores": [[0.1, 0.2, 0.3, 0.4, 0.5]] * 12, **WIDE},
    "'location', 'embedding_b64'": {"location": PLACES, "embedding_b64": ["AACxPg=="] * 12},
    "sparse": {"idx": INDICES, "weights": ROWS},
}


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("columns", ONE_READING.values(), ids=ONE_READING)
def test_the_one_plausible_column_is_taken(way, columns):
    result, expected = WAYS[way](id=IDS, **columns).select(3), medoid.select(X, 3, ids=IDS)
    assert (result.ids, result.value) == (expected.ids, expected.value)


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("cause", SEVERAL)
def test_doubtful_columns_are_refused_by_name(way, cause):
    with pytest.raises(BadRequest, match=cause):
        WAYS[way](id=IDS, **SEVERAL[cause])


def test_sparse_arrays_are_refused():
    save("d/a.npz", indices=INDICES, values=ROWS)
    with pytest.raises(BadRequest, match="sparse"):
        read()


@pytest.mark.parametrize("way", [way for way in WAYS if way != "csv"])
def test_nested_fields(way):
    points = WAYS[way](emb=ROWS, metadata=[{"lang": "ef"[n % 2]} for n in NUMBERS])
    for where in "metadata.lang = 'e'", """"metadata"."lang" = 'e'""", """"metadata.lang" = 'e'""":
        assert points.select(1, where=where).points == 6
    with pytest.raises(BadRequest, match="sparse"):
        WAYS[way](vector=[{"indices": at, "values": row} for at, row in zip(INDICES, ROWS, strict=True)])


@pytest.mark.simulated
def test_a_cluster_takes_the_same_tables(client, name):
    collection = client.create_collection(name, 6, partitions=1)
    collection.insert(pd.DataFrame(X[:4], pd.RangeIndex(100, 128, 7, name="id")))
    collection.insert({"id": IDS[4:8], "v": PRINTED[4:8]})
    collection.send_rows(pa.table({"id": IDS, **WIDE})[8:], {})
    assert collection.snapshot().digest == medoid.select(X, 1, ids=IDS).snapshot_digest
    with pytest.raises(BadRequest, match=r"row 1.*'x', not a number"):
        collection.insert({"id": [1, 2], "v": [PRINTED[0], "[1, 2, x, 4, 5, 6]"]})


@pytest.mark.parametrize("index", [pd.RangeIndex(100, 184, 7), pd.Index(IDS)], ids=["range", "values"])
@pytest.mark.parametrize("way", ["parquet", "feather", "metadata", "python"])
def test_an_index_with_a_name_is_a_column(index, way):
    frame = pd.DataFrame({"emb": ROWS}, index.rename("id"))
    if way == "python":
        assert sorted(medoid.select(frame, 12).ids) == IDS
        return
    if way == "metadata":
        npy("d/a.npy", X)
        frame = frame.assign(emb=1)
    frame.to_feather(made("d/a.feather"), chunksize=5) if way == "feather" else frame.to_parquet(
        made("d/a.pq")
    )
    assert read()[ID] == read_ids(next(Path("d").glob("a.[fp]*")), "int64").to_pylist() == IDS


@pytest.mark.parametrize(
    "take",
    [lambda frame: frame, lambda frame: frame[0].to_frame().assign(v=ROWS)["v"]],
    ids=["frame", "series"],
)
def test_loc_never_finds_other_rows(take):
    expected = medoid.select(X, 3).ids
    assert medoid.select(take(pd.DataFrame(X, NUMBERS)), 3).ids == expected
    assert medoid.select(take(pd.DataFrame(X, NAMES)), 3).ids == medoid.select(X, 3, ids=NAMES).ids
    for index in NUMBERS[::-1], range(1, 13), [*range(6)] * 2, pd.Index(IDS, name="sku"), ["a"] * 12:
        with pytest.raises(BadRequest, match=r"loc.*reset_index\(names='id'\).*iloc"):
            medoid.select(take(pd.DataFrame(X, index)), 3)
    assert sorted(medoid.select(pd.DataFrame(X, IDS).reset_index(names="id"), 12).ids) == IDS


@pytest.mark.parametrize(
    ("write", "path"),
    [(npy, "scores.npy"), (np.savetxt, "scores.txt"), (text, "scores.txt"), (jsonl, "scores.json")],
)
def test_scores_are_no_ids(write, path):
    npy("d/a.npy", X)
    write(path, [n / 8 for n in NUMBERS])
    assert read(metadata=path) == {ID: NUMBERS, VECTOR: ROWS, "scores": [n / 8 for n in NUMBERS]}


@pytest.mark.parametrize("kind", [int, bool, float])
@pytest.mark.parametrize(
    "way", [lambda mask: mask, list, pd.Series, lambda mask: (parquet("m.pq", m=mask), "m.pq")[1]]
)
def test_a_mask_is_no_list_of_ids(kind, way):
    for option in "exclude", "given":
        with pytest.raises(BadRequest, match="mask"):
            medoid.select(X, 3, **{option: way((np.arange(12) < 5).astype(kind))})


@pytest.mark.parametrize("ending", FORMATS)
@pytest.mark.parametrize("path", ["d", "d/month=09", "d/month=09/*", "d/month=09/a.{}"])
def test_a_folder_names_an_attribute_however_it_is_reached(ending, path):
    save(f"d/month=09/a.{ending}", emb=ROWS)
    assert read(path.format(ending))["month"] == [9] * 12


def test_a_key_with_two_slashes_is_read(tmp_path):
    for key, part in ("/a.parquet", slice(6)), ("//b.parquet", slice(6, 12)):
        parquet("a", id=IDS[part], emb=ROWS[part])
        fsspec.filesystem("memory").pipe(f"{tmp_path}{key}", Path("a").read_bytes())
    assert sorted(read(f"memory://{tmp_path}")[ID]) == IDS


def test_arrow_streams_that_were_joined_are_refused():
    raw("d/a.arrow", encode_table(pa.table({"emb": ROWS})).to_pybytes() * 2)
    with pytest.raises(BadRequest, match="more follows"):
        read()


@pytest.mark.parametrize(
    "letter", ["Dear all,\nthanks, as ever, for this.", 'a\n"b", c, d, "e"', "a,b,c\n1,2,3\n"]
)
def test_csv_may_end_in_a_text_of_several_lines(letter):
    table(made("d/a.csv"), [("id", "emb", "text"), *((n, row, letter) for n, row in PAIRS)])
    assert read() == {ID: IDS, VECTOR: ROWS, "text": [letter] * 12}


@pytest.mark.parametrize(
    ("where", "cause"),
    [
        ("image size > 9", "double quotes"),
        ("image-size > 9", "double quotes"),
        ("`image size` > 9", "double quotes"),
        ("width * width > 99", "arithmetic"),
        ("width -1 > 99", "arithmetic"),
        ("abs(width) > 9", "functions"),
        ("width > 1 && width < 9", "`and`"),
        ("width in [1, 2]", "round brackets"),
        ("name = 'web", "never closed"),
        ("name = new york", "single quotes"),
        ("name = web", "single quotes"),
    ],
)
def test_a_filter_is_refused_with_its_cause(where, cause):
    with pytest.raises(BadRequest, match=cause):
        medoid.select(X, 1, attributes={"width": IDS, "image size": IDS, "name": NAMES}, where=where)


def test_arrow_holds_no_python_object_once_a_csv_file_is_refused(monkeypatch):
    """Its thread may be the last to let go, and aborts the process if the exit has begun by then."""
    handlers, read_csv = [], pyarrow.csv.read_csv

    def watched(source, reading, parsing, converting):
        handlers.append(weakref.ref(parsing.invalid_row_handler))
        assert isinstance(source, pa.BufferReader)
        assert not reading.use_threads  # so only its source goes to another thread
        assert pa.total_allocated_bytes() >= before + source.size()  # and that is Arrow's own memory
        return read_csv(source, reading, parsing, converting)

    monkeypatch.setattr(pyarrow.csv, "read_csv", watched)
    monkeypatch.delattr(pyarrow.csv, "open_csv")  # which hands the handler to a thread too
    text("a.csv", ["title", "id," + "v" * 100_000])
    gc.collect()
    before = pa.total_allocated_bytes()
    with pytest.raises(BadRequest):
        read("a.csv")
    assert [handler() for handler in handlers] == [None]


def test_a_result_is_read_without_arrows_threads():
    """They would free Python's bytes, perhaps during the exit."""
    threads = set()

    class Watched(io.FileIO):
        def read(self, *size):
            threads.add(threading.get_ident())
            return super().read(*size)

    medoid.select(X, 3).write("r.parquet")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("medoid.client.result.open", lambda path, _: Watched(path), raising=False)
        assert medoid.Result.read("r.parquet").ids == pq.read_table("r.parquet")["id"].to_pylist()
    assert threads == {threading.get_ident()}
