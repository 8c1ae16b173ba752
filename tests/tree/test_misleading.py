"""Kinds of data on which one leaf's view misleads. Release 0.2.0 fails each of these tests."""

import numpy as np
import pytest

import medoid
from bench.generators.stream import unit
from bench.generators.topics import LongTail

COVERAGE = {"objective": "coverage", "threshold": 0.7}


def directions(rng, count, dim):
    return unit(rng.standard_normal((count, dim), np.float32))


def spokes(rng, hubs, each, cosine):
    hubs = hubs.repeat(each, axis=0)
    aside = directions(rng, *hubs.shape)
    aside = unit(aside - hubs * np.einsum("ij,ij->i", aside, hubs)[:, None])
    return (cosine * hubs + (1 - cosine**2) ** 0.5 * aside).astype(np.float32)


def stars(rows, dim, k, each, cosine):
    """k hubs, then their spokes, then noise."""
    rng = np.random.default_rng(k)
    vectors = directions(rng, rows, dim)
    vectors[k : k + k * each] = spokes(rng, vectors[:k], each, cosine)
    return vectors


def share_of_best(vectors, k, partitions, capacity, attributes=None, **request):
    """The first k rows are the best picks."""
    points = medoid.Points(vectors, attributes=attributes, partitions=partitions, threads=2)
    result = points.select(k, merge_capacity=capacity, **request)
    assert result.rounds == 3
    return sum(result.gains) / sum(points.score(range(k), **request).gains)
