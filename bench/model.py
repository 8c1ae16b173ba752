"""The main job on 800 machines, on a simulated clock: its stages, calls, and the coordinator's own time.

    python -m bench.model --dim 768 --kernel avx2 --cores 2 --down 16

The driver, its placement, bundles and hops are real, and their CPU time passes on the clock. The plan has the
main job's shape, and its tasks only take time. A call off the grid is one that no greeting has prepared.
The costs are fitted to three runs on 496 real machines. journal/fitted-model.md says how, and what they omit.
"""

import argparse
import gc
import heapq
import itertools
import math
import random
import time
from collections import Counter, defaultdict

from medoid.coordinator.jobs.bundling import Bundler, Runs
from medoid.coordinator.jobs.crews import MOST_PACES
from medoid.coordinator.jobs.driver import Driver
from medoid.coordinator.jobs.placement import Fleet
from medoid.coordinator.jobs.state import Attempt, World
from medoid.errors import Unavailable
from medoid.jobs.tasks import Pull, Stage, Task
from medoid.protocol.grid import neighbours
from medoid.protocol.nodes import NodeInfo
from medoid.protocol.tasks import Done

CPU_SECONDS = {
    (64, "vnni"): {"leaf": 3_800, "merge": 130, "root": 1.4, "score": 14_500, "score.end": 0.16},
    (768, "vnni"): {"trial": 1, "leaf": 22_500, "merge": 500, "root": 5, "score": 91_400, "score.end": 0.3},
    (768, "avx2"): {"trial": 1, "leaf": 34_000, "merge": 1100, "root": 6, "score": 226_500, "score.end": 0.3},
}
BYTES = {
    64: {"leaf": 6.75e9, "merge": 135e6, "root": 6.8e6, "score": 20e9},
    768: {"leaf": 33e9, "merge": 430e6, "root": 77e6, "score": 20e9},
}
"""That are pulled from each stage's outputs."""
CALL, SLICE, MESSAGE = 1e-3, 2e-4, 0.01  # seconds
PULLED, SORTED, ADDED = 1 / 130e6, 4e-9, 2e-9  # seconds for a byte
RELAYED = 6  # times as long as one pull, until a machine has the picks
OUTSIDE = 0.7  # seconds before the first stage and after the last
TAKEN = 0.1  # cores of each machine that tasks do not get
STALLS, STALL = 0.01, 0.5  # the part of the tasks that stall, and the most seconds


def stages(partitions: int, mergers: int, dim: int = 64, kernel: str = "vnni") -> list[Stage]:
    costs = CPU_SECONDS[dim, kernel]

    def stage(name: str, pulls: list[tuple[Pull, ...]], reads: bool = False, **form: bool) -> Stage:
        each = costs[name] / len(pulls)
        tasks = (
            Task(index=i, partition=i if reads else None, pulls=p, seconds=each) for i, p in enumerate(pulls)
        )
        return Stage(name=name, round=1, tasks=tuple(tasks), **form)

    def of_merger(number: int) -> tuple[Pull, ...]:
        """As in a real plan, some share a region's picks by leaves, and some regions are empty."""
        first, half = 2 * number, partitions // 2
        if (part := number % 8) > 1:
            return (Pull("leaf", (0, partitions), (first, first + 2)),)
        first, leaves = first - 2 * part, (half, partitions) if part else (0, half)
        return Pull("leaf", leaves, (first, first + 1)), Pull("leaf", (0, partitions), (first + 1, first + 2))

    return [
        *([stage("trial", [()], True)] if "trial" in costs else []),
        stage("leaf", [()] * partitions, True, joins=True),
        stage("merge", list(map(of_merger, range(mergers))), joins=True),
        stage("root", [tuple(Pull("merge", (m, m + 1), (0, 9)) for m in range(mergers))]),
        stage("score", [(Pull("root", (0, 1)),)] * partitions, True, adds=True),
        stage("score.end", [(Pull("score", (0, partitions), name="replies"),)]),
    ]


def moving_seconds(attempt: Attempt, tasks: int, options: argparse.Namespace) -> float:
    """For the bytes that one of so many tasks pulls, but for the picks that scoring needs."""
    sizes, source = BYTES[options.dim], attempt.task.pulls[0].stage.partition(".")[0]
    if source == "score":
        crews, each = attempt.sources[0].crews, sizes[source] / options.partitions
        return each * sum(ADDED + PULLED * (crew != attempt.node.crew) for crew in crews)
    serving = min(tasks / options.machines / options.cores, 1)  # to others, on the same cores
    return sizes[source] / tasks * (PULLED * (1 + serving) + SORTED * attempt.task.passes_on)


class Box:
    """Runs as many tasks as it has cores. A task's spare threads are worth a part of an idle core."""

    def __init__(self, cores: int, pace: float) -> None:
        self.cores, self.pace, self.own_pace = cores, pace, pace
        self.left: dict[Attempt, float] = {}
        self.rates: dict[Attempt, float] = {}
        self.since, self.due = 0.0, math.inf
        """When it next has to `work`. Whoever changes its tasks or its pace sets that to 0."""

    def work(self, now: float) -> list[Attempt]:
        ended = []
        for attempt in filter(self.left.__contains__, self.rates):
            self.left[attempt] -= (now - self.since) * self.rates[attempt]
            if self.left[attempt] <= 0:
                del self.left[attempt]
                ended.append(attempt)
        running, self.rates, self.since = list(itertools.islice(self.left, self.cores)), {}, now
        self.due = math.inf
        for attempt in running:
            alone = self.left[attempt] - attempt.task.seconds  # pulls and stalls gain nothing from threads
            threads = min((self.cores - TAKEN) / len(running), 1 if alone > 0 else 2 * attempt.threads)
            rate = self.rates[attempt] = min(threads, 1 + 0.7 * (threads - 1)) / self.pace
            self.due = min(self.due, now + (alone if alone > 0 else self.left[attempt]) / rate)
        return ended


def run(options: argparse.Namespace, paces: dict[str, float]) -> dict[str, float]:
    draw, cores = random.Random(options.seed), options.cores
    boxes = {f"m{m}": Box(cores, options.spread ** draw.uniform(-0.5, 0.5)) for m in range(options.machines)}
    down = set(draw.sample(list(boxes), options.down))
    names = [f"{box}-{core}" for box in boxes for core in range(cores)]
    box_of = {name: name.partition("-")[0] for name in names}
    fleet = Fleet(
        {n: NodeInfo(name=n, machine=b, box=b, cores=cores, url=n, algorithm=1) for n, b in box_of.items()}
    )
    others = [dict(zip(boxes, draw.sample(list(boxes), len(boxes)), strict=True)) for _ in range(2)]
    homes = [(name, *(each[box_of[name]] + name[name.index("-") :] for each in others)) for name in names]
    holders = [homes[p * len(homes) // options.partitions] for p in range(options.partitions)]
    planned = stages(options.partitions, options.mergers, options.dim, options.kernel)

    def plan(reports):
        return (*planned, None)[len(reports)]

    world = World(lambda: fleet, lambda name: box_of[name] not in down, holders.__getitem__)
    driver = Driver(
        plan if options.plain else lambda reports: bundler.next_stage(reports), world, "job", paces
    )
    bundler = Bundler(plan, Runs(list(Counter(holders).values()), fleet.cores), driver.hops)
    greeted = neighbours([crew[0].crew * (crew[0].box not in down) for crew in fleet.crews])
    counts = defaultdict(Counter)
    sent, order, now, busy_until, tick = [], itertools.count(), 0.0, 0.0, 0.01
    ended, cost, struck, picks_at = [], {}, set(), 0.0
    usual_speed = 1 - options.spells / 2  # the measured CPU times include slow spells
    while not driver.finished:
        if now >= busy_until:
            if options.strike and now > options.strike and not struck:
                down |= (struck := set(list(boxes)[100 : 100 + options.struck]))
                for box in struck:
                    for attempt in list(boxes[box].left):
                        del boxes[box].left[attempt]
                        driver.ended(attempt, Unavailable("no answer"), now)
            began = time.process_time()
            for attempt in ended:
                seconds = cost[attempt] * boxes[attempt.node.box].pace
                size = BYTES[options.dim].get(attempt.stage, 0) * attempt.task.count / driver.trace[-1].tasks
                driver.ended(attempt, Done(report=b"", size=int(size), cpu_seconds=seconds), now)
            commands, ended = driver.step(now), []
            spent = time.process_time() - began
            counts[driver.trace[-1].name]["coordinator ms"] += round(1000 * spent)
            busy_until = now + spent + MESSAGE
            for command in commands:
                heapq.heappush(sent, (busy_until, next(order), command))
        while sent and sent[0][0] <= now:
            if not isinstance(attempt := heapq.heappop(sent)[2], Attempt):
                boxes[attempt.attempt.node.box].left.pop(attempt.attempt, None)
                boxes[attempt.attempt.node.box].due = 0
                continue
            crews = [crew for source in attempt.sources if not source.shared for crew in source.crews]
            called = set(crews) - {attempt.node.crew}
            far = called - greeted.get(attempt.node.crew, called)
            counts[attempt.stage.partition("#")[0]].update(
                {"calls": len(called), "off the grid": len(far), "slices": len(crews)}
            )
            own = 0 if attempt.task.passes_on else attempt.task.seconds * draw.uniform(0.95, 1.05)
            box, stall = boxes[attempt.node.box], draw.uniform(0, STALL) * (draw.random() < STALLS)
            if attempt.stage == "score":
                picks_at = picks_at or now + RELAYED * PULLED * BYTES[options.dim]["root"]
                stall += max(picks_at - now, 0) * (len(box.left) < cores)
            elif attempt.task.partition is None:
                own += moving_seconds(attempt, driver.trace[-1].tasks, options)
            cost[attempt] = (own + CALL * len(called) + SLICE * len(crews)) * usual_speed
            box.left[attempt], box.due = cost[attempt] + stall, 0
        ended += [attempt for box in boxes.values() if box.due <= now for attempt in box.work(now)]
        now += tick
        for box in boxes.values() if options.spells and round(now / tick) % 50 == 0 else ():
            if draw.random() < 0.1:  # so a spell lasts about 5 s
                box.pace, box.due = box.own_pace * (1 + (draw.random() < options.spells)), 0
    for stage in driver.trace:
        figures = ", ".join(f"{name} {count:,}" for name, count in counts[stage.name].items())
        print(f"  {stage.name:<10}{stage.tasks:>7,} tasks {stage.seconds:6.2f} s; {figures}")
    filled = sum(stage.cpu_seconds for stage in driver.trace) / cores / (len(boxes) - len(down))
    now += OUTSIDE
    print(f"  {now:.1f} s, which is {now / filled:.2f} times the {filled:.1f} s that its tasks would fill")
    return dict(Counter(driver.paces).most_common(MOST_PACES))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in {
        "machines": 800,
        "cores": 1,
        "partitions": 10_000,
        "mergers": 750,
        "seed": 0,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--dim", type=int, default=64, choices=BYTES)
    parser.add_argument("--kernel", default="vnni", choices=("vnni", "avx2"))
    parser.add_argument("--down", type=int, default=0, help="machines")
    parser.add_argument(
        "--spread", type=float, default=1.7, help="the slowest machine's time over the fastest's"
    )
    parser.add_argument("--strike", type=float, help="the second at which more machines fail")
    parser.add_argument("--struck", type=int, default=1, help="how many")
    parser.add_argument("--spells", type=float, default=0.03, help="the part of its time at half speed")
    parser.add_argument("--plain", action="store_true", help="with no bundles and no hops")
    options = parser.parse_args()
    if (options.dim, options.kernel) not in CPU_SECONDS:
        parser.error(f"there are costs only for {list(CPU_SECONDS)}")
    gc.disable()  # a busy coordinator collects only young objects
    print("A first job:")
    paces = run(options, {})
    print("With the paces that it showed:")
    run(options, paces)


if __name__ == "__main__":
    main()
