"""The yardstick must be greedy, and its stored values must belong to the data that is generated today."""

import numpy as np
import pytest

from bench import check, peers, suite
from bench.corpus import Corpus
from bench.greedy import greedy


@pytest.mark.parametrize(
    "objective", [{}, {"objective": "rbf", "gamma": 2.0}, {"objective": "coverage", "threshold": 0.6}]
)
def test_each_pick_has_the_highest_gain(objective):
    candidates, points = Corpus(5000, 16)[:], Corpus(5000, 16)[::20]
    similarity = np.array([check.scores(points, candidate[None], **objective) for candidate in candidates])
    picks, cover = greedy(candidates, points, 100, **objective), np.zeros(len(points))
    assert len(set(picks)) == 100
    for pick in picks:
        gains = (similarity - cover).clip(0).sum(1)
        assert gains[pick] == pytest.approx(gains.max(), abs=1e-4)
        cover = np.maximum(cover, similarity[pick])


def test_stored_values_match_the_generated_data():
    data = next(data for data in suite.DATA_SETS if data.name == "uniform/5")
    vectors, case = data.load(), suite.Case(data, "cosine", 2000)
    values = peers.stored(data.name, peers.fingerprint(vectors))[case.label]
    subsets = peers.Peers(vectors, [case], gpu=False).random(case)
    again = np.mean([check.value(vectors, vectors[rows], **case.objective) for rows in subsets])
    assert values["random"] == pytest.approx(again)
    assert values["greedy"] > values["sample"] > values["random"]
    assert peers.stored(data.name, peers.fingerprint(vectors[::-1])) == {}
