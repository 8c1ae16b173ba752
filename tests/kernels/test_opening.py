"""Long rows meet the first picks in a loop of their own, which leaves to the stages what it cannot finish."""

import numpy as np
import pytest

from medoid.jobs.request import Request, objective_of
from medoid.kernels._native import KERNELS
from medoid.kernels.exact import add_sums, cover, gains_above
from tests.support.strains import SHAPES, assert_exact, draw

COSINE = Request()
OBJECTIVES = [COSINE, Request(objective="rbf", gamma=1e-3), Request(objective="coverage", threshold=0.2)]
TOO_FEW = 100  # points for that loop


def in_small_parts(objective, points, picks, weights):
    starts = range(0, len(points), TOO_FEW)
    return [cover(objective, points[at:][:TOO_FEW], picks, weights[at:][:TOO_FEW]) for at in starts]


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize(
    ("picks", "dim", "dtype"), [(9, 128, np.float32), (301, 131, np.float16), (2100, 256, np.float16)]
)
def test_it_changes_no_bit(shape, picks, dim, dtype, monkeypatch):
    points, picks = draw(shape, 0, 300, picks, dim, dtype)
    weights = np.random.default_rng(0).lognormal(0, 10, len(points))
    for objective in map(objective_of, OBJECTIVES):
        parts = in_small_parts(objective, points, picks, weights)
        for threads, kernel in enumerate(KERNELS[:-1], 1):
            with monkeypatch.context() as patch:
                patch.setenv("MEDOID_KERNEL", kernel)
                found = cover(objective, points, picks, weights, threads)
            np.testing.assert_array_equal(found.sums, add_sums([part.sums for part in parts]))
            np.testing.assert_array_equal(found.nearest, np.concatenate([part.nearest for part in parts]))
            np.testing.assert_array_equal(found.closeness, np.concatenate([part.closeness for part in parts]))


@pytest.mark.parametrize("scale", [1e-38, 1e-20, 1e20, 1e37])
def test_the_whole_range_of_float32(scale):
    points, picks = (rows * np.float32(scale) for rows in draw("plain", 3, 200, 50, 128))
    assert_exact(COSINE, points, picks)
    assert_exact(Request(objective="rbf", gamma=scale**-2 / 128), points, picks)


def test_points_that_it_leaves_join_the_others_in_the_stages():
    """For every other point each pick is a record, which is more than it lists."""
    rng = np.random.default_rng(1)
    points, picks = rng.normal(size=(200, 256)) / 100, np.zeros((2100, 256))
    points[::2, 0], points[1::2, 0], picks[:, 0] = 1, -40, np.linspace(-30, 0, len(picks))
    assert_exact(Request(objective="rbf", gamma=0.01), points.astype(np.float32), picks.astype(np.float32))


@pytest.mark.parametrize("kernel", KERNELS[:-1])
@pytest.mark.parametrize("earlier", [2, 40])
def test_gains_over_a_fixed_cover(kernel, earlier, monkeypatch):
    """After two picks, most points gain from more candidates than it lists, and none may count twice."""
    monkeypatch.setenv("MEDOID_KERNEL", kernel)
    points, picks = draw("plain", 2, 300, earlier + 203, 128)
    objective, candidates = objective_of(COSINE), picks[earlier:]
    closeness = cover(objective, points, picks[:earlier], None).closeness
    parts = zip(np.split(closeness, 3), np.split(points, 3), strict=True)
    expected = sum(gains_above(objective, *part, candidates, None) for part in parts)
    np.testing.assert_allclose(
        gains_above(objective, closeness, points, candidates, None, 2), expected, 1e-14
    )


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize(
    ("picks", "dim", "dtype"), [(1, 128, np.float16), (7, 131, np.float32), (14, 250, np.float16)]
)
def test_measuring_all_pairs_of_a_few_picks_changes_no_bit(shape, picks, dim, dtype, monkeypatch):
    points, picks = draw(shape, 0, 45, picks, dim, dtype)
    for objective in map(objective_of, OBJECTIVES):
        parts = [cover(objective, some, picks, None) for some in np.split(points, 3)]  # too few for that
        for threads, kernel in enumerate(KERNELS[:-1], 1):
            with monkeypatch.context() as patch:
                patch.setenv("MEDOID_KERNEL", kernel)
                found = cover(objective, points, picks, None, threads)
            np.testing.assert_array_equal(found.sums, add_sums([part.sums for part in parts]))
            np.testing.assert_array_equal(found.closeness, np.concatenate([part.closeness for part in parts]))
