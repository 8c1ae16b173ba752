"""Tasks that read other nodes' segments neither swamp the holders nor idle a core."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest

from medoid.node.box.board import Board, Need
from medoid.node.reading import Reading
from medoid.node.tasks.loading import Loader
from medoid.protocol.files import FileRef, PartitionRef, Piece
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.rows.schema import HASH, Schema
from medoid.storage.sorted_rows import SortedRows

HASHES = np.sort(np.random.default_rng(0).integers(2**64, size=50_000, dtype=np.uint64))


@pytest.fixture
def shelf(monkeypatch):
    """Of a node that has no files."""
    shelf = SimpleNamespace(disk=SimpleNamespace(has=lambda _: False), peers=None, work=asyncio.to_thread)
    shelf.cache, shelf.slices, shelf.fetched, shelf.may_answer = None, {}, [], asyncio.Event()

    async def fetch_slices(peers, wanted, columns, size):
        await shelf.may_answer.wait()
        (spans,) = wanted.values()
        hashes = np.concatenate([HASHES[span.among(HASHES)] for span in spans])
        shelf.fetched.append(len(hashes))
        return [SortedRows(Ragged(pa.table({HASH: hashes})))]

    monkeypatch.setattr("medoid.node.reading.fetch_slices", fetch_slices)
    monkeypatch.setattr("medoid.node.reading._KEPT_SECONDS", 3600)
    return shelf


@pytest.mark.parametrize("first", [0, 3_661, 4_990, 9_980])
@pytest.mark.parametrize("is_tail", [False, True])
async def test_neighbouring_partitions_share_their_calls_for_the_tail(shelf, first, is_tail):
    shelf.may_answer.set()
    for index in range(first, first + 20):
        piece = Piece((FileRef("file", 10 << 20, "digest", (), is_tail),), Span.of(index, 10_000))
        await (opened := Reading(shelf)).turn_to([piece])
        (rows,) = opened.versions(piece)
        assert rows.full[HASH].to_pylist() == HASHES[piece.span.among(HASHES)].tolist()
    if is_tail:  # one for each of two blocks, and one for the partition that lies in both
        assert len(shelf.fetched) <= 3 and sum(shelf.fetched) < len(HASHES) / 25
    else:  # it may hold one tablet, all of which would be in a block
        assert sum(shelf.fetched) == len(HASHES[Span(first, first + 20, 10_000).among(HASHES)])


async def test_a_task_lends_its_core_while_a_holder_keeps_it_waiting(shelf, tmp_path):
    box, order = Board(tmp_path, cores=1, memory=1 << 40), []
    pieces = (Piece((FileRef("file", 1000, "digest", ()),), Span()),)
    share = PartitionRef(index=0, rows=0, size=0, holders=(), epoch=1, schema=Schema(dim=8), pieces=pieces)

    async def work(_):
        order.append("reader")

    async with asyncio.timeout(60), box.turn(Need(0, 1)) as turn:
        reader = asyncio.create_task(Loader(shelf, share, [0], turn.lending_cores).run(work))
        async with box.turn(Need(0, 1)):
            shelf.may_answer.set()
            for _ in range(20):
                await asyncio.sleep(0)
            order.append("other")
        await reader
        assert order == ["other", "reader"] and box.is_full()
