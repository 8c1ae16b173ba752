"""How mergers are loaded, and the order in which the root's pool is filled."""

import numpy as np

from medoid.tree.packing import best_first, deal, evened


def test_best_first_is_the_stable_order_with_ties_signs_and_infinities():
    draw = np.random.default_rng(0)
    values = np.concatenate([draw.normal(size=200), [0.0, -0.0, np.inf, -np.inf, 1e-42, -1e-42]])
    worth = draw.choice(values, 5_000).astype(np.float32)
    assert best_first(worth).tolist() == np.argsort(-worth, kind="stable").tolist()


def test_a_region_with_many_visitors_is_shared_out_and_every_pick_has_one_merger():
    counts, demand = np.full((10, 6), 10), np.array([50, 50, 200, 50, 50, 50])
    loads, taken = evened(deal(counts, 100, 1000), counts, demand), np.zeros_like(counts)
    for load in loads:
        taken[slice(*load.leaves), slice(*load.buckets)] += 1
    assert (taken == 1).all()
    assert [load.rows for load in loads] == [100, 100, 50, 50, 100, 100, 100]
