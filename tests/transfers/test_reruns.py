"""However an import is stopped and run again, each of its rows and deletes takes effect once."""

import asyncio
import os
import secrets
import threading
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import medoid
from medoid.api.importing import in_parts
from medoid.api.transfers import ImportFiles
from medoid.catalog.data import FINISHED_IMPORTS
from medoid.catalog.transfers import DRIVERS, TRANSFERS
from medoid.coordinator.transfers.importing import ImportRequest
from medoid.coordinator.transfers.service import Transfers
from medoid.readers import guessed_types
from medoid.rows.schema import from_matrix
from tests.data.helpers import coordinator
from tests.support.cluster import eventually
from tests.support.importing import by_either, column, left_unfinished
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated

X = np.random.default_rng(0).normal(size=(50, 8)).astype("f4")
LATER = {row: "new" if row == 7 else None for row in range(50) if row != 8}


def with_an_empty_column(folder):
    np.save(folder / "a.npy", X)
    (folder / "a.csv").write_text("id,url,v\n" + "".join(f"{row},{row}.jpg,\n" for row in range(50)))


def write_later(collection):
    collection.insert([7], X[:1], v=["new"])
    collection.delete([8])


def begun_with(**changes):
    """Each change is a function of the request."""
    begin = medoid.Collection.begin_import

    def changed(collection, request, *noted):
        return begin(
            collection, replace(request, **{key: how(request) for key, how in changes.items()}), *noted
        )

    return mock.patch.object(medoid.Collection, "begin_import", changed)


@by_either
def test_it_resumes_after_an_insert_has_filled_an_empty_column(client, name, shared, read_by):
    with_an_empty_column(shared)
    with left_unfinished():
        client.import_files(name, shared, read_by="client")
    write_later(collection := client.collection(name))
    assert client.import_files(name, shared, read_by=read_by).resumed == 50
    assert (column(collection), collection.imports()) == (LATER, [])


def test_so_does_that_of_an_annotation(client, name, tmp_path):
    with_an_empty_column(tmp_path)
    client.create_collection(name, 8)
    with left_unfinished():
        client.import_files(notes := name + ".notes", tmp_path / "a.csv", annotates=name)
    (tmp_path / "b.csv").write_text("id,v\n7,new\n")
    client.import_files(notes, tmp_path / "b.csv")
    client.collection(notes).delete([8])
    assert client.import_files(notes, tmp_path / "a.csv").resumed == 50
    assert column(client.collection(notes)) == LATER


@by_either
def test_it_keeps_the_size_of_parts_that_it_began_with(client, name, shared, read_by):
    """The nodes choose that by the least memory of any box."""
    for number in range(5):
        write_points(shared / f"{number}.parquet", range(10 * number, 10 * number + 10), seed=number)
    changes = {"fingerprint": lambda begin: in_parts(begin.fingerprint, 1000)}
    with begun_with(**changes), left_unfinished():
        client.import_files(name, shared, read_by="client")
    write_later(collection := client.collection(name))
    assert client.import_files(name, shared, read_by=read_by).resumed == 50
    assert column(collection) == LATER


@by_either
def test_it_resumes_after_another_import_has_made_one_of_its_files_known(client, name, shared, read_by):
    write_points(shared / "a.parquet", range(25))
    write_points(shared / "b.parquet", range(25, 50), seed=1)
    with left_unfinished():
        client.import_files(name, shared, skip_known=True, read_by="client")
    client.import_files(name, shared / "b.parquet")
    write_later(collection := client.collection(name))
    assert client.import_files(name, shared, skip_known=True, read_by=read_by).resumed == 50
    assert (column(collection), collection.imports()) == (LATER, [])


@by_either
@pytest.mark.parametrize("is_counted", [True, False])
def test_the_deletes_of_a_replacement_are_made_once(client, name, shared, read_by, is_counted):
    options = {"id_from_path": "p", "replace": True, "on_bad_row": "skip"}
    collection = client.create_collection(name, 8, id_type="string")
    np.save(shared / "a.npy", X)
    if is_counted:
        client.import_files(name, shared, **options)
    else:
        collection.insert([f"p/a/{row}" for row in range(50)], X)
    np.save(shared / "a.npy", -X[:3] * np.float32([[1], [0], [1]]))
    with left_unfinished():
        client.import_files(name, shared, read_by="client", **options)
    collection.insert(["p/a/1", "p/a/9"], X[:2], v=[1, 9])
    client.import_files(name, shared, read_by=read_by, **options)
    assert column(collection) == {"p/a/0": None, "p/a/1": 1, "p/a/2": None, "p/a/9": 9}


@by_either
def test_files_that_have_changed_unseen_are_not_taken_for_those_that_were_written(
    client, name, shared, read_by
):
    def save(last):
        vectors = np.random.default_rng(0).normal(size=(4000, 8)).astype("f4")
        vectors[-1] = last
        table = pa.table({"emb": from_matrix(vectors), "id": range(4000)})
        pq.write_table(table, shared / "a.parquet", compression=None, use_dictionary=False)
        os.utime(shared / "a.parquet", (1e9, 1e9))

    save(1)
    with left_unfinished():
        client.import_files(name, shared, read_by="client")
    save(2)
    with pytest.raises(medoid.Conflict, match="other rows"):
        client.import_files(name, shared, read_by=read_by)


async def test_an_import_and_its_transfer_end_in_one_commit(cluster, client, name, shared):
    write_points(shared / "a.parquet", range(9))
    done = client.submit_import(name, shared).wait()
    async with cluster.etcd() as store:
        finished = await FINISHED_IMPORTS.get(store, f"{client.collection(name).info.uid}/{done.import_id}")
        assert finished.revision == (await TRANSFERS.get(store, done.transfer)).revision


@pytest.fixture
def stalled(cluster, client, name, shared):
    """Submits transfers whose driver does nothing. Each comes with a function that lets another take over."""

    async def submit(transfer, options):
        async with coordinator(cluster) as data:
            await data.context.etcd.txn((), [DRIVERS.put(transfer, "stalled")])
            request = ImportRequest(ImportFiles(paths=[str(shared)], **options), None, True)
            await Transfers(data).submit_import(transfer, "admin", name, request)

    async def release(transfer):
        async with cluster.etcd() as store:
            await store.txn((), [DRIVERS.delete(transfer)])

    def stalled(**options):
        asyncio.run(submit(transfer := secrets.token_hex(8), options))
        return client.transfer(transfer), lambda: asyncio.run(release(transfer))

    return stalled


@pytest.mark.parametrize("then", ["writes", "another file", "a drop"])
def test_a_stalled_run_undoes_nothing_once_its_rerun_has_ended(client, name, shared, stalled, then):
    write_points(shared / "a.parquet", range(50))
    first, go_on = stalled()
    client.import_files(name, shared)
    if then == "a drop":
        client.drop_collection(name)
        client.create_collection(name, 8)
    elif then == "another file":
        write_points(shared / "b.parquet", range(50, 60), seed=1)
    write_later(collection := client.collection(name))
    go_on()
    eventually(lambda: first.poll(1).state != "running", 300)
    assert first.info.state == ("failed" if then == "a drop" else "done")
    due = {"writes": LATER, "another file": LATER | dict.fromkeys(range(50, 60)), "a drop": {7: "new"}}
    assert (column(collection), collection.imports()) == (due[then], [])


def test_nor_does_a_stalled_client(client, name, tmp_path, monkeypatch):
    write_points(file := tmp_path / "a.parquet", range(50))
    begin = medoid.Collection.begin_import

    def overtaken(collection, *request):
        monkeypatch.setattr(medoid.Collection, "begin_import", begin)
        client.import_files(name, file)
        write_later(collection)
        return begin(collection, *request)

    monkeypatch.setattr(medoid.Collection, "begin_import", overtaken)
    assert client.import_files(name, file).resumed == 50
    assert column(client.collection(name)) == LATER
    assert client.import_files(name, file).replaced == 49  # a later command is meant


def test_a_run_whose_import_another_has_finished_names_the_bad_rows(client, name, shared, stalled):
    write_points(shared / "a.parquet", [*range(9), None])
    late, go_on = stalled(on_bad_row="skip")
    client.import_files(name, shared, on_bad_row="skip")
    go_on()
    done = late.wait()
    assert (done.rows, done.bytes_written, [bad.row for bad in done.skipped]) == (9, 0, [9])


@pytest.mark.parametrize("which", [0, 1])
def test_cancelling_either_run_stops_the_import(shared, stalled, which):
    runs = [stalled(attributes=columns)[0] for columns in (["v"], ["v"], ["w"])]
    runs[which].cancel()
    assert [each.poll().state for each in runs] == ["cancelled", "cancelled", "running"]
    runs[2].cancel()


def test_a_client_goes_on_from_a_block_that_is_too_large_for_the_nodes(start_cluster, tmp_path):
    client = start_cluster(nodes=3, coordinators=1, memory="512M").client()
    client.allow_location(tmp_path, team="admin")
    vectors = np.random.default_rng(0).standard_normal((27_000, 1024), "f4")
    table = pa.table({"id": range(len(vectors)), "vector": from_matrix(vectors)})
    in_one_page = {"data_page_size": 1 << 30, "max_rows_per_page": 1 << 30, "use_dictionary": False}
    with pq.ParquetWriter(
        file := tmp_path / "a.parquet", table.schema, compression=None, **in_one_page
    ) as writer:
        writer.write_table(table[:10_000], 2000)
        writer.write_table(table[10_000:])
    done = client.import_files("rows", file)
    file.unlink()
    assert (done.rows, done.replaced, done.transfer, done.others_unfinished) == (len(vectors), 0, None, [])
    assert done.resumed
    assert client.collection("rows").snapshot().rows == len(vectors)


@pytest.mark.parametrize("annotates", [False, True])
@pytest.mark.parametrize("bad", ["no.,px,", ",7.5,"])
def test_a_bad_row_leaves_no_type_behind(client, name, shared, annotates, bad):
    def save(number, more=""):
        rows = "".join(f'{row},{row},"{X[row].tolist()}"\n' for row in range(9 * number, 9 * number + 9))
        (shared / f"{number}.csv").write_text(f"id,width,vector\n{rows}{more}")

    parent = client.create_collection(name + ".rows", 8).name if annotates else None
    save(0)
    save(1, bad)
    with pytest.raises(medoid.BadRequest, match="row 9"):
        client.import_files(name, shared, annotates=parent)
    save(1)
    client.import_files(name, shared, annotates=parent)
    schema = client.collection(name).schema
    assert (schema.id_type, schema.attributes["width"]) == ("int64", "int64")


@by_either
def test_nor_does_one_that_came_through_a_data_frame(client, name, shared, read_by):
    table = pa.table({"id": ["no.", "1", "2"], "emb": [None, *X[:2].tolist()]})
    pq.write_table(table, shared / "a.parquet")
    with pytest.raises(medoid.BadRequest, match="row 0"):
        client.import_files(name, shared, read_by=read_by)
    write_points(shared / "a.parquet", [1, 2])
    client.import_files(name, shared, read_by=read_by)
    assert column(client.collection(name)).keys() == {1, 2}


def test_nor_does_one_far_into_a_large_input(client, name, tmp_path, monkeypatch):
    monkeypatch.setattr(guessed_types, "_TYPED_ROWS_CHECKED", 1)
    monkeypatch.setattr(guessed_types, "_SHARDS_LOOKED_AT", 1)
    write_points(tmp_path / "0.parquet", ["1"])
    write_points(tmp_path / "1.parquet", ["2", None], seed=1)
    with pytest.raises(medoid.BadRequest, match="row 1"):
        client.import_files(name, tmp_path)
    for number in range(2):
        write_points(tmp_path / f"{number}.parquet", [number + 1], seed=number)
    client.import_files(name, tmp_path)
    assert column(client.collection(name)).keys() == {1, 2}


def test_an_import_ends_though_one_reading_of_a_file_never_does(client, name, web, tmp_path):
    for number in range(2):
        write_points(
            tmp_path / f"shared/{number}.parquet", range(2500 * number, 2500 * (number + 1)), 1024, number
        )
    collection = client.create_collection(name, 1024)
    is_held, go_on = threading.Lock(), threading.Event()

    def hold_one_request(request):
        if collection.imports() and is_held.acquire(blocking=False):
            request.wfile.write(b"HTTP/1.1 200 OK\r\nSlow: ")
            while not go_on.wait(1):  # so that the request never times out
                request.wfile.write(b".")

    web.intercept = hold_one_request
    try:
        assert client.import_files(name, f"{web.url}/shared/*.parquet").rows == 5000
    finally:
        go_on.set()
    assert is_held.locked()
    assert collection.snapshot().rows == 5000
