"""What one ailing node of eight costs inserts, snapshots and jobs. It needs root, like the cuts.

python -m tests.faults.ailing FOLDER
"""

import contextlib
import os
import random
import sys
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

import numpy as np

import medoid
from tests.faults import network
from tests.faults.faults import ON_REQUEST
from tests.faults.rig import Rig

_SECONDS = 25


def measure(rig, points):
    rng, expected = np.random.default_rng(0), list(points.select(200, snapshot="v1").ids)

    def insert():
        points.insert(rng.integers(10**6, 10**9, 20), rng.normal(size=(20, 32)).astype("f4"))

    def select():
        assert list(points.select(200, snapshot="v1", recompute=True).ids) == expected

    lossy = partial(ON_REQUEST["lossy"], rig, rig.seats("node")[:1], random.Random(0))
    for name, fault in ("well", contextlib.nullcontext), ("30% of one node's packets lost", lossy):
        times, end = defaultdict(list), time.monotonic() + _SECONDS
        with fault():
            while time.monotonic() < end:
                for call in [insert] * 10 + [points.snapshot, select]:
                    began = time.monotonic()
                    call(*[f"s{time.time_ns()}"] * (call.__name__ == "snapshot"))
                    times[call.__name__].append(time.monotonic() - began)
        print(f"{name}: seconds, as the median, the 90th percentile and the worst")
        for call, its in times.items():
            print(f"  {len(its)} {call}s: {np.percentile(its, [50, 90, 100]).round(3)}", flush=True)


def main():
    if sys.argv[2:] != ["--inside"]:
        os.execvp("unshare", network.isolated([sys.executable, "-m", __spec__.name, sys.argv[1], "--inside"]))
    with Rig(Path(sys.argv[1]).resolve(), isolated=True) as rig:
        rig.start(rig.seats())
        rig.wait_healthy()
        client = medoid.Client(rig.urls, rig.token, ca_file=rig.ca_file)
        points = client.create_collection("points", dim=32, partitions=16)
        points.insert(np.arange(80_000), np.random.default_rng(1).normal(size=(80_000, 32)).astype("f4"))
        points.snapshot("v1")
        measure(rig, points)


if __name__ == "__main__":
    main()
