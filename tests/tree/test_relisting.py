"""A least gain's list is about greedy's, however much larger k is."""

from functools import cache
from unittest import mock

import numpy as np
import pytest

import medoid
from bench.generators.stream import unit
from bench.generators.topics import LongTail
from bench.oracles.greedy import greedy
from medoid.jobs import sweep
from medoid.jobs.options import avoid
from medoid.tree import flat, relisting
from medoid.tree.tuning import TUNING
from tests.support.tuning import tuned

VECTORS = unit(np.random.default_rng(0).normal(size=(8000, 16)).astype(np.float32))
OBJECTIVE, LEAST = {"objective": "coverage", "threshold": 0.68}, 16


@pytest.fixture(autouse=True)
def as_if_large(monkeypatch):
    """So few rows would get plain greedy's list, which would hide the faults of the search."""
    monkeypatch.setattr(relisting, "plain_list", lambda problem, candidates, rows: candidates[np.arange(0)])


@cache
def points():
    return medoid.Points(VECTORS, attributes={"all": True}, partitions=8, threads=2)


@cache
def greedys_gains():
    gains = np.array(points().score(greedy(VECTORS, VECTORS, 300, **OBJECTIVE), **OBJECTIVE).gains)
    return gains[gains >= LEAST]


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"merge_capacity": 6000},
        {"merge_capacity": 7000, "routing": "hash"},
        {"merge_capacity": 1500, "balance": "all"},
        {"balance": "all"},
        {"candidates": "all"},
        {"candidates": "all", "balance": "all"},
    ],
    ids=str,
)
def test_a_short_list_is_as_good_as_greedys(options):
    result, gains = points().select(1200, min_gain=LEAST, **OBJECTIVE, **options), greedys_gains()
    assert 50 < len(gains) < 300
    assert min(result.gains) >= LEAST and result.rounds == 3
    assert len(result.ids) == pytest.approx(len(gains), rel=0.07)
    assert result.value >= 0.96 * gains.sum()


@pytest.mark.parametrize("options", [{}, {"balance": "all"}], ids=["by-region", "large-group"])
def test_a_short_list_does_not_rest_on_what_was_sent_for_k_picks(options):
    with tuned(TUNING, rows=(2000, 2000), judge_rows=1000):
        result = points().select(1200, min_gain=LEAST, merge_capacity=1500, **OBJECTIVE, **options)
    assert result.value >= 0.96 * greedys_gains().sum()


def test_rows_that_are_too_many_to_hold_are_read_in_pieces(monkeypatch):
    monkeypatch.setattr(relisting, "_MOST_NUMBERS", 64 * 3000)
    monkeypatch.setattr(sweep, "PIECE_BYTES", 1 << 17)
    vectors, options = LongTail(8000, 64, 7)[:], {"objective": "coverage", "threshold": 0.7}
    rows = medoid.Points(vectors, partitions=8, threads=2)
    gains = np.array(rows.score(greedy(vectors, vectors, 12, **options), **options).gains)
    away = {"avoid": "id < 3", "avoid_threshold": 0.999}
    result = rows.select(1000, min_gain=gains[-1], merge_capacity=1500, **options, **away)
    assert result.value >= 0.96 * gains.sum() and min(result.ids) >= 3


def test_a_large_least_gain_is_judged_on_a_part_of_the_rows(monkeypatch):
    monkeypatch.setattr(relisting, "_READ_NUMBERS", 0)
    monkeypatch.setattr(relisting, "_gains", summing := mock.Mock(wraps=relisting._gains))
    rng, options = np.random.default_rng(0), {"objective": "coverage", "threshold": 0.9}
    pile = np.where(np.arange(40_000) < 30_000, np.arange(40_000) % 10, rng.integers(10, 200, 40_000))
    vectors = rng.normal(size=(200, 32))[pile] + 0.1 * rng.normal(size=(40_000, 32))
    result = medoid.select(
        vectors, 100, min_gain=2000, merge_capacity=5000, partitions=8, threads=2, **options
    )
    assert result.gains == [3000] * 10
    assert max(len(call.args[2]) for call in summing.call_args_list) == 4000


@pytest.mark.parametrize("work", [relisting._EXACT_WORK, 0])
def test_a_short_list_where_all_gains_are_near_the_least_and_the_rows_are_sampled(monkeypatch, work):
    monkeypatch.setattr(relisting, "_MOST_NUMBERS", 64 * 2000)
    monkeypatch.setattr(relisting, "_EXACT_WORK", work)
    result = points().select(1200, min_gain=LEAST, merge_capacity=1500, **OBJECTIVE)
    assert result.value >= 0.96 * greedys_gains().sum()
    assert len(result.ids) == pytest.approx(len(greedys_gains()), rel=0.1)


def test_a_list_is_completed_though_the_last_picks_tried_were_far_from_passing(monkeypatch):
    monkeypatch.setattr(relisting, "_MOST_NUMBERS", 64 * 4000)
    monkeypatch.setattr(relisting, "_EXACT_WORK", 0)
    vectors = np.random.default_rng(0).normal(size=(30_000, 16)).astype(np.float32)
    rows, options = medoid.Points(vectors, partitions=8, threads=2), OBJECTIVE | {"threshold": 0.75}
    gains = np.array(rows.score(greedy(vectors, vectors, 40, **options), **options).gains)
    result = rows.select(1500, min_gain=19, merge_capacity=10_000, **options)
    assert result.value >= 0.96 * gains[gains >= 19].sum()


@pytest.mark.parametrize(
    "options", [{}, {"merge_capacity": 1500}, {"balance": "all"}, {"candidates": "all"}], ids=str
)
def test_the_one_row_that_gains_enough_is_found(options):
    vectors = VECTORS[:5000]
    sums = (vectors.astype(float) @ vectors.T).clip(0).sum(axis=1)
    rows = medoid.Points(vectors, attributes={"all": True}, partitions=4, threads=2)
    assert rows.select(100, min_gain=np.sort(sums)[-2:].mean(), **options).ids == [sums.argmax()]


def test_so_it_is_in_a_job_that_cannot_compare_all_pairs(monkeypatch):
    monkeypatch.setattr(relisting, "_MOST_NUMBERS", 64 * 300)
    monkeypatch.setattr(relisting, "_EXACT_WORK", 0)
    least = float(np.sort((VECTORS @ VECTORS.T).clip(0).sum(axis=1))[-2:].mean())
    with tuned(TUNING, rows=(300, 300), judge_rows=300):
        assert len(points().select(2, min_gain=least, merge_capacity=1500).ids) == 1


def test_a_row_to_avoid_does_not_complete_a_list(monkeypatch):
    monkeypatch.setattr(relisting, "_MOST_NUMBERS", 64 * 2000)
    monkeypatch.setattr(avoid, "_SECONDS", 0)
    away = {"avoid": "id < 2000", "avoid_threshold": 0.999}
    assert min(points().select(1200, min_gain=LEAST, merge_capacity=1500, **OBJECTIVE, **away).ids) >= 2000


def test_candidates_come_from_all_rows_though_a_part_judges_them(monkeypatch):
    monkeypatch.setattr(relisting, "_READ_NUMBERS", 64 * 100_000 // 3)
    monkeypatch.setattr(relisting, "_MOST_NUMBERS", 64 * 100_000 // 48)
    rng, options = np.random.default_rng(0), {"objective": "rbf", "gamma": 1.2}
    hubs = rng.normal(size=(10, 64)) * 3
    arms = np.concatenate([hub + np.linalg.qr(rng.normal(size=(64, 20)))[0].T for hub in hubs])
    vectors = arms[np.arange(100_000) % 200] + 0.005 * rng.normal(size=(100_000, 64))
    vectors[:10] = hubs
    points = medoid.Points(vectors.astype(np.float16), partitions=8, threads=2)
    result = points.select(200, min_gain=2000, merge_capacity=20_000, **options)
    assert result.value >= 0.96 * points.score(range(10), **options).value


@pytest.mark.parametrize("groups", [{}, {"balance": "all"}], ids=["plain", "large-group"])
@pytest.mark.parametrize(
    "objective", [{"objective": "coverage", "threshold": 0.3}, {}], ids=["coverage", "cosine"]
)
def test_a_targets_list_does_not_rest_on_the_candidates_sent_for_k_picks(monkeypatch, objective, groups):
    monkeypatch.setattr(flat, "_POOL_PER_PICK", 1)
    vectors = unit(np.random.default_rng(0).normal(size=(30_000, 64)).astype(np.float32))
    rows = medoid.Points(vectors, attributes={"all": True}, partitions=16, threads=2)
    similar = vectors[300:] @ vectors[:300].T
    gains = (similar >= 0.3 if objective else similar.clip(0)).sum(axis=1)
    options = {"represent": "id < 300", "candidates": "id >= 300", "merge_capacity": 600}
    with tuned(TUNING, whole_rows=600):
        result = rows.select(300, min_gain=0.999 * float(gains.max()), **options, **objective, **groups)
    assert result.rounds == 3 and result.value >= 0.999 * gains.max()


@pytest.mark.parametrize("seed", range(3))
def test_a_list_of_one_pick_is_not_half_of_the_best_pair(seed):
    vectors = np.random.default_rng(seed).normal(size=(4000, 4)).astype(np.float32)
    best = max(np.exp(-0.5 * np.square(vectors - each).sum(axis=1)).sum() for each in vectors)
    result = medoid.select(vectors, 100, objective="rbf", gamma=0.5, min_gain=0.8 * float(best), threads=2)
    assert result.value >= 0.96 * best


@pytest.mark.parametrize(("share", "is_relisted"), [(0.6, False), (0.1, True)])
def test_a_large_job_picks_anew_only_if_its_weak_picks_matter(monkeypatch, share, is_relisted):
    monkeypatch.setattr(relisting, "_CHEAP_PAIRS", 0)
    monkeypatch.setattr(relisting, "_from_pieces", anew := mock.Mock(wraps=relisting._from_pieces))
    rows = medoid.Points(vectors := VECTORS + np.float32(0.2), partitions=8, threads=2)
    gains = np.array(rows.score(greedy(vectors, vectors, int(200 * share))).gains)
    result = rows.select(200, min_gain=gains[-1], merge_capacity=6000)
    assert anew.called == is_relisted and result.value >= 0.96 * gains.sum()
    assert len(result.ids) == pytest.approx(len(gains), rel=0.1, abs=2)


@pytest.mark.parametrize(("seed", "options"), [(4, {}), (26, {}), (4, {"merge_capacity": 1500})], ids=str)
def test_a_list_of_the_luckiest_rows_is_worth_greedys(seed, options):
    random, objective = np.random.default_rng(seed), {"objective": "coverage", "threshold": 0.5}
    vectors, weight = unit(random.normal(size=(4000, 16)).astype(np.float32)), 1 + random.random(4000) / 100
    near = vectors.astype(float) @ vectors.T >= 0.5
    least, left = float(np.sort(near @ weight)[-40]) - 1e-6, weight.copy()  # the weights leave greedy no ties
    near = near[near @ weight >= least]
    while (gains := near @ left).max() >= least:
        left[near[gains.argmax()]] = 0
    rows = medoid.Points(vectors, attributes={"w": weight}, partitions=4, threads=2)
    result = rows.select(200, min_gain=least, weight="w", **objective, **options)
    assert result.value >= 0.98 * (weight - left).sum()


@pytest.mark.parametrize("least", [50, 600])
@pytest.mark.parametrize("options", [{"balance": "all"}, {"stratify": "all", "candidates": "all"}], ids=str)
def test_a_group_with_few_picks_gets_the_one_row_between_its_topics(options, least):
    random = np.random.default_rng(0)
    middle = unit(random.normal(size=(1, 64)))
    topics = unit(middle + unit(random.normal(size=(40, 64))))
    vectors = np.r_[middle, topics.repeat(30, 0) + 0.02 * random.normal(size=(1200, 64))]
    assert medoid.select(vectors, 40, min_gain=least, attributes={"all": True}, **options).ids == [0]
