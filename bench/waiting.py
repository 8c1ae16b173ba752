"""`bench.teams` on a cluster of this box: where small jobs wait, and the CPU time outside the tasks.

    python -m bench.waiting DIR --points 3200000                      only loads the corpus, once
    python -m bench.waiting DIR --points 3200000 --at-once 12 --seconds 60
    python -m bench.waiting DIR --points 3200000 --pause m1 --per-hour 2400 --seconds 300

The cluster stays in DIR, and is stopped after each run. Unknown options go to `bench.teams`.
"""

import argparse
import json
import os
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

import medoid
from bench.cluster import command, load
from bench.corpus import Corpus
from medoid.cli.status import look

PARTITION, PAUSED_FOR = 200_000, 10


def cpu_by_role(processes: list[tuple[str, psutil.Process]]) -> Counter:
    spent, own = Counter(), os.sched_getaffinity(0)
    for role, process in processes:
        spent["keepers" if role == "etcd" != process.name() else role] += sum(process.cpu_times()[:2])
        if role == "node":
            spent["their system time"] += process.cpu_times().system
            spent["their event loops"] += sum(process.threads()[0][1:])
    spent["clients"] = sum(os.times()[2:4])
    spent["idle"] = sum(each.idle + each.iowait for n, each in enumerate(psutil.cpu_times(True)) if n in own)
    return spent


def watch_cores(busy: list[float]) -> None:
    own = os.sched_getaffinity(0)
    while True:
        busy.append(np.mean([each for n, each in enumerate(psutil.cpu_percent(5, True)) if n in own]))


def pause_now_and_then(teams: subprocess.Popen, machine: list[psutil.Process]) -> None:
    while True:
        for act in psutil.Process.suspend, psutil.Process.resume:
            with suppress(subprocess.TimeoutExpired):
                teams.wait(PAUSED_FOR)
            for process in machine:
                act(process)
        if teams.poll() is not None:
            return


def summarise(jobs: list[dict], spent: Counter) -> None:
    kinds = defaultdict(list)
    for job in jobs:
        kinds[job["kind"] + (f", k={job['k']}" if job["kind"] == "small" else "")].append(job)
    print("jobs; median and slowest seconds; mean CPU s; mean and most that the stages waited for turns")
    print("    and what each stage adds to the CPU s of the mean job of all kinds")
    for kind, alike in sorted(kinds.items()):
        seconds = [job["seconds"] for job in alike]
        _, cpu, waits = np.array([np.sum([each[:3] for each in j["stages"].values()], 0) for j in alike]).T
        figures = np.median(seconds), max(seconds), cpu.mean(), waits.mean(), waits.max()
        print(f"{kind:20}{len(alike):4}", *(f"{each:6.1f}" for each in figures))
        stages = sum(
            (Counter({name: each[1] for name, each in j["stages"].items()}) for j in alike), Counter()
        )
        print("   ", ", ".join(f"{name} {cpu / len(jobs):.1f}" for name, cpu in stages.most_common(5)))
    spent["tasks"] = sum(each[1] for job in jobs for each in job["stages"].values())
    print("CPU s for each job:", ", ".join(f"{role} {cpu / len(jobs):.2f}" for role, cpu in spent.items()))
    small = max((job for job in jobs if job["kind"].startswith("small")), key=lambda job: job["seconds"])
    print("the slowest small job:", {name: small[name] for name in ("k", "points", "fresh", "stages")})
    print(f"slowest small: {small['seconds']}")


def run(options: argparse.Namespace, rest: list[str]) -> None:
    found = [(each, psutil.Process(each.pid)) for each in look().processes]
    found += [(each, child) for each, process in found for child in process.children()]
    found += [(each, process.parent()) for each, process in found if process.name() == "etcd"]
    processes = list({process: (each.role, process) for each, process in found}.values())
    before, output = cpu_by_role(processes), options.folder / "teams.jsonl"
    corpus = f"--points={options.points}", f"--dim={options.dim}", f"--data-seed={options.data_seed}"
    arguments = ["big@v1", *corpus, *rest]
    threading.Thread(target=watch_cores, args=(busy := [],), daemon=True).start()
    with output.open("w") as lines:
        teams = subprocess.Popen([sys.executable, "-m", "bench.teams", *arguments], stdout=lines)
        pause_now_and_then(teams, [process for each, process in found if each.machine == options.pause])
    spent = cpu_by_role(processes)
    spent.subtract(before)
    lines = list(map(json.loads, output.read_text().splitlines()))
    print(*(line for line in lines if "jobs_an_hour" in line))
    print("percent busy in each 5 s:", *map(round, busy))
    summarise([line for line in lines if "stages" in line], spent)
    sys.exit(teams.returncode)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("--points", type=int, default=3_200_000)
    parser.add_argument("--dim", type=int, default=768)
    parser.add_argument("--data-seed", type=int, default=0)
    parser.add_argument("--partitions", type=int, help=f"by default of {PARTITION:,} rows each")
    parser.add_argument("--nodes", type=int, help="by default one for each core")
    parser.add_argument("--pause", metavar="MACHINE", help=f"for {PAUSED_FOR} s of every {2 * PAUSED_FOR}")
    parser.add_argument("--memory", help="by default 2G for each core")
    options, rest = parser.parse_known_args()
    cores = len(os.sched_getaffinity(0))
    os.environ["MEDOID_DIR"] = str(options.folder.absolute())
    command("up", "--nodes", options.nodes or max(cores, 4), "--memory", options.memory or f"{2 * cores}G")
    try:
        if not (loaded := options.folder / "loaded").exists():
            partitions = options.partitions or -(-options.points // PARTITION)
            collection = medoid.Client().create_collection(
                "big", dim=options.dim, partitions=partitions, vector_type="float16"
            )
            data = Corpus(options.points, options.dim, options.data_seed, "float16")
            load("big", data, writers=min(cores, 16))
            collection.snapshot("v1")
            time.sleep(20)  # for the merges that follow
            loaded.touch()
        if rest:
            run(options, rest)
    finally:
        command("down")


if __name__ == "__main__":
    main()
