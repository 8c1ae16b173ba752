"""A search for hubs that outgrows a task's memory is cut to fit, or refused if half of greedy needs more."""

from dataclasses import replace

import pytest

from bench.generators.traps import Recipe, Trap
from medoid.errors import TooLarge
from medoid.jobs import plan
from medoid.tree import costs

RECIPE = Recipe(rows=100_000, k=100, partitions=20, merge_capacity=10_000)
SHORTFALL = "for want of memory"


def run_with_room(monkeypatch, rows, **fields):
    """As if a task had room for its picks and so many unrounded rows. The share, and the trace's reasons."""
    recipe = replace(RECIPE, **fields)
    limit = costs.Costs(recipe.dim, 0).picking(recipe.merge_capacity, rows, 0, is_unrounded=True)[0]
    monkeypatch.setattr(costs, "TASK_MEMORY", limit)

    def check_memory(stage):
        # The other stages' least memory is more than this.
        assert stage.name != "merge" or max(task.memory for task in stage.tasks) <= limit

    monkeypatch.setattr(plan, "check_memory", check_memory)
    share, result = Trap(recipe).run(threads=2)
    return share, " ".join(stage.reason for stage in result.trace)


@pytest.mark.parametrize("routing", ["region", "hash"])
def test_large_hubs_are_found_in_a_thinner_sample(monkeypatch, routing):
    share, reasons = run_with_room(monkeypatch, 20_000, star=500, decoys=200, decoy_size=200, routing=routing)
    assert share >= 0.95
    assert SHORTFALL not in reasons


@pytest.mark.parametrize("star", [3, 8])
def test_the_narrowest_search_still_gives_half_and_is_in_the_trace(monkeypatch, star):
    share, reasons = run_with_room(monkeypatch, 16_500, star=star)
    assert share >= 0.55
    assert SHORTFALL in reasons


@pytest.mark.parametrize(
    ("routing", "rows", "advice"),
    [("region", 10_000, "threshold"), ("region", 15_000, "threshold"), ("hash", 40_000, "region")],
)
def test_a_narrower_one_is_refused(monkeypatch, routing, rows, advice):
    with pytest.raises(TooLarge, match=f"would not fit in memory; try .*{advice}"):
        run_with_room(monkeypatch, rows, star=5, routing=routing)


def test_a_sample_that_the_root_has_no_room_for_comes_as_edges(monkeypatch):
    share, reasons = run_with_room(monkeypatch, 90_000, star=8)
    assert share >= 0.95
    assert "by their edges" in reasons
    assert SHORTFALL not in reasons


@pytest.mark.parametrize("rows", [30_000, 36_000, 42_000])
def test_whatever_is_not_refused_gives_half(monkeypatch, rows):
    try:
        share, _ = run_with_room(monkeypatch, rows, star=3)
    except TooLarge:
        assert rows < 40_000
    else:
        assert share >= 0.55
