"""Judge a changed tree in ten minutes on 16 cores: every recipe that once broke it, with a fresh seed, then
drawn recipes until the time is up. `experiments.finalists` runs beside them.

    python -m bench.worst_again SEED

The exit code is 1 if a share is under the goal, a known recipe has no result, or a finalist beats an answer.
"""

import argparse
import contextlib
import multiprocessing
import os
import subprocess
import sys
import time
from functools import partial

from bench import worst
from bench.generators.traps import Recipe, draw

THREADS = 2
DRAWS = 1000
LARGE_K = "rows=1200000 k=13000 cosine=0.6 star=50"
NEXT_TO_NOTHING = "objective=cosine cosine=0.5 star=100 huddle=0.999997 taken=1 noise_weight=0"
# The slowest come first. journal/judging-the-tree.md tells how each broke the tree.
KNOWN = (
    "rows=1400000 dim=32 k=12500 cosine=0.88 star=10 margin=0.002 decoys=90000 decoy_size=8 misses=3000",
    f"{LARGE_K} decoys=3500 decoy_size=100 decoy_width=0.5",
    f"{LARGE_K} margin=0.001 decoys=13000 decoy_size=28",
    "rows=2400000 dim=32 k=1000 cosine=0.85 star=5",
    "dim=32 k=24000 partitions=100 cosine=0.8 star=4 huddle=0.95",
    "rows=1200000 star=200 misses=500 margin=0.0005",
    "rows=1200000 objective=rbf cosine=0.9 reach=0.3 star=12",
    "rows=1200000 dim=128 k=5 cosine=0.6 star=9000 clump=1500 hollow=10",
    "rows=1200000 cosine=0.9 star=100 crowd=0.999",
    "rows=1200000 k=20 objective=rbf cosine=0.99 reach=0.1 star=300 crowd=0.999",
    "rows=240000 dim=128 k=5 cosine=0.6 star=2000 clump=333 hollow=10",
    "rows=240000 dim=128 objective=rbf cosine=0.9 reach=0.3 star=10",
    f"rows=1200000 {NEXT_TO_NOTHING}",
    f"rows=100000 k=20 filter=represent {NEXT_TO_NOTHING}",
    f"rows=30000 k=20 balance=1 {NEXT_TO_NOTHING}",
)
# Drawn recipes take these in turn. A small capacity forces few rows through three rounds.
SIZES = (
    {"rows": 30_000},
    {"rows": 120_000, "merge_capacity": 40_000},
    {"rows": 240_000, "dim": 64},
    {"rows": 1_200_000, "dim": 32, "filter": "where", "balance": 0},
)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("seed", type=int)
    parser.add_argument("--minutes", type=float, default=10)
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    end = time.monotonic() + 60 * options.minutes
    known = [Recipe(options.seed, **dict(map(worst.field_value, text.split()))) for text in KNOWN]
    drawn = [draw(options.seed * DRAWS + i, **SIZES[i % len(SIZES)]) for i in range(DRAWS)]

    shares: dict[Recipe, float] = {}
    finalists = subprocess.Popen([sys.executable, "-m", "experiments.finalists"])
    with multiprocessing.Pool(max(options.cores // THREADS - 1, 1), maxtasksperchild=1) as pool:
        results = pool.imap_unordered(partial(worst.measure, threads=THREADS), known + drawn)
        with contextlib.suppress(StopIteration, multiprocessing.TimeoutError):
            while (left := end - time.monotonic()) > 0:
                shares |= results.next(left)
    is_beaten, missing = finalists.wait() != 0, [recipe for recipe in known if recipe not in shares]
    print(*(f"no result: {recipe}" for recipe in missing), sep="\n")
    print("a finalist beat an answer, or their run failed" if is_beaten else "no finalist beat an answer")
    sys.exit(not worst.report(shares, shares) or is_beaten or bool(missing))


if __name__ == "__main__":
    main()
