"""Time the data plane: bulk loading, small inserts, fresh snapshots, and growth over many cycles.

python -m bench.storage speed --nodes 100 --partitions 100 --points 2000000
python -m bench.storage growth --cycles 5000
"""

import argparse
import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import numpy as np
import psutil

import medoid
from bench.cluster import local_cluster

DIM, BATCH = 64, 65_536


def timed(work: Callable[[], object]) -> float:
    start = time.perf_counter()
    work()
    return time.perf_counter() - start


def report(what: str, seconds: list[float]) -> None:
    median, slow, worst = 1000 * np.quantile(seconds, [0.5, 0.99, 1])
    print(f"{what}: median {median:.1f} ms, p99 {slow:.1f} ms, worst {worst:.1f} ms, of {len(seconds)}")


def cpu_by_role() -> dict[str, float]:
    """CPU seconds that the local cluster's processes have used."""
    used: dict[str, float] = {}
    for process in status()["processes"]:
        used[process["role"]] = used.get(process["role"], 0) + sum(
            psutil.Process(process["pid"]).cpu_times()[:2]
        )
    return used


def status() -> dict:
    done = subprocess.run([sys.executable, "-m", "medoid", "status", "--json"], capture_output=True)
    return json.loads(done.stdout)


@contextmanager
def cpu_of(what: str) -> Iterator[None]:
    before = cpu_by_role()
    yield
    used = ", ".join(f"{role} {seconds - before[role]:.1f} s" for role, seconds in cpu_by_role().items())
    print(f"  CPU for {what}: {used}")


def speed(options: argparse.Namespace) -> None:
    random = np.random.default_rng(0)
    vectors = random.standard_normal((BATCH, DIM), np.float32)
    points = medoid.Client().create_collection("points", dim=DIM, partitions=options.partitions)
    starts = range(0, options.points, BATCH)
    with cpu_of("the load"), ThreadPoolExecutor(options.writers) as pool:
        sent = timed(
            lambda: list(pool.map(lambda at: points.insert(np.arange(at, at + BATCH), vectors), starts))
        )
        sealed = timed(points.snapshot)
        megabytes = len(starts) * vectors.nbytes / 1e6
        print(
            f"{megabytes:.0f} MB: {sent:.1f} s to send, {sealed:.1f} s to seal, "
            f"{megabytes / (sent + sealed):.0f} MB/s"
        )
    report("snapshot, nothing changed", [timed(points.snapshot) for _ in range(50)])
    time.sleep(options.settle)

    def insert() -> float:
        time.sleep(0.01)
        return timed(lambda: points.insert(random.integers(0, 2 * options.points, 20), vectors[:20]))

    with cpu_of("the inserts"):
        report("insert of 20 rows", [insert() for _ in range(1000)])
    waits, stop = [], threading.Event()
    with cpu_of("the snapshots"), ThreadPoolExecutor(1) as pool:
        writer = pool.submit(lambda: waits.extend(iter(lambda: None if stop.is_set() else insert(), None)))
        seconds = []
        for _ in range(15):
            time.sleep(1)
            seconds.append(timed(points.snapshot))
        stop.set()
        writer.result()
        report("snapshot, inserts running", seconds)
        report("insert, snapshots running", waits)
    time.sleep(options.settle)
    with cpu_of("20 idle seconds"):
        time.sleep(20)
    nodes = [psutil.Process(process["pid"]) for process in status()["processes"] if process["role"] == "node"]
    held = [node.memory_full_info().pss / 1e6 for node in nodes]
    print(f"an idle node's share of memory: median {np.median(held):.0f} MB, most {max(held):.0f} MB")


def growth(options: argparse.Namespace) -> None:
    random, folder = np.random.default_rng(0), Path(os.environ["MEDOID_DIR"]) / "data"
    points = medoid.Client().create_collection("points", dim=DIM, partitions=options.partitions)
    points.insert(np.arange(options.points), random.standard_normal((options.points, DIM), np.float32))

    def cycle(number: int) -> tuple[float, float]:
        began, own = time.perf_counter(), np.random.default_rng(number)
        points.insert(own.integers(0, options.points, 10), own.standard_normal((10, DIM), np.float32))
        job = timed(partial(points.select, 10, snapshot=points.snapshot().name, seed=number))
        return time.perf_counter() - began, job

    print("cycles  seconds  files  files' MB  etcd MB  snapshots  cycle ms  job ms")
    start, step = time.perf_counter(), max(1, options.cycles // 10)
    for done in range(step, options.cycles + 1, step):
        with ThreadPoolExecutor(options.writers) as pool:
            cycles, jobs = zip(*pool.map(cycle, range(done - step, done)), strict=True)
        sizes = []
        for path in folder.glob("node-*/files/*"):
            with suppress(FileNotFoundError):
                sizes.append(path.stat().st_size)
        catalog = max(path.stat().st_size for path in folder.glob("etcd-*/**/snap/db"))
        print(
            f"{done:6} {time.perf_counter() - start:8.0f} {len(sizes):6} {sum(sizes) / 1e6:10.1f}"
            f" {catalog / 1e6:8.1f} {len(points.snapshots()):10}"
            f" {1000 * np.median(cycles):9.0f} {1000 * np.median(jobs):7.0f}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["speed", "growth"])
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--partitions", type=int, default=4)
    parser.add_argument("--points", type=int, default=2_000)
    parser.add_argument("--writers", type=int, default=8)
    parser.add_argument("--settle", type=float, default=0, help="seconds to leave the steward between steps")
    parser.add_argument("--cycles", type=int, default=5000)
    parser.add_argument(
        "--ttl", type=int, default=60, help="seconds for which snapshots, jobs and receipts are kept"
    )
    options = parser.parse_args()
    kept = [f"--{name}-ttl={options.ttl}" for name in ("snapshot", "job", "request")]
    with local_cluster(options.nodes, *kept):
        {"speed": speed, "growth": growth}[options.what](options)


if __name__ == "__main__":
    main()
