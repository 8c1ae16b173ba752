"""A table is read as its library reads it, whatever its writers and its past have left in it."""

import os
import shutil
import uuid
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.errors import BadRequest
from medoid.readers import listing
from medoid.rows.schema import ID
from tests.support.lake import Delta, Iceberg, Lance, each_kind, points
from tests.support.table_rows import assert_same, read

pytestmark = pytest.mark.filterwarnings("ignore:Delete operation did not match", "ignore:The pyarrow engine")


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def test_two_fragments_with_one_id():
    (table := Lance("t", points(range(30)), max_rows_per_file=10)).repeat_fragment_id()
    for given in "t", table.open():
        assert_same(given, points(range(30)))


def test_a_tag_of_digits():
    table = Lance("t", points(range(2)))
    for number in range(2, 5):
        table.append(points([number]))
    table.open().create_branch("b").delete("id = 0")
    for tag, version in ("2", 4), ("3", 3), ("20260110", 1), ("5", 1):
        table.open().tags.create(tag, version)
    with pytest.raises(BadRequest, match="both a version and a tag, which is on version 4"):
        read("t", table_version="2")
    with pytest.raises(BadRequest, match="both a version and a tag"):
        read("t/tree/b", table_version="5")
    counts = {version: len(read("t", table_version=version)) for version in ("02", "04", "3", "20260110")}
    assert counts == {"02": 3, "04": 5, "3": 4, "20260110": 2}


def test_a_branch_of_iceberg_has_the_present_columns_and_a_tag_its_own():
    table = Iceberg("t", points(range(5)).append_column("new", points(range(5), 1)["emb"]))
    snapshot = int(table.version)
    table.open().manage_snapshots().create_tag(snapshot, "tag").create_branch(snapshot, "side").commit()
    with table.open().update_schema() as change:
        change.delete_column("emb")
    with table.open().update_schema() as change:
        change.rename_column("new", "emb")
    for version, v in ("main", 1), ("side", 1), ("tag", 0), (snapshot, 0):
        found = read("t", table_version=version, vector_column="emb")["$vector"]
        assert found.to_pylist() == points(range(5), v)["emb"].to_pylist()


def test_a_field_that_was_added_to_a_struct_has_its_default():
    from pyiceberg.types import LongType, StringType

    table = Iceberg("t", points(range(3), origin=[{"site": {"name": "a"}}, None, {"site": None}]))
    with table.open().update_schema() as change:
        change.add_column(("origin", "licence"), StringType(), default_value="free")
        change.add_column(("origin", "site", "rank"), LongType(), default_value=7)
    table.append(points([3], origin=[{"site": {"name": "b", "rank": 1}, "licence": "paid"}]))
    rows = read("t")
    assert rows["origin.licence"].to_pylist() == ["free", None, "free", "paid"]
    assert rows["origin.site.rank"].to_pylist() == [7, None, None, 1]


def test_two_versions_of_a_table_are_not_joined():
    (table := Iceberg("t", points(range(10)), has_catalog=True)).delete("id < 4")
    with pytest.raises(BadRequest, match="several versions of the table"):
        read("t/metadata/*.metadata.json")
    assert len(read([table.open().metadata_location] * 2)) == 6


@pytest.mark.parametrize("hint", [b"", b'{"vers', b"{}", b"null", b"\0\xff\0"])
def test_deltas_hint_may_be_cut_short(hint):
    (table := Delta("t", points(range(5)))).open().create_checkpoint()
    table.delete("id = 0")
    Path("t/_delta_log/_last_checkpoint").write_bytes(hint)
    assert_same("t", points(range(1, 5)))


def test_types_inside_other_types():
    users = pa.array([uuid.UUID(int=row).bytes for row in range(4)], pa.uuid())
    Iceberg("i", rows := points(range(4), origin=pa.StructArray.from_arrays([users], ["user"])))
    pq.write_table(rows, "plain.parquet")
    assert read("i").equals(read("plain.parquet"))

    tensors = pa.FixedShapeTensorArray.from_numpy_ndarray(np.array(rows["emb"].to_pylist(), "f4"))
    for given in "d", Delta("d", points(range(4)).set_column(1, "emb", tensors)).open():
        assert_same(given, points(range(4)))

    halves = [pl.from_arrow(points([at], lang=[lang])).lazy() for at, lang in enumerate(["en", "de"])]
    lang = pl.col("lang").cast(pl.Categorical)
    lazy = pl.concat(halves).select("id", "emb", origin=pl.struct(lang), all=pl.concat_list(lang))
    assert read(lazy)["origin.lang"].to_pylist() == ["en", "de"]


def test_files_whose_times_are_stored_in_different_ways():
    table = Delta("t", rows := points(range(4), taken=pa.array(range(4), pa.timestamp("us", "UTC"))))
    table.append(points([4], taken=rows["taken"][:1]))
    first = Path("t", table.first_add()["path"])
    pq.write_table(rows, first, use_deprecated_int96_timestamps=True, store_schema=False)
    result = medoid.select(table.open(), 5, columns=["taken"]).to_arrow().sort_by("id")
    assert result["taken"].cast(pa.int64()).to_pylist() == [0, 1, 2, 3, 0]


@pytest.fixture
def vanishing(monkeypatch):
    """Each of these files and folders goes as soon as it has been listed."""
    doomed, entries = [], listing._entries

    def listed(filesystem, folder):
        found = entries(filesystem, folder)
        for path in (each["name"] for each in found if os.path.basename(each["name"]) in doomed):
            (shutil.rmtree if os.path.isdir(path) else os.unlink)(path)
        return found

    monkeypatch.setattr(listing, "_entries", listed)
    return doomed


@each_kind
def test_files_that_are_no_part_of_a_version_may_come_and_go(kind, vanishing):
    kind("t", points(range(5)))
    Path("t/old").mkdir()
    Path("t/.tmp1").touch()
    Path("t/a.parquet#1").touch()
    vanishing += ["old", ".tmp1", "a.parquet#1"]
    assert read("t")[ID].to_pylist() == list(range(5))


@pytest.mark.parametrize("gone", ["b.parquet", "more"])
def test_a_plain_folder_must_keep_its_files(vanishing, gone):
    Path("d/more").mkdir(parents=True)
    for number, name in enumerate(["a", "b", "more/c"]):
        pq.write_table(points([number]), f"d/{name}.parquet")
    vanishing.append(gone)
    with pytest.raises(BadRequest, match=gone):
        read("d")


@each_kind
def test_rows_without_ids_are_numbered_as_the_library_reads_them(kind):
    def rows(ids):
        return points(ids).rename_columns({"id": "n"})

    table = kind("t", rows(range(5)))
    for first in 5, 10, 15:
        table.append(rows(range(first, first + 5)))
    table.delete("n = 7")
    own = (table.open().to_pyarrow_table() if kind is Delta else table.read())["n"].to_pylist()
    for given in "t", table.open():
        found = read(given)
        assert (found[ID].to_pylist(), found["n"].to_pylist()) == (list(range(19)), own)
    result = medoid.select(table.open(), 19, columns=["n"])
    assert [own[each] for each in result.ids] == list(result.columns["n"])


@each_kind
def test_an_object_with_two_rows_for_an_id_is_refused(kind):
    (table := kind("t", points(range(9), label=["cat"] * 9))).append(points([1], label=["cat"]))
    assert len(medoid.Points(table.open())) == 9
    table.append(points([2], label=["dog"]))
    with pytest.raises(BadRequest, match="a table's rows have no order"):
        medoid.Points(table.open())
