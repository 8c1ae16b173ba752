"""Time the main job, cold, on a cluster: from submit to result, by stage, with its value checked.

    python -m bench.job --points 20000000 --nodes 100 -k 50000

The last line is the median of the runs' seconds, as the client sees them. An earlier release's interpreter
can run this too.
"""

import argparse
import secrets
import statistics
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext

import medoid
from bench import check
from bench.cluster import load, local_cluster
from bench.corpus import Corpus
from bench.generators.topics import LongTail

DATA = {"corpus": Corpus, "long-tail": LongTail}


@contextmanager
def timed(step: str) -> Iterator[None]:
    started = time.perf_counter()
    yield
    print(f"{step}: {time.perf_counter() - started:.2f} s", flush=True)


def print_trace(result: medoid.Result) -> None:
    print(
        f"{'stage':<14}{'round':>6}{'tasks':>7}{'wall s':>9}{'CPU s':>9}{'peak MB':>9}{'moved MB':>10}",
        "  a task's seconds: median (most)",
    )
    for stage in result.trace:
        print(
            f"{stage.name:<14}{stage.round:>6}{stage.tasks:>7}{stage.seconds:>9.2f}{stage.cpu_seconds:>9.1f}"
            f"{stage.peak_memory / 1e6:>9.0f}{stage.bytes_moved / 1e6:>10.1f}",
            *(f" {name} {median:.2f} ({most:.2f})" for name, (median, most) in stage.times.items()),
        )


def time_jobs(
    collection: medoid.Collection, k: int, options: argparse.Namespace
) -> tuple[medoid.Result, list[float]]:
    results, seconds = [], []
    for _ in range(options.repeats):
        started = time.perf_counter()
        results.append(collection.select(k, snapshot="bench", routing=options.routing, recompute=True))
        seconds.append(time.perf_counter() - started)
        print_trace(results[-1])
        print(f"run: {seconds[-1]:.2f} s, {results[-1].rounds} rounds", flush=True)
    if any((result.ids, result.value) != (results[0].ids, results[0].value) for result in results):
        raise SystemExit("WRONG: the runs gave different results")
    return results[0], seconds


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--points", type=int, default=4_000_000)
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--dtype", choices=("float32", "float16"), default="float32")
    parser.add_argument("--data", choices=DATA, default="corpus")
    parser.add_argument("--data-seed", type=int, default=0)
    parser.add_argument("--partitions", type=int, help="default: one for each 200,000 points")
    parser.add_argument("--nodes", type=int, help="default: one for each partition, and at least 3")
    parser.add_argument("-k", type=int, nargs="+", default=[50_000])
    parser.add_argument("--routing", choices=("hash", "region"))
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--existing", action="store_true", help="use the cluster that the command line would")
    parser.add_argument(
        "--no-check", action="store_true", help="skip the check, which takes longer than the job"
    )
    options = parser.parse_args()
    options.partitions = options.partitions or -(-options.points // 200_000)
    options.nodes = options.nodes or max(3, options.partitions)
    return options


def main() -> None:
    options = parse_options()
    data = DATA[options.data](options.points, options.dim, options.data_seed, options.dtype)
    print(f"{len(data):,} x {data.dim} {data.dtype} in {options.partitions} partitions")
    with nullcontext() if options.existing else local_cluster(options.nodes):
        client, name = medoid.Client(), f"bench-{secrets.token_hex(4)}"
        collection = client.create_collection(
            name, dim=data.dim, vector_type=options.dtype, partitions=options.partitions
        )
        try:
            with timed("generate and insert"):
                load(name, data)
            with timed("snapshot"):
                collection.snapshot("bench")
            runs = {k: time_jobs(collection, k, options) for k in options.k}
        finally:
            if options.existing:
                collection.drop()
    for k, (result, seconds) in runs.items():
        if not options.no_check:
            with timed("independent check"):
                check.require(result, min(k, len(data)), check.value(data, data[result.ids]))
        print(f"value: {result.value:.4f} ({'not checked' if options.no_check else 'checked'})")
        stages = ", ".join(f"{stage.name} {stage.seconds:.1f}" for stage in result.trace)
        print(f"k = {k:,} ({stages}), main job: {statistics.median(seconds):.2f} s")


if __name__ == "__main__":
    main()
