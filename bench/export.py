"""Time exports, and check each: python -m bench.export [--points N] [--dim D] [--partitions P]

The nodes write through the command line, Python and HTTP, and the client through the first two.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import psutil
import pyarrow.parquet as pq

import medoid
from bench.cluster import load, local_cluster
from bench.corpus import Corpus

CHOICES = {"all": {}, "some": {"where": "day < 36", "columns": "source,vector"}}


@contextmanager
def timed(label: str) -> Iterator[None]:
    status = subprocess.run(
        [Path(sys.executable).with_name("medoid"), "status", "--json"], capture_output=True
    )

    def spent() -> Counter:
        seconds = Counter(client=sum(os.times()[:4]))
        for each in json.loads(status.stdout)["processes"]:
            if each["role"] != "etcd":
                seconds[each["role"] + "s"] += sum(psutil.Process(each["pid"]).cpu_times()[:2])
        return seconds

    before, started = spent(), time.perf_counter()
    yield
    cpu = ", ".join(f"{role} {seconds:.1f}" for role, seconds in (spent() - before).items())
    print(f"{label:22} {time.perf_counter() - started:6.1f} s; CPU s: {cpu}", flush=True)


def by_command(client: medoid.Client, folder: Path, choice: dict, by: str) -> None:
    flags = [f"--{name}={value}" for name, value in (choice | {"write-by": by}).items()]
    program = Path(sys.executable).with_name("medoid")
    subprocess.run([program, "export", "a@v1", folder, *flags], check=True, capture_output=True)


def by_python(client: medoid.Client, folder: Path, choice: dict, by: str) -> None:
    client.export("a", folder, snapshot="v1", write_by=by, **choice)


def by_http(client: medoid.Client, folder: Path, choice: dict, by: str) -> None:
    asked, call = choice | {"folder": str(folder), "snapshot": "v1"}, client._transport.call
    info = call("POST", "/v1/collections/a/transfers/export", message=asked)
    while info["state"] == "running":
        info = call("GET", f"/v1/transfers/{info['transfer']}", query={"wait": 30})


WAYS: list[tuple[Callable, str]] = [
    *((way, "nodes") for way in (by_command, by_python, by_http)),
    *((way, "client") for way in (by_command, by_python)),
]


def check(folder: Path, data: Corpus, choice: dict) -> None:
    """Every ID, and the vectors of one file."""
    ids, first = np.arange(len(data)), pq.read_table(min(folder.iterdir()))
    wanted = ids[data.attributes(ids)["day"] < 36] if choice else ids
    found = np.sort(pq.read_table(folder, columns=["id"])["id"].to_numpy())
    vectors = first["vector"].combine_chunks().flatten().to_numpy(zero_copy_only=False)
    if not (np.array_equal(found, wanted) and np.array_equal(vectors, data[first["id"].to_numpy()].ravel())):
        raise SystemExit("WRONG: the files have other rows")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--points", type=int, default=100_000)
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--partitions", type=int)
    options = parser.parse_args()
    data = Corpus(options.points, dim=options.dim, dtype="float16")
    placing = {"partitions": options.partitions} if options.partitions else {"expected_rows": len(data)}
    with local_cluster(options.nodes), tempfile.TemporaryDirectory() as shared, medoid.Client() as client:
        collection = client.create_collection("a", data.dim, vector_type="float16", **placing)
        load("a", data)
        collection.snapshot("v1")
        client.allow_location(shared, team="admin", write=True)
        for name, choice in CHOICES.items():
            for way, by in WAYS:
                with timed(f"{name}, {by}, {way.__name__[3:]}"):
                    way(client, folder := Path(shared, "out"), choice, by)
                check(folder, data, choice)
                shutil.rmtree(folder)
        with timed("read_rows"):
            if sum(map(len, collection.read_rows("v1"))) != len(data):
                raise SystemExit("WRONG: the stream has other rows")


if __name__ == "__main__":
    main()
