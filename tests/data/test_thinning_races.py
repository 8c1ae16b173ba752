"""A segment is thinned while its collection is split or purged, or a loss is accepted."""

import asyncio

import pyarrow as pa
import pytest

from medoid.coordinator.data.replicas import fallbacks
from medoid.coordinator.upkeep import compaction
from medoid.coordinator.upkeep.disk_room import DiskRoom
from medoid.coordinator.upkeep.thinning import Thinning
from medoid.rows.placement import hash_ids
from medoid.storage.recounting import among
from tests.data.helpers import Tracked, copies
from tests.support.losses import has_bytes, seal, start_purge
from tests.support.outages import stepped

pytestmark = pytest.mark.simulated

ROWS = 2000


def with_a_segment(cluster, steward, **options):
    points = Tracked(cluster, partitions=1, dim=256, **options)
    points.insert(range(ROWS))
    seal(points, steward)
    return points


@pytest.fixture
def thin(monkeypatch):
    """One wave. `meanwhile` runs once a segment is written, before any layout lists it."""

    def wave(steward, meanwhile):
        waiting = [meanwhile]

        async def interrupted(*arguments, run=Thinning.run):
            output = await run(*arguments)
            if waiting:
                await asyncio.to_thread(waiting.pop())
            return output

        with monkeypatch.context() as patch:
            patch.setattr(compaction, "_QUIET_AFTER", -1)
            patch.setattr(DiskRoom, "is_too_large", lambda *_: True)
            patch.setattr(Thinning, "run", interrupted)
            steward.do("compact")
        assert not waiting

    return wave


def test_a_split_keeps_its_rows(cluster, steward, thin):
    points = with_a_segment(cluster, steward, split_at=ROWS + 1)
    points.delete(range(500))
    seal(points, steward)
    points.insert(range(ROWS, 2 * ROWS))
    thin(steward, points.snapshot)
    assert points.layout().partitions == 2
    points.check()
    points.call("DELETE")


def test_a_purge_leaves_neither_a_row_nor_its_fingerprint(cluster, steward, thin):
    points = with_a_segment(cluster, steward, seed=1)
    vectors = [points.rows[7]]
    for count in 1200, 600:
        points.insert(range(count))
        seal(points, steward)
        vectors.append(points.rows[7])
    thin(steward, lambda: start_purge(points, [7]))
    steward.until("done")
    (tablet,) = points.layout().tablets
    assert [each.versions for each in tablet.segments] == [800, 600, 599]
    noted = b"".join(each.outdated for each in tablet.segments)
    assert noted and not among(noted, hash_ids(pa.array([7]), points.info["placement_key"]))
    assert not any(has_bytes(cluster, each) for each in vectors)
    points.check()
    points.call("DELETE")


def test_rows_that_an_accepted_loss_brings_back_stay(start_cluster, monkeypatch, thin):
    cluster, steward = stepped(start_cluster, 3)
    points = with_a_segment(cluster, steward)
    before = dict(points.rows)
    cluster.kill("node-2")
    points.delete(range(500))
    monkeypatch.setattr(fallbacks, "_MOST_NOTED", 0)
    monkeypatch.setattr("medoid.catalog.layout._OUTDATED_BYTES", (0, 0))
    seal(points, steward)
    deletes = points.layout().tablets[0].segments[1].file

    def give_up_the_delete():
        cluster.kill("node")
        for path in copies(cluster):
            if path.stem == deletes.name or "-prints-" in path.name:
                path.unlink()
        cluster.up()
        assert cluster.client().collection(points.name).accept_loss(keep_outdated=True).files == 1

    thin(steward, give_up_the_delete)
    points.rows = before
    points.check()
