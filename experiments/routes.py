"""The route that the planner takes in 10,000 partitions, and the largest task after the leaves.

    python -m experiments.routes DIM [SNAPSHOT_ROWS]

A few real leaves run, and their reports stand for all. With SNAPSHOT_ROWS, a filter leaves the eligible rows.
Seconds and memory are the plan's own estimates. journal/routes.md has measured times beside them.
"""

import sys

import msgspec
import numpy as np
import pyarrow as pa

from bench.corpus import Corpus
from medoid.jobs.kinds import resolve
from medoid.jobs.request import Request
from medoid.jobs.select import route
from medoid.jobs.select.leaves import LeafReport
from medoid.jobs.tasks import Inputs, Job, Output
from medoid.rows.placement import mix
from medoid.rows.schema import HASH, ID, VECTOR, Schema, from_matrix
from medoid.tree import frame

PARTITIONS, REAL_NUMBERS, MOST_REAL = 10_000, 1 << 23, 100
ELIGIBLE = (10**4, 10**5, 4 * 10**5, 10**6, 4 * 10**6, 10**8, 2 * 10**9)
KS = (10, 100, 500, 1000, 5000, 50_000, 200_000)


def report_of(output: Output, partition: int) -> bytes:
    report = msgspec.msgpack.decode(output.report, type=LeafReport)
    return msgspec.msgpack.encode(msgspec.structs.replace(report, partition=partition))


def line(job: Job, shares: list[pa.Table], attachments: dict[str, pa.Table]) -> str:
    reports, real = {}, len(shares)
    while (stage := route.next_stage(job, reports)).tasks[0].partition is not None:
        inputs = (Inputs(share, {}, attachments, left_out=job.rows[0] - len(share)) for share in shares)
        outputs = [route.run_task(job, stage.name, *each) for each in zip(stage.tasks, inputs, strict=False)]
        reports[stage.name] = [report_of(outputs[p % real], p) for p in range(len(stage.tasks))]
    task = max(stage.tasks, key=lambda each: each.seconds)
    pulled = sum(
        np.mean([each.slice(pull.buckets).nbytes for each in outputs]) * len(range(*pull.tasks))
        for pull in task.pulls
    )
    return (
        f"{', '.join([*reports, stage.name])} | {len(stage.tasks)} | {task.seconds:.1f} | "
        f"{pulled / 1e6:.0f} | {task.memory / 1e9:.2f}"
    )


def main(dim: int, snapshot: int = 0) -> None:
    schema, frames = Schema(dim=dim, vector_type="float16"), {}
    print("| eligible | k | stages | tasks | s | MB pulled | GB |")
    for eligible in ELIGIBLE:
        rows = snapshot or eligible
        data, random = Corpus(rows, dim, 0, "float16"), np.random.default_rng(0)
        if rows not in frames:
            some = random.choice(rows, min(frame.sample_size(rows, dim), rows), replace=False)
            frames[rows] = {"frame": frame.fit_frame(data[some], frame.cell_count(rows, dim), 1)}
        each = eligible // PARTITIONS
        dealt = random.choice(rows, (min(REAL_NUMBERS // dim // each + 1, MOST_REAL), each), replace=False)
        shares = [pa.table({ID: ids, HASH: mix(ids, 1), VECTOR: from_matrix(data[ids])}) for ids in dealt]
        for k in (k for k in KS if k < eligible):
            request = resolve(Request(k=k), "select", schema)
            job = Job(kind="select", request=request, schema=schema, rows=(rows // PARTITIONS,) * PARTITIONS)
            print(f"| {eligible:,} | {k:,} | {line(job, shares, frames[rows])} |", flush=True)


if __name__ == "__main__":
    main(*(int(float(word)) for word in sys.argv[1:]))
