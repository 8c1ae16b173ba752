"""A sample that outgrows a task is read in pieces, and the picks are as good."""

from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

import medoid
from bench.corpus import Corpus
from bench.generators.traps import Recipe, Trap
from medoid.errors import TooLarge
from medoid.greedy.evidence import Hubs
from medoid.jobs.select import leaves, mergers
from medoid.jobs.select.intake import Intake
from medoid.kernels.codes import Space
from medoid.kernels.objectives import Cosine, Coverage
from medoid.tree import sieve
from medoid.tree.coreset import ROW, Sample
from medoid.tree.costs import Costs
from medoid.tree.problem import Problem
from tests.support.room import with_little_room

RECIPE = Recipe(rows=30_000, k=50, partitions=10, merge_capacity=10_000)
EXACT = Space(True, None)


def is_in_pieces(result):
    return any("in pieces" in stage.reason for stage in result.trace)


@pytest.mark.parametrize(
    ("is_routed", "fields"),
    [
        (True, {"star": 3}),
        (False, {"star": 3}),
        (False, {"star": 5, "decoys": 12_000}),
        (False, {"star": 15, "objective": "rbf", "cosine": 0.9}),
        (True, {"star": 5, "routing": "hash"}),
    ],
    ids=str,
)
def test_small_stars_are_found_with_room_for_a_seventh_of_the_rows(monkeypatch, is_routed, fields):
    with_little_room(monkeypatch.setattr, 4000, is_routed)
    share, result = Trap(replace(RECIPE, **fields)).run(threads=2)
    assert is_in_pieces(result)
    assert share >= 0.85


@pytest.mark.parametrize(
    ("room", "fields"),
    [
        (20_000, {"star": 500, "decoys": 200, "decoy_size": 200}),
        (20_000, {"star": 500, "decoys": 200, "decoy_size": 200, "routing": "hash"}),
        (90_000, {"star": 8}),
    ],
    ids=str,
)
def test_large_hubs_or_a_little_less_room_cost_nearly_nothing(monkeypatch, room, fields):
    with_little_room(monkeypatch.setattr, room)
    assert Trap(replace(RECIPE, rows=100_000, k=100, partitions=20, **fields)).run(threads=2)[0] >= 0.95


def test_one_leafs_picks_in_one_region_are_shared_out_if_they_are_too_many(monkeypatch):
    with_little_room(monkeypatch.setattr, 4000)
    taken, check = [], Intake.check
    monkeypatch.setattr(
        Intake, "check", lambda self, picks, rows: (taken.append(picks), check(self, picks, rows))
    )
    share, _ = Trap(replace(RECIPE, star=4, partitions=2)).run(threads=2)
    assert (sum(taken), max(taken) <= 1000) == (RECIPE.rows, True)
    assert share >= 0.85


def test_some_leaves_may_route_their_rows_and_others_not(monkeypatch):
    monkeypatch.setattr(Costs, "most_visits", lambda _, rows, *__: rows % 2 * 10**9)
    share, result = Trap(replace(RECIPE, star=4)).run(threads=2)
    assert is_in_pieces(result)
    assert share >= 0.85


@pytest.mark.parametrize("routing", ["region", "hash"])
def test_an_ordinary_job_loses_little_and_threads_change_nothing(monkeypatch, routing):
    vectors, options = Corpus(40_000)[:], {"partitions": 8, "merge_capacity": 10_000, "routing": routing}
    whole = medoid.select(vectors, 200, threads=2, **options)
    with_little_room(monkeypatch.setattr, 12_000)
    cut = medoid.select(vectors, 200, threads=2, **options)
    assert is_in_pieces(cut) and not is_in_pieces(whole)
    random = whole.random_value_estimate
    assert cut.value - random >= 0.9 * (whole.value - random)
    assert medoid.select(vectors, 200, threads=1, **options).ids == cut.ids


def test_too_many_rows_for_all_the_mergers_are_refused_and_either_advice_works(monkeypatch):
    with_little_room(monkeypatch.setattr, 20_000)
    monkeypatch.setattr(mergers, "MAX_MERGERS", 20)
    points = medoid.Points(
        Corpus(150_000)[:], attributes={"row": np.arange(150_000)}, partitions=10, threads=2
    )
    options = {"objective": "coverage", "merge_capacity": 20_000}
    advice = r"a lower threshold \(or auto\), or a filter that keeps at most 50,000 rows"
    with pytest.raises(TooLarge, match=advice):
        points.select(20, threshold=0.99, **options)
    assert len(points.select(20, threshold=0.99, where="row < 50000", **options).ids) == 20
    assert len(points.select(20, threshold="auto", **options).ids) == 20


def test_a_job_is_not_refused_for_size_once_its_leaves_have_run(monkeypatch):
    with_little_room(monkeypatch.setattr, 5000)
    monkeypatch.setattr(mergers, "MAX_MERGERS", 4)
    monkeypatch.setattr(mergers, "loads_of", after_leaves := mock.Mock(wraps=mergers.loads_of))
    options = {"objective": "coverage", "threshold": 0.99, "merge_capacity": 5000}
    try:
        medoid.select(Corpus(30_000)[:], 20, partitions=10, threads=2, **options)
    except TooLarge:
        after_leaves.assert_not_called()


def test_a_job_that_passes_its_trial_gets_the_mergers_that_it_needs(monkeypatch):
    with_little_room(monkeypatch.setattr, 5000)
    monkeypatch.setattr(mergers, "MAX_MERGERS", 9)
    options = {"objective": "coverage", "threshold": 0.99, "merge_capacity": 5000, "where": "id < 11000"}
    trace = medoid.select(Corpus(30_000)[:], 20, partitions=10, threads=2, **options).trace
    tasks = {stage.name: stage.tasks for stage in trace}
    assert tasks["trial"] == 1 and tasks["merge"] > 9


@pytest.mark.parametrize(("options", "greedy_runs"), [({}, 10), ({"objective": "rbf", "gamma": 3}, 11)])
def test_a_trial_runs_no_greedy_if_random_picks_are_safe(monkeypatch, options, greedy_runs):
    with_little_room(monkeypatch.setattr, 5000)
    monkeypatch.setattr(mergers, "MAX_MERGERS", 9)
    monkeypatch.setattr(leaves, "coreset", ran := mock.Mock(wraps=leaves.coreset))
    options = options | {"merge_capacity": 5000, "where": "id < 11000"}
    trace = medoid.select(Corpus(30_000)[:], 300, partitions=10, threads=2, **options).trace
    assert "trial" in [stage.name for stage in trace] and ran.call_count == greedy_runs


@pytest.mark.parametrize("objective", [Cosine(), Coverage(0.9)], ids=str)
def test_a_candidate_with_few_rows_keeps_them_and_a_crowded_one_keeps_its_weight(objective):
    sites, owner = np.eye(16, dtype=np.float32)[:2], (np.arange(5000) % 1000 == 7).astype(int)
    vectors = sites[owner] + np.random.default_rng(0).normal(0, 0.02, (5000, 16)).astype(np.float32)
    rows = np.zeros(5000, ROW)
    rows["number"], rows["weight"], rows["opening"], rows["ceiling"] = np.arange(5000), 2, 1, 1
    sample = Sample(EXACT.encode(vectors), EXACT, rows)
    pieces = (sample[start : start + 333] for start in range(0, 5000, 333))
    kept = sieve.sifted(Problem(objective, 1, 0, None, 1), sites, EXACT, pieces, 100, Hubs(0, 0.2, 1)).rows
    assert len(kept) == 100
    assert kept["weight"][owner[kept["number"]] == 1].tolist() == [2] * 5
    assert kept["weight"].sum() == pytest.approx(10_000)
