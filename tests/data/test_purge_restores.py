"""A purge beside the loss of the catalog, in orders that the tests choose."""

import asyncio
import shutil
from unittest.mock import patch

import pytest

from medoid.api.operations import RestoreOptions
from medoid.catalog import backups, etcd
from medoid.catalog.purges import ERASED_BY, PURGES
from medoid.catalog.rolls import PUBLISHED
from medoid.catalog.tokens import Tokens
from medoid.coordinator.recovery.restoring import restore as restore_into
from medoid.errors import Conflict, NotFound, Unauthorized
from tests.data.helpers import coordinator, copies
from tests.support.backups import back_up, backups_held, lose_catalog
from tests.support.purging import (
    NODES,
    Crowd,
    as_release_2_wrote_them,
    assert_waits,
    holders,
    lose_catalog_without,
    restoring,
    scan,
    stop_without,
)

pytestmark = pytest.mark.simulated


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, coordinators=1)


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
    lose_catalog_without(cluster)

    async def all_but_the_end():
        async with coordinator(cluster) as data:
            await restore_into(data, file.read_bytes(), RestoreOptions(with_tokens=True))

    with patch.object(Tokens, "add", side_effect=ConnectionError), pytest.raises(ConnectionError):
        asyncio.run(all_but_the_end())
    assert_waits(cluster, f"/v1/collections/{crowd.name}/deletes", {"ids": crowd.names[1:2], "purge": True})
    steward.do("purge", "purge", "purge")
    assert [each.record.info.state for each in scan(cluster, PURGES)] == ["erasing"]
    cluster.run("catalog", "restore", file)
    steward.until()
    assert (state()["state"], crowd.left_of(crowd.names[:1])) == ("done", set())


def test_a_restore_does_not_carry_out_a_purge_that_was_refused(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    crowd.purge(crowd.names[:1], request_id="used")
    with pytest.raises(Conflict, match="another write"):
        crowd.purge(crowd.names[1:2], request_id="used")
    crowd.restore(file)
    assert crowd.ids() == set(crowd.names[1:])


def test_a_purge_that_is_asked_for_again_spares_later_rows_in_later_backups(cluster, steward, tmp_path):
    crowd, older, newer = Crowd(cluster), tmp_path / "older.json", tmp_path / "newer.json"
    first, second = crowd.names[:2]
    back_up(cluster, older)
    crowd.purge([first, second])
    old = crowd.written.pop(first) + crowd.written.pop(second)
    crowd.write([first])
    digest, job = crowd.points.snapshot("after").digest, crowd.keep(199, snapshot="after")
    back_up(cluster, newer)

    crowd.restore(older)
    steward.until()
    assert crowd.ids() == set(crowd.names[2:])
    assert not holders(cluster, [*old, second.encode()], NODES)
    crowd.restore(newer)
    assert crowd.points.snapshot().digest == crowd.points.snapshot_info("after").digest == digest
    result = cluster.client().job(job.id).wait()
    assert (first in result.ids, result.repeatable) == (True, True)


def test_what_a_returning_node_has_of_a_released_backup_and_a_finished_purge_is_ignored(
    cluster, steward, tmp_path
):
    crowd, file, folder = Crowd(cluster), tmp_path / "backup.json", cluster.data_dir("node-0") / "files"
    back_up(cluster, tmp_path / "released.json")
    crowd.purge(crowd.names[:1])
    crowd.points.snapshot()
    shutil.copytree(folder, tmp_path / "away")
    cluster.run("catalog", "release")
    steward.until()
    old = crowd.written.pop(crowd.names[0])
    crowd.write(crowd.names[:1])
    kept = back_up(cluster, file)
    cluster.kill("coordinator", "node")
    shutil.copytree(tmp_path / "away", folder, dirs_exist_ok=True)

    crowd.restore(file)
    assert (backups_held(cluster), crowd.ids()) == ({kept}, set(crowd.names))
    steward.do("mend", "mend", "mend")  # the first only notes them
    assert not holders(cluster, old, NODES)


def test_a_purge_ends_after_a_restore_of_a_released_backup(cluster, steward, tmp_path):
    crowd, released, kept = Crowd(cluster), tmp_path / "released.json", tmp_path / "kept.json"
    before = set(copies(cluster))
    cluster.transport().call("DELETE", "/v1/catalog/backups", query={"through": back_up(cluster, released)})
    of_the_hold = [path for path in set(copies(cluster)) - before if b'["@{' in path.read_bytes()]
    crowd.write(crowd.names[:2])
    back_up(cluster, kept)
    cluster.kill("coordinator", "node")
    assert len(of_the_hold) == 3
    for path in of_the_hold:  # as garbage collection does first
        path.unlink()

    crowd.restore(released)
    state = crowd.purge(crowd.names[:1])
    steward.until("waiting")
    assert (state()["state"], len(state()["backups"]), crowd.left_of(crowd.names[:1])) == ("done", 2, set())
    crowd.restore(kept)
    assert crowd.ids() == set(crowd.names[1:])


def test_a_released_backup_brings_no_purged_row_back_from_a_node_that_was_away(cluster, steward, tmp_path):
    crowd, other, released, kept = Crowd(cluster), Crowd(cluster), tmp_path / "a.json", tmp_path / "b.json"
    back_up(cluster, released)
    cluster.run("catalog", "release")
    cluster.kill("node-0")
    state = crowd.purge(crowd.names[:1])
    steward.until("waiting")
    assert state()["waits_for_nodes"] == ["node-0"]
    later = back_up(cluster, kept)

    for _ in range(2):  # the second time, only a restored catalog has known of the purge
        with pytest.raises(Conflict, match=f"released, and may have rows of {crowd.name} that"):
            restoring(cluster, released)
        cluster.run("catalog", "restore", kept)
        steward.take_over()
        cluster.transport().call("DELETE", "/v1/catalog/backups", query={"through": later})
        steward.do("purge")
    assert crowd.left_of(crowd.names[:1]), "the node has yet to delete them"
    restoring(cluster, released, skip_lost=True)
    assert [each.name for each in cluster.client().collections()] == [other.name]


def test_a_mend_that_lacks_a_file_does_not_give_way_to_the_purged_rows(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    before = {path.name for path in copies(cluster)}
    cluster.kill("node-0")
    crowd.purge(crowd.names[:1])
    steward.until("waiting")
    bring_back = stop_without(cluster, lambda path: "-segment-" in path.name and path.name not in before)
    with pytest.raises(Conflict, match="start every node"):
        restoring(cluster, file)
    bring_back()
    crowd.restore(file)
    assert crowd.ids() == set(crowd.names[1:])


def test_a_backup_that_a_purge_waits_for_restores_without_the_rows(cluster, steward, tmp_path):
    crowd, older, newer = Crowd(cluster), tmp_path / "older.json", tmp_path / "newer.json"
    back_up(cluster, older)
    crowd.write(crowd.names[:2])
    held = back_up(cluster, newer)
    as_release_2_wrote_them(cluster, older, newer)
    lose_catalog_without(cluster)
    assert f"Ask again for any of: {crowd.name}" in cluster.run("catalog", "restore", newer).stdout
    steward.take_over()
    state = crowd.purge(crowd.names[:1])
    steward.until("waiting")
    assert state()["waits_for_backups"] == [held]

    crowd.restore(older)
    assert crowd.ids() == set(crowd.names[1:])
    cluster.run("catalog", "release")
    steward.until()
    assert (state()["state"], crowd.left_of(crowd.names[:1])) == ("done", set())


def test_a_purge_that_goes_on_marks_the_backups_of_every_history(cluster, steward, tmp_path):
    crowd, (before, erased, again) = Crowd(cluster), (tmp_path / f"{number}.json" for number in range(3))
    crowd.points.snapshot("v1")
    back_up(cluster, before)
    crowd.purge(crowd.names[:1])
    steward.until("collecting")
    back_up(cluster, erased)
    crowd.restore(before)
    back_up(cluster, again)  # later than the first erasure, and v1 may have the row again
    cluster.run("catalog", "release")
    steward.do("purge")

    crowd.restore(erased)
    cluster.kill("node-0")
    steward.until("waiting")
    with pytest.raises(Conflict, match="was released"):
        restoring(cluster, again)


def test_the_roll_names_more_purges_than_one_reply_of_etcd_holds(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    for name in crowd.names[:30]:
        crowd.purge([name])

    async def publish():
        async with coordinator(cluster) as data:
            await data.context.etcd.txn((), [ERASED_BY.put("new", 0)])
            await data.rolls.publish()

    before = scan(cluster, PUBLISHED)
    with patch.object(etcd, "_MAX_REPLY", 6000):
        asyncio.run(publish())
    assert scan(cluster, PUBLISHED) != before
    crowd.restore(file)
    assert crowd.ids() == set(crowd.names[30:])


def test_a_restore_that_another_has_overtaken_is_refused(cluster, tmp_path):
    """Its writes fail their compares, which etcd does not count as an error."""
    file, begin = tmp_path / "backup.json", backups.begin_restore
    Crowd(cluster)
    token = cluster.run("token", "create", "--team", "a", "--role", "read").stdout.strip()
    back_up(cluster, file)
    lose_catalog(cluster)

    async def begin_and_be_overtaken(*arguments):
        progress = await begin(*arguments)
        await asyncio.to_thread(cluster.run, "catalog", "restore", file)
        return progress

    async def with_tokens():
        async with coordinator(cluster) as data:
            await restore_into(data, file.read_bytes(), RestoreOptions(with_tokens=True))

    with (
        patch.object(backups, "begin_restore", begin_and_be_overtaken),
        pytest.raises(Conflict, match="used"),
    ):
        asyncio.run(with_tokens())
    with pytest.raises(Unauthorized):
        cluster.client(token).collections()
