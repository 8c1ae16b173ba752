"""A collection that is told nothing of its size grows on a small box, with jobs running all the while.

python -m bench.growing [--sizes 50000,400000,800000,1500000 --dim 768 --memory 4G]

Every job must succeed, and the first snapshot must give the same subset at every size.
"""

import argparse
import itertools
import statistics
import time

import psutil

import medoid
from bench.cluster import load, local_cluster
from bench.corpus import Corpus
from bench.sharing import repeated
from medoid.cli.status import look

NODES, K = 8, 100


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sizes", default="50000,400000,800000,1500000")
    parser.add_argument("--dim", type=int, default=768)
    parser.add_argument("--memory", default="4G")
    parser.add_argument("--cores", default="8")
    options = parser.parse_args()
    sizes = [int(size) for size in options.sizes.split(",")]
    corpus = Corpus(sizes[-1], options.dim, dtype="float16")
    with local_cluster(NODES, "--memory", options.memory, "--cores", options.cores):
        nodes = [psutil.Process(each.pid) for each in look().processes if each.role == "node"]
        collection = medoid.Client().create_collection("growing", options.dim, vector_type="float16")

        def job(snapshot: str | None = None) -> medoid.Result:
            return collection.select(K, snapshot=snapshot, recompute=True)

        def held() -> int:
            time.sleep(0.1)
            return sum(node.memory_full_info().pss for node in nodes)

        load("growing", corpus, 0, sizes[0])
        first = job(collection.snapshot("first").name)
        print("rows, partitions; seconds to load; jobs meanwhile, their median; a job now; on the first")
        print(f"{sizes[0]:9,} {first.partitions:3} {'':21} {first.seconds:6.1f}")
        with repeated(held) as samples:
            for start, stop in itertools.pairwise(sizes):
                began = time.perf_counter()
                with repeated(lambda: job().seconds) as meanwhile:
                    load("growing", corpus, start, stop, writers=4)
                    loading = time.perf_counter() - began
                now, again = job(collection.snapshot(f"at-{stop}").name), job("first")
                if (again.ids, again.value) != (first.ids, first.value) or now.points != stop:
                    raise SystemExit(f"WRONG at {stop:,} rows")
                print(
                    f"{stop:9,} {now.partitions:3} {loading:7.1f} {len(meanwhile):4} "
                    f"{statistics.median(meanwhile):8.1f} {now.seconds:6.1f} {again.seconds:6.1f}",
                    flush=True,
                )
    print(f"most that the nodes held: {max(samples) / 2**30:.2f} GiB (PSS)")


if __name__ == "__main__":
    main()
