"""What users do without medoid: k-means on float32 vectors, then the point nearest to each centre."""

import numpy as np

from bench.harness.blas import faiss

_BLOCK_PAIRS = 1 << 20


def by_faiss(vectors: np.ndarray, k: int, spherical: bool) -> np.ndarray:
    """With FAISS's default settings."""
    model = faiss.Kmeans(vectors.shape[1], k, spherical=spherical, min_points_per_centroid=1)
    model.train(vectors)
    return nearest_points(model.centroids, vectors)


def by_superkmeans(vectors: np.ndarray, k: int, spherical: bool, threads: int) -> np.ndarray:
    """Hierarchical, its fastest mode, unless it advises against that. The other settings are its defaults."""
    from superkmeans import SuperKMeans

    model = SuperKMeans(k, vectors.shape[1], hierarchical=k > 128, angular=spherical, n_threads=threads)
    return nearest_points(model.train(vectors), vectors)


def nearest_points(centres: np.ndarray, vectors: np.ndarray) -> np.ndarray:
    """In blocks that fit the cache. For short vectors that is several times as fast as FAISS's search."""
    best, rows = np.full(len(centres), -np.inf, np.float32), np.zeros(len(centres), np.int64)
    for start in range(0, len(vectors), step := max(_BLOCK_PAIRS // len(centres), 256)):
        block = vectors[start : start + step]
        closeness = centres @ block.T
        closeness -= np.einsum("ij,ij->i", block, block) / 2
        found = closeness.argmax(axis=1)
        closeness = closeness[np.arange(len(centres)), found]
        rows, best = np.where(closeness > best, start + found, rows), np.maximum(best, closeness)
    return rows
