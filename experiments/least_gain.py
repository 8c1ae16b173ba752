"""A job with a least gain, against exact greedy with the same stop. A small capacity makes it a tree.

python -m experiments.least_gain
"""

from itertools import product

import numpy as np

import medoid
from bench.generators import shapes, topics
from bench.oracles.greedy import greedy

ROWS, MOST = 30_000, 15_000
CASES = [
    (shapes.Duplicates, {"objective": "coverage", "threshold": 0.95}, [1, 2, 10]),
    (topics.Clips, {"objective": "coverage", "threshold": 0.85}, [2, 5]),
    (topics.LongTail, {"objective": "coverage", "threshold": 0.7}, [1, 2, 5, 20]),
    (topics.LongTail, {}, [0.7, 2, 20]),
]

if __name__ == "__main__":
    for data, objective, leasts in CASES:
        points = medoid.Points(vectors := data(ROWS, 64, 7)[:], partitions=12)
        gains = np.array(points.score(greedy(vectors, vectors, MOST, 4, **objective), **objective).gains)
        for least in leasts:
            stop = int(np.argmax(gains < least))
            for k, capacity in product((stop * 5 // 4, MOST), (None, 20_000)):
                result = points.select(k, min_gain=least, merge_capacity=capacity, **objective)
                print(
                    f"{data.__name__} {objective.get('threshold', 'cosine')}, least {least}, stop {stop}, "
                    f"k {k}, capacity {capacity}: length {len(result.ids) / stop:.3f}, "
                    f"value {result.value / gains[:stop].sum():.4f}"
                )
