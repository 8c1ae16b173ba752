"""What the root needs from the regions: the designs that lost, beside the one in use.

    python -m experiments.root_demand [points=200000] [k=1000] [regions=32]

Cosine, on the benchmark corpus. 1 is medoid's single-machine greedy at a high effort, and 0 a random subset.
"""

import sys

import numpy as np

from bench.corpus import Corpus
from medoid.greedy.greedy import Demand, greedy
from medoid.kernels.codes import Space, group_sums
from medoid.kernels.objectives import Cosine
from medoid.kernels.search import nearest, top

THREADS = 4


def k_means(vectors, space, count, steps=4):
    """Each point's cluster, and the clusters as demand."""
    codes, means = space.encode(vectors), vectors[:count]
    for _ in range(steps):
        cluster = np.unique(nearest(codes, space.encode_means(means), THREADS)[0], return_inverse=True)[1]
        weight = np.bincount(cluster)
        means = (group_sums(vectors, True, cluster, len(weight))[0] / weight[:, None]).astype(np.float32)
    return cluster, means, weight


def main(points=200_000, k=1000, regions=32):
    vectors = Corpus(points)[:][np.random.default_rng(0).permutation(points)]
    space = Space.around(vectors, unit=True)
    codes = space.encode(vectors)

    def pick(rows, demand, count, **options):
        picks = greedy(codes[rows], demand, Cosine(), count, threads=THREADS, **options)
        return rows[picks.index], picks.gain

    def value(rows):
        return Cosine().score(nearest(codes, codes[rows], THREADS)[1]).sum(dtype=float)

    everyone = np.arange(points)
    random, best = value(everyone[:k]), value(pick(everyone, Demand(codes), k, effort=4)[0])
    home, centres, _ = k_means(vectors, space, regions)
    second = top(codes, space.encode_means(centres), 2)[0][:, 1]

    def offers(halo=False, phantom=False, keep=None):
        """All regions' picks, by gain. `keep` is each point's chance of being sent at all."""
        keep = np.ones(points) if keep is None else keep
        sent, lists = np.random.default_rng(1).random(points) < keep, []
        for region in range(regions):
            rows = np.flatnonzero(sent & ((home == region) | (halo & (second == region))))
            given = codes[np.flatnonzero(home != region)[-k:]] if phantom else None
            demand, count = Demand(codes[rows], 1 / keep[rows]), 12 * k * len(rows) // sent.sum()
            picks, gains = pick(rows, demand, count, given=given, effort=0.25)
            lists.append((picks[home[picks] == region], gains[home[picks] == region]))
        picks, gains = map(np.concatenate, zip(*lists, strict=True))
        return picks[np.argsort(-gains, kind="stable")]

    def groups(per_pick):
        parts = [vectors[home == region] for region in range(regions)]
        found = [k_means(part, space, per_pick * k * len(part) // points + 1)[1:] for part in parts]
        means, weight = map(np.concatenate, zip(*found, strict=True))
        return Demand(space.encode_means(means), weight, 1 - (means * means).sum(axis=1))

    cell, cells, _ = k_means(vectors, space, 1024)
    distance = ((vectors - cells[cell]) ** 2).sum(axis=1)
    offered, twenty = offers(), groups(20)
    thinned = offers(keep=np.where(distance < np.quantile(distance, 0.15), 1, 0.22))
    designs = {
        "lists merged by gain": offered[:k],
        "the same, border points in two regions": offers(halo=True)[:k],
        "the same, phantom cover": offers(phantom=True)[:k],
        "pool of 4k, a sample of 20k points": pick(offered[: 4 * k], Demand(codes[: 20 * k]), k)[0],
        "pool of 4k, 8k groups": pick(offered[: 4 * k], groups(8), k)[0],
        "pool of 4k, 20k groups": pick(offered[: 4 * k], twenty, k)[0],
        "the same, pool from a third of the points": pick(thinned[: 4 * k], twenty, k)[0],
        "pool of 8k, 20k groups": pick(offered[: 8 * k], twenty, k)[0],
        "pool of 4k, every point (a ceiling)": pick(offered[: 4 * k], Demand(codes), k)[0],
    }
    for name, rows in designs.items():
        print(f"{name:<45}{(value(rows) - random) / (best - random):.3f}")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
