"""Is the list really ranked? The head of a large job's picks, against a job that asks for only so many.

    python -m bench.ranking                               k = 50,000 of `corpus10m`
    python -m bench.ranking --data tokens384 -k 10000 --objective coverage

Prints (head - random) / (job of that size - random). The exit code is 1 if a head is under the goal.
"""

import argparse
import sys

import numpy as np

import medoid
from bench import peers
from bench.harness import suite
from bench.harness.suite import Case

GOAL = 0.85
HEADS = (10, 100, 1000, 10_000)


def main() -> None:
    data_sets = {data.name: data for data in suite.DATA_SETS}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data", choices=data_sets, default="corpus10m")
    parser.add_argument("--objective", choices=suite.OBJECTIVES, default="cosine")
    parser.add_argument("-k", type=int, default=50_000)
    parser.add_argument("--cores", type=int)
    options = parser.parse_args()
    whole = Case(data_sets[options.data], options.objective, options.k)
    vectors = whole.data.load()
    points = medoid.Points(vectors, partitions=whole.partitions(len(vectors)), threads=options.cores)
    large = points.select(whole.k, **whole.objective)
    print(f"{whole.data.name} {whole.label}: {large.rounds} rounds, {large.seconds:.0f} s")
    print(f"{'picks':>7}{'head':>14}{'own job':>14}{'random':>14}{'closed':>8}")
    closed = []
    for case in (Case(whole.data, options.objective, k) for k in HEADS if k < whole.k):
        head, own = np.sum(large.gains[: case.k]), points.select(case.k, **case.objective).value
        random = peers.mean_value(case, vectors, peers.Peers(vectors).random(case))
        closed.append((head - random) / (own - random))
        print(f"{case.k:>7}{head:>14,.0f}{own:>14,.0f}{random:>14,.0f}{closed[-1]:>8.3f}", flush=True)
    sys.exit(int(min(closed, default=1) < GOAL))


if __name__ == "__main__":
    main()
