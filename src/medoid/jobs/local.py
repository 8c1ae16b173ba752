"""Runs a job in this process, with the same plan and the same tasks as a cluster."""

import os
import tempfile
from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import partial

import msgspec
import psutil
import pyarrow as pa

from medoid.errors import TooLarge
from medoid.jobs import blas, plan
from medoid.jobs.kinds import kind_named, resolve
from medoid.jobs.memos import InMemory, Memos
from medoid.jobs.request import Request
from medoid.jobs.score.warm import is_refresh
from medoid.jobs.shares import guests
from medoid.jobs.tasks import Inputs, Job, Once, Output, Stage, Task, by_name
from medoid.kernels.threads import map_in_threads
from medoid.rows.ipc import decode_table, write_table

_LOCKED_SECONDS = 0.008
_LEAST_FREE = 1 << 30
_LEAST_ON_DISK = 1 << 20

Shares = Callable[[int], pa.Table]


@blas.on_one_thread()
def run(
    job: Job,
    shares: Shares,
    attachments: Mapping[str, pa.Table] | None = None,
    threads: int | None = None,
    on_stage: Callable[[Stage], None] | None = None,
    on_task: Callable[[], None] = lambda: None,
    memos: Memos | None = None,
) -> Output:
    """The job's result: if its last stage has several tasks, their tables in one.

    The request is resolved, `job.attachments` is filled in, and a job without a "frame" attachment makes its
    own if a task needs one. `on_stage` is called as each stage starts. `shares`, and `on_task` as each task
    ends, are called from any thread. `memos` may serve several jobs.
    """
    threads = threads or usable_cores()
    tables = dict(attachments or {})
    job = msgspec.structs.replace(job, request=resolve(job.request, job.kind, job.schema))
    lists = {name: len(table) for name, table in tables.items() if name != "frame"}
    job = msgspec.structs.replace(job, attachments=lists)
    plan.largest_sure_stage(job)  # refuses before any work is done
    if memos is None and is_refresh(job):
        memos = InMemory(psutil.virtual_memory().available / 4)
    checkpoints = {*kind_named(job.kind).checkpoints, guests.NAME}

    reports: dict[str, list[bytes]] = {}
    outputs: dict[str, list[Output]] = {}
    held: list[int] = []

    def run_task(stage: Stage, sharing: tuple[int, int], once: Once, task: Task) -> Output:
        if psutil.virtual_memory().available < min(task.memory, _LEAST_FREE):
            raise TooLarge(
                f"this machine's memory ran out in the stage {stage.name!r}; free some, set "
                "TMPDIR to a disk with more room, or run the job on a cluster"
            )
        pulled = (
            [output.slice(pull.buckets) for output in outputs[pull.stage][slice(*pull.tasks)]]
            for pull in task.pulls
        )
        inputs = Inputs(
            share=None if task.partition is None else shares(task.partition),
            pulled=by_name(task.pulls, pulled),
            attachments={name: tables[name] for name in task.attachments},
            threads=_threads_for(task.index, len(stage.tasks), *sharing),
            once=once,
            shares=shares if task.borrows else None,
            memos=memos,
        )
        output = plan.run_task(job, stage.name, task, inputs)
        on_task()
        if (size := output.table.nbytes) >= _LEAST_ON_DISK:
            if sum(held) + size > psutil.virtual_memory().available:  # so outputs take half at most
                return _on_disk(output)
            held.append(size)
        return output

    while (stage := plan.next_stage(job, reports)) is not None:
        if "frame" not in tables and any("frame" in task.attachments for task in stage.tasks):
            tables["frame"] = frame_of(job, shares, threads, on_stage)
        if on_stage is not None:
            on_stage(stage)
        sharing = _workers(stage, threads)
        last = outputs[stage.name] = map_in_threads(
            partial(run_task, stage, sharing, Once()), stage.tasks, sharing[0]
        )
        reports[stage.name] = [output.report for output in last]
        if stage.name in checkpoints:
            for name in outputs.keys() - checkpoints:
                del outputs[name]
            held.clear()
    whole = last[0] if len(last) == 1 else Output(pa.concat_tables(output.table for output in last))
    if figures := kind_named(job.kind).figures:
        return replace(whole, report=msgspec.msgpack.encode(figures(job, [each.report for each in last])))
    return whole


def frame_of(
    job: Job, shares: Shares, threads: int | None, on_stage: Callable[[Stage], None] | None
) -> pa.Table:
    frame_job = Job(kind="frame", request=Request(), schema=job.schema, rows=job.rows)
    return run(frame_job, shares, None, threads, on_stage).table


def _on_disk(output: Output) -> Output:
    """In a file that goes when the table does, unless the disk has no room."""
    try:
        with tempfile.NamedTemporaryFile(prefix="medoid-") as file:
            with pa.OSFile(file.name, "wb") as sink:
                write_table(output.table, sink)
            with pa.memory_map(file.name) as mapped:
                return replace(output, table=decode_table(mapped.read_buffer()))
    except OSError:
        return output


def _workers(stage: Stage, threads: int) -> tuple[int, int]:
    """How many tasks run at once, and the threads that they share."""
    # Short tasks mostly hold the interpreter's lock. More threads would only pass it back and forth.
    threads = min(threads, 1 + int(max(task.seconds for task in stage.tasks) / _LOCKED_SECONDS))
    room = psutil.virtual_memory().available // 2 // max(1, *(task.memory for task in stage.tasks))
    return max(1, min(threads, room)), threads


def _threads_for(index: int, tasks: int, workers: int, threads: int) -> int:
    """An equal part each, but the tasks of the last wave share out the cores that would be idle.

    Their parts are rounded up, as no task keeps all its threads busy.
    """
    last_wave = tasks % workers
    return -(-threads // last_wave) if index >= tasks - last_wave else threads // workers


def usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
