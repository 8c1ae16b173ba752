"""Runs a job through medoid's public API, and notes what it cost. Any release will do."""

import resource
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from unittest.mock import patch


@contextmanager
def watching_tasks() -> Iterator[list[tuple[str, int, int]]]:
    """Lists each task's stage, bytes pulled and bytes reserved. In process, a trace has neither."""
    from medoid.client.local import local

    tasks, run_task = [], local.plan.run_task

    def watched(job, stage, task, inputs):
        tasks.append(
            (
                stage,
                sum(table.nbytes for pulls in inputs.pulled.values() for pull in pulls for table in pull),
                task.memory,
            )
        )
        return run_task(job, stage, task, inputs)

    with patch.object(local.plan, "run_task", watched):
        yield tasks


def metered(points, k: int, generating: Callable[[], float] = float, **request) -> tuple[object, dict]:
    """The result and its costs. `cpu` leaves out the frame, which a cluster makes once for a snapshot.

    `generating` tells the CPU time that went into making rows, which is no cost of the job.
    """
    made = {0: generating()}  # by the end of each stage
    with watching_tasks() as tasks:
        began = time.process_time()
        result = points.select(k, progress=lambda trace: made.update({len(trace): generating()}), **request)
        cpu = time.process_time() - began - (generating() - made[0])
    stages, pulled = Counter(), Counter()
    for i, stage in enumerate(result.trace):
        stages["frame" if stage.name.startswith(("draw", "frame")) else stage.name] += stage.cpu_seconds - (
            made[i + 1] - made[i]
        )
    for stage, size, _ in tasks:
        pulled[stage] += size
    return result, {
        "cpu": cpu - stages["frame"],
        "stages": dict(stages),
        "root_seconds": sum(stage.seconds for stage in result.trace if stage.name == "root"),
        "pulled": dict(pulled),
        "rounds": result.rounds,
        "task_memory": max(memory for *_, memory in tasks),
        "peak_memory": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024,
    }
