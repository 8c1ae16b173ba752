"""What each kind of select would take on many machines: every stage's CPU seconds, and its longest task's.

    python -m experiments.lone_tasks ROWS K PARTITIONS [KIND ...]

Each task has one thread. The *path* is the sum of the longest tasks, which no number of machines shortens.
"""

import sys
import time
from collections import defaultdict
from dataclasses import replace

import numpy as np

import medoid
from bench.corpus import Corpus
from medoid.jobs import plan

seconds, held = defaultdict(list), defaultdict(int)


def timed(job, stage, task, inputs, run=plan.run_task):
    began = time.thread_time()
    output = run(job, stage, task, replace(inputs, threads=1))
    seconds[stage].append(time.thread_time() - began)
    held[stage] += output.table.nbytes
    return output


def main(rows: int, k: int, partitions: int, names: list[str]) -> None:
    data, ids = Corpus(rows, 64, 0, "float16"), np.arange(rows)
    attributes = data.attributes(ids) | {"half": ids * 2 // rows}
    points = medoid.Points(data[:], attributes=attributes, partitions=partitions)
    kinds = {
        "plain": {},
        "coverage": {"objective": "coverage", "threshold": "auto"},
        "most-stay": {"min_gain": rows / k / 100},
        "half-stay": {"min_gain": rows / k / 15},
        "few-stay": {"min_gain": rows / k / 2},
        "2-groups": {"balance": "half"},
        "40-groups": {"stratify": "source"},
        "target": {"represent": "day >= 200", "candidates": "day < 200"},
        "other-target": {"represent": "half = 1", "candidates": "half = 0"},
        "given": {"given": ids[:: rows // k]},
    }
    plan.run_task = timed
    for name in names or kinds:
        seconds.clear()
        held.clear()
        result = points.select(k, **kinds[name])
        own = {stage: each for stage, each in seconds.items() if stage not in ("draw", "frame")}
        stages = (
            f"{stage} {sum(each):.1f}/{max(each):.1f}" for stage, each in own.items() if sum(each) > 0.5
        )
        print(
            f"{name}: {len(result.ids):,} picks worth {result.value:,.0f}, at random "
            f"{result.random_value_estimate:,.0f}; {sum(map(sum, own.values())):.0f} CPU s, path "
            f"{sum(map(max, own.values())):.1f} s, outputs {sum(map(held.get, own)) / 1e6:,.0f} MB:",
            ", ".join(stages),
            flush=True,
        )


if __name__ == "__main__":
    main(*(int(float(word)) for word in sys.argv[1:4]), sys.argv[4:])
