"""Which lane a task runs in."""

import asyncio
import os
import threading
import time

from medoid.coordinator.jobs.execution import Work
from medoid.jobs.request import Request
from medoid.jobs.tasks import Job
from medoid.node.box.board import Board, Need
from medoid.node.tasks.runner import _in_thread


def is_quick(k, where=None, cpu_seconds=0):
    """Of a stage that takes a second, on a box with a full partition for each of its 8 cores."""
    job = Job(kind="select", request=Request(k=k, where=where), schema=None, rows=(200_000,) * 8)
    work = Work(id="", team="", digest="", job=job, snapshot=None, attachments={})
    return work.quick_seconds(8, cpu_seconds) >= 1


def test_a_job_is_quick_unless_it_is_sure_to_be_large_or_has_turned_out_so():
    assert is_quick(1_000) and is_quick(50_000, "day > 300") and is_quick(1_000, cpu_seconds=8)
    assert not (is_quick(50_000) or is_quick(1_000, cpu_seconds=40) or is_quick(50_000, "day > 0", 40))


async def test_a_task_that_turns_long_gives_its_place_to_the_next_quick_one(tmp_path):
    box = Board(tmp_path, cores=1, memory=1 << 40)
    async with asyncio.timeout(60), box.turn(Need(0, 1)) as first:
        asyncio.get_running_loop().call_soon(first.move_to_long_lane)
        async with box.turn(Need(0, 1)):
            assert not first.over


async def test_a_task_that_turns_long_loses_priority_as_it_runs():
    seen, give_up = [], time.monotonic() + 60

    def work():
        while len(set(seen)) < 2 and time.monotonic() < give_up:
            seen.append(os.getpriority(os.PRIO_PROCESS, threading.get_native_id()))
            time.sleep(0.01)

    await _in_thread(work, lambda: not seen)
    assert (seen[0], seen[-1]) == (min(os.nice(0) + 6, 19), min(os.nice(0) + 14, 19))
