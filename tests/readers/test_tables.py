"""Tables of Lance, Delta and Iceberg give the rows that their own libraries do."""

import datetime
import sys
from decimal import Decimal
from pathlib import Path

import polars as pl
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.client.options import open_files
from medoid.errors import BadRequest
from medoid.readers import read_ids
from medoid.rows.schema import ID
from tests.support.lake import Delta, Iceberg, Lance, each_kind, points
from tests.support.table_rows import assert_same, read

pytestmark = pytest.mark.filterwarnings("ignore:Delete operation did not match")


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@each_kind
def test_a_version_has_just_its_own_rows_in_the_order_of_their_writing(kind):
    table = kind("a b%41", points(range(20)))
    first = table.version
    table.delete("id >= 5 and id < 15")
    table.append(points(range(20, 30), 1))
    for given in table.path, table.open():
        assert read(given)[ID].to_pylist() == [*range(5), *range(15, 30)]
        assert_same(given, table.read())
    assert read(table.path, table_version=first)[ID].to_pylist() == list(range(20))
    assert open_files(table.path, {}).tables[0].version == table.version
    for version in 99, -1, "x":
        with pytest.raises(BadRequest, match=r"no version|table of Lance cannot be read"):
            read(table.path, table_version=version)


@each_kind
def test_every_way_in_gives_the_same_picks(kind):
    (table := kind("t", points(range(50)))).delete("id < 10")
    rows = points(range(10, 50))
    picks = list(medoid.select(rows, 5).ids)
    for given in medoid.Points(table.open()), medoid.Points.read("t"), medoid.Points.read(table.open()):
        assert list(given.select(5).ids) == picks
    for against in table.open(), "t":
        found = medoid.Points(points(range(20))).match(against, above=0.999).to_arrow()
        assert sorted(found["nearest"].to_pylist()) == list(range(10, 20))


@each_kind
def test_a_table_is_one_list_of_ids_and_is_read_once(kind):
    (table := kind("t", points(range(5)).drop_columns("v"))).append(points([7, 8]).drop_columns("v"))
    table.delete("id = 2")
    assert [sorted(each.to_pylist()) for each in read_ids("t", "int64").chunks] == [[0, 1, 3, 4, 7, 8]]
    assert len(read(["t", "./t/"])) == 6
    table.delete("id >= 0")
    assert [each.to_pylist() for each in read_ids("t", "int64").chunks] == [[]]


@each_kind
def test_an_id_with_two_vectors_is_refused_since_a_rewritten_file_changes_their_order(kind):
    (table := kind("t", points(range(100)))).append(points([50]))
    assert len(read("t")) == 101
    table.append(points([60], 1))
    with pytest.raises(BadRequest, match="a table's rows have no order"):
        read("t")
    assert len(read("t", as_given=True)) == 102


@each_kind
def test_so_is_an_id_with_one_vector_and_two_labels(kind):
    kind("t", points(range(3), label=["cat"] * 3)).append(points([1], label=["dog"]))
    with pytest.raises(BadRequest, match="a table's rows have no order"):
        read("t")
    assert len(read("t", attributes=["v"])) == 4


@pytest.mark.parametrize(
    "make",
    [
        lambda: ds.dataset("d", partitioning="hive"),
        lambda: ds.dataset("d", partitioning="hive").filter(ds.field("id") < 30),
        lambda: ds.dataset("d", partitioning="hive").scanner(filter=ds.field("id") < 30),
        lambda: ds.dataset(points(range(30), lang=pa.array(["a", "b"] * 15).dictionary_encode())),
        lambda: pl.scan_parquet("d").filter(pl.col("id") < 30),
        lambda: Lance("t", ds.dataset("d", partitioning="hive").to_table()).library.dataset(
            "t", default_scan_options={"filter": "id < 30"}
        ),
        lambda: Iceberg("t", ds.dataset("d", partitioning="hive").to_table()).open().scan("id < 30"),
    ],
    ids=["files", "filtered", "scanner", "memory", "polars", "lance", "iceberg"],
)
def test_so_do_data_sets_and_lazy_frames(make, request):
    rows = points(range(40), lang=["a", "b"] * 20)
    ds.write_dataset(rows, "d", format="parquet", partitioning=["lang"], partitioning_flavor="hive")
    expected = rows if request.node.callspec.id == "files" else rows[:30]
    assert_same(given := make(), expected)
    assert list(medoid.select(given, 5).ids) == list(medoid.select(expected, 5).ids)


@pytest.mark.parametrize("mapping", ["none", "name", "id"])
def test_deltas_partitions_and_mapped_columns(mapping):
    days = [datetime.date(2024, 1, 1), None] * 5
    rows = points(
        range(10), day=days, site=["a b/%", "é"] * 5, meta=[{"n": n, "s": str(n)} for n in range(10)]
    )
    table = Delta(
        "t", rows, partition_by=["day", "site"], configuration={"delta.columnMapping.mode": mapping}
    )
    assert_same("t", rows)
    assert_same(table.open(), rows)


def test_a_delta_table_from_its_checkpoint_and_with_a_new_column():
    (table := Delta("t", points(range(10)))).delete("id < 3")
    table.open().create_checkpoint()
    table.append(points(range(10, 20), more=["x"] * 10), schema_mode="merge")
    assert len(read("t", table_version=0)) == 10
    Path(f"t/_delta_log/{0:020}.json").unlink()
    assert_same("t", table.read())


def test_a_checkpoints_sidecars_are_read_only_from_its_own_folder(tmp_path):
    assert_same(Delta("t", points(range(5))).with_sidecar().path, points(range(5)))
    table = Delta(tmp_path / "u", points(range(5))).with_sidecar(
        lambda file: file.rename(tmp_path / file.name).as_uri()
    )
    with pytest.raises(BadRequest, match="may lie outside its folder"):
        read("u")
    assert_same(table.open(), points(range(5)))


@each_kind
def test_a_table_gives_the_types_that_parquet_does(kind):
    noon = datetime.datetime(2024, 1, 1, 12)
    columns = {
        "at": [noon, None],
        "utc": pa.array([noon] * 2, pa.timestamp("us", "UTC")),
        "is_new": [True, None],
    }
    columns |= {"price": [Decimal("1.50"), Decimal("2.25")], "share": pa.array([0.1, 0.2], pa.float32())}
    rows = points(range(2), tags=[["a"], []], image=[b"x", b"y"], **columns).set_column(
        0, "id", [["a/1", "é"]]
    )
    pq.write_table(rows, "plain.parquet")
    assert read(kind("t", rows).path).equals(read("plain.parquet"), check_metadata=True)


@pytest.mark.parametrize("storage", "uip")
def test_deletion_vectors(tmp_path, storage):
    table = Delta(tmp_path / "a b", points(range(3000), text=["x y%"] * 3000), partition_by=["text"])
    table.hide([0, 7, 255, 256, 2000], storage)
    assert len(table.read()) == 2995
    assert_same(table.path, table.read())
    assert_same(table.open(), table.read())


def test_a_delta_table_whose_catalog_has_commits_is_refused():
    features = {
        "readerFeatures": ["catalogManaged"],
        "writerFeatures": ["catalogManaged", "inCommitTimestamp"],
    }
    Delta("t", points(range(5))).commit(
        {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **features}}
    )
    with pytest.raises(BadRequest, match="table of Delta"):
        read("t")


def test_icebergs_columns_are_known_by_their_ids():
    from pyiceberg.types import LongType

    table = Iceberg(
        "t", points(range(10), small=pa.array(range(10), pa.int32()), meta=[{"a": 1, "b": 2}] * 10)
    )
    with table.open().update_schema() as change:
        change.delete_column("v").rename_column("meta.a", "c").update_column("small", LongType())
    with table.open().update_schema() as change:
        change.add_column("v", LongType())
    table.append(points([10], 5, small=[1 << 40], meta=[{"c": 3, "b": 4}]))
    assert table.read()["v"].null_count == 10
    assert_same("t", table.read())


def test_icebergs_added_files_and_partitions(tmp_path):
    table = Iceberg("t", points(range(4), day=[datetime.date(2024, 1, 1)] * 4, site=["a b/%"] * 4))
    with table.open().update_spec() as change:
        change.add_identity("day").add_identity("site")
    table.append(points(range(4, 8), day=[datetime.date(2024, 1, 2), None] * 2, site=["a b/%"] * 4))
    pq.write_table(points([8], day=[datetime.date(2024, 1, 3)], site=["b"]), tmp_path / "added.parquet")
    table.open().add_files([str(tmp_path / "added.parquet")])
    with table.open().update_schema() as change:
        change.rename_column("v", "w")
    assert_same("t", table.read())


def test_icebergs_first_format():
    (table := Iceberg("t", points(range(3)), **{"format-version": "1"})).append(points([3]))
    assert read(table.path)[ID].to_pylist() == list(range(4))


def test_icebergs_files_of_deletes(tmp_path):
    (table := Iceberg(tmp_path / "t", points(range(1000), text=["x"] * 1000))).hide([0, 256, 999])
    assert len(table.read()) == 997
    assert_same("t", table.read())
    Iceberg(tmp_path / "u", points(range(10))).hide([0], "EQUALITY_DELETES")
    with pytest.raises(BadRequest, match="equality deletes"):
        read("u")


def test_icebergs_metadata_must_be_named_if_its_folder_leaves_a_doubt():
    (dropped := Iceberg("t", points(range(5)), has_catalog=True)).append(points([5]))
    table = Iceberg("t", points(range(10, 15)), has_catalog=True)
    for as_given in False, True:
        with pytest.raises(BadRequest, match="only its catalog knows"):
            read("t", as_given=as_given)
    assert_same(table.open().metadata_location, table.read())
    assert_same(dropped.open().metadata_location, dropped.read())


def test_icebergs_metadata_that_was_never_committed_is_not_taken_for_the_table(monkeypatch):
    table = Iceberg("t", points(range(5)), has_catalog=True)

    def write_and_die(*arguments, write=table.catalog._write_metadata, **named):
        write(*arguments, **named)
        raise KeyboardInterrupt

    monkeypatch.setattr(table.catalog, "_write_metadata", write_and_die)
    with pytest.raises(KeyboardInterrupt):
        table.delete("id > 0")
    for attempt in lambda: read("t"), lambda: read("t", table_version="main"), lambda: read_ids("t", "int64"):
        with pytest.raises(BadRequest, match=r"t/metadata/00002-.*json, was ever committed"):
            attempt()
    assert len(read("t", table_version=table.version)) == len(read(table.open().metadata_location)) == 5
    assert len(read("t", as_given=True)) == 1


def test_tags_and_branches():
    lance, iceberg = Lance("l", points(range(5))), Iceberg("i", points(range(5)))
    lance.open().tags.create("early", 1)
    iceberg.open().manage_snapshots().create_tag(int(iceberg.version), "early").commit()
    for table in lance, iceberg:
        table.delete("id = 0")
        assert len(read(table.path, table_version="early")) == 5
    lance.open().create_branch("b").delete("id = 1")
    for branch in lance.open().checkout_version(("b", None)), "l/tree/b":
        assert read(branch)[ID].to_pylist() == [2, 3, 4]
        assert open_files(branch, {}).tables[0].location.endswith("l/tree/b")
    lance.open().tags.create("aside", ("b", 3))
    assert (len(read("l")), len(read("l", table_version="aside"))) == (4, 3)


def test_lances_later_columns_blobs_and_frames():
    frame = points(range(10), **{"a b": range(10), "meta": [{"n": 1}] * 10}).to_pandas().set_index("id")
    table = Lance("t", frame.assign(id=frame.index.values).reset_index(drop=True), max_rows_per_file=4)
    table.open().add_columns({"twice": "id * 2"})
    assert_same("t", table.read())
    blob = pa.field("image", pa.large_binary(), metadata={"lance-encoding:blob": "true"})
    Lance(
        "u", points(range(3)).append_column(blob, pa.array([b"x"] * 3, blob.type)), data_storage_version="2.1"
    )
    assert open_files("u", {}).ignored_columns == ["image"]


@each_kind
def test_bad_input_is_refused_by_its_cause(kind, monkeypatch):
    table = kind("t", points(range(5)))
    pq.write_table(points([7]), "a.parquet")
    for given, options, cause in [
        (["t", "a.parquet"], {}, "t is a table, and a.parquet is not"),
        ("a.parquet", {"table_version": 1}, "goes with one table"),
        ("t", {"id_from_path": "x"}, "needs a column of IDs"),
        ("t", {"vector_column": "w"}, "'w'"),
        (points([1]), {}, "`insert` takes rows in memory"),
    ]:
        with pytest.raises(BadRequest, match=cause):
            read(given, **options)
    for file in (each for each in Path("t").rglob("*") if each.is_file() and "hint" not in each.name):
        if file.suffix in (".lance", ".parquet", ".manifest", ".avro") or file == max(
            Path("t").rglob("*.json")
        ):
            file.write_bytes((whole := file.read_bytes())[:-30])
            with pytest.raises(BadRequest):
                read("t")
            file.write_bytes(whole)
    assert_same("t", table.read())
    for module in [each for each in sys.modules if each.split(".")[0] in ("lance", "deltalake", "pyiceberg")]:
        monkeypatch.setitem(sys.modules, module, None)
    with pytest.raises(BadRequest, match=rf"pip install 'medoid\[{kind.__name__.lower()}\]'"):
        read("t")
