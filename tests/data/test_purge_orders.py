"""A purge beside writes, jobs, splits and backups, in orders that the tests choose."""

import asyncio
import base64
import secrets
import shutil
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import pyarrow as pa
import pytest

from medoid.api.collections import Write
from medoid.api.operations import MakeBackup
from medoid.api.purges import PurgeInfo
from medoid.catalog import backups
from medoid.catalog.data import BLOBS
from medoid.catalog.fallbacks import FALLBACKS
from medoid.catalog.holds import UNKNOWN, Label
from medoid.catalog.purges import PURGES, UNHELD, Purge
from medoid.catalog.tables import Stored
from medoid.coordinator.purge.remnants import Remnants
from medoid.coordinator.purge.service import Purges
from medoid.coordinator.recovery.backups import Backups
from medoid.coordinator.upkeep import garbage
from medoid.coordinator.upkeep.survey import Holdings, Listing
from medoid.errors import BadRequest, NotFound
from medoid.storage.preparing import IdsToDelete
from tests.data.helpers import coordinator, copies
from tests.support.backups import back_up
from tests.support.purging import NODES, Crowd, holders

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


@pytest.fixture(autouse=True)
def no_backup_is_left(cluster):
    yield
    cluster.up().transport().request("DELETE", "/v1/catalog/backups")


def test_a_row_that_is_written_before_the_purge_commits_is_erased(cluster, steward):
    crowd = Crowd(cluster)
    ids = pa.array(crowd.names[:1], pa.large_string())

    async def purge_with_a_pause():
        async with coordinator(cluster) as data:
            stored = await data.collections.get(crowd.name)
            async with Purges(data).starting(stored.record, "paused", ids) as along:
                await asyncio.to_thread(
                    lambda: (crowd.write(crowd.names[:1]), crowd.points.snapshot("between"))
                )
                await asyncio.to_thread(crowd.write, crowd.names[:1])
                await data.intake.write(stored, Write(), IdsToDelete(ids), 0, "", along=along)

    crowd.points.snapshot()
    asyncio.run(purge_with_a_pause())
    steward.until()
    assert not crowd.left_of(crowd.names[:1])
    with pytest.raises(NotFound, match="purged"):
        crowd.ids("between")


def test_writes_that_are_sealed_along_with_purges_stay_if_they_came_after(cluster, steward):
    crowd = Crowd(cluster)
    first, second = crowd.names[:2]
    states = [crowd.purge([first, second])]
    old = crowd.written.pop(first) + crowd.written.pop(second)
    crowd.write([first, second])
    states.append(crowd.purge([second]))
    after = crowd.points.snapshot("after")
    steward.do("compact")
    steward.until()
    assert [state()["matched"] for state in states] == [2, 1]
    assert not holders(cluster, old, NODES)
    assert not crowd.left_of([second])
    assert crowd.ids("after") == set(crowd.names) - {second}
    assert crowd.points.snapshot().digest == after.digest


def test_a_purge_says_what_matched_and_leaves_no_list(cluster, steward):
    crowd = Crowd(cluster, partitions=1)
    half, once = crowd.names[:100], {"request_id": "once"}
    nothing = crowd.purge([crowd.names[0] + " "])
    steward.until()
    some = crowd.purge([*half, "nobody"], **once)
    crowd.points.snapshot()
    steward.do("compact")  # which would drop the dead half
    steward.until()
    assert [(state()["matched"], state()["ids"]) for state in (nothing, some)] == [(0, 1), (100, 101)]
    assert not crowd.left_of(half)
    assert crowd.purge([*half, "nobody"], **once)()["state"] == "done"
    assert not crowd.left_of(half), "a late copy of the request"


def test_a_purge_takes_at_most_40_s_of_waiting(cluster, steward, tmp_path):
    """By a clock that only the steward's rests move. So it holds the grace, the floor and the rounds."""
    crowd, grace, seconds = Crowd(cluster), garbage._GRACE, 0
    back_up(cluster, tmp_path / "backup.json")
    state = crowd.purge(crowd.names[:1])

    async def rounds():
        nonlocal seconds
        async with steward.steward() as (data, acting):
            with patch.multiple(garbage, _GRACE=grace, time=SimpleNamespace(monotonic=lambda: seconds)):
                while seconds < 40 and await PURGES.scan(data.context.etcd):
                    seconds += 1.2
                    await data.clock.advance(1.2, 3600)
                    await acting._purge()
                    await acting._mend()

    asyncio.run(rounds())
    assert (state()["state"], crowd.left_of(crowd.names[:1])) == ("done", set())
    assert grace < seconds <= 40


def test_a_purge_that_waits_for_a_node_keeps_no_list_on_the_others(cluster, steward):
    crowd = Crowd(cluster)
    state = crowd.purge(crowd.names[:1])
    steward.until("collecting")
    cluster.kill("node-1")
    steward.until("waiting")
    assert (state()["waits_for_nodes"], crowd.left_of(crowd.names[:1])) == (["node-1"], {"node-1"})
    cluster.up()
    steward.until()
    assert not crowd.left_of(crowd.names[:1])


def test_a_kept_result_stays_unless_it_picked_a_purged_row(cluster, steward):
    crowd, client = Crowd(cluster), cluster.client()
    stays, goes, ordinary = crowd.keep(3, exclude=crowd.names[:1]), crowd.keep(200), crowd.points.submit(2)
    before = stays.wait()
    shown = before.examples.members[0].id
    refused = crowd.points.submit(2, exclude=["nobody"])
    with pytest.raises(BadRequest, match=crowd.name):  # it quotes an ID
        refused.wait()
    ordinary.wait()
    assert not holders(cluster, [crowd.names[0][:-3].encode()], "logs/")
    purged = list({shown, crowd.names[0]})
    state = crowd.purge(purged)
    steward.until()

    after = client.job(stays.id).wait()
    assert (after.ids, after.gains, after.value, after.columns) == (
        before.ids,
        before.gains,
        before.value,
        before.columns,
    )
    assert (before.repeatable, after.repeatable, client.job(stays.id).info.repeatable) == (True, False, False)
    assert [state()[name] for name in ("results", "kept_erased", "kept_unrepeatable")] == [
        2,
        [goes.id],
        [stays.id],
    ]
    assert not crowd.left_of(purged)
    assert not holders(cluster, [crowd.names[0][:-3].encode()], "data/etcd-*/")
    for job in goes, ordinary, refused:
        with pytest.raises(NotFound, match="erased by a purge"):
            client.job(job.id).wait()
    with pytest.raises(NotFound, match="no longer repeatable"):
        list(stays.assignments())
    assert "no longer repeatable" in cluster.run("jobs", "result", stays.id).stderr
    assert "no longer repeatable" in cluster.run("jobs", "list", "--kept").stdout
    assert b"no longer repeatable" in cluster.transport().request("GET", f"/v1/jobs/{stays.id}/report").data

    crowd.purge(before.ids[:1])
    steward.until()
    assert client.job(stays.id).info.state == "refused"
    assert not crowd.left_of(before.ids[:1])


def test_a_kept_result_forgets_the_value_that_only_a_purged_row_had(cluster, steward):
    points, rare = cluster.client().create_collection("groups", 2), secrets.token_hex(8)
    points.insert(range(50), [[1, number] for number in range(50)], label=[rare] + ["usual"] * 49)
    job = points.submit(1, columns=["label"])
    job.keep()
    assert rare in job.wait().to_json()
    cluster.transport().call("POST", "/v1/collections/groups/deletes", message={"ids": [0], "purge": True})
    steward.until()
    assert cluster.client().job(job.id).wait().columns == {"label": ["usual"]}
    assert not holders(cluster, [rare.encode()])


def test_a_frame_that_is_repaired_as_its_snapshot_goes_is_erased(cluster, steward):
    crowd = Crowd(cluster)
    crowd.points.snapshot("framed")
    prefix = f"shared-frames/{crowd.points.info.uid}"
    crowd.purge(crowd.names[:1])

    def repair_first(store):
        send, done = store.txn, []

        async def txn(when, then, otherwise=()):
            if not done and (frames := await BLOBS.scan(plain, prefix)):
                key = base64.b64encode(f"/medoid/blobs/{frames[0].key}".encode()).decode()
                if key in str(then) and "delete_range" in str(then):
                    done.append(await send((), [BLOBS.put(frames[0].key, frames[0].record)]))
            return await send(when, then, otherwise)

        plain = type(store)(store.urls, store._session)
        store.txn = txn

    async def frames():
        async with cluster.etcd() as store:
            return await BLOBS.scan(store, prefix)

    assert asyncio.run(frames())
    steward.until("collecting", watch=repair_first)
    assert not asyncio.run(frames())
    steward.until()


def test_a_purge_waits_for_a_merge_that_began_before_it(cluster, steward):
    """It waits for the floor, which must so stay below a merge from the moment that it reads a layout."""
    Crowd(cluster)

    async def floor_after_a_slow_look():
        async with steward.steward() as (data, acting):
            began, floors = await data.clock.now(), []
            # A real steward renews its lease, which holds its mark. This one's would end after 2 s.
            lease = data.context.lease.id = int(
                (await data.context.etcd.call("lease/grant", {"TTL": 600}))["ID"]
            )

            async def slowly(*_):  # as behind other collections' merges
                for _ in range(8):
                    await data.clock.advance(3, 3600)
                await data.clock.refresh()
                floors.append(data.clock.time.floor)
                return False

            with patch.object(acting._compaction, "_compact", slowly):
                await acting._compaction.run()
            await data.context.etcd.call("lease/revoke", {"ID": lease})
            return max(floors) - began

    assert asyncio.run(floor_after_a_slow_look()) <= 0


def test_a_dry_run_tells_what_the_purge_then_does(cluster, steward, tmp_path):
    crowd = Crowd(cluster)
    crowd.points.snapshot("v1")
    stays, goes = crowd.keep(1, snapshot="v1"), crowd.keep(200, snapshot="v1")
    backup = back_up(cluster, tmp_path / "backup.json")
    crowd.write(["unsealed"])
    asked = [min(set(crowd.names) - set(stays.wait().ids)), "unsealed", "nobody"]
    (tmp_path / "ids.txt").write_text("\n".join(asked))
    delete = "delete", crowd.name, "--ids", tmp_path / "ids.txt", "--dry-run"

    said = cluster.run(*delete, "--purge").stdout
    assert all(
        part in said for part in ("2 of 3 IDs matched", "would retire", "v1", stays.id, goes.id, backup)
    )
    (told,) = cluster.json(*delete, "--purge")["purges"]
    message = {"ids": asked, "purge": True, "dry_run": True}
    assert cluster.transport().call("POST", f"/v1/collections/{crowd.name}/deletes", message=message)[
        "purges"
    ] == [told]
    assert (
        crowd.points.delete(asked, purge=True, dry_run=True).purges[0].backups == told["backups"] == [backup]
    )
    assert "only a purge" in cluster.run(*delete, code=2).stderr
    assert not holders(cluster, [b"nobody"], NODES)
    assert (crowd.ids("v1"), cluster.client().job(goes.id).info.state) == (set(crowd.names), "done")
    assert crowd.points.describe().rows == 201

    state = crowd.purge(asked)
    steward.until()
    assert state() == told | {"state": "done", "purge": state()["purge"], "snapshots": 2}  # describe took one


def test_a_restore_gives_the_collection_without_the_purged_rows(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    clean = crowd.keep(3, snapshot=crowd.points.snapshot("clean").name)
    late = [f"{crowd.name}-late-{number}" for number in range(4)]
    crowd.write(late)
    crowd.points.snapshot("with")
    crowd.write(late[:2])
    crowd.points.delete(late[1:3])
    stays, goes = crowd.keep(3, exclude=late), crowd.keep(202)
    picks = stays.wait().ids
    back_up(cluster, file)
    # The backup now has rows and jobs that nothing else has.
    for job in stays, goes:
        job.delete()
    crowd.points.delete(crowd.names[:50])
    crowd.write(["after the backup"])
    for purged in late[:2], late[2:]:
        crowd.purge(purged)
        steward.until()
    assert not crowd.left_of(late)
    assert cluster.status()["healthy"]

    for _ in range(2):  # the catalog may be lost again
        crowd.restore(file)
        assert crowd.ids() == crowd.ids("clean") == set(crowd.names)
        assert crowd.points.snapshot().digest == crowd.points.snapshot_info("clean").digest
        assert "Make a new backup" not in cluster.run("status", "--wait").stdout
    with pytest.raises(NotFound, match="purged"):
        crowd.ids("with")
    clean, stays, goes = (cluster.client().job(job.id) for job in (clean, stays, goes))
    assert (stays.wait().ids, stays.info.repeatable, goes.info.state) == (picks, False, "refused")
    assert (clean.wait().repeatable, sum(map(len, clean.assignments()))) == (True, 200)
    crowd.write(late[:1])
    assert crowd.points.select(201).points == 201

    steward.take_over()
    state = crowd.purge(crowd.names[:1])
    steward.until()
    assert state()["backups"] == [backups.decode(file.read_bytes()).id]
    assert not crowd.left_of(crowd.names[:1])
    crowd.restore(file)
    assert crowd.ids() == set(crowd.names[1:])


def test_a_backup_that_is_made_after_any_write_of_a_purge_loses_the_rows_too(cluster, steward, tmp_path):
    crowd, made = Crowd(cluster), []
    purged = crowd.keep(5).wait().ids[:1]
    crowd.purge(purged)

    def back_up_between(store):
        send = store.txn

        async def txn(when, then, otherwise=()):
            outcome = await send(when, then, otherwise)
            keys = [
                base64.b64decode(part) for part in str([when, then]).split("'") if part.startswith("L21lZG9p")
            ]
            writes = any("request_range" not in op for op in then)
            if writes and any(key.startswith((b"/medoid/snapshots/", b"/medoid/heads/")) for key in keys):
                made.append(tmp_path / f"{len(made)}.json")
                await asyncio.to_thread(back_up, cluster, made[-1], "--keep", 20)
            return outcome

        store.txn = txn

    steward.until("collecting", watch=back_up_between)
    steward.until()
    assert len(made) >= 3
    assert not crowd.left_of(purged)
    crowd.restore(made[0])
    assert crowd.ids() == set(crowd.names) - set(purged)
    assert [job for job in cluster.client().jobs(kept=True) if job.collection == crowd.name] == []


def test_a_backup_that_read_the_catalog_before_the_purge_and_ends_after_it(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "slow.json"
    crowd.points.snapshot()

    async def back_up_slowly():
        async with coordinator(cluster) as data:
            maker = Backups(data)
            hold = maker._hold

            async def hold_late(*arguments):
                await asyncio.to_thread(lambda: (crowd.purge(crowd.names[:1]), steward.until("collecting")))
                await hold(*arguments)

            maker._hold = hold_late
            file.write_bytes(await maker.make(MakeBackup()))

    asyncio.run(back_up_slowly())
    steward.until()
    assert not crowd.left_of(crowd.names[:1])
    crowd.restore(file)
    assert crowd.ids() == set(crowd.names[1:])


def test_a_backup_whose_partitions_share_files_is_mended_wave_by_wave(
    cluster, steward, tmp_path, monkeypatch
):
    crowd, file = Crowd(cluster, partitions=1, split_at=100), tmp_path / "backup.json"
    assert crowd.points.snapshot().partitions == 2
    more = [f"{crowd.name}-more-{number:03}" for number in range(400)]
    crowd.write(more)
    assert crowd.points.snapshot().partitions == 8
    back_up(cluster, file)
    purged = crowd.names[:3] + more[:3]
    crowd.purge(purged)

    async def one_item(work, *_, **__):
        for _, _, step in work[:1]:
            await step()

    monkeypatch.setattr("medoid.coordinator.purge.rewriting.in_waves", one_item)
    steward.until()
    assert not crowd.left_of(purged)
    digest = crowd.points.snapshot().digest
    crowd.restore(file)
    assert crowd.ids() == {*crowd.names, *more} - set(purged)
    assert crowd.points.snapshot().digest == digest


def test_a_backup_that_an_earlier_release_gave_up_is_not_listed_as_whole(cluster, steward, tmp_path):
    crowd = Crowd(cluster)
    backup = back_up(cluster, tmp_path / "backup.json")

    async def give_up():
        async with cluster.etcd() as store:
            await store.txn((), [UNHELD.put(f"{backup}/{crowd.points.info.uid}", True)])

    asyncio.run(give_up())
    assert [each["whole"] for each in cluster.json("catalog", "list")["backups"]] == [False]


def test_the_backup_of_a_collection_that_is_dropped_during_its_purge_loses_the_rows(
    cluster, steward, tmp_path
):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    crowd.purge(crowd.names[:1])
    crowd.points.drop()
    steward.until()
    assert not crowd.left_of(crowd.names[:1])
    crowd.restore(file)
    assert crowd.ids() == set(crowd.names[1:])


def own_files(cluster, make):
    """What `make` returns, and the copies that it adds."""
    before = set(copies(cluster))
    return make(), sorted(set(copies(cluster)) - before)


def sealed_crowd(cluster):
    crowd = Crowd(cluster)
    crowd.points.snapshot()
    return crowd


@pytest.mark.parametrize("kind", ["segment", "layout"])
def test_a_sound_file_in_the_place_of_a_backups_is_passed_over(cluster, steward, tmp_path, kind):
    crowd, files = own_files(cluster, lambda: sealed_crowd(cluster))
    back_up(cluster, tmp_path / "backup.json")
    other = next(path for path in files if "-manifest-" in path.name)
    for path in files:
        if f"-{kind}-" in path.name and "node-0" in path.parts:
            shutil.copy(other, path)
    state = crowd.purge(crowd.names[:20])
    steward.until()
    assert (len(state()["backups"]), crowd.left_of(crowd.names[:20])) == (1, set())
    assert not [line for line in cluster.log("node") if "Traceback" in str(line)]


def test_repair_does_not_spread_a_sound_file_in_the_place_of_a_backups(cluster, steward, tmp_path):
    crowd, files = own_files(cluster, lambda: sealed_crowd(cluster))
    back_up(cluster, tmp_path / "backup.json")
    crowd.points.drop()
    other = next(path for path in files if "-manifest-" in path.name).read_bytes()
    segments = [path for path in files if "-segment-" in path.name]
    cluster.kill("node-0")
    for path in segments:
        if "node-0" in path.parts:
            path.unlink()
        elif "node-1" in path.parts:
            path.write_bytes(other)
    cluster.up()
    steward.do("mend")
    assert other not in [path.read_bytes() for path in copies(cluster, "segment", ["node-0"])]


def test_a_backup_that_cannot_be_searched_is_waited_for_and_not_given_up(cluster, steward, tmp_path):
    crowd, files = own_files(cluster, lambda: sealed_crowd(cluster))
    backup = back_up(cluster, tmp_path / "backup.json")
    crowd.write(["newer"])
    crowd.points.snapshot()
    cluster.kill("node")
    layouts = {path: path.read_bytes() for path in files if "-layout-" in path.name}
    for path in layouts:
        path.unlink()
    cluster.up()
    state = crowd.purge(crowd.names[:1])
    steward.until("waiting")
    assert state()["waits_for_backups"] == [backup]

    cluster.kill("node")
    for path, content in layouts.items():
        path.write_bytes(content)
    cluster.up()
    steward.until()
    assert (state()["backups"], crowd.left_of(crowd.names[:1])) == ([backup], set())


async def test_a_purge_also_waits_for_a_copy_that_repair_made_for_a_backup_meanwhile():
    file = "catalog-blob-1"
    survey = SimpleNamespace(holdings={"old": Holdings(names={file}), "new": Holdings()}, nodes={})
    remnants = Remnants(SimpleNamespace(etcd=None), survey)
    remnants._record, remnants._dropped = AsyncMock(), AsyncMock(return_value=[])
    info = PurgeInfo(purge="p", collection="c", state="collecting")
    stored = Stored("uid/p", Purge(info=info, uid="uid", owner="", through=1, at=0), 1, 1)

    async def state(*holds):
        nothing = AsyncMock(return_value=None)
        with patch.object(BLOBS, "get", nothing), patch.object(FALLBACKS, "get", nothing):
            await remnants.step(stored, Listing(floor=1, catalog="catalog", abandoned=set()), holds)
        return remnants._record.call_args.args[1].info.state

    assert (
        await state(
            SimpleNamespace(backup="backup", uid=UNKNOWN, files={file}, label=Label(), is_unlisted=False)
        )
        == "waiting"
    )
    survey.holdings["new"].names.add(survey.holdings["old"].names.pop())
    assert await state() == "collecting"
    survey.holdings["new"].names.clear()
    assert await state() == "done"
