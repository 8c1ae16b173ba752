"""Times the kernels and single-machine greedy at the sizes that a large job gives them.

python -m experiments.greedy_timing [kernels] [greedy]
"""

import os
import sys
import time
from unittest import mock

import numpy as np

from bench.corpus import Corpus
from medoid.greedy.demand import Demand
from medoid.greedy.greedy import greedy
from medoid.kernels import search
from medoid.kernels._native import KERNELS
from medoid.kernels.codes import Space
from medoid.kernels.objectives import Cosine

# Candidates, demand rows, picks, threads.
SHAPES = [
    (200_000, 200_000, 50, 1),
    (200_000, 200_000, 5000, 1),
    (800_000, 800_000, 1200, 1),
    (200_000, 1_000_000, 50_000, 8),
    (200_000, 1_000_000, 50_000, 32),
]


def timed(function, *arguments, **options):
    start = time.perf_counter()
    result = function(*arguments, **options)
    return result, time.perf_counter() - start


def time_kernels():
    for dim, rows in (64, 100_000), (768, 10_000):
        vectors = Corpus(rows, dim, dtype="float16")[:]
        for name in KERNELS[:-1]:
            with mock.patch.dict(os.environ, MEDOID_KERNEL=name):
                codes, encoding = timed(Space.around(vectors, True).encode, vectors)
                floats = Space(True, None).encode(vectors)
                rates = [
                    rows * sites / timed(search.nearest, points, points[:sites])[1] / 1e6
                    for points, sites in ((codes, 4096 if name != "portable" else 256), (floats, 256))
                ]
            print(f"{name:9}dim {dim:<4} encode {rows / encoding / 1e6:5.2f}M rows/s", end="")
            print(f"   int8 {rates[0]:6.0f}M pairs/s   float32 {rates[1]:4.0f}M pairs/s")


def time_greedy():
    vectors = Corpus(1_000_000, dtype="float16")[:]
    vectors = vectors[np.random.default_rng(0).permutation(len(vectors))]
    codes = Space.around(vectors, True).encode(vectors)
    for candidates, rows, k, threads in SHAPES:
        demand = Demand.of(Cosine(), codes[:rows])
        demand = demand.paired() if candidates == rows else demand
        picks, seconds = timed(greedy, codes[:candidates], demand, k, threads)
        distance = search.nearest(codes[: rows : rows // 50_000], codes[picks], 8)[1]
        print(f"{candidates:>7} x {rows:<7} k {k:<5} threads {threads:<2}", end="")
        print(f" {seconds:5.2f} s  mean score {Cosine().score(distance).mean():.4f}")


if __name__ == "__main__":
    for part in sys.argv[1:] or ["kernels", "greedy"]:
        {"kernels": time_kernels, "greedy": time_greedy}[part]()
