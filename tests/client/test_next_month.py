"""Topping a subset up, handing it on with its vectors, and knowing what a job is doing."""

import json
import re
import threading
import time
from collections import Counter

import msgspec
import numpy as np
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.api.jobs import Submit
from medoid.client import ticking
from medoid.jobs import plan
from tests.client.helpers import cli, cli_json, refusal, write_ids, write_parquet

pytestmark = pytest.mark.simulated

VECTORS = np.random.default_rng(0).normal(size=(2000, 8)).astype(np.float16)
ROW = np.arange(2000)
LABEL = np.where(ROW < 1800, ROW % 9, 9)
ATTRIBUTES = {"label": LABEL, "month": ROW // 900, "note": [f"row {row}" for row in ROW]}


@pytest.fixture
def rows(client, name, tmp_path):
    client.import_files(
        name, path := write_parquet(tmp_path / "rows.parquet", VECTORS, **ATTRIBUTES), partitions=3
    )
    return path


def here():
    return medoid.Points(VECTORS, attributes=ATTRIBUTES, partitions=3, threads=2)


@pytest.mark.parametrize("where", [None, "month > 0"])
@pytest.mark.parametrize(("k", "each", "new"), [(200, 15, 65), (50, 0, 50), (20, 0, 20)])
def test_given_points_count_toward_their_groups_part(k, each, new, where):
    result = here().select(k, balance="label", given=range(450), where=where)
    assert np.bincount(LABEL[result.ids]).tolist() == [each] * 9 + [new]
    assert set(LABEL[result.ids[: min(k, 50)]]) == {9} and not result.warnings


def test_given_points_count_under_stratify_too():
    result = here().select(100, stratify="month", given=range(100))
    assert Counter(ROW[result.ids] // 900) == {1: 82, 2: 18}


@pytest.mark.parametrize("quota", [{}, {"balance": "label"}])
def test_lists_of_ids_mean_what_filters_do(cluster, client, name, rows, tmp_path, quota):
    expected = here().select(30, represent="id < 300", candidates="id >= 300", given=[700], **quota)
    options = {
        "represent_ids": list(range(300)),
        "candidates_ids": list(range(300, 2000)),
        "given": [700],
    } | quota
    job = cluster.transport().call("POST", "/v1/jobs", message={"collection": name, "k": 30, **options})[
        "job"
    ]
    rest = options | {"candidates_ids": None, "candidates": "@rest"}
    for result in (
        here().select(30, **options),
        client.job(job).wait(),
        client.collection(name).select(30, **rest),
    ):
        assert (result.ids, result.gains, result.points) == (expected.ids, expected.gains, 300)
    assert sum(map(len, client.job(job).assignments())) == 300
    words = [
        word
        for option, value in options.items()
        for word in (
            f"--{option.replace('_', '-')}",
            value if option in quota else write_ids(tmp_path / f"{option}.txt", value),
        )
    ]
    for source in (name,), ("--from", rows, "--partitions", 3):
        assert cli_json("select", *source, "-k", 30, *words)["ids"] == expected.ids
    narrowed = here().select(5, candidates_ids=range(100), candidates="label = 3")
    assert all(row < 100 and LABEL[row] == 3 for row in narrowed.ids)


@pytest.mark.parametrize("ids", [[], [5000]])
@pytest.mark.parametrize("role", ["represent", "candidates"])
def test_a_list_that_names_no_row_is_refused(client, name, rows, role, ids):
    for select in here().select, client.collection(name).select:
        with pytest.raises(medoid.BadRequest, match=f"the list --{role}-ids matches no row"):
            select(3, candidates="true", **{f"{role}_ids": ids})


def test_a_plain_submission_has_no_field_that_the_last_release_would_refuse():
    assert b"_ids" not in msgspec.json.encode(Submit(collection="c", k=1))


def test_the_vectors_come_with_the_picks(cluster, client, name, rows, tmp_path):
    result = client.collection(name).select(20, columns=["vector", "note"], balance="label")
    vectors = VECTORS[result.ids]
    for each in result, here().select(20, columns=["vector", "note"], balance="label"):
        np.testing.assert_array_equal(each.columns["vector"], vectors, strict=True)
    served = cluster.transport().call("GET", f"/v1/jobs/{result.job}/result")
    assert served["columns"] == {"vector": vectors.tolist(), "note": [f"row {row}" for row in result.ids]}
    readers = {
        "parquet": lambda path: pq.read_table(path)["vector"].to_pylist(),
        "csv": lambda path: [json.loads(cell) for cell in pyarrow.csv.read_csv(path)["vector"].to_pylist()],
        "jsonl": lambda path: [json.loads(line)["vector"] for line in path.read_text().splitlines()],
    }
    for source in (name,), ("--from", rows, "--partitions", 3):
        for ending, read in readers.items():
            out = tmp_path / f"picks.{ending}"
            words = ("select", *source, "-k", 20, "--balance", "label", "--columns", "vector", "--out", out)
            assert cli_json(*words, "--report", tmp_path / "page.html")["columns"] == {
                "vector": vectors.tolist()
            }
            assert read(out) == vectors.tolist()
            assert cli_json("score", *source, "--ids", out)["ids"] == result.ids
    assert medoid.select(VECTORS, 2, attributes={"vector": 7}, columns=["vector"]).columns == {
        "vector": [7, 7]
    }


@pytest.mark.parametrize("options", [{}, {"objective": "rbf", "gamma": "auto", "given": [1], "min_gain": 20}])
def test_other_columns_do_not_run_the_selection_again(cluster, client, name, rows, options):
    def comparable(result):
        return json.loads(result.to_json()) | dict.fromkeys(("job", "seconds", "trace"))

    columns, collection, points = ["label", "vector"], client.collection(name), here()
    for select in points.select, collection.select:
        first = select(20, columns=["note"], **options)
        again = select(20, columns=columns, **options)
        assert "root" in [stage.name for stage in first.trace]
        assert not {"leaf", "root"} & {stage.name for stage in again.trace}
    fresh = collection.select(20, columns=columns, recompute=True, **options)
    assert comparable(again) == comparable(client.job(first.job).wait(columns=columns)) == comparable(fresh)
    assert again.examples == fresh.examples
    expected = comparable(fresh)["columns"]
    assert cli_json("jobs", "result", first.job, "--columns", "label,vector")["columns"] == expected
    assert (
        cluster.transport().call("GET", f"/v1/jobs/{first.job}/result?columns=label,vector")["columns"]
        == expected
    )
    assert "unknown column 'colour'" in refusal("jobs", "result", first.job, "--columns", "colour")


def test_the_list_of_jobs_tells_variants_apart(client, name, rows):
    long = " or ".join(f"label = {number}" for number in range(9))
    variants = [{}, {"seed": 1}, {"balance": "label"}, {"given": [1]}, {"given": [2]}, {"columns": ["note"]}]
    variants += [{"where": long}, {"where": f"{long} or label = 9"}, {"objective": "rbf", "gamma": "auto"}]
    jobs = [client.collection(name).select(5, **options).job for options in variants]
    lines = {line.split()[0]: line.split(None, 9)[9] for line in cli("jobs", "list").out.splitlines()[1:]}
    assert len({lines[job] for job in jobs}) == len(variants)
    assert [lines[job] for job in jobs[:3]] == ["-", "seed=1", "balance=label"]


def test_a_running_job_shows_its_elapsed_time(cluster, client, name, rows):
    job = client.collection(name).submit(2000, objective="rbf", gamma="auto", recompute=True)
    (listed,) = [info for info in client.jobs() if info.job == job.id]
    assert 0 < job.info.seconds < listed.seconds and job.info.state == "running"


def test_progress_moves_while_a_task_runs_in_process(monkeypatch, tmp_path):
    monkeypatch.setattr(ticking, "_SECONDS", 0.05)
    run_task, seen, moved = plan.run_task, [], threading.Event()

    def slow(job, stage, task, inputs):
        if stage == "root":
            assert moved.wait(60)
            time.sleep(0.7)
        return run_task(job, stage, task, inputs)

    def progress(stages):
        seen.append((stages[-1].name, stages[-1].done, stages[-1].seconds))
        if len({each for each in seen if each[:2] == ("root", 0)}) >= 3:
            moved.set()

    monkeypatch.setattr(plan, "run_task", slow)
    here().select(5, progress=progress)
    said = cli("select", "--from", write_parquet(tmp_path / "rows.parquet", VECTORS), "-k", 5).err
    assert re.search(r"root +0 of 1 task .* s so far", said)


def test_threads_are_for_files(monkeypatch, name, rows):
    run_task, threads = plan.run_task, set()
    monkeypatch.setattr(
        plan, "run_task", lambda *all: threads.add((all[3].threads, threading.get_ident())) or run_task(*all)
    )
    cli("select", "--from", rows, "-k", 5, "--threads", 1)
    assert threads == {(1, threading.get_ident())}
    assert "only with --from" in refusal("select", name, "-k", 5, "--threads", 1)
