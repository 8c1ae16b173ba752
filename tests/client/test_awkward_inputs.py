"""Inputs that trip other tools, each taken through the command line and a real cluster."""

import csv
import signal
import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from bench import check
from bench.corpus import Corpus
from tests.client.helpers import cli, cli_json, clusters, refusal, table_of, write_ids, write_parquet

DATA = Corpus(4000, dim=16)


def test_sorted_near_copies_give_the_subset_of_a_shuffled_load(name, tmp_path):
    vectors, labels = clusters([90_000] + [500] * 20, dim=32, spread=0.001)
    order = np.random.default_rng(1).permutation(len(vectors))
    cli("import", f"{name}-sorted", write_parquet(tmp_path / "a.parquet", vectors), "--partitions", 4)
    cli("import", name, write_parquet(tmp_path / "b.parquet", vectors[order], order), "--partitions", 4)
    by_cluster, shuffled = (cli_json("select", target, "-k", 100) for target in (f"{name}-sorted", name))
    assert (by_cluster["ids"], by_cluster["value"]) == (shuffled["ids"], shuffled["value"])
    assert set(labels[shuffled["ids"]]) == set(range(21))
    assert shuffled["value"] == pytest.approx(check.value(vectors, vectors[shuffled["ids"]]), rel=1e-9)


def test_copies_under_distinct_ids(name, tmp_path):
    vectors = np.tile(np.random.default_rng(0).normal(size=(10, 16)).astype(np.float32), (100, 1))
    cli("import", name, write_parquet(tmp_path / "rows.parquet", vectors), "--partitions", 3)
    result = cli_json("select", name, "-k", 800)
    assert len(set(result["ids"])) == 800
    assert {one % 10 for one in result["ids"][:10]} == set(range(10))
    assert result["value"] == pytest.approx(sum(result["gains"]), rel=1e-9) == pytest.approx(1000)


def test_given_points_send_the_picks_elsewhere(name, tmp_path):
    vectors, labels = clusters([50] * 10)
    cli("import", name, write_parquet(tmp_path / "rows.parquet", vectors), "--partitions", 3)
    given = write_ids(tmp_path / "given.txt", range(0, 250, 50))
    result = cli_json("select", name, "-k", 5, "--given", given)
    assert sorted(labels[result["ids"]]) == [5, 6, 7, 8, 9]
    assert result["value"] == pytest.approx(result["given_value"] + sum(result["gains"]), rel=1e-9)
    assert "98765" in refusal("select", name, "-k", 5, "--given", write_ids(given, [0, 98765]))


def test_shards_pair_by_number(client, name, tmp_path):
    vectors, metadata = tmp_path / "img_emb", tmp_path / "metadata"
    for folder in (vectors, metadata):
        folder.mkdir()
    for place, number in enumerate((0, 1, 2, 10)):
        ids = np.arange(place * 1000, (place + 1) * 1000)
        np.save(vectors / f"img_emb_{number}.npy", DATA[ids].astype(np.float16))
        pq.write_table(pa.table({"id": ids}), metadata / f"metadata_{number:04}.parquet")
    cli("import", name, vectors, "--metadata", metadata)
    result, stored = cli_json("select", name, "-k", 30), DATA[:].astype(np.float16)
    assert result["value"] == pytest.approx(check.value(stored, stored[result["ids"]]), rel=1e-9)

    pq.write_table(pa.table({"id": range(999)}), metadata / "metadata_0002.parquet")
    message = refusal("import", f"{name}-2", vectors, "--metadata", metadata)
    assert "img_emb_2.npy" in message
    assert "metadata_0002.parquet" in message
    (metadata / "metadata_0002.parquet").unlink()
    assert "img_emb_2.npy" in refusal("import", f"{name}-2", vectors, "--metadata", metadata)
    assert f"{name}-2" not in [info.name for info in client.collections()]


def test_ids_come_back_unchanged(name, tmp_path):
    ids = ["000000020", "20", "a/b.jpg", "東京", "0123456789abcdef" * 2]
    cli("import", name, write_parquet(tmp_path / "rows.parquet", DATA[:5], ids))
    assert sorted(cli("select", name, "-k", 9).out.splitlines()) == sorted(ids)
    for ending in ("parquet", "csv", "jsonl", "txt"):
        picked = cli_json("select", name, "-k", 5, "--out", tmp_path / f"picks.{ending}")
        assert cli_json("score", name, "--ids", tmp_path / f"picks.{ending}")["ids"] == picked["ids"]


KILLED_IMPORT = """
import os, signal, sys, medoid
def die(state):
    if state.rows > state.resumed:
        os.kill(os.getpid(), signal.SIGKILL)
medoid.Client().import_files(sys.argv[1], sys.argv[2], progress=die)
"""


def test_an_import_that_is_killed_twice_writes_every_row_once(name, tmp_path):
    for start in range(0, 4000, 50):
        write_parquet(tmp_path / f"{start}.parquet", DATA[start : start + 50], range(start, start + 50))
    written = 0
    for _ in range(2):
        assert (
            subprocess.run([sys.executable, "-c", KILLED_IMPORT, name, tmp_path]).returncode
            == -signal.SIGKILL
        )
        (unfinished,) = cli_json("imports", "list", name)
        assert written < unfinished["rows"] < 4000
        written = unfinished["rows"]
    assert "--partial" in refusal("snapshot", "create", name, "early")
    assert cli_json("describe", name)["rows"] == 0
    assert cli_json("snapshot", "create", name, "early", "--partial")["rows"] == 0

    done = cli_json("import", name, tmp_path)
    assert (done["rows"], done["replaced"]) == (4000, 0)
    assert done["resumed"] >= written
    assert cli_json("imports", "list", name) == []
    assert sorted(cli_json("select", name, "-k", 5000)["ids"]) == list(range(4000))
    assert "replaced 4,000" in cli("import", name, tmp_path).out
    assert cli_json("describe", name)["rows"] == 4000


@pytest.mark.parametrize(
    ("vector", "cause"),
    [
        ([np.nan, 1.0], "NaN"),
        ([np.inf, 1.0], "infinity"),
        (None, "missing"),
        ([None, 1.0], "null"),
        ([0.0, 0.0], "zeros"),
        ([1.0, 2.0, 3.0], "3 values"),
    ],
)
def test_a_bad_row_is_refused_or_skipped_by_name(name, tmp_path, vector, cause):
    path = tmp_path / "shard.parquet"
    pq.write_table(
        pa.table({"id": ["a", "b", "c", "d"], "emb": [[1.0, 0], [0, 1.0], vector, [1.0, 1]]}), path
    )
    facts = ("shard.parquet", "row 2", "'c'", cause)
    message = refusal("import", name, path)
    assert all(fact in message for fact in facts)
    assert cli_json("snapshot", "create", name, "after-refusal")["rows"] == 0
    ran = cli("import", name, path, "--on-bad-row", "skip")
    assert all(fact in ran.err for fact in facts)
    assert "skipped 1" in ran.out
    assert sorted(cli_json("select", name, "-k", 4)["ids"]) == ["a", "b", "d"]


def test_every_flavour_of_list_gives_the_same_selection(name, tmp_path):
    table, results = table_of(DATA[:]), []
    flavours = (pa.list_(pa.float32()), pa.large_list(pa.float64()), pa.list_(pa.float32(), 16))
    for number, flavour in enumerate(flavours):
        folder = tmp_path / str(number)
        folder.mkdir()
        rows = table.set_column(1, "emb", table["emb"].cast(flavour))
        pq.write_table(rows, folder / "full.parquet")
        pq.ParquetWriter(folder / "empty.parquet", rows.schema).close()
        cli("import", f"{name}-{number}", folder, "--partitions", 3)
        results.append(cli_json("select", f"{name}-{number}", "-k", 50))
        results.append(cli_json("select", "--from", folder, "--partitions", 3, "-k", 50))
    assert len({(tuple(result["ids"]), result["value"]) for result in results}) == 1


def test_every_points_representative_is_exported(name, tmp_path):
    vectors, labels = clusters([70, 20, 10])
    rows, out = write_parquet(tmp_path / "rows.parquet", vectors), tmp_path / "assignments.csv"
    cli("import", name, rows, "--partitions", 3)
    for target in ([name], ["--from", rows]):
        result = cli_json("select", *target, "-k", 3, "--assignments", out)
        assert result["represents"] == [70, 20, 10]
        lines = list(csv.DictReader(out.read_text().splitlines()))
        assert sorted(int(line["id"]) for line in lines) == list(range(100))
        assert all(int(line["representative"]) == result["ids"][labels[int(line["id"])]] for line in lines)
        assert sum(float(line["similarity"]) for line in lines) == pytest.approx(result["value"], rel=1e-9)
