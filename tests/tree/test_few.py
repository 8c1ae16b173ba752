"""The search that serves many groups in one call."""

import numpy as np
import pytest

import medoid
from bench.corpus import Corpus
from bench.generators.stream import unit
from medoid.kernels import grouped, search
from medoid.kernels._native import KERNELS
from medoid.kernels.codes import Space
from medoid.kernels.objectives import Cosine, Coverage, Rbf
from medoid.tree import few
from medoid.tree.problem import Problem


@pytest.mark.parametrize("objective", [Cosine(), Rbf(0.8), Coverage(0.5)])
def test_every_kernel_and_thread_count_gives_the_same_picks(monkeypatch, objective):
    random = np.random.default_rng(0)
    sizes, k = np.array([1, 9, 77, 1024, 1500, 1100, 33_000]), np.array([1, 9, 5, 70, 7, 65, 2])
    count = sizes.sum()
    weight = random.lognormal(0, 2, count) * (random.random(count) > 0.1)
    loss = random.random(count, np.float32) ** 0.1 * (random.random(count) > 0.1)
    groups = few.Groups(
        Corpus(count, 21)[:count], weight, loss, random.permutation(count), sizes, k + (sizes - k) // 2, k
    )
    found = []
    for threads, name in enumerate(KERNELS[:-1], 1):
        monkeypatch.setenv("MEDOID_KERNEL", name)
        found.append(few.picks(Problem(objective, 0, 3, None, threads), groups, False).tolist())
    assert all(each == found[0] for each in found)
    rows, picks = np.split(groups.order, sizes.cumsum()), np.split(found[0], k.cumsum())
    for own, chosen, suits in zip(rows, picks, few.suits(objective, sizes, k, False), strict=False):
        assert len(np.intersect1d(own, chosen)) == len(chosen) if suits else (chosen == -1).all()


@pytest.mark.parametrize("centre", [None, np.zeros(21, np.float32)], ids=["float32", "int8"])
@pytest.mark.parametrize("objective", [Cosine(), Rbf(0.8), Coverage(0.5)])
def test_the_grouped_kernels_agree_with_a_call_for_each_group(objective, centre):
    random, codes = np.random.default_rng(0), Space(objective.unit, centre).encode(Corpus(900, 21)[:900])
    points, sites = (
        grouped.Runs(random.integers(900, size=sum(sizes)), np.array(sizes))
        for sizes in ([0, 1, 300, 77, 5], [3, 40, 257, 2, 0])
    )
    weight, low, high = random.random(383, np.float32), *np.sort(random.random((2, 383), np.float32), axis=0)
    left = grouped.left(objective, codes, sites, points, weight, (low, high), 3)
    nearest, _ = grouped.top(codes, points, codes, sites, 3, 3)
    for group in range(4):
        ours, theirs = points.group == group, sites.group == group
        pair = codes[points.rows[ours]], codes[sites.rows[theirs]]
        losses = objective.loss(search.distances(*pair[::-1])).clip(low[ours], high[ours])
        np.testing.assert_allclose(left[theirs], losses @ weight[ours], rtol=1e-5)
        own = search.top(*pair, 3)[0]
        np.testing.assert_array_equal(nearest[ours], np.where(own < 0, -1, own + sites.start[group]))
    assert (nearest[points.group == 4] == -1).all()


@pytest.mark.parametrize(
    ("rows", "sizes"),
    [([0, 9], [1, 1]), ([0, -1], [1, 1]), ([0, 1], [3, -1]), ([0, 1], [1, 2]), ([0, 1], [2])],
)
def test_the_grouped_kernels_check_their_input(rows, sizes):
    codes, ones = Space(False, None).encode(np.eye(9, dtype=np.float32)), np.ones(2, np.float32)
    good, bad = grouped.Runs(np.arange(2), np.ones(2, int)), grouped.Runs(np.array(rows), np.array(sizes))
    for first, second in (good, bad), (bad, good):
        with pytest.raises(ValueError, match=r"group|row"):
            grouped.top(codes, first, codes, second, 1, 2)
        with pytest.raises(ValueError, match=r"group|row"):
            grouped.left(Cosine(), codes, first, second, ones, (ones, ones), 2)


def stars(random, spokes, noise):
    """Eight hubs, each far better than any of its spokes, among noise."""
    hubs, around = unit(random.normal(size=(8, 64))), unit(random.normal(size=(8 * spokes + noise, 64)))
    around[: 8 * spokes] = hubs.repeat(spokes, axis=0) + 0.5 * around[: 8 * spokes]
    return np.vstack([hubs, around]), {"objective": "rbf", "gamma": 8.0}


def easy_cluster(random):
    """All that there is to choose lies in a two-hundredth of the rows."""
    vectors = 1 + 1e-3 * random.normal(size=(60_000, 16))
    vectors[:300] = random.normal(size=(7, 16))[random.integers(7, size=300)] + vectors[:300] - 1
    return vectors, {}


def narrow(random):
    """Far from the other group, and finer than int8 can show from there."""
    return 100 + Corpus(3000, 16)[:3000] / 10, {"objective": "rbf", "gamma": 100.0}


@pytest.mark.parametrize(
    "shape",
    [lambda r: stars(r, 100, 2000), lambda r: stars(r, 40, 20_000), easy_cluster, narrow],
    ids=["stars", "rare stars", "easy cluster", "narrow"],
)
def test_a_hard_group_is_as_good_as_a_job_of_its_own(shape):
    random = np.random.default_rng(0)
    vectors, options = shape(random)
    vectors, other = vectors.astype(np.float32), random.normal(size=(4000, vectors.shape[1]))
    # The other group's weights are too large to share a float32 with this one's.
    label = np.repeat([0, 1], [len(vectors), len(other)])
    attributes = {"label": label, "w": np.where(label, 1e90, 1.0)}
    points = medoid.Points(np.vstack([vectors, other], dtype=np.float32), attributes=attributes, threads=2)
    result = points.select(16, balance="label", weight="w", **options)
    value = sum(gain for row, gain in zip(result.ids, result.gains, strict=True) if not label[row])
    alone = medoid.select(vectors, 8, threads=2, **options)
    assert value - alone.random_value_estimate >= 0.97 * (alone.value - alone.random_value_estimate)


def test_given_points_count_in_their_own_group_only():
    random = np.random.default_rng(0)
    cluster, label = np.tile(np.repeat([0, 1, 2], [900, 400, 200]), 2), np.arange(3000) // 1500
    vectors = (np.eye(16)[cluster] + 0.05 * random.normal(size=(3000, 16))).astype(np.float32)
    result = medoid.Points(vectors, attributes={"label": label}).select(4, balance="label", given=[0])
    assert sorted((label[row], cluster[row]) for row in result.ids) == [(0, 1), (0, 2), (1, 0), (1, 1)]


@pytest.mark.parametrize(("targets", "k"), [(4, 4), (12, 9), (300, 5), (2500, 5)])
def test_each_group_with_a_target_is_as_good_as_a_job_of_its_own(targets, k):
    row, roles = (
        np.arange(12_000),
        {"represent": f"row < {2 * targets}", "candidates": f"row >= {2 * targets}"},
    )
    points = medoid.Points(Corpus(12_000, 32)[:12_000], attributes={"row": row, "label": row % 2}, threads=2)
    result = points.select(2 * k, balance="label", **roles)
    apart = [points.select(k, where=f"label = {label}", **roles) for label in (0, 1)]
    floor = sum(each.random_value_estimate for each in apart)
    assert min(result.ids) >= 2 * targets
    assert result.value - floor >= 0.98 * (sum(each.value for each in apart) - floor)


@pytest.mark.parametrize("k", [1, 5])
def test_rows_too_far_for_float32_do_not_seem_to_serve_each_other(k):
    rng, options = np.random.default_rng(5), {"objective": "rbf", "gamma": 1.0, "weight": "w"}
    rows = rng.normal(size=(20, 4))[rng.integers(20, size=2000)] + 0.1 * rng.normal(size=(2000, 4))
    rows[:400] = rng.normal(size=(400, 4)) * 1e20
    attributes = {"one": 1, "w": rng.lognormal(0, 3, 2000)}
    points = medoid.Points(rows.astype(np.float32), attributes=attributes, partitions=2, threads=1)
    best = max(np.exp(-((rows - row) ** 2).sum(axis=1)) @ attributes["w"] for row in rows)
    assert points.select(k, balance="one", **options).value >= 0.9 * max(
        best, points.select(k, **options).value
    )


@pytest.mark.parametrize(
    "more", [{}, {"balance": "one"}, {"candidates": "true"}, {"merge_capacity": 500}], ids=str
)
@pytest.mark.parametrize("far", [1e18, 1e37])
def test_many_rows_too_far_for_float32_are_not_taken_for_a_pile(far, more):
    rng = np.random.default_rng(0)
    rows = 2 * rng.normal(size=(10, 4))[rng.integers(10, size=1500)] + 0.1 * rng.normal(size=(1500, 4))
    rows[300:] = rng.normal(size=(1200, 4)) * far
    best = max(np.exp(-((rows - row) ** 2).sum(axis=1)).sum() for row in rows[:300])
    rows[-50:] = rows[-1]  # a real pile among them
    points = medoid.Points(rows.astype(np.float32), attributes={"one": 1}, partitions=2, threads=1)
    assert points.select(2, objective="rbf", gamma=1.0, **more).value >= 50 + best / 2
