"""The panel must refuse a wrong answer, and judge only by figures that belong to the job."""

import json
import math
import os
from dataclasses import replace

import numpy as np
import pytest

import medoid
from bench.corpus import Corpus
from bench.generators import topics
from bench.panel import __main__ as panel
from bench.panel import cliffs, data, measure, report, yardsticks
from bench.panel.jobs import HELD_OUT, LONG, TUNING, on
from bench.panel.pool import Call, run_all

(JOB,) = on("tail", topics.LongTail(6000, 16, 1, topics=500), ("k", 320, 4, {}))


@pytest.fixture(autouse=True)
def own_files(tmp_path, monkeypatch):
    monkeypatch.setenv("MEDOID_BENCH_CACHE", str(tmp_path))
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")


@pytest.mark.parametrize("job", [j for j in TUNING + HELD_OUT if not j.data.is_real], ids=lambda j: j.name)
def test_stored_figures_belong_to_the_rows_that_are_generated(job):
    stored = yardsticks.read()[job.name]
    assert yardsticks.is_current(stored, {"fingerprint": measure.fingerprint(job, job.data.stream)})
    values = {label: stored[label].get("value") for label in stored.keys() - {"fingerprint"}}
    assert values.pop("random") < min(filter(None, values.values()))


def test_the_halves_share_no_generator():
    tuning, held_out = (
        {getattr(job.data.stream, "name", type(job.data.stream)) for job in half}
        for half in (TUNING + LONG, HELD_OUT)
    )
    assert tuning and held_out and not tuning & held_out


@pytest.mark.parametrize("change", [{"given": 50}, {"earlier": 20}, {"skipped": 0.3}, {"target": 900}])
def test_medoid_and_the_checker_agree_on_what_a_job_asks(change):
    job = replace(JOB, weighted=True, **change)
    figures = measure.measure("medoid", job, 0, 1, True)
    assert figures["value"] > measure.measure("random", job, 0, 1, True)["value"]
    assert figures["pulled"]["root"] > 0


@pytest.mark.parametrize("work", [math.inf, 2000 * measure.LEAST_WORK_A_ROW], ids=["exact", "sampled"])
def test_a_wrong_answer_is_refused(work):
    vectors, job = JOB.data.load(), replace(JOB, skipped=0.5, partitions=1)
    result = medoid.select(vectors, job.k, attributes=job.attributes(), **job.request())
    picks, gains = np.array(result.ids), np.array(result.gains)
    measure.verify(job, vectors, picks, gains, result.value, work)
    for wrong, reason in (
        ((np.append(picks[:-1], picks[0]), gains, result.value), "distinct"),
        ((np.append(picks[:-1], 0), gains, result.value), "candidates"),
        ((picks, gains, result.value * 1.02), "worth"),
        ((picks[::-1], gains, result.value), "first 10 picks"),
    ):
        with pytest.raises(measure.Wrong, match=reason):
            measure.verify(job, vectors, *wrong, work)


def test_a_sample_does_not_flatter_the_random_subset(monkeypatch):
    (job,) = on("corpus", Corpus(20_000, 64), ("k", 1000, 1, {}))
    exact = measure.measure("random", job, 0, 1, True)["value"]
    monkeypatch.setattr(measure, "RANDOM_WORK", 2000 * 1000 * 64)
    assert measure.measure("random", job, 0, 1, False)["value"] == pytest.approx(exact, rel=0.02)


def test_streamed_rows_give_the_same_answer(monkeypatch):
    kept = measure.measure("medoid", JOB, 0, 1, True)
    monkeypatch.setattr(data, "MOST_KEPT_ROWS", 0)
    streamed = measure.measure("medoid", JOB, 0, 1, True)
    assert (streamed["value"], streamed["missed"]) == (kept["value"], kept["missed"])


def test_small_topics_are_counted():
    topic = JOB.data.stream.topic(np.arange(JOB.rows))
    names, firsts, sizes = np.unique(topic, return_index=True, return_counts=True)
    small = firsts[sizes < JOB.rows / JOB.k]
    assert 7 < len(small) < len(names)
    assert measure.missed_topics(JOB, small[7:]) == {"small_topics": len(small), "missed": 7}


def test_shares_are_of_the_gain_over_random_and_of_the_better_release():
    stored = {"fingerprint": 5.0, "random": {"value": 100}, "greedy": {"value": 120}}
    stored |= {"0.1.0": {"value": 110}, "0.2.0": {"value": 104, "cpu": 4}}
    figures = {"job": "j", "fingerprint": 5.0, "value": 108, "cpu": 2}
    row = report.compared(figures, stored)
    assert (row["of_release"], row["of_greedy"], row["cpu_ratio"]) == (0.8, 0.4, 0.5)
    changed = report.compared(figures | {"fingerprint": 5.1}, stored)
    assert list(report.summary([changed]))[-1].startswith("NOT JUDGED")


def test_a_cliff_is_what_remains_after_scoring_the_given_points():
    rows = [
        {"job": "a/plain", "cpu": 10},
        {"job": "a/given=9", "cpu": 30, "scoring_given": 15},
        {"job": "a/k=10", "cpu": 11},
    ]
    assert list(cliffs.lines(rows))[-1] == "over the limit: a/k=10"


def test_a_process_that_dies_fails_only_its_own_run():
    calls = [Call(os._exit, (1,), {"job": "dies"}, 1, 0), Call(dict, ({"value": 1},), {"job": "lives"}, 9, 9)]
    died, lived = run_all(calls, 1, 1)
    assert "error" in died and lived == {"job": "lives", "value": 1}


def test_the_command_stores_yardsticks_and_judges_by_them(tmp_path, monkeypatch, capsys):
    (other,) = on("corpus", Corpus(3000, 16), ("k", 400, 2, {}))
    monkeypatch.setattr(panel, "TUNING", [JOB, other])
    monkeypatch.setattr(yardsticks, "STORE", tmp_path / "stored.json")
    yardsticks.STORE.write_text("{}")
    lines, options = str(tmp_path / "lines.jsonl"), ["tail*", "--cores", "1"]
    assert panel.main([*options, "--method", "random", "--store", "random"]) == 0
    assert panel.main([*options, "--store", "0.2.0", "--json", lines]) == 0
    assert list(json.loads(yardsticks.STORE.read_text())) == [JOB.name]
    assert panel.main(["--read", lines]) == 1
    printed = capsys.readouterr().out
    assert "best release's: median 1.000 of 1 jobs" in printed and "FAILED: corpus-k" in printed
