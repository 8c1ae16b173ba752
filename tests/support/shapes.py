"""Random vectors with a shape planted in them."""

import numpy as np

from bench.generators.stream import unit


def normal(seed, *shape):
    return np.random.default_rng(seed).standard_normal(shape, np.float32)


def plant_stars(rows, count, size, cosine):
    """Rows 0 to count - 1 become hubs, and those after them their spokes."""
    hubs = rows[:count].repeat(size, axis=0)
    noise = rows[count:][: len(hubs)]
    across = unit(noise - hubs * (noise * hubs).sum(axis=1, keepdims=True))
    noise[:] = cosine * hubs + (1 - cosine**2) ** 0.5 * across


def stars_among_served_rows():
    vectors = unit(normal(3, 100_000, 32))
    plant_stars(vectors, 30, 60, 0.75)
    return vectors, {"given": range(90_000, 100_000), "merge_capacity": 30_000}


def groups_among_lone_rows(scale):
    centres, noise, lone = (
        np.random.default_rng(seed).normal(size=(n, 32)) for seed, n in enumerate((30, 600, 2400))
    )
    groups = centres.repeat(20, axis=0) + 0.03 * noise
    return (scale * np.vstack([groups, lone])).astype(np.float32)
