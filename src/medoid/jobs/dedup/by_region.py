"""The first round: rows go to their regions, and each region covers its own."""

import msgspec
import numpy as np
import pyarrow as pa

from medoid.jobs.dedup import piles
from medoid.jobs.dedup.copies import Rows
from medoid.jobs.dedup.covering import cover, room_for
from medoid.jobs.dedup.covering_all import cover_all
from medoid.jobs.dedup.offers import by_range, offers
from medoid.jobs.dedup.options import RANK, best_first, finder_of, own_rows, prefers
from medoid.jobs.parts import pack, unpack
from medoid.jobs.regions import atlas, numbering, sampling
from medoid.jobs.regions.atlas import Atlas
from medoid.jobs.regions.numbering import ROW
from medoid.jobs.regions.stages import rows_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Task
from medoid.kernels.codes import Space
from medoid.rows.schema import VECTOR, to_matrix

_PAIR_BYTES = 64
_LARGE_REGION = 150_000


def memory_for(job: Job, arrivals: int, largest: int = _LARGE_REGION) -> int:
    """Of a task of regions: its rows, and the pairs of its `largest` region."""
    return rows_bytes(job, arrivals) + room_for(min(arrivals, largest)) * _PAIR_BYTES


def draw_map(job: Job, task: Task, inputs: Inputs) -> Output:
    """It reports the load of each task of regions."""
    regions, points = msgspec.msgpack.decode(task.params)
    sample, heads = sampling.shuffled(job, inputs), inputs.table("heads")
    free = np.delete(to_matrix(sample[VECTOR]), piles.members(job, sample, heads, inputs.threads)[0], axis=0)
    share, reach = (len(free) + 1) / (len(sample) + 1), finder_of(job, 1).reach
    drawn = atlas.draw(free, round(share * regions), share * points, reach, inputs.threads)
    parts = drawn.parts() | {"heads": heads, "probes": sample[-piles.PROBES :]}
    return Output(pack(parts), msgspec.msgpack.encode(drawn.loads.tolist()))


def route(job: Job, task: Task, inputs: Inputs) -> Output:
    parts, rows, threads = unpack(inputs.table("map")), own_rows(job, task, inputs), inputs.threads
    drawn = Atlas.of(parts)
    if len(staying := piles.members(job, rows, parts["heads"], threads)[0]):
        rows = rows.take(np.delete(np.arange(len(rows)), staying))
    lots = numbering.lots(job, rows[ROW].to_numpy())
    sent, offsets = drawn.send(rows, lots, finder_of(job, threads).reach, threads)
    return Output(sent, offsets=offsets)


def cover_regions(job: Job, task: Task, inputs: Inputs) -> Output:
    (ranges, is_all), rows = msgspec.msgpack.decode(task.params), inputs.joined("rows")
    inputs.require(memory_for(job, len(rows), atlas.most_at_home(rows)))
    rows, nobody = rows.combine_chunks(), np.empty(0, np.int64)
    found = [(nobody, nobody, np.empty(0), nobody)]
    for own, visitors in atlas.arrivals(rows):
        found += _offers_of(job, rows, own, visitors, is_all, inputs.threads)
    row, other, cosine, merit = map(np.concatenate, zip(*found, strict=True))
    return by_range(job, offers(inputs, rows, row, rows, other, cosine, merit), ranges)


def _offers_of(
    job: Job, table: pa.Table, own: np.ndarray, visitors: np.ndarray, is_all: bool, threads: int
) -> list[tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray]]:
    """Of one region: to whom, of whom, their cosine, and the offer's merit."""
    vectors, rank, finder = to_matrix(table[VECTOR]), table[RANK].to_numpy(), finder_of(job, threads)
    own = own[best_first(job, rank[own], table[ROW].to_numpy()[own])]
    space = Space.around(at_home := vectors[own], True)
    rows, everyone = Rows.of(at_home, space, threads), np.arange(len(own))
    if is_all and not prefers(job):
        gain = np.bincount(pick := cover_all(rows, finder, room_for(len(own))), minlength=len(own))
    else:
        pick, gain = cover(rows, finder, room_for(len(own)), in_order=prefers(job))

    cosine, dropped = np.ones(len(own)), np.flatnonzero(pick != everyone)
    cosine[dropped] = finder.cosines(rows, dropped, rows, pick[dropped])
    pick = np.where(cosine >= finder.threshold, pick, everyone)  # the promise does not rest on the codes
    merit = rank[own] if prefers(job) else gain

    picks = np.flatnonzero(pick == everyone)
    guest, host, closeness = finder.nearest(Rows.of(vectors[visitors], space, threads), rows[picks], 1)
    guest, host = visitors[guest], picks[host]
    # The host may not have visited the guest's region, so it hears of the guest here.
    guest_merit = rank[guest] if prefers(job) else np.ones(len(guest), np.int64)
    return [
        (own, own[pick], cosine, merit[pick]),
        (guest, own[host], closeness, merit[host]),
        (own[host], guest, closeness, guest_merit),
    ]
