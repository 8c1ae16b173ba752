"""Time the same rows as Parquet files and as tables of Lance, Delta and Iceberg, through the command line.

    python -m bench.tables 2000
    python -m bench.tables 250000 --dim 768 --files 8

Each table is imported by the client and by the nodes. Then it loses 1% of its rows and is imported again, and
gains 1% and is imported with --skip-known. The digests must be those of the same rows from Parquet.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import medoid
from bench.cluster import command, local_cluster
from medoid.rows.schema import from_matrix
from tests.support.lake import Delta, Iceberg, Lance

READ = "import sys, medoid; medoid.Points.read(sys.argv[1])"


class Parquet:
    def __init__(self, path: Path, rows: pa.Table) -> None:
        self.path, self.count = str(path), 0
        path.mkdir()
        self.append(rows)

    def append(self, rows: pa.Table) -> None:
        pq.write_table(rows, f"{self.path}/part-{self.count}.parquet")
        self.count += 1


def rows_of(first: int, count: int, dim: int) -> pa.Table:
    ids = np.arange(first, first + count)
    vectors = from_matrix(np.random.default_rng(first).standard_normal((count, dim), np.float32))
    return pa.table({"id": ids, "emb": vectors, "lang": np.array(["en", "de", "fr"])[ids % 3]})


def seconds(action, *arguments) -> float:
    began = time.perf_counter()
    action(*arguments)
    return time.perf_counter() - began


def read(path: str) -> None:
    subprocess.run([sys.executable, "-c", READ, path], check=True, capture_output=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("rows", type=int)
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--files", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    step, few, digests = options.rows // options.files, options.rows // 100, set()
    print("| seconds | in process | by the client | by the nodes | after deleting 1% | after adding 1% |")
    for kind in Parquet, Lance, Delta, Iceberg:
        with tempfile.TemporaryDirectory() as folder, local_cluster(3, "--coordinators", "1"):
            table = kind(Path(folder, "table"), rows_of(0, step, options.dim))
            for first in range(step, options.rows, step):
                table.append(rows_of(first, step, options.dim))
            (client := medoid.Client()).allow_location(folder, team="admin")
            times = [[seconds(read, table.path) for _ in range(options.repeats)], [], []]
            for turn in range(options.repeats):
                for own, by in zip(times[1:], ("client", "nodes"), strict=True):
                    name = f"{by}-{turn}"
                    own.append(seconds(command, "import", name, table.path, "--read-by", by))
                    digests.add(client.collection(name).snapshot().digest)
            cells = [f"{min(each):.2f} to {max(each):.2f}" for each in times]
            if kind is not Parquet:
                table.delete(f"id < {few}")
            cells.append(f"{seconds(command, 'import', name, table.path):.2f}")
            table.append(rows_of(options.rows, few, options.dim))
            cells.append(f"{seconds(command, 'import', name, table.path, '--skip-known'):.2f}")
            assert len(digests) == 1
            assert client.collection(name).snapshot().rows == options.rows + few * (kind is Parquet)
            print(f"| {kind.__name__} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
