"""Time `dedup --update` and `match --update` after 1% of change, beside the whole job with `--save-as`.

    python -m bench.updates --points 2000000
    python -m bench.updates --vectors text.npy --threshold 0.85

Each week adds 0.6% of the rows, replaces 0.2% and deletes 0.2%. Its updates go through another interface.
CPU seconds are those of all the cluster's processes.
"""

import argparse
import os
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial

import numpy as np

import medoid
from bench.cluster import local_cluster
from bench.corpus import Corpus
from bench.features import Curl, command
from bench.storage import cpu_by_role


def timed(work: Callable[[], object]) -> tuple[float, float]:
    cpu, started = sum(cpu_by_role().values()), time.monotonic()
    result, seconds = work(), time.monotonic() - started
    if trace := getattr(result, "trace", None):
        print(", ".join(f"{each.name} {each.cpu_seconds:.2f}" for each in trace), file=sys.stderr)
    return seconds, sum(cpu_by_role().values()) - cpu


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--points", type=int, default=100_000)
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--vectors", help="a .npy file, in place of the synthetic corpus")
    parser.add_argument("--threshold", type=float, default=0.95)
    parser.add_argument("--against", type=int, default=10_000)
    parser.add_argument("--nodes", type=int, default=3)
    options = parser.parse_args()
    if options.vectors:
        vectors = np.load(options.vectors, mmap_mode="r")[: options.points]
    else:
        data = Corpus(options.points, options.dim, dtype="float16")
        vectors = np.concatenate([batch[1] for batch in data.batches(250_000, 0, len(data))])
    random = np.random.default_rng(0)
    vectors, step = vectors[random.permutation(len(vectors))].astype(np.float16), len(vectors) // 500
    used = len(vectors) - options.against - 12 * step
    with tempfile.TemporaryDirectory(prefix="medoid-") as folder, local_cluster(options.nodes):
        os.chdir(folder)
        client, curl = medoid.Client(), Curl()
        rows, test = (
            client.create_collection(name, vectors.shape[1], vector_type="float16") for name in "ct"
        )
        rows.insert(np.arange(used), vectors[:used])
        test.insert(np.arange(options.against), vectors[-options.against :])
        whole = {
            "dedup": partial(rows.dedup, options.threshold),
            "match": partial(rows.match, "t", above=options.threshold),
        }
        for kind, job in whole.items():
            job(save_as=kind)
        ways = {
            "Python": lambda kind: getattr(rows, kind)(update=kind),
            "CLI": lambda kind: command(f"{kind} c --update {kind}"),
            "HTTP": lambda kind: over_http(curl, kind),
        }
        print(f"| {used:,} x {vectors.shape[1]} | whole: s, CPU s | update: s, CPU s | its share |")
        print("|---|---|---|---|")
        old = random.permutation(used)[: 6 * step].reshape(3, 2, step)
        for week, ((way, update), (replaced, deleted)) in enumerate(zip(ways.items(), old, strict=True)):
            new = np.arange(used, used := used + 4 * step)
            rows.insert(np.append(replaced, new[step:]), vectors[new])
            rows.delete(deleted, find_snapshots=False)
            rows.snapshot(f"week-{week}")
            for kind, job in whole.items():
                own, theirs = timed(partial(update, kind)), timed(partial(job, save_as=f"{kind}-{week}"))
                shares = own[0] / theirs[0], own[1] / theirs[1]
                cells = (", ".join(f"{each:.2f}" for each in pair) for pair in (theirs, own, shares))
                print(f"| {kind}, {way} | {' | '.join(cells)} |", flush=True)
        for kind, where in ("dedup", "kept"), ("match", "nearest is not null"):
            counts = (rows.select(1, with_=name, where=where).points for name in (kind, f"{kind}-2"))
            print("{}: {:,} rows after three updates, and {:,} after a whole job".format(where, *counts))


def over_http(curl: Curl, kind: str) -> None:
    job = curl(f"jobs/{kind}", {"collection": "c", "update": kind})["job"]
    assert curl(f"jobs/{job}?wait=600")["state"] == "done"


if __name__ == "__main__":
    main()
