"""A task that nobody waits for ends, and gives its memory back."""

import asyncio
import contextlib
import threading
from types import SimpleNamespace

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from medoid.errors import Busy, Unavailable
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.jobs.request import Request
from medoid.jobs.tasks import Job, Output, Pull, Task
from medoid.kernels import reference
from medoid.kernels._native import loops
from medoid.kernels.threads import map_in_threads
from medoid.net.loops import running
from medoid.node.box.board import Board, Need
from medoid.node.tasks import runner
from medoid.protocol.tasks import Done, Lost, Order, Source, Start, pack_relays, pack_rows
from medoid.rows.schema import Schema

JOB = Job(kind="select", request=Request(k=1), schema=Schema(dim=2), rows=(1,))
ORDER = Order(
    job="j",
    team="t",
    algorithm=ALGORITHM_VERSION,
    digest="d",
    plan=msgspec.Raw(msgspec.msgpack.encode(JOB)),
    stage="leaf",
    files={},
    rows=pack_rows(JOB.rows),
    packed_relays=pack_relays(("n",)),
    keeper=None,
    size=100,
)


@pytest.fixture
async def node(tmp_path, monkeypatch):
    """Its task calls kernels from two threads until it `may_end`."""
    loop, may_end = asyncio.get_running_loop(), threading.Event()
    began, ended, runs = asyncio.Event(), asyncio.Event(), []

    def compute(_):
        while not may_end.wait(0.01):
            loops(reference)

    def run_task(*_):
        runs.append(loop.call_soon_threadsafe(began.set))
        try:
            map_in_threads(compute, range(2), 2)
        finally:
            loop.call_soon_threadsafe(ended.set)
        return Output(pa.table({"x": np.zeros(1)}))

    monkeypatch.setattr(runner, "run_task", run_task)
    config = SimpleNamespace(
        name="n", url="n", box="b", machine="m", data_dir=tmp_path, cores=2, memory=1 << 30
    )
    board = Board(tmp_path, config.cores, config.memory)
    tasks = runner.Runner(config, None, SimpleNamespace(shelf=None), board)

    def ask():
        return asyncio.create_task(
            tasks.run(ORDER, Start("n", Task(index=0), None, [], threads=1, spare=False), print)
        )

    async with running(board.run()):
        yield SimpleNamespace(
            ask=ask,
            began=began,
            ended=ended,
            may_end=may_end,
            runs=runs,
            drop=tasks.drop,
            run=tasks.run,
            board=board,
        )
        may_end.set()


async def test_it_is_stopped_and_a_later_caller_gets_it_anew(node, monkeypatch):
    async with asyncio.timeout(30):
        first = node.ask()
        await node.began.wait()
        with monkeypatch.context() as patch:
            patch.setattr(runner, "_UNCLAIMED_SECONDS", 0)
            first.cancel()
            await node.ended.wait()
        node.may_end.set()
        assert isinstance(await node.ask(), Done) and len(node.runs) == 2


async def test_one_that_lost_a_race_is_stopped_at_once(node, monkeypatch):
    monkeypatch.setattr(runner, "_UNCLAIMED_SECONDS", 1_000)
    async with asyncio.timeout(30):
        first = node.ask()
        await node.began.wait()
        first.cancel()
        node.drop(ORDER, 0)
        await node.ended.wait()
        node.may_end.set()
        assert isinstance(await node.ask(), Done) and len(node.runs) == 2


async def test_it_goes_on_for_a_caller_that_has_come_back(node, monkeypatch):
    async with asyncio.timeout(30):
        first = node.ask()
        await node.began.wait()
        first.cancel()
        second = node.ask()
        await asyncio.wait([first])
        with monkeypatch.context() as patch:
            patch.setattr(runner, "_UNCLAIMED_SECONDS", 0)
            await asyncio.sleep(0.5)
        node.may_end.set()
        assert (await second).cached and len(node.runs) == 1


@pytest.mark.parametrize("size", [0.1, 5])
async def test_a_full_box_takes_a_second_attempt_only_of_a_smaller_job(node, size):
    async with asyncio.timeout(30), node.board.turn(Need(0, threads=2, size=5)):
        node.may_end.set()
        start = Start("n", Task(index=0), None, [], threads=1, spare=True)
        with pytest.raises(Busy) if size > 1 else contextlib.nullcontext():
            assert isinstance(await node.run(msgspec.structs.replace(ORDER, size=size), start, print), Done)


async def test_each_caller_of_a_shared_task_hears_only_of_its_own_inputs(node, monkeypatch):
    async def silent(*_):
        await asyncio.sleep(0)
        raise Unavailable("paused")

    def ask(hop, holder):
        task = Task(index=0, pulls=(Pull(stage=hop, tasks=(0, 1)),))
        return node.run(ORDER, Start("n", task, None, [Source([holder], [0], shared=True)], 1, False), print)

    monkeypatch.setattr(runner.Broadcast, "obtain", silent)
    places = [(f"leaf.1#{driver}", 0, f"holder-{driver}") for driver in "abc"]
    outcomes = await asyncio.gather(*(ask(hop, holder) for hop, _, holder in places))
    assert outcomes == [Lost([place]) for place in places]
