"""Import through the coordinators under TLS, from several importers at once, and say where the CPU goes.

    python -m bench.importing --gigabytes 4 --importers 6 --nodes 16
    python -m bench.importing --gigabytes 4 --importers 32 --nodes 16 --by-nodes    # one import of 32 folders

A coordinator's event loop is one thread, so its CPU time for each GB bounds the rate of any cluster. What the
idle cluster would have used in the same time is taken off. Many importers show whether rows are sent twice.
"""

import argparse
import contextlib
import os
import resource
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil
from joblib import Parallel, delayed

import medoid
from bench.cluster import command, local_cluster
from bench.corpus import Corpus
from bench.scale import FILE_BYTES, write_file
from medoid.cli.status import look

MEDOID = [sys.executable, "-m", "medoid"]
IDLE_SECONDS = 3


def cpu_seconds(processes: dict[psutil.Process, str]) -> Counter[str]:
    seconds: Counter[str] = Counter()
    for process, role in processes.items():
        seconds[role] += sum(process.cpu_times()[:4])  # with the children that have ended
        with contextlib.suppress(psutil.Error):
            seconds[role] += sum(sum(child.cpu_times()[:2]) for child in process.children())
        main = next(thread for thread in process.threads() if thread.id == process.pid)
        seconds[f"{role} loops"] += main.user_time + main.system_time
    return seconds


def received(processes: dict[psutil.Process, str]) -> int:
    """By the coordinators, with the bodies that they refused and threw away."""
    return sum(each.io_counters().read_chars for each, role in processes.items() if role == "coordinator")


def stored_bytes() -> int:
    total = 0
    for file in Path(os.environ["MEDOID_DIR"]).glob("data/*/files/*"):
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_size
    return total


def write_shares(folder: Path, data: Corpus, count: int) -> list[Path]:
    shares = [folder / f"share-{number}" for number in range(count)]
    for share in shares:
        share.mkdir()
    step = min(FILE_BYTES // (data.dim * data.dtype.itemsize), -(-len(data) // count))
    Parallel(8)(
        delayed(write_file)(shares[number % count], data, start, min(start + step, len(data)))
        for number, start in enumerate(range(0, len(data), step))
    )
    return shares


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--gigabytes", type=float, default=4)
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--importers", type=int, default=6)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--partitions", type=int, help="default: as for so many rows")
    parser.add_argument("--by-nodes", action="store_true", help="the nodes read the files")
    parser.add_argument("--again", action="store_true", help="time an import that replaces every row")
    options = parser.parse_args()
    data = Corpus(int(options.gigabytes * 1e9 / (4 * options.dim)), options.dim)
    placing = ["--partitions", options.partitions] if options.partitions else ["--expected-rows", len(data)]

    cluster = local_cluster(options.nodes, "--tls", "--coordinators", str(options.coordinators))
    with tempfile.TemporaryDirectory() as folder, cluster:
        shares = write_shares(Path(folder), data, options.importers)
        size = sum(file.stat().st_size for share in shares for file in share.iterdir()) / 1e9
        if options.by_nodes:
            medoid.Client().allow_location(folder, team="admin")
        left = 0
        if options.again:
            command("import", "big", *shares, *placing)
            medoid.Client().collection("big").snapshot("v0")
            left = stored_bytes()
        processes = {psutil.Process(each.pid): each.role for each in look().processes}
        at_rest = cpu_seconds(processes)
        time.sleep(IDLE_SECONDS)
        before, read, began = cpu_seconds(processes), received(processes), time.monotonic()
        children = resource.getrusage(resource.RUSAGE_CHILDREN)
        importers = [
            subprocess.Popen(list(map(str, [*MEDOID, "import", "big", *own, *placing])), stdout=sys.stderr)
            for own in ([shares] if options.by_nodes else zip(shares))
        ]
        peak = 0
        while any(importer.poll() is None for importer in importers):
            peak = max(peak, stored_bytes())
            time.sleep(0.1)
        assert not any(importer.wait() for importer in importers)
        imported = time.monotonic() - began
        assert medoid.Client().collection("big").snapshot("v1").rows == len(data)
        seconds = time.monotonic() - began
        importing = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - sum(children[:2])
        idle = Counter({name: value * seconds / IDLE_SECONDS for name, value in (before - at_rest).items()})
        used = cpu_seconds(processes) - before - idle + Counter(importers=importing)
        read, left = received(processes) - read, left or stored_bytes()

    print("CPU seconds a GB:", {name: round(value / size, 2) for name, value in sorted(used.items())})
    print(f"the coordinators received {read / size / 1e9:.2f} times the files' bytes")
    print(f"the disks held at most {peak / size / 3e9:.2f} times three copies of the files,")
    print(f"and {peak / left:.2f} times what one import leaves")
    print(f"{1000 * size / used['coordinator loops']:.0f} MB/s for each coordinator's core")
    print(f"{size:.1f} GB imported in {imported:.1f} s, and a ready snapshot after {seconds:.1f} s")
    print(f"{1000 * size / seconds:.0f} MB/s")


if __name__ == "__main__":
    main()
