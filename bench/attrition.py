"""What it costs jobs and snapshots that 2% of the machines are dead, and one more fails each minute.

python -m bench.attrition [--machines 50] [--minutes 3]

The failing ones fall silent for good, which takes longer to notice than a closed port. A drain follows.
"""

import argparse
import time
from collections import defaultdict

import numpy as np
import psutil

import medoid
from bench.cluster import command, local_cluster
from medoid.client.layout import Home

DIM, K = 64, 500


def measure(points: medoid.Collection, expected: list[int], what: str) -> None:
    """For a minute."""
    rng, times, end = np.random.default_rng(), defaultdict(list), time.monotonic() + 60

    def insert() -> None:
        points.insert(rng.integers(10**8, 10**15, 2000), rng.normal(size=(2000, DIM)).astype("f4"))

    def snapshot() -> None:
        points.snapshot(f"s{time.time_ns()}")

    def job() -> None:
        assert list(points.select(K, snapshot="v1", recompute=True).ids) == expected

    while time.monotonic() < end:
        for call in insert, snapshot, job:
            began = time.monotonic()
            call()
            times[call.__name__].append(time.monotonic() - began)
    figures = (
        f"{len(its)} {name}s {np.median(its):.2f}, {np.mean(its):.2f}, {max(its):.2f}"
        for name, its in times.items()
    )
    print(f"{what} (seconds: median, mean, worst): {'; '.join(figures)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=50)
    parser.add_argument("--minutes", type=int, default=3)
    args = parser.parse_args()
    with local_cluster(args.machines):
        home, rows, paused = Home(), 8000 * args.machines, []
        slots = list(np.random.default_rng().permutation(np.fromiter(home.read().of("node"), object)))
        points = medoid.Client().create_collection("points", dim=DIM, partitions=4 * args.machines)
        points.insert(np.arange(rows), np.random.default_rng(0).normal(size=(rows, DIM)).astype("f4"))
        points.snapshot("v1")
        expected = list(points.select(K, snapshot="v1").ids)
        measure(points, expected, "all up")
        for _ in range(args.machines // 50):
            psutil.Process(home.pids_of(slots.pop())[-1]).kill()
        try:
            for minute in range(args.minutes):
                paused.append(psutil.Process(home.pids_of(slots.pop())[-1]))
                paused[-1].suspend()
                measure(points, expected, f"minute {minute + 1}")
            began = time.monotonic()
            command("nodes", "drain", slots.pop().name, "--timeout", 300)
            print(f"a drain: {time.monotonic() - began:.0f} s; safe: {medoid.Client().status().safe}")
        finally:
            for process in paused:
                process.kill()
        logs = (home.log_file(slot.name).read_text() for slot in home.read().of("coordinator"))
        print(f"copies that failed: {sum(log.count('cannot copy') for log in logs)}")


if __name__ == "__main__":
    main()
