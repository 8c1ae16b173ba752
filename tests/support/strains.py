"""Vectors that strain the exact pass, and its comparison with plain float64."""

import numpy as np

from medoid.jobs.request import objective_of
from medoid.kernels.exact import cover
from tests.support import plain


def clusters(rng, rows, dim, count, spread):
    centres = rng.normal(size=(count, dim))[rng.integers(count, size=rows)]
    return centres + spread * rng.normal(size=(rows, dim))


def with_outliers(rng, rows, dim):
    return rng.normal(size=(rows, dim)) * np.where(rng.random((rows, 1)) < 0.05, 1e3, 1)


# Each strains one part of the screen: its centre, its box, its rotation, or its regrouping.
SHAPES = {
    "plain": lambda rng, rows, dim: rng.normal(size=(rows, dim)),
    "uncentred": lambda rng, rows, dim: rng.normal(size=(rows, dim)) + 300,
    "one long axis": lambda rng, rows, dim: rng.normal(size=(rows, dim)) * np.r_[500, np.ones(dim - 1)],
    "outliers": with_outliers,
    "many lengths": lambda rng, rows, dim: rng.normal(size=(rows, dim)) * rng.lognormal(0, 2, (rows, 1)),
    "copies": lambda rng, rows, dim: clusters(rng, rows, dim, 40, 0),
    "near copies": lambda rng, rows, dim: clusters(rng, rows, dim, 4, 1e-3),
    "nested": lambda rng, rows, dim: clusters(rng, rows, dim, 2, 1e-5) + clusters(rng, rows, dim, 2, 0) / 100,
    "three narrow cones": lambda rng, rows, dim: clusters(rng, rows, dim, 3, 0.1),
    "a sheet": lambda rng, rows, dim: rng.random((rows, 2)) @ rng.normal(size=(2, dim)) + 1,
}


def draw(shape, seed, points, picks, dim, dtype=np.float32):
    vectors = SHAPES[shape](np.random.default_rng(seed), points + picks, dim).clip(-6e4, 6e4).astype(dtype)
    vectors[~vectors.any(axis=1)] = 1
    return vectors[:points], vectors[points:]


def assert_exact(request, points, picks, weights=None, threads=1):
    result = cover(objective_of(request), points, picks, weights, threads)
    expected = plain.gains(request, points, picks, weights)
    np.testing.assert_allclose(result.gains.sum(), expected.sum(), rtol=1e-11)
    np.testing.assert_allclose(result.gains, expected, rtol=1e-9, atol=1e-14 * expected.sum())
    similarities = plain.similarities(request, points, picks)
    slack = 0 if request.objective == "rbf" else 1e-14
    for found in result.closeness, similarities[np.arange(len(points)), result.nearest]:
        np.testing.assert_allclose(found, similarities.max(axis=1), rtol=1e-13, atol=slack)
