"""What one failure costs: the time added to a three-round job, and the longest wait of an insert.

    python -m tests.faults.delays [--points 2000000 -k 5000 --repeats 3]

The failure lasts until the job has ended, and at least 8 s. Every job must return the fault-free result.
"""

import argparse
import itertools
import signal
import statistics
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import medoid
from bench.corpus import Corpus
from tests.faults.run import has_reached
from tests.support.cluster import Cluster

ROUNDS = {"leaf": 1, "merge": 2, "score": 3}
TARGETS = ("node", "machine", "driver's machine")
MACHINES, NODES, PARTITIONS, WRITERS, LEAST_SECONDS = 4, 12, 24, 4, 8


class Trials:
    def __init__(self, cluster, points, k):
        self.cluster, self.client = cluster, cluster.client()
        self.request = {"k": k, "snapshot": "v1", "recompute": True, "merge_capacity": 40 * k}
        collection = self.client.create_collection("jobs", 64, partitions=PARTITIONS)
        for ids, vectors, _ in Corpus(points).batches(100_000, 0, points):
            collection.insert(ids, vectors)
        collection.snapshot("v1")
        self.right = collection.select(**self.request)
        self.client.create_collection("inserts", 64, partitions=PARTITIONS)
        if self.right.rounds != 3:
            raise SystemExit("this job needs only two rounds: give more points or a lower k")

    def run(self, number, fault=None, target=None, stage=None):
        """The job's seconds, and the longest insert's."""
        self.cluster.wait_healthy()
        coordinators = self.cluster.slots("coordinator")
        driver, other = (coordinators[(number + i) % len(coordinators)] for i in range(2))
        node = self.cluster.slots("node")[number % NODES]
        victim = {"node": node.name, "machine": other.machine}.get(target, driver.machine)
        struck, stop = [], threading.Event()

        def strike(info):
            if fault and not struck and info.state == "running" and has_reached(info, stage):
                getattr(self.cluster, fault)(victim)
                struck.append(time.monotonic())

        with ThreadPoolExecutor(WRITERS) as pool:
            writers = [pool.submit(self._insert, stop) for _ in range(WRITERS)]
            try:
                at_driver = medoid.Client(self.cluster.url(driver.name), self.cluster.token)
                collection = at_driver.collection("jobs")
                began = time.monotonic()
                result = self.client.job(collection.submit(**self.request).id).wait(progress=strike)
                seconds = time.monotonic() - began
                time.sleep(max(0, struck[0] + LEAST_SECONDS - time.monotonic()) if struck else 0)
            finally:
                stop.set()
        self.cluster.resume(victim)
        self.cluster.up()
        if (result.ids, result.value) != (self.right.ids, self.right.value):
            raise SystemExit(f"WRONG: another result after {fault} of {victim} in {stage}")
        if fault and not struck:
            raise SystemExit(f"the job ended before it could be struck in {stage}: give more points")
        return seconds, max(writer.result() for writer in writers)

    def _insert(self, stop):
        collection, rng, longest = self.cluster.client().collection("inserts"), np.random.default_rng(), 0.0
        while not stop.wait(0.1):
            began = time.monotonic()
            collection.insert(rng.integers(50_000, size=100), rng.normal(size=(100, 64)))
            longest = max(longest, time.monotonic() - began)
        return longest


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--points", type=int, default=2_000_000)
    parser.add_argument("-k", type=int, default=5000)
    parser.add_argument("--repeats", type=int, default=3, help="each strikes other processes")
    parser.add_argument("--faults", default="kill,pause")
    parser.add_argument("--cores", type=int, default=8)
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="medoid-") as folder, Cluster(folder) as cluster:
        cluster.up(nodes=NODES, machines=MACHINES, cores=args.cores)
        trials, numbers = Trials(cluster, args.points, args.k), itertools.count()
        longest = 0.0
        print("fault, target, round; seconds: the job with no fault, added (median, worst), longest insert")
        for fault, target, stage in itertools.product(args.faults.split(","), TARGETS, ROUNDS):
            usual, added, wait = [], [], 0.0
            for number in itertools.islice(numbers, args.repeats):
                usual.append(trials.run(number)[0])  # just before, since a box's speed drifts
                seconds, waited = trials.run(number, fault, target, stage)
                added.append(seconds - usual[-1])
                wait = max(wait, waited)
            longest = max(longest, wait)
            figures = (statistics.median(usual), statistics.median(added), max(added), wait)
            print(f"{fault:6}{target:17}{ROUNDS[stage]}", *(f"{each:6.1f}" for each in figures), flush=True)
    print(f"same IDs every time; longest insert wait: {longest:.2f} s")


if __name__ == "__main__":
    main()
