"""How many dimensions of each pair exact scoring would need under other designs, with real picks.

python experiments/fewer_products.py POINTS.npy PICKS.npy

The picks are 50,000 in rank order. See journal/cheaper-passes.md.
"""

import itertools
import sys

import numpy as np

from bench.generators.stream import unit

RANK, TRIED, STEP, MISS = 24_000, 1024, 0.0036, 850
POINTS, PICKS = (unit(np.load(path).astype(np.float32)) for path in sys.argv[1:3])
MEAN, LEVELS = POINTS.mean(axis=0), np.arange(8, POINTS.shape[1] + 1, 8)


def main_axes(count: int) -> np.ndarray:
    rows = np.r_[POINTS[:count], PICKS[:: max(len(PICKS) // count, 1)][:count]]
    rows = unit(rows - rows.mean(axis=0))
    return np.linalg.eigh(rows.T @ rows)[1][:, ::-1].copy()


def squares(rows: np.ndarray) -> np.ndarray:
    return np.square(rows).sum(axis=1)


def levels_passed(axes: np.ndarray, step: float = STEP, means: np.ndarray | None = None) -> np.ndarray:
    """For each pair, with the points by reach. Products with the picks' `means` are known in full."""
    reach = np.sqrt(2 - 2 * (POINTS[-1152:] @ PICKS[:RANK].T).max(axis=1))
    order = np.argsort(reach)
    x, s = (POINTS[-1152:][order] - MEAN) @ axes, (PICKS[RANK:][:TRIED] - MEAN) @ axes
    head, passed = np.zeros((len(x), len(s)), np.float32), np.zeros((len(x), len(s)), np.int16)
    for level in LEVELS:
        a, b = x[:, level - 8 : level], s[:, level - 8 : level]
        bound = head = head + squares(a)[:, None] + squares(b) - 2 * a @ b.T
        if means is not None:
            a, b, known = x[:, level:], s[:, level:], means[:, level:]
            most = a @ known.T + np.sqrt(squares(a)[:, None] * squares(b - known))
            bound = head + squares(a)[:, None] + squares(b) - 2 * most
        passed += bound < np.square(reach[order] + 2.15 * step * np.sqrt(level / 12))[:, None]
    return passed


def cost(passed: np.ndarray, miss: float = MISS) -> float:
    tiles = passed.reshape(len(passed) // 16, -1)
    return np.min([level + miss * (tiles > i).mean(axis=1) for i, level in enumerate(LEVELS)], 0).mean()


def going_on_together(tile: np.ndarray, overhead: float) -> float:
    """A pick takes up to three steps with the whole tile, while enough of its points pass."""
    passing, costs = np.array([(tile > i).sum(axis=0) for i in range(len(LEVELS))]), []
    for first, step, least in itertools.product(range(2, min(50, len(LEVELS))), (4, 6, 8), (1, 2, 3)):
        spent, is_left, at = LEVELS[first], np.ones(TRIED, bool), first
        while at + step < min(len(LEVELS), first + 4 * step):
            goes = is_left & (passing[at] >= least)
            spent += MISS * passing[at, is_left & ~goes].sum() / tile.size
            spent += goes.mean() * (8 * step + overhead)
            is_left, at = goes, at + step
        costs.append(spent + MISS * passing[at, is_left].sum() / tile.size)
    return min(costs)


def means_of_picks(axes: np.ndarray, count: int) -> np.ndarray:
    rests = ((PICKS[16_000:] - MEAN) @ axes)[:, 64:]
    means = rests[:count]
    for _ in range(5):
        cell, means = (rests @ unit(means + 1e-9).T).argmax(axis=1), np.zeros_like(means)
        np.add.at(means, cell, rests)
        means /= np.maximum(np.bincount(cell, minlength=count), 1)[:, None]
    return np.pad(means[cell[RANK - 16_000 :][:TRIED]], ((0, 0), (64, 0)))


def designs():
    passed = levels_passed(axes := main_axes(4096))
    for miss in (MISS, 450, 250):
        yield f"a miss costs {miss}", cost(passed, miss)
    yield "each pair stops alone", 8 * (passed.mean() + 1)
    for count in (8192, 16_384, 50_000):
        yield f"axes from twice {count} rows", cost(levels_passed(main_axes(count)))
    for share in (0.5, 0):
        yield f"{share} of the rounding", cost(levels_passed(axes, share * STEP))
    yield "the remainders' lengths", cost(levels_passed(axes, means=np.zeros((TRIED, len(axes)))))
    classes = np.split(np.argsort(squares((PICKS[RANK:][:TRIED] - MEAN) @ axes[:, :128])), 8)
    yield "8 classes of picks", np.mean([cost(passed[:, some]) for some in classes])
    for lanes, overhead in ((16, 25), (8, 30)):
        tiles = passed.reshape(-1, lanes, TRIED)
        yield f"going on with {lanes}", np.mean([going_on_together(tile, overhead) for tile in tiles])
    for count in (256, 1024):
        table = count * (len(axes) - 100) / (len(PICKS) - 16_000)
        yield f"{count} means", cost(levels_passed(axes, means=means_of_picks(axes, count))) + table


if __name__ == "__main__":
    for name, dimensions in designs():
        print(f"{dimensions:6.1f}  {name}", flush=True)
