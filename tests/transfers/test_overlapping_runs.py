"""A folder gains a file of corrections, and is imported again while its first import still runs."""

import threading
from functools import partial

import pytest

from medoid.client.importer import Import
from tests.support.cluster import eventually
from tests.support.importing import column, left_unfinished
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only transfers wait for each other")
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
