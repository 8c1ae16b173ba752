"""Forty teams on a collection of the corpus, a few far busier than the rest, with inserts running.

    python -m bench.teams big@v1 --per-hour 1000 --seconds 300      jobs arrive at random
    python -m bench.teams big@v1 --at-once 8 --seconds 120          the most jobs an hour: 8 are always open

It needs an admin's token. Each job has its own seed, so none shares work with another.
"""

import argparse
import math
import random
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import medoid
from bench.corpus import DAYS, SOURCE_NAMES, Corpus
from bench.scale import report
from medoid.api.operations import CreateToken, NewToken
from medoid.client.discovery import connect

TEAMS = 40
# Each kind's share of the jobs, its values of k, and whether it has a filter.
KINDS = {
    "small": (0.35, (10, 100, 1_000), False),
    "small, filtered": (0.45, (10, 100, 1_000), True),
    "middling, filtered": (0.16, (5_000, 10_000, 20_000), True),
    "main": (0.04, (50_000,), False),
}
FRESH = 0.3  # the share of jobs that name no snapshot


class Load:
    def __init__(self, options: argparse.Namespace) -> None:
        self.name, _, self.snapshot = options.target.partition("@")
        self.data = Corpus(options.points, options.dim)
        self.random = random.Random(options.seed)
        self.end = time.monotonic() + options.seconds
        self.waits = defaultdict(list)
        admin = connect(None, None, None)
        tokens = [
            admin.call("POST", "/v1/tokens", NewToken, CreateToken(team=f"team{team}", role="read")).token
            for team in range(TEAMS)
        ]
        self.teams = [medoid.Client(token=token).collection(self.name) for token in tokens]

    def draw_job(self) -> tuple:
        draw = self.random
        (team,) = draw.choices(self.teams, [1 / rank for rank in range(1, TEAMS + 1)])
        (kind,) = draw.choices(list(KINDS), [share for share, _, _ in KINDS.values()])
        _, sizes, filtered = KINDS[kind]
        rule = (draw.choice(SOURCE_NAMES), draw.randrange(DAYS * 3 // 4)) if filtered else None
        snapshot = None if draw.random() < FRESH else self.snapshot
        return team, kind, draw.choice(sizes), rule, snapshot, draw.randrange(1 << 31)

    def run_job(self, team, kind, k, rule, snapshot, seed) -> None:
        where = rule and f"source = '{rule[0]}' and day >= {rule[1]}"
        started = time.perf_counter()
        result = team.select(k, snapshot=snapshot, where=where, seed=seed, recompute=True)
        self.waits[kind].append(seconds := time.perf_counter() - started)
        stages = {stage.name: round(stage.seconds, 2) for stage in result.trace}
        report(job=result.job, kind=kind, k=k, fresh=not snapshot, seconds=round(seconds, 2), stages=stages)

        # The inserts replace rows with themselves, so every snapshot holds exactly the corpus.
        ids, start, stop = np.array(result.ids), 0, len(self.data)
        if rule:
            source = int(np.flatnonzero(rule[0] == SOURCE_NAMES)[0])
            start, stop = self.data.source_starts[source : source + 2]
            start += -(-rule[1] * (stop - start) // DAYS)
        assert result.points == stop - start and start <= ids.min() and ids.max() < stop
        assert len(set(result.ids)) == min(k, result.points)
        assert math.isclose(math.fsum(result.gains), result.value, rel_tol=1e-9)

    def keep_inserting(self) -> None:
        collection, draw = medoid.Client().collection(self.name), np.random.default_rng(0)
        while time.monotonic() < self.end:
            ids = draw.integers(len(self.data), size=20)
            vectors, started = self.data[ids].astype(collection.schema.vector_type), time.perf_counter()
            collection.insert(ids, vectors, **self.data.attributes(ids))
            self.waits["insert"].append(time.perf_counter() - started)
            time.sleep(draw.exponential(0.1))

    def keep_selecting(self, lock: threading.Lock) -> None:
        while time.monotonic() < self.end:
            with lock:
                job = self.draw_job()
            self.run_job(*job)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("target", metavar="COLLECTION@SNAPSHOT")
    parser.add_argument("--points", type=int, default=200_000_000)
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--per-hour", type=float, default=1_000)
    parser.add_argument("--at-once", type=int, default=0)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    load, started, lock = Load(options), time.monotonic(), threading.Lock()
    with ThreadPoolExecutor(256) as pool:
        work = [pool.submit(load.keep_inserting)]
        work += [pool.submit(load.keep_selecting, lock) for _ in range(options.at_once)]
        while not options.at_once and options.per_hour:
            pause = load.random.expovariate(options.per_hour / 3_600)
            if time.monotonic() + pause > load.end:
                break
            time.sleep(pause)
            work.append(pool.submit(load.run_job, *load.draw_job()))
    for kind, waits in sorted(load.waits.items()):
        p50, p90, p99, most = np.percentile(waits, [50, 90, 99, 100], method="higher").round(3).tolist()
        report(kind=kind, count=len(waits), p50=p50, p90=p90, p99=p99, most=most)
    jobs = sum(len(waits) for kind, waits in load.waits.items() if kind != "insert")
    report(jobs_an_hour=round(3_600 * jobs / (time.monotonic() - started)))
    for piece in work:
        piece.result()


if __name__ == "__main__":
    main()
