"""The panel's tables."""

from collections.abc import Iterator
from statistics import fmean, median

from bench.panel import yardsticks
from bench.panel.jobs import Job

RELEASES = ("0.1.0", "0.2.0")
HEADING = (
    f"{'job':22} release greedy   CPU s x0.2.0 root s  merge MB task GB rounds"
    "  missed/greedy/small topics; CPU s by stage"
)


def mean_of(runs: list[dict]) -> dict:
    """One job's figures, from a line for each seed."""
    if failed := [run for run in runs if "error" in run]:
        return failed[0]
    means = {key: fmean(run[key] for run in runs) for key in ("value", "cpu", "missed") if key in runs[0]}
    return runs[0] | means


def compared(figures: dict, stored: dict) -> dict:
    """Adds each ratio that the stored figures allow."""
    if "error" in figures or "random" not in stored or not yardsticks.is_current(stored, figures):
        return figures
    random = stored["random"]["value"]
    earlier = [stored[release]["value"] for release in RELEASES if "value" in stored.get(release, {})]
    ratios = {}
    if earlier:
        ratios["of_release"] = (figures["value"] - random) / (max(earlier) - random)
    if "value" in stored.get("greedy", {}):
        ratios["of_greedy"] = (figures["value"] - random) / (stored["greedy"]["value"] - random)
        ratios["greedy_missed"] = stored["greedy"].get("missed")
    if "cpu" in figures and "cpu" in stored.get(RELEASES[-1], {}):
        ratios["cpu_ratio"] = figures["cpu"] / stored[RELEASES[-1]]["cpu"]
    return figures | ratios


def _cell(figure: float | None, width: int, digits: int, unit: float = 1) -> str:
    return f"{'-':>{width}}" if figure is None else f"{figure / unit:{width},.{digits}f}"


def job_line(row: dict) -> str:
    if "error" in row:
        return f"{row['job']:22} FAILED {row['error']}"
    cells = (
        _cell(row.get("of_release"), 7, 3),
        _cell(row.get("of_greedy"), 6, 3),
        _cell(row.get("cpu"), 7, 1),
        _cell(row.get("cpu_ratio"), 6, 2),
        _cell(row.get("root_seconds"), 6, 1),
        _cell(row.get("pulled", {}).get("merge"), 9, 0, 1e6),
        _cell(row.get("task_memory"), 7, 1, 1e9),
        _cell(row.get("rounds"), 6, 0),
    )
    counts = "/".join(_cell(row.get(key), 0, 0) for key in ("missed", "greedy_missed", "small_topics"))
    stages = ", ".join(f"{name} {cpu:.1f}" for name, cpu in row.get("stages", {}).items() if cpu >= 0.05)
    return f"{row['job']:22} {' '.join(cells)}  {counts + '; ' if 'missed' in row else ''}{stages}"


def head_lines(jobs: list[Job], rows: dict[str, dict], stored: dict[str, dict]) -> Iterator[str]:
    for job in jobs:
        shares = []
        for head in job.head_jobs():
            first = rows.get(job.name, {}).get("heads", {}).get(head.name)
            alone = rows.get(head.name, {}).get("value")
            random = stored.get(head.name, {}).get("random", {}).get("value")
            if first and alone and random:
                shares.append(f"{head.k:,}: {(first - random) / (alone - random):.3f}")
        if shares:
            yield f"{job.name}, first picks against a job of that size: {', '.join(shares)}"


def summary(rows: list[dict]) -> Iterator[str]:
    for key, title, is_cost in (
        ("of_release", "gain, of the best release's", False),
        ("of_greedy", "gap to greedy closed", False),
        ("cpu_ratio", f"CPU time, of {RELEASES[-1]}'s", True),
    ):
        if ranked := sorted(((row[key], row["job"]) for row in rows if key in row), reverse=is_cost):
            worst = ", ".join(f"{figure:.3f} {job}" for figure, job in ranked[:3])
            middle = median(figure for figure, _ in ranked)
            yield f"{title}: median {middle:.3f} of {len(ranked)} jobs; worst {worst}"
    yield f"CPU seconds in all: {sum(row.get('cpu', 0) for row in rows):,.0f}"
    if failed := [row["job"] for row in rows if "error" in row]:
        yield f"FAILED: {' '.join(failed)}"
    if unjudged := [row["job"] for row in rows if not {"error", "of_release", "of_greedy"} & row.keys()]:
        yield f"NOT JUDGED, for want of stored figures on this data: {' '.join(unjudged)}"
