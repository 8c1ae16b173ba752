"""`dedup` beside greedy on every pair, and beside SemDeDup's method on FAISS.

python -m bench.dedup text384 0.85 0.95     # a name of bench.generators.real, or a .npy file
"""

import heapq
import math
import sys
import time

import numpy as np

import medoid
from bench.generators import real
from bench.generators.stream import unit

_BLOCK = 2048


def all_pairs(rows: np.ndarray, least: float) -> tuple[np.ndarray, ...]:
    """Each pair of different rows, both ways round, with its cosine."""
    found = []
    for start in range(0, len(rows), _BLOCK):
        for other in range(start, len(rows), _BLOCK):
            cosines = rows[start : start + _BLOCK] @ rows[other : other + _BLOCK].T
            first, second = np.divmod(np.flatnonzero(cosines >= least), cosines.shape[1])
            found.append((first + start, second + other, cosines[first, second]))
    first, second, cosine = map(np.concatenate, zip(*found, strict=True))
    first, second, cosine = (each[first < second] for each in (first, second, cosine))
    return np.append(first, second), np.append(second, first), np.tile(cosine, 2)


def greedy(count: int, first: np.ndarray, second: np.ndarray) -> np.ndarray:
    order, sizes = np.argsort(first), np.bincount(first, minlength=count)
    near, starts = second[order], np.append(0, sizes.cumsum())
    kept, is_open = sizes == 0, sizes > 0
    heap = sorted((-int(sizes[row]) - 1, row) for row in np.flatnonzero(sizes).tolist())
    while heap:
        bound, row = heapq.heappop(heap)
        own = np.append(near[starts[row] : starts[row + 1]], row)
        if (gain := int(is_open[own].sum())) == -bound:
            kept[row], is_open[own] = True, False
        elif gain:
            heapq.heappush(heap, (-gain, row))
    return kept


def semdedup(rows: np.ndarray, threshold: float) -> np.ndarray:
    """Abbas and others, 2023: in each cluster, drop the rows that have a copy further from its centre."""
    import faiss

    means = faiss.Kmeans(rows.shape[1], math.isqrt(len(rows)), niter=20, spherical=True)
    means.train(rows)
    closeness, cluster = (each[:, 0] for each in means.index.search(rows, 1))
    kept = np.ones(len(rows), bool)
    for own in np.split(np.lexsort((closeness, cluster)), np.bincount(cluster).cumsum()[:-1]):
        kept[own] = np.triu(rows[own] @ rows[own].T, 1).max(0, initial=0) < threshold
    return kept


def main(name: str, *thresholds: float) -> None:
    vectors = np.load(name) if name.endswith(".npy") else real.load(name)
    rows = unit(vectors.astype(np.float32))
    *pairs, cosine = all_pairs(rows, min(thresholds) - 1e-5)
    for threshold in thresholds:
        first, second = (each[cosine >= threshold] for each in pairs)
        least = greedy(len(rows), first, second).sum()
        for method in ("medoid", "SemDeDup") * 3:
            began, told = time.process_time(), ""
            if method == "medoid":
                found = medoid.dedup(vectors, threshold)
                seconds, kept = time.process_time() - began, np.isin(np.arange(len(rows)), found.ids)
                told = f" (estimate {found.copies_left_estimate} ± {found.copies_left_error})"
            else:
                kept, seconds = semdedup(rows, threshold), time.process_time() - began
            covered = kept.copy()
            covered[pairs[0][kept[pairs[1]] & (cosine >= threshold - 1e-5)]] = True
            left = len(np.unique(first[kept[first] & kept[second]]))
            print(
                f"{threshold} {method:8} {seconds:6.1f} CPU s, kept {kept.sum()} = {kept.sum() / least:.4f} "
                f"of greedy's, uncovered {(~covered).sum()}, kept with a kept copy {left}{told}",
                flush=True,
            )


if __name__ == "__main__":
    main(sys.argv[1], *map(float, sys.argv[2:]))
