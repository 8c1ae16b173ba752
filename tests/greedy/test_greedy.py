"""Single-machine greedy: exact on small inputs, near it on large ones, and the same bytes everywhere."""

import os
import tracemalloc
from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import medoid
from medoid.greedy.demand import Demand
from medoid.greedy.evidence import Hubs
from medoid.greedy.greedy import greedy
from medoid.greedy.settle import by_greedy, by_swaps
from medoid.greedy.shortlist import Effort
from medoid.greedy.tuning import TUNING
from medoid.kernels._native import KERNELS
from medoid.kernels.codes import Space, embed
from medoid.kernels.objectives import Cosine, Coverage, Rbf
from medoid.kernels.resolution import fit_space
from tests.support.tuning import tuned

OBJECTIVES = [Cosine(), Rbf(0.6), Coverage(0.6)]


def unit(vectors):
    return (vectors / np.linalg.norm(vectors, axis=-1, keepdims=True)).astype(np.float32)


def clustered(rows, dim=32, seed=0):
    """Overlapping clusters of skewed sizes."""
    rng = np.random.default_rng(seed)
    centres = unit(rng.standard_normal((max(rows // 20, 1), dim)))
    label = (len(centres) ** rng.random(rows)).astype(int) - 1
    return unit(centres[label] + rng.uniform(0.4, 1.2, (rows, 1)) * unit(rng.standard_normal((rows, dim))))


def scores(points, picks, objective):
    """The objective's own definition, in float64."""
    points, picks = points.astype(float), picks.astype(float)
    dots = points @ picks.T
    if isinstance(objective, Rbf):
        return np.exp(-objective.gamma * ((points**2).sum(1)[:, None] + (picks**2).sum(1) - 2 * dots))
    return (dots >= objective.threshold) * 1.0 if isinstance(objective, Coverage) else dots.clip(0)


def value(points, index, objective):
    return sum(scores(part, points[index], objective).max(1).sum() for part in np.array_split(points, 16))


def gains_of(points, index, objective):
    covers = np.maximum.accumulate(scores(points, points[index], objective), axis=1)
    return np.diff(covers.sum(0), prepend=0)


def pick(vectors, objective, k, weight=None):
    codes = fit_space(vectors, objective, k).encode(vectors)
    picks = greedy(codes, Demand.of(objective, codes, weight).paired(), k)
    assert len(set(picks)) == len(picks) == min(k, len(vectors))
    return picks


def plainly():
    return tuned(TUNING, exact_pairs=1 << 40)


def exact(vectors, objective, k):
    with plainly():
        return pick(vectors, objective, k)


def shrunk(least_pairs=1 << 19):
    """Efforts so small that a few thousand points take every path that millions do."""
    sizes = {"exact_pairs": 1000, "least_pairs": least_pairs, "least_rows": 256, "rows_per_pick": 20}
    return tuned(TUNING, **sizes, shortlist_pairs=400, settling_pairs=50, cell_size=8)


@pytest.mark.parametrize("objective", OBJECTIVES[:2])
def test_small_inputs_match_apricot(objective):
    from apricot import FacilityLocationSelection

    vectors = clustered(600)
    peer = FacilityLocationSelection(60, metric="precomputed", optimizer="lazy").fit(
        scores(vectors, vectors, objective)
    )
    picks = pick(vectors, objective, 60)
    assert value(vectors, picks, objective) == pytest.approx(peer.gains.sum(), rel=1e-9)
    assert gains_of(vectors, picks, objective) == pytest.approx(peer.gains, rel=1e-4)


@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    st.integers(1, 60),
    st.integers(0, 80),
    st.integers(0, 70),
    st.sampled_from(OBJECTIVES),
    st.integers(0, 999),
)
def test_each_pick_has_the_highest_gain(count, rows, k, objective, seed):
    rng = np.random.default_rng(seed)
    candidates, points, start = (unit(rng.standard_normal((size, 4))) for size in (count, rows, seed % 3))
    weight, space = rng.integers(0, 5, rows) * 10.0 ** rng.integers(-60, 60), Space(objective.unit, None)
    opening = (1 - scores(points, start, objective).max(1, initial=0)).clip(0).astype(np.float32)
    picks = greedy(space.encode(candidates), Demand.of(objective, space.encode(points), weight, opening), k)

    offers, cover = scores(points, candidates, objective), scores(points, start, objective).max(1, initial=0)
    slack = 1e-5 * weight.max(initial=0)
    assert len(set(picks)) == len(picks) == min(k, count)
    for index in picks:
        gains = weight @ (offers - cover[:, None]).clip(0)
        assert gains[index] == pytest.approx(gains.max(), abs=slack)
        cover = np.maximum(cover, offers[:, index])


def test_ties_go_to_the_earlier():
    codes = Space(True, None).encode(np.eye(3, dtype=np.float32)[[0, 0, 1, 1, 2, 2]])
    demand = Demand.of(Cosine(), codes, np.array([1, 1, 1, 3, 2, 2])).paired()
    assert greedy(codes, demand, 6).tolist() == [2, 4, 0, 1, 3, 5]


@pytest.mark.parametrize("seed", range(4))
def test_a_job_gives_ties_to_the_heavier(seed):
    vectors, weight = np.eye(3, dtype=np.float32)[[0, 0, 1, 1, 2, 2]], np.array([1.0, 1, 1, 3, 2, 2])
    result = medoid.Points(vectors, attributes={"w": weight}).select(6, weight="w", seed=seed)
    assert result.ids[0] == 3 and weight[result.ids].tolist() == [3, 2, 1, 2, 1, 1]
    assert list(result.gains) == [4, 4, 2, 0, 0, 0]


@pytest.mark.parametrize("objective", OBJECTIVES)
@pytest.mark.parametrize("copies", [100, 10_000])
def test_copies_come_after_all_the_originals(objective, copies):
    rng = np.random.default_rng(2)
    original = rng.permutation(10 * copies) % 10  # rows always reach greedy in the order of a hash
    picks = pick(unit(rng.standard_normal((10, 64)))[original], objective, 800)
    assert sorted(original[picks[:10]]) == list(range(10))


@pytest.mark.parametrize(
    "options", [{}, {"objective": "rbf", "gamma": 0.6}, {"objective": "coverage", "threshold": 0.6}]
)
@pytest.mark.parametrize("copies", [100, 10_000])
def test_a_job_s_copies_gain_nothing_though_they_come_in_turn(options, copies):
    vectors = np.tile(unit(np.random.default_rng(2).standard_normal((10, 64))), (copies, 1))
    result = medoid.select(vectors, 800, threads=2, **options)
    assert sorted(each % 10 for each in result.ids[:10]) == list(range(10))
    assert sum(result.gains) == pytest.approx(len(vectors)) and not any(result.gains[10:])


@pytest.fixture(scope="module")
def medium():
    return clustered(9000)


@pytest.mark.parametrize("objective", OBJECTIVES)
def test_the_search_closes_the_gap_with_half_of_its_effort(medium, objective):
    reference = exact(medium, objective, 1000)
    half = {
        name: getattr(TUNING, name) // 2 for name in ("shortlist_pairs", "settling_pairs", "rows_per_pick")
    }
    for k in (10, 100, 1000):
        low, high = (value(medium, index, objective) for index in (np.arange(k), reference[:k]))
        with tuned(TUNING, **half, least_pairs=1 << 16, shortlist_per_pick=3):
            cut = pick(medium, objective, k)
        for picks in cut, pick(medium, objective, k):
            assert (value(medium, picks, objective) - low) / (high - low) > 0.97


@pytest.mark.parametrize("spokes", [20, 100])
def test_planted_hubs_are_found(spokes):
    rng = np.random.default_rng(spokes)
    vectors, k = unit(rng.standard_normal((100_000, 64))), 200
    stars = rng.permutation(len(vectors))[: k * spokes].reshape(k, spokes)
    for hub, *rim in stars:
        sideways = unit(vectors[rim] - np.outer(vectors[rim] @ vectors[hub], vectors[hub]))
        vectors[rim] = 0.71 * vectors[hub] + np.sqrt(1 - 0.71**2) * sideways
    assert len(np.intersect1d(pick(vectors, Coverage(0.7), k), stars[:, 0])) >= 0.95 * k


@pytest.mark.parametrize("noise", [0, 1e-4, 0.03])
def test_near_copies_take_little_memory_and_hide_nothing(noise):
    rng = np.random.default_rng(3)
    rare = clustered(5000, 64)
    crowd = unit(rare[0] + noise * unit(rng.standard_normal((45_000, 64))))
    vectors = np.r_[rare, crowd][rng.permutation(50_000)]
    tracemalloc.start()
    picks = pick(vectors, Cosine(), 1000)
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < 250e6
    alone = np.r_[rare[exact(rare, Cosine(), 999)], rare[:1]]
    assert (
        scores(rare, vectors[picks], Cosine()).max(1).sum()
        > 0.99 * scores(rare, alone, Cosine()).max(1).sum()
    )


@pytest.mark.parametrize("objective", OBJECTIVES[:2])
@pytest.mark.parametrize("k", [400, 1000])
def test_settling_closes_the_gap_with_weights_and_given_points(medium, objective, k):
    codes, rng = Space.around(medium, objective.unit).encode(medium), np.random.default_rng(k)
    weight = rng.lognormal(0, 1.5, len(medium)) * (rng.random(len(medium)) < 0.8)
    given = scores(medium, medium[:50], objective).max(1)
    demand = Demand.of(objective, codes, weight, (1 - given).clip(0).astype(np.float32))
    with plainly():
        best = greedy(codes, demand, k)
    picks = greedy(codes, demand.paired(), k)
    low, high, reached = (
        weight @ np.maximum(given, scores(medium, medium[index], objective).max(1))
        for index in (np.arange(50, 50 + k), best, picks)
    )
    assert (reached - low) / (high - low) > 0.99


def test_heavy_rows_that_outnumber_the_stand_ins_are_all_picked():
    vectors, weight = clustered(20_000), np.ones(20_000)
    weight[::25] = 1000
    reached = set(pick(vectors, Cosine(), 1000, weight))
    assert len(reached & set(range(0, 20_000, 25))) >= 795


@pytest.mark.parametrize("noise", [0, 0.02])
def test_a_ceiling_does_not_stand_in_for_a_tight_clusters_pick(noise):
    """Of k arbitrary sites, three or more fall into every twelfth cluster, which then seems to be served."""
    rng, k = np.random.default_rng(5), 300
    label = rng.integers(k, size=3000)
    vectors = unit(rng.standard_normal((k, 64)))[label] + noise * unit(rng.standard_normal((3000, 64)))
    codes = Space.around(vectors, True).encode(vectors)
    demand, pool, effort = Demand.of(Cosine(), codes).paired(), np.arange(len(codes)), Effort(1 << 28, 0, 1)
    picks = by_swaps(codes, pool, demand, by_greedy(codes, pool, demand, k, effort)[0], k, effort, Hubs())
    assert set(label[picks]) == set(label) and demand.served(codes[picks], 1).loss.max() < 0.01


def test_one_heavy_row_among_many_light_ones_is_served():
    vectors = clustered(60_000)
    weight = np.ones(len(vectors))
    weight[[17, 40_000]] = 1e5
    assert {17, 40_000} <= set(pick(vectors, Cosine(), 20, weight))


@pytest.mark.parametrize("objective", OBJECTIVES)
@pytest.mark.parametrize("k", [3, 60, 700])
@pytest.mark.parametrize("apart", [False, True])
def test_every_kernel_and_thread_count_picks_the_same(objective, k, apart):
    rng = np.random.default_rng(k)
    vectors = clustered(2500, 24)[rng.integers(2500, size=3000)]
    outcomes = []
    for threads, name in enumerate(reversed(KERNELS), 1):
        with shrunk(), mock.patch.dict(os.environ, MEDOID_KERNEL=name):
            codes = Space.around(vectors, objective.unit).encode(vectors, threads)
            demand = Demand.of(objective, codes).paired()
            if apart:
                weight, loss = 1 + np.arange(2500) % 7, np.float32(1 - np.arange(2500) % 5 / 8)
                demand = Demand.of(objective, codes[500:], weight, loss)
            outcomes.append(greedy(codes, demand, k, threads).tolist())
    assert all(outcome == outcomes[0] for outcome in outcomes)


@settings(derandomize=True, deadline=None, max_examples=80)
@given(
    st.integers(1, 3000),
    st.integers(1, 3000),
    st.sampled_from([1, 2, 30, 500, 2900]),
    st.sampled_from([*OBJECTIVES, Rbf(1e4), Rbf(1e-9), Coverage(1), Coverage(-1)]),
    st.sampled_from([1 << 12, 1 << 19]),
    st.integers(0, 999),
)
def test_any_effort_gives_k_distinct_picks(distinct, rows, k, objective, pairs, seed):
    rng = np.random.default_rng(seed)
    vectors = clustered(distinct, 16, seed)[rng.integers(distinct, size=3000)]
    codes = Space.around(vectors, objective.unit).encode(vectors)
    demand = Demand.of(objective, codes).paired() if seed % 2 else Demand.of(objective, codes[:rows])
    with shrunk(pairs):
        picks = greedy(codes, demand, k, is_hurried=seed % 3 == 0)
    assert len(set(picks)) == len(picks) == k and 0 <= picks.min() <= picks.max() < len(codes)


def test_tight_clusters_far_apart_get_float_codes():
    rng = np.random.default_rng(4)
    centres = 1000 * rng.standard_normal((5, 32))
    vectors = (centres[rng.integers(5, size=20_000)] + rng.standard_normal((20_000, 32))).astype(np.float32)
    for objective in (Rbf(0.02), Cosine(), Coverage(0.999999)):
        assert fit_space(vectors, objective, 500).centre is None
    assert fit_space(vectors, Cosine(), 2).centre is not None


@pytest.mark.parametrize("objective", OBJECTIVES)
def test_ordinary_data_gets_int8_codes(objective):
    vectors = clustered(20_000)
    assert fit_space(vectors, objective, 2000).centre is not None
    assert fit_space(embed(vectors[np.arange(20_000) % 50], True), objective, 2000).centre is not None


@pytest.mark.parametrize(("seed", "cut"), [(3, 1), (3, 2), (3, 4), (4, 4), (5, 4)])
def test_the_search_finds_the_lucky_balls_in_even_data(seed, cut):
    """A cut of 4 leaves 12,000 rows as small a share of their pairs as 48,000 have."""
    vectors, objective, k = (
        unit(np.random.default_rng(seed).standard_normal((12_000, 16))),
        Coverage(0.62),
        10,
    )
    low, high = (value(vectors, index, objective) for index in (np.arange(k), exact(vectors, objective, k)))
    with tuned(
        TUNING, least_pairs=TUNING.least_pairs // cut**2, shortlist_pairs=TUNING.shortlist_pairs // cut
    ):
        reached = value(vectors, pick(vectors, objective, k), objective)
    assert (reached - low) / (high - low) > 0.95


@pytest.mark.parametrize("seed", range(3))
def test_lone_rows_are_picked_before_second_copies_from_a_pile(seed):
    random = np.random.default_rng(seed)
    lone, piles = random.normal(size=(20, 16)), random.normal(size=(12, 16))
    copies = piles[np.arange(100_000) % 12] + 0.003 * random.normal(size=(100_000, 16))
    picks = medoid.select(np.r_[lone, copies], 22, partitions=4).ids
    assert sum(pick < 20 for pick in picks) == 10


def test_a_gamma_past_float32_still_lets_a_row_serve_itself():
    rows, weight = np.random.default_rng(0).normal(size=(300, 3)), np.r_[1e6, np.ones(299)]
    request = {"objective": "rbf", "gamma": 1e50, "weight": "w", "merge_capacity": 40}
    assert medoid.select(rows, 3, attributes={"w": weight}, partitions=1, **request).value == 1e6 + 2


def test_swaps_keep_picks_whose_one_row_lies_in_another_cell():
    rng, k, objective = np.random.default_rng(0), 3000, Coverage(0.7)
    rows, noise = (unit(rng.standard_normal((count, 64))) for count in (k, 4 * k))
    across = unit(noise[:k] - rows * (noise[:k] * rows).sum(1, keepdims=True))
    vectors, space = np.r_[0.75 * rows + 0.66 * across, noise], Space(True, None)
    demand, effort = Demand.of(objective, space.encode(rows)), Effort(k * k * 2.2, 0, 1)
    picks = by_swaps(space.encode(vectors), np.arange(5 * k), demand, np.arange(k), k, effort, Hubs())
    assert sorted(picks) == list(range(k))
