"""One box shared by a large job and streams of small ones: who waits, and how much memory the nodes hold.

python -m bench.sharing [--points 1600000 -k 50000 --memory 4G --cores 8]
"""

import argparse
import itertools
import statistics
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import psutil

import medoid
from bench.cluster import load, local_cluster
from bench.corpus import Corpus
from medoid.cli.status import look

NODES, STREAMS = 8, 4


@contextmanager
def repeated(step, count: int = 1) -> Iterator[list]:
    """Call `step` over and over in `count` threads, for the length of the block, and collect its answers."""
    answers, stop = [], threading.Event()

    def repeat() -> None:
        while not stop.is_set():
            answers.append(step())

    with ThreadPoolExecutor(count) as pool:
        threads = [pool.submit(repeat) for _ in range(count)]
        try:
            yield answers
        finally:
            stop.set()
    for thread in threads:
        thread.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--points", type=int, default=1_600_000)
    parser.add_argument("-k", type=int, default=50_000)
    parser.add_argument("--memory", default="4G")
    parser.add_argument("--cores", default="8")
    parser.add_argument("--repeats", type=int, default=2)
    options, seeds = parser.parse_args(), itertools.count()
    with local_cluster(NODES, "--memory", options.memory, "--cores", options.cores):
        nodes = [psutil.Process(each.pid) for each in look().processes if each.role == "node"]
        collection = medoid.Client().create_collection("shared", dim=64, partitions=NODES)

        def job(k: int) -> float:
            began = time.perf_counter()
            collection.select(k, snapshot="v1", seed=next(seeds), timeout=600)
            return time.perf_counter() - began

        def held() -> tuple[int, int]:
            time.sleep(0.2)  # a look takes a twentieth of a second, and holds up the nodes
            memory = [node.memory_full_info() for node in nodes]
            return sum(each.pss for each in memory), sum(each.rss for each in memory)

        with repeated(held) as samples:
            load("shared", Corpus(options.points))
            collection.snapshot("v1")
            print(f"small job alone: {min(job(100) for _ in range(3)):.2f} s")
            with repeated(lambda: job(100), STREAMS) as small:
                time.sleep(15)
            print(f"{STREAMS} streams of them: {statistics.median(small):.2f} s (slowest {max(small):.2f})")
            for streams in (1, STREAMS) * options.repeats:
                alone = job(options.k)
                with repeated(lambda: job(100), streams) as small:
                    beside = job(options.k)
                print(
                    f"large job: {alone:.1f} s alone, {beside:.1f} s beside {streams} streams, whose "
                    f"{len(small)} jobs took {statistics.median(small):.2f} s (slowest {max(small):.2f})",
                    flush=True,
                )
    pss, rss = (max(column) / 2**30 for column in zip(*samples, strict=True))
    print(f"most that the nodes held: {pss:.2f} GiB (PSS), {rss:.2f} GiB (RSS)")


if __name__ == "__main__":
    main()
