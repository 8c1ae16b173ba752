"""Sharing a box's cores and memory."""

import asyncio
import multiprocessing
import os
import random
import signal
from unittest import mock

import numpy as np
import pytest

from medoid.jobs.tasks import Inputs, Outgrown
from medoid.net.loops import running
from medoid.node.box import turns
from medoid.node.box.board import Board, Need
from medoid.node.box.turns import READY, ROW, RUNNING, WAITING

MIB = 1 << 20


def admit(rows, cores, memory):
    return turns.admit(rows, cores, memory).admitted


def board(*tasks):
    rows = np.zeros(len(tasks), ROW)
    for due, task in enumerate(tasks):
        for name, value in ({"state": WAITING, "threads": 1, "due": due} | task).items():
            rows[name][due] = value
    return rows


def test_no_more_tasks_start_than_there_are_cores():
    assert admit(board({"state": RUNNING}, {}, {}, {}), cores=3, memory=100) == [1, 2]


def test_the_team_with_the_fewest_cores_goes_first():
    rows = board({"state": RUNNING, "team": 1}, {"team": 1}, {"team": 1}, {"team": 2}, {"team": 2})
    assert admit(rows, cores=4, memory=100) == [3, 1, 4, 2]


def test_a_task_waits_for_its_like_and_for_shorter_ones_but_not_for_a_far_longer_one():
    rows = board({"state": RUNNING, "seconds": 2}, *({"seconds": each} for each in (9, 1, 0.2, 0.2)))
    assert admit(rows, cores=1, memory=100) == [3]
    assert ROW.itemsize == 40  # nodes of release 0.4.0 may share the board


def test_a_quick_task_does_not_wait_for_long_ones():
    assert admit(board(*[{"state": RUNNING}] * 10, {}, {"quick": True}), cores=8, memory=100) == [11]


@pytest.mark.parametrize(("quick", "long"), [(0, 10), (3, 7), (8, 2), (30, 2)])
def test_long_tasks_take_the_cores_that_quick_ones_leave_and_always_a_few(quick, long):
    admitted = admit(board(*[{}] * 20, *[{"quick": True}] * quick), cores=8, memory=100)
    assert (sum(row < 20 for row in admitted), len(admitted)) == (long, long + min(quick, 10))


@pytest.mark.parametrize(
    ("task", "long"), [({"due": -40}, 4), ({"due": -20}, 2), ({"due": -40, "quick": True}, 2)]
)
def test_a_long_task_that_is_overdue_for_longer_than_a_burst_wins_its_lane_half_of_the_cores(task, long):
    rows = board(task, *[{}] * 20, *[{"quick": True}] * 30)
    admitted = turns.admit(rows, 8, 100, turns.is_starved(rows, now=0)).admitted
    assert np.count_nonzero(~rows["quick"][admitted]) == long


def test_beside_long_tasks_quick_ones_get_half_of_the_memory():
    long = [{"state": RUNNING, "memory": 10}] * 5 + [{"memory": 10}]
    assert admit(board(*long, *[{"quick": True, "memory": 10}] * 6), cores=8, memory=100) == [6, 7, 8, 9, 10]


def test_a_task_with_every_thread_counts_as_one_core():
    rows = board({"state": RUNNING, "threads": 3, "quick": True}, *[{"quick": True}] * 3)
    assert admit(rows, cores=3, memory=100) == [1, 2]


@pytest.mark.parametrize(("memory", "threads"), [(5, 1), (30, 4), (50, 8), (90, 8)])
def test_the_tasks_that_fit_in_memory_together_take_all_the_cores(tmp_path, memory, threads):
    box = Board(tmp_path, cores=8, memory=100 << 30)
    assert box.threads_for(memory << 30, quick=False, asked=1) == threads
    assert box.threads_for(memory << 30, quick=False, asked=6) == max(threads, 6)


async def test_the_last_task_to_get_its_turn_takes_all_the_cores(tmp_path):
    box, threads = Board(tmp_path, cores=8, memory=100 << 30), []

    async def task():
        async with box.turn(Need(60 << 30, 1)):
            await asyncio.sleep(0)
            threads.append(box.threads_for_a_latecomer())

    await asyncio.gather(*(task() for _ in range(4)))
    assert threads == [2, 2, 4, 8]


def test_a_task_waits_for_memory_but_an_idle_box_always_starts_one():
    assert admit(board({"state": RUNNING, "memory": 50}, {"memory": 30}), cores=8, memory=100) == []
    assert admit(board({"memory": 90}, {"memory": 1}), cores=8, memory=100) == [0]


def test_work_on_files_needs_memory_but_no_core():
    rows = board(
        {"state": RUNNING, "memory": 50}, {}, {"threads": 0, "memory": 20}, {"threads": 0, "memory": 20}
    )
    assert admit(rows, cores=1, memory=100) == [2]


def test_a_task_that_has_pulled_its_inputs_is_not_stuck_behind_one_that_waits_for_its_memory():
    assert admit(board({"memory": 50}, {"state": READY, "memory": 90}), cores=1, memory=100) == [1]
    assert admit(board({"state": RUNNING}, {"state": READY}), cores=1, memory=100) == []


@pytest.mark.parametrize("seed", range(40))
def test_every_task_gets_its_turn_under_endless_streams_and_memory_is_never_exceeded(seed):
    draw = random.Random(seed)
    streams = [
        {
            "quick": draw.random() < 0.7,
            "memory": draw.choice([5, 10, 20, 40, 70, 100]),
            "team": draw.randrange(3),
        }
        for _ in range(12)
    ]
    tasks, ends = [stream | {"due": 0} for stream in streams], {}
    for now in range(400):
        for index in admit(board(*tasks), cores=4, memory=100):
            tasks[index]["state"], ends[index] = RUNNING, now + draw.randint(1, 3)
        assert sum(tasks[index]["memory"] for index in ends) <= 100
        assert all(now - task["due"] < 100 for task in tasks)
        for index in [index for index, end in ends.items() if end == now]:
            tasks[index] = streams[index] | {"due": now}
            del ends[index]


def keep_spare_pages(folder, ready, leave):
    async def idle():
        async with running((mine := Board(folder, cores=2, memory=1_000 * MIB)).run()):
            async with mine.turn(Need(300 * MIB, 1)):
                pieces = [np.ones(1 << 13) for _ in range(4_000)]
                del pieces[:-1]  # the last one keeps the allocator from giving the others back
            ready.set()
            await asyncio.to_thread(leave.wait)

    # Only being asked may make it shrink, or a slow test would find the pages gone already.
    with mock.patch("medoid.node.box.board._LOOK_EVERY", 3600):
        asyncio.run(idle())


@pytest.mark.parametrize("dead", [False, True])
async def test_what_an_idle_or_dead_node_held_makes_way_for_a_task(tmp_path, dead):
    context = multiprocessing.get_context("spawn")  # a fork would fill the gaps in this process's heap
    ready, leave = context.Event(), context.Event()
    neighbour = context.Process(target=keep_spare_pages, args=(tmp_path, ready, leave))
    neighbour.start()
    try:
        assert ready.wait(60)
        if dead:
            neighbour.kill()
            neighbour.join()
        mine = Board(tmp_path, cores=2, memory=1_000 * MIB)
        before = mine._nodes["held"].sum()
        async with (
            running(mine.run()),
            asyncio.timeout(60),
            mine.turn(Need(MIB, 1)),
            mine.turn(Need(700 * MIB, 1)),
        ):
            assert mine._nodes["held"].sum() < 150 * MIB < before
    finally:
        neighbour.kill()
        neighbour.join()


def hog(folder, started):
    async def hold():
        async with Board(folder, cores=1, memory=100).turn(Need(0, 1, "a", quick=False)):
            started.set()
            os.kill(os.getpid(), signal.SIGSTOP)

    asyncio.run(hold())


async def test_a_paused_node_does_not_keep_the_cores(tmp_path):
    context = multiprocessing.get_context("fork")
    started = context.Event()
    paused = context.Process(target=lambda: asyncio._set_running_loop(None) or hog(tmp_path, started))
    paused.start()
    try:
        assert started.wait(60)
        mine = Board(tmp_path, cores=1, memory=100)
        async with running(mine.run()), asyncio.timeout(60), mine.turn(Need(0, 1, "b", quick=False)):
            assert paused.is_alive()
    finally:
        paused.kill()
        paused.join()


def test_running_work_grows_into_free_memory_and_keeps_others_out_of_it(tmp_path):
    async def check():
        shared, gib = Board(tmp_path, cores=4, memory=8 << 30), 1 << 30
        async with shared.turn(Need(gib, 1)) as first, shared.turn(Need(gib, 1)) as second:
            assert await shared.grow(first, 4 * gib)
            assert not await shared.grow(second, 4 * gib)
            assert (first.memory, second.memory) == (4 * gib, gib)
        assert not await shared.grow(first, 2 * gib)

    asyncio.run(check())


def test_a_task_starts_over_only_if_it_cannot_grow():
    inputs = Inputs(None, {}, {}, memory=10, grow=lambda memory: memory <= 20)
    inputs.require(20)
    with pytest.raises(Outgrown):
        inputs.require(21)
