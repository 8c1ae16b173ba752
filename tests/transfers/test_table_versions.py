"""Importing another version of a table brings the collection to its rows, and touches no others."""

import datetime
import os
import random
import shutil
from functools import partial
from pathlib import Path

import polars as pl
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest

from medoid.errors import BadRequest, Forbidden, Unavailable
from medoid.protocol.transfers import Reach
from medoid.readers.confinement import Confinement
from medoid.readers.tables import lance
from tests.support.annotating import begin_purge
from tests.support.backups import back_up, lose_catalog
from tests.support.importing import by_either, column, left_unfinished, values_in
from tests.support.lake import Delta, Iceberg, Lance, each_kind, points

pytestmark = pytest.mark.simulated


@pytest.fixture
def load(client, name):
    return partial(client.import_files, name)


@pytest.fixture
def rows(client, name):
    return lambda: column(client.collection(name))


@each_kind
@by_either
def test_each_version_in_turn(client, name, shared, load, rows, kind, read_by):
    table, load = kind(shared / "t", points(range(100))), partial(load, read_by=read_by, partitions=7)
    first = load(table.path).table
    (collection := client.collection(name)).snapshot("first")
    assert (first.kind, first.location, first.version) == (kind.__name__, table.path, table.version)
    collection.insert(points([5, 500], 7))
    pq.write_table(points([6, 600], 8), shared / "more.parquet")
    load(shared / "more.parquet")
    others = {5: 7, 500: 7, 6: 8, 600: 8}

    table.delete("id < 50")
    table.append(points(range(100, 110), 1))
    done = load(table.open())
    assert (done.rows, done.replaced, done.deleted, bool(done.transfer)) == (60, 50, 48, read_by == "nodes")
    assert rows() == dict.fromkeys(range(50, 100), 0) | dict.fromkeys(range(100, 110), 1) | others
    assert [each.table for each in collection.tables()] == [done.table] == list(collection.snapshot().tables)
    assert collection.snapshot_info("first").tables == (first,)
    assert values_in(collection, "first") == dict.fromkeys(range(100), 0)
    (fresh := client.create_collection(f"{name}-fresh", 8, partitions=7)).insert(table.read())
    fresh.insert(points([5, 500], 7))
    fresh.insert(points([6, 600], 8))
    assert collection.snapshot().digest == fresh.snapshot().digest

    assert load(table.path, table_version=first.version).deleted == 10
    table.delete("id >= 0")
    assert (load(table.path).deleted, rows()) == (100, {500: 7, 600: 8})


@each_kind
@by_either
def test_only_what_was_appended_is_read_with_skip_known(shared, load, rows, kind, read_by):
    table = kind(shared / "t", points(range(10)))
    load = partial(load, table.path, read_by=read_by, skip_known=True)
    first = table.version
    assert (load().rows, load().rows) == (10, 0)
    table.append(points(range(10, 15), 1))
    assert (load().rows, len(rows())) == (5, 15)
    table.delete("id = 12")
    assert (load().deleted, sorted(rows())) == (1, [*range(12), 13, 14])
    table.overwrite(points([20]))
    assert (load().deleted, load(table_version=first).deleted, sorted(rows())) == (14, 1, list(range(10)))


@each_kind
@by_either
def test_the_rows_of_other_tables_stay_unless_they_are_to_be_replaced(shared, load, rows, kind, read_by):
    load = partial(load, read_by=read_by)
    load(kind(shared / "a", points([1])).path)
    load(kind(shared / "b", points([2])).path)
    for each, replace in (3, False), (4, True):
        shutil.rmtree(shared / "b")
        load(kind(shared / "b", points([each])).path, replace=replace)
    assert sorted(rows()) == [1, 4]
    with pytest.raises(BadRequest, match="takes one table"):
        load([shared / "a", shared / "b"])


@by_either
@pytest.mark.parametrize("replace", [False, True])
def test_a_stopped_import_does_not_decide_whose_rows_the_next_deletes(shared, load, rows, replace, read_by):
    load(Delta(shared / "t", points([1])).path)
    shutil.rmtree(shared / "t")
    table = Delta(shared / "t", points([2]))
    for _ in range(2):
        with left_unfinished():
            load(table.path, replace=not replace, read_by="client")
    assert load(table.path, replace=replace, read_by=read_by).resumed == 0
    assert sorted(rows()) == ([2] if replace else [1, 2])


def test_a_slow_first_import_of_lance_yields_although_its_files_are_gone_from_the_table(tmp_path, load, rows):
    table = Lance(tmp_path / "t", points([1, 2]))
    with left_unfinished():
        load(table.path)
    table.overwrite(points([2], 1))
    load(table.path)
    assert (load(table.path, table_version=1).gave_way, rows()) == (2, {2: 1})


def test_a_snapshot_names_the_tables_that_its_collection_follows(client, name, tmp_path, load):
    load(Delta(tmp_path / "a", points([1])).path)
    shutil.rmtree(tmp_path / "a")
    load(Delta(tmp_path / "a", points([2])).path)
    for _ in range(2):
        followed = [each.table for each in client.collection(name).tables()]
        assert len(followed) == 2 and list(client.collection(name).snapshot().tables) == followed
        if (tmp_path / "a").exists():
            load((tmp_path / "a").rename(tmp_path / "b"), replace=True)


@pytest.mark.parametrize("kind", [Lance, Delta])
@pytest.mark.parametrize(("answer", "left"), [("replace", [1]), ("as_given", [0, 1])])
def test_a_table_in_another_place_may_be_a_copy(shared, load, rows, kind, answer, left):
    (table := kind(shared / "a", points([0]))).append(points([1]))
    load(table.path)
    table.path = str(shutil.copytree(table.path, shared / "b"))
    table.delete("id = 0")
    with pytest.raises(BadRequest, match="may or may not be the table"):
        load(table.path)
    load(table.path, **{answer: True})
    load(table.path)
    assert sorted(rows()) == left


@by_either
def test_lance_is_known_after_compaction_and_doubted_once_all_its_past_is_gone(shared, load, rows, read_by):
    table = Lance(shared / "t", points(range(10)), max_rows_per_file=3, enable_stable_row_ids=True)
    (load := partial(load, table.path, read_by=read_by))()
    table.delete("id = 0")
    table.open().optimize.compact_files()
    table.open().create_scalar_index("id", "BTREE")
    table.open().tags.create("tidy", int(table.version))
    assert load(table_version="tidy").deleted == 1
    table.open().tags.delete("tidy")
    table.overwrite(points([20]))
    table.open().cleanup_old_versions(datetime.timedelta(0))
    with pytest.raises(BadRequest, match="add --replace"):
        load()
    assert (load(replace=True).deleted, rows()) == (9, {20: 0})


@pytest.mark.parametrize("seed", range(3))
def test_any_history_gives_what_its_steps_do_one_by_one(client, name, tmp_path, load, rows, seed):
    """The collection splits and merges its files meanwhile."""
    rng, collection = random.Random(seed), client.create_collection(name, 8, split_at=100)
    tables, model = [kind(tmp_path / kind.__name__, points([0])) for kind in (Lance, Delta)], {}
    for v in range(1, 25):
        ids, writer = (
            rng.sample(range(40 * v), rng.randint(1, 25 * v)),
            rng.choice([*tables, "insert", "delete"]),
        )
        if writer == "delete":
            collection.delete(ids)
            model = {each: facts for each, facts in model.items() if each not in ids}
            continue
        if writer == "insert":
            collection.insert(points(ids, v))
        else:
            writer.overwrite(points(ids, v))
            gone = {each for each, (by, _) in model.items() if by is writer}.difference(ids)
            assert load(writer.path).deleted == len(gone)
            model = {each: facts for each, facts in model.items() if each not in gone}
        model |= dict.fromkeys(ids, (writer, v))
    assert rows() == {each: v for each, (_, v) in model.items()}
    assert collection.snapshot().rows == len(model) and collection.refresh().partitions > 1


class TestBesideOtherWrites:
    @pytest.fixture
    def table(self, tmp_path, load):
        load((table := Delta(tmp_path / "t", points(range(4)))).path)
        return table

    def test_nothing_changes_before_the_commit_and_later_writes_win(self, client, name, table, load, rows):
        table.overwrite(points([0, 1], 1))
        with left_unfinished():
            load(table.path)
        assert rows() == dict.fromkeys(range(4), 0)
        client.collection(name).insert(points([1, 2], 2))
        done = load(table.path)
        assert (done.resumed, done.gave_way, done.deleted, rows()) == (2, 1, 1, {0: 1, 1: 2, 2: 2})

    def test_a_slow_import_of_an_earlier_version_brings_no_row_back(self, table, load, rows):
        table.append(points([4]))
        with left_unfinished():
            load(table.path)
        table.overwrite(points([0], 1))
        load(table.path)
        assert (load(table.path, table_version=1).gave_way, rows()) == (5, {0: 1})

    def test_a_row_of_an_import_that_started_in_between_stays(self, table, load, rows, tmp_path):
        pq.write_table(points([3], 5), file := tmp_path / "a.parquet")
        with left_unfinished():
            load(file)
        table.delete("id > 1")
        load(table.path)
        load(file)
        assert rows() == {0: 0, 1: 0, 3: 5}

    def test_an_addition_is_refused_if_the_rest_has_changed(self, table, load, rows):
        table.append(points([4]))
        table.overwrite(points([9]))
        with left_unfinished():
            load(table.path)
        with left_unfinished():
            load(table.path, table_version=1, skip_known=True)
        load(table.path)
        with pytest.raises(Unavailable, match="run the import again"):
            load(table.path, table_version=1, skip_known=True)
        load(table.path, table_version=1, skip_known=True)
        assert sorted(rows()) == list(range(5))

    def test_a_purge_holds(self, client, name, steward, table, load, rows):
        table.overwrite(points([0, 1], 1))
        with left_unfinished():
            load(table.path)
        begin_purge(client.collection(name), [1, 2])
        steward.until()
        assert (load(table.path).deleted, rows()) == (1, {0: 1})

    def test_an_annotation_follows_its_table_too(self, client, name, table, tmp_path):
        scores = Lance(tmp_path / "scores", points(range(4), 3).drop_columns("emb"))
        client.import_files(notes := f"{name}-notes", scores.path, annotates=name)
        scores.delete("id > 0")
        client.import_files(notes, scores.open())
        assert column(client.collection(notes)) == {0: 3}


def test_a_restore_knows_the_table(start_cluster, tmp_path):
    cluster, table = start_cluster(nodes=3, coordinators=1), Delta(tmp_path / "t", points(range(4)))
    cluster.run("import", "c", table.path)
    back_up(cluster, backup := tmp_path / "backup.json")
    table.delete("id = 0")
    cluster.run("import", "c", table.path)
    lose_catalog(cluster)
    cluster.run("catalog", "restore", backup)
    table.delete("id = 1")
    assert cluster.client().import_files("c", table.path).deleted == 2
    cluster.run("import", "c", table.path, "--table-version", "1")
    assert sorted(column(cluster.client().collection("c"))) == [1, 2, 3]


@pytest.mark.parametrize("open_rows", [ds.dataset, pl.scan_parquet])
def test_an_object_with_no_versions_resumes_and_deletes_nothing(shared, load, rows, open_rows):
    pq.write_table(points(range(5)), file := shared / "a.parquet")
    with left_unfinished():
        load(open_rows(file))
    assert load(open_rows(file)).resumed == 5
    pq.write_table(points([7]), file)
    with pytest.raises(Forbidden):
        load(open_rows(file), read_by="nodes")
    assert (load(open_rows(file)).table, len(rows())) == (None, 6)


def _moved_out(table, outside, pattern):
    for file in Path(table.path).glob(pattern):
        file.symlink_to(file.rename(outside / file.name))
    return table


def _delta_with(path_of, table, outside):
    pq.write_table(points([99]), secret := outside / "secret.parquet")
    table.commit({"add": table.first_add() | {"path": path_of(secret), "size": secret.stat().st_size}})
    return table


def _with_vector_outside(table, outside):
    table.hide([0], "p")
    log = Path(table.path, "_delta_log", f"{1:020}.json")
    Path(table.path, "ab").rename(outside / "ab")
    log.write_text(log.read_text().replace(f"{table.path}/ab", f"{outside}/ab"))
    return table


def _iceberg_with(table, outside):
    pq.write_table(points([99]), secret := outside / "secret.parquet")
    table.open().add_files([str(secret)])
    return table


def _cloned(shared, outside):
    table = Lance(outside / "t", points(range(5)))
    table.path = table.open().shallow_clone(str(shared), 1).uri
    return table


def test_a_link_that_replaces_a_checked_fragment_is_not_followed(shared, tmp_path):
    table, other = Lance(shared / "t", points(range(5))), Lance(tmp_path / "other", points(range(90, 95)))
    filesystem, root = Confinement(Reach("admin", [f"file://{shared}/"], []), 1 << 30)(table.path)
    (manifest,), (own,), (secret,) = (
        Path(root).glob("_versions/*.manifest"),
        Path(root).glob("data/*"),
        Path(other.path).glob("data/*"),
    )
    with lance._opened(filesystem, root, f"_versions/{manifest.name}", [f"data/{own.name}"]) as dataset:
        own.rename(shared / "aside")
        own.symlink_to(secret)
        assert dataset.to_table()["id"].to_pylist() == list(range(5))


WAYS_OUT = {
    "absolute path": lambda t, out: _delta_with(Path.as_uri, Delta(t, points(range(5))), out),
    "relative path": lambda t, out: _delta_with(
        lambda to: os.path.relpath(to, t), Delta(t, points(range(5))), out
    ),
    "linked commit": lambda t, out: _moved_out(Delta(t, points(range(5))), out, "_delta_log/*.json"),
    "deletion vector": lambda t, out: _with_vector_outside(Delta(t, points(range(5))), out),
    "added file": lambda t, out: _iceberg_with(Iceberg(t, points(range(5))), out),
    "data path": lambda t, out: Iceberg(t, points(range(5)), **{"write.data.path": str(out)}),
    "linked manifests": lambda t, out: _moved_out(Iceberg(t, points(range(5))), out, "metadata/*.avro"),
    "clone": _cloned,
    "linked fragment": lambda t, out: _moved_out(Lance(t, points(range(5))), out, "data/*"),
}


@pytest.mark.parametrize("way", WAYS_OUT)
def test_the_nodes_follow_no_table_out_of_its_location(client, name, shared, tmp_path, load, way):
    (outside := tmp_path / "outside").mkdir()
    table = WAYS_OUT[way](shared / "t", outside)
    with pytest.raises(Forbidden):
        load(table.path, read_by="nodes")
    assert name not in [each.name for each in client.collections()]
    done, rows = (
        load(table.path),
        {"absolute path": 6, "relative path": 6, "added file": 6, "deletion vector": 4},
    )
    assert (done.transfer, done.rows) == (None, rows.get(way, 5))
