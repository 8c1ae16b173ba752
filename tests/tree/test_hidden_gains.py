"""Data on which samples and made-up neighbours hide most of what greedy gains."""

from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

import medoid
from bench.generators.stream import unit
from medoid.greedy import greedy
from medoid.greedy.cells import Search
from medoid.greedy.demand import Demand
from medoid.greedy.evidence import Hubs
from medoid.greedy.graph import Graph
from medoid.greedy.tuning import TUNING as GREEDY
from medoid.jobs import sweep
from medoid.jobs.select import common
from medoid.jobs.select.groups import by_group
from medoid.kernels.codes import Space
from medoid.kernels.objectives import Coverage
from medoid.tree import costs, flat, target
from medoid.tree.tuning import TUNING as TREE
from tests.support.shapes import normal, plant_stars, stars_among_served_rows
from tests.support.snapshot import job_of
from tests.support.tuning import tuned


def share(vectors, best, attributes=None, partitions=4, **options):
    """What the picks add, over what the `best` do."""
    points = medoid.Points(vectors, attributes=attributes or {}, partitions=partitions, threads=2)
    return sum(points.select(len(best), **options).gains) / sum(points.score(best, **options).gains)


@pytest.mark.parametrize("tree", [{}, {"merge_capacity": 20_000}], ids=["direct", "by-region"])
@pytest.mark.parametrize(
    "objective",
    [{"objective": "coverage", "threshold": 0.7}, {"objective": "rbf", "gamma": 4.0}],
    ids=["coverage", "rbf"],
)
def test_the_same_content_from_several_sources_is_found(objective, tree):
    rows, sources, k = 40_000, 12, 40
    content = unit(normal(0, rows, 128))
    content[: k * sources] = content[:k].repeat(sources, axis=0)
    vectors = unit(0.2**0.5 * unit(normal(1, sources, 128))[np.arange(rows) % sources] + 0.8**0.5 * content)
    with tuned(GREEDY, least_pairs=1 << 24):
        assert share(vectors, np.arange(k) * sources, **objective, **tree) >= 0.8


@pytest.mark.parametrize(
    "objective",
    [{"objective": "coverage", "threshold": 0.844}, {"objective": "rbf", "gamma": 12.0}],
    ids=["coverage", "rbf"],
)
def test_what_given_points_earn_hides_no_hub(objective):
    vectors, k = unit(normal(0, 150_000, 32)), 40
    plant_stars(vectors, k, 8, 0.85 if objective["objective"] == "coverage" else 0.97)
    vectors[-60_000:] = vectors[-1]
    options = {"given": [len(vectors) - 1], "merge_capacity": 40_000} | objective
    with tuned(TREE, least_candidates=4096):
        assert share(vectors, np.arange(k), partitions=30, **options) >= 0.8


@pytest.mark.parametrize("light", [0, 1e-6])
def test_a_large_group_whose_weight_lies_in_a_few_rows(light):
    vectors, k, row = unit(normal(0, 60_000, 64)), 6, np.arange(60_000)
    plant_stars(vectors, k, 20, 0.71)
    attributes = {"w": np.where((row >= k) & (row < 21 * k), 1, light), "g": row >= 59_900}
    options = {"objective": "coverage", "threshold": 0.7, "weight": "w", "stratify": "g"}
    with tuned(TREE, least_candidates=4096):
        assert share(vectors, row[:k], attributes, 100, merge_capacity=5000, **options) >= 0.9


def test_picks_keep_their_edges_when_faint_ones_are_cut():
    k, centres = 400, 2 * normal(0, 400, 256)
    candidates = np.vstack([centres + 0.3 * normal(1, k, 256), normal(2, 20_000, 256)])
    target = np.vstack([centres.repeat(10, axis=0) + 0.3 * normal(3, 10 * k, 256), normal(4, 400, 256)])
    marks = {"t": np.arange(len(candidates) + len(target)) >= len(candidates)}
    options = {"objective": "rbf", "gamma": 0.026, "represent": "t", "candidates": "@rest"}
    assert share(np.vstack([candidates, target]), np.arange(k), marks, **options) >= 0.95


def test_swaps_go_on_when_every_price_has_risen():
    """Ten picks share one faint row, and ten better candidates touch none of their rows."""
    rows = np.array([row for pick in range(10) for row in (pick, 10)] + [*range(11, 21)], np.int32)
    loss = np.array([each for pick in range(10) for each in (0.9 - pick / 100, 0.999)] + [0] * 10, np.float32)
    loss[1:20:2] -= 1e-4 * np.arange(10, 0, -1)
    ends = np.cumsum([2] * 10 + [1] * 10)
    ones = np.ones(21, np.float32)
    picks = Graph(np.append(0, ends[:-1]), ends, rows, loss).swapped(ones, ones, np.arange(10), 1, 1)
    assert sorted(picks) == [*range(10, 20)]


def test_a_few_lucky_trial_rows_do_not_set_what_picks_earn():
    codes = Space(True, None).encode(normal(0, 100_000, 32))
    demand = Demand.of(Coverage(0.99), codes)
    lucky = demand.urn.draw(2048, 1)[0][:3]
    assert greedy._share(codes[lucky], demand, 1) == pytest.approx(3 / 100_000)


@pytest.mark.parametrize(
    "tree", [{"merge_capacity": 60}, {"merge_capacity": 200, "routing": "hash"}], ids=str
)
def test_a_small_capacity_loses_no_hub_to_lone_rows_or_to_piles(tree):
    vectors, stars, piles = unit(normal(0, 20_000, 32)), 22, 8
    vectors[:stars] = unit(vectors[:stars] + 1.2 * vectors[-1])
    plant_stars(vectors, stars, 39, 0.89)
    first = 1000 + 60 * np.arange(piles)
    vectors[1000 : 1000 + 60 * piles] = vectors[first].repeat(60, axis=0)
    best = np.append(np.arange(stars), first)
    assert share(vectors, best, None, 16, objective="coverage", threshold=0.885, **tree) >= 0.9


@pytest.mark.parametrize("more", [{}, {"balance": "one"}], ids=["plain", "large-group"])
def test_hubs_among_served_rows(more):
    vectors, options = stars_among_served_rows()
    with tuned(TREE, least_candidates=2048):
        assert share(vectors, np.arange(30), {"one": 1}, 100, **options, **more) >= 0.9


def test_a_snapshot_of_any_size_is_searched_for_hubs_among_served_rows():
    trial = SimpleNamespace(left=1.0, earned=0.01, given=0.6, barred=0.0)
    assert common.evidence_of(job_of((200_000,) * 1000, 64, k=50_000), [trial]).radius
    vectors, options = stars_among_served_rows()
    with tuned(TREE, least_candidates=2048):
        assert share(vectors, np.arange(30), None, 100, **options) >= 0.9


def test_given_points_do_not_make_a_large_group_send_every_row():
    vectors, options = stars_among_served_rows()
    points = medoid.Points(vectors, attributes={"one": 1}, partitions=20, threads=2)
    (root,) = (stage for stage in points.select(30, balance="one", **options).trace if stage.name == "root")
    assert root.picks < 40_000


def with_no_room_for_a_group(monkeypatch):
    for module in by_group, costs:
        monkeypatch.setattr(module, "TASK_MEMORY", 350 << 20)
    monkeypatch.setattr(sweep, "PIECE_BYTES", 1 << 21)


@pytest.mark.parametrize(
    "objective",
    [{"objective": "coverage", "threshold": 0.5}, {"objective": "rbf", "gamma": 4.0}],
    ids=["coverage", "rbf"],
)
def test_a_group_whose_task_cannot_take_all_its_rows_is_searched_in_pieces(monkeypatch, objective):
    with_no_room_for_a_group(monkeypatch)
    vectors, k = unit(normal(0, 150_000, 32)), 100
    plant_stars(vectors, k, 600, 0.55 if objective["objective"] == "coverage" else 0.7)
    options = {"balance": "one", "merge_capacity": 5000} | objective
    with tuned(TREE, least_candidates=2048):
        assert share(vectors, np.arange(k), {"one": 1}, 100, **options) >= 0.9


def test_a_group_is_not_refused_for_size_once_its_leaves_have_run(monkeypatch):
    with_no_room_for_a_group(monkeypatch)
    monkeypatch.setattr(by_group, "coreset", leaves := mock.Mock(wraps=by_group.coreset))
    points = medoid.Points(normal(0, 150_000, 32), attributes={"one": 1}, partitions=10, threads=2)
    with pytest.raises(medoid.TooLarge, match="150,000 candidates"):
        points.select(20, balance="one", merge_capacity=5000, objective="coverage", threshold=0.99)
    leaves.assert_called_once()  # the trial


@pytest.mark.parametrize(
    "options", [{"avoid": "id < 5", "avoid_threshold": 0.9}, {"given": [0], "where": "id != 7"}], ids=str
)
def test_a_trial_changes_nothing_for_a_group_that_passes(monkeypatch, options):
    points = medoid.Points(normal(0, 6000, 8), attributes={"one": 1}, partitions=4, threads=2)
    usual = points.select(20, balance="one", merge_capacity=500, **options)
    monkeypatch.setattr(by_group.census, "can_take_all", lambda job, rows: False)
    tried = points.select(20, balance="one", merge_capacity=500, **options)
    assert "trial" in [stage.name for stage in tried.trace]
    assert (tried.ids, tried.rounds) == (usual.ids, 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/refused-after-the-leaves.md")
def test_a_target_is_not_refused_for_size_once_its_leaves_have_run():
    points = medoid.Points(normal(0, 6000, 32), partitions=4, threads=2)
    with (
        mock.patch.object(flat.Flat, "shared", return_value=100),
        mock.patch.object(target, "leaf_picks", wraps=target.leaf_picks) as leaves,
        pytest.raises(medoid.TooLarge),
    ):
        points.select(5, candidates="id >= 150", merge_capacity=100, objective="coverage", threshold=0.99)
    assert leaves.call_count <= 1


def test_a_small_k_finds_the_same_content_from_several_sources():
    rows, sources, k = 60_000, 6, 3
    content = unit(normal(0, rows, 128))
    content[: k * sources] = content[:k].repeat(sources, axis=0)
    vectors = unit(0.2**0.5 * unit(normal(100, sources, 128))[np.arange(rows) % sources] + 0.8**0.5 * content)
    with tuned(GREEDY, least_pairs=1 << 24):
        assert share(vectors, np.arange(k) * sources, objective="coverage", threshold=0.7) >= 0.8


@pytest.mark.parametrize(
    "places", [1000, pytest.param(5, marks=pytest.mark.xfail(strict=True, reason="compares all pairs"))]
)
def test_a_search_for_hubs_in_noise_leaves_most_pairs_out(places):
    codes = Space(True, None).encode(normal(0, 50_000, 32))
    demand = Demand.of(Coverage(0.9), codes)
    search = Search.within(demand, demand.limit, codes, 1e8, 1, Hubs(2.0, 0.2, places))
    assert search.centres is not None
