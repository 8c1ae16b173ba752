"""Partitions double as rows arrive, and every snapshot keeps its rows and its subsets."""

import asyncio

import numpy as np
import pytest

import medoid
from medoid.api.collections import Write
from medoid.net.loops import every, running
from medoid.rows.batches import from_arrays
from medoid.rows.checks import check_rows
from medoid.rows.placement import SPLIT_AT
from tests.data.helpers import Tracked, coordinator, copies, shares_files
from tests.support.held_commits import HeldCommits
from tests.support.leases import lease_held
from tests.support.stepping import Stepper

pytestmark = pytest.mark.simulated

REQUEST = {"k": 20, "seed": 3}


def growing(cluster, partitions=1, **options):
    return Tracked(cluster, partitions=partitions, split_at=1000, **options)


def partitions(points, snapshot=None):
    return (
        points.cluster.client()
        .collection(points.name)
        .snapshot_info(snapshot or points.snapshot())
        .partitions
    )


def check_subsets(points, *names):
    """Each snapshot gives what its rows and its partition count give in process."""
    collection = points.cluster.client().collection(points.name)
    for name in names:
        rows = points.snapshots[name]
        vectors = np.frombuffer(b"".join(rows.values()), np.float32).reshape(-1, points.dim)
        result = collection.select(**REQUEST, snapshot=name, recompute=True)
        alone = medoid.Points(vectors, list(rows), partitions=partitions(points, name), threads=1).select(
            **REQUEST
        )
        assert (result.ids, result.value, result.snapshot_digest) == (
            alone.ids,
            alone.value,
            alone.snapshot_digest,
        )


def test_a_collection_that_was_told_nothing_splits_and_one_that_was_told_a_count_keeps_it(cluster):
    client, rows = cluster.client(), 2 * SPLIT_AT + 1
    vectors = np.random.default_rng(0).normal(size=(rows, 2)).astype(np.float32)
    for name, options, count in ("untold", {}, 4), ("told", {"partitions": 1}, 1):
        collection = client.create_collection(name, 2, **options)
        collection.insert(np.arange(rows), vectors)
        assert collection.snapshot().partitions == collection.refresh().partitions == count
        collection.drop()


def test_old_snapshots_keep_their_rows_and_subsets_while_files_are_shared_and_afterward(start_cluster):
    cluster = start_cluster(nodes=4)
    steward = Stepper(cluster).take_over()
    points, counts = growing(cluster, partitions=3), []
    for number, stop in enumerate([3000, 3400, 7000, 30_000]):
        points.insert(range(len(points.rows) // 2, stop))
        points.delete(range(number, 1000, 7))
        counts.append(partitions(points, points.snapshot(f"v{number}")))
        points.check()
    assert counts == [3, 6, 12, 48]
    check_subsets(points, "v3", "v1")
    held = points.delete([5, 3200, 20_000])["snapshots"]
    assert {name: held[name] for name in ("v0", "v1", "v3")} == {"v0": 1, "v1": 2, "v3": 3}

    steward.run_until(lambda: not shares_files(points.layout()), what="each part to get its own files")
    steward.run_until(cluster.is_healthy, within=120)
    firsts = [homes[0] for homes in points.layout().partition_homes()]
    assert {firsts.count(node.name) for node in cluster.slots("node")} == {12}
    points.check()
    check_subsets(points, "v3", "v0")


async def test_a_large_write_that_was_cut_before_a_split_lands_whole_after_it(cluster):
    points = growing(cluster, dim=64)
    # It keeps its stamp good as a real coordinator does, however long the split takes.
    async with coordinator(cluster) as data, lease_held(data), running(every(0.5, data.clock.refresh)):
        commits, vectors = HeldCommits(data, "batches/"), points.vectors(3000)
        stored = await data.collections.get(points.name)
        rows = check_rows(from_arrays(range(3000), vectors), stored.record.schema)
        late = asyncio.create_task(data.intake.write(stored, Write(), lambda _: rows, rows.nbytes, ""))
        await commits.reached.wait()
        await asyncio.to_thread(points.insert, range(2000, 5000))
        assert await asyncio.to_thread(partitions, points) == 4
        await asyncio.to_thread(points.insert, range(4000, 7000))
        commits.release.set()
        await late
    points.rows.update(enumerate(map(bytes, vectors)))
    points.check()


async def test_a_sealer_that_dies_or_sleeps_just_before_it_splits_changes_nothing(cluster):
    points = growing(cluster)
    points.insert(range(900))
    points.snapshot()
    points.insert(range(1500))
    async with coordinator(cluster) as data:
        async with lease_held(data):  # then it is gone, as after a pause
            commits = HeldCommits(data, "heads/")
            late = asyncio.create_task(data.snapshots.take(points.name, None))
            await commits.reached.wait()
        points.insert(range(5000))
        assert partitions(points) == 8
        commits.release.set()
        assert len((await late).rows) == 8
    points.check()


def test_shared_files_are_repaired_restored_and_purged(start_cluster, tmp_path):
    cluster = start_cluster(nodes=4)
    points = growing(cluster)
    points.insert(range(900))
    points.snapshot("before")
    parents = {path.name.partition(".")[0] for path in copies(cluster, "segment")}
    points.insert(range(800, 9000))
    points.snapshot("after")
    cluster.run("catalog", "backup", tmp_path / "backup.json")
    cluster.down()
    cluster.wipe("node-0", "etcd")
    cluster.up().run("catalog", "restore", tmp_path / "backup.json")
    cluster.wait_healthy()
    cluster.run("catalog", "release")

    # Every part of the next split lists a file with the row.
    points.insert(range(9000, 17_000))
    purged = points.rows.pop(16_000)
    cluster.client().collection(points.name).delete([16_000], purge=True)
    assert not [path for path in copies(cluster, "segment") if purged in path.read_bytes()]
    assert parents.isdisjoint(path.name.partition(".")[0] for path in copies(cluster, "segment"))
    assert partitions(points) == 32
    points.check()


def test_an_export_comes_back_with_its_digest_and_goes_on_splitting(cluster, tmp_path):
    points, client = growing(cluster), cluster.client()
    points.insert(range(1500))
    points.snapshot("v1")
    points.insert(range(9000))
    points.snapshot()
    cluster.run("export", f"{points.name}@v1", tmp_path / "out")
    client.import_files("again", tmp_path / "out")
    again = client.collection("again")
    assert again.snapshot().digest == client.collection(points.name).snapshot_info("v1").digest
    assert (again.info.partitions, again.info.split_at) == (2, SPLIT_AT)


@pytest.mark.parametrize("split_at", [0, 99, -1])
def test_a_threshold_that_is_too_small_is_refused(cluster, split_at):
    with pytest.raises(medoid.BadRequest, match="split_at"):
        cluster.client().create_collection("small", 2, split_at=split_at)
