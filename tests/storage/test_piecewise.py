"""A segment that is written in pieces reads as one that is written whole."""

import asyncio
import threading
from functools import partial
from types import SimpleNamespace
from unittest import mock

import aiohttp
import numpy as np
import pyarrow as pa
import pytest

from medoid.errors import Unavailable
from medoid.net.wire import SLICE, Arriving
from medoid.node import rewriting
from medoid.node.shelf import Shelf
from medoid.protocol.files import FileRef, Put
from medoid.rows.placement import Span, hash_ids
from medoid.rows.schema import HASH, ID, VECTOR, Schema, from_matrix
from medoid.storage import segment, writes
from medoid.storage.container import Container
from medoid.storage.drafts import Draft
from tests.support.old_segments import pack_as_release_3_did

SCHEMA = Schema(dim=3, id_type="string", vector_type="float16")
KINDS = {
    "flag": (pa.bool_(), lambda number: number % 3 == 0),
    "count": (pa.int64(), int),
    "score": (pa.float64(), float),
    "text": (pa.large_string(), lambda number: "é" * (number % 40)),
    "day": (pa.date32(), int),
    "at": (pa.timestamp("us"), int),
}


@pytest.fixture
def shelf(tmp_path):
    return Shelf(SimpleNamespace(data_dir=tmp_path, name="n"), None)


def history(shelf, random, ragged, rows=300):
    """Five epochs of inserts or deletes, whose attributes reach from none to all of their rows."""
    segments, files = [], []
    for epoch in range(1, 6):
        numbers = random.choice(rows, random.integers(1, rows), replace=False).tolist()
        ids = pa.array(map(str, numbers), pa.large_string())
        columns = {ID: ids, HASH: hash_ids(ids)}
        if epoch == 1 or random.random() < 0.7:
            columns[VECTOR] = from_matrix(random.normal(size=(len(ids), 3)).astype(np.float16))
            for name, (kind, value) in KINDS.items():
                if share := random.choice([0, 0.01, 0.5, 0.9, 1]):
                    mask = random.random(len(ids)) >= share
                    columns[name] = pa.array(list(map(value, numbers)), kind, mask=mask)
        labelled = writes.label([(pa.table(columns), epoch, 0)])
        if versions := writes.apply(labelled, [each.full for each in segments], epoch).versions:
            file = (segment.pack_segment if ragged else pack_as_release_3_did)(
                segment.with_vectors(versions, SCHEMA)
            )
            shelf.disk.write(name := f"segment-{epoch}", 1, file.data)
            segments.append(read(file.data, file.digest))
            files.append(FileRef(name, len(file.data), file.digest, ()))
    return segments, files


def in_pieces(shelf, files, span, rewrite, piece):
    spans = span.in_parts(1 + sum(file.size for file in files) // piece)
    return rewriting.in_pieces(shelf, spans, rewriting.Rewriting(shelf, files, rewrite).versions)


def read(data, digest):
    return segment.read_segment(Container.over(data, digest).sections())


def cells(versions):
    found = {name: versions.cells(name) for name in versions.names}
    return {
        name: (name in versions.sparse, places.tolist(), values.to_pylist())
        for name, (places, values) in found.items()
        if len(places)
    }


@pytest.mark.parametrize("ragged", [False, True])
@pytest.mark.parametrize("seed", range(24))
async def test_pieces_make_the_same_segment(shelf, tmp_path, seed, ragged):
    segments, files = history(shelf, np.random.default_rng(seed), ragged)
    merge = partial(segment.merge_and_prune, epochs=[2]) if seed % 2 else segment.merge
    span = Span.of(1, 3) if seed % 3 else Span()
    whole = segment.pack_segment(
        merge([rows for each in segments if (rows := each[span.rows_of(each.full)])])
    )
    async with in_pieces(shelf, files, span, merge, 500 + 200 * seed) as (built, data):
        found, expected = read(data, built.digest), read(*whole)
    assert cells(found) == cells(expected)
    assert (built.versions, built.size, data[:8]) == (len(expected), len(data), whole.data[:8])
    assert built.tombstones == np.count_nonzero(expected.full[segment.DELETED])
    found.full.validate(full=True)
    assert {column.num_chunks for column in found.full.columns} == {1}
    assert not list(tmp_path.glob("files/*.tmp"))


async def test_nothing_left_is_no_file(shelf):
    _, files = history(shelf, np.random.default_rng(0), True)
    async with in_pieces(shelf, files, Span(), lambda own: own[0][:0], 1000) as (built, _):
        assert not built.versions


async def test_a_large_result_is_stored_without_another_copy(shelf):
    segments, files = history(shelf, np.random.default_rng(0), True, rows=30_000)
    async with in_pieces(shelf, files, Span(), segment.merge, 100_000) as (built, draft):
        await shelf.put(Put("merged", built.digest, 1), draft)
        assert isinstance(draft, Draft) and not draft.path.exists()
    assert len(segment.read_segment(shelf.disk.read("merged", built.digest))) == sum(map(len, segments))


@pytest.mark.parametrize("draft", [1, 2])
async def test_a_bit_that_flips_on_the_way_fails_the_work(shelf, monkeypatch, draft):
    _, files = history(shelf, np.random.default_rng(0), True)
    drafts, make, map_ = [], shelf.disk.draft, Draft.map

    def flip_and_map(self):
        if self is drafts[draft]:
            with self.path.open("r+b") as file:
                file.seek(-1, 2)
                file.write(bytes([self.read(len(self) - 1, 1)[0] ^ 1]))
        return map_(self)

    monkeypatch.setattr(shelf.disk, "draft", lambda: drafts.append(make()) or drafts[-1])
    monkeypatch.setattr(Draft, "map", flip_and_map)
    with pytest.raises(Unavailable, match="changed since it was written"):
        async with in_pieces(shelf, files, Span(), segment.merge, 1000):
            pass


async def test_work_that_is_given_up_stops_at_the_next_piece(shelf):
    _, files = history(shelf, np.random.default_rng(0), True)
    begun, go_on, calls = threading.Event(), threading.Event(), []

    def merge(own):
        calls.append(begun.set())
        go_on.wait()
        return segment.merge(own)

    async def run():
        async with in_pieces(shelf, files, Span(), merge, 1000):
            pass

    task = asyncio.create_task(run())
    await asyncio.to_thread(begun.wait)
    task.cancel()
    await asyncio.wait([task])
    go_on.set()
    await asyncio.to_thread(shelf._workers.shutdown)
    assert len(calls) == 1


async def test_a_write_that_is_given_up_does_not_mark_the_disk_as_full(shelf):
    with shelf.disk.draft() as draft:
        draft.append(b"late")
    with pytest.raises(Unavailable, match="given up"):
        await asyncio.to_thread(shelf.disk.adopt, "late", 1, draft)
    assert not shelf.disk.has("late") and shelf.disk._refused is None


async def test_a_file_whose_sender_has_stalled_is_deleted(shelf, tmp_path, monkeypatch):
    monkeypatch.setattr("medoid.node.shelf.deadline", lambda _: 0.2)
    stream = aiohttp.StreamReader(mock.Mock(), SLICE, loop=asyncio.get_running_loop())
    stream.feed_data(bytes(5 * SLICE))
    with pytest.raises(Unavailable, match="stalled"):
        await asyncio.wait_for(shelf.receive(Put("name", "digest", 1), Arriving(stream, 20 * SLICE)), 20)
    assert not list(tmp_path.rglob("*.tmp"))
