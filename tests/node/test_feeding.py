"""What keeps a box's cores busy from one task to the next: its pages, and honest needs."""

import asyncio
import multiprocessing
import platform
from concurrent.futures import ProcessPoolExecutor
from types import SimpleNamespace
from unittest import mock

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from medoid.jobs import bundles
from medoid.jobs.kinds import resolve
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.jobs.request import Request
from medoid.jobs.score import scoring
from medoid.jobs.select import leaves
from medoid.jobs.tasks import Inputs, Job, Outgrown, Output, Task
from medoid.net.loops import running
from medoid.node.box.board import Board, Need
from medoid.node.box.turns import MOST_MEMORY
from medoid.node.tasks import runner
from medoid.protocol.files import PartitionRef
from medoid.protocol.tasks import Order, Start, pack_relays, pack_rows
from medoid.rows.schema import HASH, ID, VECTOR, Schema, from_matrix
from medoid.tree.frame import fit_frame

MIB = 1 << 20


def job_of(rows, dim, k):
    schema = Schema(dim=dim, vector_type="float16")
    return Job(kind="select", request=resolve(Request(k=k), "select", schema), schema=schema, rows=rows)


def test_two_tasks_of_the_main_job_fit_on_a_machine_of_8_gb():
    job = job_of((200_000,) * 10_000, 768, 50_000)
    for stage in leaves.stage(job), scoring.next_stage(job, {}, scoring.Round(2 * 10**9, 50_000), ()):
        assert 2 * max(task.memory for task in stage.tasks) < MOST_MEMORY * 3_300_000_000


def test_a_lean_leaf_asks_for_more_before_it_makes_float_codes():
    job, draw, ids = job_of((20_000,) * 1_000, 16, 100), np.random.default_rng(0), np.arange(20_000)
    centres, task = draw.normal(size=(3, 16))[ids % 3], leaves.stage(job).tasks[1]

    def run(noise):
        rows = (centres + noise * draw.normal(size=centres.shape)).astype(np.float16)
        share = pa.table({ID: ids, HASH: ids.astype(np.uint64), VECTOR: from_matrix(rows)})
        leaves.run_task(job, task, Inputs(share, {}, {"frame": fit_frame(rows, 32, 1)}, memory=task.memory))

    run(1)
    with pytest.raises(Outgrown):
        run(0.003)


@pytest.fixture
async def node(tmp_path):
    """Of one core."""
    job = job_of((1, 1, 1), 4, 1)
    config = SimpleNamespace(
        name="n", url="n", box="b", machine="m", data_dir=tmp_path, cores=1, memory=1 << 30
    )
    tasks = runner.Runner(
        config, None, SimpleNamespace(shelf=None), board := Board(tmp_path, 1, config.memory)
    )
    order = Order(
        **dict.fromkeys(("job", "team", "digest", "stage"), "j"),
        algorithm=ALGORITHM_VERSION,
        plan=msgspec.Raw(msgspec.msgpack.encode(job)),
        rows=pack_rows(job.rows),
        packed_relays=pack_relays(()),
        files={},
        keeper=None,
    )

    class Loader:
        def __init__(self, *_):
            pass

        stream = None

        async def run(self, work):
            return await work(lambda *_: pa.table({"x": [1]}))

    def run(index):
        ref = PartitionRef(index=index, rows=1, size=0, holders=(), epoch=0, schema=job.schema, pieces=())
        return tasks.run(
            order, Start("n", Task(index=index, partition=index, seconds=1), ref, [], 1, False), id
        )

    tasks._loader = Loader
    async with running(board.run()):
        yield SimpleNamespace(run=run)


async def test_only_the_first_task_of_a_stage_starts_over_for_more_memory(node, monkeypatch):
    def run_task(job, stage, task, inputs):
        tries.append(task.index)
        inputs.require(900 * MIB)  # more than a running task is given
        return Output(inputs.share)

    tries = []
    monkeypatch.setattr(runner, "run_task", run_task)
    for index in range(3):
        await node.run(index)
    assert tries == [0, 0, 1, 2]


@pytest.mark.parametrize("passing", [1, 100, 2_000])
def test_a_filtered_task_asks_for_its_full_memory_only_if_many_rows_pass(passing):
    def read(_, sieve):
        marks = sieve.marks(share := pa.table({ID: np.arange(2_000)}))
        had.append(max(asked, default=task.first_memory))
        return share.filter(marks)

    job, asked, had = job_of((2_000,) * 1_000, 768, 5_000), [], []
    job = msgspec.structs.replace(job, request=msgspec.structs.replace(job.request, where=f"id < {passing}"))
    task = leaves.stage(job).tasks[1]
    inputs = Inputs(None, {}, {}, memory=task.first_memory, grow=lambda size: not asked.append(size))
    list(bundles.outputs(lambda *_: None, job, "leaf", task, inputs, read))
    assert task.first_memory < task.memory and had == [task.memory if passing > 125 else task.first_memory]


def heap_at_each_start(folder):
    async def task(board, need):
        async with board.turn(need):
            before = board._heap.size()
            await asyncio.sleep(0)
            np.ones(200 * MIB * need.is_task, np.uint8)
        return before // (150 * MIB)

    async def in_turn():
        board, large = Board(folder, 2, 600 * MIB), Need(300 * MIB, 1, is_task=True)
        async with board.turn(Need(MIB)):  # or any task would fit
            heaps = await asyncio.gather(task(board, large), task(board, large))
        board._shrink()
        return [*heaps, await task(board, Need(MIB))]

    with mock.patch("medoid.node.box.board._NEXT_TASK_WITHIN", 3600):
        return asyncio.run(in_turn())


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only glibc keeps pages when asked")
def test_a_task_takes_over_the_pages_of_the_last_until_they_are_given_back(tmp_path):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as fresh:
        assert fresh.submit(heap_at_each_start, tmp_path).result() == [0, 1, 0]
