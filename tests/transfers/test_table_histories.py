"""Whatever a table's past has left in it, the nodes read what a client reads, or leave it to the client."""

import tarfile
from pathlib import Path

import pytest

from medoid.errors import BadRequest
from tests.support.importing import by_either, column
from tests.support.lake import Lance, points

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
