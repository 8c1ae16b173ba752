"""What compute-only machines gain: the same jobs without them, and with as many cores again.

    python -m bench.compute_nodes --points 3200000 -k 50000 1000 --cores 8 --machines 2

The storage nodes get the first `--cores` of this process's cores, and the compute-only machines the next as
many. Each round starts new ones, so its first job finds their caches empty. Every result must be the same.
"""

import argparse
import os
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import numpy as np

import medoid
from bench.cluster import load, local_cluster
from bench.corpus import Corpus
from bench.job import print_trace
from medoid.client.layout import Home

_PORT = 27_500


@contextmanager
def on_cores(cores: list[int]) -> Iterator[None]:
    """For the processes that start meanwhile."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)


@contextmanager
def compute_machines(cores: list[list[int]], memory: str) -> Iterator[None]:
    home, client = Home(), medoid.Client()
    coordinators = ",".join(str(slot.address) for slot in home.read().of("coordinator"))
    with ExitStack() as stack:
        for number, own in enumerate(cores):
            words = (
                "node",
                "--compute-only",
                "--coordinators",
                coordinators,
                "--credentials",
                home.credentials,
            )
            words += "--data-dir", home.folder / f"c{number}", "--machine", f"c{number}", "--memory", memory
            words += "--port", _PORT + 100 * number, "--count", len(own)
            with on_cores(own):
                process = stack.enter_context(
                    subprocess.Popen([sys.executable, "-m", "medoid", *map(str, words)])
                )
            stack.callback(process.terminate)
        client.status(wait=True, nodes=len(home.read().of("node")) + sum(map(len, cores)))
        time.sleep(2)  # for the coordinators' connections
        yield
    names = [f"c{number}" for number in range(len(cores))]
    subprocess.run(
        [sys.executable, "-m", "medoid", "nodes", "remove", *names], check=True, capture_output=True
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--points", type=int, default=3_200_000)
    parser.add_argument("--dim", type=int, default=768)
    parser.add_argument("--partitions", type=int, default=16)
    parser.add_argument("-k", type=int, nargs="+", default=[50_000])
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--machines", type=int, default=2)
    parser.add_argument("--memory", default="24G", help="of each box")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=2, help="with the compute-only machines, in each round")
    parser.add_argument("--trace", action="store_true")
    args = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    storing, computing = cores[: args.cores], cores[args.cores : 2 * args.cores]
    machines = [each.tolist() for each in np.array_split(computing, args.machines)]
    seconds, answers = defaultdict(list), defaultdict(set)

    def run(k: int, what: str) -> None:
        began = time.perf_counter()
        result = points.select(k, snapshot="bench", recompute=True)
        seconds[k, what].append(time.perf_counter() - began)
        answers[k].add((tuple(result.ids), result.value))
        stages = ", ".join(f"{each.name} {each.seconds:.2f}" for each in result.trace if each.seconds > 0.05)
        print(f"k = {k:,}, {what}: {seconds[k, what][-1]:.2f} s ({stages})", flush=True)
        if args.trace:
            print_trace(result)

    with ExitStack() as stack:
        with on_cores(storing):
            stack.enter_context(local_cluster(max(3, args.cores), "--memory", args.memory))
        points = medoid.Client().create_collection(
            "points", dim=args.dim, vector_type="float16", partitions=args.partitions
        )
        load("points", Corpus(args.points, args.dim, 0, "float16"), writers=len(cores))
        points.snapshot("bench")
        points.select(min(args.k), snapshot="bench")  # which makes the frame
        for _ in range(args.rounds):
            for k in args.k:
                run(k, "alone")
            with compute_machines(machines, args.memory):
                for number in range(args.jobs):
                    for k in args.k:
                        run(k, "later job" if number else "first job")
    if any(len(each) > 1 for each in answers.values()):
        raise SystemExit("WRONG: the runs gave different results")
    for (k, what), times in seconds.items():
        gain = statistics.median(seconds[k, "alone"]) / statistics.median(times)
        print(f"k = {k:,}, {what}: {', '.join(f'{each:.2f}' for each in times)} s; {gain:.2f} times as fast")


if __name__ == "__main__":
    main()
