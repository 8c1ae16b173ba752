"""A call that is refused has written nothing, two runs share no target, and one that is stopped can go on."""

import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.client import streams
from medoid.client.transport import Transport
from medoid.errors import Conflict
from medoid.readers import source
from tests.client.helpers import cli, refusal

pytestmark = pytest.mark.simulated

X = np.random.default_rng(0).normal(size=(2000, 8)).astype("f4")
IDS = np.arange(2000)


@pytest.fixture(autouse=True)
def small_pieces(monkeypatch, tmp_path):
    monkeypatch.setattr(streams, "PIECE_BYTES", 1 << 14)
    monkeypatch.setattr(source, "BATCH_BYTES", 1 << 15)
    monkeypatch.chdir(tmp_path)


def filled(client, name, **attributes):
    collection = client.create_collection(name, 8, partitions=2)
    collection.insert(IDS, X, **attributes)
    return collection


def digest(client, name):
    return client.collection(name).snapshot().digest


def stop(*_):
    raise ConnectionError


def test_an_insert_in_pieces_is_checked_by_the_types_of_now(client, name):
    collection = client.create_collection(name, 8)
    client.collection(name).insert(IDS[:9], -X[:9], weight=1)
    before = digest(client, name)
    with pytest.raises(Conflict, match="'weight' is int64"):
        collection.insert(IDS, X, weight=[1.0] * 1999 + [0.5])
    assert digest(client, name) == before


def test_an_iterator_of_wide_ids_is_deleted(client, name):
    collection = client.create_collection(name, 8, id_type="string")
    collection.insert([7, 2**63, 9], X[:3])
    assert collection.delete(iter([7, 2**63])).rows == 2
    assert collection.snapshot().rows == 1


def test_a_resumed_import_does_not_take_back_ids_that_another_file_has_taken(client, name):
    for folder, vectors in ("raw", np.r_[X[:-1], np.zeros((1, 8))]), ("fixed", -X):
        os.mkdir(folder)
        np.save(f"{folder}/a.npy", vectors)
    raw, ids = ("import", name, "raw/a.npy", "--id-from-path", "p"), [f"p/a/{n}" for n in IDS]
    assert "is unfinished" in refusal(*raw)
    cli("import", name, "fixed/a.npy", "--id-from-path", "p", "--replace")
    assert "add --replace" in refusal(*raw, "--on-bad-row", "skip")
    assert digest(client, name) == medoid.select(-X, 1, ids=ids).snapshot_digest
    cli(*raw, "--on-bad-row", "skip", "--replace")
    assert digest(client, name) == medoid.select(X[:-1], 1, ids=ids[:-1]).snapshot_digest
    client.collection(name).snapshot("v1")


def test_a_second_export_to_a_folder_is_refused_while_the_first_runs(client, name):
    filled(client, name).snapshot("v1")
    said = []

    def again(state):
        if not said:
            said.append(refusal("export", f"{name}@v1", "out"))

    client.export(name, "out", snapshot="v1", progress=again)
    assert "another export" in said[0]
    assert pq.read_table("out").num_rows == len(X)


def test_an_export_that_was_split_by_a_column_keeps_it(client, name, caplog):
    filled(client, name, lang=["en", "de"] * 1000)
    exported = client.export(name, "day=3")
    pq.write_to_dataset(pq.read_table("day=3", partitioning=None), "day=4", partition_cols=["lang"])
    for folder in "day=3", "day=4":
        assert medoid.Points.read(folder).select(1).snapshot_digest == exported.digest
    assert "takes no 'day' from its folders" in caplog.text


def test_an_export_has_its_digest_file_by_file(client, name, monkeypatch):
    monkeypatch.setattr("medoid.api.importing.SPLIT_AT", 100)
    filled(client, name)
    exported = client.export(name, "out")
    for file in sorted(os.listdir("out")):
        client.import_files(f"{name}.2", f"out/{file}")
    assert client.collection(f"{name}.2").info.split_at * 2 >= len(X)
    assert digest(client, f"{name}.2") == exported.digest


def test_an_infinity_is_not_null_in_json(client, name):
    collection = client.create_collection(name, 8)
    collection.insert([2, 3, 4, 5], X[:4], x=[np.inf, -np.inf, None, 0.5])
    result, expected = collection.score([2, 3, 4, 5], columns=["x"]), ["inf", "-inf", None, 0.5]
    result.write("a.jsonl")
    assert [json.loads(line)["x"] for line in Path("a.jsonl").read_text().splitlines()] == expected
    assert json.loads(result.to_json())["columns"]["x"] == expected
    assert client._transport.call("GET", f"/v1/jobs/{result.job}/result")["columns"]["x"] == expected


def test_a_name_with_a_nul_is_exported(client, name):
    filled(client, name, **{"label\0": 1})
    exported = client.export(name, "out")
    assert medoid.Points.read("out").select(1).snapshot_digest == exported.digest


def test_a_copy_does_not_go_into_a_collection_that_was_made_meanwhile(client, name, monkeypatch):
    filled(client, name)
    other = client.create_collection(f"{name}.2", 8)
    monkeypatch.setattr(client, "_find", lambda name: None)
    with pytest.raises(Conflict, match="exists already"):
        client.copy_collection(name, other.name)
    assert other.snapshot().rows == 0


def test_a_copy_of_long_texts_goes_in_small_parts_and_on_with_its_snapshot(client, name, monkeypatch):
    original = filled(client, name, text=["x" * 100] * len(X))
    before, sizes, send = digest(client, name), [], medoid.Collection.send_rows
    with pytest.raises(ConnectionError):
        client.copy_collection(name, f"{name}.2", partitions=2, progress=stop)
    original.insert([-1], X[:1])
    monkeypatch.setattr(
        medoid.Collection,
        "send_rows",
        lambda to, rows, *more: sizes.append(rows.nbytes) or send(to, rows, *more),
    )
    assert client.copy_collection(name, f"{name}.2").resumed
    assert digest(client, f"{name}.2") == before
    assert max(sizes) < 1.1 * streams.PIECE_BYTES


def test_the_parts_of_a_copy_do_not_depend_on_how_its_rows_came():
    rows = pa.table({"id": IDS, "text": pa.array(["x" * (n % 97) for n in IDS], pa.large_string())})
    cuts = [
        [len(part) for part in streams.in_even_pieces(rows[at : at + step] for at in range(0, 2000, step))]
        for step in (1, 333, 2000)
    ]
    assert cuts[0] == cuts[1] == cuts[2]
    assert sum(cuts[0]) == 2000 > 4 * max(cuts[0])


def test_ctrl_c_before_the_reply_cancels_the_job(client, name, monkeypatch):
    filled(client, name)
    call, seen = Transport.call, []

    def interrupted(self, method, path, *arguments, **options):
        answer = call(self, method, path, *arguments, **options)
        if path.startswith("/v1/jobs"):
            seen.append((method, answer.job))
            if len(seen) == 1:
                raise KeyboardInterrupt
        return answer

    monkeypatch.setattr(Transport, "call", interrupted)
    said = refusal("select", name, "-k", 1000, code=130)
    assert seen[-1] == ("DELETE", seen[0][1])
    assert f"job {seen[0][1]} is " in said


UNJOINED = """
import sys, threading, numpy, medoid, medoid.client.streams
medoid.client.streams.PIECE_BYTES = 1 << 14
client, name = medoid.Client(), sys.argv[1]
def load():
    threading.main_thread().join()
    client.create_collection(name, 8).insert(numpy.arange(2000), numpy.ones((2000, 8)))
    client.export(name, "out")
    print(client.import_files(name, "out").rows, medoid.Points.read("out", threads=2).select(1).points)
threading.Thread(target=load).start()
"""


@pytest.mark.real
def test_calls_work_in_a_thread_that_outlives_the_main_one(client, name):
    done = subprocess.run([sys.executable, "-c", UNJOINED, name], capture_output=True, text=True)
    assert done.stdout == "2000 2000\n", done.stderr


@pytest.mark.parametrize("values", [["01", "1", "", None], [1.0, 2.0], np.float32([0.7, 0.1])])
def test_an_export_that_was_split_keeps_the_type_of_that_column(client, name, values):
    filled(client, name, key=np.resize(np.array(values), len(IDS)))
    exported = client.export(name, "whole")
    pq.write_to_dataset(pq.read_table("whole"), "split", partition_cols=["key"])
    assert medoid.Points.read("split").select(1).snapshot_digest == exported.digest


def import_by(client, name, column):
    """And leave out the column `id`, whose values are other rows' IDs."""
    rows = pa.table({column: IDS[:12], "id": IDS[:12][::-1], "emb": X[:12].tolist()})
    pq.write_table(rows, "rows.parquet")
    pq.write_table(rows.select([column, "id"])[:2], "cut.parquet")
    pq.write_table(pa.table({"id": [0, 1], "votes": [3, 4]}), "list.parquet")
    client.import_files(name, "rows.parquet", id_column=column, attributes=[])


@pytest.mark.parametrize("column", ["sample", "größe, 2", "__index_level_0__"])
def test_a_list_is_not_read_by_a_column_that_the_import_left_out(client, name, column):
    opened_before = client.create_collection(name, 8)
    import_by(client, name, column)
    client.import_files(name, "rows.parquet", id_column="id", attributes=[])
    client.copy_collection(name, f"{name}.2")
    for collection in opened_before, client.collection(f"{name}.2"):
        with pytest.raises(medoid.BadRequest, match=f"could be in 'id', '{column}'"):
            collection.delete("cut.parquet")
        with pytest.raises(medoid.BadRequest, match="could be in"):
            collection.select(12, exclude="cut.parquet")
        assert sorted(collection.select(12, exclude="list.parquet").ids) == list(range(2, 12))


def test_any_column_may_hold_the_ids_of_an_import_that_did_not_name_its_own(client, name, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("medoid.client.collection.ID_COLUMNS", "Unheeded")  # as by release 0.3.0
        import_by(client, name, "sample")
    client.import_files(name, "rows.parquet", id_column="id", attributes=[])
    client.export(name, "export")
    client.import_files(f"{name}.2", "export")
    pq.write_table(pa.table({"id": [0, 1], "why": ["blurred", "dark"]}), "list.parquet")
    for collection in map(client.collection, [name, f"{name}.2"]):
        with pytest.raises(medoid.BadRequest, match="could be in 'id', 'sample'"):
            collection.delete("cut.parquet")
        assert collection.delete("list.parquet").rows == 2
