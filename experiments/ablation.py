"""Runs the panel's tuning half and some planted jobs with one number or mechanism changed.

    python -m experiments.ablation run out.jsonl                      every change in `ablation_changes`
    python -m experiments.ablation run out.jsonl --jobs 'tail*' --changes tree.visits=5 no-check+no-central
    python -m experiments.ablation report *.jsonl

The changes fit the source of commit a847f56, so copy these three files into a checkout of it. It needs Linux.
journal/ablation.md has the results.

Each job first runs unchanged, and each stage notes its outputs and the lines that it ran. A change then runs
in a forked process. It reuses a stage that never met the change, as long as all earlier outputs are the same.
"""

import argparse
import ast
import gc
import importlib
import json
import math
import os
import re
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from fnmatch import fnmatch
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from types import CodeType, FunctionType
from unittest.mock import patch

import numpy as np
import psutil
from threadpoolctl import threadpool_limits

import medoid
from bench import worst
from bench.generators.traps import Recipe, Trap
from bench.panel import jobs, yardsticks
from bench.panel.report import RELEASES
from experiments import ablation_report
from experiments.ablation_changes import CHANGES, MECHANISMS, PLANTED, SMALL, TOGETHER
from medoid.jobs import plan

SOURCE = Path(medoid.__file__).parent
CONTROLS = ("same", "same+same", "seed=1", "seed=2", "seed=3")  # they tell the noise in time and in quality
PATIENCE = 4  # times the unchanged job's time
Line = tuple[str, int]


@dataclass
class Case:
    points: medoid.Points
    k: int
    request: dict
    quality: Callable[[medoid.Result], dict]


def panel_case(job: jobs.Job) -> Case:
    """Quality is the gain over random, as a share of the better release's."""
    stored = yardsticks.read()

    def gain(name: str, value: float) -> float:
        return value - stored[name]["random"]["value"]

    def quality(result: medoid.Result) -> dict:
        best = max(stored[job.name].get(release, {}).get("value", 0) for release in RELEASES)
        heads = {head.k: gain(head.name, math.fsum(result.gains[: head.k])) for head in job.head_jobs()}
        return {"quality": gain(job.name, result.value) / gain(job.name, best), "heads": heads}

    points = medoid.Points(job.data.load(), attributes=job.attributes(), partitions=job.partitions)
    return Case(points, job.k, job.request(), quality)


def planted_case(text: str) -> Case:
    """Quality is the share of what the best planted picks add."""
    trap = Trap(recipe := Recipe(**dict(map(worst.field_value, text.split()))))
    attributes = trap.attributes(np.arange(recipe.rows))
    points = medoid.Points(trap[:], attributes=attributes, partitions=recipe.partitions or None)
    request = trap.request(**attributes)
    best = sum(points.score(trap.best_ids(**attributes), **request).gains)
    request |= {"routing": recipe.routing, "merge_capacity": recipe.merge_capacity or None}
    return Case(points, recipe.k, request, lambda result: {"quality": sum(result.gains) / best})


def small_case(data: str, rows: int, k: int, request: dict) -> Case:
    """On some of a panel job's rows. Quality is the gain over random, as a share of the unchanged tree's."""
    stream = next(job.data.stream for job in jobs.TUNING if job.data.name == data)
    points = medoid.Points(stream[:: len(stream) // rows], partitions=16)
    scoring = {key: request[key] for key in request.keys() - {"routing", "merge_capacity"}}
    random = points.score(np.random.default_rng(0).choice(rows, k, replace=False), **scoring).value
    gain = points.select(k, **request).value - random
    return Case(points, k, request, lambda result: {"quality": (result.value - random) / gain})


CASES = {job.name: partial(panel_case, job) for job in jobs.TUNING}
CASES |= {f"planted-{name}": partial(planted_case, text) for name, text in PLANTED.items()}
CASES |= {f"small-{name}": partial(small_case, *job) for name, job in SMALL.items()}


def set_number(name: str, value: str) -> set[Line]:
    """Of a tuning, as in `tree.visits`, or of a module, as in `greedy.cells._ROUNDS`. Returns its uses."""
    place, _, name = name.rpartition(".")
    is_tuning = "." not in place
    module = importlib.import_module(f"medoid.{place}" + ".tuning" * is_tuning)
    numbers = vars(module.TUNING if is_tuning else module)
    assert name in numbers, f"{place} has no {name}"
    numbers[name] = ast.literal_eval(value)
    use = re.compile(rf"(TUNING|GREEDY)\.{name}\b" if is_tuning else rf"\b{name}\b")
    return {
        (str(path), number)
        for path in ([Path(module.__file__)] if name.startswith("_") else SOURCE.rglob("*.py"))
        for number, line in enumerate(path.read_text().splitlines(), 1)
        if use.search(line)
    }


def codes_in(code: CodeType) -> Iterator[CodeType]:
    yield code
    for each in code.co_consts:
        if isinstance(each, CodeType):
            yield from codes_in(each)


def edit(path: Path, edits: list[tuple[str, str]]) -> set[Line]:
    """Gives a module's functions the code of its edited source. Returns the lines that were replaced."""
    before = after = path.read_text()
    lines = set()
    for old, new in edits:
        assert before.count(old) == after.count(old) == 1, f"{path} must have {old!r} once"
        first = before[: before.index(old)].count("\n") + 1
        lines |= {(str(path), first + i) for i in range(old.count("\n") + 1)}
        after = after.replace(old, new)
    codes = {code.co_qualname: code for code in codes_in(compile(after, str(path), "exec"))}
    for each in gc.get_objects():
        is_here = type(each) is FunctionType and each.__code__.co_filename == str(path)
        if is_here and "<" not in (name := each.__code__.co_qualname):
            each.__code__ = codes[name]
    return lines


def apply(change: str) -> set[Line]:
    """For the rest of this process. Returns the lines on which it can make a difference."""
    lines, edits = set(), defaultdict(list)
    for part in (part for name in change.split("+") for part in TOGETHER.get(name, name).split()):
        name, _, value = part.partition("=")
        if name in ("same", "seed"):
            continue
        if value:
            lines |= set_number(name, value)
        else:
            for path, old, new in MECHANISMS[name]:
                edits[SOURCE / path].append((old, new))
    return lines.union(*(edit(path, each) for path, each in edits.items()))


@dataclass
class Record:
    """Of the unchanged job."""

    tasks: dict = field(default_factory=dict)
    lines: dict[str, set[Line]] = field(default_factory=lambda: defaultdict(set))


def recorded(case: Case, threads: int) -> Record:
    record, run_task, current = Record(), plan.run_task, [""]

    def trace(frame, event, argument):
        if not (path := frame.f_code.co_filename).startswith(str(SOURCE)):
            return None
        record.lines[current[0]].add((path, frame.f_lineno))
        return trace

    def watched(job, stage, task, inputs):
        current[0] = stage
        sys.settrace(trace)
        output = run_task(job, stage, task, inputs)
        sys.settrace(None)
        record.tasks[stage, task.index] = (task.params, task.pulls), output
        return output

    threading.settrace(trace)
    case.points.threads = threads
    with patch.object(plan, "run_task", watched):
        case.points.select(case.k, **case.request)
    threading.settrace(None)
    case.points.threads = 1
    return record


def _resident(key: str) -> int:
    return 1024 * int(re.findall(rf"{key}:\s*(\d+)", Path("/proc/self/status").read_text())[0])


def measured(case: Case, record: Record, change: str) -> dict:
    """A stage that was reused has no time and no peak."""
    lines, run_task = apply(change), plan.run_task
    stages, differing = defaultdict(lambda: defaultdict(float)), set()
    reusable = {stage for stage, ran in record.lines.items() if not ran & lines and change not in CONTROLS}

    def watched(job, stage, task, inputs):
        (order, known), costs = record.tasks.get((stage, task.index), (None, None)), stages[stage]
        costs["pulled"] += sum(
            table.nbytes for pulls in inputs.pulled.values() for pull in pulls for table in pull
        )
        costs["reserved"] = max(costs["reserved"], task.memory)
        if stage in reusable and order == (task.params, task.pulls) and not differing - {stage}:
            return known
        Path("/proc/self/clear_refs").write_text("5")  # starts the peak anew
        resident, began = _resident("VmRSS"), time.process_time()
        output = run_task(job, stage, task, inputs)
        costs["cpu"] += time.process_time() - began
        costs["peak"] = max(costs["peak"], _resident("VmHWM") - resident)
        if not (known and output.report == known.report and output.table.equals(known.table)):
            differing.add(stage)
        return output

    seed = int(change.rpartition("seed=")[2]) if "seed=" in change else 0
    if seed:
        reusable &= {"draw", "frame"}
    with patch.object(plan, "run_task", watched):
        result = case.points.select(case.k, seed=seed, **case.request)
    figures = {"stages": stages, "differing": sorted(differing), "finalist": result.finalist}
    return case.quality(result) | figures


def run(name: str, changes: list[str], cores: int, out: Path) -> None:
    def write(change: str, figures: dict) -> None:
        with out.open("a") as file:
            print(json.dumps({"job": name, "change": change, "batch": batch} | figures), file=file)

    def child(change: str) -> None:
        try:
            write(change, measured(case, record, change))
        except Exception as error:
            write(change, {"error": f"{type(error).__name__}: {error}"})

    case, batch = CASES[name](), os.urandom(4).hex()  # times compare only within a batch
    began, waiting, running = time.process_time(), changes[::-1], {}
    record = recorded(case, cores)
    patience = PATIENCE * (time.process_time() - began + 5)
    while waiting or running:
        time.sleep(0.1)
        used = psutil.virtual_memory().percent
        for process, (change, end) in reversed([*running.items()]):
            if not process.is_alive():
                del running[process]
            elif used > 90 or time.monotonic() > end:
                process.kill()
                process.join()
                write(change, {"error": "out of memory" if used > 90 else "too slow"})
                break
        # A run's memory grows as it goes, so new ones wait while little is free.
        if waiting and len(running) < cores and (used < 65 or not running):
            process = get_context("fork").Process(target=child, args=(waiting[-1],))
            running[process] = waiting.pop(), time.monotonic() + patience
            process.start()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("action", choices=("run", "report"))
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--jobs", nargs="+", default=["*"], metavar="PATTERN")
    parser.add_argument("--changes", nargs="+", default=CHANGES, help="`+` joins several into one")
    parser.add_argument(
        "--part", nargs=2, type=int, default=(0, 1), metavar=("I", "N"), help="of the changes"
    )
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    names = [name for name in CASES if any(fnmatch(name, pattern) for pattern in options.jobs)]
    if options.action == "report":
        lines = [json.loads(line) for path in options.files for line in path.read_text().splitlines()]
        print(*ablation_report.table([line for line in lines if line["job"] in names]), sep="\n")
        return
    part, parts = options.part
    changes = [*CONTROLS[2:], *options.changes][part::parts]
    changes[len(changes) // 2 : len(changes) // 2] = CONTROLS[1:2]
    for name in names:
        with threadpool_limits(1):
            run(name, [CONTROLS[0], *changes], options.cores, options.files[0])


if __name__ == "__main__":
    main()
