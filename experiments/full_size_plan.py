"""What a job would ask of the mergers at full size. One real leaf runs, and its report stands for all.

    python -m experiments.full_size_plan corpus|uniform ROWS DIM PARTITIONS [OPTION=VALUE ...]

The options are the request's, such as k=50000 objective=coverage threshold=0.7.
"""

import ast
import sys

import msgspec
import numpy as np
import pyarrow as pa

from bench.corpus import Corpus
from bench.generators.traps import Recipe, Trap
from medoid.jobs.kinds import resolve
from medoid.jobs.request import Request
from medoid.jobs.select import route
from medoid.jobs.select.leaves import LeafReport
from medoid.jobs.tasks import Inputs, Job
from medoid.rows.placement import mix
from medoid.rows.schema import HASH, ID, VECTOR, Schema, from_matrix
from medoid.tree import frame

ROWS, DIM, PARTITIONS = (int(float(word)) for word in sys.argv[2:5])
OPTIONS = {
    name: text if text.isalpha() else ast.literal_eval(text)
    for name, text in (word.split("=") for word in sys.argv[5:])
}
data = Corpus(ROWS, DIM) if sys.argv[1] == "corpus" else Trap(Recipe(rows=ROWS, dim=DIM, k=1, star=1))
some = np.random.default_rng(0).choice(ROWS, frame.sample_size(ROWS, DIM), replace=False)
attachments = {"frame": frame.fit_frame(data[some], frame.cell_count(ROWS, DIM), 2)}
ids = np.arange(0, ROWS, PARTITIONS)
ids = ids[np.argsort(mix(ids, 1))]
share = pa.table({ID: ids, HASH: mix(ids, 1), VECTOR: from_matrix(data[ids])})

schema = Schema(dim=DIM, vector_type=data.dtype.name)
request = resolve(Request(**OPTIONS), "select", schema)
job = Job(kind="select", request=request, schema=schema, rows=(len(ids),) * PARTITIONS)
output = route.run_task(job, "leaf", route.next_stage(job, {}).tasks[0], Inputs(share, {}, attachments, 2))
report = msgspec.msgpack.decode(output.report, type=LeafReport)
reports = [msgspec.msgpack.encode(msgspec.structs.replace(report, partition=p)) for p in range(PARTITIONS)]
stage = route.next_stage(job, {"leaf": reports})
print(f"{stage.name}: {stage.picks:,} picks and {stage.demand:,} rows of demand; {stage.reason}")
print(f"the leaves hold {output.table.nbytes * PARTITIONS / 1e9:,.0f} GB for it")
print(f"its largest task needs {max(task.memory for task in stage.tasks) / 2**30:.1f} GiB")
