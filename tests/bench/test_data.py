"""The generators and the checker, which other tests rely on."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from bench import check
from bench.corpus import Corpus
from bench.planted import FAMILIES, plant


@settings(derandomize=True, max_examples=20, deadline=None)
@given(st.integers(1, 3000), st.integers(1, 130), st.integers(0, 2**32))
def test_a_row_is_the_same_however_it_is_asked_for(points, dim, seed):
    whole = Corpus(points, dim, seed)[:]
    again = Corpus(points, dim, seed)
    ids = np.random.default_rng(seed).integers(points, size=50)
    assert np.array_equal(again[ids], whole[ids])
    assert np.array_equal(np.concatenate([vectors for _, vectors, _ in again.batches(333)]), whole)


def test_the_corpus_is_sorted_by_skewed_sources():
    attributes = Corpus(100_000).attributes(np.arange(100_000))
    counts = np.unique(attributes["source"], return_counts=True)[1]
    assert np.array_equal(np.sort(attributes["source"]), attributes["source"])
    assert len(counts) == 40 and counts[0] > 30 * counts[-1]
    assert set(attributes["day"]) == set(range(365))


@pytest.mark.parametrize("family", [*FAMILIES, "axes-8"])
def test_the_planted_picks_reach_the_stated_optimum(family):
    data = plant(family, k=4, partitions=31 if family == "axes-8" else 1000)
    assert check.value(data, data[data.optimal_ids], **data.objective) == data.optimum


@pytest.mark.parametrize("family", ["tight-20", "zipf-20", "hub-20", "hollow-20", "topics-1"])
def test_no_subset_can_beat_the_stated_optimum(family):
    data = plant(family, k=5, partitions=100)
    covers = data[:] @ data[:].T >= data.objective["threshold"]
    # No k points cover more than the k largest distinct neighbourhoods do.
    assert np.sort(np.unique(covers, axis=0).sum(1))[-data.k :].sum() == data.optimum


@pytest.mark.parametrize("spread", [1, 1e-3])
def test_the_checker_agrees_with_the_definitions(spread):
    points = (3 + spread * np.random.default_rng(0).standard_normal((1500, 12))).astype(np.float32)
    x, picks = points.astype(np.float64), points[:600]
    directions = x / np.linalg.norm(x, axis=1, keepdims=True)
    cosines = (directions @ directions[:600].T).max(1)
    distances = ((x[:, None] - picks) ** 2).sum(2).min(1)
    gamma, threshold = 0.2 / spread**2, np.quantile(cosines, 0.3)
    assert check.value(points, picks) == pytest.approx(cosines.sum(), rel=1e-13)
    assert (
        check.value(points, picks, objective="coverage", threshold=threshold) == (cosines >= threshold).sum()
    )
    expected = np.exp(-gamma * distances).sum()
    assert check.value(points, picks, objective="rbf", gamma=gamma) == pytest.approx(expected, rel=1e-13)
