"""The yardstick must be greedy, and its stored values must belong to the data that is generated today."""

from itertools import islice

import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from bench import check, peers
from bench.corpus import Corpus
from bench.harness import store, suite
from bench.oracles.greedy import greedy, picks
from bench.oracles.screened import ScreenedCover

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


def test_stored_values_match_the_generated_data():
    data = next(data for data in suite.DATA_SETS if data.name == "uniform/5")
    vectors, case = data.load(), suite.Case(data, "cosine", 2000)
    values = store.stored(data.name, store.fingerprint(vectors))[case.label]
    subsets = peers.Peers(vectors).random(case)
    again = np.mean([check.value(vectors, vectors[rows], **case.objective) for rows in subsets])
    assert values["random"] == pytest.approx(again)
    assert values["greedy"] > values["sample"] > values["random"]
    assert store.stored(data.name, store.fingerprint(vectors[::-1])) == {}
