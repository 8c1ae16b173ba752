"""A trap's floor must be close to exact greedy's value, and a printed recipe must give the same trap."""

from itertools import islice

import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from bench import check, worst
from bench.generators.traps import Recipe, Trap, draw
from bench.oracles.greedy import Cover, picks


def floor_over_greedy(trap: Trap) -> float:
    vectors, attributes = trap[:], trap.attributes(np.arange(len(trap)))
    weights, given = attributes["weight"] * attributes["kept"], trap.starts[trap.is_given()]
    eligible = np.flatnonzero(attributes["kept"])
    with threadpool_limits(1):
        cover = Cover(vectors[eligible], vectors, weights=weights, **trap.objective)
        for row in np.searchsorted(eligible, given):
            cover.add(row)
        greedy = eligible[list(islice(picks(cover), trap.k))]
    base, floor, best = (
        check.value(vectors, vectors[np.append(given, ids)], weights=weights, **trap.objective)
        for ids in (given, trap.best_ids(**attributes), greedy)
    )
    return (floor - base) / (best - base)


@pytest.mark.parametrize("seed", range(12))
def test_the_floor_is_close_to_greedy(seed):
    trap = Trap(draw(seed, rows=4000, dim=(32, 64, 128)[seed % 3], k=10, filter="where", balance=0))
    loosest = 0.6 if trap.recipe.objective == "cosine" else 0.9
    assert loosest < floor_over_greedy(trap) < 1.02


def test_a_printed_recipe_gives_the_same_rows_in_any_order():
    recipe = draw(3, rows=4000, dim=16, k=10, clump=3)
    again = Recipe(**dict(map(worst.field_value, str(recipe).split())))
    order = np.random.default_rng(0).permutation(4000)
    assert again == recipe
    assert np.array_equal(Trap(again)[order], Trap(recipe)[:][order])


@pytest.mark.parametrize(
    "options", [{"filter": "candidates"}, {"filter": "represent"}, {"balance": 3}], ids=str
)
def test_the_floor_keeps_to_targets_and_quotas(options):
    # Heavy points of the noise compete with the stars, and half of them fail the filter.
    recipe = Recipe(rows=2000, k=12, star=4, taper=0.5, tail=0.5, noise_kept=0.5, **options)
    assert Trap(recipe).run(threads=1)[0] == pytest.approx(1)


def test_an_easy_trap_is_solved_with_every_option_in_play():
    recipe = Recipe(rows=5000, k=5, star=40, taken=3, blobs=1, blob_role="filtered", tail=0.3, noise_kept=0.5)
    share, result = Trap(recipe).run(threads=1)
    assert share == pytest.approx(1)
    assert result.given_value > 0
    assert result.points < 2000
