"""Any options together, on any route, earn about what exact greedy does on planted data.

Each topic has rows to serve, and three kinds of candidate: many that lie nearest and that `avoid` bars, poor
ones just behind those, and a single good one on another side.
"""

import heapq
import itertools
from functools import cache
from types import SimpleNamespace

import numpy as np
import pytest

import medoid
from bench.generators.stream import unit
from medoid.jobs.select import leaves
from tests.support import plain

K, DIM, TOO_NEAR = 6, 32, 0.9
OBJECTIVES = {
    "cosine": {"objective": "cosine"},
    "rbf": {"objective": "rbf", "gamma": 5.0},
    "faint": {"objective": "rbf", "gamma": 100.0},
    "coverage": {"objective": "coverage", "threshold": 0.85},
}
SIZES = {  # rows, and what sends them by that route
    "plain greedy": (1600, {}),
    "one search": (3200, {}),
    "core-sets": (3200, {"merge_capacity": 2700}),
    "by region": (3200, {"merge_capacity": 60}),
    "by hash": (3200, {"merge_capacity": 60, "routing": "hash"}),
}
OPTIONS = {
    "avoid": {"avoid": "served", "avoid_threshold": TOO_NEAR},
    "min_gain": {},  # it follows from greedy's gains
    "weight": {"weight": "weight"},
    "target": {"represent": "served", "candidates": "@rest"},
    "balance": {"balance": "label"},
    "given": {"given": [0, 1]},
    "where": {"where": "listed"},
}


def planted(rows, seed=0):
    """The vectors and their attributes. Topics take turns, and so do the two labels."""
    random, topics = np.random.default_rng(seed), K + 2
    centres, side = unit(random.normal(size=(topics, DIM))), random.normal(size=(topics, DIM))

    def piles(cosine, toward, count):
        across = unit(toward - (toward * centres).sum(axis=1, keepdims=True) * centres)
        middles = np.tile(cosine * centres + np.sqrt(1 - cosine**2) * across, (count, 1))
        return unit(middles + 0.001 * random.normal(size=middles.shape))

    parts = [piles(1, side, 20), piles(0.93, side, rows // 20), piles(0.75, side, rows // 100)]
    parts.append(piles(0.88, random.normal(size=side.shape), 1))
    parts.append(unit(random.normal(size=(rows - sum(map(len, parts)), DIM))))
    row = np.arange(rows)
    served = row < len(parts[0])
    attributes = {"served": served, "label": row % 2, "weight": served * (1.0 + row % topics)}
    return np.concatenate(parts, dtype=np.float32), attributes | {"listed": row // topics % 10 != 9}


@cache
def instance(rows, seed):
    vectors, attributes = planted(rows, seed)
    return vectors, attributes, medoid.Points(vectors, attributes=attributes, partitions=4, threads=1)


def greedys_gains(scores, weight, allowed, label, given):
    """Of exact greedy, with as many picks for each label."""
    gains = []
    for own in (label == each for each in np.unique(label)):
        rows = np.flatnonzero(own & (weight > 0))
        best, found = scores[[each for each in given if own[each]]][:, rows].max(axis=0, initial=0), []
        heap = [(-np.inf, site) for site in np.flatnonzero(own & allowed)]
        while len(found) < K // len(np.unique(label)):
            new = np.maximum(scores[site := heapq.heappop(heap)[1]][rows], best)
            if (gain := (new - best) @ weight[rows]) >= -heap[0][0]:
                best, found = new, [*found, gain]
            else:
                heapq.heappush(heap, (-gain, site))
        gains += found
    return np.array(gains)


def shares(objective, size, combinations, seed=0):
    """For each combination of options, the job's gain over greedy's."""
    (rows, route), found = SIZES[size], {}
    vectors, attributes, points = instance(rows, seed)
    served, everyone = attributes["served"], np.ones(rows, bool)
    scores = plain.scores(SimpleNamespace(**OBJECTIVES[objective]), vectors, vectors)
    scores = np.ascontiguousarray(scores)
    passes = (vectors @ vectors[served].T).max(axis=1) < TOO_NEAR
    for names in combinations:
        options = {key: value for name in names for key, value in OPTIONS[name].items()}
        eligible = attributes["listed"] if "where" in names else everyone
        weight = eligible * (attributes["weight"] if "weight" in names else 1.0)
        allowed = eligible & (passes if "avoid" in names else everyone)
        if "target" in names:
            weight, allowed = weight * served, allowed & ~served
        label = attributes["label"] * ("balance" in names)
        gains = greedys_gains(scores, weight, allowed, label, options.get("given", []))
        if "min_gain" in names:
            options["min_gain"] = 0.9 * float(np.sort(gains)[-2])
            gains = gains[gains >= options["min_gain"]]
        result = points.select(K, seed=seed, **OBJECTIVES[objective], **route, **options)
        assert allowed[result.ids].all() and result.rounds <= 3, names
        found[names] = sum(result.gains) / gains.sum()
    return found


@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize("objective", OBJECTIVES)
def test_every_pair_of_options_earns_what_greedy_does(objective, size):
    barred_demand = itertools.product(["avoid"], ["weight", "target"], ["balance", "min_gain", "given"])
    found = shares(objective, size, [*itertools.combinations(OPTIONS, 2), *barred_demand, tuple(OPTIONS)])
    assert not {names: share for names, share in found.items() if share < 0.95}


@pytest.mark.parametrize("light", [0, 1e-13, 1e-11])
@pytest.mark.parametrize("options", [{}, {"merge_capacity": 100}], ids=["whole", "leaves"])
@pytest.mark.parametrize("groups", [{}, {"stratify": "one"}], ids=["plain", "group"])
@pytest.mark.parametrize("rows", [600, 3000])
def test_faint_scores_count_when_the_rows_with_weight_are_barred(rows, groups, options, light):
    """Half of the rows are. A `light` row scores 1 for itself, which may be worth more or less."""
    vectors, heavy = np.random.default_rng(0).standard_normal((rows, 64), "f4"), np.arange(rows) < rows / 2
    weight, objective = np.where(heavy, 1, light), {"objective": "rbf", "gamma": 0.5}
    points = medoid.Points(vectors, attributes={"w": weight, "one": 1}, partitions=4, threads=1)
    result = points.select(
        K, weight="w", avoid="w = 1", avoid_threshold=0.99, **objective, **options, **groups
    )
    scores = plain.scores(SimpleNamespace(**objective), vectors, vectors)
    assert result.value >= 0.9 * greedys_gains(scores, weight, ~heavy, np.zeros(rows), []).sum()


@pytest.mark.parametrize("room", [16, 0], ids=["routed", "unrouted"])
@pytest.mark.parametrize(
    "objective", [{}, OBJECTIVES["rbf"], {"objective": "coverage", "threshold": 0.58}], ids=str
)
def test_barred_rows_meet_a_hub_that_lies_in_another_region(objective, room, monkeypatch):
    monkeypatch.setattr(leaves, "_MOST_VISITS", room)
    random = np.random.default_rng(0)
    piles, crowds = np.linalg.qr(random.normal(size=(64, 20)))[0].T.reshape(2, 10, 64)
    barred, others = (
        unit(centres.repeat(400, 0) + blur * random.normal(size=(4000, 64)))
        for centres, blur in ((piles, 0.001), (crowds, 0.15))
    )
    points = medoid.Points(np.r_[0.6 * piles + 0.8 * crowds, piles, barred, others], partitions=8, threads=1)
    away = {"avoid": "id >= 10 and id < 20", "avoid_threshold": 0.65}
    result = points.select(10, merge_capacity=2000, **objective, **away)
    assert result.value >= 0.95 * points.score(range(10), **objective).value
