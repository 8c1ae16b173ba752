"""The columns that an update's tasks get, besides CHANGED and UNCHANGED. No user's begins with a $."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.jobs.tasks import Job

HAS_ENTRY = "$entry"
RERANKED = "$reranked"
"""True if the entry that holds the row's value of `--prefer` has been written since."""
KEPT, REPRESENTATIVE = "$kept", "$representative"


def is_reranked(share: pa.Table) -> np.ndarray:
    return (
        share[RERANKED].is_valid().to_numpy()
        if RERANKED in share.column_names
        else np.zeros(len(share), bool)
    )


def naming_others(ids: pa.ChunkedArray, representatives: pa.ChunkedArray) -> np.ndarray:
    """A row that was dropped by hand may name itself, or no row."""
    return pc.not_equal(ids, representatives).fill_null(False).to_numpy()


def in_schema(job: Job) -> set[str]:
    return {name for name in job.schema.attributes if name.startswith("$")}
