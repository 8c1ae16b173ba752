"""A folder gains a file of corrections, and is imported again while its first import still runs."""

import threading
from functools import partial
from unittest import mock

import pytest

import medoid
from medoid.client.importer import Import
from tests.support.cluster import eventually
from tests.support.importing import by_either, column, left_unfinished
from tests.support.stores import write_points

ROWS = 2500
CORRECTED = {row: 1 + (row < 10) for row in range(ROWS)}


def write_day(folder, day):
    rows = ROWS if day == 1 else 10
    write_points(folder / f"day{day}.parquet", range(rows), 1024, day, v=[day] * rows)


def test_the_second_transfer_takes_its_turn(client, name, web, tmp_path):
    write_day(folder := tmp_path / "shared", 1)
    collection = client.create_collection(name, 1024)
    is_held, go_on = threading.Lock(), threading.Event()

    def hold_one_request(_):
        if collection.imports() and is_held.acquire(blocking=False):
            go_on.wait()

    def submit():
        return client.submit_import(name, f"{web.url}/shared/*.parquet", skip_known=True, as_given=True)

    web.intercept = hold_one_request
    try:
        first = submit()
        eventually(is_held.locked, 300)
        write_day(folder, 2)
        second = submit()
        eventually(lambda: second.poll(1).state != "running" or first.id in "".join(second.info.notes), 300)
    finally:
        go_on.set()
    rows = first.wait().rows, second.wait().rows
    assert (column(collection), rows, collection.imports()) == (CORRECTED, (ROWS, 10), [])


def test_so_does_a_second_client(client, name, tmp_path, monkeypatch):
    write_day(tmp_path, 1)
    run, load = Import.run, partial(client.import_files, name, tmp_path, skip_known=True, as_given=True)

    def overtaken(*arguments):
        monkeypatch.setattr(Import, "run", run)
        write_day(tmp_path, 2)
        with left_unfinished():
            load()
        return run(*arguments)

    monkeypatch.setattr(Import, "run", overtaken)
    load()
    load()
    assert column(client.collection(name)) == CORRECTED


@by_either
@pytest.mark.parametrize(("owner", "step"), [(medoid.Collection, "begin_import"), (Import, "run")])
def test_a_slow_run_leaves_the_corrections_of_a_later_one(
    client, name, shared, monkeypatch, read_by, owner, step
):
    write_points(shared / "day1.parquet", range(20), v=[1] * 20)
    go_on = getattr(owner, step)

    def overtaken(*arguments):
        monkeypatch.setattr(owner, step, go_on)
        write_points(shared / "day2.parquet", [19], seed=2, v=[2])
        client.import_files(name, f"{shared}/*.parquet", read_by=read_by)
        return go_on(*arguments)

    monkeypatch.setattr(owner, step, overtaken)
    assert not client.import_files(name, shared, read_by="client").others_unfinished
    assert column(client.collection(name)) == dict.fromkeys(range(19), 1) | {19: 2}


@by_either
@pytest.mark.parametrize("has_written", [False, True])
def test_a_stopped_import_keeps_its_turn_only_if_it_has_written(client, name, shared, read_by, has_written):
    send = medoid.Collection.send_rows

    def only_the_first_part(collection, rows, query, patience):
        if has_written and not query["part"]:
            send(collection, rows, query, patience)

    for number in range(2):
        write_points(shared / f"one/{number}.parquet", [number], seed=number, v=[1])
    write_points(shared / "two.parquet", range(2), seed=2, v=[2, 2])
    with left_unfinished(), mock.patch.object(medoid.Collection, "send_rows", only_the_first_part):
        client.import_files(name, shared / "one", read_by="client")
    client.import_files(name, shared / "two.parquet", read_by="client")
    assert not client.import_files(name, shared / "one", read_by=read_by).others_unfinished
    assert column(client.collection(name)) == dict.fromkeys(range(2), 1 + has_written)


def test_the_nodes_close_a_clients_run_on_files_that_were_then_mended(client, name, shared):
    write_points(shared / "a.parquet", range(2))
    with left_unfinished():
        client.import_files(name, shared, read_by="client")
    write_points(shared / "a.parquet", range(3), seed=1)
    assert not client.import_files(name, shared, read_by="nodes").others_unfinished
