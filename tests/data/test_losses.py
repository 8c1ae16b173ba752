"""Each kind of file is lost in turn. The steward is stepped, so batches stay unsealed."""

import asyncio
import shutil

import pytest
import urllib3

from medoid.api.collections import BeginImport
from medoid.catalog.data import BATCHES, BLOBS, IMPORTS
from medoid.catalog.losses import CONTENTS
from medoid.catalog.usage import LEDGER
from medoid.coordinator.data.imports.stages import stage_of
from medoid.coordinator.upkeep import compaction
from medoid.errors import Conflict, Forbidden, NotFound, Unavailable, from_status
from tests.data.helpers import Tracked, coordinator, copies, shares_files
from tests.support.backups import lose_catalog
from tests.support.cluster import eventually
from tests.support.leases import lease_held
from tests.support.losses import (
    accept,
    alike,
    blobs,
    check,
    forget,
    forget_fingerprints,
    has_bytes,
    in_partition,
    layout_file,
    lose,
    lose_layout,
    losses,
    scan,
    start_purge,
    waiting,
)
from tests.support.purging import collect_garbage
from tests.support.stepping import Stepper

pytestmark = pytest.mark.simulated

LARGE = 6000  # rows of two partitions, whose segments no small seal folds into its own
with_and_without_spare = pytest.mark.parametrize("keep_spare", [False, True], ids=["no spare", "spare"])


@pytest.fixture
def make(cluster, steward):
    made = []

    def collection(rows=LARGE, **options):
        made.append(tracked := Tracked(cluster, **{"partitions": 2} | options))
        if rows:
            tracked.insert(range(rows))
            tracked.snapshot("first")
        return tracked

    yield collection
    for tracked in made:
        for job in cluster.client().jobs(kept=True):
            cluster.client().job(job.job).delete()
        tracked.call("DELETE")
    steward.do("expire")  # or their lost manifests would still count in the next test's status


def test_a_lost_segment_is_named_stops_writes_and_is_given_up(cluster, make):
    tracked = make()
    points = cluster.client().collection(tracked.name)
    before = points.select(3)
    gone = in_partition(tracked, 1, range(LARGE))
    tracked.insert([LARGE], request_id="early")
    lose(tracked, tracked.layout().tablets[1].segments[0].file)

    (loss,) = [each for each in cluster.status()["losses"] if each["collection"] == tracked.name]
    assert (loss["state"], loss["rows"], loss["of_rows"]) == ("lost", len(gone), LARGE)
    step = f"medoid collection accept-loss {tracked.name}"
    assert f"{len(gone):,} of its {LARGE:,} rows" in (text := cluster.run("status", code=3).stdout)
    assert step in text
    for write in (
        lambda: tracked.insert([-1]),
        lambda: tracked.delete([0]),
        lambda: points.delete([0], purge=True),
    ):
        with pytest.raises(Conflict, match=step):
            write()
    writer = cluster.transport().call("POST", "/v1/tokens", message={"team": "t", "role": "write"})["token"]
    with pytest.raises(Forbidden):
        cluster.client(writer).collection(tracked.name).accept_loss()

    said = cluster.run("collection", "accept-loss", tracked.name).stdout
    assert f"lost {len(gone):,} rows, in 1 partition: 1" in said
    assert "lacked rows: first" in said
    forget(tracked, gone, "first")
    check(tracked)
    with pytest.raises(NotFound, match="lacks rows that were lost"):
        tracked.export("first")
    with pytest.raises(NotFound, match="lacks rows that were lost"):
        points.select(3, snapshot="first")
    after = points.select(3)
    assert after.snapshot_digest != before.snapshot_digest
    assert not set(after.ids) & set(gone)

    again = accept(tracked)
    assert (again.earlier, again.rows, again.uid) == (True, len(gone), tracked.info["uid"])
    tracked.insert(gone)
    check(tracked)


def test_writes_stay_refused_while_a_holder_that_had_no_copy_is_silent(cluster, make):
    tracked = make()
    lose(tracked, file := tracked.layout().tablets[0].segments[0].file)
    cluster.kill(file.holders[0])
    assert losses(tracked)
    try:
        with pytest.raises(Conflict, match="accept-loss"):
            tracked.insert([-1])
    finally:
        cluster.up()


def test_a_repeated_write_is_not_acknowledged_from_a_receipt_that_is_older_than_a_loss(make):
    tracked = make(rows=0)
    vectors = tracked.vectors(3)
    tracked.send([1, 2, 3], vectors, request_id="shard-7")
    lose(tracked, *waiting(tracked))
    for _ in "before", "after":
        with pytest.raises(Conflict, match="no longer known"):
            tracked.send([1, 2, 3], vectors, request_id="shard-7")
        accept(tracked)
    check(tracked)


@pytest.mark.parametrize("noted", [False, True])
def test_a_lost_segment_that_only_added_rows_takes_no_others(make, noted):
    tracked = make()
    new = in_partition(tracked, 0, range(LARGE, LARGE + 40))
    tracked.insert(new)
    tracked.snapshot("second")
    if not noted:
        forget_fingerprints(tracked)
    lose(tracked, tracked.layout().tablets[0].segments[1].file)
    went = accept(tracked)
    assert (went.rows, went.doubtful, went.snapshots) == (len(new), 0, ["second"])
    forget(tracked, new, "second")
    check(tracked)


@pytest.mark.parametrize("change", ["delete", "insert"])
def test_rows_under_a_lost_segment_that_outdated_unknown_ones_are_dropped(make, steward, change, monkeypatch):
    tracked = make()
    older = in_partition(tracked, 0, range(LARGE))
    getattr(tracked, change)(older[:1000])
    tracked.snapshot("second")
    tracked.insert(newer := older[990:1010])
    tracked.snapshot("third")
    forget_fingerprints(tracked)
    _, middle, _ = tracked.layout().tablets[0].segments
    lose(tracked, middle.file)
    went = accept(tracked)
    assert (went.doubtful, went.snapshots) == (len(older) - len(newer), ["second", "third"])
    forget(tracked, set(older) - set(newer), "second", "third")
    check(tracked)  # and the first snapshot is whole

    tracked.call("DELETE", "/snapshots/first")
    forget(tracked, (), "first")
    monkeypatch.setattr(compaction, "_QUIET_AFTER", -1)
    steward.do("expire", "compact", "expire")
    assert tracked.layout().tablets[0].dead == 0
    check(tracked)
    stored = sum(each.file.size for each, _ in tracked.layout().stored())
    assert 3 * stored <= scan(tracked, LEDGER)[0].record.held["rows"][tracked.info["owner"]] < 3.3 * stored


def test_rows_above_a_lost_old_segment_stay(make):
    tracked = make()
    older = in_partition(tracked, 0, range(LARGE))
    tracked.insert(older[:10])
    tracked.delete(older[10:20])
    tracked.snapshot("second")
    lose(tracked, tracked.layout().tablets[0].segments[0].file)
    went = accept(tracked)
    assert (went.rows, went.doubtful) == (len(older) - 20, 0)
    forget(tracked, older[10:], "first", "second")
    check(tracked)


@pytest.mark.parametrize("which", [0, 1])
def test_a_lost_segment_that_partitions_share(make, steward, which):
    tracked = make(partitions=2, split_at=3010)
    tracked.insert(range(LARGE, LARGE + 100))
    tracked.snapshot("second")
    layout = tracked.layout()
    assert shares_files(layout)
    assert layout.partitions == 4
    lose(tracked, layout.tablets[0].segments[which].file)
    gone = in_partition(tracked, 0, [range(LARGE), range(LARGE, LARGE + 100)][which])
    went = accept(tracked)
    assert (went.files, went.rows, went.partitions) == (1, len(gone), [0, 1])
    forget(tracked, gone, *["first", "second"][which:])
    check(tracked)
    steward.do("compact")
    assert not shares_files(tracked.layout())
    tracked.insert(range(2 * LARGE + 200))
    check(tracked)
    assert tracked.layout().partitions == 8


def test_lost_batches_take_only_the_rows_that_they_touched_in_their_order(make):
    tracked = make()
    tracked.insert([-1, -2])
    tracked.delete([-1, 5, 6, 7])
    tracked.insert([6])
    tracked.insert([8, 9, -3])
    tracked.insert([-4])
    tracked.insert([9])
    _, delete, _, insert, harmless, _ = waiting(tracked)
    lose(tracked, delete, insert, harmless)
    (loss,) = losses(tracked)
    assert (loss.writes, loss.written_rows, loss.rows) == (3, 8, 0)
    with pytest.raises(Unavailable, match="accept-loss"):
        tracked.call("POST", "/snapshots", {}, patience=0)

    went = accept(tracked)
    told = [(each.kind, each.rows, each.dropped) for each in went.writes]
    assert told == [("delete", 4, 4), ("insert", 3, 2), ("insert", 1, 0)]
    forget(tracked, [8, -3, -4])
    check(tracked)
    assert not scan(tracked, CONTENTS, tracked.info["uid"])


def test_a_lost_bulk_batch_that_a_node_prepared(make):
    tracked = make()
    tracked.insert(ids := range(LARGE - 100, LARGE + 30_000))
    lose(tracked, *waiting(tracked))
    assert accept(tracked).writes[0].dropped == 100
    forget(tracked, ids)
    check(tracked)


@pytest.mark.parametrize("kind, count", [("insert", 40_000), ("delete", 300_000)])
def test_a_large_lost_write_takes_the_rows_that_it_outdated(cluster, make, steward, kind, count):
    tracked, ids = make(), range(LARGE - 100, LARGE + count)
    getattr(tracked, kind)(list(ids))
    lose(tracked, *waiting(tracked))
    collect_garbage(steward)
    gone = alike(tracked, range(LARGE), ids)
    assert accept(tracked).writes[0].dropped == len(gone)
    forget(tracked, [*ids, *gone])
    check(tracked)
    collect_garbage(steward)
    assert not copies(cluster, "prints")


def test_a_lost_write_of_unknown_ids_is_named_for_good(cluster, make):
    tracked = make()
    before = dict(tracked.rows)
    tracked.insert(range(40_000))
    lose(tracked, *waiting(tracked))
    for path in copies(cluster, "prints"):
        path.unlink()
    with pytest.raises(Conflict, match="served again"):
        accept(tracked)
    said = cluster.run("collection", "accept-loss", tracked.name, "--keep-outdated").stdout
    assert "lost an insert of 40,000 rows, whose IDs are not known" in said
    assert any(tracked.name in note and "deleted or replaced" in note for note in cluster.status()["notes"])
    tracked.rows = before
    check(tracked)


def test_a_purge_goes_on_although_its_delete_is_lost(cluster, make, steward):
    tracked = make(seed=1)
    vector = tracked.rows[5]
    start_purge(tracked, [5])
    assert scan(tracked, CONTENTS, tracked.info["uid"])[0].record.fingerprints is None
    lose(tracked, *waiting(tracked))
    assert accept(tracked).writes[0].dropped == 1
    steward.until("done")
    forget(tracked, (), "first")
    check(tracked)
    assert not has_bytes(cluster, vector)


def test_a_purge_whose_sealed_delete_is_lost_takes_no_other_row_and_leaves_nothing(cluster, make, steward):
    tracked = make(seed=4)
    vector = tracked.rows[purged := in_partition(tracked, 0, range(LARGE))[7]]
    start_purge(tracked, [purged])
    tracked.snapshot("second")
    lose(tracked, tracked.layout().tablets[0].segments[1].file)
    assert accept(tracked).rows == 0
    steward.until("done")
    forget(tracked, (), "first", "second")
    check(tracked)
    assert not has_bytes(cluster, vector)
    assert not any(each.dead for each in tracked.layout().tablets)
    assert not any(each.outdated for each, _ in tracked.layout().stored())


def test_a_purge_takes_its_fingerprints_out_of_the_layout(make, steward):
    tracked = make()
    tracked.insert(range(100))
    tracked.snapshot("second")
    start_purge(tracked, [1, 2, 500])
    steward.until("done")
    assert sum(len(each.outdated) for each, _ in tracked.layout().stored()) == 4 * 98


def test_a_purge_that_waited_for_a_lost_segment_leaves_nothing(cluster, make, steward):
    tracked = make(seed=2)
    zero, one = (in_partition(tracked, index, range(LARGE)) for index in (0, 1))
    tracked.delete(zero[:5])
    tracked.snapshot("second")
    picked = cluster.client().collection(tracked.name).submit_score([zero[7]], snapshot="second")
    picked.wait()
    vectors = [tracked.rows[zero[7]], tracked.rows[one[7]]]
    start_purge(tracked, [zero[7], one[7]])
    lose(tracked, tracked.layout().tablets[0].segments[1].file)
    with pytest.raises(Unavailable):  # this binds the purge to an epoch
        tracked.call("POST", "/snapshots", {}, patience=0)
    accept(tracked)
    steward.until("done")
    forget(tracked, (), "first", "second")
    check(tracked)
    assert not any(has_bytes(cluster, vector) for vector in vectors)
    assert (
        sum(each.dead for each in tracked.layout().tablets) == 2 * 5
    )  # the deleted rows and their tombstones
    with pytest.raises(NotFound, match="purge"):
        picked.wait()


def test_a_purge_that_has_lost_its_list_is_named(make, steward):
    tracked = make()
    start_purge(tracked, [5])
    lose(tracked, *blobs(tracked, f"purges/{tracked.info['uid']}"))
    assert len(accept(tracked).purges) == 1
    start_purge(tracked, [5])
    steward.until("done")
    forget(tracked, (), "first")
    check(tracked)


def staged_files(tracked, sealed=False):
    """The batches of its one unfinished import, or the segments that they are sealed into."""

    async def read():
        async with coordinator(tracked.cluster) as data, lease_held(data):
            store = data.context.etcd
            (running,) = await IMPORTS.scan(store, tracked.info["uid"])
            stage = (await stage_of(store, running.record)).record
            if not sealed:
                return [each.record.file for each in await BATCHES.scan(store, stage.uid)]
            layout = await data.layouts.load(stage.uid, (await data.sealer.seal(stage)).record)
            return [each.file for each, _ in layout.stored()]

    return asyncio.run(read())


@pytest.mark.parametrize("sealed", [False, True])
def test_an_import_that_has_lost_rows_ends_only_when_it_has_been_run_again(cluster, make, sealed):
    tracked = make(rows=0)
    points, begin = cluster.client().collection(tracked.name), BeginImport(fingerprint="f", source="s")
    parts = {part: (list(range(100 * part, 100 * part + 100)), tracked.vectors(100)) for part in range(3)}

    def run():
        info = points.begin_import(begin)
        for part in sorted(parts.keys() - info.parts):
            tracked.send(*parts[part], import_id=info.import_id, part=part)
        return info

    first = run().import_id
    lose(tracked, staged_files(tracked, sealed)[1])
    assert accept(tracked).imports == [first]
    with pytest.raises(Conflict, match="run the import again"):
        points.finish_import(first)
    assert points.begin_import(begin).restaged
    with pytest.raises(Conflict, match="run the import again"):  # nor while another has yet to send the parts
        points.finish_import(first)
    second = run()
    assert (second.import_id, second.parts, points.finish_import(first).rows) == (first, [], 300)
    tracked.rows = {one: bytes(vector) for part in parts.values() for one, vector in zip(*part, strict=True)}
    check(tracked)


def test_a_lost_part_is_not_sent_again_over_later_writes(cluster, make):
    tracked = make(rows=0)
    points, begin = cluster.client().collection(tracked.name), BeginImport(fingerprint="f", source="s")
    stopped = points.begin_import(begin).import_id
    tracked.send(range(100), vectors := tracked.vectors(100), import_id=stopped, part=0)
    tracked.delete([1])
    tracked.insert([2])
    lose(tracked, staged_files(tracked)[0])
    assert accept(tracked).imports == [stopped]
    points.begin_import(begin)
    tracked.send(range(100), vectors, import_id=stopped, part=0)
    assert points.finish_import(stopped).gave_way == 2
    tracked.rows = {one: bytes(vectors[one]) for one in range(100) if one != 1} | tracked.rows
    check(tracked)


@pytest.mark.parametrize("sealed", [False, True])
def test_an_import_is_not_resumed_once_a_later_write_is_lost(cluster, make, sealed):
    tracked = make(rows=0, partitions=1)
    points, begin = cluster.client().collection(tracked.name), BeginImport(fingerprint="f", source="s")
    stopped = points.begin_import(begin).import_id
    tracked.delete([1])
    tracked.insert([2])
    if sealed:
        points.snapshot()
    lose(tracked, *([tracked.layout().tablets[0].segments[0].file] if sealed else waiting(tracked)))
    assert accept(tracked).imports == [stopped]
    with pytest.raises(Conflict, match=r"cannot be resumed.*deleted or purged since"):
        points.begin_import(begin)
    with pytest.raises(Conflict, match="cannot be resumed"):
        tracked.insert(range(100), import_id=stopped, part=0)
    with pytest.raises(Conflict, match="cannot be resumed"):
        points.finish_import(stopped)
    points.abandon_import(stopped)
    tracked.rows = {}
    check(tracked)


def test_a_sound_file_under_the_name_of_another_is_replaced(cluster, make, steward):
    names = [each.segments[0].file.name for each in make().layout().tablets]
    own, other = ([path for path in copies(cluster) if path.stem == name] for name in names)
    content = own[0].read_bytes()
    shutil.copy(other[0], cluster.dir / "other").replace(own[0])
    steward.run_until(
        lambda: [e.read_bytes() for e in copies(cluster) if e.stem == names[0]] == [content] * 3
    )


def test_a_lost_layout_that_is_in_memory_is_written_again(make, steward):
    tracked = make()

    async def run():
        async with steward.steward() as (_, acting):
            await acting._mend()
            await asyncio.to_thread(lambda: lose(tracked, layout_file(tracked)))
            await acting._mend()

    asyncio.run(run())
    tracked.cluster.kill("coordinator")
    tracked.cluster.up()
    check(tracked)


@with_and_without_spare
def test_a_lost_layout_is_found_again_among_the_segments(make, steward, keep_spare):
    tracked = make(split_at=3010)
    for step in range(3):  # seals fold the earlier small segments, which stay on the disks
        tracked.insert(range(LARGE - 5 + 15 * step, LARGE + 15 + 15 * step))
        tracked.delete([step])
        tracked.snapshot()
    tracked.insert([-1])
    lose_layout(tracked, keep_spare=keep_spare)
    assert losses(tracked)[0].rows == len(tracked.rows) - 1
    with pytest.raises(Conflict, match="accept-loss"):
        tracked.insert([-2])
    went = accept(tracked)
    assert (went.files, went.rows, went.snapshots, went.automatic_snapshots) == (1, 0, [], 0)
    check(tracked)
    steward.do("compact")
    assert not shares_files(tracked.layout())
    check(tracked)


@pytest.mark.parametrize("deleted", ["most rows", "a later segment", "a partition"])
def test_a_lost_layout_is_found_beside_the_replaced_segments_of_a_backup(
    cluster, make, steward, monkeypatch, tmp_path, deleted
):
    monkeypatch.setattr(compaction, "_QUIET_AFTER", -1)
    tracked = make()
    tracked.insert(later := range(LARGE, LARGE + 2500))
    tracked.snapshot("second")
    cluster.run("catalog", "backup", tmp_path / "backup")
    for name in "first", "second":
        tracked.call("DELETE", f"/snapshots/{name}")
        forget(tracked, (), name)
    ids = {
        "most rows": [*range(4000), *later],
        "a later segment": later,
        "a partition": in_partition(tracked, 0, tracked.rows),
    }
    tracked.delete(ids[deleted])
    tracked.snapshot("third")
    steward.do("expire", "compact")
    assert not any(each.dead for each in tracked.layout().tablets)
    steward.run_until(lambda: steward.seconds > 45, what="the tombstones to leave the disks")
    lose_layout(tracked)
    went = accept(tracked)
    cluster.run("catalog", "release")
    assert (went.rows, went.snapshots) == (0, [])
    check(tracked)


@pytest.mark.parametrize("change", ["delete", "insert"])
@pytest.mark.parametrize("with_manifest", [False, True])
def test_a_layout_that_is_lost_with_a_segment_takes_only_that_partition(make, change, with_manifest):
    tracked = make()
    older = in_partition(tracked, 0, range(LARGE))
    getattr(tracked, change)(older[:10])  # after an insert the counts are the same without its segment
    tracked.snapshot("second")
    tracked.insert([-1])
    manifests = blobs(tracked, f"epochs/{tracked.info['uid']}") if with_manifest else []
    lose_layout(tracked, tracked.layout().tablets[0].segments[1].file, *manifests)
    went = accept(tracked)
    assert (went.rows, went.partitions, went.snapshots) == (len(tracked.rows.keys() & older), [0], ["second"])
    forget(tracked, older, "second")
    check(tracked)  # and the first snapshot is whole


def test_a_layout_that_is_lost_with_a_segment_during_a_purge(cluster, make, steward):
    tracked = make(seed=3, split_at=3010)
    tracked.insert(range(LARGE, LARGE + 100))
    tracked.snapshot("second")
    zero, one = (in_partition(tracked, index, tracked.rows) for index in (0, 1))
    vectors = [tracked.rows[zero[7]], tracked.rows[one[7]]]
    start_purge(tracked, [zero[7], one[7]])
    tracked.snapshot("third")
    lose_layout(tracked, tracked.layout().tablets[0].segments[1].file)
    assert accept(tracked).partitions == [0, 1]
    steward.until("done")
    forget(tracked, zero, "first", "second", "third")
    check(tracked)
    assert not any(has_bytes(cluster, vector) for vector in vectors)


@pytest.mark.parametrize("state", ["erasing", "collecting"])
def test_a_spare_layout_brings_no_purged_row_back(cluster, make, steward, state):
    tracked = make(seed=len(state), split_at=3010)
    tracked.insert(range(LARGE, LARGE + 100))
    vector = tracked.rows[7]
    start_purge(tracked, [7])
    steward.until(state)
    lose_layout(tracked, keep_spare=True)
    went = accept(tracked)
    assert (went.files, went.rows, went.purges) == (1, 0, [])
    steward.until("done")
    forget(tracked, (), "first")
    check(tracked)
    assert not has_bytes(cluster, vector)


def test_lost_manifests_and_frames_are_made_again_unasked(cluster, make, steward):
    tracked = make(split_at=3010)
    points = cluster.client().collection(tracked.name)
    picks = points.select(3, snapshot="first").ids
    tracked.insert(range(LARGE, LARGE + 100))
    tracked.snapshot("second")
    uid = tracked.info["uid"]
    lose(tracked, *blobs(tracked, f"epochs/{uid}"), *blobs(tracked, f"shared-frames/{uid}"))
    tracked.insert([-1])
    steward.do("mend")
    cluster.kill("coordinator")
    cluster.up()
    check(tracked)
    assert list(points.select(3, snapshot="first", recompute=True).ids) == list(picks)
    assert cluster.client().status().healthy


def said_repeatable(cluster, job):
    """By the job, the listing, the result, its warnings and the report."""
    client = cluster.client()
    result, page = client.job(job.id).wait(), cluster.transport().request("GET", f"/v1/jobs/{job.id}/report")
    (listed,) = [each for each in client.jobs() if each.job == job.id]
    flags = {each.repeatable for each in (client.job(job.id).info, listed, result)}
    return flags | {"no longer repeatable" not in text for text in (str(result.warnings), page.data.decode())}


def test_a_job_is_repeatable_only_while_its_snapshot_is_there(cluster, steward):
    tracked = Tracked(cluster, partitions=2)
    points, jobs = cluster.client().collection(tracked.name), []
    for ids in range(LARGE), in_partition(tracked, 0, range(LARGE, LARGE + 40)):
        tracked.insert(ids)
        jobs.append(points.submit(3))
        picks = jobs[-1].wait().ids
    whole, retired = jobs
    retired.keep()
    lose(tracked, tracked.layout().tablets[0].segments[1].file)
    accept(tracked)
    assert [said_repeatable(cluster, job) for job in jobs] == [{True}, {False}]
    assert cluster.client().job(retired.id).wait().ids == picks
    assert not cluster.transport().call("POST", f"/v1/jobs/{retired.id}/keep")["repeatable"]
    retired.delete()
    tracked.call("DELETE")
    assert said_repeatable(cluster, whole) == {False}


def test_a_job_that_has_lost_its_result_says_so_and_one_that_has_lost_a_list_keeps_it(cluster, make):
    tracked = make(rows=50)
    points = cluster.client().collection(tracked.name)
    jobs = [points.submit(3), points.submit(3, exclude=[1, 2])]
    results = [job.wait() for job in jobs]
    jobs[0].keep()
    files = {each.key.partition("-")[2]: each.record for each in scan(tracked, BLOBS, "jobs/")}
    lose(tracked, files[f"{jobs[0].id}/result"], files[f"{jobs[1].id}/exclude"])
    assert losses(tracked)[0].jobs == sorted(job.id for job in jobs)
    tracked.insert([-1])  # no seal needs them
    assert sorted(accept(tracked).jobs) == sorted(job.id for job in jobs)
    with pytest.raises(NotFound, match="files were lost"):
        cluster.client().job(jobs[0].id).wait()
    assert list(cluster.client().job(jobs[1].id).wait().ids) == list(results[1].ids)
    assert said_repeatable(cluster, jobs[1]) == {False}
    assert list(points.select(3, snapshot="first").ids) == list(results[0].ids)
    check(tracked)


@pytest.mark.parametrize("made_again", [False, True])
def test_a_lost_result_of_a_dropped_collection_is_named_and_given_up(cluster, steward, made_again):
    tracked, client = Tracked(cluster, partitions=2), cluster.client()
    tracked.insert(range(50))
    (job := client.collection(tracked.name).submit(3)).wait()
    tracked.call("DELETE")
    if made_again:
        client.create_collection(tracked.name, 8)
    lose(tracked, *(each.record for each in scan(tracked, BLOBS, "jobs/") if job.id in each.key))
    assert [(each.state, each.jobs) for each in losses(tracked)] == [("lost", [job.id])]
    assert job.id in cluster.run("collection", "accept-loss", tracked.name).stdout
    assert not losses(tracked)
    with pytest.raises(NotFound, match="files were lost"):
        client.job(job.id).wait()
    with pytest.raises(NotFound, match="never-made"):
        client.accept_loss("never-made")


def test_a_late_request_does_not_accept_a_later_loss(cluster, make):
    tracked = make()
    now = tracked.http.request("GET", tracked.path).headers["Medoid-Now"]
    file = tracked.layout().tablets[0].segments[0].file
    cluster.kill(file.holders[0])
    cluster.up()
    lose(tracked, file)
    with pytest.raises(Conflict, match="not carried out"):
        post_once(tracked, {"Medoid-Request": f"{now}.late"})
    with pytest.raises(NotFound, match="another"):
        post_once(tracked, {"Medoid-Collection": "0" * 16})
    assert losses(tracked)


def post_once(tracked, headers):
    reply = urllib3.request(
        "POST",
        f"{tracked.cluster.urls[0]}{tracked.path}/accept-loss",
        timeout=120,
        headers={"Authorization": f"Bearer {tracked.cluster.token}", **headers},
    )
    if reply.status != 200:
        raise from_status(reply.status, reply.data.decode())


def test_silent_nodes_keep_their_files_and_a_removed_disk_that_returns_changes_nothing(start_cluster):
    cluster = start_cluster(nodes=6, machines=6)
    steward = Stepper(cluster).take_over()
    tracked = Tracked(cluster, partitions=2)
    tracked.insert(range(LARGE))
    tracked.snapshot("first")
    gone = in_partition(tracked, 0, range(LARGE))
    layout = tracked.layout()
    holders = layout.tablets[0].segments[0].file.holders
    if set(holders) == set(layout.tablets[1].segments[0].file.holders):
        gone = list(range(LARGE))

    def remove(name):  # the command would delete a local node's folder too
        tracked.http.call("POST", "/v1/nodes/remove", message={"names": [name]})

    async def outage():
        async with steward.steward() as (_, acting):
            await acting._mend()
            await asyncio.to_thread(cluster.kill, *holders)
            await acting._mend()

    asyncio.run(outage())
    for name in holders[:2]:
        remove(name)
        (loss,) = losses(tracked)
        assert (loss.state, loss.rows) == ("out-of-reach", len(gone))
        tracked.insert([-1])
        with pytest.raises(Conflict, match=f"silent .*{holders[2]}"):
            accept(tracked)

    remove(holders[2])
    with pytest.raises(Conflict, match="accept-loss"):
        tracked.insert([-2])
    cluster.start(holders[2])
    eventually(lambda: not losses(tracked))
    tracked.insert([-2])

    cluster.kill(holders[2])
    remove(holders[2])
    assert accept(tracked).rows == len(gone)
    forget(tracked, gone, "first")
    check(tracked)
    cluster.up()
    steward.do("mend", "expire", "mend", "mend")
    check(tracked)
    with pytest.raises(NotFound, match="lacks rows that were lost"):
        tracked.export("first")


def test_only_a_silent_node_that_may_have_a_copy_holds_up_the_acceptance(start_cluster):
    cluster = start_cluster(nodes=6, machines=6)
    steward = Stepper(cluster).take_over()
    tracked = Tracked(cluster, partitions=1)
    tracked.insert(range(100))
    tracked.snapshot("first")

    def file():
        return tracked.layout().tablets[0].segments[0].file

    cluster.kill(struck := file().holders[0])
    steward.run_until(lambda: struck not in file().holders, within=300, what="the holder to be replaced")
    others = {slot.name for slot in cluster.slots("node")} - {struck, *file().holders}
    cluster.kill(unrelated := min(others), "coordinator")
    cluster.start("coordinator")
    lose(tracked, file())
    assert losses(tracked)[0].silent == [struck]
    with pytest.raises(Conflict, match=f"silent {struck} may"):
        accept(tracked)
    tracked.http.call("POST", "/v1/nodes/remove", message={"names": [struck]})
    assert accept(tracked).rows == 100
    cluster.start(unrelated)
    forget(tracked, range(100), "first")
    check(tracked)


@pytest.mark.parametrize("written_since, keep_spare", [(False, False), (True, False), (True, True)])
def test_a_lost_layout_is_found_beside_the_segments_that_a_restore_undid(
    start_cluster, tmp_path, written_since, keep_spare
):
    cluster = start_cluster(nodes=3)
    tracked = Tracked(cluster, partitions=1)
    for name, ids in ("a", range(50_000)), ("b", range(48_000, 51_500)), ("c", range(-500, 500)):
        tracked.insert(ids)
        tracked.snapshot(name)
        cluster.run("catalog", "backup", tmp_path / name)
    lose_catalog(cluster)
    cluster.run("catalog", "restore", tmp_path / "b")
    tracked.rows = dict(tracked.snapshots["b"])
    forget(tracked, (), "c")
    if written_since:
        tracked.insert(range(-20, 20))
        tracked.snapshot("d")
    lose_layout(tracked, keep_spare=keep_spare)
    went = accept(tracked)
    assert (went.rows, went.snapshots) == (0, [])
    check(tracked)


def test_a_backup_after_a_loss_restores_what_was_left(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    tracked = Tracked(cluster, partitions=2)
    tracked.send([0], vector := tracked.vectors(1), request_id="before")
    tracked.insert(range(LARGE))
    tracked.snapshot("first")
    lose(tracked, tracked.layout().tablets[0].segments[0].file)
    accept(tracked)
    forget(tracked, in_partition(tracked, 0, range(LARGE)), "first")
    tracked.send([0], vector, request_id="after")
    tracked.delete([0])
    cluster.run("catalog", "backup", tmp_path / "backup")
    lose_catalog(cluster)
    cluster.run("catalog", "restore", tmp_path / "backup")
    with pytest.raises(Conflict, match="rows have been lost since"):
        tracked.send([0], vector, request_id="before")
    tracked.send([0], vector, request_id="after")  # a repeat, which stores nothing
    check(tracked)
    with pytest.raises(NotFound, match="lacks rows that were lost"):
        tracked.export("first")
