"""Many runs, each on a cluster of its own, and each checked.

    python -m tests.faults.campaign FOLDER --seeds 1-8

Every fourth seed overlaps its faults, every third ends with a restore, four in eight are --wide,
two in five --shrunk, and three in seven have --extremes.
FOLDER/seed-N keeps a run's history, logs and report. Other options go to tests.faults.run.
"""

import argparse
import os
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.faults.checker import Report, check, faults_during, waits
from tests.faults.history import read_history

ROOT = Path(__file__).parents[2]


def run_and_check(folder, seed, options, *, overlap=False, workers=1):
    """The report and the history of a run with these options. One that breaks off is a violation too."""
    folder.mkdir(parents=True)
    command = [sys.executable, "-m", "tests.faults.run", folder, "--seed", seed, *options]
    command += ["--overlap"] * overlap
    with (folder / "run.log").open("w") as log:
        process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, cwd=ROOT)
        try:
            process.wait()
        finally:
            # `unshare` ignores SIGTERM, and takes its namespaces' processes along when it is killed.
            process.kill() if _is_unshare(process) else process.terminate()
            process.wait()
    ops = read_history(folder / "history.jsonl") if (folder / "history.jsonl").exists() else []
    report = check(ops, single_faults=not overlap, workers=workers) if ops else Report()
    if process.returncode:
        ending = (folder / "run.log").read_text()[-3000:]
        report.add("heals", {"op": 0, "start": 0}, f"the run in {folder} broke off:\n{ending}")
    (folder / "report.txt").write_text(f"{report}\n")
    return report, ops


def _is_unshare(process):
    return process.poll() is None and Path(f"/proc/{process.pid}/comm").read_text() == "unshare\n"


def summary(histories):
    """For each fault that struck alone, the longest insert wait; and the stages at which faults struck."""
    counts, stages, longest = Counter(), Counter(), defaultdict(float)
    for ops in histories:
        faults = [op for op in ops if op["kind"] == "fault"]
        stages.update(fault["stage"] or "between" for fault in faults)
        counts.update(tuple(fault["fault"].split()[:2]) for fault in faults)
        for seconds, insert in waits(ops):
            during = faults_during(faults, insert)
            if during and all(len(faults_during(faults, fault)) == 1 for fault in during):
                key = tuple(during[0]["fault"].split()[:2])
                longest[key] = max(longest[key], seconds)
    lines = [
        f"{counts.total()} faults; by stage: {dict(stages)}",
        "fault, target, count, longest insert wait",
    ]
    return "\n".join(
        lines + [f"{a:17} {b:12} {counts[a, b]:3} {longest[a, b]:6.2f} s" for a, b in sorted(counts)]
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seeds", default="1-8", help="a range, or one seed")
    parser.add_argument("--parallel", type=int, default=max(1, os.cpu_count() // 8))
    args, options = parser.parse_known_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    first, _, last = args.seeds.partition("-")

    def one(seed):
        folder = args.folder.resolve() / f"seed-{seed}"
        own = (
            options
            + ["--restore"] * (seed % 3 == 0 and "--racks" not in options)
            + ["--wide"] * (seed // 4 % 2)
        )
        own += ["--shrunk"] * (seed % 5 < 2) + ["--extremes"] * (seed % 7 < 3)
        report, ops = run_and_check(folder, seed, own, overlap=seed % 4 == 0, workers=3)
        print(f"\nseed {seed}\n{report}", flush=True)
        return report, ops

    with ThreadPoolExecutor(args.parallel) as pool:
        reports, histories = zip(*pool.map(one, range(int(first), int(last or first) + 1)), strict=True)
    violations = sum(len(report.violations) for report in reports)
    print(f"\n{summary(histories)}\n{violations} violations")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
