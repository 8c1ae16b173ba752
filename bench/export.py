"""Time an export, and the import of its files: python -m bench.export [--points N] [--dim D]"""

import argparse
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

import medoid
from bench.cluster import load, local_cluster
from bench.corpus import Corpus


def timed_command(*arguments: object) -> str:
    started, peak = time.perf_counter(), 0
    program = Path(sys.executable).with_name("medoid")
    with psutil.Popen([program, *map(str, arguments)], stdout=subprocess.DEVNULL) as process:
        while process.poll() is None:
            peak = max(peak, process.memory_info().rss)
            time.sleep(0.02)
    if process.returncode:
        raise SystemExit(f"medoid {arguments[0]} failed")
    return f"{arguments[0]}: {time.perf_counter() - started:.1f} s, peak {peak / 1e6:,.0f} MB"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--points", type=int, default=100_000)
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--nodes", type=int, default=8)
    options = parser.parse_args()
    data = Corpus(options.points, dim=options.dim, dtype="float16")
    with local_cluster(options.nodes), tempfile.TemporaryDirectory() as folder, medoid.Client() as client:
        collection = client.create_collection("a", data.dim, vector_type="float16", expected_rows=len(data))
        load("a", data)
        digest = collection.snapshot("v1").digest
        lines = [timed_command("export", "a@v1", folder)]
        lines.append(f"files: {sum(path.stat().st_size for path in Path(folder).iterdir()) / 1e6:,.0f} MB")
        collection.drop()
        lines.append(timed_command("import", "b", folder))
        if client.collection("b").snapshot().digest != digest:
            raise SystemExit("WRONG: the import has another digest")
    print("; ".join(lines))


if __name__ == "__main__":
    main()
