"""A purged row stays out of a collection for as long as a table that it follows has the row."""

from functools import partial

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from medoid.catalog.purges import BARS
from medoid.coordinator import upgrade
from tests.support.annotating import begin_purge
from tests.support.backups import back_up, lose_catalog
from tests.support.cluster import eventually
from tests.support.importing import by_either, column, left_unfinished
from tests.support.lake import Delta, Lance, each_kind, points
from tests.support.purging import scan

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


@each_kind
@by_either
def test_each_row_stays_out_until_a_version_lacks_it(cluster, client, name, shared, load, ids, kind):
    load((table := kind(shared / "t", points(range(5)))).path)
    (collection := client.collection(name)).delete([1, 2], purge=True)
    table.append(points([5]))
    load(table.path, skip_known=True)
    collection.delete([3], purge=True)
    for rows in range(6), [0, 2, 3], range(6):
        table.overwrite(points(rows, 1))
        load(table.path, skip_known=True)
        assert not {2, 3} & {*ids()}
    assert ids() == [0, 1, 4, 5]
    bars = partial(scan, cluster, BARS, collection.info.uid)
    eventually(lambda: [each.record.ids for each in bars()] == [2], 600, "all but the table's bar to go")
    for rows in [0], range(6):
        table.overwrite(points(rows, 2))
        load(table.path)
    assert ids() == list(range(6))
    eventually(lambda: not bars(), 600, "the bar to go")


def test_other_writers_may_bring_the_row_back(client, name, shared, load):
    load((table := Delta(shared / "t", points(range(4)))).path)
    (collection := client.collection(name)).delete([1, 2, 3], purge=True)
    collection.insert(points([1], 5))
    pq.write_table(points([2], 6), shared / "a.parquet")
    for path in shared / "a.parquet", Lance(shared / "other", points([3], 7)).path, table.path, table.path:
        load(path)
    assert column(collection) == {0: 0, 1: 5, 2: 6, 3: 7}


def test_a_purge_beside_the_first_import_lasts_too(client, name, shared, load, ids):
    with left_unfinished():
        load((table := Delta(shared / "t", points(range(3)))).path)
    client.collection(name).delete([1], purge=True)
    for _ in range(3):
        load(table.path)
    assert ids() == [0, 2]


def test_it_stays_out_of_an_annotation_that_follows_a_table(client, name, shared):
    client.create_collection(name, 8).insert(points(range(3)))
    scores = Lance(shared / "scores", points(range(3), 3).drop_columns("emb"))
    load = partial(client.import_files, notes := f"{name}-notes", scores.path, annotates=name)
    load()
    client.collection(name).delete([1], purge=True)
    for _ in range(2):
        load()
        assert column(client.collection(notes)) == {0: 3, 2: 3}


@pytest.mark.parametrize("is_backup_later", [False, True])
def test_it_stays_out_after_a_restore(start_cluster, tmp_path, is_backup_later):
    cluster, table = start_cluster(nodes=3, coordinators=1), Delta(tmp_path / "t", points(range(4)))
    cluster.run("import", "c", table.path)
    back_up(cluster, backup := tmp_path / "backup.json")
    (tmp_path / "ids.txt").write_text("1\n")
    cluster.run("delete", "c", "--ids", tmp_path / "ids.txt", "--purge")
    if is_backup_later:
        cluster.run("import", "c", table.path)
        back_up(cluster, backup := tmp_path / "later.json")
    lose_catalog(cluster)
    cluster.run("catalog", "restore", backup)
    for _ in range(2):
        cluster.run("import", "c", table.path)
        assert sorted(column(cluster.client().collection("c"))) == [0, 2, 3]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a table's bar covers only the entries' own IDs"
)
@pytest.mark.parametrize("naming", ["representative", "nearest"])
def test_it_stays_out_of_the_columns_of_an_annotation_that_follows_a_table(client, name, shared, naming):
    (rows := client.create_collection(name, 8)).insert(points(range(3)))
    (tests := client.create_collection(f"{name}-tests", 8)).insert(points(range(3)))
    table = Delta(shared / "t", pa.table({"id": [0, 2], naming: [1, 2]}))
    client.import_files(notes := f"{name}-notes", table.path, annotates=name)
    if naming == "nearest":
        client.collection(notes).link(tests.name)
    (tests if naming == "nearest" else rows).delete([1], purge=True)
    client.import_files(notes, table.path, annotates=name)
    assert column(client.collection(notes), naming) == {2: 2}


class TestWithASlowSteward:
    @pytest.fixture
    def cluster(self, start_cluster):
        return start_cluster(nodes=3, coordinators=1)

    @pytest.fixture
    def client(self, cluster):
        return cluster.client()

    @pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="an annotation is barred only by the erasing"
    )
    def test_it_stays_out_of_an_annotation_from_the_start(self, client, name, steward, tmp_path):
        (rows := client.create_collection(name, 8)).insert(points(range(3)))
        scores = Delta(tmp_path / "t", points(range(3), 3).drop_columns("emb"))
        load = partial(client.import_files, notes := f"{name}-notes", scores.path, annotates=name)
        load()
        begin_purge(rows, [1])
        load()
        steward.until()
        assert column(client.collection(notes)) == {0: 3, 2: 3}

    @pytest.mark.parametrize(
        "follower",
        [
            "rows",
            pytest.param(
                "notes",
                marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="its bar needs format 8"),
            ),
        ],
    )
    def test_a_purge_during_an_upgrade_lasts(self, world, client, steward, tmp_path, follower):
        async def laggards(_, to):
            return ["laggard"] * (to == 8)

        load = partial(client.import_files, "rows", Delta(tmp_path / "t", points(range(3))).path)
        load()
        if follower == "notes":
            scores = Delta(tmp_path / "scores", points(range(3)).drop_columns("emb"))
            (load := partial(client.import_files, "notes", scores.path, annotates="rows"))()
        with pytest.MonkeyPatch.context() as patch:
            with world.everywhere():
                patch.setattr(upgrade, "_finish", laggards)
            begin_purge(client.collection("rows"), [1])
            steward.until()
        load()
        assert sorted(column(client.collection(follower))) == [0, 2]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/restore-forgets-bar-of-newly-followed-table.md"
)
def test_it_stays_out_after_the_restore_of_a_backup_that_lacks_the_table(start_cluster, tmp_path):
    cluster, table = start_cluster(nodes=3, coordinators=1), Delta(tmp_path / "t", points(range(3)))
    cluster.client().create_collection("c", 8).insert(points([9]))
    back_up(cluster, backup := tmp_path / "backup.json")
    cluster.client().import_files("c", table.path)
    cluster.client().collection("c").delete([1], purge=True)
    lose_catalog(cluster)
    cluster.run("catalog", "restore", backup)
    cluster.client().import_files("c", table.path)
    assert sorted(column(cluster.client().collection("c"))) == [0, 2, 9]
