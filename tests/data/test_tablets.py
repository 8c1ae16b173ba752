"""Tablets are cut and joined, and a trickle goes to the tail, while every snapshot keeps its rows."""

import asyncio
from unittest import mock

import numpy as np
import pytest

from medoid.catalog.layout import empty_layout
from medoid.coordinator.data import tablets, tiers
from medoid.coordinator.data.writes import epochs, splits
from medoid.coordinator.migration import MIGRATED, migrate
from medoid.coordinator.upkeep import compaction
from tests.data.helpers import Tracked, coordinator, shares_files
from tests.support.backups import lose_catalog
from tests.support.leases import lease_held
from tests.support.losses import accept, check, forget, has_bytes, lose, lose_layout, start_purge

pytestmark = pytest.mark.simulated

NODES, ROWS = 10, 4000


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=NODES, coordinators=1)


@pytest.fixture
def points(cluster, steward, request):
    points = Tracked(cluster, partitions=30, split_at=200, seed=list(request.node.name.encode()))
    points.insert(range(ROWS))
    points.snapshot("first")
    settle(steward, points)
    yield points
    points.call("DELETE")


def settle(steward, points):
    """Compact as if nothing had been written for long."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(compaction, "_QUIET_AFTER", -1)
        before = None
        while before != (before := points.layout()):
            steward.do("compact", "compact")


def names(points):
    return {segment.file.name for segment, _ in points.layout().stored()}


def trickle(points, name):
    points.insert(range(ROWS - 50, ROWS + 150))
    points.delete(range(30))
    points.snapshot(name)


def test_a_trickle_writes_one_file_and_compaction_hands_its_rows_out(points, steward):
    before = names(points)
    for name in "second", "third":
        trickle(points, name)
        assert len(names(points) - before) == 1
        assert before <= names(points)
    assert points.cluster.client().collection(points.name).select(3).points == len(points.rows)
    check(points)
    settle(steward, points)
    assert not shares_files(points.layout())
    check(points)


def test_whatever_is_written_cut_joined_and_split_every_snapshot_keeps_its_rows(points, steward, monkeypatch):
    random, counts = np.random.default_rng(0), []
    for step in range(16):
        points.insert(random.choice(ROWS + 400 * step, [2, 300, 300, 5000][step % 4], replace=False).tolist())
        points.delete(random.choice(ROWS, random.choice([1, 100]), replace=False).tolist())
        points.snapshot(f"v{step}")
        if step % 5:
            points.call("DELETE", f"/snapshots/v{step}")
            forget(points, (), f"v{step}")
        monkeypatch.setattr(tablets, "USUAL_SIZE", 4000 if 8 <= step < 12 else 1 << 30)
        monkeypatch.setattr(compaction, "_QUIET_AFTER", random.choice([-1, 15, 15]))
        steward.do("expire", "compact")
        counts.append(len(points.layout().tablets))
    check(points)
    settle(steward, points)
    assert points.layout().partitions == 60
    assert len(points.layout().tablets) < max(counts)
    check(points)


def test_a_collection_of_release_4_moves_to_tablets(cluster, steward, monkeypatch):
    async def seal():
        async with coordinator(cluster) as data, lease_held(data):
            await data.sealer.seal((await data.collections.get(points.name)).record)

    async def upgrade():
        async with coordinator(cluster) as data:
            await data.context.etcd.txn((), [MIGRATED.delete("")])
            await migrate(data)

    points = Tracked(cluster, partitions=30)
    points.insert(range(ROWS))
    with monkeypatch.context() as patch:
        patch.setattr(epochs, "first_tablets", lambda partitions: empty_layout(partitions).tablets)
        patch.setattr(splits.Splits, "plan", mock.AsyncMock(return_value=None))
        asyncio.run(seal())
    points.snapshot("first")
    assert (len(points.layout().tablets), points.layout().has_checksums) == (30, False)
    asyncio.run(upgrade())
    trickle(points, "second")
    steward.do("compact")
    assert len(points.layout().tablets) == NODES
    assert points.layout().tail_from
    check(points)
    points.call("DELETE")


def test_a_lost_tail_takes_only_its_rows_and_those_that_it_outdated(points):
    trickle(points, "second")
    points.delete([40])
    points.snapshot("third")
    (tail,) = points.layout().tail()
    lose(points, tail.file)
    went = accept(points)
    assert (went.rows, went.doubtful, went.snapshots) == (200, 81, ["second", "third"])
    forget(points, range(ROWS - 50, ROWS + 150), "second", "third")
    check(points)


def test_a_lost_layout_is_found_again_beside_an_earlier_tail(points, steward):
    trickle(points, "second")
    settle(steward, points)
    trickle(points, "third")
    lose_layout(points)
    went = accept(points)
    assert (went.rows, went.snapshots) == (0, [])
    settle(steward, points)
    assert not shares_files(points.layout())
    check(points)


def test_a_purge_reaches_the_tail_of_a_backup(cluster, points, steward, tmp_path):
    gone = [points.rows[ROWS - 1]]
    trickle(points, "second")
    gone += points.rows[ROWS - 1], points.rows[ROWS + 1]
    cluster.run("catalog", "backup", tmp_path / "backup")
    start_purge(points, [ROWS - 1, ROWS + 1])
    steward.until("done")
    forget(points, (), "first", "second")
    assert not any(has_bytes(cluster, vector) for vector in gone)
    lose_catalog(cluster)
    cluster.run("catalog", "restore", tmp_path / "backup")
    check(points)
    trickle(points, "third")
    check(points)


@pytest.mark.parametrize("until", ["a lull", "it is overdue"])
def test_a_large_merge_that_only_tidies_waits_while_jobs_run(cluster, steward, monkeypatch, until):
    async def any_running(_):
        return is_busy

    async def compact():
        nonlocal is_busy
        async with steward.steward() as (_, acting):
            assert not await acting._compaction.run()
            is_busy = until != "a lull"
            assert not await acting._compaction.run()
            monkeypatch.setattr(compaction, "_LONGEST_WAIT" if is_busy else "_LULL", 0)
            assert await acting._compaction.run()

    points = Tracked(cluster, partitions=30)
    for ids in range(85_000), range(85_000, 100_000):  # the first are too many for a seal to fold
        points.insert(ids)
        points.snapshot()
    is_busy = True
    monkeypatch.setattr(compaction, "any_running", any_running)
    monkeypatch.setattr(compaction, "_QUIET_AFTER", -1)
    for size in "_COSTLY", "_QUICK_TO_READ":
        monkeypatch.setattr(tiers, size, 0)
    asyncio.run(compact())
    check(points)
    points.call("DELETE")


def test_tasks_are_told_which_files_are_the_tail(cluster, points):
    async def files():
        async with coordinator(cluster) as data:
            snapshot = await data.snapshots.take(points.name, "second", False, None, "admin")
            partitions = await data.snapshots.partitions(snapshot)
            return {file for each in partitions for piece in each.pieces for file in piece.segments}

    trickle(points, "second")
    (tail,) = points.layout().tail()
    assert {file.name for file in asyncio.run(files()) if file.is_tail} == {tail.file.name}
