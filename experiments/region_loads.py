"""The mergers' loads and the leaves' bytes of a large job, planned from one real leaf.

python -m experiments.region_loads corpus|tail ROWS DIM K
"""

import sys

import msgspec
import numpy as np
import pyarrow as pa

from bench.corpus import Corpus
from bench.generators.topics import LongTail
from medoid.jobs.kinds import resolve
from medoid.jobs.request import Request
from medoid.jobs.select import route
from medoid.jobs.select.leaves import LeafReport
from medoid.jobs.select.mergers import MergeOrder
from medoid.jobs.tasks import Inputs, Job
from medoid.rows.placement import ROWS_PER_PARTITION, mix
from medoid.rows.schema import HASH, ID, VECTOR, Schema, from_matrix
from medoid.tree.frame import cell_count, fit_frame, sample_size

rows, dim, k = (int(float(word)) for word in sys.argv[2:5])
data = {"corpus": Corpus, "tail": LongTail}[sys.argv[1]](rows, dim, 0, "float16")
leaves, schema = rows // ROWS_PER_PARTITION, Schema(dim=dim, vector_type="float16")
ids = np.random.default_rng(0).choice(rows, ROWS_PER_PARTITION, replace=False)
vectors = np.concatenate([data[part] for part in np.array_split(ids, 16)])
frame = fit_frame(vectors[: sample_size(rows, dim)], cell_count(rows, dim), 2)

request = resolve(Request(k=k), "select", schema)
job = Job(kind="select", request=request, schema=schema, rows=(len(ids),) * leaves)
vectors = np.concatenate([data[part] for part in np.array_split((ids + 1) % rows, 16)])
share = pa.table({ID: ids, HASH: mix(ids, 1), VECTOR: from_matrix(vectors)})
output = route.run_task(
    job, "leaf", route.next_stage(job, {}).tasks[1], Inputs(share, {}, {"frame": frame}, 2)
)
report = msgspec.msgpack.decode(output.report, type=LeafReport)
reports = [msgspec.msgpack.encode(msgspec.structs.replace(report, partition=p)) for p in range(leaves)]
stage = route.next_stage(job, {"leaf": reports})

orders = [msgspec.msgpack.decode(task.params, type=MergeOrder) for task in stage.tasks]
print(*sys.argv[1:], "\n", stage.reason)
print(f" {output.table.nbytes * leaves / 1e9:.1f} GB from the leaves, {report.bits} bits a number")
print(f" {stage.picks:,} picks, {report.sampled * leaves:,} rows, {stage.demand:,} visits")
for name, values in {
    "picks": [order.intake.picks for order in orders],
    "visits": [order.intake.rows for order in orders],
    "offers": [order.wanted.count for order in orders],
    "MB": [task.memory >> 20 for task in stage.tasks],
}.items():
    print(f" {name:7} least, median, 90%, most:", *np.percentile(values, [0, 50, 90, 100]).astype(int))
