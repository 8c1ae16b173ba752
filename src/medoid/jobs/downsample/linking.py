"""The first round: rows go to their regions, and each region links them to its own rows.

A row is linked to its nearest, and then to its nearest among ever fewer hubs. So a few dozen edges serve it
however thinly its surroundings are kept.
"""

import msgspec
import numpy as np
import pyarrow as pa

from medoid.greedy.graph import ROUGH, Graph, Picks
from medoid.jobs.downsample import edges
from medoid.jobs.downsample.edges import LEVEL_BITS, LOSS_BITS, as_graph, loss_code, packed
from medoid.jobs.parts import pack, unpack
from medoid.jobs.regions import atlas, numbering, sampling
from medoid.jobs.regions.atlas import STOPS, Atlas
from medoid.jobs.regions.numbering import ROW
from medoid.jobs.regions.stages import rows_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Task
from medoid.kernels import search
from medoid.kernels.codes import Codes, Space
from medoid.rows.schema import VECTOR, to_matrix

PROBES = 2_048
ONE_DISTRICT, DISTRICT = 4_400_000, 850_000
"""Arrivals. A district among several also gets its rows' edges from the other regions that they visit."""
EDGES = 18
"""About how many an arrival has."""
_ANY_REACH = 2.0
_STRIDE = 5
_NEAREST, _NEAREST_AWAY, _NEAREST_FAR = 10, 4, 2
_TOO_FINE = 30  # hubs for each row that is kept. A guest's nearest among so many would hardly ever be
_FINE = 4  # hubs count as far once so many rows are kept for each


class Linked(msgspec.Struct, frozen=True, array_like=True):
    levels: list[int]
    lists: int
    edges: int
    """Both as sent, with every copy."""


def districts_of(loads: list[int]) -> np.ndarray:
    """For each task of regions. A *district* is as many neighbouring regions as one task can pick in."""
    room, filled = ONE_DISTRICT if sum(loads) <= ONE_DISTRICT else DISTRICT, 0
    starts = np.zeros(len(loads), bool)
    for task, load in enumerate(loads):
        starts[task] = task > 0 and filled + load > room
        filled = load if starts[task] else filled + load
    return starts.cumsum()


def memory_for(job: Job, arrivals: int) -> int:
    return rows_bytes(job, arrivals) + 56 * EDGES * arrivals


def draw_map(job: Job, task: Task, inputs: Inputs) -> Output:
    """It reports the load of each task of regions."""
    (regions, points), sample = msgspec.msgpack.decode(task.params), sampling.shuffled(job, inputs)
    drawn = atlas.draw(to_matrix(sample[VECTOR]), regions, points, _ANY_REACH, inputs.threads)
    return Output(
        pack(drawn.parts() | {"probes": sample[:PROBES]}), msgspec.msgpack.encode(drawn.loads.tolist())
    )


def route(job: Job, task: Task, inputs: Inputs) -> Output:
    rows, drawn = numbering.counted(job, task, inputs), Atlas.of(unpack(inputs.table("map")))
    lots = numbering.lots(job, rows[ROW].to_numpy())
    districts = inputs.once(STOPS, lambda: districts_of(drawn.loads.tolist()))
    sent, offsets = drawn.send(rows, lots, _ANY_REACH, inputs.threads, districts)
    return Output(sent, offsets=offsets)


def link(job: Job, task: Task, inputs: Inputs) -> Output:
    """A bucket for each district, with the edges of every row that lives in it or visits it.

    An edge has its site's number, the level at which this region alone would pick that site, and the loss.
    """
    (share, districts), rows = msgspec.msgpack.decode(task.params), inputs.joined("rows")
    inputs.require(memory_for(job, len(rows)))
    rows, none = rows.combine_chunks(), np.empty(0, np.int64)
    vectors, numbers, found = to_matrix(rows[VECTOR]), rows[ROW].to_numpy(), [(none, none, none, none)]
    for own, visitors in atlas.arrivals(rows):
        places = np.append(own[np.argsort(numbering.lots(job, numbers[own]))], visitors)
        space = Space.around((arrived := vectors[places])[: len(own)], True)
        links, level = _links(space.encode(arrived, inputs.threads), len(own), share, inputs.threads)
        sites = (numbers[places] << LEVEL_BITS | level) << LOSS_BITS
        found.append(
            (places, links.end - links.begin, sites[links.row] | loss_code(2 * links.loss), level[: len(own)])
        )
    places, counts, listed, levels = map(np.concatenate, zip(*found, strict=True))
    lists = pa.LargeListArray.from_arrays(np.append(0, counts.cumsum()), listed)
    table = rows.select([ROW, atlas.SLOT]).take(places).append_column("edges", lists)
    stops = np.sort(rows[STOPS].combine_chunks().flatten().to_numpy().reshape(-1, atlas.VISITS)[places])
    place, stop = np.nonzero(np.diff(stops, prepend=-1))
    order, offsets = numbering.by_bucket(stops[place, stop], districts)
    report = Linked(edges.counted(levels), len(place), int(counts[place].sum()))
    return Output(table.take(place[order]), msgspec.msgpack.encode(report), offsets)


def _links(codes: Codes, own: int, share: float, threads: int) -> tuple[Graph, np.ndarray]:
    """Each arrival with its sites, which are among the first `own`, and each arrival's level."""
    sites, found, at_home = np.arange(own), list[np.ndarray](), list[np.ndarray]()
    while len(sites):
        is_fine = len(sites) * _FINE > share * own
        row, site, code = _nearest(codes[:own], codes, sites, _NEAREST if is_fine else _NEAREST_FAR, threads)
        found.append(packed(row, site, code)[row != site])
        at_home.append(packed(site, row, code).ravel())
        if is_fine and len(codes) > own and len(sites) < _TOO_FINE * share * own:
            guest, host, away = _nearest(codes[own:], codes, sites, _NEAREST_AWAY, threads)
            found.append(packed(guest + own, host, away).ravel())
            if len(sites) == own:  # the host may not have visited the guest's region
                found.append(packed(host, guest + own, away)[away < code[:, -1][host]])
        sites = _greedy(at_home[-1], own, max(len(sites) // _STRIDE, len(sites) > 1), threads).index
    picks, gain = _greedy(np.concatenate(at_home), own, own, threads), np.zeros(len(codes))
    gain[picks.index] = picks.gain
    return as_graph(np.concatenate(found), len(codes)), edges.level_of(gain)


def _nearest(
    points: Codes, codes: Codes, sites: np.ndarray, count: int, threads: int
) -> tuple[np.ndarray, ...]:
    index, distance = search.top(points, codes[sites], min(count, len(sites)), threads)
    return np.arange(len(points))[:, None], sites[index], loss_code(distance)


def _greedy(by_site: np.ndarray, rows: int, k: int, threads: int) -> Picks:
    ones = np.ones(rows, np.float32)
    return as_graph(by_site, rows).greedy(ones, ones, int(k), threads, ROUGH)
