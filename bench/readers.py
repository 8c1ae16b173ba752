"""Time the file readers: python -m bench.readers [ROWS...]

Each format is written once, then read on one thread in a fresh process, with its values checked.
"""

import multiprocessing
import resource
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq

from medoid.readers import ReadOptions, open_source
from medoid.rows.schema import VECTOR, from_matrix, to_matrix

DIM = 64
FORMATS = ["a.npy", "a.npz", "a.fvecs", "a.parquet", "wide.csv", "cell.csv", "a.jsonl"]


def write(path: Path, rows: int) -> float:
    """Write the file, and return the sum of its first dimension."""
    generator = np.random.default_rng(0)
    vectors = generator.standard_normal((rows, DIM), np.float32)
    vectors = vectors.astype(np.float16) if path.suffix in (".npy", ".npz") else vectors.round(6)
    columns = {"id": np.arange(rows), "source": generator.choice(["web", "books", "code"], rows)}
    if path.suffix in (".npy", ".npz", ".fvecs"):
        pq.write_table(pa.table(columns), path.with_suffix(".parquet"))
    if path.suffix in (".npy", ".npz"):
        (np.save if path.suffix == ".npy" else np.savez)(path, vectors)
    elif path.suffix == ".fvecs":
        np.hstack([np.full((rows, 1), DIM, np.int32).view(np.float32), vectors]).tofile(path)
    elif path.suffix == ".parquet":
        pq.write_table(pa.table({**columns, "emb": from_matrix(vectors).cast(pa.list_(pa.float32()))}), path)
    elif path.name == "wide.csv":
        pyarrow.csv.write_csv(pa.table(columns | {f"e{n}": vectors[:, n] for n in range(DIM)}), path)
    elif path.name == "cell.csv":
        cells = pc.binary_join(from_matrix(vectors).cast(pa.list_(pa.string())), ", ")
        pyarrow.csv.write_csv(pa.table({**columns, "emb": cells}), path)
    else:
        with path.open("wb") as out:
            for row, (source, vector) in enumerate(zip(columns["source"].tolist(), vectors, strict=True)):
                emb = vector.astype(np.float64).round(6).tolist()
                out.write(msgspec.json.encode({"id": row, "source": source, "emb": emb}) + b"\n")
    return vectors[:, 0].sum(dtype=np.float64)


def read(path: Path) -> tuple[float, float, float, float]:
    start = time.perf_counter()
    source = open_source(path, ReadOptions())
    surveyed = time.perf_counter()
    total = sum(to_matrix(batch.rows[VECTOR])[:, 0].sum(dtype=np.float64) for batch in source.batches(0))
    peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
    return total, surveyed - start, time.perf_counter() - surveyed, peak


def main() -> None:
    print("| format | rows | MB | survey s | read s | MB/s | peak MiB |\n|---|---|---|---|---|---|---|")
    with multiprocessing.get_context("spawn").Pool(1, maxtasksperchild=1) as fresh:
        for rows in map(int, sys.argv[1:] or ["100000", "2000000"]):
            for name in FORMATS:
                with tempfile.TemporaryDirectory() as folder:
                    path = Path(folder, name)
                    expected = fresh.apply(write, (path, rows))
                    total, survey, seconds, peak = fresh.apply(read, (path,))
                    assert abs(total - expected) < 1e-3, (name, total, expected)
                    size = path.stat().st_size / 1e6
                    print(
                        f"| {name} | {rows:,} | {size:,.0f} | {survey:.2f} | {seconds:.2f} "
                        f"| {size / (survey + seconds):,.0f} | {peak:,.0f} |",
                        flush=True,
                    )


if __name__ == "__main__":
    main()
