"""Edges keep their rows exactly and their gains nearly, whichever prefix of the offers is read."""

import numpy as np
import pyarrow as pa
from hypothesis import given, settings
from hypothesis import strategies as st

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
    found = edge_wire.edges_in(tables, 2)
    np.testing.assert_array_equal(found[0], counts)
    np.testing.assert_array_equal(found[1], rows)
    np.testing.assert_allclose(-found[2], gains, rtol=1 / 32, atol=0)


def test_an_ordinary_edge_takes_under_four_bytes():
    counts, rows, gains = edges(np.random.default_rng(0), 200, 4_000_000, 10)
    assert pa.table(edge_wire.columns(counts, rows, gains)).nbytes < 4 * len(rows)
