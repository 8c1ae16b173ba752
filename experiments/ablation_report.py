"""The table of `experiments.ablation`: for each change, its worst and best effect on any job."""

from collections import defaultdict
from collections.abc import Iterator
from statistics import fmean, stdev

FRAME = ("draw", "frame")  # a cluster makes it once for a snapshot, so it is no cost of a job
SAME = ("same", "same+same")
LEAST_PEAK = 200e6  # bytes; below this a task's growth tells more of the allocator than of the task
SURE = 2  # standard deviations


def costs(stages: dict, usual: dict) -> dict[str, float]:
    """A stage that was reused costs what it does among the `usual` ones."""
    stages = {name: usual.get(name, {}) | each for name, each in stages.items() if name not in FRAME}
    return {
        "cpu": sum(stage["cpu"] for stage in stages.values()),
        "bytes": sum(stage["pulled"] for name, stage in stages.items() if not name.startswith("score")),
        "peak": max(LEAST_PEAK, *(stage["peak"] for stage in stages.values())),
    }


def effects(lines: list[dict]) -> tuple[dict[str, dict[str, dict]], dict[str, float]]:
    """By change and job, quality less the mean over seeds, and costs as ratios. Then each job's noise."""
    controls, seeds, found = defaultdict(list), defaultdict(dict), defaultdict(dict)
    for line in (line for line in lines if "error" not in line):
        if line["change"] in SAME:
            controls[line["batch"]].append(line)
        if line["change"] == "same" or line["change"].startswith("seed="):
            seeds[line["job"]][line["change"]] = line["quality"]
    for line in lines:
        same, job = controls[line["batch"]], line["job"]
        if "error" in line or not same:
            found[line["change"]].setdefault(job, {"error": line.get("error", "no control")})
            continue
        usual = {
            name: {key: fmean(each["stages"][name][key] for each in same) for key in stage}
            for name, stage in same[0]["stages"].items()
        }
        before, after = costs(usual, {}), costs(line["stages"], usual)
        heads, has_moved = line.get("heads", {}), line["quality"] != same[0]["quality"]
        found[line["change"]][job] = {
            "binds": bool(line["differing"]) or line["change"] in SAME,
            "quality": line["quality"] - fmean(seeds[job].values()) if has_moved else 0,
            "head": min((heads[k] / same[0]["heads"][k] - 1 for k in heads), default=0),
            "seconds": (before["cpu"], after["cpu"]),
        } | {key: after[key] / before[key] for key in before}
    return found, {job: stdev(each.values()) if len(each) > 1 else 0 for job, each in seeds.items()}


def cells(jobs: dict[str, dict], noise: dict[str, float]) -> Iterator[str]:
    """The worst and the best job are those that are furthest beyond their own noise."""
    for sign in (1, -1):
        job = min(jobs, key=lambda job: sign * jobs[job]["quality"] + SURE * noise[job])
        yield f"{jobs[job]['quality']:+.3f} {job} ({noise[job]:.3f})"
    yield f"{min(each['head'] for each in jobs.values()):+.2f}"
    before, after = (sum(each["seconds"][i] for each in jobs.values()) for i in (0, 1))
    yield f"{after / before:.2f}"
    for key in ("cpu", "bytes", "peak"):
        yield " to ".join(f"{end(each[key] for each in jobs.values()):.2f}" for end in (min, max))


def table(lines: list[dict]) -> Iterator[str]:
    found, noise = effects(lines)
    yield "| change | binds | worst (noise) | best (noise) | head | CPU | of a job | bytes | memory |"
    yield "|---" * 9 + "|"
    for change, jobs in sorted(found.items()):
        bound = {job: each for job, each in jobs.items() if each.get("binds")}
        failed = sum("error" in each for each in jobs.values())
        count = f"{len(bound)}" + f", {failed} unfinished" * (failed > 0)
        yield f"| `{change}` | {count} | {' | '.join(cells(bound, noise) if bound else [''] * 7)} |"
