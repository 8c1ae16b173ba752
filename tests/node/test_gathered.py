"""Gathered vectors never change a share, spare its copy, and go with their files."""

import asyncio
import os
from functools import partial
from itertools import permutations
from types import SimpleNamespace
from weakref import ref

import numpy as np
import pytest
from msgspec.structs import replace

from medoid.jobs.tasks import Inputs
from medoid.kernels import unread
from medoid.node.box.board import Need
from medoid.node.reading import Reading
from medoid.node.tasks import gathered
from medoid.protocol.files import Piece
from medoid.rows.placement import Span
from medoid.rows.schema import HASH, VECTOR, to_matrix
from medoid.storage import segment, writes
from medoid.storage.container import Damaged
from medoid.storage.live import Live
from tests.support import indexed
from tests.support.segments import SCHEMA, SPAN, batch, segments, small_pages

__all__ = ["segments", "small_pages"]


@pytest.fixture
def any_size(monkeypatch):
    monkeypatch.setattr(gathered, "_LEAST", 1)


class Node(indexed.Node):
    def __init__(self, *arguments, **named):
        super().__init__(*arguments, **named)
        self.shares = gathered.GatheredShares(self.board)

    def lives(self, epoch=9, span=SPAN):
        """By what was gathered, and by the files."""
        (reading := Reading(SimpleNamespace(disk=self.disk))).open(self.files)
        plain = reading.live(piece := Piece(self.files, span), epoch)
        return self.shares.live(self.disk, reading, piece, epoch, SCHEMA, len(plain)), plain

    def vectors(self):
        return to_matrix(self.lives()[0].table(SCHEMA)[VECTOR])


@pytest.mark.parametrize("shift", [0, 3])
@pytest.mark.parametrize("span", [SPAN, Span()])
@pytest.mark.parametrize("count", [1, 2])
def test_every_epoch_has_its_own_rows_whichever_was_gathered(
    tmp_path, segments, shift, span, count, any_size
):
    node = Node(tmp_path, segments[:count], shift=shift)
    for first, then in permutations((1, 2, 5), 2):
        node.shares._drop()
        assert not node.lives(first, span)[0].not_gathered
        lives = node.lives(then, span)
        for step in 1, 2, 9:
            passing = (
                each.where(SCHEMA, [HASH], lambda rows, n=step: rows[HASH].fill_null(0).to_numpy() % n == 0)
                for each in lives
            )
            found, plain = (each.table(SCHEMA) for each in passing)
            assert found == plain and len(plain)


def test_the_same_rows_are_not_copied_and_later_ones_are_read_beside_them(tmp_path, segments, any_size):
    node = Node(tmp_path, segments)
    assert np.shares_memory(node.vectors(), node.vectors()) and not node.vectors().flags.writeable
    node.lives(span=Span())
    later = writes.label([(batch([70, 71, 600]), 4, 0), (batch([72, 450], deletes=True), 5, 0)])
    node.add(writes.apply(later, [each.full.select(segment.KEYS) for each in segments], 3).versions)
    found, plain = node.lives(span=Span())
    assert found.table(SCHEMA) == plain.table(SCHEMA) and 0 < found.not_gathered <= 3


@pytest.mark.parametrize("is_gathered", [False, True])
@pytest.mark.parametrize("epoch", [1, 2, 5])
def test_blocks_that_threads_read_have_the_shares_vectors(
    tmp_path, segments, is_gathered, epoch, monkeypatch, any_size
):
    monkeypatch.setattr(unread, "BLOCK_NUMBERS", 37 * SCHEMA.dim)
    (node := Node(tmp_path, segments)).lives(2)
    live, share = node.lives(epoch)[not is_gathered], node.lives(epoch)[1].table(SCHEMA)
    numbered = live.numbered(SCHEMA)
    vectors = unread.Unread(np.empty(0), partial(live.vectors, SCHEMA), SCHEMA.dim)
    inputs = Inputs(numbered, {}, {}, unread=vectors)
    assert inputs.filled(numbered) == share
    assert inputs.filled(numbered[::-7]) == share[::-7]
    for rows in np.arange(len(share)), np.arange(0, len(share), 9):
        (found,) = unread.by_blocks(lambda block, _: (block,), inputs.vectors(numbered), rows, 4)
        assert np.array_equal(found, to_matrix(share[VECTOR])[rows])


def test_just_the_share_that_was_gathered_is_at_hand_without_its_files(tmp_path, segments, any_size):
    node, bare = Node(tmp_path, segments), replace(SCHEMA, attributes={})
    plain, piece = node.lives(5)[1].table(bare), Piece(node.files, SPAN)
    assert node.shares.table(piece, 5, bare) == plain
    shifted = Piece((node.files[0], replace(node.files[1], shift=3)), SPAN)
    for other in (
        (piece, 2, bare),
        (piece, 5, SCHEMA),
        (shifted, 5, bare),
        (Piece(node.files[:1], SPAN), 5, bare),
    ):
        assert node.shares.table(*other) is None


def test_no_row_of_a_tail_is_kept_as_no_purge_would_reach_it(tmp_path, segments, any_size):
    node = Node(tmp_path, segments)
    node.add(writes.apply(writes.label([(batch([600]), 4, 0)]), [], 3).versions)
    node.files = *node.files[:-1], replace(node.files[-1], is_tail=True)
    assert node.lives(span=Span())[0].not_gathered == 1


def test_nothing_is_kept_of_a_file_that_changed_meanwhile(tmp_path, segments, monkeypatch, any_size):
    def gathered_and_changed(*arguments, real=Live.gather):
        made, data = real(*arguments), (path := node.folder / "file-0.1").read_bytes()
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), b"?", data.index(segments[0].full[HASH].to_numpy()[200:201].tobytes()))
        return made

    node = Node(tmp_path, segments)
    monkeypatch.setattr(Live, "gather", gathered_and_changed)
    with pytest.raises(Damaged):
        node.lives(span=Span())
    assert not node.shares._entries and not node.board._gathered.any()


@pytest.mark.parametrize("how", ["deleted", "deleted meanwhile", "a task waits", "no room"])
async def test_they_go_with_any_file_and_keep_no_core_idle(tmp_path, segments, how, monkeypatch, any_size):
    node = Node(tmp_path, segments, memory=(100 << 20) + 1_000 if how == "no room" else 1 << 30)
    if how == "deleted meanwhile":
        monkeypatch.setattr(Reading, "settle", lambda _: node.disk.delete(["file-1"], 2))
    node.lives()
    assert node.board._gathered.any() == (how in ("deleted", "a task waits"))
    if how == "deleted":
        node.disk.delete(["file-1"], 2)
    elif how == "a task waits":
        async with node.board.turn(Need(500 << 20)):
            assert node.shares._entries
            with pytest.raises(TimeoutError):
                async with asyncio.timeout(0.01), node.board.turn(Need(500 << 20, 1)):
                    pass
        node.lives()
    assert not node.shares._entries and not node.board._gathered.any()


@pytest.mark.simulated
def test_jobs_agree_with_and_without_and_a_purge_leaves_none(cluster, monkeypatch, world):
    def noted(*arguments, real=Live.gather):
        kept.append(ref((made := real(*arguments)).vectors))
        return made

    kept, points = [], cluster.client().create_collection("points", 32, partitions=1)
    points.insert(range(6_000), np.random.default_rng(0).normal(size=(6_000, 32)))
    without = points.score([1, 2, 3]).value
    with world.everywhere():
        monkeypatch.setattr(gathered, "_LEAST", 1)
        monkeypatch.setattr(Live, "gather", noted)
    assert {points.score([1, 2, 3], recompute=True).value for _ in range(3)} == {without}
    assert any(each() is not None for each in kept)
    points.delete([7], purge=True)
    assert all(each() is None for each in kept)
    assert points.score([1, 2, 3]).points == 5_999


async def test_a_box_that_is_busy_and_full_keeps_them(tmp_path, segments, any_size):
    (node := Node(tmp_path, segments)).lives()
    async with (
        node.board.turn(Need(100 << 20, 1, size=8)),
        node.board.turn(Need(100 << 20, 1)) as small,
    ):
        small.memory = 1 << 30
        node.board._dispatch()
        assert node.shares._entries
