"""`make demo`: start a cluster, load a million points, select, check the answer, and clean up."""

import time

import numpy as np

import medoid
from bench import check
from bench.cluster import load, local_cluster
from bench.corpus import SOURCES, Corpus

POINTS, NODES, PARTITIONS, K = 1_000_000, 8, 16, 2000
STARTED = time.perf_counter()


def say(message: str) -> None:
    print(f"[{time.perf_counter() - STARTED:5.1f} s] {message}", flush=True)


def main() -> None:
    data = Corpus(POINTS)
    say(f"Starting {NODES} nodes, 3 coordinators and 3 etcd members")
    with local_cluster(NODES):
        say(f"Loading {POINTS:,} vectors of {data.dim} dimensions, sorted into {SOURCES} unlike sources")
        collection = medoid.Client().create_collection("demo", dim=data.dim, partitions=PARTITIONS)
        load("demo", data)
        collection.snapshot("v1")
        say(f"Selecting the {K:,} points that best represent the snapshot demo@v1")
        result = collection.select(K, snapshot="v1")
        say(f"Done in {result.seconds:.1f} s and {result.rounds} rounds; stopping the cluster")

    say("Scoring the picks again in float64 without medoid's code, and a random subset too")
    checked = check.value(data, data[result.ids])
    check.require(result, K, checked)
    random = check.value(data, data[np.random.default_rng(0).choice(POINTS, K, replace=False)])

    print(f"\n{'':<26}{'value':>16}  mean cosine to the nearest pick")
    for name, value in ("medoid", result.value), ("the same, checked", checked), ("a random subset", random):
        print(f"{name:<26}{value:>16,.4f}  {value / POINTS:.4f}")
    print(f"\n{'first picks':<26}{'gain':>16}  points represented")
    for pick, gain, count in zip(result.ids[:5], result.gains, result.represents, strict=False):
        print(f"{pick:<26}{gain:>16,.1f}  {count:,}")


if __name__ == "__main__":
    main()
