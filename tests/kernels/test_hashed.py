"""Hashed rows find their near sites, with the bytes of the NumPy reference on every kernel."""

import numpy as np
import pytest

from medoid.kernels import search
from medoid.kernels._native import KERNELS
from medoid.kernels.codes import Space, embed
from medoid.kernels.hashed import HashedSites


def looked_at(rows, unit, width):
    space = Space.around(rows, unit)
    hashed = HashedSites(space, codes := space.encode(rows[:40]), width)
    listed = np.random.default_rng(0).integers(40, size=(len(rows), 3))
    return hashed.encode(rows), hashed.distances(rows, listed), space.decode(codes)[listed]


@pytest.mark.parametrize("unit", [True, False])
@pytest.mark.parametrize(
    ("dim", "width", "dtype"), [(253, 64, np.float16), (768, 128, np.float16), (301, 128, np.float32)]
)
def test_distances_are_true_and_the_same_on_every_kernel(unit, dim, width, dtype, monkeypatch):
    rows = (np.random.default_rng(dim).normal(size=(100, dim)) + 2).astype(dtype)
    rows[50] = 0
    if dtype == np.float32:  # whose squares leave its range
        rows[51:57] *= np.array([[1e-37], [1e-24], [1e-11], [1e13], [1e19], [1e37]], dtype)
    codes, distances, sites = looked_at(rows, unit, width)
    true = np.square(embed(rows, unit)[:, None].astype(np.float64) - sites).sum(axis=2)
    np.testing.assert_allclose(distances, true, rtol=1e-4)
    for kernel in KERNELS[1:]:
        monkeypatch.setenv("MEDOID_KERNEL", kernel)
        other_codes, other_distances, _ = looked_at(rows, unit, width)
        np.testing.assert_array_equal(other_distances, distances)
        for other, array in zip(other_codes.arrays, codes.arrays, strict=True):
            np.testing.assert_array_equal(other, array)


@pytest.mark.parametrize("width", [64, 128])
@pytest.mark.parametrize("shape", ["axes", "dense", "far from the origin"])
def test_a_row_finds_the_site_that_it_is_near(shape, width):
    """With one period, a quarter of the axes or more could not be told from another."""
    rng = np.random.default_rng(0)
    sites = np.eye(768) if shape == "axes" else rng.normal(size=(768, 768)) / 768**0.5
    sites = (sites + 100 * (shape == "far from the origin")).astype(np.float32)
    rows = sites + rng.normal(size=sites.shape).astype(np.float32) * 0.4 / 768**0.5
    space = Space.around(rows, unit=shape != "far from the origin")
    hashed = HashedSites(space, space.encode(sites), width)
    np.testing.assert_array_equal(search.nearest(hashed.encode(rows), hashed.codes)[0], np.arange(768))
