"""Which next batch trains a classifier best: a random one, `given` alone, or `given` with `weight`.

    python -m bench.next_batch

On the tutorial's images, each trial labels 500 picks and then three batches of 200. The model is logistic
regression, and it is tested on 2,000 images that were not in the pool.
"""

from pathlib import Path

import numpy as np
import pandas as pd
from sklearn.linear_model import LogisticRegression

import medoid

SAMPLE = Path(__file__).parents[1] / "docs" / "sample"
TRIALS, TESTED, FIRST, BATCH, BATCHES = 30, 2000, 500, 200, 3
WAYS = ("random", "given", "given and weight", "most uncertain")


def trial(vectors: np.ndarray, labels: np.ndarray, way: str, seed: int) -> list[float]:
    """The accuracy after each batch."""
    rng = np.random.default_rng(seed)
    test, pool = np.split(rng.permutation(len(vectors)), [TESTED])
    chosen, accuracies = np.array(medoid.select(vectors[pool], FIRST, ids=pool).ids), []
    model = LogisticRegression(max_iter=1000).fit(vectors[chosen], labels[chosen])
    for _ in range(BATCHES):
        doubt, is_open = 1 - model.predict_proba(vectors[pool]).max(axis=1), ~np.isin(pool, chosen)
        if way == "random":
            new = rng.choice(pool[is_open], BATCH, replace=False)
        elif way == "most uncertain":
            new = pool[np.argsort(-doubt * is_open)[:BATCH]]
        else:
            points = medoid.Points(vectors[pool], pool, {"doubt": doubt})
            new = points.select(BATCH, given=chosen, weight=None if way == "given" else "doubt").ids
        chosen = np.concatenate([chosen, new])
        model.fit(vectors[chosen], labels[chosen])
        accuracies.append(100 * model.score(vectors[test], labels[test]))
    return accuracies


def main() -> None:
    shards = sorted(SAMPLE.glob("*/img_emb/*.npy"), key=lambda path: path.name)
    vectors = np.concatenate([np.load(path) for path in shards]).astype(np.float32)
    rows = pd.concat(pd.read_parquet(SAMPLE / month / "metadata") for month in ("january", "february"))
    labels = rows.label.to_numpy(str)
    found = {way: np.array([trial(vectors, labels, way, seed) for seed in range(TRIALS)]) for way in WAYS}
    print("accuracy after each batch, %, and its lead over random picks with the standard error")
    for way, accuracies in found.items():
        lead = accuracies - found["random"]
        figures = zip(accuracies.mean(0), lead.mean(0), lead.std(0, ddof=1) / TRIALS**0.5, strict=True)
        print(f"{way:18}", *(f"{mean:.1f} ({more:+.2f} ± {error:.2f})" for mean, more, error in figures))


if __name__ == "__main__":
    main()
