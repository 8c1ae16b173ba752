"""Whatever a table's past has left in it, the nodes read what a client reads, or leave it to the client."""

import json
import os
import tarfile
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from medoid.api.tables import TableInfo
from medoid.errors import BadRequest
from medoid.readers import planning
from tests.support.importing import by_either, column
from tests.support.lake import Delta, Iceberg, Lance, each_kind, points

pytestmark = pytest.mark.simulated


def test_two_fragments_with_one_id_delete_nothing(client, name, shared):
    table = Lance(shared / "t", points(range(30)), max_rows_per_file=10)
    client.import_files(name, table.path)
    table.repeat_fragment_id()
    assert client.import_files(name, table.path).deleted == 0
    assert sorted(column(client.collection(name))) == list(range(30))


@by_either
def test_a_table_whose_metadata_miscounts_its_rows(client, name, shared, read_by):
    """Lance 0.7.5 wrote 100 rows and deleted 10, and Lance 0.8.0 added 2."""
    with tarfile.open(Path(__file__).with_name("lance-0.7.5.tar.xz")) as archive:
        archive.extractall(shared, filter="data")
    for version, rows in (1, 100), (2, 90), (3, 92):
        done = client.import_files(name, shared / "o8.lance", table_version=version, read_by=read_by)
        assert done.rows == client.collection(name).snapshot().rows == rows


@pytest.mark.parametrize("as_object", [False, True])
def test_a_branch_of_lance_in_a_location(client, name, shared, as_object):
    (branch := Lance(shared / "t", points(range(9))).open().create_branch("clean")).delete("id < 4")
    client.import_files(name, branch if as_object else shared / "t/tree/clean")
    assert sorted(column(client.collection(name))) == list(range(4, 9))


@by_either
def test_a_tag_of_digits_is_not_taken_for_a_version(client, name, shared, read_by):
    (table := Lance(shared / "tree/t", points(range(3)))).append(points([3]))
    table.open().tags.create("1", 2)
    table.open().tags.create("2026", 2)
    assert client.import_files(name, table.path, table_version="2026", read_by=read_by).rows == 4
    with pytest.raises(BadRequest, match="both a version and a tag"):
        client.import_files(name, table.path, table_version="1", read_by=read_by)
    assert client.import_files(name, table.open().checkout_version(1), read_by=read_by).deleted == 1


@each_kind
def test_an_insert_of_a_table_with_two_rows_for_an_id_is_refused(client, name, shared, kind):
    (table := kind(shared / "t", points(range(9)))).append(points([2], 1))
    with pytest.raises(BadRequest, match="a table's rows have no order"):
        client.create_collection(name, dim=8).insert(table.open())
    assert client.collection(name).snapshot().rows == 0


def _written_again(table, v):
    """All its rows, in a file that always has the same name and size."""
    if isinstance(table, Lance):
        (own,) = table.library.fragment.write_fragments(points(range(9), v), table.path)
        file = Path(table.path, "data", own.files[0].path).rename(Path(table.path, "data/part-0.lance"))
        facts = own.to_json()
        facts["files"][0]["path"] = file.name
        fragment = type(own).from_json(json.dumps(facts))
        change = table.library.LanceOperation.Overwrite(table.open().schema, [fragment])
        table.library.LanceDataset.commit(table.path, change)
    else:
        table.delete("id >= 0")
        file = Path(table.path, "part-0.parquet")
        pq.write_table(points(range(9), v), file, compression=None, use_dictionary=False)
    if isinstance(table, Iceberg):
        table.open().add_files([str(file)])
    if isinstance(table, Delta):
        facts = {"path": file.name, "size": file.stat().st_size, "modificationTime": v, "stats": None}
        table.commit({"add": table.first_add() | facts})
    os.utime(file, (v, v))
    return file.stat().st_size


@each_kind
@by_either
def test_a_file_that_was_added_again_is_not_known(client, name, shared, kind, read_by):
    table, sizes = kind(shared / "t", points([0])), set()
    for v in 1, 2:
        sizes.add(_written_again(table, v))
        client.import_files(name, table.path, skip_known=True, read_by=read_by)
        assert column(client.collection(name)) == dict.fromkeys(range(9), v)
    table.append(points([9], 2))
    done = client.import_files(name, table.open(), skip_known=True)
    assert (len(sizes), done.known_files, done.rows) == (1, 1, 1)


@each_kind
def test_a_table_that_release_0_7_followed_is_still_known(client, name, shared, kind, monkeypatch):
    table = kind(shared / "t", points(range(9)))
    with monkeypatch.context() as patched:
        patched.setattr(planning, "TableInfo", lambda written, count, **own: TableInfo(**own))
        client.import_files(name, table.path, read_by="client")
    client.collection(name).insert(points([0], 7))
    table.append(points([9]))
    assert client.import_files(name, table.path, skip_known=True).rows == 1
    assert column(client.collection(name))[0] == 7
