"""The second round: each district runs greedy and swaps on its rows' edges. No vector is needed.

The rows that only visit it take part as well, so that two districts mostly agree about their border.
"""

from dataclasses import dataclass, replace
from functools import reduce

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.greedy.graph import Graph
from medoid.jobs.downsample import edges
from medoid.jobs.downsample.edges import LEVEL_BITS, LOSS_BITS, SURE, low
from medoid.jobs.downsample.linking import districts_of
from medoid.jobs.parts import unpack
from medoid.jobs.regions import numbering
from medoid.jobs.regions.atlas import SLOT, Atlas
from medoid.jobs.regions.numbering import ROW
from medoid.jobs.tasks import Inputs, Job, Output, Task

_SWAP_PASSES = 3
_GUESSES = 8
_DOUBT = 4  # levels from one guess to the next. A region's own level is a poor guide: journal/downsample.md
_LISTS_AT_ONCE = 1 << 17


def memory_for(lists: int, listed: int) -> int:
    return 72 * lists + 24 * listed + 64 * min(listed, 20 * _LISTS_AT_ONCE) + 2**25


@dataclass(frozen=True)
class _District:
    numbers: np.ndarray
    """Of its rows and visitors, in the order that breaks ties."""
    home: np.ndarray
    """The shard of each."""
    is_own: np.ndarray
    graph: Graph
    loss: np.ndarray
    """What each is expected to lose to sites that the district does not see."""
    visits: tuple[np.ndarray, np.ndarray]
    """The row of each arrival, and its task of regions."""

    def ranked(self, threads: int) -> tuple[np.ndarray, np.ndarray]:
        """Its own rows from the best down, and every row's level. Each shard's best is sure to be kept."""
        count = len(self.numbers)
        picks, level = (
            self.graph.greedy(np.ones(count, np.float32), self.loss, count, threads),
            np.zeros(count, np.int32),
        )
        level[picks.index] = edges.level_of(picks.gain)
        order = np.append(picks.index, np.delete(np.arange(count), picks.index))
        order = order[self.is_own[order]]
        level[order[np.unique(self.home[order], return_index=True)[1]]] = SURE
        return order[np.argsort((SURE - level[order]).astype(np.uint8), kind="stable")], level


def _guess(guesses: np.ndarray, row: np.ndarray, listed: np.ndarray, likely: int) -> None:
    """Lowers each guess at the rows' losses, by edges to sites out of sight.

    Such a site is kept in half of the guesses if its own region gave it the level `likely`.
    """
    level, lot = low(listed >> LOSS_BITS, LEVEL_BITS), (listed >> LEVEL_BITS + LOSS_BITS) % _GUESSES
    for number, loss in enumerate(guesses):
        kept = level + _DOUBT * ((lot + number) % _GUESSES) > likely + _DOUBT * (_GUESSES - 1) // 2
        np.minimum.at(loss, row[kept], edges.loss_of(listed[kept]))


def _district(job: Job, task: Task, inputs: Inputs, likely: int) -> _District:
    lists, drawn = inputs.joined("edges"), Atlas.of(unpack(inputs.table("map")))
    counts, slots = pc.list_value_length(lists["edges"]).to_numpy(), lists[SLOT].to_numpy()
    inputs.require(memory_for(len(lists), int(counts.sum())))
    at_home = np.flatnonzero(slots % 2 == 0)
    at_home = at_home[np.argsort(numbering.lots(job, lists[ROW].to_numpy()[at_home]))]
    numbers, home, everyone = lists[ROW].to_numpy()[at_home], slots[at_home] // 2, np.arange(len(at_home))

    def places_of(some: np.ndarray) -> np.ndarray:
        return pc.index_in(some, pa.array(numbers)).fill_null(-1).to_numpy()

    place, guesses = places_of(lists[ROW].to_numpy()), np.ones((_GUESSES, len(numbers)), np.float32)
    found, filled = np.empty(len(numbers) + counts.sum(), np.int64), len(numbers)
    found[:filled] = edges.packed(everyone, everyone, 0)
    for start in range(0, len(lists), _LISTS_AT_ONCE):
        some = slice(start, start + _LISTS_AT_ONCE)
        listed, row = pc.list_flatten(lists["edges"][some]).to_numpy(), place[some].repeat(counts[some])
        site = places_of(listed >> LEVEL_BITS + LOSS_BITS)
        unseen = np.flatnonzero(site < 0)
        _guess(guesses, row[unseen], listed[unseen], likely)
        seen = edges.packed(site, row, low(listed, LOSS_BITS))[site >= 0]
        found[filled : (filled := filled + len(seen))] = seen
    loss = reduce(np.add, guesses) / np.float32(_GUESSES)
    is_own = districts_of(drawn.loads.tolist())[drawn.task[home]] == task.index
    graph = edges.as_graph(found[:filled], len(numbers))
    return _District(numbers, home, is_own, graph, loss, (place, drawn.task[slots // 2]))


def rank(job: Job, task: Task, inputs: Inputs) -> Output:
    """It only reports its rows' levels, from which the plan gives each district its share of the picks."""
    own, level = _district(job, task, inputs, msgspec.msgpack.decode(task.params)).ranked(inputs.threads)
    return Output(pa.table({ROW: own[:0]}), msgspec.msgpack.encode(edges.counted(level[own])))


def pick(job: Job, task: Task, inputs: Inputs) -> Output:
    """A bucket for each task of regions, with the kept rows that arrived there."""
    likely, last, keep, tasks = msgspec.msgpack.decode(task.params)
    district = _district(job, task, inputs, likely)
    (own, level), graph, loss = district.ranked(inputs.threads), district.graph, district.loss
    is_fixed = ~district.is_own | (level == SURE)
    given = graph.only(np.flatnonzero(is_fixed & (level > min(last, SURE - 1))))
    np.minimum.at(loss, given.row, given.loss)
    picks, free = own[:keep], replace(graph, end=np.where(is_fixed, graph.begin, graph.end))
    moves = ~is_fixed[picks]
    picks[moves] = free.swapped(
        np.ones(len(loss), np.float32), loss, picks[moves], _SWAP_PASSES, inputs.threads
    )
    is_kept, (row, went_to) = np.zeros(len(loss), bool), district.visits
    is_kept[picks] = True
    kept = pa.table({ROW: district.numbers[row[is_kept[row]]]})
    return numbering.in_buckets(kept, went_to[is_kept[row]], tasks)
