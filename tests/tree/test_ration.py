"""A search for hubs that outgrows a task's memory is cut to fit. It is not refused, and it is not quiet."""

from dataclasses import replace

import pytest

from bench.generators.traps import Recipe, Trap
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


def test_the_trace_says_when_small_hubs_may_be_missed(monkeypatch):
    share, reasons = run_with_room(monkeypatch, 15_000, star=8)
    assert share >= 0.55
    assert SHORTFALL in reasons


def test_a_sample_that_the_root_has_no_room_for_comes_as_edges(monkeypatch):
    share, reasons = run_with_room(monkeypatch, 90_000, star=8)
    assert share >= 0.95
    assert "by their edges" in reasons
    assert SHORTFALL not in reasons
