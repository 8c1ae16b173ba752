"""A small snapshot in memory, to run jobs on."""

import msgspec
import numpy as np
import pyarrow as pa

from medoid.jobs import local
from medoid.jobs.kinds import resolve
from medoid.jobs.request import Request
from medoid.jobs.score.summary import Summary
from medoid.jobs.tasks import Job
from medoid.rows.placement import DEFAULT_PLACEMENT_KEY, arrange
from medoid.rows.schema import ARROW_TYPES, ID, VECTOR, Schema, from_matrix


class Snapshot:
    """Row r has the ID `ids[r]`, the weight "w" and the attributes "row" and "label"."""

    def __init__(
        self, points, partitions, seed=0, dim=8, id_type="int64", vector_type="float32", weights=None
    ):
        rng = np.random.default_rng(seed)
        centres = rng.normal(size=(12, dim))[rng.integers(12, size=points)]
        self.vectors = (centres + 0.5 * rng.normal(size=(points, dim))).astype(vector_type)
        self.weights = rng.lognormal(0, 2, points) if weights is None else weights
        self.ids = [7 * row - 50 if id_type == "int64" else f"é/{row}" for row in range(points)]
        self.labels = [None if row % 5 == 0 else f"label {row % 3}" for row in range(points)]
        attributes = {"label": "string", "row": "int64", "w": "float64"}
        self.schema = Schema(dim=dim, id_type=id_type, vector_type=vector_type, attributes=attributes)
        columns = {
            ID: pa.array(self.ids, ARROW_TYPES[id_type]),
            VECTOR: from_matrix(self.vectors),
            "label": pa.array(self.labels, pa.large_string()),
            "row": np.arange(points),
            "w": pa.array(self.weights, pa.float64()),
        }
        self.table, self.offsets = arrange(pa.table(columns), partitions, DEFAULT_PLACEMENT_KEY)

    def share(self, partition):
        return self.table[self.offsets[partition] : self.offsets[partition + 1]]

    def job(self, kind, **request):
        request = resolve(Request(**request), kind, self.schema)
        return Job(kind=kind, request=request, schema=self.schema, rows=tuple(np.diff(self.offsets).tolist()))

    def id_list(self, ids):
        return pa.table({ID: pa.array(ids, ARROW_TYPES[self.schema.id_type])})

    def run(self, job, threads=2, on_stage=None, **lists):
        """`lists` are the attachments, as row numbers."""
        attachments = {name: self.id_list([self.ids[row] for row in rows]) for name, rows in lists.items()}
        return local.run(job, self.share, attachments, threads, on_stage)

    def rows_of(self, ids):
        row = {id: row for row, id in enumerate(self.ids)}
        return [row[id] for id in ids.to_pylist()]


def summary_of(output):
    return msgspec.msgpack.decode(output.report, type=Summary)


def job_of(rows, dim=64, **request):
    schema = Schema(dim=dim, attributes={"day": "int64"})
    return Job(kind="select", request=resolve(Request(**request), "select", schema), schema=schema, rows=rows)
