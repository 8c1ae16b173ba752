"""Lazy greedy and swaps on a graph."""

import os
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from medoid.greedy.cells import Search
from medoid.greedy.demand import Demand
from medoid.greedy.graph import CLOSE, EXACT, ROUGH, Graph
from medoid.kernels import search
from medoid.kernels._native import KERNELS
from medoid.kernels.codes import Space
from medoid.kernels.objectives import Cosine, Coverage

OBJECTIVES = st.sampled_from([Cosine(), Coverage(0.6)])
FINENESS = st.sampled_from([EXACT, CLOSE, ROUGH])
NATIVE = KERNELS[:-1]


def with_kernel(name):
    return mock.patch.dict(os.environ, MEDOID_KERNEL=name)


def instance(rows, objective, seed):
    rng = np.random.default_rng(seed)
    codes = Space(True, None).encode(rng.standard_normal((rows, 8)).astype(np.float32))
    return Demand.of(objective, codes, rng.integers(0, 4, rows).astype(float))


def graph_of(demand, threads=1):
    codes, count = demand.codes, len(demand)
    return Graph.of(codes, np.arange(count), demand, demand.limit, count**2, Search(codes, threads))


@settings(derandomize=True, deadline=None, max_examples=40)
@given(
    *(st.integers(1, 700), st.integers(1, 90), OBJECTIVES, FINENESS),
    *(st.sampled_from([1, 0.3]), st.sampled_from([0, 2]), st.integers(0, 99)),
)
def test_greedy_gives_the_same_picks_on_any_kernel_and_threads(
    rows, k, objective, fineness, step, price, seed
):
    demand, found = instance(rows, objective, seed), set()
    for threads, name in enumerate(KERNELS, 1):
        with with_kernel(name):
            picks = graph_of(demand, threads).greedy(
                demand.weight, demand.loss, k, threads, fineness, step, price
            )
        found.add(b"".join(each.tobytes() for each in (picks.index, picks.gain, picks.loss)))
    assert len(found) == 1


@settings(derandomize=True, deadline=None, max_examples=50)
@given(st.integers(1, 300), st.integers(1, 90), OBJECTIVES, FINENESS, st.integers(0, 99))
def test_gains_and_losses_are_true_and_no_pick_is_far_short_of_the_best(rows, k, objective, fineness, seed):
    demand = instance(rows, objective, seed)
    picks = graph_of(demand).greedy(demand.weight, demand.loss, k, 1, fineness)
    offered, loss = objective.loss(search.distances(demand.codes, demand.codes)), demand.loss
    for pick, gain in zip(picks.index, picks.gain, strict=True):
        gains = np.maximum(loss - offered, 0) @ demand.weight.astype(float)
        assert gain == pytest.approx(gains[pick], rel=1e-12)
        assert gains[pick] * (1 + max(2.0**-fineness, 1e-12)) >= gains.max() > 0
        loss = np.minimum(loss, offered[pick])
    assert len(picks.index) == k or not (np.maximum(loss - offered, 0) @ demand.weight).any()
    assert (picks.loss == loss)[demand.weight > 0].all()


def scattered(rng, candidates, rows, edges):
    """A graph with its edges in order of row, and the same with them shuffled."""
    stretch = rows // edges
    row = (np.arange(edges) * stretch + rng.integers(stretch, size=(candidates, edges))).astype(np.int32)
    loss, ends = rng.random(row.shape, np.float32), np.arange(1, candidates + 1) * edges
    order = rng.random(row.shape).argsort(axis=1)
    shuffled = (np.take_along_axis(each, order, 1).ravel() for each in (row, loss))
    return Graph(ends - edges, ends, row.ravel(), loss.ravel()), Graph(ends - edges, ends, *shuffled)


@pytest.mark.parametrize(("candidates", "rows", "edges"), [(300, 500, 20), (900, 400_000, 2000)])
def test_swaps_depend_neither_on_the_order_of_the_edges_nor_on_threads(candidates, rows, edges):
    rng, start = np.random.default_rng(rows), np.arange(candidates // 3)
    graphs, state = (
        scattered(rng, candidates, rows, edges),
        (rng.random(rows, np.float32), np.ones(rows, "f4")),
    )
    with with_kernel("numpy"):
        expected = graphs[0].swapped(*state, start, 2, 1)
    assert (expected != start).sum() > len(start) // 10
    for graph in graphs:
        for threads in 1, 3, 16:
            assert graph.swapped(*state, start, 2, threads).tolist() == expected.tolist()


@pytest.mark.parametrize("step", [1, 0.3])
def test_greedy_on_more_rows_than_the_cache_holds_and_runs_of_any_length_leaves_the_graph_as_it_is(step):
    rng, rows, found = np.random.default_rng(0), 400_000, set()
    graph = scattered(rng, 600, rows, 5000)[1]
    graph = replace(graph, end=graph.begin + rng.choice([0, 1, 30, 300, 2000, 5000], 600))
    state, before = (rng.random(rows, np.float32), np.ones(rows, "f4")), graph.only(np.arange(600))
    for threads, name in enumerate(KERNELS, 1):
        with with_kernel(name):
            picks = graph.greedy(*state, 400, threads, CLOSE, step)
        found.add(b"".join(each.tobytes() for each in (picks.index, picks.gain, picks.loss)))
    after = graph.only(np.arange(600))
    assert (
        len(found) == 1 and np.array_equal(before.row, after.row) and np.array_equal(before.loss, after.loss)
    )


def with_last(values, last):
    return np.append(values[:-1], last).astype(values.dtype)


@pytest.mark.parametrize("name", NATIVE)
@pytest.mark.parametrize(
    ("field", "last", "cause"),
    [
        ("row", 50, "leads to no row"),
        ("row", -1, "leads to no row"),
        ("begin", -1, "wrong edges"),
        ("begin", 51, "wrong edges"),
        ("end", 51, "wrong edges"),
    ],
)
def test_the_native_loops_refuse_an_edge_that_is_not_there(name, field, last, cause):
    graph, ones = scattered(np.random.default_rng(0), 10, 50, 5)[0], np.ones(50, np.float32)
    graph = replace(graph, **{field: with_last(getattr(graph, field), last)})
    with with_kernel(name):
        with pytest.raises(ValueError, match=cause):
            graph.greedy(ones, ones, 3, 2)
        with pytest.raises(ValueError, match=cause):
            graph.swapped(ones, ones, np.arange(3), 2, 2)


@pytest.mark.parametrize("name", NATIVE)
@pytest.mark.parametrize("pick", [-1, 10])
def test_swaps_refuse_a_pick_that_is_no_candidate(name, pick):
    graph, ones = scattered(np.random.default_rng(0), 10, 50, 5)[0], np.ones(50, np.float32)
    with with_kernel(name), pytest.raises(ValueError, match="no candidate"):
        graph.swapped(ones, ones, np.array([0, pick]), 2, 2)
