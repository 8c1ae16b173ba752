"""CPU seconds of one partition's leaf and scoring, as one of 10,000, on each kernel. It also runs on 0.4.0.

python -m bench.partition [--dims 64,768] [-k 100,1000,50000] [--kernels vnni,avx2]
"""

import argparse
import os
import time
from collections.abc import Callable
from functools import partial

import numpy as np
import pyarrow as pa

import medoid
from bench.corpus import Corpus
from medoid.jobs import blas
from medoid.jobs.request import Request
from medoid.jobs.select import leaves
from medoid.jobs.tasks import Inputs, Job
from medoid.kernels._native import KERNELS
from medoid.kernels.exact import cover
from medoid.kernels.objectives import Cosine
from medoid.rows.schema import HASH, ID, VECTOR, Schema, from_matrix
from medoid.tree import frame

ROWS, PARTITIONS, CELLS = 200_000, 10_000, 2048


def seconds(work: Callable) -> float:
    start = time.thread_time()
    with blas.on_one_thread():
        work()
    return time.thread_time() - start


def leaf(points: np.ndarray, fitted: pa.Table, k: int) -> Callable:
    schema, ids = Schema(dim=points.shape[1], vector_type="float16"), np.arange(ROWS)
    request = Request(k=k, merge_capacity=2_000_000)
    job = Job(kind="select", request=request, schema=schema, rows=(ROWS,) * PARTITIONS)
    share = pa.table({ID: ids, HASH: ids.astype(np.uint64), VECTOR: from_matrix(points)})
    return partial(leaves.run_task, job, leaves.stage(job).tasks[1], Inputs(share, {}, {"frame": fitted}, 1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dims", default="64,768")
    parser.add_argument("-k", default="100,1000,50000")
    parser.add_argument("--kernels", default=",".join(KERNELS[:-2] or KERNELS[:1]))
    parser.add_argument("--others", type=int, default=600_000, help="rows that the picks are selected from")
    options = parser.parse_args()
    for dim in map(int, options.dims.split(",")):
        size = ROWS + options.others
        points, others = np.split(
            Corpus(size, dim, 0, "float16")[:][np.random.default_rng(0).permutation(size)], [ROWS]
        )
        fitted = frame.fit_frame(others[: 64 * CELLS], CELLS, len(os.sched_getaffinity(0)))
        source = medoid.Points(others, partitions=16)
        for k in map(int, options.k.split(",")):
            works = (
                leaf(points, fitted, k),
                partial(cover, Cosine(), points, others[source.select(k).ids], None),
            )
            for kernel in options.kernels.split(","):
                os.environ["MEDOID_KERNEL"] = kernel
                print(
                    f"{dim:4} k={k:<6} {kernel:5} leaf {{:.2f}} score {{:.2f}}".format(*map(seconds, works)),
                    flush=True,
                )
            del os.environ["MEDOID_KERNEL"]


if __name__ == "__main__":
    main()
