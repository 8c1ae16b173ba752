"""Forty teams on a collection of the corpus, a few far busier than the rest, with inserts running.

    python -m bench.teams big@v1 --per-hour 1000 --seconds 300      jobs arrive at random
    python -m bench.teams big@v1 --seconds 90 --burst 50            and 50 more within the middle 40 s
    python -m bench.teams big@v1 --seconds 90 --burst 50 --hubs 5   of which five search for hubs
    python -m bench.teams big@v1 --at-once 8 --seconds 120          the most jobs an hour: 8 are always open
    python -m bench.teams big@v1 --at-once 8 --mix varied           half of the unfiltered jobs have an option
    python -m bench.teams big@v1 --at-once 8 --mix refresh          the unfiltered jobs are refreshes

It needs an admin's token. Each job has its own seed, so none shares work with another. The job in the middle
of a burst has the ID "the-peak-SEED", at which `bench.scale strike` can aim.

The figures of `--mix refresh` are warm. It first runs a cold job for each k, and then gives 1% of the rows
new vectors for good. Each refresh starts from one of those results.
"""

import argparse
import math
import random
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import numpy as np

import medoid
from bench.corpus import DAYS, SOURCE_NAMES, Corpus
from bench.scale import brief, report, say, select
from medoid.api.operations import CreateToken, NewToken
from medoid.client.discovery import connect

TEAMS = 40
# Each kind's jobs in every 25, its values of k, and whether it has a filter.
KINDS = {
    "small": (9, (10, 100, 1_000), False),
    "small, filtered": (11, (10, 100, 1_000), True),
    "middling, filtered": (4, (5_000, 10_000, 20_000), True),
    "main": (1, (50_000,), False),
}
HUBS = {"k": 1_000, "objective": "coverage", "threshold": 0.95}  # few rows have so close a neighbour
# In the varied mix, each unfiltered job has one of these. The filter passes two thirds of the rows or more.
OPTIONS = (None, None, None, "given", "weight", "broad filter")
FRESH = 0.3  # the share of jobs that name no snapshot
BURST_SECONDS = 40


def deal(draw: random.Random, deck: Sequence) -> Iterator:
    """From shuffled decks, so that even a short run has the usual mix."""
    while True:
        yield from draw.sample(deck, len(deck))


class Load:
    def __init__(self, options: argparse.Namespace) -> None:
        self.name, _, self.snapshot = options.target.partition("@")
        self.data = Corpus(options.points, options.dim, options.data_seed)
        self.random = random.Random(options.seed)
        self.kinds = deal(self.random, [kind for kind, (count, _, _) in KINDS.items() for _ in range(count)])
        # With draws of their own, so that both mixes have the same jobs otherwise.
        self.options = deal(random.Random(options.seed), OPTIONS if options.mix == "varied" else [None])
        self.waits = defaultdict(list)
        self.slowest_small = (0.0, "")
        admin = connect(None, None, None)
        tokens = [
            admin.call("POST", "/v1/tokens", NewToken, CreateToken(team=f"team{team}", role="read")).token
            for team in range(TEAMS)
        ]
        self.teams = [medoid.Client(token=token).collection(self.name) for token in tokens]
        self.earlier = self.before_refreshes(options) if options.mix == "refresh" else {}

    def before_refreshes(self, options: argparse.Namespace) -> dict[int, medoid.Result]:
        """The cold result for each k. The named snapshot is then one with the new vectors."""
        collection, sizes = medoid.Client().collection(self.name), KINDS["small"][1] + KINDS["main"][1]
        earlier = {k: collection.select(k, snapshot=self.snapshot) for k in sizes}
        for result in earlier.values():
            self.note("cold", result, result.seconds, fresh=False)
        others = Corpus(2 * options.points, options.dim, options.data_seed, collection.schema.vector_type)
        ids = np.random.default_rng(options.seed).choice(options.points, options.points // 100, False)
        for some in np.array_split(ids, len(ids) // 50_000 + 1):
            collection.insert(some, others[2 * some + 1], **self.data.attributes(some))
        self.snapshot = collection.snapshot().name
        return earlier

    def draw_team(self) -> medoid.Collection:
        return self.random.choices(self.teams, [1 / rank for rank in range(1, TEAMS + 1)])[0]

    def draw_job(self) -> tuple:
        draw, kind, team = self.random, next(self.kinds), self.draw_team()
        _, sizes, filtered = KINDS[kind]
        rule = (draw.choice(SOURCE_NAMES), draw.randrange(DAYS * 3 // 4)) if filtered else None
        snapshot = None if draw.random() < FRESH else self.snapshot
        option = None if filtered else next(self.options)
        return team, kind, draw.choice(sizes), rule, option, snapshot, draw.randrange(1 << 31)

    def run_job(self, team, kind, k, rule, option, snapshot, seed, job=None) -> None:
        draw, sources, first_day = random.Random(seed), np.arange(len(SOURCE_NAMES)), 0
        where = given = None
        if rule:
            sources, first_day = np.flatnonzero(rule[0] == SOURCE_NAMES), rule[1]
            where = f"source = '{rule[0]}' and day >= {first_day}"
        elif option == "broad filter":
            where = f"day >= {(first_day := draw.randrange(1, DAYS // 3))}"
        elif option == "given":  # as if one to three batches were labelled already
            given = draw.sample(range(len(self.data)), min(k, 5_000) * draw.randint(1, 3))
        weight = "day" if option == "weight" else None
        started = time.perf_counter()
        more = {"refresh": self.earlier[k]} if self.earlier and not (rule or job) else {}
        result = select(
            team, job, k=k, snapshot=snapshot, where=where, given=given, weight=weight, seed=seed, **more
        )
        if more:
            option = "cold refresh" if result.ran_cold else "refresh"
        self.waits[kind].append(seconds := time.perf_counter() - started)
        if kind.startswith("small"):
            self.waits[f"k <= 1,000, {'named' if snapshot else 'fresh'}"].append(seconds)
            self.slowest_small = max(
                self.slowest_small, (seconds, f"k={k} {where or option}: {brief(result)}")
            )
        self.note(kind, result, seconds, fresh=not snapshot, option=option)

        # The inserts replace rows with themselves, so every snapshot holds exactly the corpus.
        sizes, picked = np.diff(self.data.source_starts)[sources], self.data.attributes(np.array(result.ids))
        assert result.points == (sizes * (DAYS - first_day) // DAYS).sum()
        assert np.isin(picked["source"], SOURCE_NAMES[sources]).all() and picked["day"].min() >= first_day
        assert len(set(result.ids) - set(given or ())) == min(k, result.points)
        added = math.fsum(result.gains)
        assert 0 < added < result.value if given else math.isclose(added, result.value, rel_tol=1e-9)

    def search_for_hubs(self, team, seed) -> None:
        started = time.perf_counter()
        result = select(team, None, snapshot=self.snapshot, seed=seed, **HUBS)
        self.waits["hubs"].append(seconds := time.perf_counter() - started)
        self.note("hubs", result, seconds, fresh=False)

    @staticmethod
    def note(
        kind: str, result: medoid.Result, seconds: float, fresh: bool, option: str | None = None
    ) -> None:
        # seconds, CPU seconds, and the longest that a task waited for its turn
        stages = {
            s.name: (round(s.seconds, 2), round(s.cpu_seconds, 1), s.times.get("wait", (0, 0))[1])
            for s in result.trace
        }
        about = {"k": len(result.ids), "points": result.points, "fresh": fresh, "option": option}
        report(job=result.job, kind=kind, **about, seconds=round(seconds, 2), stages=stages)

    def keep_selecting(self, lock: threading.Lock, end: float) -> None:
        while time.monotonic() < end:
            with lock:
                job = self.draw_job()
            self.run_job(*job)

    def arrivals(self, options: argparse.Namespace) -> list[tuple[float, str | None]]:
        """The second at which each job is submitted, with its ID if it has one, or "hubs"."""
        draw, seconds = self.random, options.seconds
        usual = [draw.uniform(0, seconds) for _ in range(round(options.per_hour * seconds / 3_600))]
        length = min(BURST_SECONDS, seconds)
        burst = sorted((seconds - length) / 2 + draw.uniform(0, length) for _ in range(options.burst))
        peak = {burst[len(burst) // 2]: f"the-peak-{options.seed}"} if burst else {}
        peak |= dict.fromkeys(draw.sample([at for at in burst if at not in peak], options.hubs), "hubs")
        return [(at, peak.get(at)) for at in sorted(usual + burst)]


def keep_inserting(options: argparse.Namespace) -> list[float]:
    """The seconds that each insert took. It has its own process, so that reading results cannot delay it."""
    data, end = Corpus(options.points, options.dim, options.data_seed), time.monotonic() + options.seconds
    collection, draw = medoid.Client().collection(options.target.partition("@")[0]), np.random.default_rng(0)
    vector_type, waits = collection.schema.vector_type, []
    while time.monotonic() < end:
        ids = draw.integers(len(data), size=20)
        vectors, attributes, started = (
            data[ids].astype(vector_type),
            data.attributes(ids),
            time.perf_counter(),
        )
        collection.insert(ids, vectors, **attributes)
        waits.append(time.perf_counter() - started)
        time.sleep(draw.exponential(0.1))
    return waits


def summarise(load: Load, seconds: float) -> None:
    for kind, waits in sorted(load.waits.items()):
        p50, p90, p99, most = np.percentile(waits, [50, 90, 99, 100], method="higher").round(3).tolist()
        report(kind=kind, count=len(waits), p50=p50, p90=p90, p99=p99, most=most)
        say(f"{kind:20} {len(waits):4}: median {p50}, p90 {p90}, p99 {p99}, slowest {most}")
    jobs = sum(len(load.waits[kind]) for kind in (*KINDS, "hubs"))
    report(jobs_an_hour=(rate := round(3_600 * jobs / seconds)))
    say(f"{jobs} jobs in {seconds:.0f} s, or {rate} an hour. The slowest small one: {load.slowest_small[1]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("target", metavar="COLLECTION@SNAPSHOT")
    parser.add_argument("--points", type=int, default=200_000_000)
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--per-hour", type=float, default=1_000)
    parser.add_argument("--burst", type=int, default=0)
    parser.add_argument("--hubs", type=int, default=0)
    parser.add_argument("--at-once", type=int, default=0)
    parser.add_argument("--mix", choices=("plain", "varied", "refresh"), default="plain")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--data-seed", type=int, default=0, help="that of the corpus in the collection")
    options = parser.parse_args()
    load, lock = Load(options), threading.Lock()
    with ProcessPoolExecutor(1) as inserter:
        inserts, started = inserter.submit(keep_inserting, options), time.monotonic()
        with ThreadPoolExecutor(256) as pool:
            work = [
                pool.submit(load.keep_selecting, lock, started + options.seconds)
                for _ in range(options.at_once)
            ]
            for at, job in () if options.at_once else load.arrivals(options):
                time.sleep(max(0, started + at - time.monotonic()))
                if job == "hubs":
                    work.append(
                        pool.submit(load.search_for_hubs, load.draw_team(), load.random.randrange(1 << 31))
                    )
                else:
                    work.append(pool.submit(load.run_job, *load.draw_job(), job))
    if not inserts.exception():
        load.waits["insert"] = inserts.result()
    summarise(load, max(time.monotonic() - started, options.seconds))
    if faults := [repr(piece.exception()) for piece in (inserts, *work) if piece.exception()]:
        sys.exit(f"{len(faults)} failed: {faults[:3]}")


if __name__ == "__main__":
    main()
