"""An export imports back to the same digest."""

import datetime
import gc
import signal
import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.exporting import parts
from medoid.rows.origins import labelled
from tests.client.helpers import PROGRAM, cli, cli_json, refusal

pytestmark = pytest.mark.simulated

ROWS = 300
X = np.random.default_rng(0).normal(size=(ROWS, 5))
IDS = {
    "int64": [-(2**63), 2**63 - 1, *range(ROWS - 2)],
    "string": ["007", " 図\n\0", "x" * 4096, *map(str, range(ROWS - 3))],
    "digits": list(map(str, range(ROWS))),
}
VALUES = {
    "bool": [True, False],
    "int64": [-(2**63), 2**63 - 1, 0],
    "float64": [0.0, -0.0, np.inf, 5e-324, 0.1],
    "string": ["", "NA", "[1, 2, 3]", "é\0"],
    "date": [datetime.date.min, datetime.date.max],
    "timestamp": [datetime.datetime.min, datetime.datetime.max],
}


def cycled(values, arrow_type=None):
    return pa.array([[*values, None][n % (len(values) + 1)] for n in range(ROWS)], arrow_type)


def filled(client, name, ids="int64", vector_type="float32", **attributes):
    """With 7 partitions and a placement key that no import would choose."""
    collection = client.create_collection(
        name,
        5,
        id_type="int64" if ids == "int64" else "string",
        vector_type=vector_type,
        attributes={f"no {kind}": kind for kind in VALUES},
        partitions=7,
        placement_key=12345,
    )
    columns = {kind: cycled(values) for kind, values in VALUES.items()}
    collection.insert(IDS[ids], X.astype(vector_type), **columns, **attributes)
    return collection


def imported(client, name, *paths):
    client.import_files(name, paths)
    return client.collection(name).snapshot()


@pytest.mark.parametrize("ids", IDS)
@pytest.mark.parametrize("vector_type", ["float16", "float32"])
def test_every_type_comes_back(client, name, tmp_path, ids, vector_type):
    collection = filled(client, name, ids, vector_type)
    collection.delete(IDS[ids][10:20])
    snapshot = collection.snapshot("v1")
    collection.delete(IDS[ids][20:30])
    folder = tmp_path / "day=1" / "out"
    done = cli_json("export", f"{name}@v1", folder)
    assert (done["rows"], done["files"], done["digest"]) == (ROWS - 10, 7, snapshot.digest)
    again = imported(client, f"{name}-2", folder)
    assert (again.digest, again.schema) == (snapshot.digest, snapshot.schema)
    by_others = pq.read_table(folder, partitioning=None)
    assert dict(zip(*by_others.select(["id", "vector"]).to_pydict().values(), strict=True)) == {
        one: X[n].astype(vector_type).tolist() for n, one in enumerate(IDS[ids]) if not 10 <= n < 20
    }


def test_attributes_may_be_named_like_anything(client, name, tmp_path):
    names = ["ID", "vector", "emb", "e0", "e1", "Unnamed: 0", "a", "a.b", "uid", "gain", "represents"]
    filled(client, name, **{name: np.arange(ROWS) / 3 for name in names})
    done = client.export(name, tmp_path)
    again = imported(client, f"{name}-2", tmp_path)
    assert again.digest == done.digest
    assert again.schema.attributes.keys() > set(names)


def test_subsets_and_filters_are_the_same_from_the_files(client, name, tmp_path):
    filled(client, name, score=np.array([0.1, 0.7] * (ROWS // 2), "f4"))
    client.export(name, tmp_path)
    imported(client, f"{name}-2", tmp_path)
    results = [
        cli_json("select", *target, "-k", 9, "--where", "score >= 0.7")
        for target in ([name], [f"{name}-2"], ["--from", tmp_path])
    ]
    assert len({(tuple(r["ids"]), r["value"], r["snapshot_digest"]) for r in results}) == 1
    assert results[0]["points"] == ROWS // 2


def test_float32_columns_outlast_a_tool_that_drops_metadata(client, name, tmp_path):
    collection = filled(client, name, score=np.array([0.1, 0.7] * (ROWS // 2), "f4"))
    client.export(name, tmp_path)
    assert client.export(name, tmp_path).resumed == ROWS
    for path in tmp_path.iterdir():
        table = pq.read_table(path)
        pq.write_table(pa.table(table.columns, table.column_names), path)
    client.import_files(f"{name}-2", tmp_path, partitions=7, placement_key=12345)
    first, second = (
        each.select(9, where="score >= 0.7") for each in (collection, client.collection(f"{name}-2"))
    )
    assert (first.snapshot_digest, first.ids) == (second.snapshot_digest, second.ids)


def test_a_result_says_how_its_filters_read_each_column():
    scores = np.array([0.1, 0.7] * (ROWS // 2), "f4")
    narrow, wide = (
        medoid.Points(X, attributes={"s": scores.astype(kind), "t": scores}).select(3, where="s < 0.7")
        for kind in ("f4", "f8")
    )
    assert narrow.snapshot_digest == wide.snapshot_digest and narrow.points != wide.points
    assert (narrow.origins, wide.origins) == ({"s": "float32"}, {"s": "float64"})


def test_a_column_that_is_wrongly_recorded_as_float32_loses_no_digit(client, name, tmp_path, monkeypatch):
    monkeypatch.setattr(parts, "_GROUP_ROWS", 8)
    scores = np.where(np.arange(ROWS) % 100, 0.5, 0.1)
    table = pa.table({"id": np.arange(ROWS), "emb": list(X.astype("f4")), "score": scores})
    pq.write_table(labelled(table, {"score": "float32"}), tmp_path / "edited.parquet")
    client.import_files(name, tmp_path / "edited.parquet", partitions=7)
    done = client.export(name, tmp_path / "out")
    again = imported(client, f"{name}-2", tmp_path / "out")
    assert (again.digest, again.schema.origins) == (done.digest, {"score": "float32"})


@pytest.mark.parametrize("rows", [0, 2])
def test_empty_partitions_and_an_empty_snapshot(client, name, tmp_path, rows):
    collection = filled(client, name, "string", "float16")
    collection.delete(IDS["string"][rows:])
    assert client.export(name, tmp_path).digest == imported(client, f"{name}-2", tmp_path).digest


def test_over_http_whole_or_by_partition(client, name, tmp_path):
    digest = filled(client, name).snapshot("v1").digest
    route = "/v1/collections/{collection}/snapshots/{snapshot}/export"
    assert route in client._transport.call("GET", "/openapi.json")["paths"]
    for partition in (None, *range(7)):
        path = route.format(collection=name, snapshot="v1")
        reply = client._transport.request("GET", path, query={"partition": partition})
        (tmp_path / f"{partition}.parquet").write_bytes(reply.data)
    assert imported(client, f"{name}-2", tmp_path / "None.parquet").digest == digest
    for partition in range(7):  # as from seven machines
        assert (
            "of an export that had 300" in cli("import", f"{name}-3", tmp_path / f"{partition}.parquet").err
        )
    assert client.collection(f"{name}-3").snapshot().digest == digest


KILLED = """
import os, signal, sys, medoid.client.exporter as exporter, medoid
exporter._WRITERS = 1
def die(state):
    if state.rows > 150:
        os.kill(os.getpid(), signal.SIGKILL)
medoid.Client().export(sys.argv[1], sys.argv[2], progress=die)
"""


@pytest.mark.parametrize("changed", [False, True])
@pytest.mark.real
def test_a_killed_export_is_never_read_and_resumes(client, name, tmp_path, changed):
    collection = filled(client, name)
    assert subprocess.run([sys.executable, "-c", KILLED, name, tmp_path]).returncode == -signal.SIGKILL
    assert "holds no file" in refusal("import", f"{name}-2", tmp_path)
    collection.delete(range(50 * changed))
    done = client.export(name, tmp_path)
    assert done.resumed == 0 if changed else 0 < done.resumed <= 150
    assert len(list(tmp_path.iterdir())) == 7
    assert imported(client, f"{name}-2", tmp_path).digest == collection.snapshot().digest


@pytest.mark.filterwarnings("error::pytest.PytestUnraisableExceptionWarning")
def test_a_failed_export_prints_no_traceback_and_can_run_again_at_once(client, name, tmp_path):
    digest = filled(client, name).snapshot("v1").digest
    with pytest.raises(ZeroDivisionError):
        client.export(name, tmp_path, snapshot="v1", progress=lambda _: 1 / 0)
    client.export(name, tmp_path, snapshot="v1")
    gc.collect()
    assert imported(client, f"{name}-2", tmp_path).digest == digest


def test_nothing_is_overwritten_and_damage_is_found(client, name, tmp_path):
    collection = filled(client, name)
    collection.snapshot("v1")
    client.export(name, tmp_path, snapshot="v1")
    before = {path: path.read_bytes() for path in tmp_path.iterdir()}
    collection.delete([0])
    assert "no part of this export" in refusal("export", name, tmp_path)
    assert client.export(name, tmp_path, snapshot="v1").resumed == ROWS
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == before
    pq.write_table(pq.read_table(min(before))[1:], min(before))
    with pytest.raises(medoid.Conflict, match="digest"):
        client.export(name, tmp_path, snapshot="v1")


def test_refusals(client, name, tmp_path):
    filled(client, name).snapshot("v1")
    (tmp_path / "file").touch()
    assert "cannot write" in refusal("export", name, tmp_path / "file")
    assert "on this machine" in refusal("export", name, "memory://bucket/out")
    assert "no snapshot 'v2'" in refusal("export", f"{name}@v2", tmp_path / "out")
    assert "partial" in refusal("export", f"{name}@v1", tmp_path / "out", "--partial")
    assert not (tmp_path / "out").exists()


def test_a_machine_may_die_meanwhile(client, name, tmp_path, cluster):
    collection = client.create_collection(name, 5, partitions=40)
    collection.insert(IDS["int64"], X)
    digest, doomed = collection.snapshot("v1").digest, [cluster.slots("coordinator")[0].machine]
    try:
        client.export(name, tmp_path, snapshot="v1", progress=lambda _: doomed and cluster.kill(doomed.pop()))
    finally:
        cluster.up()
    assert not doomed
    assert imported(client, f"{name}-2", tmp_path).digest == digest


@pytest.mark.real
def test_a_full_disk_gives_one_message(client, name, tmp_path):
    filled(client, name)
    command = ["sh", "-c", 'ulimit -f 2; exec "$@"', "sh", PROGRAM, "export", name, tmp_path]
    ran = subprocess.run(command, capture_output=True, text=True)
    assert (ran.returncode, len(ran.stderr.splitlines())) == (2, 1), ran.stderr
    assert "cannot write" in ran.stderr
    assert client.export(name, tmp_path).rows == ROWS
