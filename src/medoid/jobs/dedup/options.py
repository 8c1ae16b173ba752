"""What `dedup` is asked for, and the rows as its tasks pass them on."""

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest
from medoid.jobs.dedup.copies import Finder
from medoid.jobs.regions import numbering
from medoid.jobs.request import check_attribute
from medoid.jobs.tasks import Inputs, Job, Task
from medoid.rows.schema import Schema

RANK = "$rank"
"""An int64 in the order of the values of the column to prefer. Without one it is 0."""
_LOWEST = np.iinfo(np.int64).min


class Options(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    threshold: float
    prefer: str | None = None

    def check(self, schema: Schema) -> None:
        if not 0 < self.threshold <= 1:
            raise BadRequest(f"threshold is a cosine above 0 and up to 1, such as 0.95, not {self.threshold}")
        if self.prefer is not None:
            check_attribute(self.prefer, schema)
            if schema.attributes[self.prefer] == "string":
                raise BadRequest(f"--prefer needs numbers, dates or booleans, but {self.prefer!r} holds text")


def prefers(job: Job) -> bool:
    return "prefer" in job.options


def finder_of(job: Job, threads: int) -> Finder:
    return Finder(job.options["threshold"], threads)


def own_rows(job: Job, task: Task, inputs: Inputs) -> pa.Table:
    """Those of the share that pass the filter."""
    preferred = [job.options["prefer"]] if prefers(job) else []
    rows = numbering.counted(job, task, inputs, *preferred)
    ranks = _ranks(rows[preferred[0]]) if preferred else np.zeros(len(rows), np.int64)
    return rows.drop_columns(preferred).append_column(RANK, pa.array(ranks))


def best_first(job: Job, ranks: np.ndarray, numbers: np.ndarray) -> np.ndarray:
    return np.lexsort((numbering.lots(job, numbers), ~ranks))


def _ranks(column: pa.ChunkedArray) -> np.ndarray:
    """A null or a NaN is below every value."""
    if pa.types.is_floating(column.type):
        values = column.to_numpy() + 0.0
        bits = values.view(np.int64)
        return np.where(np.isnan(values), _LOWEST, np.where(bits < 0, bits ^ ~_LOWEST, bits))
    whole = column.cast(pa.int32()) if pa.types.is_date(column.type) else column
    return pc.fill_null(whole.cast(pa.int64()), _LOWEST).to_numpy()
