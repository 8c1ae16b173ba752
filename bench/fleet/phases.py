"""Where each job's time went: the tail of every stage, and what the workers did until then."""

import json
from collections import Counter
from pathlib import Path

import msgspec

from bench.fleet.summary import growth, lines_of
from medoid.api.jobs import Finish, StageTrace

_MEASURABLE = 1.5  # seconds. The meters are too coarse for less
_COLUMNS = "stage", "seconds", "machines", "half", "90%", "last", "CPU s", "nodes", "network", "disk", "idle"
_COLUMNS += "MB sent", "MB read", "a task's dispatch, pull, wait, run", "the last machines"


def _shares(workers: list[tuple[int, list[dict]]], began: float, ended: float) -> list[str]:
    """Of all cores. What is busy outside the nodes' processes is the kernel's and the tunnel's sending."""
    if ended - began < _MEASURABLE:
        return [""] * 6
    names = "node", "busy", "stolen", "iowait", "sent_mb", "read_mb"
    node, busy, stolen, disk, sent, read = (
        sum(growth(meter, name, began, ended) or 0 for _, meter in workers) for name in names
    )
    whole = sum(cores for cores, _ in workers) * (ended - began)
    parts = node, max(busy - stolen - node, 0), disk, whole - busy - disk
    return [*(f"{part / whole:.0%}" for part in parts), *(f"{mb / len(workers):,.0f}" for mb in (sent, read))]


def _row(stage: StageTrace, began: float, workers: list[tuple[int, list[dict]]]) -> list[str]:
    def done(share: float) -> Finish:
        return next(each for each in stage.finishes if each.place >= share * stage.finishes[-1].place)

    def part(each: Finish) -> str:
        return f"{each.tasks} x {each.cpu_seconds / each.tasks:.2f}"

    marks, until, last = [""] * 4, stage.seconds, ""
    if stage.finishes:
        marks = [str(done(1).place), *(f"{done(share).seconds:.1f}" for share in (0.5, 0.9, 1))]
        until = done(0.9).seconds
        last = f"{', '.join(map(part, stage.finishes[-3:]))} CPU s; the median one {part(done(0.5))}"
    times = (stage.times.get(name, (0, 0)) for name in ("dispatch", "pull", "wait", "run"))
    return [
        *(stage.name, f"{stage.seconds:.1f}", *marks, f"{stage.cpu_seconds:,.0f}"),
        *_shares(workers, began, began + until),
        ", ".join(f"{median:.1f}/{most:.1f}" for median, most in times),
        last + f"; {stage.retries} retries" * bool(stage.retries),
    ]


def show_phases(logs: Path) -> None:
    workers, kinds = [], Counter[str]()
    for path in logs.rglob("meter-*.jsonl"):
        meter = lines_of(path)
        if any("node" in each for each in meter):
            about = json.loads(path.with_suffix(".json").read_text())
            workers.append((about["cores"], meter))
            kinds[f"{about['cores']} cores of {about['cpu']}"] += 1
    print(*(f"{count} workers with {kind}" for kind, count in kinds.most_common()), sep="\n")
    for step in (step for path in logs.rglob("figures.jsonl") for step in lines_of(path)):
        for job in (each for each in step["figures"] if isinstance(each, dict) and "trace" in each):
            trace, at = msgspec.convert(job["trace"], list[StageTrace]), job["began"]
            outside = job["seconds"] - sum(stage.seconds for stage in trace)
            print(f"\n{step['step']}: k = {job['k']:,}, {job['seconds']} s, {outside:.1f} outside the stages")
            print("|", " | ".join(_COLUMNS), "|\n" + "|---" * len(_COLUMNS) + "|")
            for stage in trace:
                print("|", " | ".join(_row(stage, at, workers)), "|")
                at += stage.seconds
