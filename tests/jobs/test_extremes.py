"""Valid jobs at the edges of what floats hold, and of what a sample tells."""

import numpy as np
import pytest

import medoid
from medoid.greedy.evidence import Hubs
from medoid.greedy.urn import Urn
from medoid.jobs.options import avoid
from medoid.jobs.request import Request
from medoid.kernels.codes import Space
from medoid.kernels.exact import cosines
from medoid.kernels.objectives import Cosine
from medoid.tree import sieve
from medoid.tree.coreset import ROW, Sample
from medoid.tree.problem import Problem
from tests.support import plain
from tests.support.shapes import groups_among_lone_rows
from tests.support.snapshot import Snapshot


def normal(seed, *shape):
    return np.random.default_rng(seed).normal(size=shape)


@pytest.mark.parametrize("noise", [5e-8, 1.5e-7])
def test_a_threshold_of_one_tells_copies_from_rows_that_differ_in_their_last_bits(noise):
    noisy = normal(1, 10, 64).repeat(100, axis=0) * (1 + noise * normal(2, 1000, 64))
    vectors = np.vstack([normal(0, 10, 64).repeat(20, axis=0), noisy]).astype(np.float32)
    assert medoid.select(vectors, 10, objective="coverage", threshold=1.0).value >= 200


def share_at_a_threshold_of_one(**more):
    """In three dimensions, rounding decides which pairs have a cosine of 1."""
    random, row = np.random.default_rng(0), np.arange(300)
    vectors = (normal(1, 3, 3)[row % 3] * random.uniform(0.5, 4, (300, 1))).astype(np.float32)
    near = cosines(vectors, row.repeat(300), vectors, np.tile(row, 300)).reshape(300, 300) >= 1
    left = (weight := random.pareto(1.5, 300)).copy()
    for _ in range(3):
        left[near[(near @ left).argmax()]] = 0
    points = medoid.Points(vectors, attributes={"w": weight, "one": 1})
    result = points.select(3, weight="w", objective="coverage", threshold=1.0, **more)
    return result.value / (weight - left).sum()


@pytest.mark.parametrize("more", [{}, {"balance": "one"}, {"candidates": "true"}], ids=str)
def test_a_threshold_of_one_is_searched_as_it_is_scored_among_rows_that_point_the_same_way(more):
    assert share_at_a_threshold_of_one(**more) >= 0.999


@pytest.mark.parametrize("more", [{}, {"routing": "hash"}, {"balance": "one"}], ids=str)
def test_so_it_is_where_leaves_send_samples(more):
    assert share_at_a_threshold_of_one(merge_capacity=50, **more) >= 0.95


@pytest.mark.parametrize("more", [{}, {"routing": "hash"}, {"balance": "one"}], ids=str)
def test_a_threshold_of_one_finds_the_largest_piles_from_the_leaves_samples(more):
    vectors = normal(0, 60, 64).repeat(np.arange(1, 61), axis=0).astype(np.float32)
    points = medoid.Points(vectors, attributes={"one": 1}, partitions=3)
    assert points.select(3, objective="coverage", threshold=1.0, merge_capacity=200, **more).value == 177


@pytest.mark.parametrize("more", [{}, {"merge_capacity": 500}, {"balance": "one"}], ids=str)
@pytest.mark.parametrize("gamma", [0.5, 3.0])
def test_faint_scores_for_a_target_are_told_apart(gamma, more):
    vectors, request = normal(0, 2000, 64).astype(np.float32), {"objective": "rbf", "gamma": gamma}
    scores, best = plain.scores(Request(**request), vectors[:200], vectors[200:]), np.zeros((200, 1))
    for _ in range(20):
        best = np.maximum(best, scores[:, [np.maximum(scores - best, 0).sum(axis=0).argmax()]])
    points = medoid.Points(vectors, attributes={"one": 1}, partitions=4)
    result = points.select(20, represent="id < 200", candidates="@rest", **request, **more)
    assert result.value >= 0.95 * best.sum()


@pytest.mark.parametrize("scale", [1e-40, 1e-25, 1e-18, 1e-15, 1e-9, 1e9, 1e15, 1e18, 1e25, 1e37])
def test_rbf_is_right_at_any_scale(scale):
    assert medoid.select(groups_among_lone_rows(scale), 30, objective="rbf", gamma=scale**-2).value > 550


@pytest.mark.parametrize("scale", [1e-25, 1e25])
@pytest.mark.parametrize(
    "more",
    [
        {"merge_capacity": 1000},
        {"merge_capacity": 1000, "routing": "hash", "given": [0], "min_gain": 5},
        {"merge_capacity": 100, "balance": "one", "avoid": "id = 0", "avoid_threshold": 0.99999},
        {"represent": "id < 1000", "candidates": "true", "gamma": "auto"},
    ],
    ids=str,
)
def test_rbf_at_an_extreme_scale_has_the_stored_rows_values_on_every_route(scale, more):
    vectors = groups_among_lone_rows(scale)
    points = medoid.Points(vectors, attributes={"one": 1}, partitions=4)
    options = {"objective": "rbf", "gamma": scale**-2} | more
    result = points.select(30, columns=["vector"], **options)
    same = {name: options[name] for name in options.keys() & {"objective", "given", "represent"}}
    assert 550 < result.value == points.score(result.ids, gamma=result.request.gamma, **same).value
    assert np.array_equal(result.columns["vector"], vectors[result.ids]) and result.rounds <= 3


@pytest.mark.parametrize("more", [{}, {"merge_capacity": 100, "given": [0], "min_gain": 5}], ids=str)
@pytest.mark.parametrize("scales", [(1, 1e-25), (1, 1e25), (1e-25, 1e25), (1e25, 1)], ids=str)
def test_each_group_is_searched_at_the_scale_of_its_own_gamma(scales, more):
    vectors = np.concatenate([groups_among_lone_rows(scale) for scale in scales])
    points = medoid.Points(vectors, attributes={"g": np.arange(2).repeat(len(vectors) // 2)}, partitions=4)
    gammas = {"gamma": float(scales[0] ** -2), "group_parameters": [("1", float(scales[1] ** -2))]}
    options = {"objective": "rbf", "balance": "g"} | gammas
    result = points.select(60, columns=["vector"], **options, **more)
    assert 1100 < result.value == points.score(result.ids, given=more.get("given"), **options).value
    assert np.array_equal(result.columns["vector"], vectors[result.ids])


@pytest.mark.parametrize("gamma", [1e-60, 1e60])
def test_an_extreme_gamma_is_used_on_ordinary_rows(gamma):
    vectors = normal(0, 30, 32).repeat(np.arange(1, 31), axis=0).astype(np.float32)
    assert medoid.select(vectors, 2, objective="rbf", gamma=gamma).value == (59 if gamma > 1 else 465)


@pytest.mark.parametrize(("scale", "near", "far"), [(1e-25, 1e-3, 1e10), (1e25, 1e-20, 1e-36)])
def test_only_numbers_that_no_one_scale_suits_are_refused(scale, near, far):
    vectors = groups_among_lone_rows(scale)
    vectors[-1] = near
    assert medoid.select(vectors, 30, objective="rbf", gamma=scale**-2).value > 550
    vectors[-1] = far
    with pytest.raises(medoid.BadRequest, match="cannot hold this range"):
        medoid.select(vectors, 30, objective="rbf", gamma=scale**-2)


def test_a_very_light_row_of_a_target_does_not_hide_the_faint_ones():
    vectors = np.random.default_rng(0).normal(size=(600, 64)).astype(np.float32)
    vectors[0] = vectors[-1]
    options = {
        "objective": "rbf",
        "gamma": 0.5,
        "represent": "id < 100",
        "candidates": "@rest",
        "weight": "w",
    }
    light, absent = (
        medoid.Points(vectors, attributes={"w": np.r_[weight, np.ones(599)]}).select(20, **options).value
        for weight in (1e-30, 0)
    )
    assert light >= 0.99 * absent


def test_an_urn_draws_from_weights_whose_quotient_underflows():
    rows, _ = Urn(np.repeat([1e90, 1e-250], [100, 1000])).draw(512)
    assert set(range(100)) <= set(rows) and len(rows) <= 512


def test_rows_that_arrive_with_no_weight_are_not_sifted():
    vectors, space, rows = normal(0, 100, 8).astype(np.float32), Space(True, None), np.ones(100, ROW)
    rows["number"], rows["role"], rows["weight"] = np.arange(100), 0, np.arange(100) % 2
    pieces = [Sample(space.encode(vectors), space, rows)]
    kept = sieve.sifted(Problem(Cosine(), 1, 0, None, 1), vectors, space, pieces, 100, Hubs())
    assert kept.rows["weight"].sum() == 50


def test_groups_get_the_few_rows_that_pass_though_one_share_lists_them_first(monkeypatch):
    monkeypatch.setattr(avoid, "is_dear", lambda *_: True)
    vectors = 1 + 0.01 * normal(0, 4000, 8)
    listed = Snapshot(4000, 4).share(0)["row"].to_numpy()
    far = listed[listed >= 100][:70]
    vectors[far] *= -1
    points = medoid.Points(vectors, Snapshot(4000, 4).ids, {"row": np.arange(4000), "one": 1}, partitions=4)
    result = points.select(100, balance="one", avoid="row < 100", avoid_threshold=0.9, columns=["row"])
    assert sorted(result.columns["row"]) == sorted(far)


@pytest.mark.parametrize("more", [{}, {"candidates": "true"}], ids=str)
def test_the_random_estimate_of_two_picks_beside_a_pile_is_within_a_hundredth(more):
    vectors = normal(0, 12_000, 32).astype(np.float32)
    vectors[:6000] = vectors[0]
    options = {"objective": "coverage", "threshold": 0.95} | more
    results = (medoid.Points(vectors, placement_key=key).score([0, 1], **options) for key in range(16))
    errors = [result.random_value_estimate / 12_000 - 0.375 for result in results]
    assert np.mean(np.square(errors)) ** 0.5 < 0.01


@pytest.mark.filterwarnings("error::RuntimeWarning")
def test_rows_that_are_all_copies_divide_nothing_by_zero():
    vectors = np.tile(np.random.default_rng(0).normal(size=16).astype(np.float32), (60_000, 1))
    options = {"objective": "rbf", "gamma": 1.0, "merge_capacity": 14_000, "partitions": 4, "threads": 2}
    assert medoid.select(vectors, 3000, **options).value == 60_000


@pytest.mark.parametrize("options", [{}, {"balance": "g"}, {"candidates": "true"}, {"given": [1]}])
def test_excluding_every_row_is_refused_on_every_route(options):
    points = medoid.Points(np.random.default_rng(0).normal(size=(50, 4)), attributes={"g": np.arange(50) % 2})
    with pytest.raises(medoid.BadRequest, match="leaves no row"):
        points.select(5, exclude=range(50), **options)
