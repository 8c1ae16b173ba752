"""On disks that are smaller than a few tablets, room can still be freed, and none is used in vain."""

import asyncio
import resource
from types import SimpleNamespace

import pytest

from medoid.coordinator.upkeep import garbage, survey
from medoid.protocol.files import Space
from tests.data.helpers import Tracked, copies, shares_files
from tests.support.cluster import eventually
from tests.support.outages import let_pass, stepped

pytestmark = pytest.mark.simulated

MB, NODES = 1 << 20, ("node-0", "node-1", "node-2")


def shrink(monkeypatch, cluster, sizes):
    """The test's steward takes each node to have a disk of its own, with so many bytes beside the reserve."""
    take = survey.Survey.take

    async def on_small_disks(self, *arguments, **named):
        listing = await take(self, *arguments, **named)
        for device, (name, held) in enumerate(sorted(self.holdings.items())):
            spare = sizes[name] - used(cluster, name)
            held.space = Space(device, max(spare, 0), owed=max(-spare, 0), reserve=MB // 4)
        return listing

    monkeypatch.setattr(survey.Survey, "take", on_small_disks)


def used(cluster, node):
    return sum(path.stat().st_size for path in copies(cluster, "segment", [node]))


def seal(rows):
    rows.snapshot(name := f"s{rows.random.integers(1 << 60)}")
    rows.call("DELETE", f"/snapshots/{name}")
    del rows.snapshots[name]


def in_segments(cluster, count, **options):
    """Each has a thousand rows, and a little over 1 MiB."""
    rows = Tracked(cluster, **{"partitions": 1, "dim": 256} | options)
    for first in range(0, 1000 * count, 1000):
        rows.insert(range(first, first + 1000))
        seal(rows)
    return rows


def free_half_with_an_eighth_to_spare(monkeypatch, steward, rows):
    monkeypatch.setattr(garbage, "_GRACE", 0)
    before = used(cluster := rows.cluster, "node-0")
    shrink(monkeypatch, cluster, dict.fromkeys(NODES, disk := before * 9 // 8))

    def is_freed():
        assert used(cluster, "node-0") <= disk
        return used(cluster, "node-0") < 0.56 * before

    steward.run_until(is_freed, 600, "the room")
    rows.check()


@pytest.mark.parametrize("partitions", [1, 6])
def test_deleted_rows_are_freed_though_the_rest_of_their_tablet_fits_nowhere(
    start_cluster, monkeypatch, partitions
):
    cluster, steward = stepped(start_cluster, 3)
    rows = in_segments(cluster, 1, partitions=partitions, dim=1024)
    rows.snapshot("first")
    for first in range(1000, 12_000, 1000):
        rows.insert(range(first, first + 1000))
        seal(rows)
    rows.delete(range(0, 12_000, 2))
    seal(rows)
    free_half_with_an_eighth_to_spare(monkeypatch, steward, rows)


def test_files_that_tablets_share_are_freed_one_by_one(start_cluster, monkeypatch):
    cluster, steward = stepped(start_cluster, 3)
    rows = in_segments(cluster, 12, split_at=11_000)
    rows.delete(range(0, 12_000, 2))
    seal(rows)
    assert shares_files(rows.layout())
    free_half_with_an_eighth_to_spare(monkeypatch, steward, rows)


def test_tidying_makes_no_segment_that_a_full_disk_could_not_rewrite(start_cluster, monkeypatch):
    cluster, steward = stepped(start_cluster, 3)
    rows = in_segments(cluster, 8)
    shrink(monkeypatch, cluster, dict.fromkeys(NODES, 40 * MB))
    let_pass(steward, 90)
    assert [each.versions for each, _ in rows.layout().stored()] == [4000, 4000]
    rows.check()


def test_a_small_disk_gets_the_copies_that_fit_and_is_named_only_while_another_does_not(
    start_cluster, monkeypatch
):
    cluster, steward = stepped(start_cluster, 3)
    cluster.kill("node-2")
    large, small = in_segments(cluster, 1), in_segments(cluster, 1, dim=8)
    cluster.up()
    shrink(monkeypatch, cluster, dict.fromkeys(NODES, 100 * MB) | {"node-2": MB // 2})

    def holders(rows):
        return [len(each.file.holders) for each, _ in rows.layout().stored()]

    async def problems():
        async with steward.steward() as (_, acting):
            return " ".join((await acting.health()).problems)

    steward.run_until(lambda: holders(small) == [3])
    assert holders(large) == [2]
    assert "is full or refuses writes on node-2." in asyncio.run(problems())
    large.call("DELETE")
    assert "is full" not in asyncio.run(problems())


@pytest.mark.parametrize("cramped", [NODES, NODES[:2]], ids=["no disk has room", "one has"])
def test_a_purge_that_waits_for_room_leaves_no_files(start_cluster, cramped):
    cluster, steward = stepped(start_cluster, 3)
    rows = Tracked(cluster, partitions=1, dim=256)
    for count in 4000, 600:
        rows.insert(range(count))
        seal(rows)

    def limit(size):
        for node in cramped:
            resource.prlimit(cluster.pid(node), resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    del rows.rows[7]
    (purge,) = rows.call("POST", "/deletes", {"ids": [7], "purge": True})["purges"]
    seal(rows)
    limit(2 * MB)
    before = set(copies(cluster, "segment"))
    eventually(
        lambda: steward.do("purge") or rows.call("GET", f"/purges/{purge['purge']}")["waits_for_space"]
    )
    eventually(lambda: set(copies(cluster, "segment")) == before, what="the useless files to go")
    limit(resource.RLIM_INFINITY)
    steward.until("collecting")
    rows.check()


@pytest.mark.parametrize(
    ("disks", "free"),
    [
        ({"a": 9, "b": 9, "c": 9, "d": 250}, 54),
        ({"a": 0, "b": 0, "c": 900}, 0),
        ({"a": 0, "b": 100, "c": 100}, 200),
        ({"a": 100, "b": 100, "c": 100}, 300),
        ({"abc": 100}, 100),
        ({"abc": 100, "d": 0}, 100),
    ],
)
def test_quotas_count_only_the_room_that_two_machines_have(disks, free):
    own = survey.Survey(*[None] * 5)
    for box, size in disks.items():
        for machine in box:
            own.nodes[machine] = SimpleNamespace(box=box, machine=machine)
            own.holdings[machine] = survey.Holdings(space=Space(0, size))
    assert own.free_disk == free
