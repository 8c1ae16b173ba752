"""What tasks see of outside sets. `jobs/outside` puts their rows in the shares, with no ID or attribute."""

from collections.abc import Mapping

import msgspec
import numpy as np
import pyarrow as pa

from medoid.jobs.tasks import Job, Pull

NAME = "outside"
"""The stage that prepares the sets."""
ROLE = "$role"
OWN, TARGET, GIVEN = range(3)


class Found(msgspec.Struct, frozen=True, array_like=True):
    """The report on one set."""

    index: int
    rows: int
    digest: str
    is_wide: bool
    """The snapshot's type would round it, so it stays float32."""

    @property
    def pull(self) -> Pull:
        return Pull(NAME, (self.index, self.index + 1))


def found(job: Job) -> Mapping[str, Found]:
    """Of the job that `hosting` makes."""
    return job.options.get(NAME, {})


def cited(job: Job) -> dict[str, str]:
    return {role: f"{each.rows} rows, digest {each.digest}" for role, each in found(job).items()}


def in_role(share: pa.Table | None, role: int) -> np.ndarray:
    assert share is not None
    return share[ROLE].to_numpy() == role if ROLE in share.column_names else np.full(len(share), role == OWN)
