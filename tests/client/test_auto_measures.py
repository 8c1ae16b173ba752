"""`auto` where a small sample's trend, or a pile's furthest row, would mislead."""

import numpy as np
import pytest

import medoid
from bench.generators.stream import unit
from medoid.jobs import sweep
from medoid.jobs.auto import parameter
from medoid.jobs.request import Request
from medoid.kernels.exact import has_neighbour

AUTO = {"objective": "coverage", "threshold": "auto"}


def topics(rows, count, spread):
    rng = np.random.default_rng(0)
    centres = rng.normal(size=(count, 64))[rng.integers(count, size=rows)]
    return unit((centres + spread * rng.normal(size=(rows, 64))).astype(np.float32))


@pytest.mark.parametrize("given", [0, 25_000])
def test_random_picks_cover_half_at_a_large_k(given):
    vectors, options = topics(60_000, 3000, 0.6), {"given": range(given)} if given else {}
    points = medoid.Points(vectors, partitions=4, threads=2)
    result = points.score(range(given, 30_000), **AUTO, **options)
    assert 0.4 < result.value / 30_000 - 1 < 0.6


@pytest.mark.parametrize("options", [{}, {"balance": "g"}, {"candidates": "true"}], ids=str)
def test_random_picks_that_one_task_has_no_room_for_count_too(monkeypatch, options):
    vectors, label = unit(np.random.default_rng(0).normal(size=(60_000, 4))), np.arange(60_000) % 3
    points = medoid.Points(vectors, attributes={"g": label}, partitions=4, threads=2)
    whole = 1 - points.score(range(30_000), **AUTO, **options).request.threshold
    monkeypatch.setattr(parameter, "_SAMPLE_BYTES", 1)
    monkeypatch.setattr(sweep, "PIECE_BYTES", 1 << 18)
    result = points.score(range(30_000), **AUTO, **options)
    assert 1 - result.request.threshold == pytest.approx(whole, rel=0.15)
    # Never too narrow: the picks must still cover about half of the other rows.
    assert 0.45 < result.value / 30_000 - 1 < 0.6


@pytest.mark.parametrize("spread", [0.01, 0.1])
def test_near_copies_are_seen_among_random_picks_that_one_task_has_no_room_for(monkeypatch, spread):
    rng = np.random.default_rng(0)
    vectors = rng.normal(size=(15_000, 16))[rng.integers(15_000, size=40_000)]
    points = medoid.Points(vectors + spread * rng.normal(size=vectors.shape), partitions=4, threads=2)
    whole = points.score(range(18_000), objective="rbf", gamma="auto").request.gamma
    monkeypatch.setattr(parameter, "_SAMPLE_BYTES", 1)
    monkeypatch.setattr(sweep, "PIECE_BYTES", 1 << 19)
    in_pieces = points.score(range(18_000), objective="rbf", gamma="auto").request.gamma
    assert in_pieces == pytest.approx(whole, rel=0.15)


def test_small_groups_are_measured_at_their_own_allotments():
    row = np.arange(100_000)
    label = np.where(row < 45_000, 0, 1 + row % 11)
    points = medoid.Points(topics(len(row), 1000, 0.6), attributes={"g": label}, partitions=4, threads=2)
    ids = np.concatenate([row[label == group][:1000] for group in range(12)])
    assert 0.4 < (points.score(ids, balance="g", **AUTO).value - 12_000) / 88_000 < 0.6


def test_small_groups_are_no_sign_of_piles():
    row, vectors = np.arange(12_000), np.random.default_rng(0).normal(size=(12_000, 6))
    points = medoid.Points(vectors, attributes={"g": np.where(row % 4, 0, row // 4 % 50)}, threads=2)
    assert not points.select(700, stratify="g", **AUTO).warnings


def test_as_many_piles_as_picks_are_told_apart_at_a_large_k():
    rng, items = np.random.default_rng(0), topics(15_000, 500, 0.6)
    vectors = items.repeat(8, axis=0) + 0.003 * rng.normal(size=(120_000, 64))
    ids = rng.choice(120_000, 20_000, replace=False)
    assert 0.95 < medoid.Points(vectors, partitions=4, threads=2).score(ids, **AUTO).request.threshold < 0.998


def test_half_of_a_small_target_stays_in_reach():
    points = medoid.Points(topics(10_000, 100, 0.6), partitions=2, threads=2)
    assert points.select(1000, represent="id < 300", candidates="@rest", **AUTO).value >= 0.45 * 300


def loose_piles():
    rng, label = np.random.default_rng(1), np.repeat(np.arange(20), [1000] * 10 + [4] * 10)
    return unit(rng.normal(size=(20, 64)))[label] + 0.3 / 8 * rng.normal(size=(len(label), 64)), label


def test_small_topics_get_picks_beside_loose_piles():
    vectors, label = loose_piles()
    assert len(set(label[medoid.select(vectors, 20, threads=2, **AUTO).ids])) == 20


def test_two_picks_in_each_loose_pile_are_crowded():
    assert medoid.select(loose_piles()[0], 20, threads=2).crowded


def test_picks_for_a_target_beside_many_given_points_are_idle_only_when_no_candidate_could_gain():
    vectors, options = topics(12_000, 100, 0.6), {"represent": "id < 2000", "candidates": "@rest"}
    points = medoid.Points(vectors, partitions=4, threads=2)
    result = points.select(400, given=points.select(1000, **options).ids, **options, **AUTO)
    reached = has_neighbour(vectors[:2000], vectors[2000:], result.request.threshold)
    assert 0 in result.gains and result.value == reached.sum()


@pytest.mark.parametrize("pairs", [2, 3, 16, 37])
def test_picks_are_crowded_only_if_most_have_a_twin_wherever_it_ranks(pairs):
    rng = np.random.default_rng(0)
    twins = rng.normal(size=(pairs, 64)).repeat(2, axis=0)
    for alone in 2 * pairs - 1, 2 * pairs:
        picks = rng.permutation(np.vstack([twins, rng.normal(size=(alone, 64))])).astype(np.float32)
        assert parameter.is_crowded(Request(), picks, 0.0) == (alone < 2 * pairs)
