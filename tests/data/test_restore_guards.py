"""What is saved can be restored, and nothing else writes meanwhile."""

import asyncio
from unittest.mock import patch

import pytest

from medoid.api.collections import CreateCollection
from medoid.catalog import backups
from medoid.catalog.data import HEADS
from medoid.coordinator.data import collections
from medoid.coordinator.http.bodies import MAX_BODY
from medoid.errors import Unavailable
from tests.data.helpers import coordinator, copies
from tests.support.backups import back_up, lose_catalog
from tests.support.purging import (
    Crowd,
    assert_waits,
    cut_short,
    lose_catalog_without,
    restoring,
    scan,
    stop_without,
)

pytestmark = pytest.mark.simulated


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, coordinators=1)


def test_a_backup_past_the_limits_of_a_body_and_of_one_request_to_etcd_is_restored(cluster, tmp_path):
    file, names = tmp_path / "backup.json", [f"{number:03}" + "\x01" * 253 for number in range(256)]
    wide = cluster.client().create_collection("wide", 2)
    wide.insert([1], [[1, 2]], **{name: [0.5] for name in names})
    back_up(cluster, file)
    with file.open("ab") as longer:
        longer.write(b" " * MAX_BODY)
    lose_catalog(cluster)
    cluster.run("catalog", "restore", file)
    file.unlink()
    snapshot = cluster.client().collection("wide").snapshot()
    assert (snapshot.rows, list(snapshot.schema.attributes)) == (1, names)


def test_a_backup_is_written_through_a_link(cluster, tmp_path):
    link, far = tmp_path / "catalog.json", tmp_path / "share" / "catalog.json"
    link.symlink_to(far)
    assert "cannot write" in cluster.run("catalog", "backup", link, code=2).stderr  # as if not mounted
    far.parent.mkdir()
    made = [back_up(cluster, link) for _ in range(2)]
    assert link.is_symlink()
    assert sorted(backups.decode(path.read_bytes()).id for path in far.parent.iterdir()) == made


def test_nothing_else_acts_until_a_restore_is_finished(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    for _ in range(6):  # segments that would be merged
        crowd.write(crowd.names)
        crowd.points.snapshot()
    back_up(cluster, file)
    crowd.purge(crowd.names[:1])
    lose_catalog_without(cluster)
    cut_short(cluster, file)
    segments, heads = set(copies(cluster, "segment")), scan(cluster, HEADS)

    lost, path = backups.decode(file.read_bytes()).time.catalog, f"/v1/collections/{crowd.name}"
    for target, message in [
        ("/v1/collections", {"name": "new", "dim": 2}),
        (f"{path}/snapshots", {}),
        (f"{path}/deletes", {"ids": crowd.names[1:2]}),
        ("/v1/catalog/backups", {}),
        ("/v1/catalog/abandon", {"catalog": lost}),
    ]:
        assert_waits(cluster, target, message)
    with patch("medoid.coordinator.upkeep.compaction._QUIET_AFTER", -1):
        steward.do("compact", "mend", "purge")
    assert (set(copies(cluster, "segment")), scan(cluster, HEADS)) == (segments, heads)

    cluster.run("catalog", "restore", file)
    steward.until()
    assert crowd.ids() == set(crowd.names[1:])


def test_a_create_that_was_under_way_when_a_restore_began_is_refused(cluster, tmp_path):
    crowd, file, check = Crowd(cluster), tmp_path / "backup.json", collections.no_restore
    back_up(cluster, file)
    lose_catalog(cluster)

    async def check_and_be_overtaken(store):
        compare = await check(store)
        await backups.begin_restore(store, backups.decode(file.read_bytes()), "empty", "plan")
        return compare

    async def create():
        async with coordinator(cluster) as data:
            await data.collections.create(CreateCollection(name=crowd.name, dim=2), "loader")

    with patch.object(collections, "no_restore", check_and_be_overtaken), pytest.raises(Unavailable):
        asyncio.run(create())
    cluster.run("catalog", "restore", file)
    crowd.points = cluster.client().collection(crowd.name)
    assert crowd.ids() == set(crowd.names)


def test_a_restore_whose_answer_was_lost_gives_it_again_until_something_is_written(cluster, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    crowd.points.snapshot()
    before, broken = {path.name for path in copies(cluster)}, Crowd(cluster)
    back_up(cluster, file)
    stop_without(cluster, lambda path: "-segment-" in path.name and path.name not in before)
    restoring(cluster, file, skip_lost=True)
    said = cluster.run("catalog", "restore", file).stdout
    assert ("changed nothing" in said, f"Left out: {broken.name}" in said) == (True, True)
    cluster.client().collection(crowd.name).delete(crowd.names[:1])
    said = cluster.run("catalog", "restore", file, code=2).stderr
    assert ("has been used" in said, f"left out {broken.name}" in said) == (True, True)


def test_whoever_finds_a_restored_collection_has_the_restored_clock(cluster, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    lose_catalog(cluster)

    async def time_after_a_restore():
        async with coordinator(cluster) as data:
            await data.clock.refresh()
            await asyncio.to_thread(cluster.run, "catalog", "restore", file)
            await data.collections.get(crowd.name)
            return data.clock.time.now

    assert asyncio.run(time_after_a_restore()) >= backups.LEAP
