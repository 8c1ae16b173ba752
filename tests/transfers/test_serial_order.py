"""A commit leaves what its import would have left if it had run whole in its turn."""

import contextlib
import random
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.coordinator.data.imports import followed, tables
from medoid.errors import BadRequest, Unavailable
from medoid.readers import repeats
from tests.support.importing import by_either, column, left_unfinished
from tests.support.lake import Delta, each_kind, points
from tests.support.simulation import in_every_process

pytestmark = pytest.mark.simulated


@pytest.fixture
def load(client, name):
    return partial(client.import_files, name)


@pytest.fixture
def rows(client, name):
    return lambda: column(client.collection(name))


@pytest.fixture
def no_sample():
    with in_every_process(repeats, "refuse_repeats", lambda *_: None):
        yield


def without_vectors(ids, v=0):
    rows = points(ids, v)
    return rows.set_column(1, "emb", pa.nulls(len(rows), rows["emb"].type))


def test_rows_that_an_import_gave_way_to_do_not_count_as_changed(client, name, tmp_path, load):
    (docs := client.create_collection(name, 8)).insert(points(range(100)))
    for v in 1, 2:  # so the second commit copies copies
        pq.write_table(points(range(10), v), tmp_path / f"{v}.parquet")
        with left_unfinished():
            load(tmp_path / f"{v}.parquet")
    docs.insert(points(range(10), 3))
    docs.dedup(0.99, save_as=(unique := f"{name}-unique"))
    edited = client.collection(unique)
    edited.insert(np.arange(10), kept=[False] * 10, representative=[70] * 10, similarity=[1.0] * 10)
    assert [load(tmp_path / f"{v}.parquet").gave_way for v in (2, 1)] == [10, 10]
    assert docs.select(1, with_=unique, where="kept").points == 90
    docs.insert(points([200]))
    assert docs.dedup(update=unique).points == 1
    assert [one for one, is_kept in sorted(column(edited, "kept").items()) if not is_kept] == [*range(10)]


def test_an_overtaken_import_deletes_what_it_would_have_replaced(client, name, tmp_path, load, rows):
    (docs := client.create_collection(name, 8)).insert(points([1, 2, 3, 9], 7))
    table = Delta(tmp_path / "t", points([1, 2, 3, 4, 5]))
    with left_unfinished():
        load(table.path)
    docs.insert(points([2], 8))
    table.delete("id < 3 or id = 5")
    load(table.path)
    assert (load(table.path, table_version=0).gave_way, rows()) == (5, {2: 8, 3: 0, 4: 0, 9: 7})


def test_an_import_that_an_addition_overtakes_deletes_no_row_of_the_table(client, name, tmp_path, load, rows):
    load((table := Delta(tmp_path / "t", points([1, 2]))).path)
    with left_unfinished():
        load(table.path)
    table.append(points([3], 1))
    assert load(table.path, skip_known=True).rows == 1
    assert (load(table.path, table_version=0).gave_way, rows()) == (2, {1: 0, 2: 0, 3: 1})


def test_an_import_that_one_with_skipped_rows_overtakes_is_refused(client, name, tmp_path, load, rows):
    load((table := Delta(tmp_path / "t", points([1, 2]))).path)
    table.overwrite(points([1, 2], 1))
    with left_unfinished():
        load(table.path)
    table.overwrite(pa.concat_tables([without_vectors([1], 2), points([2], 2)]))
    load(table.path, on_bad_row="skip")
    with pytest.raises(Unavailable, match="another import has changed"):
        load(table.path, table_version=1)
    assert (client.collection(name).imports(), rows()) == ([], {1: 0, 2: 2})


@each_kind
@by_either
def test_a_skipped_row_keeps_its_version_until_the_table_lacks_its_id(shared, load, rows, kind, read_by):
    load = partial(load, (table := kind(shared / "t", points(range(6)))).path, read_by=read_by)
    load()
    table.overwrite(pa.concat_tables([points([0, 1], 1), without_vectors([1, 2, 3, 7], 1), points([4], 1)]))
    done = load(on_bad_row="skip")
    assert (len(done.skipped), done.deleted, rows()) == (4, 1, {0: 1, 1: 1, 2: 0, 3: 0, 4: 1})
    table.overwrite(points([0, 2], 2))
    assert (load().deleted, rows()) == (3, {0: 2, 2: 2})


@by_either
@pytest.mark.parametrize("apart", [False, True])
def test_a_repeat_that_the_sample_misses_is_refused(
    client, name, shared, load, rows, no_sample, read_by, apart
):
    load = partial(load, (table := Delta(shared / "t", points(range(10)))).path, read_by=read_by)
    table.append(points([3, 20, 20]))
    assert load().rows == 13, "equal rows may repeat"
    table.append(
        points([4], 1) if apart else pa.concat_tables([points([30]), points([30], 1)]).combine_chunks()
    )
    for read in load, partial(medoid.Points.read, table.path):
        with pytest.raises(BadRequest, match="a table's rows have no order"):
            read()
    assert (client.collection(name).imports(), rows()) == ([], dict.fromkeys([*range(10), 20], 0))
    load(as_given=True)
    assert rows()[4 if apart else 30] == 1


@pytest.mark.parametrize("seed", range(8))
def test_overlapping_imports_of_a_table_equal_the_same_calls_in_turn(
    client, name, tmp_path, load, rows, seed
):
    draw, docs = random.Random(seed), client.create_collection(name, 8)
    table, log, waiting = Delta(tmp_path / "t", points([99])), {}, {}
    docs.insert(points([99]))

    def finish(began):
        with contextlib.suppress(Unavailable):
            docs.finish_import((stopped := waiting.pop(began))[0])
            log[began] = "table", stopped[1]

    for now in range(1, 25):
        ids, step = draw.sample(range(8), draw.randint(1, 5)), draw.choice("iidttff")
        if step == "i":
            docs.insert(points(ids, now))
            log[now] = "insert", ids
        elif step == "d":
            docs.delete(ids)
            log[now] = "delete", ids
        elif step == "t":
            table.overwrite(points(ids, now))
            with left_unfinished():
                load(table.path)
            waiting[now] = docs.imports()[-1].import_id, ids
        elif waiting:
            finish(draw.choice(sorted(waiting)))
    for began in draw.sample(sorted(waiting), len(waiting)):
        finish(began)
    due = {99: ("insert", 0)}
    for now, (kind, ids) in sorted(log.items()):
        gone = ids if kind == "delete" else [one for one in due if due[one][0] == kind == "table"]
        due = {one: due[one] for one in due.keys() - gone}
        due |= {} if kind == "delete" else dict.fromkeys(ids, (kind, now))
    assert rows() == {one: v for one, (_, v) in due.items()}


def test_a_row_that_any_number_of_imports_have_skipped_is_deleted_in_the_end(
    world, tmp_path, load, rows, monkeypatch
):
    with world.everywhere():
        for module in followed, tables:
            monkeypatch.setattr(module, "MOST_TURNS", 4)
    load((table := Delta(tmp_path / "t", points([1, 2]))).path)
    for v in range(1, 6):
        table.overwrite(pa.concat_tables([without_vectors([1], v), points([2], v)]))
        load(table.path, on_bad_row="skip")
    assert rows() == {1: 0, 2: 5}
    table.overwrite(points([2], 6))
    assert (load(table.path).deleted, rows()) == (1, {2: 6})
