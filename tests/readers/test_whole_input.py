"""No part of an input is lost or retyped without a word."""

import io
import json
import os
import shutil
from datetime import datetime

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.api.export import Stamp
from medoid.errors import BadRequest
from medoid.readers import open_source, read_ids
from medoid.rows.schema import ID, VECTOR, Schema
from tests.readers.saving import (
    IDS,
    NUMBERS,
    PAIRS,
    ROWS,
    X,
    arrow,
    jsonl,
    npy,
    parquet,
    raw,
    read,
    shards,
    table,
    text,
)
from tests.support.lake import delta_commit
from tests.support.stores import web_server

pytestmark = pytest.mark.usefixtures("in_own_folder")

LONG_BATCH = {"ids": IDS, "documents": ["word " * 9_000] * 12, "embeddings": ROWS}


@pytest.mark.parametrize("sound", ["books.json", "books.jsonl"])
@pytest.mark.parametrize(
    "content",
    [
        json.dumps({"ids": IDS, "embeddings": ROWS})[:-20],
        json.dumps(dict(PAIRS), indent=1)[:-20],
        json.dumps(ROWS)[:-1],
        json.dumps(LONG_BATCH)[:-20],
        json.dumps(LONG_BATCH | {"embeddings": ROWS[1:]}),
    ],
    ids=["batch", "map", "list", "long", "short of a vector"],
)
def test_a_damaged_json_file_of_rows_is_not_left_out(sound, content):
    jsonl(f"d/{sound}", {"ids": NUMBERS, "embeddings": ROWS})
    jsonl("d/config.json", {"size": [224, 224], "mean": [0.5, 0.4, 0.3], "name": "clip"})
    jsonl("d/classes.json", ["cat", "dog"])
    assert read()[ID] == NUMBERS
    raw("d/web.json", content.encode())
    with pytest.raises(BadRequest, match=r"web\.json"):
        read()


@pytest.mark.parametrize("content", [b"{", b'{"ids": [1, 2'])
def test_a_json_batch_may_be_cut_before_its_first_vector(content):
    jsonl("d/books.json", {"ids": NUMBERS, "embeddings": ROWS})
    raw("d/web.json", content)
    with pytest.raises(BadRequest, match=r"web\.json"):
        read()


@pytest.mark.parametrize("counts", [[0, 1, 2], [1, 1, 1]])
def test_a_list_of_objects_gives_no_attribute_but_may_hold_the_vector(counts, caplog):
    rows = (
        {
            "id": one,
            "data": [{"embedding": row}],
            "objects": [{"label": "cat"}] * count,
            "of": [{"$oid": "a"}],
        }
        for (one, row), count in zip(PAIRS, counts * 4, strict=True)
    )
    jsonl("a.jsonl", *rows)
    assert read("a.jsonl") == {ID: IDS, VECTOR: ROWS}
    assert "'objects.label'" in caplog.text.partition("not stored")[2]


def column(cells, path="a.csv", **options):
    table(path, [["emb", "n"], *zip(ROWS, cells, strict=False)])
    return read(path, **options)["n"]


def test_a_number_may_have_an_exponent_with_no_sign(caplog):
    assert column(["768", "1e3", "15E3", "25e-2", "-nan"]) == [768, 1000, 15000, 0.25, None]
    assert column(cells := ["1e3", "4af", "007"]) == cells
    assert column(cells := ["1.5", "2.5", "03.5"]) == cells and "is text, since" in caplog.text


def test_folders_that_count_their_set_must_all_be_there():
    shards(*(f"d/shard-{n // 2}-of-3/{n % 2}.parquet" for n in range(6)))
    assert read()[ID] == IDS and read("d/shard-[01]*")[ID] == IDS[:8]
    shutil.rmtree("d/shard-2-of-3")
    for path in "d", "d/*", "d/*/*.parquet":
        with pytest.raises(BadRequest, match="only 2 of the 3"):
            read(path)
        with pytest.raises(BadRequest, match="only 2 of the 3"):
            read_ids(path, "int64")
    assert read("d/shard-0-of-3")[ID] == IDS[:4]


@pytest.mark.parametrize(
    "names",
    ["top-10-of-2024 top-10-of-2025", "week-1-of-52 week-2-of-52", "q1_of_2024 q2_of_2024"],
)
def test_folders_that_count_no_shards_are_read(names):
    shards(*(f"d/{name}/{n}.parquet" for name in names.split() for n in range(3)))
    assert read()[ID] == IDS


@pytest.mark.parametrize(
    "stems", ["emb1 emb2", "emb_7 emb_8", "emb9 emb10", "e_1999 e_2000", "train test", "run7/a run8/a"]
)
@pytest.mark.parametrize("order", [1, -1])
def test_named_shards_that_restart_their_ids_are_refused(stems, order):
    first, second = paths = [f"{stem}.parquet" for stem in stems.split()]
    parquet(first, id=NUMBERS, emb=ROWS)
    parquet(second, id=NUMBERS[::order], emb=(-X).tolist())
    with pytest.raises(BadRequest, match="would lose 100%"):
        read(paths)
    assert read(paths, as_given=True)[VECTOR][12:] == (-X).tolist()


def test_versions_that_would_be_one_number_need_their_type():
    versions = ["1.1", "1.9", "1.10"]
    for number, version in enumerate(versions):
        parquet(f"d/version={version}/a.parquet", id=IDS[number::3], emb=ROWS[number::3])
        table(f"e/{number}.csv", [["id", "emb", "version"], [number, ROWS[number], version]])
    for path, step in ("d", 4), ("e", 1):
        with pytest.raises(BadRequest, match=r"'1\.1', '1\.10'.*--types version=string"):
            read(path)
        assert read(path, types={"version": "string"})["version"][::step] == versions
    for numbers in ["1.10", "1.25", "2.50"], ["0.5", "0.50", "0.05"], ["1", "1.0", "10"]:
        assert column(numbers) == list(map(float, numbers))


def test_json_may_give_a_time_with_or_without_a_zone():
    times = ["2024-03-01T09:30:00Z", "2024-03-01T10:30:00.000000000+01:00", "2024-03-01 09:30", None]
    jsonl("a.jsonl", *({"id": n, "emb": ROWS[n], "seen": time} for n, time in enumerate(times)))
    rows, _ = open_source("a.jsonl", into=Schema(dim=6, attributes={"seen": "timestamp"})).read_all()
    assert rows["seen"].to_pylist() == [datetime(2024, 3, 1, 9, 30)] * 3 + [None]


def cut_stream(path, rows):
    """After the batch, of five rows, that ends there."""
    arrow(path, id=IDS[:rows], emb=ROWS[:rows])
    os.truncate(path, os.path.getsize(path) - 8)


def test_a_stream_that_is_cut_between_two_batches_is_refused():
    cut_stream("a.arrows", 10)
    with pytest.raises(BadRequest, match="no end mark"):
        read("a.arrows")
    with pytest.raises(BadRequest, match="no end mark"):
        read_ids("a.arrows", "int64")
    assert read("a.arrows", as_given=True)[ID] == IDS[:10]


def test_a_lone_batch_is_cut_if_other_shards_have_the_end_mark(caplog):
    cut_stream("d/0.arrows", 5)
    assert read()[ID] == IDS[:5] and "no end mark" in caplog.text
    arrow("d/1.arrows", id=IDS[6:], emb=ROWS[6:])
    with pytest.raises(BadRequest, match=r"0\.arrows: .*no end mark"):
        read()


@pytest.mark.parametrize("log", [f"_delta_log/{0:020}.json", "metadata/v1.metadata.json"])
def test_urls_that_are_named_bring_no_deleted_rows_of_a_table(tmp_path, log):
    shards("t/data/a.parquet", "t/data/b.parquet")
    with web_server(tmp_path) as server:
        urls = [f"{server.url}/t/data/{name}.parquet" for name in "ab"]
        assert read(urls)[ID] == IDS
        delta_commit(
            f"t/{log}",
            {"protocol": {"minReaderVersion": 1}},
            {"add": {"path": "data/a.parquet"}},
            {"remove": {"path": "data/b.parquet"}},
        )
        with pytest.raises(BadRequest, match="deleted and outdated rows"):
            read(urls)
        assert read(urls[0], as_given="delta" not in log)[ID] == IDS[:6]


@pytest.mark.parametrize("status", [200, 403, 500])
def test_a_named_url_is_read_whatever_its_server_says_to_other_names(tmp_path, status):
    shards("t/a.parquet")
    with web_server(tmp_path) as server:
        server.intercept = lambda request: None if request.path.endswith(".parquet") else (status, {})
        assert read(f"{server.url}/t/a.parquet")[ID] == IDS


@pytest.mark.parametrize("form", ["plain", "dictionary", "categorical", "arrow", "metadata"])
def test_a_small_file_with_much_text_is_read_in_bounded_memory(monkeypatch, form):
    monkeypatch.setattr("medoid.readers.shard._MOST_BYTES", 4 << 20, raising=False)
    monkeypatch.setattr("medoid.readers.typed_tables._PIECE_BYTES", 2 << 20, raising=False)
    ids, vectors = np.arange(40_000), np.ones((40_000, 2), "f4")
    notes = pa.DictionaryArray.from_arrays((ids >= 20_000).astype("i4"), ["short", "x" * 10_000])
    rows = pa.table({"id": ids, "note": notes} | ({} if form == "metadata" else {"emb": list(vectors)}))
    os.mkdir("d")
    if form == "arrow":
        with pa.ipc.new_file("d/a.arrow", rows.schema) as writer:
            writer.write_table(rows)
    else:
        options = {"store_schema": form == "categorical", "use_dictionary": form != "plain"}
        pq.write_table(rows, "d/a.parquet", compression="zstd", write_batch_size=64, **options)
    if form == "metadata":
        npy("d/a.npy", vectors)
    before, seen, size = pa.total_allocated_bytes(), [], 0
    for batch in open_source("d").batches(0):
        assert pa.total_allocated_bytes() - before < 50 << 20
        seen += batch.rows[ID].to_pylist()
        size += sum(map(len, batch.rows["note"].to_pylist()))
    assert seen == ids.tolist() and size == 20_000 * 10_005


def saved(ending, part):
    sink, columns = io.BytesIO(), {"id": np.array(IDS[part]), "emb": X[part]}
    if ending == "safetensors":
        tensor = {"dtype": "F32", "shape": X[part].shape, "data_offsets": [0, X[part].nbytes]}
        header = json.dumps({"emb": tensor}).encode()
        return len(header).to_bytes(8, "little") + header + X[part].tobytes()
    if ending == "npz":
        np.savez(sink, **columns)
    else:
        rows = pa.table(columns | {"emb": ROWS[part]})
        with pa.ipc.new_file(sink, rows.schema) as writer:
            writer.write_table(rows)
    return sink.getvalue()


@pytest.mark.parametrize("ending", ["npz", "feather", "safetensors"])
@pytest.mark.parametrize("first", [3, 6, 9])
def test_files_that_were_joined_into_one_are_refused(ending, first):
    raw(f"a.{ending}", saved(ending, slice(first)) + saved(ending, slice(first, 12)))
    with pytest.raises(BadRequest, match="files joined"):
        read(f"a.{ending}")


def test_the_cells_of_an_arrow_file_may_hold_such_files():
    arrow("a.feather", pa.ipc.new_file, id=IDS, emb=ROWS, file=[saved("feather", slice(1))] * 12)
    assert read("a.feather")[ID] == IDS


def test_the_folders_of_metadata_give_attributes():
    for number, split in enumerate(["train", "test"]):
        npy(f"d/emb_{number}.npy", X[number::2])
        parquet(f"meta/split={split}/meta_{number}.parquet", id=IDS[number::2])
    assert read(metadata="meta")["split"] == ["train"] * 6 + ["test"] * 6


@pytest.mark.parametrize("form", ["list", "lines", "split"])
def test_a_json_matrix_with_a_column_of_ids_is_refused(form):
    matrix = [[one, *row] for one, row in PAIRS]
    split = {"columns": ["id", *"abcdef"], "index": NUMBERS, "data": matrix}
    jsonl("a.json", *{"list": [matrix], "lines": matrix, "split": [split]}[form])
    with pytest.raises(BadRequest, match="first value of each vector is an integer"):
        read("a.json")
    assert read("a.json", vector_column="*")[VECTOR] == matrix


def test_saved_picks_erase_no_attribute_of_their_rows():
    parquet("d/part-0.parquet", id=IDS, vector=ROWS, lang=["en"] * 12)
    medoid.Points.read("d").select(2, columns=["vector"]).write("d/picks.parquet")
    with pytest.raises(BadRequest, match=r"picks\.parquet has IDs .* lacks 'lang'"):
        read()
    parquet("d/picks.parquet", id=IDS[2:3], vector=ROWS[1:2])
    assert read()[ID] == [*IDS, IDS[2]]


def test_a_text_about_one_row_of_a_batch_stays_out_of_the_others():
    jsonl("a.json", {"ids": IDS, "embeddings": ROWS, "note": "the third is of Ann"})
    assert "note" not in read("a.json")


@pytest.mark.parametrize("stems", ["resnet50 resnet101", "minilm mpnet", "minilm/0 mpnet/0"])
def test_two_models_tables_with_neither_ids_nor_texts_are_pointed_out(stems, caplog):
    for stem, rows in zip(stems.split(), (ROWS, X[1:, ::-1].tolist()), strict=True):
        parquet(f"d/{stem}.parquet", emb=rows, label=["a"] * len(rows))
    assert len(read()[ID]) == 23
    (note,) = (each for each in caplog.messages if "several models" in each)
    assert all(f"d/{stem}.parquet" in note for stem in stems.split())


@pytest.mark.parametrize("stems", ["part-0 part-1", "emb1 emb2", "0/emb 1/emb", "lang=en/a lang=fr/a"])
def test_shards_with_neither_ids_nor_texts_get_no_note(stems, caplog):
    for stem, rows in zip(stems.split(), (ROWS, X[1:, ::-1].tolist()), strict=True):
        parquet(f"d/{stem}.parquet", emb=rows)
    assert len(read()[ID]) == 23 and len(caplog.messages) == 1


def test_named_files_with_unlike_names_may_not_restart_their_ids():
    parquet("books.parquet", id=NUMBERS, emb=ROWS)
    parquet("web.parquet", id=NUMBERS, emb=(-X).tolist())
    with pytest.raises(BadRequest):
        read(["books.parquet", "web.parquet"])


def as_export(rows, vector_column="id"):
    stamp = Stamp(
        id_column="id", vector_column=vector_column, digest="", rows=12, partitions=1, placement_key=0
    )
    return rows.replace_schema_metadata({"medoid.export": msgspec.json.encode(stamp)})


def test_vectors_that_were_added_to_an_export_are_not_passed_over():
    rows = pa.table({"id": IDS, "vector": (-X).tolist(), "embedding": ROWS})
    pq.write_table(as_export(rows, "vector"), "a.parquet")
    with pytest.raises(BadRequest, match="could be in"):
        read("a.parquet")
    pq.write_table(as_export(rows.drop_columns("vector")), "a.parquet")
    assert read("a.parquet")[VECTOR] == ROWS


@pytest.mark.parametrize("is_export", [False, True])
def test_a_table_in_another_order_is_not_taken_for_metadata(is_export):
    npy("d/emb.npy", X)
    labels = pa.table({"id": IDS[::-1], "label": NUMBERS})
    if is_export:
        labels = as_export(labels)
    else:
        text("d/ids.txt", IDS)
        parquet("d/labels.parquet", id=IDS, label=NUMBERS)
        assert read()["label"] == NUMBERS
    pq.write_table(labels, "d/labels.parquet")
    with pytest.raises(BadRequest, match="may not go with the vectors"):
        read()
    assert read(metadata="d/labels.parquet")[ID] == IDS[::-1]


def test_integers_in_pandas_spelling_do_not_miss_rows_whose_ids_are_texts():
    table("a.csv", [["id", "emb"], *((float(one), row) for one, row in PAIRS)])
    assert read_ids("a.csv", "int64").to_pylist() == IDS
    with pytest.raises(BadRequest, match=r"may mean '100' or '100\.0'"):
        read_ids("a.csv", "string")
    for dim in 0, 6:
        with pytest.raises(BadRequest, match="may mean"):
            open_source("a.csv", into=Schema(dim=dim, id_type="string"))


@pytest.mark.parametrize(
    "cells",
    [
        ["1.5", "1.50"],
        ["1.1", "1.10"],
        ["2.1", "2.100", "3"],
        ["1.5", "9.99", "10.25", "1.50"],
        ["0.5", "0.50", "0.75"],
        ["0.1", "0.2", "0.3", "0.10", "0.20", "0.30"],
    ],
)
def test_two_spellings_of_a_number_are_prices_or_versions_as_the_user_says(cells):
    with pytest.raises(BadRequest, match="--types n=float64 or --types n=string"):
        column(cells)
    assert column(cells, types={"n": "string"}) == cells
    assert column(cells, types={"n": "float64"}) == list(map(float, cells))
