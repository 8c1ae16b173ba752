"""Three teams' small jobs, while a fourth floods the cluster.

python -m experiments.floods      see journal/teams-and-floods.md
"""

import contextlib
import itertools
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import medoid
from bench.corpus import Corpus
from bench.sharing import repeated
from tests.support.cluster import Cluster, team_client

SECONDS = 15


def main() -> None:
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder)) as cluster:
        cluster.run("up", "--nodes", 8, "--memory", "8G")
        rows, numbers = Corpus(600_000, 64)[np.arange(600_000)], itertools.count()
        for name, count, partitions in ("small", 10_000, 4), ("big", 600_000, 24):
            collection = cluster.client().create_collection(name, 64, partitions=partitions)
            collection.insert(np.arange(count), rows[:count])
            collection.snapshot("v1")
        teams = itertools.cycle([team_client(cluster).collection("small") for _ in range(3)])
        flooder, open_jobs = team_client(cluster), []
        flooder._transport.patience = 2

        def small_job() -> float:
            time.sleep(1)
            began = time.monotonic()
            next(teams).select(20, snapshot="v1", seed=next(numbers))
            return time.monotonic() - began

        floods = {
            "none": (1, lambda: time.sleep(1)),
            "large jobs": (
                8,
                lambda: open_jobs.append(
                    flooder.collection("big").submit(2000, snapshot="v1", seed=next(numbers))
                ),
            ),
            "small jobs": (
                30,
                lambda: flooder.collection("small").select(20, snapshot="v1", seed=next(numbers)),
            ),
            "collections": (
                100,
                lambda: flooder.create_collection(f"c{next(numbers)}", 64).insert([0], rows[:1]),
            ),
        }
        for name in sys.argv[1:] or floods:
            callers, call = floods[name]

            def attempt(call=call) -> bool:
                with contextlib.suppress(medoid.Unavailable):
                    call()
                    return True
                return False

            with repeated(attempt, callers) as calls:
                time.sleep(3)
                with repeated(small_job, 3) as seconds:
                    time.sleep(SECONDS)
            while open_jobs:
                open_jobs.pop().cancel()
            print(f"{name:12} {sum(calls):4} calls, {calls.count(False):4} refused;", end=" ")
            print(f"others' median {np.median(seconds):.1f} s, slowest {max(seconds):.1f}", flush=True)
            time.sleep(3)


if __name__ == "__main__":
    main()
