"""Time an import and the main job on a new local cluster, with or without TLS.

    python -m bench.encryption FOLDER [--tls]

FOLDER keeps the generated input between runs. Run the two forms alternately, and compare the last lines.
"""

import argparse
import statistics
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

import medoid
from bench.cluster import command, local_cluster
from bench.corpus import Corpus

ROWS_A_NODE, DIM, JOBS = 200_000, 64, 3


def write_input(folder: Path, points: int) -> None:
    folder.mkdir(parents=True)
    for number, (ids, vectors, _) in enumerate(Corpus(points, DIM, 0, "float32").batches(ROWS_A_NODE)):
        table = pa.table({"id": ids, "vector": pa.FixedSizeListArray.from_arrays(vectors.ravel(), DIM)})
        pq.write_table(table, folder / f"{number:05}.parquet", compression="none", use_dictionary=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("-k", type=int, default=50_000)
    options = parser.parse_args()
    files = options.folder / str(options.nodes)
    if not files.exists():
        write_input(files, options.nodes * ROWS_A_NODE)
    with local_cluster(options.nodes, "--tls" if options.tls else "--no-tls"):
        began = time.perf_counter()
        command("import", "bench", files, "--partitions", options.nodes)
        command("snapshot", "create", "bench", "v1")
        imported, collection, seconds = time.perf_counter() - began, medoid.Client().collection("bench"), []
        for _ in range(JOBS):
            began = time.perf_counter()
            result = collection.select(options.k, snapshot="v1", recompute=True)
            seconds.append(time.perf_counter() - began)
    print(f"value {result.value:.4f}; jobs took {', '.join(f'{each:.2f}' for each in seconds)} s")
    print(f"import and snapshot: {imported:.2f} s; main job: {statistics.median(seconds):.2f} s")


if __name__ == "__main__":
    main()
