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
    for began, task in enumerate(tasks):
        for name, value in ({"state": WAITING, "threads": 1, "size": 1, "began": began} | task).items():
            rows[name][began] = value
    return rows


def test_no_more_tasks_start_than_there_are_cores():
    assert admit(board({"state": RUNNING}, {}, {}, {}), cores=3, memory=100) == [1, 2]


def test_the_team_with_the_fewest_cores_goes_first():
    rows = board({"state": RUNNING, "team": 1}, {"team": 1}, {"team": 1}, {"team": 2}, {"team": 2})
    assert admit(rows, cores=4, memory=100) == [3, 1, 4, 2]


def test_teams_get_cores_in_proportion_to_their_shares():
    rows = board(*[{"team": 1, "share": 1}] * 20, *[{"team": 2, "share": 4}] * 20)
    assert rows["team"][admit(rows, cores=8, memory=100)].tolist().count(2) == 8


def test_a_task_waits_for_its_like_and_for_smaller_jobs_but_not_for_a_larger_one():
    rows = board({"state": RUNNING, "size": 2}, *({"size": each} for each in (9, 3, 0.2, 0.2)))
    assert admit(rows, cores=1, memory=100) == [3]
    assert ROW.itemsize == 40  # nodes of earlier releases may share the board


@pytest.mark.parametrize("size", [0.1, 1, 100])
def test_a_small_job_does_not_wait_for_large_ones_at_any_scale(size):
    large = [{"state": RUNNING, "size": 40 * size, "memory": 7}] * 10 + [{"size": 20 * size, "memory": 7}] * 9
    assert admit(board(*large, *[{"size": size, "memory": 5}] * 4), cores=8, memory=100)[:3] == [19, 20, 21]


@pytest.mark.parametrize(("small", "large"), [(0, 10), (3, 7), (8, 4), (30, 4)])
def test_a_large_job_takes_the_cores_that_small_ones_leave_and_half_if_it_is_the_oldest(small, large):
    admitted = admit(board(*[{"size": 9}] * 20, *[{}] * small), cores=8, memory=100)
    assert (sum(row < 20 for row in admitted), len(admitted)) == (large, large + min(small, 10))
    assert admit(board(*[{}] * 30, *[{"size": 9}] * 20), cores=8, memory=100) == list(range(10))


def test_a_job_twice_as_large_gets_less_than_half_as_much_of_a_core_unless_it_starves():
    assert [turns.niceness(board(), size) for size in (0, 1, 2, 4, 16, 1_000)] == [3, 3, 7, 11, 19, 19]
    assert turns.niceness(board({"size": 4, "is_starved": True}), 1) == 11


@pytest.mark.parametrize(
    ("size", "seconds", "cpu_seconds", "is_starved"),
    [(9, 9, 0, False), (9, 30, 9, True), (9, 30, 11, False), (5, 30, 0, False)],
)
def test_the_oldest_job_is_owed_a_quarter_of_the_cores_after_a_burst(size, seconds, cpu_seconds, is_starved):
    rows = board(*({"state": RUNNING, "size": each} for each in (9, 9, 9, 9, 5, 1)))
    assert turns.is_starved(rows, 8, size, seconds, cpu_seconds) == is_starved


def test_memory_that_large_tasks_free_goes_to_small_ones_first():
    large = [{"state": RUNNING, "memory": 10, "size": 9}] * 5 + [{"memory": 10, "size": 9}]
    assert admit(board(*large, *[{"memory": 12}] * 6), cores=8, memory=100) == [6, 7, 8]


@pytest.mark.parametrize(("in_its_way", "admitted"), [(2, [2]), (0.1, [])])
def test_a_large_task_that_waits_for_memory_holds_up_only_those_that_are_in_its_way(in_its_way, admitted):
    running = {"state": RUNNING, "memory": 60, "size": in_its_way}
    assert admit(board({"memory": 50, "size": 20}, running, {"memory": 5, "size": 0.1}), 8, 100) == admitted


def test_a_task_with_every_thread_counts_as_one_core():
    rows = board({"state": RUNNING, "threads": 3}, *[{}] * 3)
    assert admit(rows, cores=3, memory=100) == [1, 2]


@pytest.mark.parametrize(("memory", "threads"), [(5, 1), (30, 4), (50, 8), (90, 8)])
def test_the_tasks_that_fit_in_memory_together_take_all_the_cores(tmp_path, memory, threads):
    box = Board(tmp_path, cores=8, memory=100 << 30)
    assert box.threads_for(memory << 30, size=9, asked=1) == threads
    assert box.threads_for(memory << 30, size=9, asked=6) == max(threads, 6)


async def test_the_last_task_to_get_its_turn_takes_all_the_cores(tmp_path):
    box, threads = Board(tmp_path, cores=8, memory=100 << 30), []

    async def task():
        async with box.turn(Need(60 << 30, 1)):
            await asyncio.sleep(0)
            threads.append(box.threads_for_a_latecomer(0))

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
            "size": draw.choice([0.1, 0.1, 1, 2, 4, 50]),
            "memory": draw.choice([5, 10, 20, 40, 70, 100]),
            "team": draw.randrange(3),
        }
        for _ in range(12)
    ]
    tasks, ends = [stream | {"began": 0} for stream in streams], {}
    for now in range(400):
        for index in admit(board(*tasks), cores=4, memory=100):
            tasks[index]["state"], ends[index] = RUNNING, now + draw.randint(1, 3)
        assert sum(tasks[index]["memory"] for index in ends) <= 100
        assert all(now - task["began"] < 100 for task in tasks)
        for index in [index for index, end in ends.items() if end == now]:
            tasks[index] = streams[index] | {"began": now}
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


def test_a_dead_nodes_indexes_leave_their_room_to_others(tmp_path):
    def index():
        Board(tmp_path, cores=2, memory=100 << 30).keep_indexes(5 << 30)

    (dead := multiprocessing.get_context("fork").Process(target=index)).start()
    dead.join()
    mine = Board(tmp_path, cores=2, memory=100 << 30)
    assert dead.exitcode == 0 and mine.may_index(5 << 30) and not mine.may_index(7 << 30)


def hog(folder, started):
    async def hold():
        async with Board(folder, cores=1, memory=100).turn(Need(0, 1, "a", size=9)):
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
        async with running(mine.run()), asyncio.timeout(60), mine.turn(Need(0, 1, "b", size=9)):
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
