"""What medoid is compared with, and the stored values of their subsets.

    python -m bench.peers [--gpu] [--method greedy kmeans ...] [--data text64 ...]

computes the values that bench/peers.json lacks. Exact greedy takes about 15 passes over all pairs of points:
minutes for the whole suite on a GPU, but a day or more on a CPU.
"""

import argparse
import fcntl
import json
import math
import statistics
import time
from pathlib import Path

import numpy as np
from joblib import Parallel, delayed, effective_n_jobs
from threadpoolctl import threadpool_limits

from bench import check, suite
from bench.greedy import greedy
from bench.suite import Case

STORE = Path(__file__).with_name("peers.json")
# The slow peers are left out beyond these sizes.
PAPERS_MOST_K, KMEANS_MOST_PRODUCTS = 2600, 2e11


class Peers:
    """Each method returns the subsets, as row numbers, whose mean value counts for it."""

    def __init__(self, vectors: np.ndarray, cases: list[Case], gpu: bool) -> None:
        self.vectors, self.most_k, self.gpu = vectors, max(case.k for case in cases), gpu
        self.shuffled = np.random.default_rng(0).permutation(len(vectors))
        self.found: dict[object, np.ndarray] = {}

    def _greedy_among(self, candidates: np.ndarray, points: np.ndarray, case: Case, k: int) -> np.ndarray:
        vectors, threads = self.vectors, effective_n_jobs(-1)
        with threadpool_limits(1):
            rows = greedy(
                vectors[candidates], vectors[points], k, threads=threads, gpu=self.gpu, **case.objective
            )
        return candidates[rows]

    def greedy(self, case: Case) -> list[np.ndarray]:
        """Exact greedy on all the points. One run serves every k."""
        if case.objective_name not in self.found:
            self.found[case.objective_name] = self._greedy_among(
                self.shuffled, self.shuffled, case, self.most_k
            )
        return [self.found[case.objective_name][: case.k]]

    def random(self, case: Case) -> list[np.ndarray]:
        draws = min(20, math.ceil(2000 / case.k))
        return np.split(self.shuffled[: draws * case.k], draws)

    def sample(self, case: Case) -> list[np.ndarray]:
        """No cluster at all: greedy on a uniform sample the size of the root's input."""
        sample = self.shuffled[: case.root_input(len(self.vectors))]
        return [self._greedy_among(sample, sample, case, case.k)]

    def papers(self, case: Case) -> list[np.ndarray]:
        """RandGreeDi: greedy in each random share, then on all their picks, judged on one share's points."""
        if case.k > PAPERS_MOST_K:
            return []
        shares = np.array_split(self.shuffled, case.partitions(len(self.vectors)))
        leaves = (self.vectors[share] for share in shares)
        picks = Parallel(-1)(delayed(greedy)(leaf, leaf, case.k, **case.objective) for leaf in leaves)
        union = np.concatenate([share[rows] for share, rows in zip(shares, picks, strict=True)])
        return [self._greedy_among(union, shares[0], case, case.k)]

    def kmeans(self, case: Case) -> list[np.ndarray]:
        """FAISS k-means with its default settings, then the point nearest to each centre."""
        import faiss

        points, dim = self.vectors.shape
        if min(points, 256 * case.k) * case.k * dim > KMEANS_MOST_PRODUCTS:
            return []
        spherical = case.objective_name != "rbf"
        if (spherical, case.k) not in self.found:
            vectors = self.vectors.astype(np.float32)
            if spherical:
                faiss.normalize_L2(vectors)
            model = faiss.Kmeans(dim, case.k, spherical=spherical, min_points_per_centroid=1)
            model.train(vectors)
            self.found[spherical, case.k] = faiss.knn(model.centroids, vectors, 1)[1][:, 0]
        return [self.found[spherical, case.k]]


METHODS = ("greedy", "random", "sample", "papers", "kmeans")


def fingerprint(vectors: np.ndarray) -> list[float]:
    """Unlike a hash, this survives the last-bit differences between embeddings made on different CPUs."""
    rows = vectors[:: max(1, len(vectors) // 4096)].astype(np.float64)
    return [*vectors.shape, float(np.abs(rows).mean()), check.value(rows, rows[::16])]


def _entry(store: dict, name: str, mark: list[float]) -> dict:
    """The data set's entry, emptied if it was made from other data."""
    if name not in store or not np.allclose(store[name]["fingerprint"], mark, rtol=1e-5, atol=0):
        store[name] = {"fingerprint": mark, "values": {}}
    return store[name]["values"]


def _read() -> dict:
    with STORE.open() as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        return json.load(file)


def stored(name: str, mark: list[float]) -> dict[str, dict[str, float]]:
    """Each method's value, by the case's label."""
    return _entry(_read(), name, mark)


def has_yardstick(case: Case) -> bool:
    values = _read().get(case.data.name, {}).get("values", {})
    return {"greedy", "random"} <= values.get(case.label, {}).keys()


def record(case: Case, mark: list[float], method: str, value: float) -> None:
    with STORE.open("r+") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        store = json.load(file)
        _entry(store, case.data.name, mark).setdefault(case.label, {})[method] = round(value, 4)
        file.seek(0)
        file.write(json.dumps(store, indent=1, sort_keys=True) + "\n")
        file.truncate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    suite.add_filters(parser)
    parser.add_argument("--method", nargs="+", choices=METHODS, default=METHODS)
    parser.add_argument("--gpu", action="store_true")
    options = parser.parse_args()
    for data, cases in suite.chosen(options).items():
        vectors = data.load()
        peers, mark = Peers(vectors, cases, options.gpu), fingerprint(vectors)
        for method in options.method:
            for case in cases:
                started = time.perf_counter()
                if method in stored(data.name, mark).get(case.label, {}):
                    continue
                if subsets := getattr(peers, method)(case):
                    value = statistics.mean(
                        check.value(vectors, vectors[s], **case.objective) for s in subsets
                    )
                    record(case, mark, method, value)
                    seconds = time.perf_counter() - started
                    print(
                        f"{data.name} {case.label} {method}: {value / len(vectors):.5f}, {seconds:.1f} s",
                        flush=True,
                    )


if __name__ == "__main__":
    main()
