"""Which earlier rows a table's import takes for its own."""

import datetime
import shutil
from functools import partial
from pathlib import Path

import lance
import pytest
from lance.file import LanceFileWriter
from lance.fragment import DataFile, FragmentMetadata

from medoid.coordinator.data.imports import followed
from medoid.errors import BadRequest, Error, Forbidden, Unavailable
from medoid.readers.options import one_off_name
from tests.support.importing import before, by_either, column, left_unfinished
from tests.support.lake import Delta, Iceberg, Lance, each_kind, points

pytestmark = pytest.mark.simulated


@pytest.fixture
def read_by():
    return "client"


@pytest.fixture
def load(client, name, read_by):
    return partial(client.import_files, name, read_by=read_by)


@pytest.fixture
def ids(client, name):
    return lambda: sorted(column(client.collection(name)))


def anew(kind, path, rows):
    shutil.rmtree(path, ignore_errors=True)
    return kind(path, rows)


def tidy(table):
    table.open().optimize.compact_files()
    table.open().cleanup_old_versions(datetime.timedelta(0))


@by_either
@pytest.mark.parametrize("as_object", [False, True])
def test_create_or_replace_makes_no_other_table(shared, load, ids, as_object):
    load((table := Delta(shared / "t", points(range(9)))).path)
    table.library.DeltaTable.create(table.path, points([0]).schema, mode="overwrite")
    table.append(points([3, 20]))
    load(table.open() if as_object else table.path)
    assert ids() == [3, 20]
    load(table.path, table_version=0)
    assert ids() == list(range(9))


def test_nor_does_it_once_the_log_has_been_cleaned(shared, load, ids):
    load((table := Delta(shared / "t", points(range(10)))).path)
    table.library.DeltaTable.create(table.path, points([0]).schema, mode="overwrite")
    table.append(points(range(9), 1))
    (opened := table.open()).create_checkpoint()
    for name in (shared / "t/_delta_log").glob("0" * 19 + "[01].json"):  # as its cleanup does
        name.unlink()
    assert (opened.version(), load(table.path).deleted, ids()) == (2, 1, [*range(9)])


@each_kind
def test_replace_means_every_table_that_was_in_that_place(client, name, shared, load, ids, kind):
    load(kind(shared / "other", points([99])).path)
    for week in range(20 if kind is Lance else 3):
        load(anew(kind, shared / "t", points([week])).path)
    assert ids() == [*range(week + 1), 99]
    assert (load(shared / "t", replace=True).deleted, ids()) == (week, [week, 99])
    assert (load(shared / "t").deleted, ids()) == (0, [week, 99])


@each_kind
@by_either
def test_each_column_of_ids_is_followed_by_itself(shared, load, ids, kind):
    table = kind(shared / "t", points(range(3), caption=[10, 11, 12]))
    for _ in range(2):
        load(table.path, replace=True)
        load(table.path, id_column="caption")
    assert ids() == [0, 1, 2, 10, 11, 12]
    assert [load(table.path, id_column=each, skip_known=True).rows for each in (None, "caption")] == [0, 0]
    table.delete("id = 1")
    load(table.path)
    assert ids() == [0, 2, 10, 11, 12]
    load(table.path, id_column="caption")
    assert ids() == [0, 2, 10, 12]


def test_a_column_of_ids_may_be_renamed(shared, load, ids):
    load((table := Lance(shared / "t", points(range(5)))).path)
    table.delete("id = 0")
    table.open().alter_columns({"path": "id", "name": "key"})
    load(table.path, id_column="key")
    assert ids() == [1, 2, 3, 4]


@by_either
@pytest.mark.parametrize("options", [{}, {"as_given": True}, {"skip_known": True}], ids=str)
def test_lance_is_followed_through_its_upkeep(shared, load, ids, options):
    table = Lance(shared / "t", points(range(10)))
    for week in range(3):
        load(table.path, **options)
        assert ids() == list(range(week, 10 * week + 10))
        table.append(points(range(10 * week + 10, 10 * week + 20)))
        table.delete(f"id = {week}")
        tidy(table)


@by_either
def test_lance_with_no_past_and_few_of_the_rows_is_refused(client, name, shared, load, ids):
    """The rows of other writers that it has again say nothing."""
    load((table := Lance(shared / "t", points(range(10)))).path)
    client.collection(name).insert(points(range(20, 40)))
    (table := anew(Lance, table.path, points([0]))).append(points(range(20, 40)))
    tidy(table)
    with pytest.raises(BadRequest, match="lacks 9 of that one's 10 rows"):
        load(table.path, as_given=True)
    assert (len(ids()), client.collection(name).imports()) == (30, [])
    assert (load(table.path, replace=True).deleted, ids()) == (9, [0, *range(20, 40)])


def with_a_fixed_name(path, rows):
    empty = anew(Lance, path, rows[:0]).open()
    Path(path, "data").mkdir(exist_ok=True)
    with LanceFileWriter(f"{path}/data/a.lance", rows.schema, version=empty.data_storage_version) as file:
        file.write_batch(rows)
    added = lance.LanceOperation.Append([FragmentMetadata(0, [DataFile.create(empty, "a.lance")], len(rows))])
    return lance.LanceDataset.commit(str(path), added, read_version=empty.version).uri


@by_either
@pytest.mark.parametrize("place", ["t", "u"])
def test_a_files_name_does_not_make_two_tables_one(shared, load, ids, place):
    load(with_a_fixed_name(shared / "t", points([1, 2])))
    load(with_a_fixed_name(shared / place, points([3, 4])), skip_known=True)
    assert ids() == [1, 2, 3, 4]


def test_a_first_import_does_not_land_on_one_that_it_has_not_seen(shared, load, ids, monkeypatch):
    table = Lance(shared / "t", points([1, 2]))
    before(monkeypatch, "begin_import", lambda: (table.overwrite(points([2])), load(table.path)))
    with pytest.raises(Unavailable, match="run the import again"):
        load(table.path)
    assert ids() == [2]


def test_a_first_import_does_not_land_after_its_table_has_been_replaced(client, name, shared, load, ids):
    load(Delta(shared / "t", points([1])).path)
    with left_unfinished():
        load(anew(Delta, shared / "t", points([2])).path)
    (stopped,) = client.collection(name).imports()
    load(anew(Delta, shared / "t", points([3])).path, replace=True)
    with pytest.raises(Error, match="run the import again"):
        client.collection(name).finish_import(stopped.import_id)
    assert ids() == [3]


@each_kind
def test_the_nodes_read_no_other_table_than_the_object(client, name, shared, load, kind):
    given = kind(shared / "t", points([1])).open()
    anew(kind, shared / "t", points([2]))
    if kind is Iceberg:  # the tests' catalog numbers its files on
        Path(min((shared / "t/metadata").glob("v*.json"))).rename(
            given.metadata_location.removeprefix("file://")
        )
    with pytest.raises(Forbidden, match="now holds another table"):
        load(given, read_by="nodes")
    with pytest.raises(Error):
        load(given, read_by=None)
    assert name not in [each.name for each in client.collections()]


def test_any_number_of_additions_undo_nothing(client, name, world, shared, load, ids, monkeypatch):
    with world.everywhere():
        monkeypatch.setattr(followed, "MOST_TURNS", 3)
    load((table := Delta(shared / "t", points([0, 1]))).path)
    client.collection(name).delete([0])
    for hour in range(2, 10):
        table.append(points([hour]))
        assert load(table.path, skip_known=True).rows == 1
    assert ids() == list(range(1, 10)) and len(client.collection(name).tables()[0].turns) < 3
    table.overwrite(points([5]))
    assert (load(table.path).deleted, ids()) == (8, [5])


@pytest.mark.parametrize("is_first_replacing", [False, True])
def test_each_run_says_itself_whether_it_replaces(shared, load, ids, is_first_replacing):
    load(Delta(shared / "t", points([1])).path)
    load(anew(Delta, shared / "t", points([2])).path)
    with left_unfinished():
        load(shared / "t", replace=is_first_replacing)
    load(shared / "t", replace=not is_first_replacing)
    assert ids() == ([1, 2] if is_first_replacing else [2])


@by_either
def test_a_one_off_collection_takes_several_tables(client, shared, read_by):
    paths = [Lance(shared / "a", points([1])).path, Delta(shared / "b", points([2])).path]
    client.import_files(name := one_off_name(), paths, read_by=read_by)
    assert sorted(column(client.collection(name))) == [1, 2]
