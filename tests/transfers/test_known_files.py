"""`--skip-known` reads the files that no finished import has brought, and checks the input as a whole."""

import os
import shutil
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.readers import overlaps
from tests.support.importing import abandon_all, before, by_either, column, left_unfinished
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated


def write(path, ids, v):
    write_points(path, ids, seed=v, v=np.full(len(ids), v))


@pytest.fixture
def load(client, name, shared, read_by):
    def load(path=shared, **options):
        return client.import_files(name, path, **{"skip_known": True, "read_by": read_by} | options)

    return load


@by_either
@pytest.mark.parametrize("cause", ["would lose", "files are named", "column of vectors"])
def test_known_files_count_in_the_rules_about_the_whole_input(client, name, shared, load, cause):
    options = {"id_from_path": "p", "replace": True} if cause == "files are named" else {}
    write(shared / "day=1/books.parquet", range(100), 1)
    load(**options)
    new = shared / f"day=2/{'photos' if cause == 'column of vectors' else 'books'}.parquet"
    write(new, range(60) if cause == "would lose" else range(100, 160), 2)
    if cause == "column of vectors":
        pq.write_table(pq.ParquetFile(new).read().rename_columns(["id", "img_emb", "v"]), new)
    with pytest.raises(medoid.BadRequest, match=cause):
        load(**options)
    assert list(column(client.collection(name)).values()) == [1] * 100


@by_either
def test_an_emptied_file_loses_its_rows_once_it_may_replace_them(client, name, shared, load):
    write(shared / "a.parquet", range(3), 1)
    write(shared / "b.parquet", range(5), 2)
    load(id_from_path="p")
    pq.write_table(pq.read_table(shared / "b.parquet")[:0], shared / "b.parquet")
    load(id_from_path="p")
    assert len(column(collection := client.collection(name))) == 8
    load(id_from_path="p", replace=True)
    assert column(collection) == {f"p/a/{row}": 1 for row in range(3)}
    assert load(id_from_path="p", replace=True).known_files == 2


@pytest.mark.parametrize("read_by", ["client"])
def test_a_shortened_file_has_no_row_of_the_runs_that_stopped(client, name, shared, load):
    for rows in 5, 2:
        write(shared / "a.parquet", range(rows), rows)
        write(shared / "b.parquet", [9], 1)
        with left_unfinished(), mock.patch.object(medoid.Collection, "delete_during"):
            load(id_from_path="p")
    (shared / "b.parquet").unlink()
    load(id_from_path="p")
    assert column(client.collection(name)) == {"p/a/0": 2, "p/a/1": 2}


@by_either
def test_a_file_whose_ids_another_has_taken_is_not_known(client, name, shared, load):
    write(shared / "one/a.parquet", range(3), 1)
    write(shared / "two/a.parquet", range(5), 2)
    for folder in "one", "two", "one":
        load(shared / folder, id_from_path="p", replace=True)
    assert column(client.collection(name)) == {f"p/a/{row}": 1 for row in range(3)}


@by_either
@pytest.mark.parametrize("spell", [int, "k{}".format], ids=["int64", "string"])
def test_a_later_known_file_still_wins_and_is_not_written_again(
    client, name, shared, load, spell, monkeypatch
):
    monkeypatch.setattr(overlaps, "_ASKED_AT_ONCE", 150)
    monkeypatch.setattr(overlaps, "_HASHES_HELD", 150)
    for number in range(4):
        write(shared / f"{number}.parquet", list(map(spell, range(90 * number, 90 * number + 100))), number)
    load()
    (collection := client.collection(name)).delete([spell(95), spell(150)])
    write(shared / "0.parquet", [None, *map(spell, range(100))], 7)
    write(shared / "2.parquet", list(map(spell, range(180, 280))), 8)
    done = load(on_bad_row="skip")
    assert (done.rows, done.known_files, [bad.row for bad in done.skipped]) == (180, 2, [0])
    due = {spell(row): [7, 1, 8, 3, 3][row // 90] for row in range(370) if row not in (95, 150)}
    assert column(collection) == due


@by_either
def test_a_bad_row_of_a_known_file_wins_nothing(client, name, shared, load):
    write(shared / "0.parquet", range(20), 0)
    pq.write_table(
        pq.read_table(shared / "0.parquet")[:1].set_column(1, "emb", [[[0.0] * 8]]), shared / "1.parquet"
    )
    load(on_bad_row="skip")
    write(shared / "0.parquet", range(20), 5)
    assert load(on_bad_row="skip").known_files == 1
    assert column(client.collection(name)) == dict.fromkeys(range(20), 5)


@by_either
@pytest.mark.parametrize("is_abandoned", [False, True])
def test_a_file_stays_known_though_the_import_of_another_version_has_stopped(
    client, name, shared, load, is_abandoned
):
    write(file := shared / "in/a.parquet", range(9), 1)
    load(file)
    os.rename(file, shared / "kept")
    write(file, range(9), 2)
    with left_unfinished():
        load(file, read_by="client")
    if is_abandoned:
        abandon_all(client.collection(name))
    shutil.move(shared / "kept", file)
    assert [load(file).rows for _ in range(2)] == [0, 0]
    assert column(client.collection(name)) == dict.fromkeys(range(9), 1)


@by_either
def test_an_abandoned_repeat_leaves_every_file_known(client, name, shared, load):
    for number, ids in enumerate([range(20), range(19, 40), range(40, 50)]):
        write(shared / f"{number}.parquet", ids, number)
    load()
    with left_unfinished():
        load(read_by="client", skip_known=False)
    abandon_all(client.collection(name))
    assert [load().rows for _ in range(2)] == [0, 0]


@pytest.mark.parametrize("read_by", ["client"])
def test_a_slow_run_gives_way_in_files_that_have_become_known(client, name, shared, load, monkeypatch):
    begin = medoid.Collection.begin_import

    def overtaken(collection, *request):
        monkeypatch.setattr(medoid.Collection, "begin_import", begin)
        write(shared / "b.parquet", [7], 2)
        load()
        collection.delete([0])
        return begin(collection, *request)

    write(shared / "a.parquet", range(2), 1)
    monkeypatch.setattr(medoid.Collection, "begin_import", overtaken)
    load()
    assert load().known_files == 2
    assert (column(client.collection(name)), client.collection(name).imports()) == ({1: 1, 7: 2}, [])


@by_either
def test_tables_are_not_known_once_they_are_given_metadata(client, name, shared, load):
    (shared / "meta").mkdir()
    for number in range(3):
        write_points(shared / f"rows/part-{number}.parquet", [2 * number, 2 * number + 1], seed=number)
        pq.write_table(pa.table({"v": [number] * 2}), shared / f"meta/part-{number}.parquet")
    load(shared / "rows")
    load(shared / "rows", metadata=shared / "meta")
    assert column(client.collection(name)) == {row: row // 2 for row in range(6)}


@pytest.mark.parametrize("read_by", ["client"])
@pytest.mark.parametrize("is_named", [True, False])
def test_a_stopped_import_overwrites_no_correction_of_a_known_file(client, name, shared, load, is_named):
    write(shared / "0.parquet", range(20), 0)
    write(shared / "1.parquet", [19, 20], 1)
    load()
    write(shared / "0.parquet", range(20), 2)
    with left_unfinished():
        load(shared / "0.parquet" if is_named else shared)
    abandon_all(collection := client.collection(name))
    for v in 3, 4:
        write(shared / "0.parquet", range(20), v)
        assert load().known_files == 1
        assert column(collection) == dict.fromkeys(range(19), v) | {19: 1, 20: 1}


@by_either
def test_a_file_is_known_in_the_version_of_the_later_turn(client, name, shared, load, monkeypatch):
    def replace_it():
        write(shared / "a.parquet", range(9), 2)
        load()
        client.collection(name).delete([0])

    write(shared / "a.parquet", range(9), 1)
    before(monkeypatch, "finish_import", replace_it)
    load(read_by="client")
    assert (load().known_files, column(client.collection(name))) == (1, dict.fromkeys(range(1, 9), 2))
