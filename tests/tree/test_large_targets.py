"""A target that one root has no room for goes through the mergers, if it lies among its candidates."""

from unittest import mock

import numpy as np
import pytest

import medoid
from bench import check
from bench.corpus import Corpus
from medoid.jobs.select import for_target, leaves
from medoid.tree.flat import Flat
from medoid.tree.tuning import TUNING
from tests.support.tuning import tuned

ROW = np.arange(30_000)
VECTORS, ROLE, WEIGHT = Corpus(len(ROW), 32)[:], ROW % 5, 1.0 + ROW % 3
REQUEST = {"k": 200, "represent": "role < 3", "candidates": "role in (2, 3)", "merge_capacity": 5000}


@pytest.fixture(autouse=True)
def little_room(monkeypatch):
    monkeypatch.setattr(Flat, "room", 5000)
    with tuned(TUNING, kept_numbers=64 * 4000, kept_per_pick=4):
        yield


def select(vectors=VECTORS, **options):
    attributes = {"role": ROLE, "w": WEIGHT}
    result = medoid.Points(vectors, attributes=attributes, partitions=4, threads=2).select(
        **REQUEST | options
    )
    return result, [stage.name for stage in result.trace], attributes


@pytest.mark.parametrize(
    "objective, options",
    [
        ({}, {}),
        (
            {"objective": "rbf", "gamma": 0.5},
            {"weight": "w", "avoid": "id = 77", "avoid_threshold": 0.8},
        ),
        ({"objective": "rbf", "gamma": 0.5}, {"avoid": "id = 77", "avoid_threshold": 0.8}),
        ({"objective": "coverage", "threshold": 0.5}, {}),
        ({}, {"min_gain": 10}),
        ({}, {"given": [1]}),
    ],
    ids=str,
)
def test_the_picks_are_candidates_and_as_good_as_one_roots(monkeypatch, objective, options):
    result, stages, attributes = select(**objective, **options)
    is_uneven = "weight" in options or "given" in options
    assert ("target" in stages) == is_uneven and result.rounds == 3 and set(ROLE[result.ids]) <= {2, 3}
    assert "merge" in stages or "min_gain" in options or is_uneven
    scores = check.scores(VECTORS, VECTORS[[*options.get("given", ()), *result.ids]], **objective)
    assert result.value == pytest.approx(
        (scores * attributes.get(options.get("weight"), 1))[ROLE < 3].sum(), 1e-9
    )

    monkeypatch.setattr(for_target, "_ROOMFULS", 100)
    usual, stages, _ = select(**objective, **options)
    assert "target" in stages and result.points == usual.points
    assert result.value > usual.value - 0.03 * (usual.value - usual.random_value_estimate)
    assert len(result.ids) != len(usual.ids) or result.random_value_estimate == usual.random_value_estimate


@pytest.mark.parametrize("moved", [ROLE < 2, ROW % 25 == 0], ids=["most", "a fifteenth"])
def test_a_target_with_rows_far_from_all_candidates_still_goes_to_the_leaves(moved):
    stages = select(VECTORS + np.float32(0.3) * moved[:, None])[1]
    assert "glance" in stages and "target" in stages and "merge" not in stages


@pytest.mark.parametrize(
    "options", [{"represent": "id < 3000"}, {"objective": "coverage", "threshold": 0.9}], ids=str
)
def test_so_does_a_small_one_or_one_that_may_hide_hubs(options):
    assert "target" in select(**options)[1]


@pytest.mark.parametrize("options", [{"weight": "w"}, {"given": [1]}], ids=str)
def test_a_row_with_most_of_the_demand_gets_its_one_candidate_from_any_partition(options):
    """The partition that takes the glance may lack that row, and so may the leaf that has its candidate."""
    rng, is_target = np.random.default_rng(0), ROW % 2 == 0
    for row in (100, 200, 300):
        vectors = np.eye(32, dtype=np.float32)[0] + 6e-4 * rng.standard_normal((len(ROW), 32), np.float32)
        vectors[[row, row + 1]] = np.eye(32)[1]
        attributes = {"t": is_target, "w": np.where(row == ROW, 50_000, 1)}
        points = medoid.Points(vectors, attributes=attributes, partitions=4, threads=2)
        request = {"represent": "t = true", "candidates": "t = false", "merge_capacity": 5000}
        with mock.patch.object(leaves, "HEAVY_ROWS", 1000), tuned(TUNING, least_candidates=1000):
            assert row + 1 in points.select(100, **request, **options).ids
