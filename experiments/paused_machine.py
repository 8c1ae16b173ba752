"""Small jobs while each machine that has a coordinator and an etcd member is paused in turn.

python -m experiments.paused_machine      see journal/a-paused-coordinator.md
"""

import asyncio
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

from tests.support.cluster import Cluster

TEAMS, PAUSE, REST = 6, 8, 5


async def leads(cluster: Cluster, name: str) -> bool:
    async with cluster.etcd() as etcd:
        status = await etcd.call_member(cluster.url(name), "maintenance/status", {}, 5)
    return status["leader"] == status["header"]["member_id"]


def main() -> None:
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder)) as cluster:
        cluster.run("up", "--nodes", 8)
        rows = cluster.client().create_collection("rows", 64, partitions=8)
        rows.insert(range(3000), np.random.default_rng(0).normal(size=(3000, 64)))
        rows.snapshot("v1")
        first, log, stop = rows.select(20, snapshot="v1").ids, [], threading.Event()

        def keep_selecting(is_fresh: bool) -> None:
            own = cluster.client().collection("rows")
            while not stop.wait(0.3):
                if is_fresh:
                    own.insert([3000], np.ones((1, 64)))
                began = time.monotonic()
                job = own.submit(20, snapshot=None if is_fresh else "v1", recompute=True)
                accepted = time.monotonic()
                assert job.wait().ids == first or is_fresh
                log.append((is_fresh, began, accepted - began, time.monotonic() - began))

        threads = [threading.Thread(target=keep_selecting, args=(not team,)) for team in range(TEAMS)]
        for thread in threads:
            thread.start()
        time.sleep(REST)
        for number in 0, 1, 2, 0, 1, 2:
            is_leader, began = asyncio.run(leads(cluster, f"etcd-{number}")), time.monotonic()
            cluster.pause(f"m{number}")
            time.sleep(PAUSE)
            cluster.resume(f"m{number}")
            time.sleep(REST)
            print(f"m{number}{', the leader' * is_leader}:".ljust(16), end="")
            for kind, is_fresh in ("named", False), ("fresh", True):
                found = [each for each in log if each[0] == is_fresh and each[1] + each[3] > began]
                _, at, submitting, seconds = max(found, key=lambda each: each[3], default=[0] * 4)
                print(f"{kind} {seconds:.1f} s (from {at - began:.1f}; {submitting:.1f} to submit)", end="  ")
            print(flush=True)
        stop.set()
        for thread in threads:
            thread.join()


if __name__ == "__main__":
    main()
