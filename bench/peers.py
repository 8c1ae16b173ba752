"""What medoid is compared with, and the stored values of their subsets.

    python -m bench.peers [--method greedy kmeans ...] [--data text64 ...]

computes the values that bench/peers.json lacks. Exact greedy takes about 10 passes over all pairs of points,
so the whole suite needs about 100 core-hours.
"""

import argparse
import math
import statistics
import time
from collections.abc import Callable
from itertools import islice

import numpy as np
from joblib import Parallel, delayed, effective_n_jobs
from threadpoolctl import threadpool_limits

from bench.generators.stream import unit
from bench.harness import suite
from bench.harness.store import fingerprint, record, stored
from bench.harness.suite import Case
from bench.oracles.greedy import Cover, greedy, picks
from bench.oracles.screened import ScreenedCover

# The slow peers are left out beyond these sizes.
PAPERS_MOST_K, KMEANS_MOST_PRODUCTS = 2600, 2e11


class Peers:
    """Each method returns the subsets, as row numbers, whose mean value counts for it."""

    def __init__(self, vectors: np.ndarray) -> None:
        self.vectors, self.threads = vectors, effective_n_jobs(-1)
        self.shuffled = np.random.default_rng(0).permutation(len(vectors))
        self.found: dict[object, np.ndarray] = {}
        self.run, self.order, self.picked = None, iter(()), []

    def _eligible(self, case: Case) -> np.ndarray:
        return self.shuffled[np.isin(self.shuffled, case.eligible(len(self.vectors)))]

    def _greedy_among(self, candidates: np.ndarray, points: np.ndarray, case: Case) -> np.ndarray:
        vectors = self.vectors
        with threadpool_limits(1):
            rows = greedy(vectors[candidates], vectors[points], case.k, self.threads, **case.objective)
        return candidates[rows]

    def _greedy_on_all(self, kind: type[Cover], case: Case) -> list[np.ndarray]:
        """One run goes on from each k to the next."""
        rows, count = self._eligible(case), len(self.vectors)
        with threadpool_limits(1):
            if self.run != (run := (kind, case.objective, case.twist)):
                self.run, self.order, self.picked = run, iter(()), []  # frees the last run's vectors first
                vectors = self.vectors[rows]
                cover = kind(
                    vectors, vectors, self.threads, **case.objective, weights=case.weights(count)[rows]
                )
                for given in np.flatnonzero(np.isin(rows, case.given(count))):
                    cover.add(given)
                self.order = picks(cover)
            self.picked += islice(self.order, case.k - len(self.picked))
        return [rows[self.picked]]

    def greedy(self, case: Case) -> list[np.ndarray]:
        return [] if case.data.large else self._greedy_on_all(Cover, case)

    def screened(self, case: Case) -> list[np.ndarray]:
        """The yardstick of the large data sets. The thinned ones show how close it is to greedy."""
        return self._greedy_on_all(ScreenedCover, case) if case.data.large or case.data.step > 1 else []

    def random(self, case: Case) -> list[np.ndarray]:
        draws = min(20, math.ceil(2000 / case.k))
        return np.split(self._eligible(case)[: draws * case.k], draws)

    def sample(self, case: Case) -> list[np.ndarray]:
        """No cluster at all: greedy on a uniform sample the size of the root's input."""
        sample = self.shuffled[: case.root_input(len(self.vectors))]
        return [self._greedy_among(sample, sample, case)]

    def papers(self, case: Case) -> list[np.ndarray]:
        """RandGreeDi: greedy in each random share, then on all their picks, judged on one share's points."""
        if case.k > PAPERS_MOST_K:
            return []
        shares = np.array_split(self.shuffled, case.partitions(len(self.vectors)))
        leaves = (self.vectors[share] for share in shares)
        chosen = Parallel(-1)(delayed(greedy)(leaf, leaf, case.k, **case.objective) for leaf in leaves)
        union = np.concatenate([share[rows] for share, rows in zip(shares, chosen, strict=True)])
        return [self._greedy_among(union, shares[0], case)]

    def _by_centres(self, method: Callable, case: Case, *more: int) -> list[np.ndarray]:
        """Cosine and coverage share one run."""
        spherical = case.objective_name != "rbf"
        if (key := (method, spherical, case.k)) not in self.found:
            vectors = self.vectors.astype(np.float32)
            self.found[key] = method(unit(vectors) if spherical else vectors, case.k, spherical, *more)
        return [self.found[key]]

    def kmeans(self, case: Case) -> list[np.ndarray]:
        from bench.harness.kmeans import by_faiss

        points, dim = self.vectors.shape
        is_slow = min(points, 256 * case.k) * case.k * dim > KMEANS_MOST_PRODUCTS
        return [] if is_slow else self._by_centres(by_faiss, case)

    def superkmeans(self, case: Case) -> list[np.ndarray]:
        from bench.harness.kmeans import by_superkmeans

        return self._by_centres(by_superkmeans, case, self.threads)


YARDSTICKS = ("random", "greedy", "screened")
METHODS = (*YARDSTICKS, "sample", "papers", "kmeans", "superkmeans")


def mean_value(case: Case, vectors: np.ndarray, subsets: list[np.ndarray]) -> float:
    """On large data each subset is scored on its own part of the rows, which takes one pass in all."""
    if not case.data.large:
        return statistics.mean(case.value(vectors, rows) for rows in subsets)
    return sum(
        case.value(vectors, rows, among=slice(i, None, len(subsets))) for i, rows in enumerate(subsets)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    suite.add_filters(parser)
    parser.add_argument("--method", nargs="+", choices=METHODS, default=METHODS)
    options = parser.parse_args()
    for data, cases in suite.chosen(options).items():
        vectors = data.load()
        peers, mark = Peers(vectors), fingerprint(vectors)
        for method in options.method:
            for case in cases:
                started = time.perf_counter()
                if method in stored(data.name, mark).get(case.label, {}):
                    continue
                if case.twist and method not in YARDSTICKS:
                    continue
                if subsets := getattr(peers, method)(case):
                    value = mean_value(case, vectors, subsets)
                    record(case, mark, method, value)
                    seconds = time.perf_counter() - started
                    print(
                        f"{data.name} {case.label} {method}: {value / len(vectors):.5f}, {seconds:.1f} s",
                        flush=True,
                    )


if __name__ == "__main__":
    main()
