"""The last two rounds. Each row takes its best *offer* of a representative, and whichever is taken is kept.

Every offer has been measured exactly. So a dropped row has a kept row within the threshold, however
the offers were found.
"""

import math
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.jobs.dedup import sightings
from medoid.jobs.regions import numbering
from medoid.jobs.regions.numbering import ROW
from medoid.jobs.tasks import Inputs, Job, Output, Task, text_bytes
from medoid.rows.schema import ID

ROUNDS = 3
OTHER = "$other"
"""The number of the row that is offered."""
OFFER_BYTES = 1024  # for each row of a range, or more if its IDs are long


class Tally(msgspec.Struct, frozen=True, array_like=True):
    points: int
    kept: int
    kept_probes: list[int]
    copied_probes: list[int]
    """Those that have a kept copy in this range."""


def offers(
    inputs: Inputs,
    rows: pa.Table,
    row: np.ndarray,
    others: pa.Table,
    other: np.ndarray,
    cosine: np.ndarray,
    merit: np.ndarray,
) -> pa.Table:
    columns = {ROW: rows[ROW].take(row), ID: rows[ID].take(row), OTHER: others[ROW].take(other)}
    offered = inputs.repeat(others[ID], other, columns[ID])
    return pa.table(columns | {"representative": offered, "cosine": cosine, "merit": merit})


def id_bytes_in(table: pa.Table) -> int:
    return text_bytes(table[ID]) + text_bytes(table["representative"])


def by_range(job: Job, table: pa.Table, ranges: int) -> Output:
    """A bucket for each range, with the offers to its rows. It reports the bytes of their IDs."""
    bucket = numbering.range_of(job, table[ROW].to_numpy(), ranges)
    return numbering.in_buckets(table, bucket, ranges, id_bytes_in(table))


def choose(job: Job, task: Task, inputs: Inputs) -> Output:
    """A bucket for each range, with one choice of each of its rows that was chosen; then all choices."""
    ranges, table = msgspec.msgpack.decode(task.params), inputs.joined("offers").combine_chunks()
    row, other = table[ROW].to_numpy(), table[OTHER].to_numpy()
    order = np.lexsort((numbering.lots(job, other), ~table["merit"].to_numpy(), row))
    chosen = order[np.diff(row[order], prepend=-1) != 0]
    dropped = chosen[row[chosen] != other[chosen]]
    claims = dropped[np.unique(other[dropped], return_index=True)[1]]
    counts = np.bincount(numbering.range_of(job, other[claims], ranges), minlength=ranges)
    offsets = np.cumsum([0, *counts, len(chosen)])
    return Output(table.take(np.append(claims, chosen)), msgspec.msgpack.encode(len(chosen)), offsets)


def settle(job: Job, task: Task, inputs: Inputs) -> Output:
    choices, probed = inputs.joined("choices"), inputs.joined("probed")
    row = choices[ROW].to_numpy()
    kept = row == choices[OTHER].to_numpy()
    kept[row.searchsorted(inputs.joined("claims")[OTHER].to_numpy())] = True
    answer = {
        "id": choices[ID],
        "kept": kept,
        "representative": pc.if_else(kept, choices[ID], choices["representative"]),
        "similarity": np.where(kept, 1.0, choices["cosine"].to_numpy()),
    }
    probed = probed.filter(kept[row.searchsorted(probed[ROW].to_numpy())])
    itself, copied = sightings.seen(probed[OTHER].to_numpy(), probed["merit"].to_numpy())
    return Output(pa.table(answer), msgspec.msgpack.encode(Tally(len(row), int(kept.sum()), itself, copied)))


def figures(job: Job, reports: Sequence[bytes]) -> dict[str, Any]:
    tallies = [msgspec.msgpack.decode(report, type=Tally) for report in reports]
    points, kept = sum(each.points for each in tallies), sum(each.kept for each in tallies)
    probes = {probe for each in tallies for probe in each.kept_probes}
    copied = len(probes.intersection(probe for each in tallies for probe in each.copied_probes))
    # Laplace's rule, so that finding none among a few does not pass for certainty.
    share, tried = (copied + 1) / (len(probes) + 2), max(len(probes), 1)
    return {
        "rounds": ROUNDS,
        "points": points,
        "rows": points,
        "kept": kept,
        "copies_left_estimate": round(kept * copied / tried),
        "copies_left_error": math.ceil(math.sqrt(share * (1 - share) * kept * (kept - len(probes)) / tried)),
    }
