"""Gap closed, (value - random) / (exact greedy - random), for medoid and its peers.

    python -m bench.quality                                   the whole suite
    python -m bench.quality --size small --objective cosine   a quick part
    python -m bench.quality --plot docs/quality.png

A variant is a routing with the default merge capacity or, as "-scaled", with one cut down until the tree has
the proportions that it has at full size. The first variant's value is checked independently in each job.
"""

import argparse
import json
import math
import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from joblib import Parallel, delayed, effective_n_jobs

import medoid
from bench import check, peers, suite
from bench.suite import Case
from medoid.selection.request import DEFAULT_ROUTING

ROUTINGS = sorted(("hash", "region"), key=lambda routing: routing != DEFAULT_ROUTING)
VARIANTS = [routing + scaled for routing in ROUTINGS for scaled in ("", "-scaled")]
PEERS = ("sample", "kmeans", "papers")
# Mergers get their picks by hash, so their loads vary around the mean.
CAPACITY_SLACK = 1.25


def measure(case: Case, variants: list[str], seed: int, cores: int) -> dict:
    vectors = case.data.load()
    values = peers.stored(case.data.name, peers.fingerprint(vectors)).get(case.label, {})
    if not {"greedy", "random"} <= values.keys():
        raise SystemExit(f"the data has changed: run python -m bench.peers --data {case.data.name}")
    partitions = case.partitions(len(vectors))
    points = medoid.Points(vectors, partitions=partitions, threads=cores)
    runs = {}
    for variant in variants:
        routing, _, scaled = variant.partition("-")
        capacity = math.ceil(CAPACITY_SLACK * case.root_input(len(vectors))) if scaled else None
        result = points.select(case.k, seed=seed, routing=routing, merge_capacity=capacity, **case.objective)
        if not runs:
            checked = check.value(vectors, vectors[result.ids], workers=cores, **case.objective)
            check.require(result, case.k, checked)
        values[variant] = result.value
        runs[variant] = {"seconds": result.seconds, "rounds": result.rounds}
    gap = values["greedy"] - values["random"]
    return {
        "data": case.data.name,
        "held_out": case.data.held_out,
        "objective": case.objective_name,
        "k": case.k,
        "partitions": partitions,
        "random_share": values["random"] / values["greedy"],
        "gap_closed": {name: (value - values["random"]) / gap for name, value in values.items()},
        "runs": runs,
    }


def measure_all(cases: list[Case], variants: list[str], seed: int, cores: int) -> Iterator[dict]:
    """Small jobs run side by side on a core each, then large ones in turn on all the cores."""
    small = [case for case in cases if not case.data.large]
    yield from Parallel(cores, return_as="generator")(delayed(measure)(c, variants, seed, 1) for c in small)
    yield from (measure(case, variants, seed, cores) for case in cases if case.data.large)


def line(start: str, cells: list[str]) -> str:
    return f"{start:<49}" + "".join(f"{cell:>{max(8, len(cell) + 1)}}" for cell in cells)


def job_line(row: dict, variants: list[str]) -> str:
    gaps = row["gap_closed"]
    start = f"{row['data']:<16}{row['objective']:<9}{row['k']:>6}"
    start += f"{row['partitions']:>7}{row['random_share']:>11.3f}"
    cells = [f"{gaps[peer]:.3f}" if peer in gaps else "-" for peer in PEERS]
    cells += [
        f"{gaps[v]:.3f} {row['runs'][v]['rounds']}r {row['runs'][v]['seconds']:5.1f}s" for v in variants
    ]
    return line(start, cells)


def summary_lines(rows: list[dict], variants: list[str]) -> Iterator[str]:
    for title, held_out in ("tuning", False), ("held out", True):
        for name in (*PEERS, *variants):
            found = [row for row in rows if row["held_out"] == held_out and name in row["gap_closed"]]
            if found:
                gaps = np.array([row["gap_closed"][name] for row in found])
                worst = found[gaps.argmin()]
                yield (
                    f"{title:<9}{name:<14}{len(gaps):>3} jobs, median {np.median(gaps):.3f}, "
                    f"{(gaps < 0.9).sum():>2} under 0.90, worst {gaps.min():.3f} "
                    f"({worst['data']} {worst['objective']} k={worst['k']})"
                )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    suite.add_filters(parser)
    parser.add_argument("--variant", nargs="+", choices=VARIANTS, default=VARIANTS)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--cores", type=int, default=effective_n_jobs(-1))
    parser.add_argument("--json", type=Path, help="also write every figure to this file")
    parser.add_argument("--plot", type=Path, help="also draw the figures to this image")
    options = parser.parse_args()
    wanted = [case for found in suite.chosen(options).values() for case in found]
    cases = [case for case in wanted if peers.has_yardstick(case)]
    if len(cases) < len(wanted):
        print(f"Left out: {len(wanted) - len(cases)} jobs with no stored greedy value (see bench.peers)")
    if not cases:
        sys.exit("no job to run")
    for data in {case.data for case in cases}:
        data.source()  # real data is built once, before the workers all ask for it

    heading = f"{'data':<16}{'objective':<9}{'k':>6}{'parts':>7}{'random/gr.':>11}"
    print(line(heading, [*PEERS, *(f"{variant:>15}" for variant in options.variant)]))
    rows = []
    for row in measure_all(cases, options.variant, options.seed, options.cores):
        print(job_line(row, options.variant), flush=True)
        rows.append(row)
    print("", *summary_lines(rows, options.variant), sep="\n")
    if options.json:
        options.json.write_text(json.dumps(rows, indent=1))
    if options.plot:
        from bench.plot import plot_quality

        plot_quality(rows, options.variant, PEERS, options.plot)


if __name__ == "__main__":
    main()
