import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from medoid.jobs.request import Request, objective_of
from medoid.jobs.score.totals import of_all
from medoid.kernels._native import KERNELS
from medoid.kernels.exact import add_sums, cosines, cover, gains_over, nearest_above, sums_of, values
from tests.support import plain
from tests.support.strains import SHAPES, assert_exact, draw

COSINE = Request()
OBJECTIVES = [COSINE, Request(objective="rbf", gamma=0.05), Request(objective="coverage", threshold=0.6)]


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("request_", OBJECTIVES, ids=lambda request: request.objective)
def test_matches_plain_float64(shape, request_):
    assert_exact(request_, *draw(shape, 0, 4000, 1500, 20), threads=2)


@settings(derandomize=True, deadline=None, max_examples=200)
@given(
    shape=st.sampled_from(list(SHAPES)),
    request_=st.sampled_from(OBJECTIVES),
    seed=st.integers(0, 2**32),
    points=st.integers(1, 900),
    picks=st.integers(1, 400),
    dim=st.sampled_from([1, 2, 3, 5, 16, 17, 63, 64, 100]),
    dtype=st.sampled_from([np.float16, np.float32]),
    weighted=st.booleans(),
)
def test_any_size_matches_plain_float64(shape, request_, seed, points, picks, dim, dtype, weighted):
    weights = np.random.default_rng(seed).lognormal(0, 10, points) if weighted else None
    assert_exact(request_, *draw(shape, seed, points, picks, dim, dtype), weights)


@pytest.mark.parametrize("dim", [768, 4095, 4096])
def test_long_vectors(dim):
    assert_exact(COSINE, *draw("near copies", 1, 300, 200, dim, np.float16))
    assert_exact(Request(objective="rbf", gamma=1 / dim), *draw("outliers", 1, 300, 200, dim))


@pytest.mark.parametrize("kernel", KERNELS[:-1])
@pytest.mark.parametrize("dim", [64, 136, 300])
def test_screens_whose_sums_wrap(kernel, dim, monkeypatch):
    """Outliers lie in the grid's corners, where AVX2's sums pass 16 bits. Their copies' sums are 0."""
    monkeypatch.setenv("MEDOID_KERNEL", kernel)
    rng = np.random.default_rng(9)
    points = rng.normal(size=(400, dim)).astype(np.float32)
    points[::20] *= 50
    picks = np.concatenate([points[::20] * -1, points[::20] * 0.5, points])
    assert_exact(Request(objective="rbf", gamma=1e-4 / dim), points, picks)


def near_a_subspace(rank, noise, dim):
    def make(rng, rows):
        flat = rng.normal(size=(rows, rank)) @ rng.normal(size=(rank, dim))
        return flat + noise * rng.random((rows, 1)) * rng.normal(size=flat.shape)

    return make


def some_off_the_main_axes(rng, rows):
    """A few points, and the last picks, differ only where no narrow screen looks. It gives up on them."""
    vectors = rng.normal(size=(rows, 128)) * 0.9 ** np.arange(128)
    odd = np.r_[0:rows:100, rows - 1500 : rows]
    vectors[odd] = 0
    vectors[odd, -40:] = rng.normal(size=(len(odd), 40)) / 8
    return vectors


@pytest.mark.parametrize(
    ("make", "request_"),
    [
        (near_a_subspace(12, 0, 130), COSINE),
        (near_a_subspace(24, 1.5, 131), COSINE),
        (near_a_subspace(70, 0, 136), COSINE),
        (near_a_subspace(20, 1, 64), COSINE),
        (near_a_subspace(12, 0.3, 100), Request(objective="rbf", gamma=0.01)),
        (some_off_the_main_axes, Request(objective="rbf", gamma=0.5)),
    ],
    ids=["flat", "noisy", "wide", "short codes", "rbf", "off the axes"],
)
def test_enough_pairs_for_narrow_screens(make, request_, monkeypatch):
    rng = np.random.default_rng(8)
    points, picks = np.split(make(rng, 24_000).astype(np.float32), [16_000])
    every = 10 if request_.objective == "rbf" else 1  # whose plain form is slow
    weights = rng.random(len(points)) * (np.arange(len(points)) % every == 0)
    blocks = zip(np.split(points[::every], 16), np.split(weights[::every], 16), strict=True)
    expected = sum(plain.gains(request_, block, picks, its_weights) for block, its_weights in blocks)
    seen = set()
    for kernel in KERNELS[:-1]:
        monkeypatch.setenv("MEDOID_KERNEL", kernel)
        threads = 1 if kernel in ("amx", "vnni") else 2  # with more, so few pairs are not worth a sketch
        result = cover(objective_of(request_), points, picks, weights, threads)
        np.testing.assert_allclose(result.gains, expected, 1e-9, 1e-12)
        seen.add(result.gains.tobytes() + result.nearest.tobytes())
    assert len(seen) == 1


def test_narrow_screens_of_several_spans(monkeypatch):
    """AVX2 takes 128 dimensions at a time. Passes of a few points are too short for a narrow screen."""
    rng = np.random.default_rng(10)
    points, picks = np.split(near_a_subspace(176, 0, 400)(rng, 48_000).astype(np.float16), [32_000])
    weights = 1.0 * (np.arange(len(points)) % 16 == 0)
    expected = cover(objective_of(COSINE), points[::16], picks, None)
    for kernel in KERNELS[:-2] or KERNELS[:1]:  # the portable loop is slow
        monkeypatch.setenv("MEDOID_KERNEL", kernel)
        result = cover(objective_of(COSINE), points, picks, weights)
        np.testing.assert_array_equal(result.gains, expected.gains)
        np.testing.assert_array_equal(result.nearest[::16], expected.nearest)


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("dtype", [np.float16, np.float32])
def test_same_bytes_on_every_kernel_thread_count_and_order(shape, dtype, monkeypatch):
    points, picks = draw(shape, 2, 3000, 1200, 37, dtype)
    rng = np.random.default_rng(2)
    weights = rng.lognormal(0, 15, len(points))
    for request in OBJECTIVES:
        seen = set()
        for threads, kernel in enumerate(KERNELS, 1):
            monkeypatch.setenv("MEDOID_KERNEL", kernel)
            order = rng.permutation(len(points))
            result, back = (
                cover(objective_of(request), points[order], picks, weights[order], threads),
                np.argsort(order),
            )
            seen.add(
                (result.gains.tobytes(), result.nearest[back].tobytes(), result.similarity[back].tobytes())
            )
        assert len(seen) == 1


@pytest.mark.parametrize("scale", [1e-38, 1e-20, 1e20, 1e37])
def test_the_whole_range_of_float32(scale):
    points, picks = (rows * np.float32(scale) for rows in draw("plain", 3, 500, 200, 8))
    assert_exact(COSINE, points, picks)
    assert_exact(Request(objective="rbf", gamma=scale**-2), points, picks)


def test_tiny_rbf_values_keep_their_relative_precision():
    points = np.linspace(0, 27.5, 2000, dtype=np.float32)[:, None]
    request, origin = Request(objective="rbf", gamma=1.0), np.zeros((1, 1), np.float32)
    expected = plain.scores(request, points, origin)[:, 0]
    np.testing.assert_allclose(
        cover(objective_of(request), points, origin, None).similarity, expected, 1e-15, 1e-323
    )
    value = cover(objective_of(request), points[1800:], origin, None).gains[0]
    assert 0 < value < 1e-260 and value == pytest.approx(math.fsum(expected[1800:]), rel=1e-13, abs=0)


def test_a_heavy_point_does_not_swamp_another_picks_gain():
    points = np.eye(2, dtype=np.float32)
    assert cover(objective_of(COSINE), points, points, np.array([1e100, 3e-100])).gains.tolist() == [
        1e100,
        3e-100,
    ]


def test_a_point_covers_itself_at_threshold_one():
    points, _ = draw("plain", 4, 500, 0, 33)
    result = cover(objective_of(Request(objective="coverage", threshold=1.0)), points, points, None)
    assert result.gains.tolist() == [1] * 500 and result.nearest.tolist() == list(range(500))


def test_the_first_of_equal_picks_gets_the_point():
    points, picks = draw("plain", 5, 500, 100, 8)
    result = cover(objective_of(COSINE), points, np.concatenate([picks, picks]), None)
    assert result.nearest.max() < 100 and not result.gains[100:].any()


def test_every_pick_can_be_a_record():
    picks = np.linspace(-30, 0, 3000, dtype=np.float32)[:, None]
    assert_exact(
        Request(objective="rbf", gamma=0.01), np.linspace(0, 1, 500, dtype=np.float32)[:, None], picks
    )


def test_nothing_to_score():
    points, picks = draw("plain", 6, 5, 3, 4)
    assert cover(objective_of(COSINE), points[:0], picks, None).gains.tolist() == [0, 0, 0]
    assert cover(objective_of(COSINE), points, picks[:0], None).nearest.tolist() == [-1] * 5


@pytest.mark.parametrize("request_", OBJECTIVES, ids=lambda request: request.objective)
@pytest.mark.parametrize("shape", ["plain", "near copies", "outliers"])
def test_gains_over_a_fixed_cover(request_, shape):
    points, picks = draw(shape, 7, 800, 10, 12)
    weights = np.random.default_rng(7).random(800)
    base = plain.scores(request_, points, picks).max(axis=1, keepdims=True)
    expected = weights @ (plain.scores(request_, points, points) - base).clip(0)
    found = gains_over(
        objective_of(request_),
        cover(objective_of(request_), points, picks, weights),
        points,
        points,
        weights,
        threads=2,
    )
    np.testing.assert_allclose(found, expected, rtol=1e-9, atol=1e-12)


def test_sums_have_the_same_bits_however_the_rows_are_shared_out():
    points, picks = draw("plain", 11, 900, 50, 8)
    weights, objective = np.random.default_rng(11).lognormal(0, 40, 900), objective_of(COSINE)
    parts = [cover(objective, points[start::7], picks, weights[start::7]).sums for start in range(7)]
    added = add_sums([add_sums(parts[4:]), add_sums(parts[3::-1])])
    np.testing.assert_array_equal(added, cover(objective, points, picks, weights).sums)
    terms = np.append(weights, [0, 5e-324, 1e-310, 1.7e308])
    np.testing.assert_array_equal(values(sums_of(terms)), terms)


@pytest.mark.parametrize("dtype", [np.float16, np.float32])
def test_cosines_of_pairs_and_floors_agree_with_the_cover(dtype):
    points, picks = draw("plain", 12, 4999, 50, 21, dtype)
    whole, rows = cover(objective_of(COSINE), points, picks, None), np.arange(len(points))
    np.testing.assert_array_equal(cosines(points, rows, picks, whole.nearest, 2), whole.closeness)
    floor = np.where(rows % 2, whole.closeness, np.nextafter(whole.closeness, -2))
    found = nearest_above(points, picks, floor)
    np.testing.assert_array_equal(found.nearest, np.where(rows % 2, -1, whole.nearest))


@pytest.mark.parametrize("kernel", KERNELS[:-2])
def test_pairs_that_go_on_from_their_tiles_sums(kernel, monkeypatch):
    """Long narrow codes, whose later numbers are large for a few rows. Sums there wrap or saturate."""
    monkeypatch.setenv("MEDOID_KERNEL", kernel)
    rng = np.random.default_rng(13)
    vectors = rng.normal(size=(44_000, 256)) / np.sqrt(1 + np.arange(256) / 2)
    vectors[::40, 80:160] *= 6
    vectors[rng.permutation(len(vectors))[:8000]] += vectors[:8000]
    points, picks = np.split(vectors.astype(np.float16), [32_000])
    weights = 1.0 * (np.arange(len(points)) % 20 == 0)
    result = cover(objective_of(COSINE), points, picks, weights)
    np.testing.assert_allclose(result.gains, plain.gains(COSINE, points[::20], picks, None), 1e-9, 1e-12)


@pytest.mark.parametrize("power", range(1, 34))
def test_light_terms_count_beside_a_heavy_one(power):
    """Two billion terms may each lose 2^-31 of 1e-9 of the sum, wherever the heavy one lies in its place."""
    terms = np.append(2.0**power, np.full(20_000, 2.0 ** (power - 61) * 0.9))
    ones, exact = np.ones((len(terms), 1), np.float32), math.fsum(terms)
    for sums in cover(objective_of(COSINE), ones, ones[:1], terms).sums, of_all(sums_of(terms)):
        assert abs(values(sums).item() / exact - 1) < 1e-15
