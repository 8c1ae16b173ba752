"""Each stage's largest task: the memory that the plan states, and what it really takes.

    python -m experiments.task_memory corpus|cloud|tail ROWS DIM K PARTITIONS [OPTION=VALUE ...]
    python -m experiments.task_memory trap [FIELD=VALUE ...]

The task runs once more in a fork, on copies of its inputs, and its output is copied as a node would.
Options are the request's, and `given=N`, `target=N`, and `dtype=`. A trap's are a `Recipe`'s.
Both take `threads=`, and `memory=` in place of a task's 3 GB.
"""

import ast
import ctypes
import os
import re
import sys
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa

import medoid
from bench.corpus import Corpus
from bench.generators.traps import Recipe, Trap
from medoid.jobs import plan
from medoid.node.tasks.encoded import Encoded
from medoid.rows.ipc import decode_table, encode_table
from medoid.tree import costs

next_stage, run_task = plan.next_stage, plan.run_task
largest: dict[str, int] = {}
seconds: dict[str, list[float]] = defaultdict(list)


def copied(table: pa.Table) -> pa.Table:
    return decode_table(encode_table(table))


class Copies(Sequence):
    """Of a pull that the task makes piece by piece."""

    def __init__(self, tables: Sequence[pa.Table]) -> None:
        self._tables = tables

    def __len__(self) -> int:
        return len(self._tables)

    def __getitem__(self, part):
        return [copied(table) for table in self._tables[part]]

    def __iter__(self) -> Iterator[pa.Table]:
        return iter(self[:])


def resident(name: str) -> int:
    return int(re.search(rf"{name}:\s+(\d+)", Path("/proc/self/status").read_text())[1]) << 10


def planned(job, reports):
    if stage := next_stage(job, reports):
        largest[stage.name] = max(stage.tasks, key=lambda task: task.memory).index
    return stage


def measured(job, name, task, inputs):
    if task.index == largest[name]:
        if not (child := os.fork()):
            ctypes.CDLL(None).malloc_trim(0)
            Path("/proc/self/clear_refs").write_text("5")
            before, stated = resident("VmRSS"), [task.memory]
            type(inputs).require = lambda _, memory: stated.append(memory)
            later = {pull.name for pull in task.pulls if pull.in_pieces}
            pulled = {
                name: [Copies(tables) if name in later else list(map(copied, tables)) for tables in pulls]
                for name, pulls in inputs.pulled.items()
            }
            size = sum(table.nbytes for pulls in inputs.pulled.values() for pull in pulls for table in pull)
            output = run_task(job, name, task, replace(inputs, pulled=pulled, threads=1))
            assert Encoded.of(output).digest  # which reads the copy, so that its pages count
            read = 0 if inputs.share is None else inputs.share[: task.head].nbytes
            real = resident("VmHWM") - before + read
            print(
                f"  {name:11} stated {max(stated) / 1e9:5.2f} GB, real {real / 1e9:5.2f}, "
                f"pulled {size / 1e9:.2f}, output {output.table.nbytes / 1e9:.2f}",
                flush=True,
            )
            os._exit(0)
        os.waitpid(child, 0)
    began = time.thread_time()
    output = run_task(job, name, task, inputs)
    seconds[name].append(time.thread_time() - began)
    return output


def ordinary(kind: str, rows: int, dim: int, k: int, partitions: int, threads: int, **options):
    dtype = options.pop("dtype", "float32" if dim == 64 else "float16")
    vectors, rng = np.empty((rows, dim), dtype), np.random.default_rng(0)
    corpus, topics = Corpus(rows, dim), rng.standard_normal((50_000, dim), np.float32)
    for start in range(0, rows, 20_000):
        count = min(20_000, rows - start)
        part = corpus[start : start + count] if kind == "corpus" else rng.standard_normal((count, dim), "f4")
        if kind == "tail":
            part = 0.6 * part + topics[(len(topics) ** rng.random(count)).astype(int) - 1]
        vectors[start : start + count] = part
    if target := options.pop("target", 0):
        options |= {"candidates": f"row >= {target}", "represent": f"row < {target}"}
    if given := options.pop("given", 0):
        options["given"] = np.arange(given)
    points = medoid.Points(
        vectors, attributes={"row": np.arange(rows)}, partitions=partitions, threads=threads
    )
    return points.select(k, **options)


if __name__ == "__main__":
    print(*sys.argv[1:], flush=True)
    plan.next_stage, plan.run_task = planned, measured
    pairs = (word.split("=") for word in sys.argv[2:] if "=" in word)
    options = {name: text if text[0].isalpha() else ast.literal_eval(text) for name, text in pairs}
    threads, costs.USUAL_MEMORY = options.pop("threads", 2), int(options.pop("memory", costs.USUAL_MEMORY))
    if sys.argv[1] == "trap":
        share, result = Trap(Recipe(**options)).run(threads)
        print(f"  share of the planted value {share:.3f}")
    else:
        result = ordinary(sys.argv[1], *(int(float(word)) for word in sys.argv[2:6]), threads, **options)
    print(f"  value {result.value:,.0f}")
    for stage in result.trace:
        if stage.reason and (times := seconds[stage.name]):
            print(
                f"  {stage.name}: {len(times)} tasks, {sum(times):.0f} s, median {np.median(times):.1f}, "
                f"most {max(times):.1f}; {stage.picks:,} picks, {stage.demand:,} demand; {stage.reason}"
            )
