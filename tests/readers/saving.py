"""The same rows, saved as other programs save them. Paths are relative to the test's own folder."""

import csv
import json
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from medoid.readers import ReadOptions, open_source

X = np.random.default_rng(1).normal(size=(12, 6)).astype("f2").astype("f4")
ROWS = X.tolist()
IDS = [100 + 7 * n for n in range(12)]
NAMES = [f"img{n}.jpg" for n in IDS]
NUMBERS = list(range(12))
TOKENS = [[101, n, 102] for n in IDS]
PAIRS = list(zip(IDS, ROWS, strict=True))


def read(path="d", **options):
    return open_source(path, ReadOptions(row_numbers=True, **options)).read_all()[0].to_pydict()


def made(path):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    return path


def raw(path, data):
    Path(made(path)).write_bytes(data)


def text(path, lines):
    raw(path, "".join(f"{line}\n" for line in lines).encode())


def jsonl(path, *values, **options):
    text(path, (json.dumps(value, **options) for value in values))


def table(path, rows):
    with open(made(path), "w", newline="") as file:
        csv.writer(file).writerows(rows)


def parquet(path, **columns):
    pq.write_table(pa.table(columns), made(path))


def arrow(path, writer=pa.ipc.new_stream, **columns):
    rows = pa.table(columns)
    with writer(made(path), rows.schema) as file:
        file.write_table(rows, 5)


def npy(path, array):
    with open(made(path), "wb") as file:
        np.save(file, array)


def shards(*paths):
    for path, part in zip(paths, np.array_split(np.arange(12), len(paths)), strict=True):
        if path.endswith(".npy"):
            npy(path, X[part])
        else:
            parquet(path, id=np.array(IDS)[part], emb=X[part].tolist())


def with_classes(labels, names=("coat", "bag")):
    features = {"label": {"_type": "ClassLabel", "names": names}, "id": {"_type": "Value", "dtype": "int64"}}
    facts = {"huggingface": json.dumps({"info": {"features": features}})}
    pq.write_table(
        rows := pa.table({"id": IDS, "emb": ROWS, "label": labels * 4}, metadata=facts), "a.parquet"
    )
    return rows
