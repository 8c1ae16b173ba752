"""Imports that overlap take effect in the order in which they started, whichever ends first."""

import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from tests.support.cluster import eventually
from tests.support.importing import (
    abandon_all,
    before,
    by_either,
    column,
    left_unfinished,
    sending_one_part,
    stop_the_import_of_all,
)
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated

ROWS = 2500
CORRECTED = {row: 1 + (row < 10) for row in range(ROWS)}


def write_day(folder, day):
    rows = ROWS if day == 1 else 10
    write_points(folder / f"day{day}.parquet", range(rows), 1024, day, v=[day] * rows)


def test_a_second_transfer_brings_corrections_while_the_first_still_runs(client, name, web, tmp_path):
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
        assert (submit().wait().rows, column(collection)) == (ROWS + 10, CORRECTED)
    finally:
        go_on.set()
    assert (first.wait().rows, first.info.gave_way) == (ROWS, ROWS)
    assert (column(collection), collection.imports()) == (CORRECTED, [])


def test_so_does_a_second_client(client, name, tmp_path, monkeypatch):
    write_day(tmp_path, 1)
    load = partial(client.import_files, name, tmp_path, skip_known=True, as_given=True)

    def correct():
        write_day(tmp_path, 2)
        with left_unfinished():
            load()

    before(monkeypatch, "send_rows", correct)
    load()
    assert column(collection := client.collection(name)) == dict.fromkeys(range(ROWS), 1)
    load()
    assert (column(collection), collection.imports()) == (CORRECTED, [])


@by_either
@pytest.mark.parametrize("step", ["begin_import", "send_rows", "finish_import"])
def test_a_slow_run_leaves_the_corrections_of_a_later_one(client, name, shared, monkeypatch, read_by, step):
    def correct():
        write_points(shared / "day2.parquet", [19], seed=2, v=[2])
        client.import_files(name, f"{shared}/*.parquet", read_by=read_by)

    write_points(shared / "day1.parquet", range(20), v=[1] * 20)
    before(monkeypatch, step, correct)
    assert not client.import_files(name, shared, read_by="client").others_unfinished
    assert column(client.collection(name)) == dict.fromkeys(range(19), 1) | {19: 2}


@by_either
@pytest.mark.parametrize("has_written", [False, True])
def test_a_stopped_import_keeps_its_turn(client, name, shared, read_by, has_written):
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
    assert column(client.collection(name)) == dict.fromkeys(range(2), 2)


def test_a_clients_run_on_files_that_the_nodes_then_read_mended_holds_nothing_off(client, name, shared):
    write_points(shared / "a.parquet", [0, 1, 9])
    with left_unfinished():
        client.import_files(name, shared, read_by="client")
    write_points(shared / "a.parquet", range(3), seed=1)
    assert not client.import_files(name, shared, read_by="nodes").others_unfinished
    assert client.collection(name).snapshot("v1").rows == 3


@by_either
@pytest.mark.parametrize(("step", "winner"), [("begin_import", 1), ("send_rows", 2)])
def test_a_run_ends_with_its_rerun(client, name, shared, monkeypatch, read_by, step, winner):
    """The rerun joins it if it has begun, and is else an import with a turn of its own."""

    def overtake():
        for file in "two.parquet", "one.parquet":
            client.import_files(name, shared / file, read_by=read_by)
        client.collection(name).delete([0])

    write_points(shared / "one.parquet", range(3), v=[1] * 3)
    write_points(shared / "two.parquet", [2, 3], seed=2, v=[2, 2])
    before(monkeypatch, step, overtake)
    done = client.import_files(name, shared / "one.parquet", read_by="client")
    assert (done.rows, done.others_unfinished) == (3, [])
    assert column(client.collection(name)) == {1: 1, 2: winner, 3: 2}


def test_so_does_a_transfer(client, name, web, tmp_path):
    write_day(tmp_path / "shared", 1)
    write_day(tmp_path, 2)
    collection, url = client.create_collection(name, 1024), f"{web.url}/shared/day1.parquet"
    is_held, go_on = threading.Event(), threading.Event()

    def hold_the_nodes(_):
        if not is_held.is_set() and collection.imports():
            is_held.set()
            go_on.wait()

    web.intercept = hold_the_nodes
    try:
        first = client.submit_import(name, url, as_given=True)
        eventually(is_held.is_set, 300)
        client.import_files(name, tmp_path / "day2.parquet", read_by="client", as_given=True)
        again = client.import_files(name, url, read_by="client", as_given=True)
    finally:
        go_on.set()
    assert (first.wait().rows, again.rows, collection.imports()) == (ROWS, ROWS, [])
    assert column(collection) == CORRECTED


@pytest.mark.parametrize("step", ["send_rows", "finish_import"])
def test_a_run_whose_import_is_abandoned_does_not_begin_again(client, name, shared, monkeypatch, step):
    write_points(shared / "a.parquet", range(3), v=[1] * 3)
    before(monkeypatch, step, lambda: abandon_all(client.collection(name)))
    with pytest.raises(medoid.NotFound, match="no unfinished import"):
        client.import_files(name, shared, read_by="client")
    assert column(client.collection(name)) == {}


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_a_purge_does_not_let_an_earlier_import_write_a_later_ones_row(
    cluster, client, name, shared, is_abandoned
):
    def purge(*ids):
        cluster.transport().call(
            "POST", f"/v1/collections/{name}/deletes", message={"ids": ids, "purge": True}
        )

    load = partial(client.import_files, name, read_by="client")
    for seed, (file, ids) in enumerate({"old": [5], "one/0": [0, 1], "one/1": [2, 3], "two": [3, 4]}.items()):
        write_points(shared / f"{file}.parquet", ids, seed=seed, v=[seed] * len(ids))
    load(shared / "old.parquet")
    with left_unfinished(), sending_one_part():
        load(shared / "one")
    load(shared / "two.parquet")
    collection = client.collection(name)
    purge(0, 5)
    purge(3)
    abandon_all(collection) if is_abandoned else load(shared / "one")
    assert column(collection) == {4: 3} | ({} if is_abandoned else {1: 1, 2: 2})


@by_either
def test_some_files_of_a_stopped_import_are_a_later_import(client, name, shared, read_by):
    load = partial(client.import_files, name, as_given=True)
    for v, (file, ids) in enumerate(
        {"all/a/0": [0], "all/a/1": [1, 2, 3], "all/b": [0, 2], "c": [3]}.items()
    ):
        write_points(shared / f"{file}.parquet", ids, seed=v, v=[v] * len(ids))
    for folder in "all", "all/a":
        with left_unfinished(), sending_one_part():
            load(shared / folder, read_by="client")
    for path in "c.parquet", "all/a", "all":
        load(shared / path, read_by=read_by)
    assert column(client.collection(name)) == {0: 0, 1: 1, 2: 1, 3: 3}


@by_either
def test_a_transfer_that_is_slow_to_examine_its_files_stays_the_earlier(client, name, web, tmp_path, read_by):
    write_points(tmp_path / "shared/slow.parquet", range(3), v=[1] * 3)
    write_points(tmp_path / "shared/fix.parquet", [2], seed=2, v=[2])
    go_on = threading.Event()
    web.intercept = lambda request: "slow" in request.path and go_on.wait() and None
    try:
        first = client.submit_import(name, f"{web.url}/shared/slow.parquet")
        second = client.import_files(name, f"{web.url}/shared/fix.parquet", read_by=read_by)
    finally:
        go_on.set()
    assert (first.wait().rows, first.info.gave_way, second.rows) == (3, 1, 1)
    assert column(client.collection(name)) == {0: 1, 1: 1, 2: 2}


@by_either
def test_the_deletes_of_a_resumed_import_spare_a_later_ones_rows(client, name, shared, read_by):
    load = partial(client.import_files, name, shared / "a.parquet", id_from_path="p", replace=True)
    write_points(shared / "a.parquet", range(4), v=[1] * 4)
    load(attributes=["v"])
    write_points(shared / "a.parquet", range(2), seed=2, v=[2] * 2)
    with left_unfinished(), mock.patch.object(medoid.Collection, "delete_during"):
        load(attributes=["v"], read_by="client")
    write_points(shared / "fix.parquet", ["p/a/3"], seed=3, v=[3])
    client.import_files(name, shared / "fix.parquet", read_by="client")
    assert load(attributes=["v"], read_by=read_by).replaced == 2
    assert column(client.collection(name)) == {"p/a/0": 2, "p/a/1": 2, "p/a/3": 3}


@by_either
@pytest.mark.parametrize("order", [["all/a", "new"], ["new", "all/a"]])
def test_so_is_one_of_its_files_beside_a_new_file(client, name, shared, read_by, order):
    files = {"all/a": [0, 1, 4], "all/b": [1, 3], "new": [2, 3, 4]}
    collection = stop_the_import_of_all(client, name, shared, files)
    for paths in [shared / f"{file}.parquet" for file in order], shared / "all":
        client.import_files(name, paths, as_given=True, read_by=read_by)
    assert column(collection) == {0: 0, 1: 0, 2: 2, 3: 2, 4: list(files).index(order[-1])}


@by_either
def test_a_stopped_import_undoes_no_write_that_followed_a_copy_of_its_file(client, name, shared, read_by):
    collection = stop_the_import_of_all(
        client, name, shared, {"all/a": [0], "all/b": range(1, 6), "all/c": [3, 4, 5]}
    )
    client.import_files(name, shared / "all/b.parquet", as_given=True, read_by=read_by)
    collection.delete([1, 3])
    collection.insert([2, 4], np.ones((2, collection.info.schema.dim)), v=[9, 9])
    client.import_files(name, shared / "all", as_given=True, read_by=read_by)
    assert column(collection) == {0: 0, 2: 9, 4: 9, 5: 1}


@by_either
def test_staged_corrections_give_way_to_a_later_copy_of_their_file(client, name, shared, read_by):
    load = partial(client.import_files, name, as_given=True, read_by="client")
    collection = stop_the_import_of_all(client, name, shared, {"all/a": range(4), "all/b": [1, 2, 4]})
    with left_unfinished():
        load(shared / "all")
    load(shared / "all/a.parquet")
    collection.delete([2, 3, 4])
    assert column(collection) == {0: 0, 1: 0}
    done = load(shared / "all", read_by=read_by)
    assert (done.rows, done.gave_way, column(collection)) == (7, 5, {0: 0, 1: 0})


def write_two_metadata(folder):
    folder.mkdir(exist_ok=True)
    np.save(folder / "rows.npy", np.eye(3, 8, dtype="f4"))
    for v, (file, ids) in enumerate({"first": [0, 1, 2], "second": [2, 3, 4]}.items()):
        pq.write_table(pa.table({"id": ids, "v": [v] * 3}), folder / f"{file}.parquet")


@by_either
def test_a_transfer_outlasts_a_later_import_of_its_paths_with_other_metadata(
    client, name, web, tmp_path, read_by
):
    def hold_its_rows(request):
        if "first" in request.path and any(
            it.import_id for it in client.transfers() if it.collection == name
        ):
            go_on.wait()

    write_two_metadata(tmp_path / "shared")
    url, go_on, web.intercept = f"{web.url}/shared", threading.Event(), hold_its_rows
    try:
        first = client.submit_import(name, f"{url}/rows.npy", metadata=f"{url}/first.parquet")
        client.import_files(name, f"{url}/rows.npy", metadata=f"{url}/second.parquet", read_by=read_by)
    finally:
        go_on.set()
    assert (first.wait().rows, column(client.collection(name))) == (3, {0: 0, 1: 0, 2: 1, 3: 1, 4: 1})


def test_so_does_an_import_that_a_client_reads(client, name, tmp_path, monkeypatch):
    def overtaken(*request, send=medoid.Collection.send_rows):
        monkeypatch.setattr(medoid.Collection, "send_rows", send)
        load(metadata=tmp_path / "second.parquet")
        return send(*request)

    write_two_metadata(tmp_path)
    load = partial(client.import_files, name, tmp_path / "rows.npy", read_by="client")
    monkeypatch.setattr(medoid.Collection, "send_rows", overtaken)
    load(metadata=tmp_path / "first.parquet")
    assert column(client.collection(name)) == {0: 0, 1: 0, 2: 1, 3: 1, 4: 1}


def test_only_an_import_with_the_same_metadata_and_columns_is_a_rerun(client, name, web, tmp_path):
    write_points(tmp_path / "shared/a.parquet", range(3), v=[1] * 3, w=[2] * 3)
    url, is_held, go_on = f"{web.url}/shared/a.parquet", threading.Lock(), threading.Event()
    web.intercept = lambda _: (is_held.acquire(blocking=False) and go_on.wait() and None) or None
    try:
        first = client.submit_import(name, url, attributes=["v"])
        eventually(is_held.locked, 300)
        (second := client.submit_import(name, url, attributes=["w"])).wait()
    finally:
        go_on.set()
    assert (first.wait().rows, second.wait().rows) == (3, 3)
    assert column(client.collection(name), "w") == dict.fromkeys(range(3), 2)


def test_a_slow_transfer_stays_before_later_ones_that_share_a_file_with_it(client, name, web, tmp_path):
    for v, (file, ids) in enumerate({"a": [0, 1], "slow": [2], "fix": [1]}.items()):
        write_points(tmp_path / f"shared/{file}.parquet", ids, seed=v, v=[v] * len(ids))
    urls = [
        [f"{web.url}/shared/{file}.parquet" for file in files] for files in (["a", "slow"], ["a"], ["fix"])
    ]
    go_on = threading.Event()
    web.intercept = lambda request: "slow" in request.path and go_on.wait() and None
    try:
        first, *later = (client.submit_import(name, each, as_given=True) for each in urls)
        for each in later:
            each.wait()
    finally:
        go_on.set()
    assert [each.wait().rows for each in (first, *later)] == [3, 2, 1]
    assert column(client.collection(name)) == {0: 0, 1: 2, 2: 1}


def test_a_client_that_is_slow_to_examine_its_files_stays_the_earlier(client, name, web, tmp_path):
    write_points(tmp_path / "shared/slow.parquet", range(3), v=[1] * 3)
    write_points(tmp_path / "fix.parquet", [2], seed=2, v=[2])
    load, is_held, go_on = (
        partial(client.import_files, name, read_by="client"),
        threading.Event(),
        threading.Event(),
    )
    web.intercept = lambda _: is_held.set() or (go_on.wait() and None)
    with ThreadPoolExecutor() as pool:
        try:
            first = pool.submit(load, f"{web.url}/shared/slow.parquet")
            is_held.wait(300)
            load(tmp_path / "fix.parquet")
        finally:
            go_on.set()
        first.result()
    assert column(client.collection(name)) == {0: 1, 1: 1, 2: 2}
