"""A list for a least gain has half of greedy's value, whatever the search has missed, or it is refused."""

from functools import cache

import numpy as np
import pytest

import medoid
from bench.generators.stream import unit
from medoid.jobs.options import completing, spare_gain
from medoid.jobs.shares import rereading
from medoid.tree.coreset import Candidates

ROWS, HUBS, SPOKES = 3000, 8, 40
COVERAGE = {"objective": "coverage", "threshold": 0.7}


@cache
def planted():
    """Hubs, each followed by its spokes, and then noise. The first hub's spokes are in a pile."""
    rng = np.random.default_rng(0)
    vectors = unit(rng.normal(size=(ROWS, 128)))
    for start in range(0, HUBS * SPOKES, SPOKES):
        aside = vectors[start + 1 : start + SPOKES]
        aside = unit(aside - np.outer(aside @ vectors[start], vectors[start]))
        vectors[start + 1 : start + SPOKES] = 0.72 * vectors[start] + (1 - 0.72**2) ** 0.5 * aside * (
            start > 0
        )
    row = np.arange(ROWS)
    attributes = {"side": row // SPOKES % 2, "w": np.where(row == ROWS - 1, 20.0, 1 + row % 3 / 4)}
    return unit(vectors).astype(np.float32), attributes


def points(**options):
    vectors, attributes = planted()
    return medoid.Points(vectors, attributes=attributes, **{"partitions": 4, "threads": 2} | options)


@pytest.fixture
def blind(monkeypatch):
    """The search misses every hub, as that of a large job may: its picks of those become rows of noise."""
    vectors, attributes = planted()
    to_table, hubs = Candidates.to_table, np.arange(SPOKES, HUBS * SPOKES, SPOKES)

    def without_hubs(picks):
        ids = picks.ids.to_numpy().copy()
        for place in np.flatnonzero(np.isin(ids, hubs) & (len(ids) <= 30)):
            ids[place] = np.setdiff1d(
                np.flatnonzero(attributes["side"] == attributes["side"][ids[place]]), ids
            )[-99]
        return to_table(Candidates(picks.ids.from_pandas(ids), vectors[ids]))

    monkeypatch.setattr(Candidates, "to_table", without_hubs)


def greedys_gain(least, k, options):
    vectors, attributes = planted()
    row, cosine = np.arange(ROWS), vectors.astype(float) @ vectors.T
    score = {
        "cosine": cosine.clip(0),
        "rbf": np.exp(-options.get("gamma", 0) * (2 - 2 * cosine).clip(0)),
        "coverage": 1.0 * (cosine >= 0.7),
    }[options["objective"]]
    weight = attributes["w"].copy() if "weight" in options else np.ones(ROWS)
    allowed = np.ones(ROWS, bool)
    if "where" in options:
        weight[row < 2 * SPOKES], allowed[row < 2 * SPOKES] = 0, False
    if "represent" in options:
        weight[row >= 2500] = 0
    if "avoid" in options:
        allowed &= cosine[SPOKES + 1] < 0.7
    if "balance" in options:
        score *= attributes["side"][:, None] == attributes["side"]
    served, gained = score[options.get("given", [])].max(axis=0, initial=0), 0
    for _ in range(k):
        gains = (score - served).clip(0) @ weight * allowed
        if gains.max() < least:
            break
        served, gained = np.maximum(served, score[gains.argmax()]), gained + gains.max()
    return gained


OPTIONS = [
    {},
    {"merge_capacity": 1500},
    {"merge_capacity": 2500, "routing": "hash"},
    {"weight": "w"},
    {"given": [3 * SPOKES, ROWS - 2]},
    {"where": f"id >= {2 * SPOKES}"},
    {"avoid": f"id = {SPOKES + 1}", "avoid_threshold": 0.7},
    {"represent": "id < 2500", "candidates": "true"},
    {"represent": "id < 2500", "candidates": "true", "merge_capacity": 500},
    {"balance": "side"},
    {"balance": "side", "weight": "w", "given": [3 * SPOKES], "represent": "id < 2500", "candidates": "true"},
]


@pytest.mark.parametrize(
    ("objective", "least"), [(COVERAGE, 30), ({"objective": "rbf", "gamma": 5.0}, 3)], ids=["coverage", "rbf"]
)
@pytest.mark.parametrize("options", OPTIONS, ids=str)
def test_hubs_that_the_search_missed_are_added(blind, objective, least, options, monkeypatch):
    options = options | objective
    result, best = points().select(30, min_gain=least, **options), greedys_gain(least, 30, options)
    assert sum(result.gains) >= 0.96 * best and min(result.gains) >= least
    assert result.rounds == 3 and len(set(result.ids)) == len(result.ids) and not result.cut_short
    assert "avoid" not in options or SPOKES not in result.ids

    monkeypatch.setattr(completing, "_in_doubt", lambda job, picks, ends, base: np.zeros(len(ends), bool))
    assert sum(points().select(30, min_gain=least, **options).gains) < 0.9 * best


@pytest.mark.parametrize("options", [{}, {"balance": "side"}, {"weight": "w"}], ids=str)
def test_so_they_are_in_small_pieces_and_from_rows_that_were_set_aside(blind, options, monkeypatch):
    options = options | COVERAGE | {"min_gain": 30, "where": "id < 360"}
    monkeypatch.setattr(spare_gain, "_PIECE_BYTES", 1 << 13)
    monkeypatch.setattr(spare_gain, "_HELD_PIECES", 2)
    monkeypatch.setattr(completing, "_HEAVY_ROWS", 10)
    stored = points().select(30, **options)
    monkeypatch.setattr(rereading, "_FEW_NUMBERS", 0)
    sifted = points(threads=1).select(30, **options)
    assert sorted(stored.ids)[1:] == list(range(SPOKES, HUBS * SPOKES, SPOKES)) and sifted.ids == stored.ids
    assert [rereading.SIFT in (stage.name for stage in each.trace) for each in (stored, sifted)] == [
        False,
        True,
    ]


def test_added_picks_take_no_more_than_the_places_and_then_k_has_cut_the_list(blind):
    result = points().select(5, min_gain=30, **COVERAGE)
    assert result.gains == [SPOKES] * 5 and result.cut_short


def test_more_rows_that_gain_enough_than_a_task_holds_are_added_in_turns(monkeypatch):
    """The search finds nothing, among 150 piles."""
    monkeypatch.setattr(spare_gain, "_PIECE_BYTES", 1 << 15)
    vectors = np.random.default_rng(0).normal(size=(2150, 64))[np.r_[np.arange(150).repeat(4), 150:2150]]
    monkeypatch.setattr(Candidates, "to_table", only_the_last(vectors))
    result = medoid.select(vectors, 200, min_gain=4, objective="coverage", threshold=0.9, partitions=3)
    assert result.gains == [4] * 150


def only_the_last(vectors):
    to_table, vectors = Candidates.to_table, vectors.astype(np.float32)
    return lambda picks: to_table(
        Candidates(picks.ids.from_pandas(ids := len(vectors) - 1 - np.arange(len(picks))), vectors[ids])
    )


def test_a_weak_pick_does_not_keep_out_many_that_are_each_a_little_better(monkeypatch):
    """It covers one row of each of ten stars, which then fall just short."""
    axes = np.eye(64)
    hubs = unit(axes[1:11] + 0.2 * axes[0])
    shared = unit(hubs + axes[0])
    spokes = unit(hubs.repeat(3, 0) + 0.9 * axes[20:50])
    vectors = np.r_[hubs, shared, spokes, axes[50:], axes[:1]]
    weight = np.r_[np.ones(10), np.full(10, 0.5), np.full(30, 1.2), np.ones(14), 0]
    rows = medoid.Points(vectors, attributes={"w": weight}, partitions=2)
    assert rows.score([len(vectors) - 1, 0], weight="w", **COVERAGE).gains == pytest.approx([5, 4.6])
    to_table = Candidates.to_table
    ids = np.arange(len(vectors))[::-1][:12].copy()
    stuck = lambda picks: to_table(Candidates(picks.ids.from_pandas(ids), vectors[ids].astype(np.float32)))  # noqa: E731
    monkeypatch.setattr(Candidates, "to_table", stuck)
    assert sorted(rows.select(12, min_gain=4.9, weight="w", **COVERAGE).ids) == list(range(10))


@pytest.mark.parametrize("limit", [(completing, "MOST_WORK"), (rereading, "_MOST_NUMBERS")])
@pytest.mark.parametrize("options", [{}, {"balance": "side"}, {"candidates": "true"}], ids=str)
def test_past_the_limit_it_is_refused_unless_a_bound_or_k_vouches_for_it(limit, options, monkeypatch):
    monkeypatch.setattr(*limit, 0)
    rows, options = points(), options | COVERAGE | {"min_gain": 30}
    with pytest.raises(medoid.TooLarge, match="leave out --min-gain, and set k"):
        rows.select(30, **options)
    assert len(rows.select(4, **options).ids) == 4
    assert len(rows.select(30, where="id < 600", **options).ids) == HUBS


def test_given_points_count_toward_the_half_only_where_the_race_is_too_dear(blind, monkeypatch):
    options = COVERAGE | {"min_gain": 30, "given": range(1000, 2700)}
    assert len(points().select(30, **options).ids) == HUBS
    monkeypatch.setattr(completing, "MOST_WORK", 0)
    assert points().select(30, **options).value == 1700 + SPOKES


@pytest.mark.parametrize("missed", [0, 500])
def test_beside_a_list_of_much_value_a_part_of_the_pairs_shows_what_is_missing(missed, monkeypatch):
    """The search finds a pile of 9,000, and none of the piles of ten."""
    kinds = np.r_[np.arange(missed).repeat(10), 500 : 10_500 - 10 * missed, [-1] * 9000]
    vectors = np.random.default_rng(0).normal(size=(10_501, 64))[kinds]
    monkeypatch.setattr(Candidates, "to_table", only_the_last(vectors))
    if not missed:
        monkeypatch.setattr(
            completing, "MOST_WORK", len(kinds) ** 2 * 64 * 0.35
        )  # all pairs with the uncovered rows are 0.53
        monkeypatch.setattr(spare_gain, "_READING", 0)
    result = medoid.select(vectors, 1000, min_gain=10, objective="coverage", threshold=0.9, partitions=4)
    assert result.value >= 0.85 * (9000 + 10 * missed)


def test_weak_picks_stay_if_too_many_rows_would_race_for_their_places(monkeypatch):
    """Every row of the two piles gains enough alone, and so would meet every other."""
    vectors = np.random.default_rng(0).normal(size=(7002, 64))[np.r_[[0, 1] * 2500, 2:7002]]
    monkeypatch.setattr(completing, "MOST_WORK", len(vectors) ** 2 * 64 / 4)
    monkeypatch.setattr(spare_gain, "_READING", 0)
    assert medoid.select(vectors, 10, min_gain=2400, objective="coverage", threshold=0.9).gains == [2500] * 2


def test_a_race_that_would_pass_the_limit_is_given_up_early(monkeypatch):
    monkeypatch.setattr(completing, "MOST_WORK", ROWS * ROWS * 128 / 4)
    monkeypatch.setattr(spare_gain, "_READING", 0)
    pairs, count = [], spare_gain._pairs
    monkeypatch.setattr(spare_gain, "_pairs", lambda *both: pairs.append(count(*both)) or pairs[-1])
    with pytest.raises(medoid.TooLarge):
        points().select(30, min_gain=3, **COVERAGE)
    assert sum(pairs[:-1]) < ROWS * ROWS / 6


def test_a_few_heavy_rows_do_not_make_every_candidate_meet_every_row(monkeypatch):
    rng, rows = np.random.default_rng(0), 40_000
    vectors = rng.normal(size=(rows, 64))
    vectors[:8000] = vectors[:4].repeat(2000, 0)
    weighed = medoid.Points(vectors, attributes={"w": np.where(np.arange(rows) < rows - 5, 1, 900)})
    monkeypatch.setattr(completing, "MOST_WORK", rows * rows * 64 / 4)
    monkeypatch.setattr(spare_gain, "_READING", 0)
    result = weighed.select(10, min_gain=1000, weight="w", objective="coverage", threshold=0.9)
    assert result.gains == [2000] * 4


@pytest.mark.simulated
@pytest.mark.parametrize("is_sifted", [False, True])
@pytest.mark.parametrize(
    "options",
    [
        {},
        {"balance": "side"},
        {"candidates": "true", "avoid": "id = 0", "avoid_threshold": 0.99, "given": [80]},
    ],
    ids=str,
)
def test_a_cluster_completes_a_list_as_this_process_does(world, client, name, options, is_sifted, request):
    with world.everywhere():
        request.getfixturevalue("blind")
        request.getfixturevalue("monkeypatch").setattr(rereading, "_FEW_NUMBERS", 0)
    vectors, attributes = planted()
    rows = client.create_collection(name, dim=vectors.shape[1], partitions=4)
    rows.insert(range(ROWS), vectors, **attributes)
    options = options | COVERAGE | {"min_gain": 30}
    if is_sifted:
        options["where"] = "id < 360" if "candidates" not in options else "id < 170"
    result, expected = rows.select(30, **options), points().select(30, **options)
    assert (rereading.SIFT in (stage.name for stage in result.trace)) == is_sifted
    assert SPOKES in result.ids and max(stage.round for stage in result.trace) == 3
    assert (result.gains, result.cut_short) == (expected.gains, expected.cut_short)
