"""An import by the nodes gives what a client's gives."""

import logging
import os

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.api.collections import BeginImport, ImportPlan
from medoid.readers import headers
from medoid.readers.options import one_off_name
from medoid.readers.reader import Reader
from medoid.rows.schema import Schema
from tests.support.bare_http import plain
from tests.support.importing import by_either
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated

RNG = np.random.default_rng


def tables(folder):
    """Later files replace rows, within a part and across parts. One has several parts."""
    write_points(folder / "lang=de/part-0.parquet", range(300), 1024, score=np.ones(300, np.float32))
    write_points(folder / "lang=de/part-1.parquet", range(290, 600), 1024, 1, text=["a"] * 310)
    write_points(folder / "lang=en/part-2.parquet", [*range(590, 9000), 600], 1024, 2, parts=[[1]] * 8411)
    write_points(folder / "lang=en/part-3.parquet", [], 1024)
    write_points(folder / "lang=en/part-10.parquet", range(8990, 9100), 1024, 3)
    (folder / "config.json").write_text('{"model": "x"}')
    return {}


def arrays(folder):
    for number in range(3):
        np.save(folder / f"emb_{number}.npy", RNG(number).normal(size=(50, 8)).astype("f2"))
        columns = {"key": [f"k{number}-{row}" for row in range(50)], "size": [None if number else 1.5] * 50}
        pq.write_table(pa.table(columns), folder / f"meta_{number}.parquet")
    return {"id_column": "key", "partitions": 3}


def lists(folder):
    for number in range(2):
        np.save(folder / f"emb_{number}.npy", RNG(number).normal(size=(50, 8)))
        np.save(folder / f"ids_{number}.npy", np.arange(50) + 50 * number)
    return {}


def bad_rows(folder):
    for number in range(2):
        vectors = RNG(number).normal(size=(50, 8))
        vectors[7 + number] = 0
        pyarrow.feather.write_feather(pa.table({"emb": list(vectors)}), folder / f"{number}.arrow")
    return {"id_from_path": "p", "on_bad_row": "skip"}


@pytest.mark.parametrize("save", [tables, arrays, lists, bad_rows])
def test_the_nodes_import_what_a_client_does(client, name, shared, save, caplog):
    options, outcomes = save(shared), []
    caplog.set_level(logging.INFO, "medoid")
    for read_by in "client", None:
        caplog.clear()
        done = client.import_files(f"{name}{read_by}", shared, read_by=read_by, **options)
        assert bool(done.transfer) == (not read_by) != bool(done.bytes_sent)
        snapshot, info = (collection := client.collection(done.collection)).snapshot(), collection.info
        counts = vars(done) | dict.fromkeys(["collection", "bytes_sent", "transfer"])
        outcomes.append((counts, snapshot.digest, snapshot.schema, info.id_columns, caplog.messages))
    assert outcomes[0] == outcomes[1]
    assert done.rows and caplog.messages


def spoil(folder, how):
    write_points(folder / "part-0.parquet", range(100))
    other = folder / "part-1.parquet"
    write_points(
        other, range(100) if how == "would lose" else [*range(100, 199), None], 9 if how == "has 8" else 8, 1
    )
    if how == "cannot be read":
        os.truncate(other, 500)


@pytest.mark.parametrize("how", ["would lose", "has 8", "cannot be read", "row 99"])
def test_the_nodes_refuse_what_a_client_does(client, name, shared, how):
    spoil(shared, how)
    said = []
    for read_by in "client", "nodes":
        with pytest.raises(medoid.BadRequest, match=how) as refusal:
            client.import_files(name + read_by, shared, read_by=read_by)
        said.append(str(refusal.value).splitlines()[0])
    assert said[0] == said[1]
    if how == "row 99":
        assert "nothing was written" in str(refusal.value)
        assert client.collection(name + "nodes").snapshot().rows == 0


def test_a_replaced_file_leaves_none_of_its_rows(client, name, shared, tmp_path):
    np.save(shared / "a.npy", vectors := RNG(0).normal(size=(50, 8)))
    client.import_files(name, shared, id_from_path="p")
    client.export(name, tmp_path / "export")
    client.import_files(uncounted := name + "2", tmp_path / "export")
    vectors[3] = 0
    np.save(shared / "a.npy", vectors[:20])
    for each in name, uncounted:
        with pytest.raises(medoid.Conflict, match="--replace"):
            client.import_files(each, shared, id_from_path="p", on_bad_row="skip")
        assert client.import_files(each, shared, id_from_path="p", on_bad_row="skip", replace=True).transfer
        assert client.collection(each).snapshot().rows == 19


@pytest.mark.parametrize("readers", [("nodes", "client"), ("client", "nodes")], ids=lambda each: each[0])
def test_known_files_are_passed_over_until_they_change(client, name, shared, readers):
    def again(read_by=readers[1], **options):
        done = client.import_files(name, shared, skip_known=True, read_by=read_by, **options)
        return done.rows, done.known_files

    for number in range(3):
        write_points(shared / f"{number}.parquet", range(10 * number, 10 * number + 10), seed=number)
    np.save(shared / "mean.npy", np.ones(8))
    assert again(readers[0]) == (30, 0)
    client.collection(name).delete([0])
    assert again() == (0, 3)
    write_points(shared / "3.parquet", range(30, 35), seed=3)
    write_points(shared / "1.parquet", range(10, 20), seed=4)
    assert [again(), again(readers[0])] == [(15, 2), (0, 4)]
    assert client.collection(name).snapshot().rows == 34
    assert again(attributes=[]) == (35, 0)


def test_an_array_is_not_known_once_its_metadata_has_changed(client, name, shared):
    options = arrays(shared) | {"skip_known": True}
    client.import_files(name, shared, **options)
    pq.write_table(pa.table({"key": [f"new-{row}" for row in range(50)]}), shared / "meta_1.parquet")
    done = client.import_files(name, shared, **options)
    assert (done.rows, done.known_files) == (50, 2)


def test_only_finished_imports_make_files_known(client, name):
    collection, marks = client.create_collection(name, 2), {"0" * 16: "1" * 16}
    for end, known in (collection.abandon_import, {}), (collection.finish_import, marks):
        begun = collection.begin_import(BeginImport(fingerprint="f"))
        collection.note_files(begun.import_id, marks)
        assert collection.known_files() == {}
        end(begun.import_id)
        assert collection.known_files() == known


def test_through_the_command_line_and_http(cluster, client, name, tmp_path):
    write_points(tmp_path / "a.parquet", range(10))
    assert "no location" in cluster.run("import", name, tmp_path, "--detach", code=2).stderr
    cluster.run("locations", "allow", f"file://{tmp_path}", "--team", "admin")
    assert {"url": f"file://{tmp_path}/", "team": "admin", "write": False} in cluster.json(
        "locations", "list"
    )
    transfer = cluster.run("import", name, tmp_path, "--detach").stdout.strip()
    assert "done, after 10 rows" in cluster.run("transfers", "wait", transfer).stdout
    assert transfer in cluster.run("transfers", "list").stdout

    write_points(tmp_path / "b.parquet", range(10, 15), seed=1)
    said = cluster.run("import", name, tmp_path, "--skip-known").stdout
    assert "imported 5 rows" in said and "1 known file, read by the nodes" in said

    write_points(tmp_path / "c.parquet", range(15, 17), seed=2)
    asked = (
        "POST",
        f"collections/{name}/transfers/import",
        {"paths": [f"file://{tmp_path}"], "skip_known": True},
    )
    ended = plain(cluster, "GET", f"transfers/{plain(cluster, *asked).json()['transfer']}?wait=60").json()
    assert (ended["state"], ended["rows"], ended["known_files"]) == ("done", 2, 2)
    cluster.run("locations", "revoke", tmp_path, "--team", "admin")
    assert plain(cluster, *asked).status == 403
    assert client.collection(name).snapshot().rows == 17


def test_a_purge_takes_the_ids_out_of_a_transfers_report(client, name, shared):
    done = client.import_files(name, shared, **bad_rows(shared))
    assert [row.id for row in client.transfer(done.transfer).info.skipped] == ["p/0/7", "p/1/8"]
    asked = {"ids": ["p/0/7", "p/0/0"], "purge": True}
    client._transport.call("POST", f"/v1/collections/{name}/deletes", message=asked)
    assert not client.transfer(done.transfer).info.skipped


@by_either
def test_an_import_stops_at_its_teams_quota(start_cluster, tmp_path, read_by):
    client = start_cluster(nodes=3, coordinators=1, disk_room="20M").client()
    client.allow_location(tmp_path, team="admin")
    write_points(tmp_path / "a.parquet", range(2000), 1024)
    with pytest.raises(medoid.TooLarge, match=r"(?s)quota.*nothing was written"):
        client.import_files("rows", tmp_path, read_by=read_by)
    assert (client.collection("rows").snapshot().rows, client.collection("rows").imports()) == (0, [])


def test_a_header_has_every_attribute_of_a_reader():
    class Empty(Reader):
        tables = None

    declared = {name for name, value in vars(Reader).items() if name[0] != "_" and not callable(value)}
    assert declared | vars(Empty(None)).keys() == {"file", *headers._Facts.__struct_fields__}


@pytest.mark.parametrize("by", ["nodes", "client"])
def test_only_a_one_off_collection_numbers_rows(client, name, shared, by):
    np.save(path := shared / "a.npy", np.eye(3, dtype="f"))
    with pytest.raises(medoid.BadRequest, match="no ID column"):
        client.import_files(name, path, read_by=by)
    with pytest.raises(medoid.BadRequest, match="row_numbers"):
        client.import_files(name, path, read_by=by, row_numbers=True)
    client.import_files(once := one_off_name(), path, read_by=by)
    assert sorted(client.collection(once).select(k=3).ids) == [0, 1, 2]
    client.drop_collection(once)


def test_a_plan_for_files_has_no_field_that_release_6_refuses():
    plan = ImportPlan("input", Schema(dim=2), b"\1")
    assert msgspec.to_builtins(plan).keys() == {"input", "schema", "passed"}
