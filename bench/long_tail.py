"""A classifier's accuracy when it is trained on each method's subset of long-tailed, real embeddings.

    python -m bench.long_tail
    python -m bench.long_tail --keep 1 10 30 50     # percent, by `downsample`

The pool is Fashion-MNIST's training split, embedded by ResNet-18, cut so that the classes fall from 6,000
images to 60. Each trial shuffles which classes are rare. The test split stays balanced.
"""

import argparse
from collections import defaultdict
from collections.abc import Iterator

import numpy as np
from sklearn.cluster import KMeans
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import pairwise_distances_argmin
from sklearn.neighbors import KNeighborsClassifier

import medoid
from bench.generators import real
from bench.generators.stream import unit
from medoid.tree.apportion import allotments

TRAIN, DIM, IMBALANCE, TARGET = 60_000, 128, 100, 1000


def k_means(vectors: np.ndarray, k: int, seed: int) -> np.ndarray:
    """The row nearest to each centre."""
    centres = KMeans(k, n_init=1, random_state=seed).fit(vectors).cluster_centers_
    return pairwise_distances_argmin(centres, vectors)


def subsets(
    vectors: np.ndarray, labels: np.ndarray, target: np.ndarray, k: int, seed: int
) -> Iterator[tuple[str, np.ndarray]]:
    random, sizes = np.random.default_rng(seed), np.bincount(labels)
    classes = [np.flatnonzero(labels == label) for label in range(len(sizes))]
    parts = {"stratified": allotments(k, sizes, sizes), "balanced": allotments(k, np.ones_like(sizes), sizes)}
    yield "random", random.choice(len(vectors), k, replace=False)
    for name, counts in parts.items():
        drawn = [random.choice(rows, n, replace=False) for rows, n in zip(classes, counts, strict=True)]
        yield f"{name} random", np.concatenate(drawn)
    yield "k-means", k_means(vectors, k, seed)
    centres = [
        rows[k_means(vectors[rows], n, seed)] for rows, n in zip(classes, parts["balanced"], strict=True)
    ]
    yield "k-means in each class, balanced", np.concatenate(centres)

    points = medoid.Points(vectors, attributes={"label": labels})
    yield "medoid", np.array(points.select(k, seed=seed).ids)
    for option in ("stratify", "balance"):
        yield f"medoid `--{option}`", np.array(points.select(k, seed=seed, **{option: "label"}).ids)
    both = np.concatenate([vectors, target])
    points = medoid.Points(both, attributes={"pool": np.arange(len(both)) < len(vectors)})
    result = points.select(k, seed=seed, candidates="pool", represent="not pool")
    yield f"medoid `--represent` {len(target):,} unlabelled test images", np.array(result.ids)


def shares(vectors: np.ndarray, percent: int, seed: int) -> Iterator[tuple[str, np.ndarray]]:
    picks = np.array(medoid.downsample(vectors, f"{percent}%", seed=seed).ids)
    yield "random", np.random.default_rng(seed).choice(len(vectors), len(picks), replace=False)
    yield "`downsample`", picks


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("-k", type=int, nargs="+", default=[100, 500])
    parser.add_argument("--keep", type=int, nargs="+")
    parser.add_argument("--imbalance", type=float, default=IMBALANCE)
    parser.add_argument("--trials", type=int, default=5)
    options = parser.parse_args()
    vectors, labels = real.load("images512").astype(np.float32), real.image_labels()
    vectors -= vectors[:TRAIN].mean(0)
    vectors = unit(vectors @ np.linalg.eigh(vectors[:TRAIN].T @ vectors[:TRAIN]).eigenvectors[:, -DIM:])
    target, test = vectors[TRAIN : TRAIN + TARGET], slice(TRAIN + TARGET, None)
    classifiers = {"1-NN": KNeighborsClassifier(1), "logistic": LogisticRegression(C=100, max_iter=1000)}

    accuracy: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for trial in range(options.trials):
        sizes = (TRAIN / 10 / options.imbalance ** (np.random.default_rng(trial).permutation(10) / 9)).astype(
            int
        )
        pool = np.concatenate([np.flatnonzero(labels[:TRAIN] == c)[:size] for c, size in enumerate(sizes)])
        for k in options.keep or options.k:
            size, found = f"k = {k}", subsets(vectors[pool], labels[pool], target, k, trial)
            if options.keep:
                size, found = f"{k}%", shares(vectors[pool], k, trial)
            for method, picks in found:
                for name, classifier in classifiers.items():
                    classifier.fit(vectors[pool[picks]], labels[pool[picks]])
                    score = 100 * classifier.score(vectors[test], labels[test])
                    accuracy[method][f"{size}, {name}"].append(score)
    columns = list(accuracy["random"])
    print(f"| accuracy, % | {' | '.join(columns)} |\n|{'---|' * (len(columns) + 1)}")
    for method, cells in accuracy.items():
        print(f"| {method} | {' | '.join(f'{np.mean(x):.1f} ± {np.std(x):.1f}' for x in cells.values())} |")


if __name__ == "__main__":
    main()
