"""What the user or the file's writer has stated decides what is stored. A guess only refuses or warns."""

import json
import pickle
import re
import struct
from datetime import date
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.api.collections import BeginImport
from medoid.errors import BadRequest, Conflict
from medoid.readers import ReadOptions, open_source, read_ids, repeats
from medoid.rows import foreign
from medoid.rows.batches import from_table
from medoid.rows.schema import ID, VECTOR, Schema
from tests.client.helpers import cli_json, refusal
from tests.readers.saving import (
    IDS,
    NUMBERS,
    ROWS,
    X,
    arrow,
    jsonl,
    made,
    npy,
    parquet,
    raw,
    read,
    shards,
    table,
    text,
    with_classes,
)
from tests.support.lake import delta_commit

pytestmark = pytest.mark.usefixtures("in_own_folder")

SAVERS = {
    "parquet": parquet,
    "arrow": arrow,
    "csv": lambda path, **columns: table(path, [columns, *zip(*columns.values(), strict=True)]),
    "jsonl": lambda path, **columns: jsonl(
        path, *(dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True))
    ),
}


def test_small_files_that_restart_their_ids_do_not_hide_beside_a_large_one(monkeypatch):
    monkeypatch.setattr(repeats, "_SAMPLE", 100)
    parquet("large.parquet", id=range(1000, 6000), emb=ROWS[:1] * 5000)
    parquet("books.parquet", id=NUMBERS, emb=ROWS)
    parquet("web.parquet", id=NUMBERS, emb=(-X).tolist())
    with pytest.raises(BadRequest, match=r"books\.parquet would lose 100%"):
        read(["large.parquet", "books.parquet", "web.parquet"])


def test_a_file_may_correct_scattered_rows_and_the_first_among_them():
    parquet("d/0.parquet", id=range(2000), emb=ROWS[:1] * 2000)
    parquet("d/fixes.parquet", id=range(0, 120, 10), emb=(-X).tolist())
    for paths in ["d/0.parquet", "d/fixes.parquet"], "d/*":
        assert read(paths)[VECTOR][2000:] == (-X).tolist()


@pytest.mark.parametrize("sample", [100, 10_000])
@pytest.mark.parametrize("rows", [1, 3, 4, 7, 12])
@pytest.mark.parametrize("names", [("part-0", "part-1"), ("train", "test"), ("web", "books")])
def test_a_short_last_shard_that_restarts_its_ids_is_refused_however_it_is_given(
    names, rows, sample, monkeypatch
):
    monkeypatch.setattr(repeats, "_SAMPLE", sample)
    first, last = (f"d/{name}.parquet" for name in names)
    parquet(first, id=range(2000), emb=ROWS[:1] * 2000)
    parquet(last, id=NUMBERS[:rows], emb=(-X[:rows]).tolist())
    for paths in [first, last], [first + "*", last + "*"]:
        with pytest.raises(BadRequest, match=r"would lose (some|\d%) of its rows"):
            read(paths)
    with pytest.raises(BadRequest, match="would lose"):
        read([last, first])
    parquet(last, id=range(1, rows + 1), emb=(-X[:rows]).tolist())
    assert len(read([first, last])[ID]) == 2000 + rows


@pytest.mark.parametrize("name", ["doc_id", "ROWID"])
def test_a_lists_column_is_known_without_its_prefix_and_in_another_case(name):
    fields = [{"doc_id": n, "id": n} for n in IDS]
    parquet("rows.parquet", id=NUMBERS, emb=ROWS, RowId=IDS, meta=fields)
    points = medoid.Points.read("rows.parquet")
    parquet("list.parquet", **{name: [2, 3]})
    with pytest.raises(BadRequest, match="also an attribute"):
        points.score("list.parquet")
    assert read_ids("list.parquet", "int64", None, points.schema.attributes, [name]).to_pylist() == [2, 3]


def test_a_list_with_no_names_suits_rows_that_have_an_attribute_id():
    jsonl("list.json", [2, 3])
    assert read_ids("list.json", "int64", None, ["id"], ["doc_id"]).to_pylist() == [2, 3]


@pytest.mark.simulated
def test_a_column_that_the_import_left_out_deletes_no_rows(client, name):
    parquet("rows.parquet", doc_id=NUMBERS, row_id=NUMBERS[::-1], emb=ROWS)
    client.import_files(name, "rows.parquet", id_column="doc_id", attributes=[])
    rows = client.collection(name)
    parquet("list.parquet", row_id=[2, 3])
    with pytest.raises(BadRequest, match="'row_id' is also an attribute"):
        rows.delete("list.parquet")
    parquet("list.parquet", image_id=[2, 3])
    with pytest.raises(BadRequest, match="from 'doc_id', and 'image_id' may be others"):
        rows.delete("list.parquet")
    parquet("own.parquet", doc_id=[0])
    parquet("plain.parquet", id=[1])
    jsonl("bare.json", [4])
    for path in "own.parquet", "plain.parquet", "bare.json":
        rows.delete(path)
    assert sorted(rows.select(12).ids) == [2, 3, *range(5, 12)]


@pytest.mark.simulated
@pytest.mark.parametrize("by", ["client", "nodes", "copy"])
def test_nor_does_any_other_list_take_it_for_the_ids(client, name, by):
    parquet("rows.parquet", doc_id=NUMBERS, row_id=NUMBERS[::-1], emb=ROWS)
    if by == "nodes":
        client.allow_location(Path.cwd().as_uri(), team="admin")
    how = {"id_column": "doc_id", "attributes": [], "read_by": "nodes" if by == "nodes" else "client"}
    client.import_files(name, "rows.parquet", **how)
    if by == "copy":
        client.copy_collection(name, name := f"{name}-copy")
    rows = client.collection(name)
    parquet("list.parquet", row_id=[2, 3])
    for option in "exclude", "given", "candidates_ids":
        with pytest.raises(BadRequest, match="'row_id' is also an attribute"):
            rows.select(2, **{option: "list.parquet"})
    parquet("list.parquet", image_id=[2, 3])
    assert sorted(rows.select(12, exclude="list.parquet").ids) == [0, 1, *range(4, 12)]


@pytest.mark.simulated
def test_where_the_columns_left_out_are_unknown_a_list_must_name_the_ids(client, name):
    (rows := client.create_collection(name, len(ROWS[0]))).insert(NUMBERS, ROWS)
    rows.finish_import(rows.begin_import(BeginImport(fingerprint="a"), ["doc_id"]).import_id)
    parquet("list.parquet", row_id=[2, 3])
    with pytest.raises(BadRequest, match="from 'doc_id', and 'row_id' may be others"):
        rows.select(2, exclude="list.parquet")
    parquet("list.parquet", doc_id=[2, 3])
    assert len(rows.select(12, exclude="list.parquet").ids) == 10
    # What the docs of release 0.6.0 name as lists.
    parquet("plain.parquet", id=[2, 3], note=["a", "b"])
    Path("plain.csv").write_text("id\n2\n3\n")
    Path("plain.txt").write_text("2\n3\n")
    np.save("plain.npy", [2, 3])
    for ending in "parquet", "csv", "jsonl", "txt":
        rows.select(2, candidates_ids=[2, 3]).write(f"out.{ending}")
    for path in [*Path().glob("plain.*"), *Path().glob("out.*")]:
        assert sorted(rows.select(12, exclude=path).ids) == [0, 1, *range(4, 12)]


@pytest.mark.parametrize(
    ("values", "named"),
    [
        (["1.10", "1.2"], "1.10"),
        (["22.04", "20.10", "22.10", "22.1"], "22.10"),
        (["1.2", "1.2000"], "1.2000"),
        ([f"{major}.{minor}" for major in range(20) for minor in range(15)], "0.10"),
        (["1.10", "1.25"], None),
        (["1.0", "1.25"], None),
    ],
)
def test_numbers_that_may_be_versions_are_pointed_out_unless_their_type_is_known(values, named):
    table("a.csv", [["id", "v", "emb"], *([n, value, ROWS[0]] for n, value in enumerate(values))])
    notes = open_source("a.csv").notes
    assert [f"'{named}' is" in note for note in notes] == [True] * bool(named)
    assert not open_source("a.csv", ReadOptions(types={"v": "float64"})).notes
    assert not open_source("a.csv", ReadOptions(id_column="v")).notes


def test_types_cannot_bring_back_the_spelling_of_a_number_in_json():
    text("a.jsonl", [f'{{"v": {value}, "emb": {ROWS[0]}}}' for value in ("1.5", "1.50")])
    with pytest.raises(BadRequest, match="put them in quotes"):
        read("a.jsonl", types={"v": "string"})


@pytest.mark.parametrize("ending", SAVERS)
@pytest.mark.parametrize("name", ["_curator_dedup_id", "row_id", "position"])
@pytest.mark.parametrize("attributes", [None, []])
def test_a_list_whose_only_column_is_another_of_the_rows_is_refused(ending, name, attributes):
    parquet("rows.parquet", id=NUMBERS, emb=ROWS, **{name: NUMBERS[::-1]})
    SAVERS[ending](path := f"list.{ending}", **{name: [2, 3]})
    points = medoid.Points.read("rows.parquet", attributes=attributes)
    for option in "exclude", "given", "candidates_ids":
        with pytest.raises(BadRequest, match=name):
            points.select(2, **{option: path})


def test_a_list_is_not_read_by_other_ids_that_the_import_left_out():
    parquet("list.parquet", _curator_dedup_id=[2, 3])
    assert read_ids("list.parquet", "int64", imported=["_curator_dedup_id"]).to_pylist() == [2, 3]
    with pytest.raises(BadRequest, match="IDs are from 'id'"):
        read_ids("list.parquet", "int64", imported=["id"])


def with_counts(path, *changes):
    """In Thrift, 12 rows are 0x16 0x18. A list follows the file's count, and an offset its row group's."""
    content = Path(path).read_bytes()
    start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    footer = content[start:]
    for after, count in changes:
        before, found, rest = footer.rpartition(b"\x16\x18" + after)
        assert found
        footer = before + bytes([0x16, 2 * count]) + after + rest
    raw(path, content[:start] + footer)


@pytest.mark.parametrize("count", [0, 5])
def test_a_parquet_file_has_the_rows_of_its_row_groups(count):
    parquet("d/a.parquet", id=IDS, emb=ROWS)
    with_counts("d/a.parquet", (b"\x19", count))
    assert pq.read_metadata("d/a.parquet").num_rows == count
    assert read()[ID] == read_ids("d/a.parquet", "int64").to_pylist() == IDS


@pytest.mark.parametrize("changes", [[(b"\x19", 13)], [(b"\x26", 0)]])
def test_a_parquet_file_whose_counts_hide_rows_is_refused(changes):
    parquet("d/0.parquet", id=NUMBERS, emb=ROWS)
    parquet("d/1.parquet", id=IDS, emb=ROWS)
    with_counts("d/1.parquet", *changes)
    for attempt in read, lambda: read_ids("d", "int64"):
        with pytest.raises(BadRequest, match=r"1\.parquet.*damaged"):
            attempt()


def test_a_row_keeps_its_own_value_where_a_batch_has_one_for_all():
    batch = {"ids": IDS[1:], "embeddings": ROWS[1:], "age": 34}
    jsonl("a.jsonl", {"ids": IDS[:1], "embeddings": ROWS[:1], "age": [7]}, batch)
    assert read("a.jsonl")["age"] == [7] + [None] * 11
    assert read("a.jsonl", attributes=["age"])["age"] == [7] + [34] * 11


def test_types_take_the_place_of_guesses():
    table(
        "a.csv",
        [["id", "emb", "code", "n", "on", "day"], *([n, ROWS[n], "007", n, n % 2, ""] for n in NUMBERS)],
    )
    types = {"id": "string", "code": "int64", "n": "string", "on": "bool", "day": "date"}
    rows = read("a.csv", types=types)
    assert [rows[name][1] for name in (ID, "code", "n", "on", "day")] == ["1", 7, "1", True, None]
    jsonl("a.jsonl", {"emb": ROWS[0], "day": "2024-02-29", "n": 3})
    rows = read("a.jsonl", types={"day": "date", "n": "string"})
    assert (rows["day"], rows["n"]) == ([date(2024, 2, 29)], ["3"])
    picks = cli_json(
        "select", "--from", "a.csv", "-k", 5, "--types", "n=string, on=bool", "--where", "n = '3'"
    )
    assert picks["ids"] == [3]


@pytest.mark.parametrize(
    ("path", "types", "cause"),
    [
        ("a.csv", "n", "give each column one type"),
        ("a.csv", "n=string,n=int64", "give each column one type"),
        ("a.csv", "n=str", "the types are"),
        ("a.csv", "m=string", "no column 'm'"),
        ("a.csv", "id=date", "int64 or string"),
        ("a.csv", "n=int64", "'n' is int64.*1.5"),
        ("a.parquet", "n=string", "as float64, and --types as string"),
    ],
)
def test_types_that_cannot_hold_are_refused(path, types, cause):
    SAVERS[path[2:]](path, id=IDS, emb=ROWS, n=[1.5] * 12)
    assert re.search(cause, refusal("select", "--from", path, "-k", 1, "--types", types))


def test_types_do_not_change_those_of_a_collection():
    SAVERS["csv"]("a.csv", id=IDS, emb=ROWS, n=["1.5", "1.50"] * 6)
    into = Schema(dim=6, id_type="int64", attributes={"n": "string"})
    assert open_source("a.csv", into=into).read_all()[0]["n"].to_pylist() == ["1.5", "1.50"] * 6
    with pytest.raises(Conflict, match="has 'n' as string"):
        open_source("a.csv", ReadOptions(types={"n": "float64"}), into)


@pytest.mark.parametrize(
    ("shape", "files", "is_doubted"),
    [((768, 2000), 1, True), ((768, 1200), 3, True), ((300, 960), 1, True), ((384, 250), 1, True)]
    + [(shape, 1, False) for shape in [(2000, 768), (100, 128), (512, 768), (1024, 64)]],
)
def test_a_shape_alone_gets_a_note(shape, files, is_doubted, caplog):
    for number in range(files):
        npy(f"d/{number}.npy", np.maximum(np.random.default_rng(number).normal(size=shape), 0).astype("f2"))
    assert len(open_source("d", ReadOptions(row_numbers=True)).read_all()[0]) == shape[0] * files
    assert ("may be transposed" in caplog.text) == is_doubted


@pytest.mark.parametrize("ending", [*SAVERS, "npy", "bvecs", "array", "table"])
def test_packed_bits_get_one_note_in_every_form(ending, caplog):
    packed, path = np.packbits(np.random.default_rng(0).normal(size=(12, 64)) > 0, axis=1), f"a.{ending}"
    if ending in SAVERS:
        SAVERS[ending](path, id=IDS, emb=packed.tolist())
    elif ending == "npy":
        npy(path, packed)
    elif ending == "bvecs":
        raw(path, b"".join(struct.pack("<i", 8) + row.tobytes() for row in packed))
    given = {"array": packed, "table": pa.table({"emb": packed.tolist()})}
    assert len(medoid.Points(given[ending]) if ending in given else medoid.Points.read(path)) == 12
    assert caplog.text.count("not as bits or bytes") == 1


TOKENS = np.hstack([-X, X]).tolist()


def tagged(name, facts, **others):
    tags = {"ARROW:extension:name": name, "ARROW:extension:metadata": facts}
    rows = pa.table({"id": IDS, **others})
    return rows.append_column(pa.field("tokens_emb", pa.list_(pa.float64()), metadata=tags), [TOKENS])


TENSORS = {
    "Ray": lambda shape, **others: tagged("ray.data.arrow_tensor_v2", json.dumps(shape), **others),
    "Ray's pickle": lambda shape, **others: tagged(
        "ray.data.arrow_tensor", pickle.dumps(tuple(shape)), **others
    ),
    "Daft": lambda shape, **others: tagged(
        "daft.super_extension", json.dumps({"FixedShapeTensor": ["Float32", shape]}), **others
    ),
    "a struct": lambda shape, **others: pa.table(
        {"id": IDS, "tokens_emb": [{"data": row, "shape": shape} for row in TOKENS], **others}
    ),
    "a column": lambda shape, **others: pa.table(
        {"id": IDS, "emb": TOKENS, "emb_shape": [shape] * 12, **others}
    ),
}


@pytest.mark.parametrize("make", TENSORS.values(), ids=TENSORS)
def test_a_flat_tensor_has_the_shape_that_its_writer_stated(make):
    def from_file(rows):
        pq.write_table(rows, "a.parquet")
        return read("a.parquet")

    for take in from_file, lambda rows: from_table(rows).to_pydict():
        assert take(make([1, 12]))[VECTOR] == TOKENS
        assert take(make([2, 6], embedding=ROWS))[VECTOR] == ROWS
        with pytest.raises(BadRequest, match="pool them"):
            take(make([1, 2, 6]))


@pytest.mark.parametrize("save", [parquet, arrow])
@pytest.mark.parametrize(("form", "named"), [("a struct", "tokens_emb.data"), ("a column", "emb")])
def test_a_shape_counts_for_a_column_that_is_named(save, form, named):
    save(path := f"a.{save.__name__}", **TENSORS[form]([1, 12]).to_pydict())
    assert read(path, vector_column=named)[VECTOR] == TOKENS
    save(path, **TENSORS[form]([2, 6]).to_pydict())
    with pytest.raises(BadRequest, match="pool them"):
        read(path, vector_column=named)


def test_a_shape_counts_in_json_unless_it_is_something_elses():
    jsonl("a.jsonl", *TENSORS["a struct"]([2, 6]).to_pylist())
    with pytest.raises(BadRequest, match="pool them"):
        read("a.jsonl", vector_column="tokens_emb.data")
    parquet("a.parquet", emb=ROWS, shape=[[480, 640]] * 12)
    assert read("a.parquet")[VECTOR] == ROWS


@pytest.mark.parametrize(("ending", "dtype"), [("fbin", "f4"), ("f16bin", "f2")])
def test_a_header_may_have_64_bit_counts(ending, dtype):
    raw(path := f"a.{ending}", content := struct.pack("<QQ", 12, 6) + X.astype(dtype).tobytes())
    assert read(path)[VECTOR] == ROWS
    raw(path, content[:-2])
    with pytest.raises(BadRequest, match=rf"cut short: \(12,\) rows need {len(content)} bytes"):
        read(path)


@pytest.mark.parametrize(
    ("protocol", "added"),
    [
        ({"minReaderVersion": 2}, {}),
        ({"minReaderVersion": 3, "readerFeatures": ["columnMapping"]}, {}),
        ({"minReaderVersion": 3, "readerFeatures": ["catalogManaged"]}, {}),
        ({"minReaderVersion": 4}, {}),
        (None, {}),  # it is in a checkpoint
        ({"minReaderVersion": 1}, {"partitionValues": {"lang": "en"}}),
    ],
)
def test_a_delta_file_is_refused_if_it_may_not_say_all(protocol, added):
    shards("t/a.parquet")
    delta_commit(
        f"t/_delta_log/{0:020}.json", {"protocol": {"minReaderVersion": 1}}, {"add": {"path": "a.parquet"}}
    )
    assert read("t/a.parquet")[ID] == IDS
    mapping = "name" if protocol == {"minReaderVersion": 2} or "columnMapping" in str(protocol) else "none"
    delta_commit(
        f"t/_delta_log/{0:020}.json",
        {"protocol": protocol},
        {"add": {"path": "a.parquet", **added}},
        mapping=mapping,
    )
    with pytest.raises(BadRequest, match="table of Delta"):
        read("t/a.parquet")


@pytest.mark.parametrize(
    ("notes", "path"),
    [
        ("metadata", "t/files"),
        ("metadata", "t/files/0a/a.parquet"),
        ("metadata", "t/**/*.parquet"),
        ("m", "t"),
    ],
)
def test_iceberg_is_known_by_its_metadata(notes, path):
    shards("t/files/0a/a.parquet")
    text(f"t/{notes}/model.metadata.json", ["{}"])
    text("t/files/0a/7.metadata.json", ["{}"])
    assert read(path)[ID] == IDS
    text(f"t/{notes}/00002-a4e60217-73a6-487c-8fd5-324ecb8bb11a.gz.metadata.json", ["{}"])
    with pytest.raises(BadRequest, match="table of Iceberg"):
        read(path)


def test_icebergs_files_are_known_far_from_its_metadata():
    """It numbers their columns, and has a way of naming them. Other writers do one or the other."""
    rows, path = (
        pa.table({"id": IDS, "emb": ROWS}),
        made("d/00000-0-3fa54f36-5fdc-4857-9c9c-c16ea7525a67.parquet"),
    )
    fields = [each.with_metadata({"PARQUET:field_id": str(n)}) for n, each in enumerate(rows.schema, 1)]
    pq.write_table(rows, path)
    pq.write_table(numbered := rows.cast(pa.schema(fields)), "other.parquet")
    assert read()[ID] == read("other.parquet")[ID] == IDS
    pq.write_table(numbered, path)
    for attempt in read, lambda: read(path), lambda: read_ids("d", "int64"):
        with pytest.raises(BadRequest, match="table of Iceberg"):
            attempt()
    assert read(as_given=True)[ID] == read_ids(path, "int64").to_pylist() == IDS


@pytest.mark.parametrize("log", ["metadata/v1.metadata.json", f"_delta_log/{0:020}.json"])
def test_a_link_into_a_table_does_not_hide_its_log(log):
    shards("t/files/a.parquet")
    delta_commit(f"t/{log}", {"protocol": {"minReaderVersion": 1}}, {"add": {"path": "files/a.parquet"}})
    Path("d").symlink_to("t/files")
    with pytest.raises(BadRequest, match="in a table of"):
        read()
    Path("whole").symlink_to("t")
    assert "delta" not in log or read("d/a.parquet")[ID] == read("whole/files/a.parquet")[ID] == IDS


def test_a_lance_table_is_named_as_one():
    raw("t/data/0a7f.lance", b"LANC")
    arrow("t/_deletions/0-1-77.arrow", row_id=[2, 3])
    for attempt in (
        lambda: read("t"),
        lambda: read_ids("t", "int64"),
        lambda: read_ids("t/**/*.arrow", "int64"),
    ):
        with pytest.raises(BadRequest, match="table of Lance"):
            attempt()


def test_a_stored_table_is_read_by_its_own_library():
    parquet("a.parquet", id=IDS, emb=ROWS)
    assert medoid.select(pyarrow.dataset.dataset("a.parquet"), 3).ids == medoid.select(X, 3, ids=IDS).ids


def test_classes_have_their_names_unless_numbers_are_wanted():
    rows, names = with_classes([1, 0, -1]), ["bag", "coat", None] * 4
    assert read("a.parquet")["label"] == from_table(rows)["label"].to_pylist() == names
    assert sorted(medoid.select(rows, 12, where="label = 'bag'").ids) == IDS[::3]
    into = Schema(dim=6, id_type="int64", attributes={"label": "int64"})
    for numbered in (
        open_source("a.parquet", into=into).read_all()[0],
        from_table(rows, stored=into.attributes),
    ):
        assert numbered["label"] == rows["label"]
    with_classes([1, 0, 1], names=["0", "1"])
    assert read("a.parquet")["label"] == [1, 0, 1] * 4
    with_classes([1, 0, 2])
    with pytest.raises(BadRequest, match="--types label=int64"):
        read("a.parquet")
    assert read("a.parquet", types={"label": "int64"})["label"] == [1, 0, 2] * 4


@pytest.mark.parametrize("most", [100, 1 << 20])
def test_a_shuffled_data_set_is_gathered_in_its_order(monkeypatch, most):
    monkeypatch.setattr(foreign, "_GATHERED_BYTES", most)
    stored = pa.Table.from_batches(pa.table({"id": IDS, "emb": ROWS}).to_batches(5))
    order = [11, 0, 5, 5, 4, 10, 1]
    members = {"data": SimpleNamespace(table=stored), "_indices": pa.table({"indices": order})}
    dataset = type("Dataset", (), {"with_format": None, "iter": None, **members})()
    assert foreign.native(dataset) == stored.take(order)
