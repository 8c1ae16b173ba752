"""A task that reads long IDs sets their size aside before it copies them."""

import asyncio
from types import SimpleNamespace

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from medoid.jobs import bundles
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.jobs.request import Request
from medoid.jobs.tasks import Job, Output, Task
from medoid.net.loops import running
from medoid.node.box.board import Board
from medoid.node.tasks import loading, runner
from medoid.protocol.files import FileRef, PartitionRef, Piece
from medoid.protocol.memory import TooLargeForBox
from medoid.protocol.tasks import Order, Start, pack_relays, pack_rows
from medoid.rows.placement import Span, partition_of
from medoid.rows.ragged import Ragged
from medoid.rows.schema import HASH, ID, VECTOR, Schema, from_matrix
from medoid.storage import segment
from medoid.storage.live import Live
from medoid.storage.sorted_rows import SortedRows
from tests.support.simulation import make_nodes

ROWS, PLANNED = 20_000, 10 << 20
SCHEMA = Schema(dim=2, id_type="string", vector_type="float32")
HASHES = np.sort(np.random.default_rng(0).integers(2**64, size=ROWS, dtype=np.uint64))


async def nothing(*_):
    pass


@pytest.fixture
def read(tmp_path, monkeypatch):
    async def read(width, box_memory, partitions=1):
        """The most memory that the task had, and the most bytes of a share that it kept alive."""
        columns = {
            ID: pa.array([str(row).rjust(width) for row in range(ROWS)], SCHEMA.arrow().field(ID).type),
            HASH: HASHES,
            segment.EPOCH: np.zeros(ROWS, np.int64),
            segment.DELETED: np.zeros(ROWS, bool),
            VECTOR: from_matrix(np.ones((ROWS, 2), np.float32)),
        }
        stored, turns, seen = SortedRows(Ragged(pa.table(columns))), [], []
        reading = SimpleNamespace(
            live=lambda piece, epoch: Live([stored], piece.span, epoch),
            retried=lambda attempt: attempt(),
            open=lambda files: True,
            settle=None,
        )
        monkeypatch.setattr(loading, "Reading", lambda *_: reading)

        def compute(self, *args, real=runner.Runner._compute):
            turns.append(args[-2])
            return real(self, *args)

        def apart(job, task, inputs):
            seen.append(inputs.share.nbytes)
            return [(task, inputs)]

        def run_task(*_):
            held.append(turns[-1].memory)
            return Output(pa.table({"none": [0]}))

        held = []
        monkeypatch.setattr(runner.Runner, "_compute", compute)
        monkeypatch.setattr(runner, "run_task", run_task)
        monkeypatch.setattr(bundles, "apart", apart)
        (node,) = make_nodes(1, per_box=1).values()
        config = SimpleNamespace(
            **msgspec.structs.asdict(node) | {"memory": box_memory, "data_dir": tmp_path}
        )
        shelf, board = (
            SimpleNamespace(disk=SimpleNamespace(has=bool), work=nothing),
            Board(tmp_path, 1, box_memory),
        )
        tasks = runner.Runner(config, None, SimpleNamespace(shelf=shelf), board)
        rows = tuple(np.bincount(partition_of(HASHES, partitions)).tolist())
        order = Order(
            **dict.fromkeys(("job", "team", "digest", "stage"), "j"),
            algorithm=ALGORITHM_VERSION,
            plan=msgspec.Raw(
                msgspec.msgpack.encode(Job(kind="ids", request=Request(), schema=SCHEMA, rows=rows))
            ),
            rows=pack_rows(rows),
            packed_relays=pack_relays(()),
            files={},
            keeper=None,
        )
        pieces = (Piece((FileRef("file", stored.nbytes, "digest", ()),), Span()),)
        share = PartitionRef(
            index=0, rows=ROWS, size=stored.nbytes, holders=(), epoch=0, schema=SCHEMA, pieces=pieces
        )
        task = Task(index=0, partition=0, count=partitions, memory=PLANNED)
        async with asyncio.timeout(120), running(board.run()):
            await tasks.run(order, Start(node.url, task, share, [], 1, False), id)
        return max(held), max(seen, default=0)

    return read


async def test_short_ids_need_only_what_was_planned(read):
    assert (await read(32, 1 << 34))[0] == PLANNED


async def test_long_ones_need_several_times_their_size(read):
    assert (await read(4000, 1 << 34))[0] > 2 * ROWS * 4000


async def test_a_task_that_can_hold_them_twice_still_runs(read):
    assert (await read(4000, 200 << 20))[0] > 2 * ROWS * 4000


async def test_one_that_cannot_is_refused(read):
    with pytest.raises(TooLargeForBox):
        await read(4000, 150 << 20)


async def test_small_partitions_are_read_together_by_their_real_size(read):
    assert (await read(4000, 1 << 34, partitions=40))[1] <= 1.2 * bundles.AT_ONCE
