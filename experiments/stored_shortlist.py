"""What a stored shortlist would save and lose. journal/stored-shortlist.md has the figures.

python -m experiments.stored_shortlist ROWS.npy [K...]
"""

import sys
import time
from itertools import product

import numpy as np

import medoid
from medoid.greedy.demand import Demand
from medoid.kernels.objectives import Cosine
from medoid.tree import leaf
from medoid.tree.problem import Problem

usual_picks = leaf.leaf_picks


class Leaves:
    """Their candidates are a stored `share` of the rows and a random one, on which they judge."""

    def __init__(self, share: int) -> None:
        self.share, self.stored, self.making, self.picking = share, {}, 0.0, 0.0

    def __call__(self, problem, codes, demand, count, leaves):
        start, size, key = time.thread_time(), len(codes) // self.share, codes.scale.tobytes()
        if key not in self.stored:
            plain, large = Demand.of(Cosine(), codes).paired(1e-3), Problem(Cosine(), 50_000, 0, None, 1)
            listed = usual_picks(large, codes, plain, size, 1000)[0] if self.share > 1 else [0]
            self.stored[key] = np.union1d(listed, np.arange(size))
        rows, made = self.stored[key], time.thread_time()
        some = demand.take(np.arange(size), self.share).among(rows, len(codes))
        lists = usual_picks(problem, codes[rows], some, count, leaves)
        self.making, self.picking = self.making + made - start, self.picking + time.thread_time() - made
        return tuple(rows[each] for each in lists)


def main(path: str, *ks: str) -> None:
    vectors, ways = np.load(path), [Leaves(share) for share in (1, 4, 16)]
    likeness = vectors[:, :4].astype(float).sum(axis=1)
    points = medoid.Points(vectors, attributes={"topic": np.exp(2 * likeness / likeness.std())}, threads=1)
    asked = {"plain": {}, "weights": {"weight": "topic"}, "given": {"given": np.arange(0, len(points), 200)}}
    for k, (name, options) in product(map(int, ks or (100, 1000)), asked.items()):
        drawn = 200 * np.random.default_rng(0).choice(len(points) // 200, k, replace=False) + 1
        random, gains = points.score(drawn, **options).value, []
        for way in ways:
            leaf.leaf_picks, way.picking = way, 0.0
            gains.append(points.select(k, **options).value - random)
            spent = f"picking {way.picking:.1f} s, making {way.making:.1f} s"
            print(f"{name} k={k} 1/{way.share}: gain {gains[-1] / gains[0]:.3f}, {spent}")


if __name__ == "__main__":
    main(*sys.argv[1:])
