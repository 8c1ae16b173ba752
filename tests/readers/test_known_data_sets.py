"""`skip_known` passes over just the unchanged files of a data set of Arrow's."""

from pathlib import Path

import fsspec
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from fsspec.implementations.local import LocalFileSystem

from medoid.pool import Pool
from medoid.readers import ReadOptions, data_sets
from medoid.readers.known import digest
from medoid.readers.planning import Earlier, plan_import
from medoid.readers.tables.objects import InPython
from medoid.readers.tables.table import Piece
from tests.support.lake import points
from tests.support.small_s3 import each_client, small_s3


def write(name, row, v):
    """Its size does not depend on `v`."""
    pq.write_table(points([row], v), f"d/{name}.parquet", compression=None, use_dictionary=False)


@pytest.fixture
def files_read(tmp_path, monkeypatch):
    """By each import of a series into one collection."""

    def run(dataset):
        with Pool(1) as pool:
            earlier = Earlier(known=known, skip_known=True, is_upgraded=True)
            planned = plan_import([InPython(dataset)], ReadOptions(), False, earlier, pool)
        known.update(planned.marks)
        return [Path(shard.name).stem for shard in planned.source.files]

    monkeypatch.chdir(tmp_path)
    Path("d").mkdir()
    known = {}
    return run


@pytest.fixture
def follow(files_read, client_of):
    def run():
        bucket.upload("d", "d")
        return files_read(ds.dataset("b/d", filesystem=client_of(bucket)))

    with small_s3() as bucket:
        yield run


@each_client
def test_a_file_of_the_same_size_and_time(follow):
    write("b", 1, 1)
    write("c", 2, 1)
    assert (follow(), follow()) == (["b", "c"], [])
    write("c", 2, 2)
    assert follow() == ["c"]
    write("a", 0, 3)  # it comes before the others
    assert follow() == ["a"]


def test_a_file_with_no_version_is_never_known(files_read):
    class Timeless(LocalFileSystem):
        protocol = "timeless"

        def info(self, path, **_):
            return {key: value for key, value in super().info(path).items() if key != "mtime"}

    write("a", 0, 1)
    dataset = ds.dataset("d/a.parquet", filesystem=Timeless())
    assert files_read(dataset) == files_read(dataset) == ["a"]


def _as_in_0_7(dataset):
    found = zip(dataset.get_fragments(), dataset.filesystem.get_file_info(dataset.files), strict=True)
    return [
        Piece(
            *(fsspec.filesystem("memory"), f"{at}/{file.path}", file.path, 0),
            digest((file.size, file.mtime_ns, str(fragment.partition_expression), str(dataset.schema))),
            f"{at}/{file.path}",
            rows=data_sets._Held(),
            held=(fragment, dataset.schema, None),
        )
        for at, (fragment, file) in enumerate(found)
    ]


@each_client
def test_the_marks_of_release_0_7_hold_until_the_file_changes(follow, monkeypatch):
    write("a", 0, 1)
    with monkeypatch.context() as patched:
        patched.setattr(data_sets, "_pieces_of_files", _as_in_0_7)
        assert follow() == ["a"]
    assert follow() == follow() == []
    write("a", 0, 2)
    assert follow() == ["a"]
