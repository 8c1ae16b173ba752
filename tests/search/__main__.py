"""Plays as many histories as there is time for, or replays one.

python -m tests.search --minutes 10
python -m tests.search --replay 1234
"""

import argparse
import itertools
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def replay(seed, steps, folder, bug):
    from tests.search.history import play

    with tempfile.TemporaryDirectory() as temporary:
        play(seed, folder or Path(temporary), steps, print, bug)


def search(first, minutes, steps, bug):
    """Each history has a process of its own, so that it replays alone."""
    seeds, deadline = itertools.count(first), time.monotonic() + 60 * minutes

    def work(_):
        passed = []
        while time.monotonic() < deadline:
            words = "-m", "tests.search", "--replay", str(next(seeds)), "--steps", str(steps)
            words += ("--plant", bug) if bug else ()
            done = subprocess.run([sys.executable, *words], capture_output=True, text=True)
            if done.returncode:
                print("python", *words, "\n   ", done.stderr.strip().rpartition("\n")[2][:300], flush=True)
            passed.append(not done.returncode)
        return passed

    with ThreadPoolExecutor(cores := len(os.sched_getaffinity(0))) as pool:
        passed = list(itertools.chain(*pool.map(work, range(cores))))
    print(f"{sum(passed)} of {len(passed)} histories kept every promise, from seed {first} on")
    return all(passed)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--minutes", type=float, default=5)
    parser.add_argument("--first", type=int, default=int(time.time()), help="by default a new seed")
    parser.add_argument("--steps", type=int, default=60)
    parser.add_argument("--replay", type=int, metavar="SEED")
    parser.add_argument("--folder", type=Path, help="where a replay leaves the servers' logs")
    parser.add_argument("--plant", metavar="BUG", help="one of those in planted.py")
    options = parser.parse_args()
    if os.environ.get("PYTHONHASHSEED") != "0":  # a history depends on the order of sets
        os.execve(sys.executable, sys.orig_argv, os.environ | {"PYTHONHASHSEED": "0"})
    if options.replay is not None:
        return replay(options.replay, options.steps, options.folder, options.plant)
    sys.exit(not search(options.first, options.minutes, options.steps, options.plant))


if __name__ == "__main__":
    main()
