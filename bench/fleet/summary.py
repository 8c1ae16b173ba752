"""The table of a run, from all machines' logs in one folder."""

import json
import math
from collections import defaultdict
from pathlib import Path

import numpy as np

_TOTALS = ("busy", "node", "iowait", "sent_mb", "coordinator", "etcd")


def lines_of(path: Path) -> list[dict]:
    return [json.loads(line) for line in path.read_text().splitlines(keepends=True) if line.endswith("\n")]


def growth(meter: list[dict], name: str, began: float, ended: float) -> float | None:
    if not (known := [(each["at"], each[name]) for each in meter if name in each]):
        return None
    before, after = np.interp([began, ended], *zip(*known, strict=True))
    return after - before


def summarise(logs: Path) -> bool:
    """Whether every step passed, equal requests got equal picks, and every checked value is right."""
    meters = [lines_of(path) for path in logs.rglob("meter-*.jsonl")]
    steps = [step for path in logs.rglob("figures.jsonl") for step in lines_of(path)]
    print("a machine's median / most; CPU seconds but for sent_mb")
    print(f"{'step':<22}{'seconds':>8}{'exit':>5}", *(f"{name:>15}" for name in _TOTALS))
    subsets = defaultdict(set)
    for step in steps:
        cells, span = [], (step["began"], step["began"] + step["seconds"])
        for name in _TOTALS:
            grown = [value for each in meters if (value := growth(each, name, *span)) is not None]
            cells.append(f"{np.median(grown):.1f} / {max(grown):.1f}" if grown else "")
        print(f"{step['step']:<22}{step['seconds']:>8.1f}{step['code']:>5}", *(f"{c:>15}" for c in cells))
        for job in (each for each in step["figures"] if isinstance(each, dict) and "ids" in each):
            request = tuple(job.get(name) for name in ("k", "snapshot", "where", "refreshed"))
            subsets[request].add((job["ids"], job["value"]))
    same = all(len(found) == 1 for found in subsets.values())
    print("equal requests got", "equal picks and values" if same else f"DIFFERENT ANSWERS: {dict(subsets)}")
    return all([same, *_checked(logs), *(step["code"] == 0 for step in steps)])


def _checked(logs: Path) -> list[bool]:
    jobs, verdicts = defaultdict(list), []
    for path in logs.rglob("check-*.json"):
        part = json.loads(path.read_text())
        jobs[part["job"]].append(part)
    for job, parts in jobs.items():
        rows, points = sum(part["rows"] for part in parts), parts[0]["points"]
        error = abs(math.fsum(part["part"] for part in parts) / parts[0]["value"] - 1)
        spread = math.sqrt(sum(part["variance"] for part in parts)) / parts[0]["value"]
        sampled = f", from a sample whose standard error is {spread:.1e}" if spread else ""
        print(f"the value of {job!r}, over {rows:,} of its {points:,} rows, is off by {error:.1e}{sampled}")
        verdicts.append(rows == points and error <= 1e-9 + 4 * spread)
    return verdicts
