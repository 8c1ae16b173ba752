"""Where a select in process spends its wall time, and how many cores it uses there.

python experiments/idle_cores.py FILE.npy [-k 1000] [--rows 1600000] [--rival]

The file is filled from bench.corpus if it is not there. See journal/one-pass.md.
"""

import argparse
import os
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import numpy as np

import medoid
from bench.corpus import Corpus

WAITING = {"pool.py", "threads.py", "ticking.py"}


def place(frame) -> str | None:
    """Its two innermost functions of the package."""
    names = []
    while frame:
        if "/medoid/" in (path := frame.f_code.co_filename):
            names.append((os.path.basename(path), frame.f_code.co_name))
        frame = frame.f_back
    if not names or names[0][0] in WAITING:
        return None
    return "<".join(name for _, name in names[:2])


def watch(done: threading.Event, wall: Counter, cpu: Counter) -> None:
    before = time.monotonic(), time.process_time()
    while not done.wait(0.004):
        places = Counter(filter(None, map(place, sys._current_frames().values())))
        now = time.monotonic(), time.process_time()
        for name, count in places.items():
            wall[name] += (now[0] - before[0]) * count / places.total()
            cpu[name] += (now[1] - before[1]) * count / places.total()
        before = now


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file")
    parser.add_argument("-k", type=int, default=1000)
    parser.add_argument("--rows", type=int, default=1_600_000)
    parser.add_argument("--lines", type=int, default=20)
    parser.add_argument("--rival", action="store_true", help="time SuperKMeans instead")
    options = parser.parse_args()
    if not os.path.exists(options.file):
        parts = np.array_split(np.arange(options.rows), 64)
        with ProcessPoolExecutor() as pool:
            made = pool.map(Corpus(options.rows, 768, 5, "float16").__getitem__, parts)
            np.save(options.file, np.concatenate(list(made)))
    vectors = np.array(np.load(options.file, mmap_mode="r")[: options.rows])
    if options.rival:
        from bench.harness.kmeans import by_superkmeans

        vectors, start = vectors.astype(np.float32), time.monotonic()
        by_superkmeans(vectors, options.k, True, len(os.sched_getaffinity(0)))
        return print(f"SuperKMeans {time.monotonic() - start:.2f}")
    medoid.select(vectors[:1000], 10)
    done, wall, cpu = threading.Event(), Counter(), Counter()
    if options.lines:
        threading.Thread(target=watch, args=(done, wall, cpu), daemon=True).start()
    start = time.monotonic()
    result = medoid.select(vectors, options.k)
    seconds = time.monotonic() - start
    done.set()
    for name, spent in wall.most_common(options.lines):
        print(f"{name} {spent:.2f} x{cpu[name] / spent:.0f}")
    print(*(f"{each.name} {each.seconds:.2f}/{each.cpu_seconds:.0f}" for each in result.trace), sep=", ")
    print(f"medoid {seconds:.2f}, value {result.value:.0f}")


if __name__ == "__main__":
    main()
