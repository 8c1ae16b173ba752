"""The Python client and the commands, on a real cluster."""

import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import polars as pl
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from bench.corpus import Corpus
from medoid.client import streams
from tests.client.helpers import cli, cli_json, refusal, table_of, write_ids, write_parquet

DATA = Corpus(3000, dim=16)
IDS = np.arange(len(DATA))
VECTORS, ATTRIBUTES = DATA[:], DATA.attributes(IDS)


@pytest.fixture
def images(client, name):
    collection = client.create_collection(name, dim=16, partitions=3)
    assert collection.insert(IDS, VECTORS, **ATTRIBUTES) == 3000
    collection.snapshot("v1")
    return collection


@pytest.mark.parametrize(
    "options",
    [
        {"seed": 7, "where": "source = 's00'", "columns": ["day"]},
        {"objective": "rbf", "gamma": 0.5, "given": [1, 2], "exclude": range(100, 900)},
        {"objective": "coverage", "threshold": 0.7, "weight": "day", "routing": "hash"},
    ],
    ids=["filter", "lists", "weights"],
)
def test_a_cluster_and_this_process_agree(images, options):
    points = medoid.Points(VECTORS, attributes=ATTRIBUTES, partitions=3)
    job, here = images.submit(40, snapshot="v1", **options), points.select(40, **options)
    there = job.wait()
    assert there.to_arrow() == here.to_arrow()
    assert (there.value, there.request, there.lists) == (here.value, here.request, here.lists)
    assert pa.concat_tables(job.assignments()) == points.assignments(here, **options)
    assert images.score(there, snapshot="v1", **options).gains == there.gains


def test_tables_frames_and_threads_write_the_same_rows(client, images, name):
    other = client.create_collection(f"{name}-2", dim=16, partitions=3)
    table = table_of(VECTORS, **ATTRIBUTES)
    kinds = [
        lambda rows: rows,
        pa.Table.to_pandas,
        pl.from_arrow,
        lambda rows: rows.combine_chunks().to_batches()[0],
    ]
    parts = [kinds[number % 4](table.slice(number * 100, 100)) for number in range(30)]
    assert isinstance(parts[1], pd.DataFrame)
    with ThreadPoolExecutor(8) as pool:
        assert sum(pool.map(other.insert, parts)) == 3000
    assert other.select(20, columns=["day"]).to_arrow() == images.select(20, columns=["day"]).to_arrow()


def test_a_large_insert_is_split_checked_whole_and_keeps_the_last_write(client, name, monkeypatch):
    monkeypatch.setattr(streams, "PIECE_BYTES", 10_000)
    collection = client.create_collection(name, dim=16)
    spoiled = VECTORS.copy()
    spoiled[-1] = 0
    with pytest.raises(medoid.BadRequest, match="row 2999"):
        collection.insert(IDS, spoiled)
    assert collection.snapshot().rows == 0
    collection.insert(ids=IDS % 1000, vectors=VECTORS, row=IDS)
    result = collection.select(2000, columns=["row"])
    assert sorted(result.columns["row"]) == list(range(2000, 3000))


def test_a_detached_job_is_listed_shown_fetched_and_reported(images, name, tmp_path, monkeypatch):
    job = cli("select", f"{name}@v1", "-k", 12, "--seed", 5, "--detach").out.strip()
    result = cli_json("jobs", "result", job, "--out", tmp_path / "picks.parquet")
    assert result["ids"] == images.select(12, snapshot="v1", seed=5).ids
    assert pq.read_table(tmp_path / "picks.parquet")["id"].to_pylist() == result["ids"]
    assert any(line.split()[:2] == [job, "done"] for line in cli("jobs", "list").out.splitlines())
    assert f"{name}@v1" in cli("jobs", "show", job).out
    shown = cli_json("jobs", "show", job)
    assert (shown["request"]["seed"], shown["trace"]) == (5, result["trace"])
    assert "done" in cli("jobs", "cancel", job).out
    monkeypatch.chdir(tmp_path)
    page = (tmp_path / cli("report", job).out.strip()).read_text()
    assert f"{result['value']:,.2f}" in page
    assert "no-such-job" in refusal("jobs", "show", "no-such-job")


def test_a_job_can_be_polled_and_cancelled(cluster, images, name):
    cluster.pause("node")
    try:
        job = images.submit(10, snapshot="v1")
        assert not job.done()
        with pytest.raises(medoid.Unavailable, match="still running"):
            job.wait(timeout=0.1)
        assert job.cancel().state == "cancelled"
        with pytest.raises(medoid.Cancelled):
            job.wait()
        assert "cancelled" in refusal("jobs", "result", job.id, code=3)
        refusal("select", f"{name}@v1", "-k", 3, "--timeout", 1, code=3)
    finally:
        cluster.resume("node")
        cluster.wait_healthy()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_the_client_outlives_a_coordinator(cluster, images, fault):
    expected = images.select(10, snapshot="v1").ids
    getattr(cluster, fault)("coordinator-1")
    try:
        for number in range(4):
            images.insert([5000 + number], VECTORS[:1])
        assert images.select(10, snapshot="v1", recompute=True).ids == expected
        assert images.snapshot("v2").rows == 3004
    finally:
        cluster.resume("coordinator-1")
        cluster.up()


def test_delete_names_the_snapshots_that_still_hold_the_ids(images, name, tmp_path):
    picks = tmp_path / "picks.csv"
    picked = cli_json("select", f"{name}@v1", "-k", 5, "--out", picks)["ids"]
    assert "snapshot v1 still holds 5" in cli("delete", name, "--ids", picks).out
    assert "2,995 rows" in cli("snapshot", "create", name, "v2").out
    assert not set(cli_json("select", f"{name}@v2", "-k", 5)["ids"]) & set(picked)
    assert str(picked[0]) in refusal(
        "score", f"{name}@v2", "--ids", write_ids(tmp_path / "one.txt", picked[:1])
    )
    cli("snapshot", "delete", name, "v1")
    assert [line.split()[0] for line in cli("snapshot", "list", name).out.splitlines()[1:]] == ["v2"]
    assert "v1" in refusal("select", f"{name}@v1", "-k", 1)


def test_describe_shows_types_nulls_and_common_values(images, name):
    images.insert([-1], VECTORS[:1], source="\x1b[2Jnew")
    found = cli_json("describe", name)
    assert (found["rows"], found["attributes"]["day"]["type"], found["attributes"]["day"]["nulls"]) == (
        3001,
        "int64",
        1,
    )
    text = cli("describe", name).out
    assert f"s00 ({np.sum(ATTRIBUTES['source'] == 's00')})" in text
    assert "\x1b" not in text
    assert cli_json("describe", f"{name}@v1")["rows"] == 3000


@pytest.mark.parametrize(
    ("where", "cause"), [("colour = 1", "colour"), ("source > 3", "source"), ("day > 999", "matches no row")]
)
def test_a_useless_filter_is_an_error(images, name, where, cause):
    assert cause in refusal("select", f"{name}@v1", "-k", 1, "--where", where)


@pytest.mark.parametrize(
    "options", ["--objective rbf --gamma inf", "--objective coverage --threshold nan", "--timeout nan"]
)
def test_a_number_that_json_cannot_carry_does_not_become_the_default(images, name, options):
    assert "finite" in refusal("select", name, "-k", 1, *options.split())


def test_progress_shows_every_round_of_even_a_quick_job(images, name):
    ran = cli("select", f"{name}@v1", "-k", 2, "--json")
    rounds = {line.split()[1] for line in ran.err.splitlines() if line.startswith("round")}
    assert len(rounds) == json.loads(ran.out)["rounds"]


def test_no_process_of_the_cluster_loads_pandas(cluster, images):
    images.select(5, where="day > 3")
    for slot in cluster.slots("node", "coordinator"):
        assert not any("pandas" in part.path for part in psutil.Process(cluster.pid(slot.name)).memory_maps())


def test_a_bad_name_is_explained(images, name):
    assert "letters, digits" in refusal("snapshot", "create", name, "my snapshot")
    assert "letters, digits" in refusal("select", "folder/of/files", "-k", 1)


def test_a_copy_has_the_same_rows_in_other_partitions(client, images, name):
    assert "3,000 rows" in cli("collection", "copy", f"{name}@v1", f"{name}-2", "--partitions", 7).out
    expected = medoid.select(VECTORS, 30, attributes=ATTRIBUTES, partitions=7, columns=["source"])
    assert client.collection(f"{name}-2").select(30, columns=["source"]).to_arrow() == expected.to_arrow()
    assert "exists" in refusal("collection", "copy", name, f"{name}-2")
    assert f"{name}-2" in cli("collection", "list").out
    cli("collection", "drop", f"{name}-2")
    assert f"{name}-2" not in cli("collection", "list").out
    assert f"{name}-2" in refusal("select", f"{name}-2", "-k", 1)


def test_an_import_must_fit_its_collection(images, name, tmp_path):
    assert "partitions" in refusal(
        "import", name, write_parquet(tmp_path / "a.parquet", VECTORS), "--partitions", 9
    )
    assert "16" in refusal("import", name, write_parquet(tmp_path / "b.parquet", VECTORS[:, :8]))
    np.save(tmp_path / "c.npy", VECTORS)
    assert "--id-from-path" in refusal("import", name, tmp_path / "c.npy")
    assert images.snapshot("v2").digest == images.snapshot_info("v1").digest


def test_a_refused_import_is_completed_by_mending_it_or_abandoned(name, tmp_path, monkeypatch):
    monkeypatch.setattr("medoid.readers.source.BATCH_BYTES", 1 << 16)
    spoiled, path = VECTORS.copy(), tmp_path / "rows.parquet"
    spoiled[-1] = np.nan
    assert "unfinished" in refusal("import", name, write_parquet(path, spoiled))
    cli("import", name, write_parquet(path, VECTORS))
    assert cli_json("snapshot", "create", name, "mended")["rows"] == 3000

    refusal("import", name, write_parquet(path, spoiled, IDS + 3000))
    _, unfinished = cli_json("imports", "list", name)
    assert unfinished["rows"] and unfinished["import_id"] in cli("imports", "list").out
    cli("imports", "abandon", name, unfinished["import_id"])
    assert cli_json("snapshot", "create", name, "abandoned")["rows"] == 3000


def test_a_bad_file_that_is_removed_leaves_none_of_its_rows(name, tmp_path, monkeypatch):
    monkeypatch.setattr("medoid.readers.source.BATCH_BYTES", 1 << 16)
    write_parquet(tmp_path / "0.parquet", VECTORS[:10], IDS[:10] + 3000)
    bad = write_parquet(tmp_path / "1.parquet", VECTORS * (IDS < 2999)[:, None])
    refusal("import", name, tmp_path)
    bad.unlink()
    cli("import", name, tmp_path)
    assert cli_json("snapshot", "create", name, "v1")["rows"] == 10


def test_the_later_file_wins_an_id(name, tmp_path):
    for number in range(20):
        write_parquet(tmp_path / f"{number}.parquet", VECTORS[:10], file=[number] * 10)
    assert cli_json("import", name, tmp_path)["replaced"] == 190
    assert cli_json("select", name, "-k", 10, "--columns", "file")["columns"] == {"file": [19] * 10}


def test_plain_http_does_it_all_with_json(cluster, name):
    transport, path = cluster.transport(), f"/v1/collections/{name}"
    transport.call("POST", "/v1/collections", message={"name": name, "dim": 16})
    rows = [{"id": row, "vector": VECTORS[row].tolist(), "day": row} for row in range(100)]
    transport.call("POST", f"{path}/rows", message={"rows": rows})
    assert transport.call("GET", f"{path}/describe")["attributes"]["day"]["max"] == 99
    options = {"given": [1], "exclude": [2], "weight": "day", "columns": ["day"]}
    info = transport.call("POST", "/v1/jobs", message={"collection": name, "k": 4, **options})
    job = f"/v1/jobs/{info['job']}"
    while info["state"] == "running":
        info = transport.call("GET", job, query={"wait": 5, "after": info["step"]})
    expected = medoid.select(VECTORS[:100], 4, attributes={"day": IDS[:100]}, **options)
    result = transport.call("GET", f"{job}/result")
    assert (result["ids"], result["columns"]) == (expected.ids, expected.columns)
    lines = map(json.loads, transport.request("GET", f"{job}/assignments").data.splitlines())
    assert {line["id"] for line in lines} == set(range(100)) - {2}
    assert f"{expected.value:,.2f}" in transport.request("GET", f"{job}/report").data.decode()


def test_an_import_leaves_alone_another_machines_import_of_the_same_path(client, name, tmp_path, monkeypatch):
    """Loading machines tend to keep their shares under one path, and one may not have sent a row yet."""
    path = tmp_path / "share.parquet"

    def lose_power(*_):
        raise ConnectionError

    with monkeypatch.context() as first:
        first.setattr("socket.gethostname", lambda: "loader-1")
        first.setattr(medoid.Collection, "send_rows", lose_power)
        with pytest.raises(ConnectionError):
            client.import_files(name, write_parquet(path, VECTORS[:1000]))
    done = client.import_files(name, write_parquet(path, VECTORS[1000:], IDS[1000:]))
    assert len(done.others_unfinished) == 1
    assert "unfinished" in refusal("snapshot", "create", name, "incomplete")
