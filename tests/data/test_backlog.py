"""Pushing back on writers when sealing lags."""

import asyncio
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from medoid.catalog.data import BATCHES, HEADS, Batch, Collection, File, Head, Relative, Weights
from medoid.catalog.segment_names import stage_uid
from medoid.catalog.tables import Stored
from medoid.coordinator.data.writes.backlog import Backlog, next_epoch
from medoid.errors import Busy
from medoid.rows.schema import Schema

COLLECTION = Collection(
    name="c", uid="u", owner="", schema=Schema(dim=2), partitions=1, placement_key=0, created=0, request_id=""
)
BULK = Batch(file=File("f", 16 << 20, "", ()), bulk=True, origin=0, stamp=0)


def waiting(count):
    return [Stored(f"u/{number}", BULK, number, number) for number in range(count)]


def test_an_epoch_takes_a_bounded_prefix():
    assert next_epoch(COLLECTION, waiting(100)) == waiting(16)


def test_an_epoch_grows_with_the_nodes_but_stays_a_small_part_of_its_collection():
    wide, batches = replace(COLLECTION, partitions=10_000), waiting(1500)
    assert len(next_epoch(wide, batches, nodes=32, stored=1 << 40)) == 256
    assert len(next_epoch(wide, batches, nodes=800, stored=1 << 40)) == 1500
    assert len(next_epoch(wide, batches, nodes=800)) == 450


async def test_three_epochs_behind_an_import_waits_but_a_small_insert_does_not(monkeypatch):
    async def scan(_):
        return batches

    monkeypatch.setattr(BATCHES, "scan", scan)
    backlog, batches = Backlog(None), waiting(48)
    await backlog.refresh()
    await backlog.wait_for_room(COLLECTION, 1000)
    part = asyncio.create_task(backlog.wait_for_room(COLLECTION, 16 << 20, is_part=True))
    await asyncio.sleep(0.3)
    with pytest.raises(Busy):
        await backlog.wait_for_room(COLLECTION, 16 << 20)
    assert not part.done()  # refusing it would only have it sent again
    batches.pop()
    await backlog.refresh()
    await part
    await backlog.wait_for_room(COLLECTION, 16 << 20)


async def test_the_stages_of_a_collection_share_its_three_epochs(monkeypatch):
    async def scan(_):
        return [Stored(f"{each.uid}/{at}", BULK, at, at) for each in busy for at in range(24)]

    own = replace(COLLECTION, uid="0123456789abcdef")
    *busy, idle = (replace(own, uid=stage_uid(own.uid), stage_of=Relative.of(own)) for _ in range(3))
    monkeypatch.setattr(BATCHES, "scan", scan)
    await (backlog := Backlog(None)).refresh()
    for each in own, idle:
        await backlog.wait_for_room(each, 16 << 20)
    with pytest.raises(Busy):
        await backlog.wait_for_room(busy[0], 16 << 20)


@pytest.mark.parametrize(("count", "stored", "is_due"), [(7, 0, False), (8, 0, True), (40, 10 << 30, False)])
async def test_a_small_stage_is_sealed_while_its_import_runs(monkeypatch, count, stored, is_due):
    own = replace(COLLECTION, uid="0" * 32, partitions=10_000)
    stage = replace(own, uid=stage_uid(own.uid), stage_of=Relative.of(own))
    head = Stored(stage.uid, Head(schema=own.schema, weights=Weights(stored)), 1, 1)
    batches = [Stored(f"{stage.uid}/{number}", BULK, number, number) for number in range(count)]
    monkeypatch.setattr(BATCHES, "scan", AsyncMock(return_value=batches))
    monkeypatch.setattr(HEADS, "get", AsyncMock(return_value=head))
    await (backlog := Backlog(None)).refresh()
    assert not backlog.is_due(stage) and await backlog.fills_half_an_epoch(stage) == is_due
