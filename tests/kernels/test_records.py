"""Scoring from earlier records gives the bits of a plain pass, and searches only what has changed."""

from dataclasses import replace

import numpy as np
import pytest

from medoid.kernels import exact, records
from medoid.kernels._native import KERNELS
from medoid.kernels.objectives import Cosine, Coverage, Rbf
from medoid.kernels.records import Records, Side

OBJECTIVES = Cosine(), Rbf(0.05), Coverage(0.6)


def checked(objective, keys, points, picks, earlier, threads=1):
    sides = Side.of(objective, points), Side.of(objective, picks)
    found, left = records.cover(objective, keys, *sides, earlier, threads)
    plain = exact.cover(objective, points, picks, None)
    for name in ("sums", "nearest", "similarity", "closeness"):
        assert getattr(found, name).tobytes() == getattr(plain, name).tobytes(), name
    if left and earlier:
        cold = records.cover(objective, keys, *sides, None)[1]
        assert np.array_equal(left.counts, cold.counts) and np.array_equal(left.ranks, cold.ranks)
    return left


def vectors(random, count, dim, dtype, kind):
    rows = random.normal(size=(count, dim))
    if kind == "ties":  # with copies and zeros
        rows = np.where(np.arange(dim) < 4, rows.round(), 0)
    elif kind == "clusters":
        rows = np.random.default_rng(0).normal(size=(7, dim))[random.integers(7, size=count)] + rows / 100
    return rows.astype(dtype)


@pytest.fixture
def searched(monkeypatch):
    """The pairs of each search."""
    sizes, recorded = [], exact.recorded

    def counting(objective, points, picks, *rest):
        sizes.append(len(points) * len(picks))
        return recorded(objective, points, picks, *rest)

    monkeypatch.setattr(exact, "recorded", counting)
    return sizes


@pytest.mark.parametrize("seed", range(54))
def test_a_series_of_changes_keeps_the_bits(seed, monkeypatch):
    monkeypatch.setenv("MEDOID_KERNEL", KERNELS[seed % len(KERNELS)])
    monkeypatch.setattr(records, "_MOST_SEARCHED", np.inf)
    monkeypatch.setattr(records, "_FIRST_BLOCK", 16 if seed % 4 else 512)
    random, objective = np.random.default_rng(seed), OBJECTIVES[seed % 3]
    shape = random.choice([5, 33, 130]), (np.float16, np.float32)[seed % 2]
    shape += (("plain", "ties", "clusters")[seed // 3 % 3],)
    points, picks = vectors(random, 700, *shape), vectors(random, random.choice([1, 9, 150, 1500]), *shape)
    keys, earlier = np.arange(700, dtype=np.uint64) // np.uint64(1 + seed % 5 // 4), None
    for _ in range(5):
        there = random.random(700) < 0.95
        earlier = checked(objective, keys[there], points[there], picks, earlier, 1 + seed % 2)
        assert earlier
        earlier = replace(earlier, closeness=None) if random.random() < 0.5 else earlier
        points[random.integers(700, size=20)] = vectors(random, 20, *shape)
        picks = picks[random.random(len(picks)) < random.choice([0.5, 0.97, 1])]
        new = np.concatenate([points[random.integers(700, size=random.choice([0, 2, 30]))], picks[:1]])
        picks = np.insert(picks, random.integers(len(picks) + 1, size=len(new)), new, axis=0)
        moved = random.integers(len(picks) or 1, size=random.choice([0, min(6, len(picks))]))
        picks[moved] = picks[moved[::-1]]


def test_only_the_changes_are_searched(searched):
    random, keys = np.random.default_rng(0), np.arange(3000, dtype=np.uint64)
    points, picks = (vectors(random, count, 16, np.float16, "plain") for count in (3000, 20_000))
    earlier = checked(Cosine(), keys, points, picks, None)

    def share(points, picks):
        searched.clear()
        records.cover(Cosine(), keys, Side.of(Cosine(), points), Side.of(Cosine(), picks), earlier)
        return sum(searched) / (3000 * 20_000)

    assert share(points, picks) == share(points, picks[:5000]) == 0
    assert share(np.concatenate([-points[:30], points[30:]]), picks) == 0.01
    assert share(points, np.insert(picks, 7000, points[:200], axis=0)) == 0.01
    assert 0 < share(points, np.delete(picks, np.arange(99, 20_000, 100), axis=0)) < 0.03
    assert share(points, picks[::-1]) == share(-points, picks) == 1


def test_records_of_anything_else_are_harmless():
    random, keys = np.random.default_rng(1), np.arange(300, dtype=np.uint64)
    points, picks = (vectors(random, count, 8, np.float16, "plain") for count in (300, 100))
    earlier = checked(Cosine(), keys, points, picks, None)
    checked(Rbf(0.1), keys, points, picks, earlier)
    checked(Coverage(0.3), keys, points, picks, earlier)
    checked(Cosine(), keys, points.view(np.float32), picks.view(np.float32), earlier)
    checked(Cosine(), keys[::-1], points, picks, earlier)
    checked(Cosine(), keys, points, picks[:0], earlier)
    checked(Cosine(), keys, points, picks, checked(Cosine(), keys[:0], points[:0], picks, earlier))
    halves = [checked(Cosine(), keys[own], points[own], picks, None) for own in (slice(200), slice(100, 300))]
    checked(Cosine(), keys, points, picks[1:], Records.joined(halves))
    checked(Cosine(), keys, points, picks[1:], Records.joined(halves[::-1]))


def test_picks_that_come_ever_nearer_leave_no_records():
    points, keys = np.zeros((200, 2), np.float32), np.arange(200, dtype=np.uint64)
    picks = np.repeat(np.arange(1000, 0, -1, dtype=np.float32), 2).reshape(-1, 2)
    assert checked(Rbf(1e-5), keys, points, picks, None) is None
    earlier = checked(Rbf(1e-5), keys, points, picks[::-1], None)
    assert checked(Rbf(1e-5), keys, points, np.concatenate([picks[:200] * 2.5, picks[::-1]]), earlier) is None


def test_each_bit_of_a_vector_changes_its_fingerprint():
    for dim in (1, 7, 8, 41):
        rows = np.packbits(np.eye(16 * dim + 1, 16 * dim, dtype=bool), axis=1).view(np.float16)
        assert len(set(records.fingerprints(Cosine(), rows, 2).tolist())) == len(rows)
