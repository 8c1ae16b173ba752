"""Every kernel gives the bytes of the NumPy reference, and those are close to the true distances."""

import os
from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from medoid.errors import BadRequest
from medoid.kernels import search
from medoid.kernels._native import KERNELS, kernel
from medoid.kernels.codes import Codes, Space, embed, group_sums


def with_kernel(name):
    return mock.patch.dict(os.environ, MEDOID_KERNEL=name)


def everything(points, sites, unit, quantised, seed, threads):
    rng = np.random.default_rng(seed)
    space = Space.around(points, unit) if quantised else Space(unit, None)
    a, b = space.encode(points, threads), space.encode(sites, threads)
    matrix = search.distances(a, b, threads)
    limit = np.sort(np.c_[matrix, np.zeros(len(a))], axis=1)[:, len(b) // 3]
    centres = space.encode(rng.standard_normal((11, points.shape[1])))
    margin = np.where(limit > 0, limit / 4, -np.inf)
    probes = search.probes(a, centres, rng.integers(12, size=len(b)), margin, len(b) // 3, threads)
    return [
        *a.arrays,
        matrix,
        probes.visits,
        search.group_distances(a, b, rng.integers(5, size=len(b)), threads),
        search.row_distances(a, a[::-1]),
        *search.nearest(a, b, threads),
        *search.top(a, b, 7, threads),
        *search.pairs(a, b, limit, 10**6, threads=threads).triples(),
        *search.pairs(a, b, limit, 10**6, probes, threads).triples(),
        *group_sums(points, unit, rng.integers(-1, 4, len(a)), 4, rng.random(len(a)), threads),
    ]


@settings(derandomize=True, deadline=None, max_examples=120)
@given(
    rows=st.sampled_from([0, 1, 31, 33, 257, 600]),
    sites=st.sampled_from([0, 1, 7, 9, 70, 300]),
    dim=st.sampled_from([1, 2, 3, 5, 16, 63, 64, 100, 130]),
    dtype=st.sampled_from([np.float16, np.float32]),
    size=st.sampled_from([1e-6, 1, 1000]),
    unit=st.booleans(),
    quantised=st.booleans(),
    seed=st.integers(0, 1000),
)
def test_every_kernel_gives_the_same_bytes(rows, sites, dim, dtype, size, unit, quantised, seed):
    rng = np.random.default_rng(seed)
    pool = (size * (rng.standard_normal((200, dim)) + rng.standard_normal(dim))).astype(dtype)
    inputs = pool[rng.integers(200, size=rows)], pool[rng.integers(200, size=sites)], unit, quantised, seed
    with with_kernel("numpy"):
        expected = [array.tobytes() for array in everything(*inputs, 1)]
    for name in KERNELS[:-1]:
        with with_kernel(name):
            assert [array.tobytes() for array in everything(*inputs, 1 + seed % 4)] == expected, name


@pytest.mark.parametrize("name", KERNELS)
def test_the_largest_codes_neither_saturate_nor_overflow(name):
    values = np.array([[127] * 4096, [-127] * 4096], np.int8)
    codes = Codes(values, np.ones(2, np.float32), np.full(2, 127 * 127 * 4096, np.float32))
    far = 254 * 254 * 4096
    with with_kernel(name):
        assert search.distances(codes, codes).tolist() == [[0, far], [far, 0]]


@pytest.mark.parametrize("dim", [9, 64, 100, 768, 4096])
def test_int8_distances_survive_an_offset_and_an_outlier_axis(dim):
    vectors = np.random.default_rng(dim).standard_normal((60, dim)).astype(np.float32) + 500
    vectors[:, 1] *= 3
    codes = Space.around(vectors, False).encode(vectors)
    true = ((vectors[:, None].astype(float) - vectors) ** 2).sum(2)
    found = search.distances(codes, codes)
    assert np.abs(found - true).mean() < 0.004 * true.mean()
    assert not found.diagonal().any()
    assert (found == found.T).all()


@pytest.mark.parametrize("quantised", [False, True])
@pytest.mark.parametrize("unit", [False, True])
def test_extreme_values_give_finite_distances(unit, quantised):
    sizes = np.array([3e38, -3e38, 1e-44, 1e-20, 1], np.float32)
    vectors = sizes[:, None] * np.ones(4096, np.float32)
    codes = (Space.around(vectors[:1], unit) if quantised else Space(unit, None)).encode(vectors)
    assert np.isfinite(search.distances(codes, codes)).all()


@pytest.mark.parametrize("name", KERNELS)
def test_every_finite_float16_is_read_exactly(name):
    halves = np.arange(1 << 16, dtype=np.uint16).view(np.float16)
    halves = halves[np.isfinite(halves)].reshape(-1, 64)
    with with_kernel(name):
        assert embed(halves, False).tobytes() == halves.astype(np.float32).tobytes()


@pytest.mark.parametrize("name", KERNELS)
@pytest.mark.parametrize("threads", [1, 4])
def test_pairs_fit_their_room_exactly_or_not_at_all(name, threads):
    codes = Space(False, None).encode(np.zeros((700, 3), np.float32))
    limit = np.arange(700) % 2
    with with_kernel(name):
        assert len(search.pairs(codes, codes, limit, 350 * 700, threads=threads).point) == 350 * 700
        assert search.pairs(codes, codes, limit, 350 * 700 - 1, threads=threads) is None


def test_an_unknown_kernel_is_named():
    with with_kernel("sse9"), pytest.raises(BadRequest, match="sse9"):
        kernel()
