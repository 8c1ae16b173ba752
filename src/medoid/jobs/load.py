"""Roughly what a whole job will take of a cluster. It only guides admission."""

from typing import NamedTuple

import numpy as np

from medoid.jobs.kinds import kind_named
from medoid.jobs.match.against import AGAINST
from medoid.jobs.select import by_challengers
from medoid.jobs.sweep import share_bytes
from medoid.jobs.tasks import Job
from medoid.tree.sizes import Sizes
from medoid.tree.tuning import TUNING

_COPIES = 4  # of a row that goes to regions
_SUM_BYTES = 48  # for each pick, in each partition's scores


class Load(NamedTuple):
    partitions: int
    """Its coordinator's memory and time go by these."""
    outputs: int = 0
    """Bytes that the nodes keep until it ends."""
    products: int = 0
    """Of two numbers: the nodes' time."""


def load_of(job: Job, passing: int | None = None) -> Load:
    """`passing` is the number of rows that its filter leaves; by default all."""
    rows, partitions, dim = sum(job.rows) if passing is None else passing, len(job.rows), job.schema.dim
    picks = job.request.k or job.attachments.get("ids", 0)
    others = sum(n for name, n in job.attachments.items() if name == "given" or name.startswith(AGAINST))
    moved = rows * kind_named(job.kind).moves_all_rows
    if job.request.k:
        moved = min(rows, Sizes(job.request.k, True, TUNING.whole_rows, np.array(job.rows), dim).rows)
    sent = min(_COPIES * share_bytes(job, moved), by_challengers.bytes_sent(job))
    outputs = int(sent) + _SUM_BYTES * min(rows, picks * partitions)
    return Load(partitions, outputs, rows * (picks + others) * dim)
