"""Every kernel gives the bytes of the NumPy reference, and those are close to the true distances."""

import os
from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from medoid.errors import BadRequest
from medoid.kernels import coarse, search
from medoid.kernels._native import KERNELS, kernel
from medoid.kernels.codes import Codes, Space, embed, group_sums


def with_kernel(name):
    return mock.patch.dict(os.environ, MEDOID_KERNEL=name)


def probes_for(rng, points, sites):
    """Eleven cells. Some sites lie in none, and some points visit none."""
    visitor, visited = np.array(np.nonzero(rng.random((points, 11)) < 0.25), np.int32)
    return search.Probes(11, rng.integers(12, size=sites), visited, visitor)


def runs(rng, sites, most):
    return np.unique(np.sort(rng.integers(most, size=sites)), return_inverse=True)[1]


def visits_by_cell(points, sites, group, slack, threads):
    if not len(sites):
        return ()
    return search.near_groups(points, sites, group, 0.7, slack, threads)


def triples(begin, end, point, distance, own):
    """Site, point and distance, and the points of own pairs, in an order that threads do not change."""
    places = search.places_of_runs(begin, end)
    return np.repeat(np.arange(len(begin)), end - begin), point[places], distance[places], np.sort(point[own])


def everything(points, sites, unit, quantised, seed, threads):
    rng = np.random.default_rng(seed)
    space = Space.around(points, unit) if quantised else Space(unit, None)
    a, b = space.encode(points, threads), space.encode(sites, threads)
    matrix = search.distances(a, b, threads)
    limit = np.sort(np.c_[matrix, np.zeros(len(a))], axis=1)[:, len(b) // 3]
    probes = probes_for(rng, len(a), len(b))
    return [
        *a.arrays,
        space.decode(a),
        matrix,
        search.group_distances(a, b, runs(rng, len(b), 5), threads),
        *visits_by_cell(
            a, b, runs(rng, len(b), rng.choice([5, 500, 10**6])), limit.astype(np.float32) / 2, threads
        ),
        search.gains(b, a, limit.astype(np.float32), rng.random(len(a), np.float32), 0.1, threads),
        search.row_distances(a, a[::-1]),
        *search.nearest(a, b, threads),
        *search.top(a, b, 7, threads),
        *search.top(a, b, 1, threads, probes),
        *search.top(a, b, 7, threads, probes),
        *triples(*search.pairs(a, b, limit, 10**6, threads=threads)),
        *triples(*search.pairs(a, b, limit, 10**6, probes, threads, rng.integers(-1, len(a), len(b)))),
        *(each for bits in (2, 4) * quantised for each in coarse.rounded(a, bits).arrays),
        *group_sums(points, unit, rng.integers(-1, 4, len(a)), 4, rng.random(len(a)), threads),
        *group_sums(a.values, False, rng.integers(-1, 4, len(a)), 4, None, threads),
    ]


@settings(derandomize=True, deadline=None, max_examples=120)
@given(
    rows=st.sampled_from([0, 1, 31, 33, 257, 600]),
    sites=st.sampled_from([0, 1, 7, 9, 70, 300]),
    dim=st.sampled_from([1, 2, 3, 5, 16, 63, 64, 100, 128, 130, 192]),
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
@pytest.mark.parametrize(("dim", "peak"), [(4092, 90), (4096, 63)])
def test_the_largest_codes_neither_saturate_nor_overflow(name, dim, peak):
    """Rows with one to all of each 64 numbers at their peak, in one half of the words or in both."""
    place = np.arange(dim)
    rows = [(place % 64 < count) & (place % 4 < half) for count in range(1, 65) for half in (2, 4)]
    rows = np.array(rows, np.float32)
    with with_kernel(name):
        codes = Space.around(rows, False).encode(rows).like(np.concatenate([rows, -rows]))
        values = codes.values.astype(np.int64)
        bare = Codes(codes.values, np.full_like(codes.scale, 0.5**0.5), np.full_like(codes.norm, 2**21))
        dots = 2**22 - search.distances(bare, bare)
    assert np.abs(values).max() == peak
    assert np.abs(dots - values @ values.T).max() <= 1


def test_codes_keep_the_lengths_of_rows_whose_numbers_all_round_one_way():
    axes = np.vstack([np.eye(64), -np.eye(64)]).astype(np.float32)
    codes = Space.around(axes, True).encode(axes)
    assert np.abs(search.distances(codes, codes) - (2 - 2 * axes @ axes.T)).max() < 1e-5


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
def test_far_numbers_stay_apart_and_have_the_same_bits_in_every_kernel(name):
    rng = np.random.default_rng(0)
    vectors = (rng.uniform(-3, 3, (500, 37)) * 10.0 ** rng.integers(14, 39, (500, 37))).astype(np.float32)
    vectors[0, :2] = np.finfo(np.float32).min, np.finfo(np.float32).max
    with with_kernel("numpy"):
        expected = embed(vectors, False)
    with with_kernel(name):
        found = embed(vectors, False)
    assert found.tobytes() == expected.tobytes() and np.abs(found).max() <= 1e17
    assert len(np.unique(found)) > 0.99 * len(np.unique(vectors))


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
        assert len(search.pairs(codes, codes, limit, 350 * 700, threads=threads)[2]) == 350 * 700
        assert search.pairs(codes, codes, limit, 350 * 700 - 1, threads=threads) is None


@pytest.mark.parametrize("threads", [1, 3])
def test_pairs_of_many_points_in_cells_come_in_order_of_point(threads):
    rng = np.random.default_rng(0)
    codes = Space(False, np.zeros(256, np.float32)).encode(rng.normal(size=(7500, 256)))
    points, sites, cell = codes[:7000], codes[7000:], rng.integers(20, size=500)
    does_visit, distance = rng.random((20, 7000)) < 0.3, search.distances(sites, points)
    probes = search.Probes(20, cell, *np.array(does_visit.nonzero(), np.int32))
    limit = np.sort(distance, axis=0)[20]
    site, point = ((distance < limit) & does_visit[cell]).nonzero()
    begin, end, found, _, _ = search.pairs(points, sites, limit, len(point), probes, threads)
    assert (end - begin == np.bincount(site, minlength=500)).all()
    assert (found[search.places_of_runs(begin, end)] == point).all()
    assert search.pairs(points, sites, limit, len(point) - 1, probes, threads) is None


@pytest.mark.parametrize("name", KERNELS)
def test_a_point_meets_the_sites_of_its_cells_and_no_others(name):
    rng = np.random.default_rng(0)
    points, sites = (Space(False, None).encode(rng.standard_normal((size, 9))) for size in (700, 400))
    probes, limit = probes_for(rng, 700, 400), rng.uniform(0, 20, 700).astype(np.float32)
    visits = np.zeros((700, 12), bool)
    visits[probes.visitor, probes.visited] = True
    matrix = np.where(visits[:, probes.cell], search.distances(points, sites), np.inf)
    with with_kernel(name):
        index, distance = search.top(points, sites, 5, 3, probes)
        site, point, found, own = triples(
            *search.pairs(points, sites, limit, 10**6, probes, 3, np.arange(400) - 1)
        )
    assert own.tolist() == point[point == site - 1].tolist() and len(own) > 10
    assert (distance == np.sort(matrix)[:, :5]).all()
    assert (index == np.where(distance < np.inf, matrix.argsort()[:, :5], -1)).all()
    assert (
        np.array_equal([site, point], np.nonzero(limit > matrix.T)) and (found == matrix[point, site]).all()
    )


@pytest.mark.parametrize("name", KERNELS[:-1])
@pytest.mark.parametrize(
    "visits", [([0, 2], [0, 1]), ([0, -1], [0, 1]), ([0], [2]), ([0], [0, 1]), ([1, 1], [1, 0])]
)
def test_the_native_loops_refuse_a_probe_of_no_cell_or_point_or_out_of_order(name, visits):
    codes = Space(False, None).encode(np.eye(2))
    probes = search.Probes(2, np.arange(2), *(np.array(each, np.int32) for each in visits))
    with with_kernel(name):
        with pytest.raises(ValueError, match="wrong probes"):
            search.top(codes, codes, 1, 2, probes)
        with pytest.raises(ValueError, match="wrong probes"):
            search.pairs(codes, codes, np.ones(2), 4, probes, 2)


@pytest.mark.parametrize("name", KERNELS)
@pytest.mark.parametrize("slack", [-100, 3, 100])
def test_a_point_visits_its_nearest_group_and_those_within_its_reach(name, slack):
    rng = np.random.default_rng(0)
    points, sites = (Space(False, None).encode(rng.standard_normal((size, 9))) for size in (700, 400))
    group, slack = np.arange(400) // 8, np.float32(slack * rng.random(700))
    matrix = search.group_distances(points, sites, group)
    with with_kernel(name):
        home, *visits = visits_by_cell(points, sites, group, slack, 3)
    least = matrix.min(axis=0)
    assert (home == matrix.argmin(axis=0)).all()
    assert np.array_equal(visits, np.nonzero((matrix == least) | (matrix < least * np.float32(0.7) + slack)))


@pytest.mark.parametrize("name", KERNELS[:-1])
@pytest.mark.parametrize("group", [[1, 1, 2], [0, 2, 2], [0, 1, 0], [-1, 0, 1], [0, 1]])
def test_the_native_loops_refuse_groups_that_are_no_runs(name, group):
    codes = Space(False, None).encode(np.eye(3))
    with with_kernel(name):
        with pytest.raises(ValueError, match="group"):
            search.group_distances(codes, codes, np.array(group))
        with pytest.raises(ValueError, match="group"):
            search.near_groups(codes, codes, np.array(group), 1.0, np.ones(3, np.float32))


@pytest.mark.parametrize("name", KERNELS)
def test_float_codes_stay_floats_when_another_argument_must_be_converted(name):
    codes = Space(False, None).encode(np.random.default_rng(0).random((9, 8)))
    turned = Codes(np.asfortranarray(codes.values), codes.scale, codes.norm)
    with with_kernel(name):
        home = search.near_groups(codes, codes, np.arange(9), 1, np.zeros(9, np.float32))[0]
        assert home.tolist() == search.nearest(turned, codes)[0].tolist() == list(range(9))


def test_an_unknown_kernel_is_named():
    with with_kernel("sse9"), pytest.raises(BadRequest, match="sse9"):
        kernel()


@pytest.mark.parametrize("name", KERNELS[:-1])
def test_threads_share_the_sorting_of_many_visits_and_the_unpacking_of_many_rows(name):
    rng = np.random.default_rng(0)
    points = Space.around(vectors := rng.normal(size=(30_001, 8)), False).encode(vectors)
    packed, found = rng.integers(256, size=(len(points), 5), dtype=np.uint8), []
    for each, threads in ("numpy", 1), (name, 3):
        with with_kernel(each):
            visits = search.near_groups(points, points[:97], np.arange(97), 1, points.norm + 1, threads)
            found.append([*visits, coarse.unpack(packed, 4, 2, threads)])
    assert len(visits[1]) > 3 << 18
    assert all(map(np.array_equal, *found))
