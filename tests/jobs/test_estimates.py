import itertools

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import medoid
from medoid.jobs.request import objective_of
from medoid.jobs.score import estimates
from medoid.jobs.score.projection import draw_map
from medoid.kernels.exact import cover
from tests.support import plain
from tests.support.snapshot import Snapshot, summary_of

OBJECTIVES = [{}, {"objective": "rbf", "gamma": 0.2}, {"objective": "coverage", "threshold": 0.85}]


@settings(derandomize=True, deadline=None, max_examples=100)
@given(
    seed=st.integers(0, 999),
    objective=st.sampled_from(OBJECTIVES),
    weight=st.sampled_from([None, "w"]),
    given_rows=st.sampled_from([[], [0, 1]]),
    ids=st.none() | st.lists(st.integers(2, 19), min_size=3, max_size=3, unique=True),
)
def test_the_certificate_never_exceeds_the_true_share(seed, objective, weight, given_rows, ids):
    data = Snapshot(20, partitions=3, seed=seed, dim=4)
    job = data.job("score" if ids else "select", k=3, weight=weight, **objective)
    summary = summary_of(data.run(job, given=given_rows, **({"ids": ids} if ids else {})))
    scores, weights = plain.scores(job.request, data.vectors, data.vectors), data.weights ** bool(weight)
    subsets = itertools.combinations(range(20), 3)
    optimum = max(weights @ scores[:, [*given_rows, *subset]].max(axis=1) for subset in subsets)
    assert summary.value / weights.sum() - 1e-12 <= summary.certified_share <= summary.value / optimum + 1e-12


def test_a_small_job_is_certified_by_all_pairs():
    data = Snapshot(2000, partitions=3)
    summary = summary_of(data.run(data.job("select", k=10, objective="coverage", threshold=0.98)))
    assert summary.value < 0.2 * summary.points and summary.certified_share > 0.5


@pytest.mark.parametrize("objective", OBJECTIVES, ids=["cosine", "rbf", "coverage"])
@pytest.mark.parametrize("given_rows", [[], list(range(5000))], ids=["alone", "given"])
def test_the_random_estimate_is_near_real_random_subsets(objective, given_rows):
    data, rng = Snapshot(30_000, partitions=40, dim=16), np.random.default_rng(0)
    job = data.job("score", where="row < 20000", **objective)
    summary = summary_of(data.run(job, ids=range(5000, 7000), given=given_rows))
    rows = [*given_rows, *rng.choice(range(len(given_rows), 20_000), 2000, replace=False)]
    real = cover(objective_of(job.request), data.vectors[:20_000], data.vectors[rows], None).gains.sum()
    assert summary.random_value_estimate == pytest.approx(real, rel=0.02)
    assert summary.certified_share == summary.value / 20_000


@pytest.mark.parametrize("weight", [None, "w"])
@pytest.mark.parametrize("given_rows", [[], list(range(5000))], ids=["alone", "given"])
def test_so_it_is_if_the_first_share_makes_it_alone(weight, given_rows, monkeypatch):
    data, rng, sizes = Snapshot(60_000, partitions=3, dim=16), np.random.default_rng(0), []
    tried = estimates.tried_in_place
    monkeypatch.setattr(
        estimates, "tried_in_place", lambda *own: sizes.append(len(own[1]["sample"])) or tried(*own)
    )
    job = data.job("score", weight=weight)
    summary = summary_of(data.run(job, ids=range(5000, 7000), given=given_rows))
    assert sorted(sizes) == [0, 0, pytest.approx(estimates.sample_size(2000), rel=0.03)]
    rows = [*given_rows, *rng.choice(range(len(given_rows), 60_000), 2000, replace=False)]
    real = cover(objective_of(job.request), data.vectors, data.vectors[rows], data.weights ** bool(weight))
    assert summary.random_value_estimate == pytest.approx(real.gains.sum(), rel=0.005)
    assert len(summary.map.sample) == 1000


def test_the_map_shows_the_two_main_axes():
    rng = np.random.default_rng(0)
    plane = rng.normal(size=(2000, 2)) * [5, 2]
    vectors = np.c_[plane, 0.1 * rng.normal(size=(2000, 30))] @ np.linalg.qr(rng.normal(size=(32, 32)))[0] + 9
    drawn = draw_map(vectors, vectors[:500], on_sphere=False)
    assert (len(drawn.sample), drawn.picks) == (1000, drawn.sample[:300])
    for axis in 0, 1:
        assert abs(np.corrcoef(np.array(drawn.sample)[:, axis], plane[:1000, axis])[0, 1]) > 0.99


@pytest.mark.parametrize("vectors", [np.ones((5, 3)), np.array([[1.0], [2.0]]), np.eye(2) * 3e38])
def test_a_map_of_degenerate_points_is_finite(vectors):
    for on_sphere in False, True:
        assert np.abs(draw_map(vectors.astype(np.float32), vectors[:1], on_sphere).sample).max() <= 1


@pytest.mark.parametrize("options", [{"balance": "g"}, {"candidates": "true"}], ids=str)
@pytest.mark.parametrize(("count", "k"), [(3000, 300), (6000, 1500), (4096, 2048), (1000, 100)])
def test_chance_decides_which_probes_are_random_picks_themselves(count, k, options):
    rng = np.random.default_rng(0)
    pile, group = rng.integers(count // 3, size=count), rng.integers(3, size=count)
    points = medoid.Points(rng.normal(size=(count // 3, 16))[pile], attributes={"g": group}, threads=2)
    kind = pile * 3 + group * ("balance" in options)
    usual = np.mean([np.isin(kind, kind[rng.choice(count, k, replace=False)]).mean() for _ in range(100)])
    result = points.score(range(k), objective="coverage", threshold=0.99, **options)
    assert result.random_value_estimate / count == pytest.approx(usual, abs=0.015)
