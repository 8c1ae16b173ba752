"""What it costs to drive a job, on many nodes whose partitions are too small to cost anything themselves.

python -m bench.driving --nodes 1000 --machines 125
"""

import argparse
import statistics
import time

import psutil

import medoid
from bench.cluster import load, local_cluster
from bench.corpus import Corpus
from bench.job import print_trace
from medoid.cli.status import look
from medoid.client.layout import Home
from medoid.net.security import AUTHORITY, SECRET


def cpu_of(process) -> float:
    return sum(psutil.Process(process.pid).cpu_times()[:2])


def idle_cpu(process) -> float:
    before = cpu_of(process)
    time.sleep(3)
    return cpu_of(process) - before


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=int, default=240)
    parser.add_argument("--machines", type=int, default=30)
    parser.add_argument("--rows", type=int, default=200, help="in each node's partition")
    parser.add_argument("-k", type=int, default=100)
    parser.add_argument("--merge-capacity", type=int)
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    with local_cluster(options.nodes, "--machines", options.machines, "--coordinators", 2, "--tls"):
        medoid.Client().create_collection("tiny", dim=64, partitions=options.nodes)
        load("tiny", Corpus(options.nodes * options.rows), writers=1)
        processes = look().processes
        # The steward's upkeep is no part of a job, so the other coordinator drives.
        steward = max((each for each in processes if each.role == "coordinator"), key=idle_cpu)
        (driver,) = [each for each in processes if each.role == "coordinator" and each is not steward]
        nodes, credentials = [each for each in processes if each.role == "node"], Home().credentials
        client = medoid.Client(
            driver.url, (credentials / SECRET).read_text(), ca_file=credentials / AUTHORITY
        )
        collection = client.collection("tiny")
        collection.snapshot("v1")

        def used() -> list[float]:
            return [cpu_of(driver), sum(map(cpu_of, nodes))]

        runs = []
        for seed in range(options.repeats):
            before, began = used(), time.perf_counter()
            result = collection.select(
                options.k, snapshot="v1", seed=seed, merge_capacity=options.merge_capacity
            )
            seconds = time.perf_counter() - began
            time.sleep(0.3)  # for the release of its outputs
            runs.append([seconds, *(after - earlier for after, earlier in zip(used(), before, strict=True))])
            print("{:.2f} s; CPU s: coordinator {:.2f}, nodes {:.1f}".format(*runs[-1]), flush=True)
        print_trace(result)
    medians = map(statistics.median, zip(*runs, strict=True))
    print("median: {:.3f} s; CPU s: coordinator {:.2f}, nodes {:.1f}".format(*medians))


if __name__ == "__main__":
    main()
