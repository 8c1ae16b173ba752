"""Shortlists taken from k-means, against the survey. They are cheaper, and worse: see journal/settling.md.

python -m experiments.k_means_shortlist
"""

import time

import numpy as np

from bench.corpus import Corpus
from medoid.greedy.budget import Budget
from medoid.greedy.cells import k_means
from medoid.greedy.demand import Demand, Residual, Urn
from medoid.greedy.settle import settle
from medoid.greedy.shortlist import shortlist
from medoid.kernels import search
from medoid.kernels.codes import Codes, Space
from medoid.kernels.objectives import Cosine

ROWS, K, CELLS = 200_000, 1000, 128


def flat(codes: Codes, centres: int, each: int) -> np.ndarray:
    sample = codes[: 24 * centres]
    return np.unique(search.top(k_means(sample, sample[:centres], 3, None, 1), codes, each)[0])


def in_cells(codes: Codes, centres: int, each: int) -> np.ndarray:
    """Each cell gets centres in proportion to its loss, and a k-means of its own."""
    cell, distance = search.nearest(codes, k_means(codes[: 32 * CELLS], codes[:CELLS], 3, None, 1))
    seeds, found = Urn(distance).draw(centres)[0], []
    for number in np.unique(cell[seeds]):
        rows = np.flatnonzero(cell == number)
        means = k_means(codes[rows], codes[seeds[cell[seeds] == number]], 2, None, 1)
        found.append(rows[search.top(means, codes[rows], min(each, len(rows)))[0].ravel()])
    return np.unique(np.concatenate(found))


def main() -> None:
    vectors = Corpus(ROWS)[:][np.random.default_rng(0).permutation(ROWS)]
    codes = Space.around(vectors, True).encode(vectors)
    residual, _ = Residual.of(Demand(codes), Cosine())
    budget = Budget(K, ROWS, ROWS, 1.0, codes.pair_cost, is_paired=True, improve=True, is_smooth=True)
    random = residual.served(codes[:K], 1)[0].loss.sum()
    for name, draw_up in {
        "survey": lambda: shortlist(codes, np.arange(ROWS), residual, budget, 1),
        "flat, 3 each of 2k": lambda: flat(codes, 2 * K, 3),
        "in cells, 1 each of 6k": lambda: in_cells(codes, 6 * K, 1),
        "in cells, 4 each of 3k": lambda: in_cells(codes, 3 * K, 4),
    }.items():
        started, sites = time.process_time(), draw_up()
        seconds, picks = (
            time.process_time() - started,
            settle(codes[sites], sites, sites, residual, budget, 1),
        )
        print(f"{name}: {seconds:.2f} s, gain over random {random - picks.loss.sum():,.0f}")


if __name__ == "__main__":
    main()
