"""A match whose answer repeats long IDs sets their real size aside."""

from functools import partial

import numpy as np
import pyarrow as pa
import pytest

import medoid
from medoid.jobs import local, tasks
from medoid.jobs.match import plan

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
