"""A dedup in one region needs no box that could hold all its rows."""

import tracemalloc
from dataclasses import replace

import numpy as np
import pytest

import medoid
from medoid.jobs import plan as any_plan
from medoid.jobs.dedup import borders, in_one, plan
from medoid.protocol.memory import fits
from tests.support.copies import assert_covers, greedy_cover_size


def noise(rows, dim):
    return np.random.default_rng(0).standard_normal((rows, dim), np.float32)


class Reached(Exception):
    """The stage that would compare the rows."""


@pytest.mark.parametrize(("rows", "dim", "threshold"), [(500_000, 64, 0.35), (2_200_000, 24, 0.71)])
def test_one_region_is_planned_for_a_box_of_500_megabytes(rows, dim, threshold, monkeypatch):
    def run_task(job, stage, task, inputs, real=any_plan.run_task):
        has_large_sample = rows > 500_000 and any(pull.stage == "sample" for pull in task.pulls)
        assert fits(task.memory, (500 if has_large_sample else 400) << 20), stage
        if stage in ("pick", "cover"):
            raise Reached(stage)
        return real(job, stage, task, inputs)

    monkeypatch.setattr(any_plan, "run_task", run_task)
    with pytest.raises(Reached, match="pick"):
        medoid.dedup(noise(rows, dim), threshold, partitions=32)


@pytest.fixture
def one_region(monkeypatch):
    monkeypatch.setattr(plan, "REGION_ROWS", 10)
    monkeypatch.setattr(borders, "cost_too_much", lambda *_: True)


@pytest.mark.parametrize("prefer", [None, "score"])
def test_spare_memory_changes_no_verdict_and_is_not_passed(prefer, one_region, monkeypatch):
    monkeypatch.setattr(in_one, "BLOCK_BYTES", 1 << 20)
    monkeypatch.setattr(in_one, "_LEAST_ROOM", 1 << 15)
    vectors, score, granted = noise(6000, 12) @ noise(12, 1024), np.arange(6000) % 3, []

    def run_task(job, stage, task, inputs, real=any_plan.run_task):
        def grow(memory):
            return memory <= task.memory + spare and not asked.append(memory)

        if stage != "pick":
            return real(job, stage, task, inputs)
        asked = [task.memory]
        tracemalloc.start()
        try:
            output = real(job, stage, task, replace(inputs, memory=task.memory, grow=grow))
            assert tracemalloc.get_traced_memory()[1] <= max(asked) and task.memory < vectors.nbytes / 2
        finally:
            tracemalloc.stop()
        granted.append(max(asked))
        return output

    monkeypatch.setattr(any_plan, "run_task", run_task)
    tables = []
    for spare in 0, 4 << 20, 16 << 20, 1 << 30:  # noqa: B007
        points = medoid.Points(vectors, attributes={"score": score}, partitions=len(tables) + 1)
        tables.append(points.dedup(0.75, prefer=prefer).to_arrow())
    assert len(set(granted)) == 4 and all(table.equals(tables[0]) for table in tables)
    kept = assert_covers(table := tables[0], vectors, 0.75)
    if prefer:
        assert (score[table["representative"]] >= score[table["id"]]).all()
    else:
        assert len(kept) <= 1.05 * greedy_cover_size(vectors, 0.75)


@pytest.mark.parametrize("threshold", [0.5, 1])
@pytest.mark.parametrize("prefer", [None, "score"])
def test_blocks_may_be_empty(prefer, threshold, one_region, monkeypatch):
    points = medoid.Points(noise(80, 4), ids=list(map(str, range(80))), attributes={"score": np.arange(80)})
    whole = points.dedup(threshold, prefer=prefer)
    monkeypatch.setattr(in_one, "BLOCK_BYTES", 100)
    found = points.dedup(threshold, prefer=prefer)
    assert found.rows == 80 and abs(found.kept - whole.kept) <= 2
    assert min(found.to_arrow()["similarity"].to_pylist()) >= threshold
