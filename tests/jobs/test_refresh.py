"""A refresh keeps most of an earlier result's picks, and is about as good as the cold job."""

import functools

import numpy as np
import pytest

import medoid
from bench.corpus import Corpus
from bench.generators.stream import unit
from bench.planted import plant
from bench.refresh import STAR, stars
from medoid.api.results import reissued
from medoid.client.result import Result
from medoid.errors import BadRequest
from medoid.tree import refresh

ROWS, K, DIM = 24_000, 300, 32
DATA = Corpus(ROWS + 240, DIM, seed=3)[:][np.random.default_rng(0).permutation(ROWS + 240)]
IDS = np.arange(len(DATA))
WIDE = {"objective": "rbf", "gamma": 0.3}  # under which even one pick scores well


@pytest.fixture(params=["few", "many"])
def either_search(request, monkeypatch):
    monkeypatch.setattr(refresh, "_FEW_PICKS", K * (request.param == "few"))
    monkeypatch.setattr(refresh, "_FEW_ROWS", 2 * ROWS * (request.param == "few"))


def points(rows=slice(ROWS), vectors=DATA, partitions=4, **options):
    ids = np.arange(len(vectors))[rows]
    attributes = {"shelf": ids % 4, "weight": 1.0 + ids % 3}
    return medoid.Points(vectors[rows], ids, attributes, partitions=partitions, **options)


@functools.cache
def first(**options):
    return points().select(K, **options)


@functools.cache
def cold(k):
    return points().select(k, **WIDE)


def gain(rows, result, **options):
    """Over random picks, as a share of the cold job's."""
    cold = rows.select(result.k, **options)
    return (result.value - cold.random_value_estimate) / (cold.value - cold.random_value_estimate)


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"where": "shelf < 3"},
        {"objective": "rbf", "gamma": 1.0},
        {"objective": "coverage", "threshold": 0.5},
    ],
    ids=str,
)
def test_most_picks_stay_and_the_value_is_exact(either_search, options):
    earlier = first(**options)
    gone = [*earlier.ids[5:200:40], *range(200)]
    rows = points(np.setdiff1d(IDS, gone))
    result = rows.select(refresh=earlier)
    assert (result.refreshed, result.ran_cold, result.rounds) == (earlier.job, None, 3)
    assert len(set(result.ids)) == K and not set(result.ids) & set(gone)
    assert result.unchanged == len(set(result.ids) & set(earlier.ids)) >= 0.9 * K
    assert [each for each in result.ids if each in earlier.ids] == [i for i in earlier.ids if i in result.ids]
    assert result.gains == rows.score(result, **options).gains
    assert gain(rows, result, **options) > 0.97


def test_a_pick_that_was_written_again_makes_way():
    vectors, spoiled = DATA.copy(), first().ids[10]
    vectors[spoiled] = vectors[first().ids[0]]
    result = points(vectors=vectors).select(refresh=first())
    assert not result.ran_cold and len({spoiled, first().ids[0]} & set(result.ids)) == 1


@pytest.mark.parametrize("partitions", [4, 100])
def test_new_hubs_are_found(either_search, partitions):
    wide = np.pad(DATA[:ROWS], ((0, 0), (0, 96)))
    earlier = points(vectors=wide).select(K)
    vectors = np.concatenate([wide, stars(2 * STAR, wide, 0)])
    result = points(slice(None), vectors, partitions).select(refresh=earlier)
    assert not result.ran_cold and {ROWS, ROWS + STAR} <= set(result.ids[: K // 2])


def test_a_new_pile_that_every_leaf_sends_gets_few_picks(either_search, monkeypatch):
    monkeypatch.setattr(refresh, "_EDGES", (4, 0))
    monkeypatch.setattr(refresh, "_CROWD", 16)
    pile = unit(np.random.default_rng(0).normal(size=(500, DIM)) * 0.05 - DATA[:ROWS].mean(axis=0) * 8)
    result = points(slice(None), np.concatenate([DATA[:ROWS], pile]), 50).select(refresh=first())
    assert not result.ran_cold and 1 <= sum(each >= ROWS for each in result.ids) <= 3


def test_where_hubs_may_hide_it_runs_cold():
    data = plant("hub-100", k=20, partitions=100)
    others = np.setdiff1d(np.arange(len(data)), data.optimal_ids)
    earlier = points(others, data[:]).select(data.k, **data.objective)
    result = points(slice(None), data[:]).select(refresh=earlier)
    assert "hubs may hide" in result.ran_cold and result.value >= data.optimum


@pytest.mark.parametrize(("pull", "reason"), [(0.9, "and random rows"), (0.7, "random rows add")])
def test_other_rows_on_which_the_picks_score_the_same_are_picked_anew(pull, reason):
    """Each row is as near to its earlier hub as before, and over twice as near to a new one."""
    axes, row = np.eye(40, 512), np.arange(2400)
    noise = unit(np.pad(np.random.default_rng(0).normal(size=(len(row), 472)), ((0, 0), (40, 0))))

    def with_hubs(pull, hubs):
        rows = 0.33 * axes[row % 20] + pull * axes[20 + row // 120] + np.sqrt(1 - 0.33**2 - pull**2) * noise
        return points(slice(None), np.concatenate([rows, axes[:hubs]]).astype(np.float32))

    earlier = with_hubs(0, 20).select(20)
    result = with_hubs(pull, 40).select(refresh=earlier)
    assert reason in result.ran_cold and result.value > 2 * earlier.value


@pytest.mark.parametrize("k", [8, 30, K, 2000])
@pytest.mark.parametrize("draw", range(4))
def test_picks_that_are_no_better_than_random_rows_are_picked_anew(k, draw):
    """Their result has the figures that they earn now, so no shift shows."""
    rows, drawn = points(), np.random.default_rng(draw).choice(ROWS, k, replace=False)
    table = reissued(rows.score(drawn, **WIDE).to_arrow(), request=cold(k).request, lists={})
    result = rows.select(refresh=Result.from_arrow(table))
    assert "the earlier picks now score" in result.ran_cold and result.ids == cold(k).ids


@pytest.mark.parametrize("k", [1, 2, 8, 30, 2000, 8000])
def test_good_picks_are_kept_at_any_k(k):
    assert points(slice(240, None)).select(refresh=cold(k)).ran_cold is None


@pytest.mark.parametrize("gone", [0, 4, 10])
def test_nine_in_ten_stay_even_if_the_weak_picks_gain_nothing(either_search, gone):
    """Sixty picks cover all the earlier rows, and each new row would be worth a swap."""
    axes = np.eye(128, dtype=np.float32)
    vectors = np.concatenate([axes[np.arange(20_000) % 60], axes[60:90]])
    earlier = points(slice(20_000), vectors).select(100)
    rows = points(np.setdiff1d(np.arange(len(vectors)), earlier.ids[100 - gone :]), vectors)
    result = rows.select(refresh=earlier)
    assert (result.ran_cold, result.unchanged, len(set(result.ids))) == (None, 90, 100)
    assert result.value == pytest.approx(20_000 - gone + 10)


def others_in_the_same_places():
    vectors = DATA.copy()
    vectors[::3] = unit(np.random.default_rng(1).normal(size=vectors[::3].shape))
    return points(vectors=vectors)


@pytest.mark.parametrize(
    ("rows", "options", "reason"),
    [
        (lambda: points(np.setdiff1d(IDS[:ROWS], first().ids[:40])), {}, "only 260 of the earlier picks"),
        (points, {"k": 2 * K}, "only 300 of the earlier picks are left for 600"),
        (lambda: points(slice(None), np.concatenate([DATA, DATA[:4000]])), {}, "28,240 rows count"),
        (others_in_the_same_places, {}, "now score"),
        (points, {"weight": "weight"}, "with weights"),
        (points, {"given": [1, 2]}, "with given points"),
        (points, {"balance": "shelf"}, "with groups"),
        (points, {"min_gain": 8}, "with a least gain"),
    ],
)
def test_it_runs_cold_and_says_why(rows, options, reason):
    rows = rows()
    result, cold = rows.select(refresh=first(), **options), rows.select(**{"k": K} | options)
    assert reason in result.ran_cold and any(reason in each for each in result.warnings)
    assert (result.ids, result.gains, result.rounds) == (cold.ids, cold.gains, cold.rounds)
    assert result.unchanged == len(set(result.ids) & set(first().ids))


def test_the_bits_are_the_same_from_a_file_and_on_any_cpu(either_search, tmp_path, monkeypatch):
    first().write(tmp_path / "first.parquet")
    one = points(slice(100, None), threads=1).select(refresh=first())
    monkeypatch.setenv("MEDOID_KERNEL", "portable")
    other = points(slice(100, None), threads=3).select(refresh=tmp_path / "first.parquet")
    assert (one.ids, one.gains) == (other.ids, other.gains)


@pytest.mark.parametrize(("count", "k"), [(1, 1), (2, 1), (3, 5), (40, 39), (40, 3)])
@pytest.mark.parametrize("vectors", [DATA, np.ones_like(DATA)], ids=["distinct", "copies"])
def test_tiny_jobs_have_all_their_picks(vectors, count, k):
    earlier = points(slice(count), vectors).select(k)
    for rows in slice(count), slice(count + 1), np.setdiff1d(IDS[: count + 1], earlier.ids[:1]):
        result = points(rows, vectors).select(refresh=earlier)
        assert len(set(result.ids)) == min(k, result.points) and set(result.ids) <= set(IDS[rows])


def test_options_are_inherited_unless_given_anew():
    rows = points()
    earlier = rows.select(50, objective="rbf", gamma="auto", seed=4, where="shelf < 3", columns=["shelf"])
    request = rows.select(20, refresh=earlier, seed=0).request
    assert (request.k, request.seed, request.where, request.columns) == (20, 0, "shelf < 3", ("shelf",))
    assert request.gamma == earlier.request.gamma
    assert rows.select(refresh=earlier, objective="cosine").request.gamma is None


def test_what_cannot_be_refreshed_is_refused():
    rows = points(slice(500))
    for options, words in [
        ({}, "give k"),
        ({"refresh": rows.score([1, 2])}, "only scored a list"),
        ({"refresh": rows.select(5, exclude=[1])}, "had --exclude"),
        ({"refresh": "0123456789abcdef"}, "only a cluster knows"),
        ({"refresh": "missing.parquet"}, "cannot read"),
        ({"refresh": "picks.csv"}, "or a .parquet file"),
        ({"refresh": [1, 2]}, "not list"),
    ]:
        with pytest.raises(BadRequest, match=words):
            rows.select(**options)
    with pytest.raises(BadRequest, match="not to score"):
        rows.score([1], refresh=first())


@pytest.mark.parametrize("sampled", [ROWS, ROWS + 1])
def test_the_size_of_the_sample_decides_the_search_whatever_k_is(sampled, monkeypatch):
    earlier, made, of = first(), [], refresh.Sites.of
    monkeypatch.setattr(refresh, "_FEW_PICKS", 0)
    monkeypatch.setattr(refresh, "_FEW_ROWS", ROWS)
    monkeypatch.setattr(refresh.Sites, "of", lambda *given: made.append(of(*given)) or made[-1])
    points(slice(sampled)).select(refresh=earlier)
    assert {sites.by_index for sites in made} == {sampled > ROWS}
