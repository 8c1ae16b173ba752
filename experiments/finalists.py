"""Does any finalist beat the answer? Scores every set that the root saw, also those that it dropped.

    python -m experiments.finalists

The jobs are on 80,000 generated rows with k = 300, forced through the tree on both routes.
The exit code is 1 if one does.
"""

import itertools
import sys
from collections import Counter
from unittest import mock

import numpy as np

import medoid
from bench import check
from bench.corpus import Corpus
from bench.generators import shapes, topics
from bench.panel.jobs import coverage, rbf
from medoid.tree import finalists

ROWS, K, PARTITIONS, CAPACITY = 80_000, 300, 66, 5400
CASES = (
    (Corpus(ROWS), 1.1, 0.56),
    (topics.LongTail(ROWS, 64, 1), 0.7, 0.7),
    (shapes.Duplicates(ROWS, 96, 3), 1.5, 0.7),
    (shapes.Cloud(ROWS, 24, 8), 1.8, 0.78),
    (shapes.Sheets(ROWS, 64, 7), 25, 0.984),
)
winners, beaten = Counter(), 0
for stream, gamma, threshold in CASES:
    vectors = stream[:]
    points = medoid.Points(vectors, partitions=PARTITIONS, threads=3)
    for objective, routing in itertools.product(({}, rbf(gamma), coverage(threshold)), ("region", "hash")):
        with mock.patch.object(finalists, "contenders", wraps=finalists.contenders) as seen:
            result = points.select(K, routing=routing, merge_capacity=CAPACITY, **objective)
        sets = seen.call_args.args[1]
        shares = {
            n: check.value(vectors, vectors[np.array(picks.ids)], **objective) / result.value
            for n, picks in sets.items()
        }
        winners[max(shares, key=shares.get)] += 1
        beaten += max(shares.values()) > 1 + 1e-9
        listed = ", ".join(f"{n} {share:.4f}" for n, share in shares.items())
        print(f"{type(stream).__name__} {objective} {routing} {result.rounds}r: {listed}", flush=True)
print(f"{beaten} of {winners.total()} answers were beaten; the best set came from {dict(winners)}")
sys.exit(beaten > 0)
