"""Which lane a task runs in."""

import asyncio
import os
import threading
import time

import pytest

from medoid.coordinator.jobs.sizes import Sizes
from medoid.jobs.request import Request
from medoid.jobs.tasks import Job
from medoid.node.box.board import Board, Need
from medoid.node.tasks.runner import _in_thread
from medoid.rows.schema import Schema


def size_of(k, where=None, cpu_seconds=0, box_seconds=1, sizes=None, team="a", priority=0):
    """On a box with a full partition for each of its 8 cores."""
    job = Job(kind="select", request=Request(k=k, where=where), schema=Schema(dim=768), rows=(200_000,) * 8)
    sizes = sizes or Sizes()
    return sizes.of_stage(sizes.enter(team, job, priority), box_seconds, cpu_seconds, cores=8)


def test_a_job_is_small_unless_it_is_sure_to_be_large_or_has_turned_out_so():
    assert size_of(1_000) == size_of(50_000, "day > 300") == 1
    assert size_of(50_000) > 10
    assert size_of(1_000, cpu_seconds=40) == size_of(50_000, "day > 0", 40) == 6


def test_a_brief_stage_of_a_large_job_is_small():
    assert size_of(50_000, box_seconds=0.01) < 0.2


def test_a_flood_sinks_but_a_teams_large_job_does_not_slow_its_small_ones():
    sizes = Sizes()
    size_of(50_000, sizes=sizes)
    assert [size_of(10, sizes=sizes) for _ in range(4)] == pytest.approx([1, 2, 3, 4])
    assert size_of(10, sizes=sizes, team="b") == 1


def test_even_the_first_of_a_flood_of_tiny_jobs_sinks():
    sizes, job = Sizes(), Job(kind="select", request=Request(k=10), schema=Schema(dim=8), rows=(100,))
    first, *_ = (sizes.enter("a", job) for _ in range(10))
    assert sizes.of_stage(first, 0.1, 0, 8) > 4 and sizes.of_stage(sizes.enter("b", job), 0.1, 0, 8) == 0.1


def test_a_high_priority_sinks_the_teams_other_jobs_and_gains_nothing_over_other_teams():
    sizes = Sizes()
    assert size_of(50_000, sizes=sizes, priority=1) == (large := size_of(50_000))
    assert size_of(10, sizes=sizes) > 2 * large
    assert (size_of(10, sizes=sizes, team="b"), size_of(10, priority=-1)) == (1, 8)


async def test_a_task_that_turns_out_large_gives_its_place_to_the_next_small_one(tmp_path):
    box = Board(tmp_path, cores=1, memory=1 << 40)
    async with asyncio.timeout(60), box.turn(Need(0, 1)) as first:
        asyncio.get_running_loop().call_soon(box.niceness, first, 9, 9, 9)
        async with box.turn(Need(0, 1)):
            assert not first.over


async def test_a_task_that_turns_out_large_loses_priority_as_it_runs():
    seen, give_up = [], time.monotonic() + 60

    def work():
        while len(set(seen)) < 2 and time.monotonic() < give_up:
            seen.append(os.getpriority(os.PRIO_PROCESS, threading.get_native_id()))
            time.sleep(0.01)

    await _in_thread(work, lambda: 14 if seen else 6)
    assert (seen[0], seen[-1]) == (min(os.nice(0) + 6, 19), min(os.nice(0) + 14, 19))


async def test_a_jobs_tasks_go_in_turn_although_one_order_came_late(tmp_path, monkeypatch):
    async def task(name, age):
        async with box.turn(Need(0, 1, age=age)):
            order.append(name)

    box, order, real = Board(tmp_path, cores=1, memory=1 << 40), [], time.monotonic
    async with box.turn(Need(0, 1, age=9)):
        tasks = [asyncio.create_task(task("first", 5 - 0.02))]
        await asyncio.sleep(0)
        monkeypatch.setattr(time, "monotonic", lambda: real() + 1)
        tasks.append(asyncio.create_task(task("second", 6)))
        await asyncio.sleep(0)
    await asyncio.gather(*tasks)
    assert order == ["first", "second"]
