"""A job whose answer repeats long IDs sets their real size aside."""

from dataclasses import replace
from functools import partial

import numpy as np
import pyarrow as pa
import pytest

import medoid
from medoid.jobs import local, tasks
from medoid.jobs import plan as any_plan
from medoid.jobs.match import plan
from medoid.jobs.regions import numbering

ROWS, WIDTH = 2000, 4000


def match(**options):
    vectors = np.random.default_rng(0).normal(size=(ROWS + 5, 4))
    names = [str(number) * WIDTH for number in range(5)]
    others = pa.table({"id": names, "vector": list(vectors[ROWS:])})
    return medoid.match(vectors[:ROWS], others, partitions=4, **options)


def test_only_the_ids_of_the_answer_need_memory(monkeypatch):
    monkeypatch.setattr(local, "Inputs", partial(tasks.Inputs, memory=1 << 20))
    assert match(top=10).rows == 10
    with pytest.raises(tasks.Outgrown):
        match(above=-1)


def test_a_part_of_the_answer_is_bounded_in_bytes(monkeypatch):
    monkeypatch.setattr(plan, "_JOINED_ROWS", ROWS)
    planned = []
    monkeypatch.setattr(plan, "Stage", lambda **fields: planned.append(fields) or tasks.Stage(**fields))
    assert match(above=-1).rows == ROWS
    gathers = planned[-1]["tasks"]
    assert len(gathers) == 4
    assert sum(task.memory - 2**24 for task in gathers) > tasks.OUTPUT_COPIES * ROWS * WIDTH


@pytest.mark.parametrize("long", ["all", "one"])
@pytest.mark.parametrize("kind", ["dedup", "downsample", "assign"])
def test_a_task_with_verdicts_has_room_for_the_ids_that_it_takes_and_gives(kind, long, monkeypatch):
    """One row is the hub of all others, so its ID is in every verdict."""
    vectors = 1 + np.random.default_rng(0).normal(size=(10_000, 64)) / 2
    vectors[0], lacking = 1, {}
    ids = [str(row).rjust(WIDTH * (long == "all" or not row), "x") for row in range(len(vectors))]
    points = medoid.Points(vectors, ids=ids, partitions=2)

    def run_task(job, stage, task, inputs, real=any_plan.run_task):
        asked = [task.memory]
        output = real(
            job, stage, task, replace(inputs, memory=task.memory, grow=lambda size: not asked.append(size))
        )
        pulled = sum(table.nbytes for pulls in inputs.pulled.values() for pull in pulls for table in pull)
        if (excess := max(2 * pulled - task.memory, 2 * output.table.nbytes - max(asked))) > 1 << 20:
            lacking[stage] = excess
        return output

    monkeypatch.setattr(any_plan, "run_task", run_task)
    jobs = {
        "dedup": lambda: points.dedup(0.85),
        "downsample": lambda: points.downsample(20),
        "assign": lambda: points.assignments(ids[:1]),
    }
    jobs[kind]()
    assert not lacking


def test_dedup_cuts_its_answer_finer_for_long_ids(monkeypatch):
    monkeypatch.setattr(numbering, "_RANGE_ROWS", 2 * ROWS)
    vectors = np.random.default_rng(0).normal(size=(ROWS, 4))

    def choosers(width):
        found = medoid.dedup(vectors, 0.99, ids=[str(row).rjust(width, "x") for row in range(ROWS)])
        assert found.rows == ROWS
        return next(stage.tasks for stage in found.trace if stage.name == "choose")

    assert choosers(8) == 1 and choosers(WIDTH) >= 10
