"""What each exact bound leaves of the scoring pass, by dense simulation: see journal/exact-scoring.md.

python -m experiments.scoring_bounds [DIM]
"""

import sys
from itertools import pairwise

import numpy as np

import medoid
from bench.corpus import Corpus

PICKS, POINTS, HIT_COST, ROUNDING = 50_000, 400, 30, 0.025
STAGES = (1024, 2048, 4096, 8192, 16_384, 32_768, PICKS)


def squares(a: np.ndarray, b: np.ndarray) -> np.ndarray:
    return ((a * a).sum(axis=1)[:, None] + (b * b).sum(axis=1) - 2 * a @ b.T).clip(0)


def left_by_cells(points: np.ndarray, picks: np.ndarray, reach: np.ndarray, size: int) -> float:
    """Cells of about `size` picks. A pick is ruled out by its own angle to its centre."""
    centres = picks[::size].copy()
    for _ in range(5):
        cell = (picks @ centres.T).argmax(axis=1)
        np.add.at(centres, cell, picks)
        centres /= np.linalg.norm(centres, axis=1, keepdims=True)
    own = np.arccos((picks * centres[cell]).sum(axis=1).clip(-1, 1))
    least = np.abs(np.arccos((points @ centres.T).clip(-1, 1))[:, cell] - own)
    return 1 / size + (2 * np.sin(least / 2) < reach).mean()


def main(dim: int = 64) -> None:
    corpus = Corpus(200_000_000, dim)
    rows, points = corpus[: 10 * PICKS], corpus[10_000_000 : 10_000_000 + POINTS]
    picks = rows[medoid.select(rows, k=PICKS).ids]
    axes = np.linalg.eigh(np.cov(rows[:8192].T))[1][:, ::-1].astype(np.float32)
    x, s = ((each - rows.mean(axis=0)) @ axes for each in (points, picks))
    reaches = np.sqrt(np.minimum.accumulate(squares(x, s), axis=1)) + ROUNDING
    totals: dict[str, float] = {}
    for first, last in pairwise(STAGES):
        reach, later = reaches[:, first - 1 : last - 1], s[first:last]
        plain, with_rest = [], []
        for width in np.arange(1, 17) * dim // 16:
            near = squares(x[:, :width], later[:, :width])
            rest = np.linalg.norm(x[:, width:], axis=1)[:, None] - np.linalg.norm(later[:, width:], axis=1)
            plain.append(width / dim + HIT_COST * (near < reach**2).mean(axis=1))
            with_rest.append(width / dim + HIT_COST * (near + rest**2 < reach**2).mean(axis=1))
        costs = {
            "one width for all points": np.mean(plain, axis=1).min(),
            "a width for each point": np.min(plain, axis=0).mean(),
            "the same, with the remainders' lengths": np.min(with_rest, axis=0).mean(),
        } | {
            f"cells of {n}, no overhead": left_by_cells(points, picks[first:last], reach, n)
            for n in (4, 16, 64)
        }
        for name, cost in costs.items():
            totals[name] = totals.get(name, STAGES[0] / PICKS) + cost * (last - first) / PICKS
    for name, total in totals.items():
        print(f"{name:42}{total:5.2f} of the full screen")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
