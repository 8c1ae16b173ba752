"""Times the exact scoring pass on one core, beside what float32 libraries need for the maxima alone.

python -m bench.scoring [--data corpus,uniform] [--dims 64,768] [--points 200000] [-k 50000]
"""

import argparse
import os
import time
from collections.abc import Callable

import numpy as np
from threadpoolctl import threadpool_limits

import medoid
from bench import check
from bench.corpus import Corpus
from bench.generators.stream import unit
from bench.harness.blas import faiss
from medoid.kernels._native import KERNELS
from medoid.kernels.exact import cover
from medoid.kernels.objectives import Cosine

CHECKED_POINTS = 512
ROWS_A_PICK = 10


def noise(rng: np.random.Generator, rows: int, dim: int) -> np.ndarray:
    return rng.standard_normal((rows, dim), np.float32)


def near_copies(originals: int, spread: float) -> Callable:
    def make(rng: np.random.Generator, rows: int, dim: int) -> np.ndarray:
        return noise(rng, originals, dim)[rng.integers(originals, size=rows)] + spread * noise(rng, rows, dim)

    return make


def uncentred(rng: np.random.Generator, rows: int, dim: int) -> np.ndarray:
    """Every cosine is above 0.9, and three axes hold most of the variance."""
    vectors = Corpus(rows, dim, seed=1)[:] + 10 * unit(noise(rng, 1, dim))
    vectors[:, :3] += noise(rng, rows, 3)
    return vectors


DATA = {
    "corpus": lambda rng, rows, dim: Corpus(rows, dim)[:],
    "uniform": noise,
    "uncentred": uncentred,
    "copies-of-10": near_copies(10, 1e-4),
    "copies-of-300": near_copies(300, 1e-3),
    "copies-of-20000": near_copies(20_000, 1e-3),
}


def numpy_maxima(points: np.ndarray, picks: np.ndarray) -> np.ndarray:
    """In blocks whose products stay in cache for the maximum."""
    rows, columns = (512, 512) if points.shape[1] < 256 else (2048, 2048)
    best = np.full(len(points), -np.inf, np.float32)
    for start in range(0, len(points), rows):
        block, out = points[start : start + rows], best[start : start + rows]
        for first in range(0, len(picks), columns):
            np.maximum(out, (picks[first : first + columns] @ block.T).max(axis=0), out=out)
    return best


def faiss_maxima(points: np.ndarray, picks: np.ndarray) -> np.ndarray:
    return faiss.knn(points, picks, 1, metric=faiss.METRIC_INNER_PRODUCT)[0]


def timed(
    function: Callable, *arguments: object, clock: Callable = time.perf_counter
) -> tuple[float, object]:
    start = clock()
    result = function(*arguments)
    return clock() - start, result


def measure(points: np.ndarray, picks: np.ndarray, kernels: list[str], peer_points: int) -> dict[str, float]:
    """A peer's time is in proportion to its points, so it gets only some of them and is scaled up."""
    some, unit_picks = unit(points[:peer_points].astype(np.float32)), unit(picks.astype(np.float32))
    seconds = {
        name: timed(peer, some, unit_picks, clock=time.thread_time)[0] * len(points) / len(some)
        for name, peer in (("numpy", numpy_maxima), ("faiss", faiss_maxima))
    }
    expected = check.scores(points[:CHECKED_POINTS], picks)
    for kernel in kernels:
        os.environ["MEDOID_KERNEL"] = kernel
        seconds[kernel], result = timed(cover, Cosine(), points, picks, None, clock=time.thread_time)
        np.testing.assert_allclose(result.similarity[:CHECKED_POINTS].clip(0), expected, rtol=1e-12)
        np.testing.assert_allclose(result.gains.sum(), result.similarity.clip(0).sum(), rtol=1e-12)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", default=",".join(DATA), help="names, or paths of .npy files")
    parser.add_argument("--dims", default="64,768")
    parser.add_argument("--points", type=int, default=200_000)
    parser.add_argument("-k", type=int, default=50_000)
    parser.add_argument("--kernels", default=",".join(name for name in KERNELS if name in ("vnni", "avx2")))
    parser.add_argument("--peer-points", type=int, default=20_480)
    parser.add_argument("--type", default="float32", choices=["float32", "float16"])
    options = parser.parse_args()
    kernels, rows = options.kernels.split(","), options.points + ROWS_A_PICK * options.k

    print(f"{'seconds':20}{'dim':>5}", *(f"{name:>8}" for name in ("numpy", "faiss", *kernels)), "   ratio")
    for name in options.data.split(","):
        for dim in map(int, options.dims.split(",")) if name in DATA else [None]:
            rng = np.random.default_rng(0)
            vectors = DATA[name](rng, rows, dim) if name in DATA else np.load(name, mmap_mode="r")
            vectors = vectors[rng.permutation(len(vectors))[:rows]].astype(options.type)
            # Real picks are central and come in rank order, so points are nearer to them than to random rows.
            points, others = vectors[: options.points], vectors[options.points :]
            picks = others[medoid.select(others, k=options.k).ids]
            with threadpool_limits(1):
                seconds = measure(points, picks, kernels, options.peer_points)
            ratio = min(seconds["numpy"], seconds["faiss"]) / seconds[kernels[0]]
            cells = (f"{value:8.2f}" for value in (*seconds.values(), ratio))
            print(f"{os.path.basename(name):20}{vectors.shape[1]:5}", *cells, flush=True)


if __name__ == "__main__":
    main()
