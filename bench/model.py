"""The main job on 800 machines, on a simulated clock: its stages, calls, and the coordinator's own time.

    python -m bench.model --spread 1.5 --down 16

The driver, its placement, bundles and hops are real, and their CPU time passes on the clock. The plan has the
main job's shape, and its tasks only take time. A call off the grid is one that no greeting has prepared.
"""

import argparse
import gc
import heapq
import itertools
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

CPU_SECONDS = {"leaf": 8_000, "merge": 1_000, "root": 1.2, "score": 11_000, "score.end": 0.4}
CALL, SLICE, MESSAGE = 1e-3, 2e-4, 1e-3  # seconds


def stages(partitions: int, mergers: int) -> list[Stage]:
    def stage(name: str, pulls: list[tuple[Pull, ...]], reads: bool = False, **form: bool) -> Stage:
        each = CPU_SECONDS[name] / len(pulls)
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
        stage("leaf", [()] * partitions, True, joins=True),
        stage("merge", list(map(of_merger, range(mergers))), joins=True),
        stage("root", [tuple(Pull("merge", (m, m + 1), (0, 9)) for m in range(mergers))]),
        stage("score", [(Pull("root", (0, 1)),)] * partitions, True, adds=True),
        stage("score.end", [(Pull("score", (0, partitions), name="replies"),)]),
    ]


class Box:
    """Runs as many tasks as it has cores. A task's spare threads are worth a part of an idle core."""

    def __init__(self, cores: int, pace: float) -> None:
        self.cores, self.pace, self.own_pace = cores, pace, pace
        self.left: dict[Attempt, float] = {}

    def work(self, seconds: float) -> list[Attempt]:
        running = list(itertools.islice(self.left, self.cores))
        for attempt in running:
            threads = min(self.cores / len(running), 2 * attempt.threads)
            self.left[attempt] -= seconds * (1 + 0.7 * (threads - 1)) / self.pace
        return [attempt for attempt in running if self.left[attempt] <= 0 and self.left.pop(attempt) <= 0]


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
    planned = stages(options.partitions, options.mergers)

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
    ended, cost, struck = [], {}, set()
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
                driver.ended(
                    attempt, Done(report=b"", cpu_seconds=cost[attempt] * boxes[attempt.node.box].pace), now
                )
            commands, ended = driver.step(now), []
            spent = time.process_time() - began
            counts[driver.trace[-1].name]["coordinator ms"] += round(1000 * spent)
            busy_until = now + spent + MESSAGE
            for command in commands:
                heapq.heappush(sent, (busy_until, next(order), command))
        while sent and sent[0][0] <= now:
            if not isinstance(attempt := heapq.heappop(sent)[2], Attempt):
                boxes[attempt.attempt.node.box].left.pop(attempt.attempt, None)
                continue
            crews = [crew for source in attempt.sources if not source.shared for crew in source.crews]
            called = set(crews) - {attempt.node.crew}
            far = called - greeted.get(attempt.node.crew, called)
            counts[attempt.stage.partition("#")[0]].update(
                {"calls": len(called), "off the grid": len(far), "slices": len(crews)}
            )
            own = 0 if attempt.task.passes_on else attempt.task.seconds * draw.uniform(0.95, 1.05)
            cost[attempt] = boxes[attempt.node.box].left[attempt] = (
                own + CALL * len(called) + SLICE * len(crews)
            )
        ended += [attempt for box in boxes.values() if box.left for attempt in box.work(tick)]
        now += tick
        for box in boxes.values() if options.spells and round(now / tick) % 50 == 0 else ():
            if draw.random() < 0.1:  # so a spell lasts about 5 s
                box.pace = box.own_pace * (1 + (draw.random() < options.spells))
    for stage in driver.trace:
        figures = ", ".join(f"{name} {count:,}" for name, count in counts[stage.name].items())
        print(f"  {stage.name:<10}{stage.tasks:>7,} tasks {stage.seconds:6.2f} s; {figures}")
    filled = sum(CPU_SECONDS.values()) / sum(
        cores / box.pace for name, box in boxes.items() if name not in down
    )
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
    parser.add_argument("--down", type=int, default=0, help="machines")
    parser.add_argument(
        "--spread", type=float, default=1.0, help="the slowest machine's time over the fastest's"
    )
    parser.add_argument("--strike", type=float, help="the second at which more machines fail")
    parser.add_argument("--struck", type=int, default=1, help="how many")
    parser.add_argument("--spells", type=float, default=0, help="the part of its time at half speed")
    parser.add_argument("--plain", action="store_true", help="with no bundles and no hops")
    options = parser.parse_args()
    gc.disable()  # a busy coordinator collects only young objects
    print("A first job:")
    paces = run(options, {})
    print("With the paces that it showed:")
    run(options, paces)


if __name__ == "__main__":
    main()
