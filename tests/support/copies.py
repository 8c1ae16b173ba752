"""Rows with near copies, and checks of verdicts that use NumPy alone."""

import numpy as np

from medoid.jobs.dedup import plan as dedup
from medoid.jobs.downsample import linking
from medoid.jobs.downsample import plan as downsample
from medoid.jobs.regions import atlas, numbering


def unit(vectors):
    vectors = np.asarray(vectors, np.float64)
    return vectors / np.linalg.norm(vectors, axis=-1, keepdims=True)


def with_copies(rows, dim=24, seed=0, noise=0.15):
    """A few originals have very many copies, and most have none or one."""
    random = np.random.default_rng(seed)
    original = (rows * random.random(rows) ** 3).astype(int)
    vectors = random.normal(size=(rows, dim))[original] + noise * random.normal(size=(rows, dim))
    return vectors.astype(np.float32), original


def assert_covers(table, vectors, threshold, ids=None):
    """The IDs are places among the vectors. Returns those that are kept."""
    row, kept, other, similarity = (column.to_numpy() for column in table.columns)
    assert sorted(row) == list(range(len(vectors)) if ids is None else ids)
    assert (kept == (row == other)).all() and np.isin(other, row[kept]).all()
    cosines = (unit(vectors[row]) * unit(vectors[other])).sum(1)
    assert np.allclose(similarity, cosines, rtol=0, atol=1e-12) and (similarity >= threshold).all()
    return row[kept]


def greedy_cover_size(vectors, threshold):
    """Ties are broken at random. Along a chain, the order of its rows would be a hint."""
    vectors = np.random.default_rng(0).permutation(vectors)
    near = unit(vectors) @ unit(vectors).T >= threshold
    gains, is_open, size = near.sum(1), np.ones(len(near), bool), 0
    while gains.max() > 1:
        covered = near[gains.argmax()] & is_open
        gains, is_open, size = gains - near[covered].sum(0), is_open & ~covered, size + 1
    return size + is_open.sum()


def with_small_regions(set_value):
    """So that a few thousand rows meet many borders, of regions, tasks, districts and parts."""
    for plan in dedup, downsample:
        set_value(plan, "REGION_ROWS", 100)
    set_value(downsample, "_REGION_NUMBERS", 0)
    set_value(atlas, "_LEAST_LOAD", 1_000)
    set_value(linking, "ONE_DISTRICT", 4_000)
    set_value(linking, "DISTRICT", 4_000)
    set_value(numbering, "_RANGE_ROWS", 700)


def assert_assigns(table, vectors, rows=None):
    """Every row has a kept representative, and its cosine to that. Returns the kept IDs."""
    return assert_covers(table, vectors, -1, rows)
