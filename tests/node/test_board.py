"""Sharing a box's cores and memory."""

import asyncio
import multiprocessing
import os
import signal

import numpy as np

from medoid.net.loops import running
from medoid.node.tasks.board import ROW, RUNNING, WAITING, Board, admit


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
    assert admit(rows, cores=4, memory=100) == [3, 1, 4]


def test_a_quick_task_does_not_wait_for_long_ones():
    assert admit(board({"state": RUNNING, "threads": 8}, {}, {"quick": True}), cores=8, memory=100) == [2]


def test_a_task_waits_for_memory_but_an_idle_box_always_starts_one():
    assert admit(board({"state": RUNNING, "memory": 50}, {"memory": 30}), cores=8, memory=100) == []
    assert admit(board({"memory": 90}, {"memory": 1}), cores=8, memory=100) == [0]


def hog(folder, started):
    async def hold():
        async with Board(folder, cores=1, memory=100).turn("a", 1, 0, 5):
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
        async with running(mine.run()), asyncio.timeout(60), mine.turn("b", 1, 0, 5):
            assert paused.is_alive()
    finally:
        paused.kill()
        paused.join()
