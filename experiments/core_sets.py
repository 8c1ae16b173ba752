"""The tree at any size on one box, with other tuning numbers: bytes, seconds and quality side by side.

    python -m experiments.core_sets ROWS K PARTITIONS [NAME=VALUE ...] [/ NAME=VALUE ...] ...

The real tasks run in a pool of processes, on shares of `bench.corpus` that are generated as they are needed.
Settings after a slash are tried on the same leaves. The value is estimated on a million points or, with
`exact=1`, summed over all. `data=FILE.npy` or `data=tail`, `dim=` and the request's options may be given too.
"""

import ast
import os
import sys
import time
from functools import partial
from multiprocessing import Pool

import numpy as np
import pyarrow as pa

from bench.corpus import Corpus
from bench.generators.topics import LongTail
from medoid.greedy.tuning import TUNING as GREEDY
from medoid.jobs.kinds import resolve
from medoid.jobs.parts import unpack
from medoid.jobs.regions import framing
from medoid.jobs.request import Request, objective_of
from medoid.jobs.select import route
from medoid.jobs.tasks import Inputs, Job, Output, Stage, by_name
from medoid.kernels.exact import cover
from medoid.rows.placement import mix
from medoid.rows.schema import HASH, ID, VECTOR, Schema, from_matrix, to_matrix
from medoid.tree.tuning import TUNING

CORES = len(os.sched_getaffinity(0))
ROWS, K, PARTITIONS = (int(float(word)) for word in sys.argv[1:4])
TRIALS = [dict(word.split("=") for word in trial.split()) for trial in " ".join(sys.argv[4:]).split(" / ")]
FILE, DIM = TRIALS[0].pop("data", None), int(TRIALS[0].pop("dim", 64))
IS_EXACT = TRIALS[0].pop("exact", None)
STREAM = {None: Corpus, "tail": LongTail}.get(FILE)
DATA = STREAM(ROWS, DIM, 0, "float32" if DIM == 64 else "float16") if STREAM else np.load(FILE, mmap_mode="r")
DEALT = None if STREAM else np.random.default_rng(0).permutation(ROWS)
outputs: dict[str, list[Output]] = {}


def share(partition: int) -> pa.Table:
    ids = np.arange(partition, ROWS, PARTITIONS) if DEALT is None else DEALT[partition::PARTITIONS]
    ids = ids[np.argsort(mix(ids, 1))]
    return pa.table({ID: ids, HASH: mix(ids, 1), VECTOR: from_matrix(np.asarray(DATA[ids]))})


def run_task(index: int) -> tuple[Output, float, float, int]:
    task = stage.tasks[index]
    pulled = [
        [out.slice(pull.buckets) for out in outputs[pull.stage][slice(*pull.tasks)]] for pull in task.pulls
    ]
    rows = None if task.partition is None else share(task.partition)
    inputs = Inputs(
        rows, by_name(task.pulls, pulled), {"frame": frame}, min(CORES, 8) if len(stage.tasks) == 1 else 1
    )
    cpu, wall = time.process_time(), time.time()
    output = (framing if job.kind == "frame" else route).run_task(job, stage.name, task, inputs)
    cpu, wall = time.process_time() - cpu, time.time() - wall
    return output, cpu, wall, sum(table.nbytes for pull in pulled for table in pull)


def run(planner: object) -> Output:
    global stage
    while "root" not in outputs and (
        stage := planner.next_stage(job, {name: [o.report for o in outs] for name, outs in outputs.items()})
    ):
        if len(stage.tasks) == 1:
            done = [run_task(0)]
        else:
            with Pool(CORES) as pool:
                done = pool.map(run_task, range(len(stage.tasks)), 1)
        outputs[stage.name], cpu, wall, pulled = zip(*done, strict=True)
        print(
            f"  {stage.name:6}{len(done):5} tasks {sum(cpu):7.1f} CPU s, median {np.median(cpu):.2f}, "
            f"most {max(cpu):.2f}, slowest {max(wall):5.2f} s, pulled "
            f"{sum(pulled) / 1e6:6,.0f} MB, {stage.picks:,} picks, {stage.demand:,} demand",
            flush=True,
        )
    return next(reversed(outputs.values()))[0]


def value(picks: np.ndarray) -> float:
    return cover(objective_of(job.request), probes, picks, None, CORES).gains.sum() * ROWS / len(probes)


def share_value(picks: np.ndarray, partition: int) -> float:
    return cover(objective_of(job.request), to_matrix(share(partition)[VECTOR]), picks, None, 1).gains.sum()


def exact_value(picks: np.ndarray) -> float:
    with Pool(CORES) as pool:
        return sum(pool.map(partial(share_value, picks), range(PARTITIONS)))


def tune(settings: dict[str, str]) -> dict[str, object]:
    """Returns the settings that belong to the request."""
    values = {name: text if text.isalpha() else ast.literal_eval(text) for name, text in settings.items()}
    for tuning in TUNING, GREEDY:
        for name in values.keys() & vars(tuning).keys():
            object.__setattr__(tuning, name, values.pop(name))
    return values


if __name__ == "__main__":
    stage: Stage
    options, frame = tune(TRIALS[0]), None
    probes = np.asarray(
        DATA[np.sort(np.random.default_rng(1).choice(ROWS, min(ROWS, 1_000_000), replace=False))]
    )
    schema = Schema(dim=probes.shape[1], vector_type=probes.dtype.name)
    rows = tuple(len(range(partition, ROWS, PARTITIONS)) for partition in range(PARTITIONS))
    job = Job(kind="frame", request=Request(), schema=schema, rows=rows)
    frame = run(framing).table
    outputs.clear()
    job = Job(
        kind="select", request=resolve(Request(k=K, **options), "select", schema), schema=schema, rows=rows
    )
    print(f"random: {value(np.asarray(DATA[np.random.default_rng(2).choice(ROWS, K, replace=False)])):,.0f}")
    for trial in TRIALS:
        tune(trial)
        for name, picks in unpack(run(route).table).items():
            print(
                f"{trial} {name}: {(exact_value if IS_EXACT else value)(to_matrix(picks[VECTOR])):,.0f}",
                flush=True,
            )
        del outputs["root"]
        outputs.pop("merge", None)
