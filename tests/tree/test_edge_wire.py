"""Edges keep their rows exactly and their gains nearly, whichever prefix of the offers is read."""

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from medoid.kernels._native import KERNELS
from medoid.tree import edge_wire


def edges(rng, offers, numbers, octaves):
    counts = rng.integers(1, 400, offers)
    rows = np.concatenate([np.sort(rng.integers(numbers, size=count)) for count in counts]).astype(np.uint32)
    gains = (2 ** -rng.uniform(0, octaves, len(rows)) * (rng.random(len(rows)) > 0.01)).astype(np.float32)
    return counts, rows, gains


@settings(derandomize=True, deadline=None, max_examples=60)
@given(st.integers(0, 999), st.sampled_from([1, 70_000, 2**23, 2**32]), st.sampled_from([0, 5, 100]))
def test_prefixes_come_back(seed, numbers, octaves):
    rng, tables, wanted = np.random.default_rng(seed), [], []
    for offers in rng.integers(1, 30, 3):
        counts, rows, gains = edges(rng, offers, numbers, octaves)
        taken = rng.integers(offers) + 1
        tables.append(pa.table(edge_wire.columns(counts, rows, gains))[:taken])
        wanted.append((counts[:taken], rows[: counts[:taken].sum()], gains[: counts[:taken].sum()]))
    counts, rows, gains = map(np.concatenate, zip(*wanted, strict=True))
    found, sent = edge_wire.Edges.of(pa.concat_tables(tables)).graph(), np.flatnonzero(gains)
    np.testing.assert_array_equal(found.end, sent.searchsorted(counts.cumsum()))
    np.testing.assert_array_equal(found.row.view(np.uint32), rows[sent])
    np.testing.assert_allclose(-found.loss, gains[sent], rtol=1 / 32, atol=0)


def test_an_ordinary_edge_takes_about_four_bytes():
    counts, rows, gains = edges(np.random.default_rng(0), 200, 4_000_000, 10)
    assert pa.table(edge_wire.columns(counts, rows, gains)).nbytes < 4.1 * len(rows)


@pytest.mark.parametrize("stride, octaves, k", [(1, 3, 40), (9000, 100, 300)])
def test_each_pick_is_nearly_the_best_on_every_kernel(stride, octaves, k, monkeypatch):
    rng = np.random.default_rng(k)
    matrix = (2 ** -rng.uniform(0, octaves, (300, 1000))).astype(np.float32)
    matrix *= rng.random(matrix.shape) < rng.random((300, 1)) ** 4 / 5
    offer, row = matrix.nonzero()
    sent = edge_wire.columns(
        np.bincount(offer, None, 300), (row * stride).astype(np.uint32), matrix[offer, row]
    )
    packed, found = edge_wire.Edges.of(pa.table(sent)), set()
    for kernel in KERNELS:
        monkeypatch.setenv("MEDOID_KERNEL", kernel)
        picks = packed.greedy(1000 * stride, k)
        found.add((picks.index.tobytes(), picks.gain.tobytes()))
    assert len(found) == 1

    matrix[offer, row] = -packed.graph().loss
    served = np.zeros(1000)
    for pick, gain in zip(picks.index, picks.gain, strict=True):
        gains = np.maximum(matrix - served, 0).sum(axis=1)
        assert gain == pytest.approx(gains[pick], rel=1e-5, abs=0) and gain > 0.937 * gains.max()
        served = np.maximum(served, matrix[pick])
    assert len(picks.index) == k or (matrix <= served).all()


def test_only_an_earlier_and_clearly_better_edge_outdoes_another():
    rows, gains = (
        np.array([2**31, 3, 2**31, 3, 2**31, 4, 3], np.uint32),
        np.float32([1, 1, 0.9, 9, 0.8, 0.1, 2]),
    )
    assert np.flatnonzero(edge_wire.is_outdone(rows, gains)).tolist() == [4, 6]
    assert not len(edge_wire.is_outdone(rows[:0], gains[:0]))


def test_an_offer_s_rivals_are_the_picks_that_serve_its_rows():
    far = 3_000_000  # a step that takes two words
    rows = [[1, 5], [7, far], [9], [5, 7], [], [far], [9]]
    flat = np.concatenate(rows).astype(np.uint32)
    sent = edge_wire.columns(np.array(list(map(len, rows))), flat, np.ones(len(flat), np.float32))
    found = edge_wire.Edges.of(pa.table(sent)).rivals(np.array([2, 0, 1]), far + 1, 3)
    assert list(map(set, found.tolist())) == [{0}, {1}, {2}, {0, 1}, {2}, {1, 2}, {2}]
