"""The teams' traffic on a model of one box of 32 cores, under the real rules for turns.

    python -m experiments.turns [--before] [--cheap] [--load 0.7 | --at-once 12] [--set turns._OWED=0.1]

A task alternates between work on one thread and on all its threads, and threads share the cores by their
niceness. `--before` takes the two lanes of 00aea274. See journal/smallest-job-first.md.
"""

import argparse
import random
import subprocess
import sys
import types
from collections import defaultdict
from dataclasses import dataclass

import numpy as np

from medoid.coordinator.jobs import admission, sizes
from medoid.jobs.load import load_of
from medoid.jobs.request import Request
from medoid.jobs.tasks import Job
from medoid.node.box import turns
from medoid.rows.schema import Schema

CORES, GB, STEP, HOP = 32, 10**9, 0.02, 0.06
MEMORY = 62 * GB
DECK = ["small"] * 9 + ["filtered"] * 11 + ["middling"] * 4 + ["main"]


def stages(kind: str, k: int, share: float, is_cheap: bool) -> list[tuple]:
    """Tasks; and for each its CPU seconds, their serial part, its GB and the plan's seconds."""
    if kind == "main":
        cut, plan = (
            0.45,
            [(16, 13, 0.2, 1.8, 6), (32, 16, 0.3, 2.5, 8), (1, 14, 0.2, 3, 4), (16, 30, 0.04, 1.2, 11)],
        )
    elif kind == "small" and k == 1000:
        cut, plan = (
            0.3,
            [(16, 7.3, 0.2, 1, 2.1), (8, 5, 0.3, 1.5, 3), (1, 9, 0.1, 1, 4), (16, 3.3, 0.1, 1.2, 1.3)],
        )
    elif kind == "small":
        cut, plan = 0.2, [(16, 5.4, 0.2, 1, 1.5), (1, 9, 0.1, 1, 4), (16, 1.4, 0.15, 1.2, 1)]
    else:
        work = share * (3 + k / 1000)
        root = min(0.3 + 40 * work, 9)
        cut, plan = (
            0.6,
            [(16, 0.08 + work, 0.5, 1, 1.5), (1, root, 0.2, 1, root / 2), (16, 0.05 + work, 0.3, 1.2, work)],
        )
    cut = cut if is_cheap else 1
    return [(n, cpu * cut, serial, gb, est * cut) for n, cpu, serial, gb, est in plan] + [
        (1, 0.4, 0.5, 0.3, 0.1)
    ]


@dataclass(eq=False)
class Run:
    kind: str
    team: int
    job: Job
    plan: list
    asked: float
    coordinator: int
    claim: admission.Claim
    began: float = 0
    left: int = 0
    spent: float = 0
    next_at: float = 0
    waited: float = 0
    size: sizes.Size | None = None


@dataclass(eq=False)
class Work:
    run: Run
    phases: list
    memory: int
    part: int
    threads: int
    estimate: float
    size: float
    order: tuple
    asked: float
    started: float | None = None
    cpu: float = 0
    niceness: int = 0
    is_starved: bool = False
    is_quick: bool = False


class Box:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.draw, self.now = options, random.Random(options.seed), 0.0
        self.tasks, self.runs, self.queued, self.deck = list[Work](), list[Run](), list[Run](), []
        self.sizes, self.seconds, self.busy = [sizes.Sizes() for _ in range(3)], defaultdict(list), 0.0
        self.old = types.ModuleType("medoid.node.box.turns") if options.before else None
        if self.old:
            show = ["git", "show", "00aea274:src/medoid/node/box/turns.py"]
            exec(subprocess.check_output(show, text=True), self.old.__dict__)

    def draw_run(self) -> Run:
        draw = self.draw
        self.deck = self.deck or draw.sample(DECK, len(DECK))
        kind, team = self.deck.pop(), draw.choices(range(40), 1 / np.arange(1, 41))[0]
        k = draw.choice({"main": [50_000], "middling": [5_000, 10_000, 20_000]}.get(kind, [10, 100, 1000]))
        share = 1 if kind in ("small", "main") else draw.uniform(0.25, 1) / 4.28 / draw.randint(1, 40)
        request, schema = (
            Request(k=k, where="x" if share < 1 else None),
            Schema(dim=768, vector_type="float16"),
        )
        job = Job(kind="select", request=request, schema=schema, rows=(200_000,) * 16)
        claim = admission.Claim.of(load_of(job, int(3.2e6 * share)), CORES, MEMORY)
        claim = claim._replace(time_class=0) if self.old else claim
        return Run(
            kind, team, job, stages(kind, k, share, self.options.cheap), self.now, draw.randrange(3), claim
        )

    def admit_jobs(self) -> None:
        def room(run: Run) -> tuple:
            return run.coordinator, run.claim.size_class, run.claim.time_class

        closed = set()
        for run in list(self.queued):
            there, budget = (
                [r for r in self.runs if room(r) == room(run)],
                admission._budget(run.claim.size_class),
            )
            limits = ([r for r in there if r.team == run.team], budget // 3), (there, budget)
            own, whole = (not rs or sum(r.claim.weight for r in [*rs, run]) <= most for rs, most in limits)
            if self.options.no_admission or (own and whole and room(run) not in closed):
                self.queued.remove(run)
                self.runs.append(run)
                run.began, run.next_at = self.now, self.now + 0.2
                run.size = self.sizes[run.coordinator].enter(str(run.team), run.job)
            elif own:
                closed.add(room(run))

    def rows(self) -> np.ndarray:
        def row(task: Work) -> tuple:
            state = turns.WAITING if task.started is None else turns.RUNNING
            when, flag, seconds = task.order if self.old else (task.run.began, task.is_starved, task.size)
            return (
                0,
                when,
                task.memory,
                task.run.team,
                task.threads,
                0,
                task.is_quick if self.old else flag,
                state,
                *(() if self.old else (1,)),
                seconds,
            )

        return np.array(list(map(row, self.tasks)), (self.old or turns).ROW)

    def start_stage(self, run: Run) -> None:
        count, cpu, serial, gb, estimate = run.plan.pop(0)
        box_seconds, part, memory = count * estimate / CORES, max(CORES // count, 1), int(gb * GB)
        size = self.sizes[run.coordinator].of_stage(run.size, box_seconds, run.spent, CORES)
        quick = box_seconds <= (0.1 if run.kind == "main" else max(3 - run.spent / CORES, 0.1))
        due = run.began + (box_seconds if quick else 2 * (box_seconds + run.spent / CORES))
        if self.old:
            threads = self.old.least_threads(memory, quick, CORES, MEMORY)
        else:
            threads = turns.least_threads(self.rows(), CORES, MEMORY, size, memory)
        threads, run.left = min(max(threads, part) * (1 + (estimate >= 0.25)), CORES), count
        for _ in range(count):
            own = cpu * self.draw.uniform(0.85, 1.15) / 2
            phases = [own * serial, own * (1 - serial)] * 2
            order = due, quick, max(box_seconds, estimate)
            self.tasks.append(
                Work(run, phases, memory, part, threads, estimate, size, order, self.now, is_quick=quick)
            )

    def schedule(self) -> None:
        rows, old = self.rows(), self.old
        starved = old and old.is_starved(rows, self.now)
        admitted = (
            old.admit(rows, CORES, MEMORY, starved) if old else turns.admit(rows, CORES, MEMORY)
        ).admitted
        rows["state"][admitted] = turns.RUNNING
        for task in map(self.tasks.__getitem__, admitted):
            task.started = self.now
            if self.now - task.asked > 0.25:
                rivals = rows if old else rows[turns.lane_of(rows["size"]) <= turns.lane_of(task.size)]
                task.threads = max(task.threads, CORES // (1 + int((rivals["state"] != turns.RUNNING).sum())))
        nice = {}
        for task in (task for task in self.tasks if task.started is not None):
            if old:
                task.is_quick &= task.cpu < 1 + 2 * task.estimate
                task.niceness = max(task.niceness, 6 if task.is_quick and not starved else 14)
                continue
            task.size = max(task.size, round(task.cpu / task.part, 1))
            task.is_starved = turns.is_starved(rows, CORES, task.size, self.now - task.started, task.cpu)
            nice[task.size] = nice.get(task.size) or turns.niceness(rows, task.size)
            task.niceness = max(task.niceness, nice[task.size])

    def compute(self) -> bool:
        """Whether a task has ended."""
        running = [task for task in self.tasks if task.started is not None]
        running.sort(key=lambda task: task.niceness)
        wants = [task.threads if len(task.phases) % 2 else 1 for task in running]
        weights = [want * 1.25**-task.niceness for task, want in zip(running, wants, strict=True)]
        cores, weight, has_ended = CORES, sum(weights), False
        for task, want, own in zip(running, wants, weights, strict=True):
            used = min(want, cores * own / weight, task.phases[0] / STEP)
            cores, weight, task.cpu = cores - used, weight - own, task.cpu + used * STEP
            task.phases[0] -= used * STEP
            if task.phases[0] < 1e-9 and not (task.phases.pop(0), task.phases)[1]:
                self.tasks.remove(task)
                run, has_ended = task.run, True
                run.left, run.spent, run.next_at = run.left - 1, run.spent + task.cpu, self.now + HOP
        self.busy += (CORES - cores) * STEP
        return has_ended

    def play(self) -> None:
        options = self.options
        runs = [self.draw_run() for _ in range(options.jobs)]
        mean = np.mean([sum(n * cpu for n, cpu, *_ in run.plan) for run in runs])
        arrivals = np.cumsum([self.draw.expovariate(options.load * CORES / mean) for _ in runs]).tolist()
        next_look = 0.0
        while runs or self.runs or self.queued:
            is_open = len(self.runs) + len(self.queued) < options.at_once
            if runs and (is_open if options.at_once else arrivals[-len(runs)] <= self.now):
                self.queued.append(runs.pop(0))
                self.queued[-1].asked = self.now
                self.admit_jobs()
            has_changed = self.compute()
            for run in [run for run in self.runs if not run.left and run.next_at <= self.now]:
                has_changed = True
                if run.plan:
                    self.start_stage(run)
                    continue
                self.runs.remove(run)
                self.sizes[run.coordinator].leave(run.size)
                self.seconds[run.kind].append(self.now - run.asked)
                self.admit_jobs()
            if self.tasks and (has_changed or self.now >= next_look):
                self.schedule()
                next_look = self.now + 0.2
            self.now += STEP
        small, main = self.seconds["small"] + self.seconds["filtered"], self.seconds["main"]
        print(
            f"{options.jobs * 3600 / self.now:.0f} an hour, {self.busy / CORES / self.now:.0%} busy. Small: "
            "{:.1f}, {:.1f}, {:.1f} s (half, 90%, 99%);".format(*np.percentile(small, [50, 90, 99])),
            f"filtered 99%: {np.percentile(self.seconds['filtered'], 99):.1f};",
            f"main: {np.median(main):.0f}, slowest {max(main):.0f}",
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for flag in "--before", "--cheap", "--no-admission":
        parser.add_argument(flag, action="store_true")
    for name, default in {"--load": 0.7, "--at-once": 0, "--jobs": 1000, "--seed": 0}.items():
        parser.add_argument(name, type=type(default), default=default)
    parser.add_argument("--set", nargs="*", default=[], metavar="MODULE.NAME=NUMBER")
    options = parser.parse_args()
    for name, _, number in (each.partition("=") for each in options.set):
        module, _, name = name.partition(".")
        setattr(sys.modules[__name__] if module == "model" else globals()[module], name, float(number))
    Box(options).play()


if __name__ == "__main__":
    main()
