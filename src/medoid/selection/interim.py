# mypy: ignore-errors
"""Stands in for the tree until it exists: it picks the first k rows. To be deleted."""

from types import SimpleNamespace

import pyarrow as pa

from medoid.selection.graph import Output, Pull, Stage, Task


def frame_stage(job, reports):
    return None if reports else Stage(name="frame", round=0, tasks=(Task(index=0),))


def run_frame(job, stage_name, task, inputs):
    return Output(pa.table({"nothing": [0]}))


def check_capacity(job):
    pass


def picking_stage(job, reports, given, given_rows):
    if "leaf" in reports:
        return Stage(
            name="root", round=2, tasks=(Task(index=0, pulls=(Pull("leaf", (0, len(job.rows))), *given)),)
        )
    tasks = (
        Task(index=p, partition=p, pulls=given, attachments=tuple(job.attachments))
        for p in range(len(job.rows))
    )
    return Stage(name="leaf", round=1, tasks=tuple(tasks))


def run_leaf(job, task, inputs, rows, weights, given):
    return Output(rows)


def run_root(job, task, inputs, given):
    rows = pa.concat_tables(inputs.pulled[0])
    return SimpleNamespace(finalists={"root": rows[: job.request.k]}, candidates=len(rows))
