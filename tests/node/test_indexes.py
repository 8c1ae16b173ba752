"""An index never changes a share, hands out no wrong byte, and goes with its files."""

import os
from types import SimpleNamespace
from weakref import ref

import numpy as np
import pytest
from msgspec.structs import replace

from medoid.node.box.board import Need
from medoid.node.reading import Reading
from medoid.protocol.files import Piece
from medoid.rows.placement import Span
from medoid.rows.schema import HASH, VECTOR, to_matrix
from medoid.storage import index, segment, writes
from medoid.storage.container import Damaged
from tests.support.indexed import Node
from tests.support.segments import SCHEMA, SPAN, batch, segments, small_pages

__all__ = ["segments", "small_pages"]


@pytest.mark.parametrize("shift", [0, 3])
@pytest.mark.parametrize("span", [SPAN, Span()])
@pytest.mark.parametrize("has_proofs", [True, False])
def test_it_gives_the_rows_of_its_files_at_every_epoch(
    tmp_path, segments, shift, span, has_proofs, monkeypatch
):
    if not has_proofs:
        monkeypatch.setattr(index, "_with_proofs", lambda *_: None)
    node = Node(tmp_path, segments, shift=shift)
    assert node.read(span=span)[0] is None
    for epoch in 1, 2, 5:
        for step in 1, 2, 9, 1 << 60:
            indexed, plain, _ = node.read(step, epoch, span)
            assert indexed == plain and (len(plain) or step > 9)
    assert bool(node.read(span=span)[2]) is not has_proofs


def test_it_outlasts_small_writes_which_are_read_beside_it(tmp_path, segments, monkeypatch):
    monkeypatch.setattr("medoid.node.tasks.derived._SMALL", 8)
    node = Node(tmp_path, segments)
    before = [node.read(1, span=Span()) for _ in range(2)][-1][1]
    later = writes.label([(batch([70, 71, 600]), 4, 0), (batch([72, 450], deletes=True), 5, 0)])
    node.add(writes.apply(later, [each.full.select(segment.KEYS) for each in segments], 3).versions)
    indexed, plain, _ = node.read(1, span=Span())
    assert indexed == plain and len(plain) == len(before) - 1
    assert node.read(span=Span())[2] == {"file-2"}


def test_it_takes_on_the_columns_that_later_jobs_need(tmp_path, segments):
    node = Node(tmp_path, segments)
    schemas = [replace(SCHEMA, attributes={name: kind}) for name, kind in SCHEMA.attributes.items()]
    node.read()
    for schema in schemas:
        indexed, plain, opened = node.read(schema=schema)
        assert indexed == plain and opened
    assert not node.read()[2]


def test_a_vector_that_has_changed_since_is_noticed(tmp_path, segments):
    node = Node(tmp_path, segments[:1])
    node.read(span=Span())
    rows = node.read(span=Span())[0]
    data = (path := node.folder / "file-0.1").read_bytes()
    for number, vector in enumerate(to_matrix(rows[VECTOR])):
        with path.open("r+b", 0) as file:
            place = data.index(vector.tobytes()) + number % 32
            os.pwrite(file.fileno(), bytes([data[place] ^ 1 << number % 8]), place)
            reading = Reading(SimpleNamespace(disk=node.disk))
            live = node.indexes.live(
                node.disk,
                reading,
                Piece(node.files, Span()),
                9,
                SCHEMA,
                lambda own, r=reading: r.open(own.segments),
            )
            with pytest.raises(Damaged):
                live.where(SCHEMA, [HASH], lambda rows: rows[HASH].to_numpy() % 9 == 0).table(SCHEMA)
            os.pwrite(file.fileno(), data[place : place + 1], place)
        assert node.disk.damaged() == ["file-0"] and node.disk.recheck("file-0")


def test_none_is_kept_of_a_file_that_changed_while_it_was_made(tmp_path, segments, monkeypatch):
    def made_and_changed(self, *arguments, real=index.Index.__init__):
        real(self, *arguments)
        data = (path := node.folder / "file-0.1").read_bytes()
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), b"?", data.index(segments[0].full[HASH].to_numpy()[200:201].tobytes()))

    (node := Node(tmp_path, segments)).read(span=Span())
    monkeypatch.setattr(index.Index, "__init__", made_and_changed)
    with pytest.raises(Damaged):
        node.read(span=Span())
    assert not any(entry.made for entry in node.indexes._entries.values())


@pytest.mark.parametrize("how", ["deleted", "removed by hand", "deleted meanwhile", "idle", "crowded"])
async def test_it_is_counted_and_goes_with_any_of_its_files_or_when_memory_is_short(
    tmp_path, segments, how, monkeypatch
):
    node = Node(tmp_path, segments)
    node.read()
    if how == "deleted meanwhile":
        monkeypatch.setattr(Reading, "settle", lambda _: node.disk.delete(["file-1"], 2))
    node.read()
    assert (node.board._indexed > 0) is (how != "deleted meanwhile")
    if how == "deleted":
        node.disk.delete(["file-1"], 2)
    elif how == "removed by hand":
        (node.folder / "file-0.1").unlink()
        node.disk.rescan()
    elif how == "crowded":
        for memory in 1 << 20, 1 << 30:
            assert node.indexes._entries
            async with node.board.turn(Need(memory)):
                pass
    elif how == "idle":
        monkeypatch.setattr("medoid.node.tasks.derived._IDLE_FOR", -1)
        await node.indexes.expire()
    assert not node.indexes._entries and not node.board._indexed


def test_none_is_made_without_room(tmp_path, segments):
    node = Node(tmp_path, segments, memory=(100 << 20) + 10_000)
    assert [node.read()[0] for _ in range(3)] == [None] * 3


@pytest.mark.simulated
def test_filtered_jobs_agree_with_and_without_and_a_purge_leaves_none(cluster, monkeypatch, world):
    kept, vectors = [], np.random.default_rng(0).normal(size=(6_000, 32))
    with world.everywhere():
        real = index.Index.__init__
        monkeypatch.setattr(
            index.Index, "__init__", lambda self, *rest: real(self, *rest) or kept.append(ref(self))
        )
    points = cluster.client().create_collection("points", 32, partitions=1)
    points.insert(range(6_000), vectors, day=np.arange(6_000) % 50)
    results = [points.select(5, where="day = 7", recompute=True) for _ in range(5)]
    assert all((each.ids, each.value) == (results[0].ids, results[0].value) for each in results)
    assert any(each() for each in kept)
    points.delete([results[0].ids[0]], purge=True)
    assert not any(each() for each in kept)
    assert results[0].ids[0] not in points.select(5, where="day = 7").ids
