"""Times medoid beside what users run today, on the same cores and the same data.

    python -m bench.rivals scoring   a cold job on a cluster, against merely scoring its answer in float32
    python -m bench.rivals kmeans    against FAISS k-means, the nearest point to each centre, then scoring
    python -m bench.rivals apricot   in process on one core, against apricot on a FAISS neighbour graph
    python -m bench.rivals centres   in process on one core, against SuperKMeans and FAISS k-means

Every value that is printed comes from bench.check, which is not timed.
"""

import argparse
import os
import statistics
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import numpy as np
from joblib import Parallel, delayed
from threadpoolctl import threadpool_limits

import medoid
from bench import check
from bench.cluster import load, local_cluster
from bench.corpus import Corpus
from bench.harness.blas import faiss, kernels
from bench.harness.kmeans import by_faiss, by_superkmeans
from bench.job import print_trace
from bench.scoring import faiss_maxima, numpy_maxima, timed

PARTITION, NEIGHBOURS = 200_000, 100
SCORERS = {"NumPy": numpy_maxima, "FAISS": faiss_maxima}


def _score_share(scorer: str, data: Corpus, rows: slice, picks: np.ndarray) -> tuple[float, float]:
    points, picks = data[rows], np.array(picks)
    with threadpool_limits(1):
        seconds, best = timed(SCORERS[scorer], points, picks)
    return seconds, float(best.clip(0).sum(dtype=np.float64))


def score_in_float32(data: Corpus, picks: np.ndarray, value: float, cores: int) -> float:
    """The faster library's seconds, with a process for each core whose share is already in memory."""
    shares = [slice(len(data) * i // cores, len(data) * (i + 1) // cores) for i in range(cores)]
    seconds = {}
    for scorer in SCORERS:
        parts = np.array(Parallel(cores)(delayed(_score_share)(scorer, data, rows, picks) for rows in shares))
        np.testing.assert_allclose(parts[:, 1].sum(), value, rtol=1e-5)
        seconds[scorer] = parts[:, 0].max()
    print("scoring in float32:", ", ".join(f"{name} {s:.2f} s" for name, s in seconds.items()), flush=True)
    return min(seconds.values())


@contextmanager
def on_a_cluster(data: Corpus, k: int, cores: int) -> Iterator[Callable[[], tuple[float, medoid.Result]]]:
    """Gives a function that times one cold job, as the client sees it."""

    def job() -> tuple[float, medoid.Result]:
        seconds, result = timed(lambda: collection.select(k, snapshot="bench", recompute=True))
        print_trace(result)
        print(f"medoid on a cluster: {seconds:.2f} s", flush=True)
        return seconds, result

    with local_cluster(max(3, cores), "--cores", str(cores)):
        partitions = -(-len(data) // PARTITION)
        collection = medoid.Client().create_collection("bench", dim=data.dim, partitions=partitions)
        loading, snapshot = timed(load, "bench", data)[0], timed(collection.snapshot, "bench")[0]
        print(f"once, and not counted: generate and insert {loading:.1f} s, snapshot {snapshot:.1f} s")
        yield job


def checked(data: Corpus | np.ndarray, result: medoid.Result, k: int) -> float:
    check.require(result, k, check.value(data, data[result.ids]))
    return result.value


def in_process(vectors: np.ndarray, options: argparse.Namespace) -> tuple[list[float], float]:
    runs = [
        timed(lambda: medoid.Points(vectors, threads=options.cores).select(options.k))
        for _ in range(options.repeats)
    ]
    return [seconds for seconds, _ in runs], checked(vectors, runs[0][1], options.k)


def print_table(rows: dict[str, tuple[list[float], float]]) -> None:
    """Each method's seconds and value, and how they compare with the first one's."""
    own_seconds, own_value = next(iter(rows.values()))
    print(f"\n{'':<32}{'median s':>9}{'ratio':>8}{'value':>14}{'ratio':>8}  each run")
    for name, (seconds, value) in rows.items():
        median = statistics.median(seconds)
        print(
            f"{name:<32}{median:>9.2f}{median / statistics.median(own_seconds):>8.2f}"
            f"{value:>14.1f}{value / own_value:>8.4f} ",
            *(f"{s:.2f}" for s in seconds),
        )


def against_scoring(data: Corpus, options: argparse.Namespace) -> None:
    own, rival = [], []
    with on_a_cluster(data, options.k, options.cores) as job:
        for _ in range(options.repeats):
            seconds, result = job()
            own.append(seconds)
            rival.append(score_in_float32(data, data[result.ids], result.value, options.cores))
    value = checked(data, result, options.k)
    print_table({"medoid, the whole job": (own, value), "float32, scoring alone": (rival, value)})


def against_kmeans(data: Corpus, options: argparse.Namespace) -> None:
    """K-means takes minutes, so it runs once."""
    with on_a_cluster(data, options.k, options.cores) as job:
        runs = [job() for _ in range(options.repeats)]
    vectors = data[:]
    rows = {
        "medoid on a cluster": ([seconds for seconds, _ in runs], checked(data, runs[0][1], options.k)),
        "medoid in process": in_process(vectors, options),
    }
    model = faiss.Kmeans(data.dim, options.k, spherical=True, min_points_per_centroid=1)
    with threadpool_limits(options.cores):
        training, _ = timed(model.train, vectors)
        search, (_, nearest) = timed(faiss.knn, model.centroids, vectors, 1, faiss.METRIC_INNER_PRODUCT)
    print(f"k-means: {model.cp.niter} iterations {training:.2f} s, nearest points {search:.2f} s", flush=True)
    picks = vectors[nearest[:, 0]]
    value = check.value(data, picks)
    scoring = score_in_float32(data, picks, value, options.cores)
    print_table({**rows, "FAISS k-means": ([training + search + scoring], value)})


def apricot_picks(vectors: np.ndarray, k: int, index_kind: str) -> np.ndarray:
    from apricot import FacilityLocationSelection
    from scipy.sparse import csr_matrix

    started = time.perf_counter()
    index = faiss.index_factory(vectors.shape[1], index_kind, faiss.METRIC_INNER_PRODUCT)
    index.add(vectors)
    cosines, neighbours = index.search(vectors, NEIGHBOURS)
    points, ranks = np.nonzero((neighbours >= 0) & (cosines > 0))
    # A row is a candidate. It may stand for the points that have it among their nearest.
    edges = (neighbours[points, ranks].astype(np.int32), points.astype(np.int32))
    graph = csr_matrix((cosines[points, ranks].astype(np.float64), edges), shape=(len(vectors),) * 2)
    built = time.perf_counter()
    picks = FacilityLocationSelection(k, metric="precomputed", optimizer="lazy").fit(graph).ranking
    print(f"{index_kind}: graph {built - started:.2f} s, apricot {time.perf_counter() - built:.2f} s")
    return picks


def against_apricot(data: Corpus, options: argparse.Namespace) -> None:
    vectors = data[:]
    apricot_picks(vectors[:1000], 10, "Flat")  # imports and first compilations are not counted
    with threadpool_limits(options.cores):
        rows = {"medoid in process": in_process(vectors, options)}
        for name, kind in ("an exact", "Flat"), ("an HNSW", "HNSW32"):
            runs = [timed(apricot_picks, vectors, options.k, kind) for _ in range(options.repeats)]
            value = check.value(vectors, vectors[runs[0][1]])
            rows[f"apricot on {name} graph"] = [seconds for seconds, _ in runs], value
    print_table(rows)


def against_centres(data: Corpus, options: argparse.Namespace) -> None:
    """The peers' times include the point nearest to each centre, but not the scoring that ours include."""
    vectors, k, cores = data[:], options.k, options.cores
    peers = {
        "SuperKMeans": lambda: by_superkmeans(vectors, k, True, cores),
        "FAISS k-means": lambda: by_faiss(vectors, k, True),
    }
    medoid.select(vectors[:1000], 10)  # imports are not counted
    by_superkmeans(vectors[:2000], 200, True, cores)
    with threadpool_limits(cores):
        rows = {"medoid in process": in_process(vectors, options)}
        for name, peer in peers.items():
            runs = [timed(peer) for _ in range(options.repeats)]
            rows[name] = [seconds for seconds, _ in runs], check.value(vectors, picks := vectors[runs[0][1]])
        scoring, _ = timed(numpy_maxima, vectors, picks)
    print_table(rows)
    random = check.value(vectors, vectors[np.random.default_rng(0).choice(len(vectors), k, replace=False)])
    gains = {name: value - random for name, (_, value) in rows.items()}
    shares = (f"{name} {gains[name] / gains['medoid in process']:.2f}" for name in peers)
    print(f"share of medoid's gain over random: {', '.join(shares)}; scoring would add {scoring:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("rival", choices=("scoring", "kmeans", "apricot", "centres"))
    parser.add_argument("--cores", type=int, help="default: all, but one in process")
    parser.add_argument("--points", type=int, help="default: 200,000 a core; 4M; 200,000; 200,000")
    parser.add_argument("-k", type=int, help="default: 50,000; 20,000; 5,000; 1,000")
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--data-seed", type=int, default=0)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    is_local = options.rival in ("apricot", "centres")
    cores = sorted(os.sched_getaffinity(0))[: options.cores or (1 if is_local else None)]
    os.sched_setaffinity(0, cores)  # later threads and processes inherit this
    compare, points, k = {
        "scoring": (against_scoring, PARTITION * len(cores), 50_000),
        "kmeans": (against_kmeans, 4_000_000, 20_000),
        "apricot": (against_apricot, 200_000, 5000),
        "centres": (against_centres, 200_000, 1000),
    }[options.rival]
    options.cores, options.k = len(cores), options.k or k
    data = Corpus(options.points or points, options.dim, options.data_seed)
    print(f"{len(data):,} x {data.dim}, k = {options.k:,}, {options.cores} cores; {kernels()}", flush=True)
    compare(data, options)


if __name__ == "__main__":
    main()
