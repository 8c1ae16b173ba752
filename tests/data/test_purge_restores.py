"""A purge beside the loss of the catalog, in orders that the tests choose."""

import asyncio
from unittest.mock import patch

import pytest

from medoid.api.operations import RestoreOptions
from medoid.catalog.tokens import Tokens
from medoid.coordinator.restoring import restore
from medoid.errors import Conflict, NotFound
from tests.data.helpers import coordinator
from tests.data.stepping import Stepper
from tests.data.test_purge import holders
from tests.data.test_purge_orders import NODES, Crowd
from tests.operations.test_backups import back_up, lose_catalog


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, coordinators=1)


@pytest.fixture
def steward(cluster):
    stepper = Stepper(cluster)
    stepper.take_over()
    return stepper


def test_a_purge_that_no_steward_has_seen_goes_on_after_a_restore(cluster, steward, tmp_path):
    crowd, older, newer = Crowd(cluster), tmp_path / "older.json", tmp_path / "newer.json"
    job = crowd.keep(3, snapshot=crowd.points.snapshot("v1").name)
    purged = job.wait().ids[:1]
    back_up(cluster, older)
    unknown = Crowd(cluster)
    back_up(cluster, newer)
    states = [crowd.purge(purged), unknown.purge(unknown.names[:1])]

    crowd.restore(older)
    assert crowd.ids() == set(crowd.names) - set(purged)
    steward.take_over()
    steward.until()
    assert (states[0]()["state"], states[0]()["matched"]) == ("done", 1)
    assert (crowd.left_of(purged), unknown.left_of(unknown.names[:1])) == (set(), set())
    assert cluster.client().job(job.id).info.state == "refused"
    with pytest.raises(NotFound, match="purged"):
        crowd.ids("v1")

    unknown.restore(newer)
    assert unknown.ids() == set(unknown.names[1:])


@pytest.mark.parametrize("state", ["erasing", "collecting"])
def test_a_purge_that_goes_on_spares_the_rows_that_were_written_after_it(cluster, steward, tmp_path, state):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    first, second = crowd.names[:2]
    crowd.points.snapshot("v1")
    crowd.purge([first, second])
    old = crowd.written.pop(first) + crowd.written.pop(second)
    crowd.write([first])
    digest = crowd.points.snapshot().digest
    steward.until(state)
    back_up(cluster, file)

    crowd.restore(file)
    steward.take_over()
    steward.until()
    assert not holders(cluster, [*old, second.encode()], NODES)
    crowd.restore(file)
    assert crowd.points.snapshot().digest == digest


def test_a_purge_after_a_restore_ends_and_mends_the_backups_that_were_not_restored(
    cluster, steward, tmp_path
):
    older, newer = tmp_path / "older.json", tmp_path / "newer.json"
    crowd, empty = Crowd(cluster), cluster.client().create_collection("empty", 2)
    back_up(cluster, older)
    for _ in range(3):  # in epochs that the restored collection has yet to reach
        crowd.write(crowd.names[:2])
        crowd.points.snapshot()
    empty.insert([1], [[1, 2]])
    back_up(cluster, newer)
    crowd.write(crowd.names[:1])  # which no backup has

    crowd.restore(older)
    assert (crowd.ids(), cluster.client().collection("empty").describe().rows) == (set(crowd.names), 0)
    steward.take_over()
    state = crowd.purge(crowd.names[:1])
    steward.until()
    assert (len(state()["backups"]), crowd.left_of(crowd.names[:1])) == (2, set())
    crowd.restore(newer)
    rows = [
        row for piece in crowd.points.read_rows(crowd.points.snapshot().name) for row in piece.to_pylist()
    ]
    notes = {row["$id"]: row["note"].encode() for row in rows}
    assert notes == {name: crowd.written[name][-1] for name in crowd.names[1:]}


def test_a_purge_ends_after_a_restore_that_goes_back_past_an_earlier_one(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    crowd.restore(file)

    async def a_day_passes():
        async with coordinator(cluster) as data:
            await data.clock.advance(86_400, 3600)

    steward.take_over()
    asyncio.run(a_day_passes())
    cluster.restart("coordinator")
    cluster.wait_healthy()
    crowd.points.refresh()
    crowd.write(crowd.names[:1])
    crowd.points.snapshot()

    crowd.restore(file)
    cluster.run("catalog", "release")
    steward.take_over()
    crowd.purge(crowd.names[:1])
    steward.until()
    assert not crowd.left_of(crowd.names[:1])


def test_no_purge_ends_while_a_restore_is_cut_short(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    cluster.run("token", "create", "--team", "a", "--role", "read")
    back_up(cluster, file)
    state = crowd.purge(crowd.names[:1])
    lose_catalog(cluster)
    steward.take_over()

    async def all_but_the_end():
        async with coordinator(cluster) as data:
            await restore(data, file.read_bytes(), RestoreOptions(with_tokens=True))

    with patch.object(Tokens, "add", side_effect=ConnectionError), pytest.raises(ConnectionError):
        asyncio.run(all_but_the_end())
    with pytest.raises(Conflict, match="until the restore is finished"):
        crowd.purge(crowd.names[1:2])
    steward.do("purge", "purge", "purge")
    assert state()["state"] == "erasing"
    cluster.run("catalog", "restore", file)
    steward.until()
    assert (state()["state"], crowd.left_of(crowd.names[:1])) == ("done", set())
