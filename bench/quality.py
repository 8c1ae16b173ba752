"""Gap closed, (value - random) / (exact greedy - random), for medoid and its peers.

    python -m bench.quality                                   the whole suite
    python -m bench.quality --size small --objective cosine   a quick part
    python -m bench.quality --size large --data held-out --variant region   jobs through the whole tree
    python -m bench.quality --part 0/8 --json part0.json      one of eight machines' shares
    python -m bench.quality --merge part*.json --plot docs/quality.png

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
from bench import check
from bench.harness import gaps, store, suite
from bench.harness.suite import Case

ROUTINGS = ("region", "hash")  # the default first
VARIANTS = [routing + scaled for routing in ROUTINGS for scaled in ("", "-scaled")]
# Mergers get their picks by hash, so their loads vary around the mean.
CAPACITY_SLACK = 1.25


def measure(case: Case, variants: list[str], seed: int, cores: int) -> dict:
    vectors = suite.load_large(case.data) if case.data.large else case.data.load()
    partitions = case.partitions(len(vectors))
    attributes = {"w": case.weights(len(vectors))} if case.twist else {}
    points = medoid.Points(vectors, attributes=attributes, partitions=partitions, threads=cores)
    runs = {}
    for variant in variants:
        routing, _, scaled = variant.partition("-")
        capacity = math.ceil(CAPACITY_SLACK * case.root_input(len(vectors))) if scaled else None
        result = points.select(
            case.k, seed=seed, routing=routing, merge_capacity=capacity, **case.request(len(vectors))
        )
        if not runs:
            check.require(result, case.k, case.value(vectors, np.array(result.ids), cores))
        runs[variant] = {"value": result.value, "seconds": result.seconds, "rounds": result.rounds}
    return {
        "data": case.data.name,
        "fingerprint": store.fingerprint(vectors),
        "held_out": case.data.held_out,
        "objective": case.objective_name,
        "label": case.label,
        "k": case.k,
        "partitions": partitions,
        "runs": runs,
    }


def measure_all(cases: list[Case], variants: list[str], seed: int, cores: int) -> Iterator[dict]:
    """Small jobs run side by side on a core each, then large ones in turn on all the cores."""
    small = [case for case in cases if not case.data.large]
    yield from Parallel(cores, return_as="generator")(delayed(measure)(c, variants, seed, 1) for c in small)
    yield from (measure(case, variants, seed, cores) for case in cases if case.data.large)


def part_of(cases: list[Case], part: str) -> list[Case]:
    """Dealt out from the largest down, so that the parts take about as long."""
    index, count = map(int, part.split("/"))
    if not 0 <= index < count:
        sys.exit(f"--part takes I/N with I from 0 to N - 1, not {part}")
    largest_first = sorted(cases, key=lambda case: (case.data.large, case.data.size, case.k), reverse=True)
    return largest_first[index::count]


def read_parts(paths: list[Path], cases: list[Case]) -> Iterator[dict]:
    rows = {(row["data"], row["label"]): row for path in paths for row in json.loads(path.read_text())}
    keys = [(case.data.name, case.label) for case in cases]
    if missing := [" ".join(key) for key in keys if key not in rows]:
        print(f"MISSING from the parts: {len(missing)} jobs, the first being {missing[0]}")
    return iter([rows[key] for key in keys if key in rows])


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    suite.add_filters(parser)
    parser.add_argument("--variant", nargs="+", choices=VARIANTS, default=VARIANTS)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--cores", type=int, default=effective_n_jobs(-1))
    parser.add_argument("--part", metavar="I/N", help="run only this share of the jobs; I counts from 0")
    parser.add_argument("--json", type=Path, help="also write the values to this file, after each job")
    parser.add_argument("--merge", nargs="+", type=Path, help="run nothing, and report on these --json files")
    parser.add_argument("--plot", type=Path, help="also draw the figures to this image")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    cases = [case for found in suite.chosen(options).values() for case in found]
    if options.part:
        cases = part_of(cases, options.part)
    elif lacking := [case for case in cases if not store.has_yardstick(case)]:
        print(f"Left out: {len(lacking)} jobs with no stored greedy value (see bench.peers)")
        cases = [case for case in cases if case not in lacking]
    if options.merge:
        source = read_parts(options.merge, cases)
    else:
        source = measure_all(cases, options.variant, options.seed, options.cores)

    print(gaps.heading(options.variant))
    rows = []
    for row in source:
        rows.append(row | gaps.closed(row))
        print(gaps.job_line(rows[-1], options.variant), flush=True)
        if options.json:
            options.json.write_text(json.dumps(rows, indent=1))
    print("", *gaps.summary(rows, options.variant), sep="\n")
    if options.plot:
        from bench.harness.plot import plot_quality

        plot_quality(rows, options.variant, options.plot)


if __name__ == "__main__":
    main()
