"""Whether regions would keep far too many rows, so that all rows should be one region if they can.

That happens when most rows have many copies, scattered over many regions. See journal/dedup.md.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
import pyarrow as pa

from medoid.jobs.regions.atlas import Atlas
from medoid.jobs.regions.numbering import ROW
from medoid.jobs.tasks import Job
from medoid.kernels.codes import total

_ONE_REGION = 1 << 50  # multiplications, or about two hours of one core
_TOO_MANY = 1.15
_MENDED_BY_VISITS = 3  # copies


def may_do_without(job: Job, points: int) -> bool:
    return points**2 * max(job.schema.dim, 64) <= _ONE_REGION


def copies_of_probes(
    drawn: Atlas, rows: pa.Table, probes: pa.Table, row: np.ndarray, probe: np.ndarray, threads: int
) -> list[list[int]]:
    """For each probe, how many of these pairs are with itself, with others, and with others at its home."""
    row, probe = np.divmod(np.unique(row * len(probes) + probe), len(probes))
    is_other = rows[ROW].to_numpy()[row] != probes[ROW].to_numpy()[probe]
    distinct, place = np.unique(row, return_inverse=True)
    at_home = drawn.homes(rows.take(distinct), threads)[place] == drawn.homes(probes, threads)[probe]
    marks = ~is_other, is_other, is_other & at_home
    return [np.bincount(probe[each], minlength=len(probes)).tolist() for each in marks]


def cost_too_much(reports: Sequence[Any], points: int, heads: int) -> bool:
    """Greedy keeps about one in (1 + c)^0.75 of the rows that have c copies each.

    Each report has `copies_of_probes`, and how many rows are near no head, one and several. A sample chose
    the heads, which is as good as greedy only if their piles lie apart.
    """
    of_probes, of_piles = zip(*reports, strict=True)
    (counts, copies, at_home), (_, in_one, in_two) = np.sum(of_probes, axis=0), np.sum(of_piles, axis=0)
    kept = np.append(counts * points / len(counts) / _to_three_quarters(1 + copies), heads)
    excess = _to_three_quarters((_MENDED_BY_VISITS + copies) / (_MENDED_BY_VISITS + at_home))
    excess = np.append(excess, 1 + in_two / max(in_one + in_two, 1))
    return total(kept * excess) > _TOO_MANY * total(kept)


def _to_three_quarters(values: np.ndarray) -> np.ndarray:
    """Unlike a power, a root has the same bits on any CPU."""
    return values / np.sqrt(np.sqrt(values))
