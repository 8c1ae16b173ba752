"""Judges the selection tree against greedy and the earlier releases. The README here has the method.

python -m bench.panel                        the tuning half
python -m bench.panel --quick                a part of it, in about ten CPU minutes
python -m bench.panel 'tail*' cloud-k5000    jobs by name or pattern
python -m bench.panel --held-out             the other half, for final figures only
python -m bench.panel --long                 also 20M rows, and the main job at 200M
python -m bench.panel --cliffs               what given points, a small k and coverage cost
"""

import argparse
import json
import os
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator
from fnmatch import fnmatch
from pathlib import Path

import psutil

from bench.panel import cliffs, report, yardsticks
from bench.panel.jobs import HELD_OUT, LONG, TUNING, Job
from bench.panel.measure import METHODS, measure
from bench.panel.pool import Call, run_all

MOST_THREADS = 8


def parse_options(arguments: list[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("patterns", nargs="*", metavar="JOB", help="names or patterns; by default, all")
    add("--skip", nargs="+", default=[], metavar="JOB", help="leave these out")
    part = parser.add_mutually_exclusive_group()
    for name in ("--held-out", "--long", "--cliffs"):
        part.add_argument(name, action="store_true")
    add("--quick", action="store_true", help="fewer jobs, without heads")
    add("--no-heads", action="store_true", help="skip the small jobs that a list's head is compared with")
    add("--synthetic", action="store_true", help="skip the real embeddings, which take models to make")
    add("--list", action="store_true", help="only list the jobs")
    add("--cores", type=int, default=len(os.sched_getaffinity(0)))
    add("--memory", type=float, default=0.8 * psutil.virtual_memory().available / 1e9, metavar="GB")
    add("--threads", type=int, help="for each run; by default 1, or more if cores would be idle")
    add("--exact", action="store_true", help="check even large jobs on every row")
    add("--json", type=Path, metavar="FILE", help="write a line for each run")
    add("--read", nargs="+", type=argparse.FileType(), help="run nothing, and report on these --json files")
    add("--method", choices=METHODS, default="medoid")
    add("--store", metavar="LABEL", help="keep the figures as a yardstick: random, greedy or a release")
    add("--missing", action="store_true", help="with --store: only the jobs that lack that yardstick")
    return parser.parse_args(arguments)


def chosen(options: argparse.Namespace) -> list[Job]:
    jobs = HELD_OUT if options.held_out else cliffs.CLIFFS if options.cliffs else TUNING + LONG * options.long
    for pattern in options.patterns:
        if not any(fnmatch(job.name, pattern) for job in jobs):
            sys.exit(f"no job matches {pattern!r}; see --list")
    return [
        job
        for job in jobs
        if any(fnmatch(job.name, pattern) for pattern in options.patterns or ["*"])
        and not any(fnmatch(job.name, pattern) for pattern in options.skip)
        and (job.quick or not options.quick)
        and not (job.data.is_real and options.synthetic)
    ]


def seeds_of(job: Job, method: str) -> range:
    return job.seeds if method == "medoid" else range(1)


def calls_for(jobs: list[Job], options: argparse.Namespace, stored: dict[str, dict]) -> Iterator[Call]:
    """The longest first, so that the cores end together."""

    def last(job: Job, key: str, default: float) -> float:
        return stored.get(job.name, {}).get(report.RELEASES[-1], {}).get(key, default)

    jobs = sorted(jobs, key=lambda job: -last(job, "cpu", job.data.bytes * job.k**0.5 / 1e9))
    runs = [(job, seed) for job in jobs for seed in seeds_of(job, options.method)]
    # Threads add CPU time, and not to all jobs alike, so cliffs are timed on one.
    spare = 1 if options.cliffs else min(MOST_THREADS, max(1, options.cores // max(1, len(runs))))
    for job, seed in runs:
        is_wide = job.data.is_streamed or options.method == "greedy"
        threads = options.threads or (
            min(options.cores, max(MOST_THREADS, job.rows // 2_500_000)) if is_wide else spare
        )
        memory = last(job, "peak_memory", 3 * job.data.bytes + 2e9) + 0.5e9 * (threads - 1)
        label = {"job": job.name, "method": options.method, "seed": seed, "threads": threads}
        yield Call(measure, (options.method, job, seed, threads, options.exact), label, threads, memory)


def logged(lines: Iterable[dict], path: Path | None) -> Iterator[dict]:
    with open(path or os.devnull, "w") as file:
        for line in lines:
            print(json.dumps(line), file=file, flush=True)
            yield line


def finished(jobs: list[Job], lines: Iterable[dict]) -> Iterator[dict]:
    """Each job's figures, once all its seeds are in."""
    named, runs = {job.name: job for job in jobs}, defaultdict(dict)
    for line in lines:
        if job := named.get(line["job"]):
            runs[job.name][line["seed"]] = line
            if len(runs[job.name]) == len(seeds_of(job, line["method"])):
                yield report.mean_of(list(runs[job.name].values()))


def main(arguments: list[str] | None = None) -> int:
    options = parse_options(arguments)
    jobs, stored = chosen(options), yardsticks.read()
    if options.list:
        for job in jobs:
            print(f"{job.name:22} {job.rows:11,} x {job.data.stream.dim:<3}  k = {job.k:<6,}", end="  ")
            print(f"{job.partitions:5,} partitions  {' '.join(job.request())}")
        return 0
    has_heads = not (options.quick or options.no_heads or options.method == "greedy")
    with_heads = jobs + [head for job in jobs for head in job.head_jobs() if has_heads]
    if options.missing:
        with_heads = [job for job in with_heads if options.store not in stored.get(job.name, {})]
        jobs = [job for job in jobs if job in with_heads]
    if options.read:
        lines = (json.loads(line) for file in options.read for line in file)
    else:
        lines = run_all(list(calls_for(with_heads, options, stored)), options.cores, options.memory * 1e9)

    print(report.HEADING, flush=True)
    rows = {}
    for figures in finished(with_heads, logged(lines, options.json)):
        name = figures["job"]
        if options.store:
            yardsticks.store(options.store, name, figures)
        rows[name] = report.compared(figures, stored.get(name, {}))
        if "@" not in name or "error" in figures:
            print(report.job_line(rows[name]), flush=True)
    ended = [rows.get(job.name, {"job": job.name, "error": "not run"}) for job in jobs]
    judged = cliffs.lines(ended) if options.cliffs else report.summary(ended)
    print("", *report.head_lines(jobs, rows, stored), *judged, sep="\n")
    return int(any("error" in row for row in [*ended, *rows.values()]))


if __name__ == "__main__":
    sys.exit(main())
