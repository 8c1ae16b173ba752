"""Does any finalist beat the answer? Scores every set that the root saw, also those that it dropped.

    python -m experiments.finalists

The jobs are the quality suite's generated, thinned ones at k = 300, forced through the tree on both routes.
The exit code is 1 if one does.
"""

import itertools
import sys
from collections import Counter
from unittest import mock

import numpy as np

import medoid
from bench.harness import suite
from medoid.tree import finalists

K, winners, beaten = 300, Counter(), 0
for data in (data for data in suite.SMALL if K in data.ks):
    vectors = data.load()
    partitions, capacity = (
        size(len(vectors))
        for size in (suite.Case(data, "", K).partitions, suite.Case(data, "", K).root_input)
    )
    points = medoid.Points(vectors, partitions=partitions, threads=3)
    for name, routing in itertools.product(suite.OBJECTIVES, ("region", "hash")):
        case = suite.Case(data, name, K)
        with mock.patch.object(finalists, "contenders", wraps=finalists.contenders) as seen:
            result = points.select(K, routing=routing, merge_capacity=2 * capacity, **case.objective)
        sets = seen.call_args.args[1]
        shares = {n: case.value(vectors, np.array(picks.ids)) / result.value for n, picks in sets.items()}
        winners[max(shares, key=shares.get)] += 1
        beaten += max(shares.values()) > 1 + 1e-9
        listed = ", ".join(f"{n} {share:.4f}" for n, share in shares.items())
        print(f"{data.name} {case.label} {routing} {result.rounds}r: {listed}", flush=True)
print(f"{beaten} of {winners.total()} answers were beaten; the best set came from {dict(winners)}")
sys.exit(beaten > 0)
