"""The order in which the root's pool is filled."""

import numpy as np

from medoid.tree.packing import best_first


def test_best_first_is_the_stable_order_with_ties_signs_and_infinities():
    draw = np.random.default_rng(0)
    values = np.concatenate([draw.normal(size=200), [0.0, -0.0, np.inf, -np.inf, 1e-42, -1e-42]])
    worth = draw.choice(values, 5_000).astype(np.float32)
    assert best_first(worth).tolist() == np.argsort(-worth, kind="stable").tolist()
