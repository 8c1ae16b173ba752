"""A kind of job that the product lacks. For each listed ID, it counts the rows with a higher "row"."""

import pyarrow as pa
import pyarrow.compute as pc

from medoid.jobs.kind import Kind
from medoid.jobs.shares import lookup
from medoid.jobs.tasks import Output, Pull, Stage, Task


def _next_stage(job, reports):
    shares = len(job.rows)
    if "limit" not in reports:
        tasks = (Task(index=p, partition=p, attachments=("ids",)) for p in range(shares))
        return Stage(name="limit", round=1, tasks=tuple(tasks))
    if "count" not in reports:
        pulls = (Pull("limit", (0, shares), name="limits"),)
        tasks = (Task(index=p, partition=p, pulls=pulls) for p in range(shares))
        return Stage(name="count", round=2, tasks=tuple(tasks))
    if "total" not in reports:
        pulls = [Pull("count", (p, p + 1), name="counts") for p in range(shares)]
        pulls.insert(1, Pull("limit", (0, shares), name="limits"))
        return Stage(name="total", round=3, tasks=(Task(index=0, pulls=tuple(pulls)),))
    return None


def _run_task(job, stage_name, task, inputs):
    if stage_name == "limit":
        return Output(lookup.rows_with_ids(inputs.share, inputs.attachments["ids"].column(0)).select(["row"]))
    limits = inputs.joined("limits")["row"]
    if stage_name == "count":
        return Output(
            pa.table({"above": [pc.greater(inputs.share["row"], x).to_numpy().sum() for x in limits]})
        )
    above = sum(table["above"].to_numpy() for (table,) in inputs.pulls("counts"))
    return Output(pa.table({"row": limits, "above": above}).sort_by("row"))


KIND = Kind(_next_stage, _run_task, attributes=lambda job: {"row"})
