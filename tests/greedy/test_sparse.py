"""Lazy greedy on a graph, in earnest and in haste."""

import os
from unittest import mock

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from medoid.greedy.demand import Demand, Residual
from medoid.greedy.sparse import gain_graph, lazy_greedy
from medoid.kernels import search
from medoid.kernels._native import KERNELS
from medoid.kernels.codes import Space
from medoid.kernels.objectives import Cosine, Coverage

OBJECTIVES = st.sampled_from([Cosine(), Coverage(0.6)])


def instance(rows, objective, seed):
    rng = np.random.default_rng(seed)
    codes = Space(True, None).encode(rng.standard_normal((rows, 8)).astype(np.float32))
    return codes, Residual.of(Demand(codes, rng.integers(0, 4, rows).astype(float)), objective)[0]


def run(codes, residual, k, **options):
    graph = gain_graph(codes, residual, len(codes) ** 2)
    return lazy_greedy(graph, residual, k, np.arange(len(codes)), **options)


@settings(derandomize=True, deadline=None, max_examples=25)
@given(st.integers(1, 700), st.integers(1, 90), OBJECTIVES, st.sampled_from([1, 0.3]), st.integers(0, 99))
def test_haste_gives_the_same_picks_on_any_kernel_and_threads(rows, k, objective, step, seed):
    codes, residual = instance(rows, objective, seed)
    found = set()
    for threads, name in enumerate(KERNELS, 1):
        with mock.patch.dict(os.environ, MEDOID_KERNEL=name):
            picks = run(codes, residual, k, step=step, hasty=True, consume=threads % 2 == 1, threads=threads)
        found.add(b"".join(each.tobytes() for each in (picks.index, picks.gain, picks.owner, picks.loss)))
    assert len(found) == 1


@settings(derandomize=True, deadline=None, max_examples=25)
@given(st.integers(1, 300), st.integers(1, 90), OBJECTIVES, st.integers(0, 99))
def test_no_hasty_pick_is_a_sixteenth_short_of_the_best(rows, k, objective, seed):
    codes, residual = instance(rows, objective, seed)
    picks = run(codes, residual, k, hasty=True, owners=False)
    offered, loss = objective.loss(search.distances(codes, codes)), residual.loss
    for pick in picks.index:
        gains = np.maximum(loss - offered, 0) @ residual.weight.astype(float)
        assert gains[pick] * 17 / 16 >= gains.max() > 0
        loss = np.minimum(loss, offered[pick])
    assert len(picks.index) == k or not (np.maximum(loss - offered, 0) @ residual.weight).any()
    assert not len(picks.owner)
