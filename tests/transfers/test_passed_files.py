"""An import that passes over known files leaves what it would have left by reading them."""

import asyncio
import contextlib
import os
from functools import partial

import pytest
from msgspec.structs import replace

import medoid
from medoid.catalog.data import COLLECTIONS, IMPORTS
from medoid.catalog.transfers import PASSED_FILES
from medoid.coordinator.data.imports.earlier import abandon_earlier
from medoid.readers import repeats
from tests.support.importing import before, by_either, column, left_unfinished
from tests.support.lake import Delta, Iceberg, Lance, points
from tests.support.purging import scan
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated


@pytest.fixture
def read_by():
    return "client"


@pytest.fixture
def load(client, name, shared, read_by):
    return lambda path=shared, **options: client.import_files(
        name, path, **{"skip_known": True, "read_by": read_by} | options
    )


@pytest.fixture
def rows(client, name):
    return lambda: column(client.collection(name))


def write(path, ids, v):
    """The same rows always have the same time."""
    write_points(path, ids, seed=v, v=[v] * len(ids))
    os.utime(path, (v + 1e9, v + 1e9))


@by_either
@pytest.mark.parametrize("step", ["begin_import", "finish_import"])
@pytest.mark.parametrize("has_more", [False, True])
def test_a_slow_import_does_not_undo_a_file_that_was_put_back(
    shared, load, rows, monkeypatch, step, has_more
):
    def put_back():
        write(shared / "a.parquet", range(5), 1)
        if has_more:
            write(shared / "b.parquet", [9], 1)
        assert load().known_files == 1
        write(shared / "a.parquet", range(7), 2)

    write(shared / "a.parquet", range(5), 1)
    load()
    write(shared / "a.parquet", range(7), 2)
    before(monkeypatch, step, put_back)
    with pytest.raises(medoid.Unavailable, match="a later import has found another version"):
        load(read_by="client")
    assert rows() == dict.fromkeys([*range(5), *[9] * has_more], 1)


def test_a_file_is_not_passed_over_once_an_earlier_import_has_replaced_it(
    client, name, shared, load, rows, monkeypatch
):
    write(shared / "a.parquet", range(5), 1)
    load()
    write(shared / "a.parquet", range(5), 2)
    with left_unfinished():
        load()
    write(shared / "a.parquet", range(5), 1)
    (earlier,) = (collection := client.collection(name)).imports()
    before(monkeypatch, "finish_import", partial(collection.finish_import, earlier.import_id))
    with pytest.raises(medoid.Unavailable, match="run the import again"):
        load()
    assert (load().rows, rows()) == (5, dict.fromkeys(range(5), 1))


@by_either
def test_with_nothing_to_read_nothing_changes_or_piles_up(cluster, client, name, shared, load):
    write(shared / "in/a.parquet", range(5), 1)
    write(shared / "other.parquet", [9], 1)
    table = Delta(shared / "t", points([20]))
    for path in shared / "in", table.path:
        load(path)
    with left_unfinished():
        load(shared / "other.parquet", read_by="client")
    first = (collection := client.collection(name)).snapshot()
    for _ in range(3):
        assert (load(shared / "in").known_files, load(table.path).known_files) == (1, 1)
    kept = lambda: [each for each in scan(cluster, PASSED_FILES) if each.key.startswith(collection.info.uid)]  # noqa: E731
    assert (collection.snapshot().name, len(collection.imports()), len(kept())) == (first.name, 1, 1)
    assert load(shared / "other.parquet").resumed == 1
    assert not kept()


@by_either
@pytest.mark.parametrize("kind", [Delta, Lance])
@pytest.mark.parametrize("step", ["begin_import", "finish_import"])
def test_a_slow_import_does_not_undo_a_table_that_was_restored(
    client, name, shared, load, rows, monkeypatch, kind, step
):
    def restore():
        table.open().restore(0) if kind is Delta else table.open().checkout_version(1).restore()
        assert load(table.path).rows == 0

    load((table := kind(shared / "t", points(range(6)))).path)
    client.collection(name).insert(points([0], 7))
    table.delete("id > 3")
    before(monkeypatch, step, restore)
    with contextlib.suppress(medoid.Unavailable):
        load(table.path, read_by="client")
    assert load(table.path).rows == 0
    assert rows() == dict.fromkeys(range(6), 0) | {0: 7}
    assert [each.version for each in client.collection(name).snapshot().tables] == [table.version]


@by_either
@pytest.mark.parametrize("kind", [Delta, Iceberg])
def test_a_table_whose_files_were_imported_as_plain_ones_is_not_read_again(
    client, name, shared, load, rows, kind
):
    table = kind(shared / "t", points(range(4)))
    load(list((shared / "t").rglob("*.parquet")), as_given=True)
    client.collection(name).insert(points([0], 7))
    client.collection(name).delete([1])
    for more in 4, 5:
        table.append(points([more]))
        assert load(table.path).rows == 1
    assert rows() == {0: 7, 2: 0, 3: 0, 4: 0, 5: 0}
    table.delete("id = 2")
    assert (load(table.path).deleted, 2 in rows()) == (1, False)


@by_either
@pytest.mark.parametrize("sample", [20, 1000])
@pytest.mark.parametrize("is_added_later", [False, True])
def test_a_withdrawn_correction_is_not_passed_over(
    world, shared, load, rows, monkeypatch, sample, is_added_later
):
    with world.everywhere():
        monkeypatch.setattr(repeats, "_SAMPLE", sample)
        monkeypatch.setattr(repeats, "_WHOLE", 10)
    write(shared / "0.parquet", range(200), 0)
    if is_added_later:
        load()
    for ids in [300, 19], [300, 19, 7], [19, 7]:
        write(shared / "1.parquet", ids, len(ids))
        load(as_given=True)
    write(shared / "1.parquet", [7, 8], 5)
    with pytest.raises(medoid.BadRequest, match=r"1\.parquet has changed, and may no longer correct"):
        load(as_given=True)
    load(skip_known=False)
    assert rows() == dict.fromkeys(range(200), 0) | {7: 5, 8: 5, 300: 3}
    write(shared / "1.parquet", [8], 6)
    load(shared / "1.parquet")
    assert (load().known_files, rows()[7]) == (2, 5)


async def upgrade_beside_import(cluster, name):
    """Takes the collection's unfinished import for one of release 0.6.0."""
    async with cluster.etcd() as store:
        collection = replace((await COLLECTIONS.get(store, name)).record, turn=0)
        (running,) = await IMPORTS.scan(store, collection.uid + "/")
        await store.txn((), [IMPORTS.put(running.key, replace(running.record, is_staged=False))])
        assert await abandon_earlier(store, collection)
    return running.key.partition("/")[2]


@by_either
def test_an_import_that_an_upgrade_has_ended_undoes_nothing_unasked(
    cluster, client, name, shared, load, rows
):
    write(shared / "a.parquet", range(3), 1)
    load()
    write(shared / "b.parquet", [5], 1)
    with left_unfinished():
        load(skip_known=False, read_by="client")
    left = asyncio.run(upgrade_beside_import(cluster, name))
    (collection := client.collection(name)).delete([0])
    write(shared / "c.parquet", [6], 1)
    for skip_known in False, True:
        with pytest.raises(medoid.Conflict, match=f"medoid imports abandon {name} {left}"):
            load(skip_known=skip_known)
    assert (load(shared / "c.parquet").rows, collection.imports()) == (1, [])
    collection.abandon_import(left)
    assert (load().known_files, rows()) == (2, dict.fromkeys([1, 2, 5, 6], 1))


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="of a large input, only a sample of a large file's IDs is compared",
)
def test_a_correction_that_a_large_file_withdraws_is_not_passed_over(shared, load, monkeypatch):
    monkeypatch.setattr(repeats, "_SAMPLE", 4)
    monkeypatch.setattr(repeats, "_WHOLE", 10)
    write(shared / "0.parquet", range(200), 0)
    write(shared / "1.parquet", [*range(200, 400), 19], 1)
    load()
    write(shared / "1.parquet", range(200, 400), 2)
    with pytest.raises(medoid.BadRequest):
        load()


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="nothing records that one table has replaced the rows of another",
)
def test_a_row_that_another_table_has_replaced_and_deleted_comes_back(shared, load, rows):
    first, second = Delta(shared / "a", points([1, 2])), Delta(shared / "b", points([2, 3], 1))
    for table in first, second:
        load(table.path)
    second.delete("id = 2")
    for table in second, first:
        load(table.path)
    assert rows() == {1: 0, 2: 0, 3: 1}


def open_bug(name, raises):
    return pytest.mark.xfail(strict=True, raises=raises, reason=f"journal/bugs/{name}.md")


@pytest.mark.parametrize(
    "path",
    [
        "",
        pytest.param(
            "1.parquet", marks=open_bug("withdrawal-unseen-if-file-was-imported-alone", AssertionError)
        ),
    ],
    ids=["in its folder", "alone"],
)
def test_a_withdrawal_is_seen_however_the_corrections_were_imported(shared, load, rows, path):
    write(shared / "0.parquet", range(20), 0)
    load()
    write(shared / "1.parquet", [5, 15], 1)
    load(shared / path)
    write(shared / "1.parquet", [5], 2)
    with contextlib.suppress(medoid.BadRequest):  # a refusal is right too
        load()
        assert rows()[15] == 0


@pytest.mark.parametrize(
    "ids",
    [
        [5, 15, 10],
        pytest.param(
            [5, 10, 15], marks=open_bug("sorted-corrections-that-grow-are-refused", medoid.BadRequest)
        ),
    ],
    ids=["appended", "sorted"],
)
def test_corrections_that_only_grow_are_imported(shared, load, rows, ids):
    write(shared / "0.parquet", range(20), 0)
    write(shared / "1.parquet", [5, 15], 1)
    load()
    write(shared / "1.parquet", ids, 2)
    assert (load(as_given=True).known_files, rows()) == (
        1,
        dict.fromkeys(range(20), 0) | dict.fromkeys(ids, 2),
    )


@pytest.mark.parametrize(
    "place",
    [
        "own-{}",
        pytest.param("same", marks=open_bug("skip-known-refuses-another-machines-share", medoid.Unavailable)),
    ],
)
def test_two_machines_import_their_shares_side_by_side(shared, load, rows, place):
    def load_on(machine):
        path = (shared / machine).rename(shared / place.format(machine))
        try:
            load(path)
        finally:
            path.rename(shared / machine)

    for machine, ids in ("b", [2, 3]), ("a", [0, 1]):
        write(shared / machine / "0.parquet", ids, ids[0])
        load_on(machine)
    write(shared / "a/1.parquet", [4], 4), write(shared / "b/1.parquet", [5], 5)
    with left_unfinished():
        load_on("b")
    load_on("a"), load_on("b")
    assert rows() == {0: 0, 1: 0, 2: 2, 3: 2, 4: 4, 5: 5}
