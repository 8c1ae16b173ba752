"""Narrow twins of long codes. A search meets most pairs only there, and measures the few near ones in full.

So every distance that it reports is true, and the pairs that it misses are faint ones.
journal/sketches.md has the trials.
"""

from dataclasses import replace

import numpy as np

from medoid.kernels import search
from medoid.kernels.axes import main_axes, narrowed, regret_of, rescaled
from medoid.kernels.codes import Codes, Sketch, spread
from medoid.kernels.search import Probes, Screen

_LEAST_WORK = 1 << 35  # pairs times dimensions that pay for the axes and the trial
_FITTED_ROWS, _ROUNDS = 2048, 2
_AXES = 128  # cells on 64 lose up to 0.008 of the gain, and 192 gain 0.002 for a third more time
_TRIAL_ROWS, _TRIAL_SITES, _NEIGHBOURS = 256, 2048, 4
_LEAST_SITES = 512
_RECALL = 0.6  # of the pairs at a row's very limit, which gain nothing. Nearer ones are far surer
_MOST_REGRET = 0.3  # real embeddings have 0.1. At 0.6 to 0.9 picks lose up to a fifth of their gain
_KEPT_GAIN, _LEAST_EDGES = 0.95, 16
_EDGE_SHARE = 1 / 400  # of the pairs in a usual search


def sketched(
    rows: Codes, sites: Codes, pairs: float, threads: int, axes: Codes | None = None, picks: int | None = None
) -> list[Codes]:
    """Both with sketches, if a trial says that searches of so many pairs in all would gain.

    `axes` are given if the rows must be put on those anyway. A search for so many final `picks` is stricter,
    and if those are few, the pairs that count lie far apart.
    """
    if not may_pay(rows, sites, pairs):
        return [rows, sites]
    dim, count = sites.values.shape[1], len(sites) + len(rows) * (rows is not sites)
    count *= axes is None
    fitted = _spread(sites if len(sites) >= _FITTED_ROWS else rows, _FITTED_ROWS)
    axes = axes or main_axes(fitted, threads, _AXES, _ROUNDS).first(_AXES)
    tried, others = _spread(rows, _TRIAL_ROWS), _spread(sites[1:], _TRIAL_SITES)
    near, distance = search.top(tried, others, _NEIGHBOURS, threads)
    if not distance.any():
        return [rows, sites]
    seen = search.distances(narrowed(tried, axes, threads), narrowed(others, axes, threads))
    shares = _shares(seen, near, distance)
    # Were nearly all edges to pass, so many pairs would. Where that is dear, a sketch tells little.
    passing = np.count_nonzero(seen <= shares[int(0.75 * len(shares))] * distance[:, -1:]) / distance.size
    cost = (len(axes) + 64) * (1 + dim * count / pairs) + passing * _EDGE_SHARE * _pair_cost(dim)
    if cost >= 0.75 * (dim + 64):
        return [rows, sites]
    if picks and regret_of(search.distances(tried, others, threads), seen)[0] >= _MOST_REGRET:
        return [rows, sites]
    if picks and (few := _NEIGHBOURS * picks) < len(others):
        near, distance = search.top(tried, others[:few], _NEIGHBOURS, threads)
        shares = _shares(seen, near, distance) if distance.any() else shares
    stretch = float(shares[int(_RECALL * len(shares))]) or 1.0
    twin = replace(sites, sketch=Sketch(narrowed(sites, axes, threads), axes, stretch))
    if rows is sites:
        return [twin, twin]
    return [replace(rows, sketch=Sketch(narrowed(rows, axes, threads), axes, stretch)), twin]


def _shares(seen: np.ndarray, near: np.ndarray, distance: np.ndarray) -> np.ndarray:
    """What is `seen` of the near pairs' squared distances, in order."""
    return np.sort(np.take_along_axis(seen, near, 1)[distance > 0] / distance[distance > 0].astype(float))


def may_pay(rows: Codes, sites: Codes, pairs: float) -> bool:
    """Whether that trial is worth making."""
    dim = sites.values.shape[1]
    is_long = pairs * dim >= _LEAST_WORK and len(rows) >= _FITTED_ROWS and len(sites) >= _LEAST_SITES
    return is_long and sketch_bytes(dim) > 0 and sites.values.dtype == np.int8 and not sites.sketch


def sketch_bytes(dim: int) -> int:
    """What a sketch adds to one row."""
    return (_AXES + 8) * (dim >= 3 * _AXES)


def narrow(codes: Codes, sketch: Sketch | None, threads: int) -> Codes:
    """As that sketch's rows are, if there is one."""
    if sketch is None:
        return codes
    if codes.sketch and codes.sketch.axes is sketch.axes:
        return codes.sketch.codes
    return narrowed(codes, sketch.axes, threads)


def alone(codes: Codes) -> Codes:
    """Their sketch, if they have one, to be searched without them. Near pairs are about as far apart."""
    return codes if codes.sketch is None else rescaled(codes.sketch.codes, codes.sketch.stretch)


def screen(points: Codes, sites: Codes, limit: np.ndarray, probes: Probes | None) -> Screen | None:
    """For `search.pairs`, unless too many would pass."""
    if not (sketch := points.sketch) or (pairs := _pairs(points, sites, probes)) < 1 << 20:
        return None
    others, tried = narrow(sites, sketch, 1), spread(np.arange(len(points)), _TRIAL_ROWS)
    some = spread(np.arange(len(sites)), 1021)
    seen, true = (
        search.distances(others[some], sketch.codes[tried]),
        search.distances(sites[some], points[tried]),
    )
    limit = limit * max(np.float32(sketch.stretch), _needed(seen, true, limit[tried]))
    passes = seen < limit[tried]
    # About half of those lie in cells that are visited.
    passing = np.count_nonzero(passes) / passes.size * max(len(points) * len(sites) / 2, pairs)
    dim, width = points.values.shape[1], len(sketch.axes)
    return Screen(sketch.codes, others, limit) if passing * _pair_cost(dim) < pairs * (dim - width) else None


def _needed(seen: np.ndarray, true: np.ndarray, limit: np.ndarray) -> np.float32:
    """The stretch that keeps most of these pairs' gain. Good picks may stand out on minor axes."""
    site, row = np.nonzero((true < limit) & (true > limit / 4))  # a row's own site is sure to pass
    if len(row) < _LEAST_EDGES:
        return np.float32(0)
    needs = seen[site, row] / limit[row]
    order = np.argsort(needs, kind="stable")
    gains = (1 - true[site, row] / limit[row])[order].cumsum(dtype=np.float64)
    return needs[order[gains.searchsorted(_KEPT_GAIN * gains[-1])]]


def top(
    points: Codes, sites: Codes, count: int, threads: int, probes: Probes | None
) -> tuple[np.ndarray, np.ndarray]:
    """As `search.top`, but it may miss a site that is only a little nearer than others."""
    sketch, dim, listed = points.sketch, points.values.shape[1], 2 * count + 1
    saved = _pairs(points, sites, probes) * (dim - len(sketch.axes)) if sketch else 0
    if not sketch or saved <= 2 * listed * len(points) * _pair_cost(dim):
        return search.top(points, sites, count, threads, probes)
    index = search.top(sketch.codes, narrow(sites, sketch, threads), listed, threads, probes)[0]
    distance = search.listed_distances(points, sites, np.maximum(index, 0), threads)
    distance[index < 0] = np.inf
    order = distance.argsort(axis=1, kind="stable")[:, :count]
    return np.take_along_axis(index, order, 1), np.take_along_axis(distance, order, 1)


def _pair_cost(dim: int) -> int:
    """Of measuring one pair by itself, in dimensions of a pair in a tile. It mostly waits for memory."""
    return 2000 + 8 * dim


def _pairs(points: Codes, sites: Codes, probes: Probes | None) -> float:
    return len(sites) * (len(probes.visited) / probes.cells if probes else len(points))


def _spread(codes: Codes, count: int) -> Codes:
    return codes[spread(np.arange(len(codes)), count)]
