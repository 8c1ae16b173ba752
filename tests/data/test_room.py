"""Segments take room for the cells that were written, and give it back once nobody can see them."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest

from medoid.catalog.data import HEADS, SnapshotRecord
from medoid.coordinator.upkeep import compaction
from medoid.coordinator.upkeep.ledger import _Count, kept_by_others
from medoid.protocol.copies import COPIES
from medoid.rows.schema import HASH, ID, VECTOR, Schema, from_matrix
from medoid.storage import writes
from medoid.storage.part_origins import origin_of
from tests.data.helpers import Tracked, coordinator

pytestmark = pytest.mark.simulated


def stored(rows):
    return sum(segment.file.size for segment, _ in rows.layout().stored())


def test_a_delete_takes_room_for_its_keys_only(cluster):
    rows = Tracked(cluster, partitions=2, dim=512)
    rows.insert(range(2000))
    rows.snapshot("full")
    before = stored(rows)
    rows.delete(range(1600))
    rows.check()
    assert stored(rows) < 1.05 * before


def test_one_wide_row_does_not_widen_the_others(cluster):
    rows = Tracked(cluster, partitions=1, dim=2)
    rows.insert([-1], {f"f{number}x": [0.5] for number in range(256)})
    for ids in range(1000), range(1000, 30_000):  # a small batch and a bulk one
        rows.insert(ids)
    rows.insert([-2], {"f7x": [1.5]})
    table = rows.export(rows.snapshot())
    assert stored(rows) < 100 * len(rows.rows)
    found = table.filter(table["f7x"].is_valid()).sort_by("$id").select(["$id", "f7x", "f8x"])
    assert found.to_pydict() == {"$id": [-2, -1], "f7x": [1.5, 0.5], "f8x": [None, 0.5]}


def test_a_few_small_tombstones_free_the_large_rows_that_they_hide(cluster, steward):
    rows = Tracked(cluster, partitions=1, dim=768)
    rows.insert(range(1000))
    steward.run_until(lambda: rows.call("GET")["rows"] == 1000, 60, "the seal")
    rows.delete(range(950))
    steward.run_until(lambda: stored(rows) < 60 * 4 * 768, 120, "the room")
    rows.check()


def test_deleting_the_only_snapshot_that_holds_deleted_rows_frees_them(cluster, steward):
    rows = Tracked(cluster, partitions=1, dim=256)
    for number in 1, 2:
        rows.insert([-number])
        rows.snapshot(f"small{number}")
    rows.insert(range(1000))
    rows.snapshot("large")
    rows.delete(range(1000))
    rows.snapshot("emptied")
    steward.run_until(
        lambda: rows.layout().tablets[0].pruned.epoch == 4, 120, "a pruning that spares the rows"
    )
    rows.call("DELETE", "/snapshots/large")
    steward.run_until(lambda: stored(rows) < 20_000, 120, "the room")
    rows.check("small1", "small2", "emptied")


def test_a_lower_part_stays_outranked_whatever_comes_between(cluster, monkeypatch):
    rows = Tracked(cluster, partitions=1)
    import_id = rows.call("POST", "/imports", {"fingerprint": "files"})["import_id"]

    def write(ids, part=None):
        query = {"import_id": import_id, "part": part} if part else {}
        rows.send(ids, rows.vectors(len(ids)), {"by": pa.array(np.full(len(ids), part or 0))}, **query)

    async def merge():
        async with coordinator(cluster) as data:
            parts = data.context, data.clock, data.replicas, data.layouts, data.snapshots
            assert await compaction.Compaction(*parts, SimpleNamespace(holdings={})).run()

    write([1, 2, 3], 5)
    write([1])
    rows.delete([2])
    rows.call("POST", "/snapshots", {"partial": True})
    monkeypatch.setattr(compaction, "to_merge", lambda partition, *_: range(len(partition.segments)))
    asyncio.run(merge())
    write([1, 2, 3, 4], 2)
    rows.call("POST", f"/imports/{import_id}/finish")
    table = rows.export(rows.call("POST", "/snapshots", {})["name"]).sort_by("$id")
    assert table.select(["$id", "by"]).to_pydict() == {"$id": [1, 3, 4], "by": [0, 5, 2]}


def test_a_part_that_comes_again_after_a_restore_undoes_no_later_write():
    def written(origin, epoch, older):
        rows = pa.table(
            {ID: [7], HASH: pa.array([7], pa.uint64()), VECTOR: from_matrix(np.ones((1, 2), "f4"))}
        )
        return writes.apply(writes.label([(rows, epoch, origin)]), older, epoch).versions.full

    first = written(part := origin_of(1, 5), 1, [])
    assert not written(part, 3, [first, written(0, 2, [first])])


def test_old_rows_count_against_the_team_whose_snapshots_keep_them():
    def snapshot(team, epoch, died):
        fields = {"name": "", "digest": "", "created": 0, "used": 0, "request_id": ""}
        return team, SnapshotRecord(epoch=epoch, schema=Schema(dim=1), rows=1000, died=died, **fields)

    owners = [snapshot("owner", epoch, epoch) for epoch in range(30)]  # they differ by a row each
    readers = [snapshot("reader", 30 + turn, 1029 + 1000 * turn) for turn in range(9)]  # all is rewritten
    assert kept_by_others("owner", readers + owners, 10_029) == {"reader": 9000}
    # The same tenth of the rows is rewritten each time.
    turns = [snapshot("reader" if turn else "owner", turn, 100 * turn) for turn in range(5)]
    assert kept_by_others("owner", turns, 500) == {"reader": 400}
    # The owner's snapshot keeps those rows anyway.
    assert not kept_by_others("owner", [snapshot("owner", 1, 0), snapshot("reader", 2, 0)], 1000)


def charges(rows):
    """By the ledger, if the automatic snapshots were a reader's: the owner's bytes and the reader's."""

    async def read():
        async with coordinator(rows.cluster) as data:
            uid = rows.info["uid"]
            head = (await HEADS.get(data.context.etcd, uid)).record
            return head, await data.layouts.load(uid, head), await data.snapshots.stored(uid)

    head, layout, snapshots = asyncio.run(read())
    count = _Count(SimpleNamespace(heads={"uid": head}), [SimpleNamespace(uid="uid", owner="owner")])
    earlier = [("reader", each.record) for each in snapshots if each.record.epoch < head.epoch]
    count.add_segments("uid", [segment for segment, _ in layout.stored()], earlier)
    return count.held["rows"]["owner"] / COPIES, count.held["jobs"]["reader"] / COPIES


@pytest.mark.parametrize("churn", ["wide", "narrow", "deleted"])
def test_a_reader_pays_for_the_bytes_that_only_it_keeps(cluster, churn):
    rows = Tracked(cluster, partitions=2, dim=2)
    narrow, wide, text = range(5000), range(-50, 0), {"text": ["t" * 10_000] * 50}
    rows.insert(narrow)
    rows.insert(wide, text)
    rows.snapshot()
    live = stored(rows)
    for _ in range(5):
        if churn == "deleted":
            rows.delete(narrow)
            rows.snapshot()
        rows.insert(*((wide, text) if churn == "wide" else (narrow,)))
        rows.snapshot()
    assert charges(rows) == pytest.approx((live, stored(rows) - live), rel=0.05)


def test_a_reader_pays_for_the_old_rows_that_it_keeps_if_they_are_mostly_booleans(cluster):
    rows = Tracked(cluster, partitions=2, dim=16)
    flags = {f"flag{number}x": np.arange(5000) % 3 == 0 for number in range(100)}
    for _ in range(4):
        rows.insert(range(5000), flags)
        rows.snapshot()
    size = stored(rows)
    assert charges(rows) == pytest.approx((size / 4, 3 * size / 4), rel=0.1)


def test_rows_that_are_deleted_beside_a_stopped_import_are_freed(cluster, steward):
    rows = Tracked(cluster, partitions=1, dim=256)
    rows.insert(range(1000))
    rows.snapshot("before")
    rows.call("DELETE", "/snapshots/before")
    import_id = rows.call("POST", "/imports", {"fingerprint": "files"})["import_id"]
    rows.insert(range(1980, 2000), import_id=import_id, part=5)
    rows.delete(range(10, 1990))
    rows.insert([1995])
    steward.run_until(lambda: stored(rows) < 100_000, 240, "the room")
    rows.send([20, 1500, 1995, 1999], rows.vectors(4), import_id=import_id, part=2)  # each is outranked
    rows.insert([5], import_id=import_id, part=3)
    rows.call("POST", f"/imports/{import_id}/finish")
    rows.check(rows.snapshot())
