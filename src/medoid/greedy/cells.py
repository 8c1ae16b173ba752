"""Cells of a set of sites, so that a search for near pairs can leave most pairs out."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import product

import numpy as np

from medoid.greedy.demand import Demand
from medoid.greedy.evidence import Hubs
from medoid.greedy.tuning import TUNING
from medoid.greedy.urn import Urn
from medoid.kernels import search, sketches
from medoid.kernels.codes import Codes, Sketch, scramble, spread
from medoid.kernels.search import Probes

_MOST_CELLS = 4096
_TRAINING_ROWS, _ROUNDS = 24, 3
_CROWDED = 16  # times the mean size
_TRIAL_ROWS, _TRIAL_SITES, _TRIAL_EDGES = 512, 4096, 4
_TRIAL_HUBS, _TRIAL_POINTS, _NEIGHBOURS = 256, 2048, 16
_REAL_HUBS = 8  # rows of hubs in a trial, which then has none about once in 3,000 times
_LEAST_HUB_ROWS = 3
_BANDS, _BLOCK_ROWS, _BLOCK_SITES = 16, 256, 4096
_TRIAL_CELLS, _MIDDLE_SHARE = 128, 1 / 8  # the largest has under 0.1 of usual rows, and 0.5 of such ones


@dataclass(frozen=True)
class Search:
    """Searches for some points, each of which meets the sites of some near cells. With no cells, all."""

    points: Codes
    threads: int
    centres: Codes | None = None
    visits: tuple[np.ndarray, ...] = ()
    """Each point's nearest cell; and the cell and the point of each visit."""
    sketch: Sketch | None = None
    """The centres lie on its axes."""
    is_sure: bool = False
    """Whether a sketch may hide no pair."""

    @staticmethod
    def of(points: Codes, sites: Codes, pairs: float, threads: int) -> "Search":
        """For the nearest sites, in about so many distances. Each point visits as many cells."""
        share = pairs / max(len(points) * len(sites), 1)
        count = min(_cell_count(points, sites, pairs), int(TUNING.visits / max(share, 1e-9)))
        if share >= TUNING.dense_share or count < 2:
            return Search(points, threads)
        sketch = sites.sketch or points.sketch
        rough, sites = (sketches.narrow(each, sketch, threads) for each in (points, sites))
        centres = k_means(sites, count, threads)
        visits = max(round(share * len(centres) * (1 - TUNING.cell_share)), 1)
        visited = search.top(rough, centres, visits, threads)[0]
        visitor = np.arange(len(points), dtype=np.int32).repeat(visits)
        return Search(points, threads, centres, (visited[:, 0].copy(), visited.ravel(), visitor), sketch)

    @staticmethod
    def within(
        demand: Demand, limit: np.ndarray, sites: Codes, pairs: float, threads: int, hubs: Hubs
    ) -> "Search":
        """For the sites within each row's limit, in at most so many distances: fewer if those find most.

        It takes more if most of a hub's rows would not meet it otherwise, be they made up or real.
        """
        is_sure = hubs.radius > 0 or not demand.objective.smooth  # a pair at a threshold gains as much as any
        sketch = None if is_sure else demand.codes.sketch
        plain = Search(demand.codes, threads, None, (), sketch, is_sure)
        points, radius = demand.codes, hubs.radius if hubs.places and not hubs.is_beside_given else 0
        size, trial = len(points) * len(sites), spread(np.flatnonzero(limit > 0), _TRIAL_ROWS)
        count = min(_cell_count(points, sites, pairs), math.isqrt(TUNING.visits * len(sites) // 2))
        is_cheap = size <= min(pairs / TUNING.dense_share, math.inf if radius else TUNING.least_pairs / 4)
        if is_cheap or count < 2 or not len(trial):
            return plain
        centres, rows = k_means(plain._narrow(sites), count, threads), points[trial]
        to_cells = search.distances(centres, plain._narrow(rows))
        limit = np.minimum(limit, to_cells.max())
        stretches = _stretches(to_cells, limit[trial])
        ordered = np.sort(stretches, axis=None)
        share = (pairs - len(points) * len(centres)) / (np.count_nonzero(limit) or 1) / len(sites)
        stretch = ordered[int(min(max(share, 0), 1) * (len(ordered) - 1))]

        def needed(hubs: Codes, ends: Codes, limit: np.ndarray | np.float32) -> float:
            needs = _stretches(search.distances(centres, ends), limit)
            return enough(needs[search.nearest(hubs, centres)[0], np.arange(len(hubs))])

        if radius:
            stretch = max(stretch, needed(*spokes(sites, radius), np.float32(radius)))
        else:
            some = sites[spread(np.arange(len(sites)), _TRIAL_SITES)]
            # A few edges of each row, or those with very many would decide.
            site, distance = search.top(rows, some, _TRIAL_EDGES, threads)
            is_edge = distance < limit[trial, None]
            cell = search.nearest(plain._narrow(some), centres, threads)[0]
            needs = stretches[cell[site[is_edge]], is_edge.nonzero()[0]]
            if np.count_nonzero(needs) >= _NEIGHBOURS:
                stretch = min(stretch, enough(needs, TUNING.edge_recall))
        for count in _trial_sizes(demand, hubs):
            if count > TUNING.dense_share * demand.urn.count:
                return plain
            if ordered.searchsorted(stretch) > TUNING.dense_share * len(ordered):
                break
            real = _real_spokes(demand, limit, sites, hubs, count, threads)
            need = max((needed(sites[hub], points[row], limit[row]) for hub, row in real), default=0)
            if need <= stretch:
                break
            stretch = need
        if ordered.searchsorted(stretch) > TUNING.dense_share * len(ordered):
            return plain
        slack, cells = limit * np.float32(2 * stretch), np.arange(len(centres))
        visits = search.near_groups(plain._narrow(points), centres, cells, float(stretch), slack, threads)
        return replace(plain, centres=centres, visits=visits)

    def meeting(self, sites: Codes, site: np.ndarray) -> "Search":
        """In which each point is sure to meet that one of the sites. The visits must be in order of cell."""
        if self.centres is None:
            return self
        home, visited, visitor = self.visits
        cell = search.nearest(self._narrow(sites), self.centres, self.threads)[0][site]
        away = np.flatnonzero(cell != home).astype(np.int32)
        away = away[search.sort_by_cell(cell[away], len(self.centres))]
        cells = np.arange(len(self.centres), dtype=np.int32)
        # There are far more visits than points, so each cell's are only searched.
        runs = np.split(visitor, visited.searchsorted(cells[1:]))
        for place, more in enumerate(np.split(away, cell[away].searchsorted(cells[1:]))):
            run = runs[place]
            at = run.searchsorted(more)
            if (lacks := at == run.searchsorted(more, "right")).any():
                runs[place] = np.insert(run, at[lacks], more[lacks])
        return replace(self, visits=(home, cells.repeat(list(map(len, runs))), np.concatenate(runs)))

    def probes(self, sites: Codes, own: np.ndarray | None = None) -> Probes | None:
        """`own` has the point that each site was made from, or -1."""
        if self.centres is None or len(sites) * len(self.points) < 2 * TUNING.cell_size * len(self.visits[1]):
            return None
        cells, own = len(self.centres), np.full(len(sites), -1) if own is None else own
        # A site that has its point's code has its cell too. But the point may have been rounded on its way.
        cell, is_new = self.visits[0][own], (own < 0) | (self.points.scale[own] != sites.scale)
        if sites.values.dtype != np.int8:
            is_new |= self.points.values[own, 0] != sites.values[:, 0]
        rough = self._narrow(sites)
        if 4 * np.count_nonzero(is_new) > 3 * len(sites):
            cell = search.nearest(rough, self.centres, self.threads)[0]
        else:
            cell[is_new] = search.nearest(rough[np.flatnonzero(is_new)], self.centres, self.threads)[0]
        # No cell can part copies of one point, and one of them does for all.
        crowd = np.flatnonzero(np.bincount(cell)[cell] > _CROWDED * (len(sites) // cells + 1))
        cell[np.delete(crowd, _first_copies(sites[crowd]))] = cells
        return Probes(cells, cell, *self.visits[1:])

    def top(self, sites: Codes, count: int) -> tuple[np.ndarray, np.ndarray]:
        top = search.top if self.is_sure else sketches.top
        return top(self.points, sites, count, self.threads, self.probes(sites))

    def _narrow(self, codes: Codes) -> Codes:
        return sketches.narrow(codes, self.sketch, self.threads)


def _cell_count(points: Codes, sites: Codes, pairs: float) -> int:
    for_cells = pairs * TUNING.cell_share
    affordable = min(for_cells / (len(points) + len(sites) + 1), math.sqrt(for_cells / 128), _MOST_CELLS)
    return int(min(affordable, len(sites) / TUNING.cell_size)) + 1


def _stretches(to_cells: np.ndarray, limit: np.ndarray | np.float32) -> np.ndarray:
    """How unlikely each cell is to hold a site within each point's limit. The nearest cell has 0."""
    least = to_cells.min(axis=0)
    return np.where(to_cells > least, to_cells / (least + 2 * limit + np.float32(1e-30)), 0)


def near(
    points: Codes, sites: Codes, pairs: float, threads: int, spare: int = 0
) -> tuple[np.ndarray, np.ndarray]:
    """Each point's nearest site and its squared distance, as far as so many distances tell.

    Looking for `spare` more makes a sketch miss fewer.
    """
    index, distance = Search.of(points, sites, pairs, threads).top(sites, 1 + spare)
    index, distance, lost = index[:, 0], distance[:, 0], np.flatnonzero(index < 0)
    index[lost], distance[lost] = search.nearest(points[lost], sites, threads)
    return index, distance


def sketched_if_safe(
    rows: Codes, sites: Codes, pairs: float, threads: int, axes: Codes | None = None, picks: int | None = None
) -> list[Codes]:
    """With sketches, for searches that must find most rows' nearest picks."""
    is_safe = sketches.may_pay(rows, sites, pairs) and suit_cells(rows, threads)
    return sketches.sketched(rows, sites, pairs, threads, axes, picks) if is_safe else [rows, sites]


def suit_cells(rows: Codes, threads: int) -> bool:
    """Rows of rare topics may suit no cell. They gather in one in the middle, and there meet their like.

    A few axes would scatter them, and that loses up to a tenth of the gain.
    """
    trial = rows[spread(np.arange(len(rows)), 2 * _TRIAL_CELLS * _TRAINING_ROWS)]
    cell = search.nearest(trial[1::2], k_means(trial[::2], _TRIAL_CELLS, threads), threads)[0]
    return bool(np.bincount(cell).max() < _MIDDLE_SHARE * len(cell))


def k_means(points: Codes, count: int, threads: int) -> Codes:
    """At most `count` centres, fitted to a sample."""
    rows = spread(np.arange(len(points)), count * _TRAINING_ROWS)
    sample = points[rows[np.argsort(scramble(rows))]]
    centres = sample[:count]
    for _ in range(_ROUNDS):
        centres = recentred(sample, *search.nearest(sample, centres, threads), threads)
    return centres


def recentred(points: Codes, cell: np.ndarray, distance: np.ndarray, threads: int) -> Codes:
    """The centres of the cells that hold any point. `distance` is to the last centres.

    A mean of far-flung rows lies near the middle of all, and would draw every row that has no good cell. So
    each is moved back out, to where its rows lie.
    """
    sizes = np.bincount(cell)
    means, used = points.means(cell, len(sizes), None, threads), sizes > 0
    middle = means.means(np.zeros(len(means), np.int32), 1, sizes[used])
    variance = np.bincount(cell, distance)[used] / (2 * sizes[used])
    stretch = np.sqrt(1 + variance / (search.distances(means, middle)[:, 0] + variance / 16 + 1e-38))
    return means.like(
        middle.floats() + (means.floats() - middle.floats()) * stretch.astype(np.float32)[:, None]
    )


def spokes(points: Codes, radius: float) -> tuple[Codes, Codes]:
    """Some of the points as hubs, and a made-up spoke at that squared distance from each.

    A spoke lies as a neighbour would, if it were tied to the hub more closely. The neighbours are those just
    past the radius, so each part of the data gives its own spread.
    """
    order = np.argsort(scramble(np.arange(min(len(points), 4 * _TRIAL_POINTS))))
    some = spread(np.arange(len(points)), len(order))[order]
    hubs, others = points[some[:_TRIAL_HUBS]], points[some[-_TRIAL_POINTS:]]
    distance, count = search.distances(hubs, others), min(_NEIGHBOURS, len(others))
    # The bits of a distance sort as it does, and no two keys are equal.
    keys = np.where(distance > radius, distance, np.float32(np.inf)).view(np.int32).astype(np.int64) << 32
    nearest = np.sort(np.partition(keys | np.arange(len(others)), count - 1, axis=1)[:, :count]) & 0xFFFFFFFF
    typical = np.maximum(distance[np.arange(len(hubs)), nearest[:, count // 2]], np.float32(radius))
    tie = (1 - np.float32(radius) / typical)[:, None]
    middle = others[nearest.ravel()].means(np.arange(len(hubs)).repeat(count), len(hubs)).floats()
    across = others[nearest[:, -1]].floats() - others[nearest[:, count // 2]].floats()
    return hubs, hubs.like(middle + tie * (hubs.floats() - middle) + np.sqrt((1 - tie * tie) / 2) * across)


def _trial_sizes(demand: Demand, hubs: Hubs) -> list[int]:
    """So many rows that a few belong to hubs, if hubs gain much in all.

    The second trial is for when the first has shown that the cells hide hubs. A few may all be easy ones.
    """
    if not (hubs.places and (rows := demand.urn.count)):
        return []
    count = math.ceil(_REAL_HUBS / hubs.places / max(hubs.gain / demand.left, _LEAST_HUB_ROWS / rows))
    more = min(8 * count, rows // 64)
    return [count, more] if more > count else [count]


def _real_spokes(
    demand: Demand, limit: np.ndarray, sites: Codes, hubs: Hubs, count: int, threads: int
) -> Iterator[tuple[np.ndarray, np.ndarray]]:
    """The sites and rows of some edges: of the best sites, and then of others that are above par.

    Made-up spokes lie as usual neighbours do, but real ones may come from other sources. So `count` rows meet
    every site. The sites that they find then meet every row.
    """
    trial = demand.urn.draw(count)[0]
    suspects = _nearest_by_band if hubs.is_beside_given else _nearest_two
    if not len(found := suspects(demand.codes[trial], limit[trial], sites, threads)):
        return
    gain = replace(demand, own=np.full(len(demand), -1)).rough_gains(sites[found], threads)
    found, strong = found[np.argsort(-gain, kind="stable")], np.count_nonzero(gain >= hubs.par)
    best, others = np.split(found[: strong if hubs.is_beside_given else None], [2 * _REAL_HUBS])
    for some in filter(len, (best, spread(others[: max(strong - len(best), 0)], 2 * _REAL_HUBS))):
        rows = []
        for each in some:
            to_hub = search.distances(sites[each : each + 1], demand.codes, threads)[0]
            near = np.flatnonzero(to_hub < limit)
            gains = demand.weight[near] * (demand.loss[near] - demand.objective.loss(to_hub[near]))
            rows.append(near[Urn(gains).draw(4 * _NEIGHBOURS)[0]])
        if any(map(len, rows)):
            yield some.repeat(list(map(len, rows))), np.concatenate(rows)


def _nearest_two(rows: Codes, limit: np.ndarray, sites: Codes, threads: int) -> np.ndarray:
    """The sites that are among some row's two nearest, within its limit."""
    site, distance = search.top(rows, sites, 2, threads)
    is_edge = (distance < limit[:, None]).all(axis=1)
    # A row's nearest site may be itself.
    is_edge |= (distance[:, 0] < limit) & (distance[:, 0] > limit / 16)
    return np.unique(site[is_edge[:, None] & (distance < limit[:, None])])


def _nearest_by_band(rows: Codes, limit: np.ndarray, sites: Codes, threads: int) -> np.ndarray:
    """The sites that are some row's nearest in one of the equal bands of distance up to its limit.

    A row's near copies are nearer than its hub. But however many they are, they fill only their own bands.
    """
    least = np.full(len(rows) * _BANDS, none := np.iinfo(np.int64).max)
    for top, left in product(range(0, len(rows), _BLOCK_ROWS), range(0, len(sites), _BLOCK_SITES)):
        some = slice(top, top + _BLOCK_ROWS)
        block = search.distances(rows[some], sites[left : left + _BLOCK_SITES], threads)
        edges = np.flatnonzero(block < limit[some, None])
        distance, (row, site) = block.ravel()[edges], np.divmod(edges, block.shape[1])
        band = (distance / limit[some][row] * _BANDS).astype(np.int64)
        # The bits of a distance sort as it does.
        keys = distance.view(np.int32).astype(np.int64) << 32 | left + site
        np.minimum.at(least, (top + row) * _BANDS + band.clip(0, _BANDS - 1), keys)
    is_edge = (least < none).reshape(-1, _BANDS)
    is_edge[:, 0] &= is_edge[:, 1:].any(axis=1)  # a row that meets only itself is no spoke
    return np.unique(least[is_edge.ravel()] & 0xFFFFFFFF)


def enough(needs: np.ndarray, share: float = TUNING.recall) -> float:
    """What meets most of the needs that are not zero. Spokes that stay at home may all be easy ones."""
    needs = np.sort(needs[needs > 0])
    return needs[int(share * (len(needs) - 1))] if len(needs) else 0


def _first_copies(codes: Codes) -> np.ndarray:
    """The first of each set of equal rows, found by a 64-bit fingerprint."""
    words = codes.values.view(np.uint32)
    factors = scramble(np.arange(words.shape[1]))
    fingerprint = np.einsum("ij,j->i", words, factors) + codes.scale.view(np.uint32)
    return np.unique(fingerprint, return_index=True)[1]
