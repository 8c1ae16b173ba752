"""How much of the gap from a random subset to greedy `downsample` closes.

python -m bench.downsample images512 Cloud noise     # of bench.generators.real or shapes, or a .npy file
python -m bench.downsample text384 --districts 16    # with the borders of a far larger collection
"""

import argparse
import time

import numpy as np

import medoid
from bench.generators import real, shapes
from bench.generators.stream import unit
from medoid.greedy.graph import EXACT, Graph
from medoid.jobs.downsample import linking
from medoid.kernels import search
from medoid.kernels.codes import Space

SHARES = 0.01, 0.1, 0.3, 0.5
_JUDGES = 20_000


def load(name: str, rows: int, dim: int) -> np.ndarray:
    if name == "noise":
        return np.random.default_rng(0).standard_normal((rows, dim), np.float32)
    if hasattr(shapes, name):
        return getattr(shapes, name)(rows, dim, seed=0).make(np.arange(rows)).astype(np.float32)
    return (np.load(name) if name.endswith(".npy") else real.load(name))[:rows]


def greedy(vectors: np.ndarray) -> np.ndarray:
    """All rows in greedy's order. `select` makes the first picks, so that the pairs left fit in memory."""
    first = np.array(medoid.select(vectors, len(vectors) // 400).ids)
    codes, ones = Space.around(vectors, True).encode(vectors), np.ones(len(vectors), np.float32)
    limit = search.nearest(codes, codes[first])[1].clip(0, 2)
    begin, end, row, distance, _ = search.pairs(codes, codes, limit - 1e-6, 2_000 * len(vectors))
    picks = Graph(begin, end, row, distance.clip(0) / 2).greedy(ones, limit / 2, len(ones), 1, EXACT).index
    picks = np.append(first, picks[~np.isin(picks, first)])
    return np.append(picks, np.delete(np.arange(len(ones)), picks))


def mean_score(rows: np.ndarray, picks: np.ndarray) -> float:
    """By NumPy, on a sample of the other rows."""
    judges = np.random.default_rng(1).permutation(len(rows))
    judges, kept = judges[~np.isin(judges, picks)][:_JUDGES], rows[picks].T
    scores = [(rows[some] @ kept).max(1).clip(0) for some in np.array_split(judges, 40)]
    return 1 - (1 - len(picks) / len(rows)) * (1 - np.concatenate(scores).mean(dtype=np.float64))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+")
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--districts", type=int)
    options = parser.parse_args()
    for name in options.names:
        vectors = load(name, options.rows, options.dim)
        if options.districts:
            linking.ONE_DISTRICT = linking.DISTRICT = 4 * len(vectors) // options.districts
        rows, cells = unit(vectors.astype(np.float32)), []
        orders = np.random.default_rng(2).permutation(len(rows)), greedy(vectors)
        for share in SHARES:
            began = time.process_time()
            found, seconds = medoid.downsample(vectors, share), time.process_time() - began
            least, most, own = (
                mean_score(rows, np.array(each[: found.kept])) for each in (*orders, found.ids)
            )
            cells.append(f"{share:.0%}: {(own - least) / (most - least):.3f} in {seconds:.1f} CPU s")
        print(name, vectors.shape, *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
