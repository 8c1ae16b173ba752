"""The yardstick must be greedy."""

from itertools import islice

import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from bench import check
from bench.corpus import Corpus
from bench.generators.shapes import Unnormalised
from bench.oracles import pairs
from bench.oracles.greedy import greedy, picks
from bench.oracles.screened import ScreenedCover
from bench.oracles.staged import ListedCover, onward, staged_greedy

OBJECTIVES = [{}, {"objective": "rbf", "gamma": 2.0}, {"objective": "coverage", "threshold": 0.6}]


@pytest.mark.parametrize("objective", OBJECTIVES)
def test_each_pick_has_the_highest_gain(objective):
    candidates, points = Corpus(5000, 16)[:], Corpus(5000, 16)[::20]
    similarity = np.array([check.scores(points, candidate[None], **objective) for candidate in candidates])
    rows, cover = greedy(candidates, points, 100, **objective), np.zeros(len(points))
    assert len(set(rows)) == 100
    for pick in rows:
        gains = (similarity - cover).clip(0).sum(1)
        assert gains[pick] == pytest.approx(gains.max(), abs=1e-4)
        cover = np.maximum(cover, similarity[pick])


@pytest.mark.parametrize("objective", OBJECTIVES)
def test_screening_and_threads_change_no_pick(objective):
    points = Corpus(40_000, 16)[np.random.default_rng(0).permutation(40_000)]
    with threadpool_limits(1):
        screened = list(islice(picks(ScreenedCover(points[:1000], points, 2, **objective)), 20))
        assert screened == greedy(points[:1000], points, 20, **objective).tolist()


needs_vnni = pytest.mark.skipif(not pairs.is_supported(), reason="the CPU lacks AVX-512 VNNI")


@needs_vnni
@pytest.mark.parametrize("memory", [1e9, 20_000])
@pytest.mark.parametrize("objective", OBJECTIVES)
def test_each_pick_from_lists_has_the_highest_gain(objective, memory):
    points, given = Unnormalised(1501, 18, 0)[:] / 4, np.arange(20)
    weights = np.random.default_rng(0).random(len(points))
    similarity = np.array([check.scores(points, point[None], **objective) for point in points])
    listed = ListedCover(points, points, weights=weights, **objective)
    listed.add_all(given)
    rows, cover = list(islice(onward(listed, given, memory), 100)), similarity[given].max(0)
    assert len({*rows, *given}) == 120
    for pick in rows:
        gains = (similarity - cover).clip(0) @ weights
        assert gains[pick] == pytest.approx(gains.max(), abs=1e-4)
        cover = np.maximum(cover, similarity[pick])


@needs_vnni
def test_stages_pick_only_candidates_and_are_worth_what_greedy_is():
    vectors, rows = Corpus(4000, 16)[:], np.arange(4000)
    with threadpool_limits(1):
        staged = staged_greedy(vectors, 400, rows[1000:], rows[:3000], np.ones(3000), rows[:0])
        plain = 1000 + greedy(vectors[1000:], vectors[:3000], 400)
    assert len(set(staged)) == 400 and staged.min() >= 1000
    values = [check.value(vectors[:3000], vectors[chosen]) for chosen in (staged, plain)]
    assert values[0] == pytest.approx(values[1], rel=1e-4)
