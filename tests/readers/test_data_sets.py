"""A data set of Arrow's is read as its files are by their paths."""

import contextlib
import os
from pathlib import Path

import polars
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.client.options import open_files
from medoid.errors import BadRequest, Unavailable
from medoid.rows.schema import ID
from tests.support.lake import Delta, Iceberg, Lance, points
from tests.support.small_s3 import CUT, each_client, small_s3
from tests.support.table_rows import assert_same, read

pytestmark = pytest.mark.filterwarnings("ignore:The pyarrow engine")


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("d").mkdir()


def indexed(ids):
    frame = points(ids).to_pandas().drop(columns="id")
    return frame.set_axis(type(frame.index)(ids.start, ids.stop, name="id"))


def some_groups(path, *numbers):
    (fragment,) = (whole := ds.dataset(path)).get_fragments()
    own = [fragment.subset(row_group_ids=list(each)) for each in numbers]
    return ds.FileSystemDataset(own, whole.schema, whole.format, whole.filesystem)


def test_each_file_has_the_ids_of_its_own_index():
    for first in 100, 300:
        indexed(range(first, first + 6)).to_parquet(f"d/{first}.parquet", row_group_size=2)
    wanted = [*range(100, 106), *range(300, 306)]
    assert_same(ds.dataset("d"), points(wanted))
    assert sorted(medoid.select(ds.dataset("d"), 12).ids) == wanted
    assert_same(some_groups("d/300.parquet", [0, 2]), points([300, 301, 304, 305]))
    assert_same(ds.dataset("d/300.parquet").scanner(), points(range(300, 306)))


def test_an_index_that_may_not_fit_is_not_replaced_by_row_numbers():
    for first in 100, 300:
        indexed(range(first, first + 6)).to_parquet(f"d/{first}.parquet")
    Lance("t", pa.table(indexed(range(5, 9))))
    for given in ds.dataset("d").scanner(), "t":
        with pytest.raises(BadRequest, match="index 'id' was saved only as a range"):
            read(given)
    assert read("t", as_given=True)[ID].to_pylist() == list(range(4))
    Lance("u", pa.table(indexed(range(4))))
    assert read("u")[ID].to_pylist() == list(range(4))


def test_some_row_groups_of_a_file():
    pq.write_table(points(range(40)), "a.parquet", row_group_size=10)
    given = some_groups("a.parquet", [3], [0, 1], [])
    assert read(given)[ID].to_pylist() == given.to_table()["id"].to_pylist() == [*range(30, 40), *range(20)]


def test_a_file_that_is_written_again_is_not_read_on():
    pq.write_table(points(range(9)), "a.parquet", compression=None, use_dictionary=False)
    os.utime("a.parquet", (1, 1))
    source = open_files(ds.dataset("a.parquet"), {})
    pq.write_table(points(range(9), 1), "a.parquet", compression=None, use_dictionary=False)
    with pytest.raises(BadRequest, match="it has changed while it was read"):
        source.read_all()


@each_client
@pytest.mark.parametrize(
    ("fault", "error"),
    [((503, "SlowDown"), Unavailable), (CUT, Unavailable), ((403, "AccessDenied"), BadRequest)],
    ids=["busy", "cut", "refused"],
)
def test_a_stores_failure_may_pass_unless_it_refused(client_of, fault, error):
    pq.write_table(points(range(9)), "d/a.parquet")
    with small_s3() as bucket:
        given = ds.dataset(bucket.upload("d", "d").removeprefix("s3://"), filesystem=client_of(bucket))
        assert_same(given, points(range(9)))
        given = ds.dataset("b/d", filesystem=client_of(bucket))
        bucket.intercept = lambda request: request.command == "GET" and request.key and fault
        for way in given, given.filter(ds.field("id") > 2):
            with pytest.raises(error, match=r"s3://b/d/a\.parquet"):
                read(way)


@pytest.mark.parametrize("kind", [Delta, Iceberg])
def test_a_tables_loose_files_are_refused_however_they_come(kind):
    kind("t", points(range(10))).delete("id < 4")
    files = sorted(map(str, Path("t").rglob("*.parquet")))
    for number, file in enumerate(files):
        Path(f"d/shard-{number}.parquet").symlink_to(Path(file).absolute())
    whole = ds.dataset(files)
    inside = pyarrow.fs.SubTreeFileSystem(os.path.abspath("t"), pyarrow.fs.LocalFileSystem())
    ways = [whole, whole.filter(ds.field("id") < 9), ds.dataset([whole]), ds.dataset("d")]
    ways.append(ds.dataset([each.removeprefix("t/") for each in files], filesystem=inside))
    for given in "d", *ways:
        with pytest.raises(BadRequest, match=f"is in a table of {kind.__name__}"):
            read(given)
    for given in ways:
        with pytest.raises(BadRequest, match=f"is in a table of {kind.__name__}"):
            medoid.select(given, 2)
    assert len(read(whole, as_given=True)) == 16


@each_client
def test_so_they_are_in_a_bucket_but_for_the_current_ones(client_of):
    (table := Delta("t", points(range(10)))).delete("id < 4")
    with small_s3() as bucket:
        bucket.upload("t", "t")
        with pytest.raises(BadRequest, match="is in a table of Delta"):
            read(ds.dataset("b/t", filesystem=client_of(bucket)))
        current = [f"b/t/{Path(each).name}" for each in table.open().file_uris()]
        assert_same(ds.dataset(current, filesystem=client_of(bucket)), table.read())


def test_deltas_own_data_set_has_just_its_rows():
    (table := Delta("t", points(range(10), lang=["a", "b"] * 5), partition_by=["lang"])).delete("id < 4")
    for given in table.open().to_pyarrow_dataset(), ds.dataset(table.open().file_uris(), partitioning="hive"):
        assert_same(given, table.read())
        assert medoid.select(given, 2).points == 6


def test_a_data_set_of_buffers_is_read():
    pq.write_table(points(range(10)), saved := pa.BufferOutputStream())
    fragment = ds.ParquetFileFormat().make_fragment(saved.getvalue())
    dataset = ds.FileSystemDataset([fragment], fragment.physical_schema, fragment.format)
    assert len(medoid.Points(dataset)) == len(medoid.Points.read(dataset)) == 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="such an object does not tell its files")
@pytest.mark.parametrize("kind", ["Scanner", "LazyFrame"])
def test_a_scan_of_a_tables_loose_files_gives_no_deleted_row(kind):
    Delta("t", points(range(10))).delete("id < 4")
    files = sorted(map(str, Path("t").glob("*.parquet")))
    given = ds.dataset(files).scanner() if kind == "Scanner" else polars.scan_parquet(files)
    with contextlib.suppress(BadRequest):  # a refusal would be right too
        assert set(read(given)[ID].to_pylist()) == set(range(4, 10))
