"""The IDs in the outputs that a stage names as its `final_picks`."""

from collections.abc import Sequence

import pyarrow as pa

from medoid.jobs.parts import unpack
from medoid.jobs.shares import strata
from medoid.rows.schema import ID


def without_vectors(output: pa.Table) -> pa.Table:
    """What leaves the node that holds it."""
    (picks,) = unpack(output).values()
    return picks.select([name for name in picks.column_names if name in (ID, *strata.RANK)])


def ranked(parts: Sequence[pa.Table]) -> pa.Table:
    return strata.in_order(pa.concat_tables(parts))
