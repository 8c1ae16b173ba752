"""An update judges just what has changed, and whatever it would change cannot be read before."""

import asyncio
import secrets
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.api import headers
from medoid.coordinator.data.snapshots import Snapshots
from medoid.coordinator.jobs.saving import Saving
from tests.support.annotating import entries
from tests.support.backups import back_up
from tests.support.bare_http import answered
from tests.support.cluster import eventually
from tests.support.importing import left_unfinished
from tests.support.purging import lose_catalog_without

pytestmark = pytest.mark.simulated

VECTORS = np.random.default_rng(0).normal(size=(60, 32)).astype("f4")


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1, job_ttl=1, snapshot_ttl=5)


class Scene:
    """The first 20 of 40 rows are test items. With `copies`, row 100 + N is a copy of row N."""

    def __init__(self, cluster, client, name, copies=False):
        self.cluster, self.client = cluster, client
        self.leaks, self.unique = f"{name}-leaks", f"{name}-unique"
        self.rows, self.tests = (client.create_collection(name + end, 32) for end in ("", "-tests"))
        self.rows.insert(range(40), VECTORS[:40], rank=1)
        if copies:
            self.rows.insert(range(100, 140), VECTORS[:40], rank=0)
        self.tests.insert(range(20), VECTORS[:20])
        self.notes = self.rows.annotate(f"{name}-notes")

    def match(self, **options):
        self.rows.match(self.tests, above=0.99, save_as=self.leaks, **options)

    def review(self):
        self.client.collection(self.leaks).delete([15])
        self.client.collection(self.leaks).insert([16], nearest=[16], reviewer="ada")

    def updated(self, *against, **options):
        self.rows.match(*against, update=self.leaks, **options)
        return entries(self.cluster, self.leaks)

    def dedup(self, **options):
        self.rows.dedup(0.99, save_as=self.unique, **{"prefer": "rank"} | options)

    def count(self, where, *names, **options):
        return self.rows.select(1, with_=list(names), where=where, **options).points

    def refuses(self, where, *names):
        with pytest.raises(medoid.Conflict, match="has no verdict"):
            self.count(where, *names)


@pytest.fixture
def scene(cluster, client, name):
    return Scene(cluster, client, name)


@pytest.fixture
def copies(cluster, client, name):
    return Scene(cluster, client, name, copies=True)


@pytest.mark.parametrize("pause", [0, 120], ids=["at once", "after merges"])
def test_only_rows_that_begin_or_cease_to_pass_are_judged(scene, pause):
    scene.notes.insert(range(10), is_blocked=True)
    scene.notes.insert([15, 16], is_blocked=False)
    scene.match(with_=scene.notes.name, where="is_blocked is not true")
    scene.review(), time.sleep(pause)
    scene.notes.delete([*range(5), 15])
    scene.notes.insert([16, 17, 39], is_blocked=[False, True, True])
    time.sleep(pause)
    scene.refuses("is_blocked is not true and nearest is null", scene.notes.name, scene.leaks)
    assert scene.count("id between 20 and 29 and nearest is null", scene.notes.name, scene.leaks) == 10
    assert scene.rows.match(update=scene.leaks).points == 5
    found = entries(scene.cluster, scene.leaks)
    assert (set(found), found[16]["reviewer"]) == (set(range(20)) - {5, 6, 7, 8, 9, 15, 17}, "ada")
    assert scene.count("is_blocked is not true and nearest is null", scene.notes.name, scene.leaks) == 20


def test_a_row_begins_to_pass_when_its_entry_is_purged(scene):
    scene.notes.insert(range(10), is_blocked=True)
    scene.match(with_=scene.notes.name, where="is_blocked is null")
    scene.client.collection(scene.leaks).insert([16], nearest=[16], reviewer="ada")
    scene.notes.delete([0], purge=True)
    scene.refuses("is_blocked is null and nearest is null", scene.notes.name, scene.leaks)
    assert (set(found := scene.updated()), found[16]["reviewer"]) == ({0, *range(10, 20)}, "ada")


def test_a_purge_of_the_parent_leaves_the_edits(scene):
    scene.notes.insert(range(10), is_blocked=True)
    scene.match(with_=scene.notes.name, where="is_blocked is null")
    scene.review(), scene.rows.delete([0, 10], purge=True)
    assert set(scene.updated()) == set(range(11, 20)) - {15}


def test_so_does_a_write_that_leaves_the_set_as_it_was(scene):
    scene.match(), scene.review(), scene.tests.delete([12345])
    assert (set(found := scene.updated()), found[16]["reviewer"]) == (set(range(20)) - {15}, "ada")


def test_entries_that_a_purge_of_the_set_took_are_judged_again(scene, tmp_path):
    scene.client.export(scene.tests.name, folder := tmp_path / "tests")
    scene.rows.match(folder, above=0.99, save_as=scene.leaks)
    scene.client.collection(scene.leaks).insert([16], nearest=[16], reviewer="ada")
    scene.tests.delete(range(10), purge=True)
    scene.refuses("nearest is null", scene.leaks)
    assert (set(found := scene.updated(folder)), found[16]["reviewer"]) == (set(range(20)), "ada")
    assert scene.count("nearest is null", scene.leaks) == 20


def test_a_deleted_score_is_seen_and_one_that_is_written_again_is_no_change(copies):
    copies.notes.insert([*range(40), *range(100, 140)], stars=[5.0] * 40 + [3.0] * 40)
    copies.dedup(with_=copies.notes.name, prefer="stars")
    copies.notes.insert(range(40), stars=5.0)
    assert copies.count("kept", copies.notes.name, copies.unique) == 40
    copies.notes.delete(range(10)), time.sleep(120)
    copies.refuses("kept", copies.notes.name, copies.unique)
    assert sorted(copies.rows.dedup(update=copies.unique).ids) == list(range(100, 110))


def test_verdicts_on_a_pinned_snapshot_are_read_beside_later_values(copies):
    notes = copies.notes
    notes.insert([*range(40), *range(100, 140)], stars=[5.0] * 40 + [3.0] * 40), notes.snapshot("v1")
    copies.dedup(with_=f"{notes.name}@v1", prefer="stars")
    copies.match(with_=f"{notes.name}@v1", where="stars > 4")
    notes.insert([0, 101], stars=[1.0, 9.0])
    assert copies.count("kept and stars > 4", notes.name, copies.unique) == 39
    assert copies.count("nearest is not null and stars > 4", notes.name, copies.leaks) == 19
    copies.rows.insert([50], VECTORS[[50]])
    copies.refuses("kept", notes.name, copies.unique)
    copies.rows.dedup(update=copies.unique, with_=notes.name), notes.insert([2], stars=1.0)
    copies.refuses("kept", notes.name, copies.unique)


@pytest.mark.parametrize("how", ["deleted", "replaced", "purged", "dropped by hand"])
def test_the_copies_of_a_lost_representative_are_not_left_out(copies, how):
    copies.rows.snapshot("judged"), copies.dedup()
    if how == "replaced":
        copies.rows.insert([0], VECTORS[[50]], rank=2)
    elif how == "dropped by hand":
        copies.client.collection(copies.unique).insert([0], kept=False)
    else:
        copies.rows.delete([0], purge=how == "purged")
    copies.refuses("kept and rank < 2", copies.unique)
    assert copies.count("kept and id between 1 and 39", copies.unique) == 39
    if how == "purged":
        assert copies.rows.select(1, with_=copies.unique, where="kept is null").ids == [100]
    elif how != "dropped by hand":
        assert copies.count("kept", copies.unique, snapshot="judged") == 40
    copies.rows.dedup(update=copies.unique)
    assert copies.count("kept and rank < 2", copies.unique) == 40


def test_a_match_of_the_kept_rows_must_follow_their_update(copies):
    copies.dedup(), copies.match(with_=copies.unique, where="kept")
    copies.rows.delete(range(20))
    copies.updated(allow_unjudged=True), copies.rows.dedup(update=copies.unique)
    for names in (copies.unique, copies.leaks), (copies.leaks, copies.unique):
        copies.refuses("kept and nearest is null", *names)
    assert set(copies.updated()) == set(range(100, 120))
    assert copies.count("kept and nearest is null", copies.unique, copies.leaks) == 20
    copies.rows.insert([50], VECTORS[[50]])
    copies.refuses("kept and nearest is not null", copies.unique, copies.leaks)
    with pytest.raises(medoid.Conflict, match=f"--update {copies.unique}"):  # it was allowed only once
        copies.updated()


def test_an_update_of_nothing_leaves_an_edited_snapshot_usable(scene):
    scene.rows.snapshot("v1"), scene.match(), scene.review()
    scene.client.collection(scene.leaks).snapshot("v1")
    for row in 38, 39:
        scene.rows.delete([row]), scene.updated()
        assert scene.count("nearest is null", f"{scene.leaks}@v1", snapshot="v1") == 21


def test_a_filter_at_the_limit_can_be_updated_and_read(scene):
    scene.notes.insert([0], level=1)
    where = " and ".join(["level is null", *(f"id != {each}" for each in range(1000, 1255))])
    scene.match(with_=scene.notes.name, where=where)
    scene.notes.delete([0]), scene.rows.insert([50], VECTORS[[1]])
    scene.refuses(where.replace("level", "nearest"), scene.notes.name, scene.leaks)
    assert set(scene.updated()) == {*range(20), 50}


@pytest.mark.parametrize(("cast", "passing"), [("float", range(10, 40)), ("double", range(40))])
def test_a_filter_that_has_become_ambiguous_takes_a_cast(scene, cast, passing):
    scene.rows.insert(range(40), VECTORS[:40], score=np.float32([0.3] * 10 + [0.8] * 30))
    scene.match(where="score > 0.3"), scene.review(), scene.dedup(where="score > 0.3")
    scene.rows.insert([50], VECTORS[[50]], score=0.5)
    assert scene.count("kept and id < 50", scene.unique) == 30
    with pytest.raises(medoid.BadRequest, match="ambiguous"):
        scene.rows.dedup(update=scene.unique)
    with pytest.raises(medoid.BadRequest, match="cannot change"):
        scene.rows.dedup(update=scene.unique, where="score::float > 0.4")
    scene.rows.dedup(update=scene.unique, where=(where := f'"score"::{cast} > 0.3'))
    assert set(entries(scene.cluster, scene.unique)) == {*passing, 50}
    assert set(scene.updated(where=where)) == set(range(passing[0], 20)) - {15}


@pytest.mark.parametrize("since", ["edit", "update", "new annotation"])
def test_a_late_update_undoes_nothing(scene, since):
    scene.tests.snapshot("old"), scene.match(), scene.tests.insert([20], VECTORS[[20]])
    now = answered(scene.cluster, "GET", "collections").headers[headers.NOW]
    if since == "new annotation":
        scene.client.drop_collection(scene.leaks), scene.match()
    else:
        scene.review() if since == "edit" else scene.updated()
    before = entries(scene.cluster, scene.leaks)
    asked = {"collection": scene.rows.name, "update": scene.leaks, "against": f"{scene.tests.name}@old"}
    reply = answered(
        scene.cluster, "POST", "jobs/match", asked, **{headers.REQUEST: f"{now}.{secrets.token_hex(8)}"}
    )
    assert (reply.status, entries(scene.cluster, scene.leaks)) == (412, before)


def held(world, monkeypatch, owner, name, applies=lambda *_: True):
    """Calls of it wait until `released` has a member."""

    async def waiting(*args):
        if applies(*args) and not reached:
            reached.append(name)
            while not released:
                await asyncio.sleep(0.1)
        return await original(*args)

    original, reached, released = getattr(owner, name), [], []
    with world.everywhere():
        is_static = isinstance(vars(owner)[name], staticmethod)
        monkeypatch.setattr(owner, name, staticmethod(waiting) if is_static else waiting)
    return reached, released


def test_an_edit_that_an_update_has_not_seen_outranks_it(copies, world, monkeypatch):
    copies.dedup(), copies.rows.delete([0])
    reached, released = held(world, monkeypatch, Saving, "of_update")
    job = copies.rows.submit_dedup(update=copies.unique)
    eventually(lambda: reached)
    copies.client.collection(copies.unique).insert([100], kept=True, representative=100, reviewer="ada")
    released.append(True), job.wait()
    assert entries(copies.cluster, copies.unique)[100]["reviewer"] == "ada"


def test_so_does_an_earlier_import_that_ends_beside_it(copies, world, monkeypatch, tmp_path):
    copies.dedup(), copies.rows.delete([0, 1])
    pq.write_table(
        pa.table({"id": [100], "kept": [True], "reviewer": ["ada"]}), file := tmp_path / "a.parquet"
    )
    with left_unfinished():
        copies.client.import_files(copies.unique, file)
    reached, released = held(world, monkeypatch, Saving, "of_update")
    job = copies.rows.submit_dedup(update=copies.unique)
    eventually(lambda: reached)
    assert copies.client.import_files(copies.unique, file).gave_way == 0
    released.append(True), job.wait()
    found = entries(copies.cluster, copies.unique)
    assert (found[100]["reviewer"], found[101]["kept"]) == ("ada", True)


@pytest.mark.parametrize("new", [1, 0], ids=["that changes an entry", "that changes none"])
def test_a_representative_that_is_dropped_during_an_update_is_missed(copies, world, monkeypatch, new):
    copies.dedup()
    if new:
        copies.rows.insert([50], VECTORS[[50]])
    reached, released = held(world, monkeypatch, Saving, "of_update")
    job = copies.rows.submit_dedup(update=copies.unique)
    eventually(lambda: reached)
    copies.client.collection(copies.unique).insert([0], kept=False)
    released.append(True), job.wait()
    copies.refuses("kept", copies.unique)
    assert copies.rows.dedup(update=copies.unique).ids == [100]
    assert copies.count("kept", copies.unique) == 40 + new


def test_a_job_that_waits_for_an_update_is_checked_against_that(scene, world, monkeypatch):
    scene.rows.snapshot("v1"), scene.dedup(), scene.rows.delete(range(20))
    scene.client.collection(scene.unique).insert([39], kept=True, representative=39)
    reached, released = held(world, monkeypatch, Snapshots, "_create", lambda _, it, *rest: it.annotates)
    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(scene.count, "kept", scene.unique, snapshot="v1")
        eventually(lambda: reached)
        scene.rows.dedup(update=scene.unique), released.append(True)
        with pytest.raises(medoid.Conflict, match="no verdict on 20 of"):
            reading.result()


def test_an_earlier_snapshot_stays_readable_once_the_judged_one_has_gone(scene):
    scene.rows.snapshot("v1"), scene.rows.delete([39]), scene.dedup()
    scene.rows.delete(range(30)), scene.rows.insert([39], VECTORS[[39]]), time.sleep(120)
    assert scene.count("kept and id < 39", scene.unique, snapshot="v1") == 39
    with pytest.raises(medoid.Conflict, match="no verdict on 1 of"):
        scene.count("kept", scene.unique, snapshot="v1")


def test_a_restore_knows_what_purges_have_taken_from_its_backup(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, coordinators=1)
    scene, blocked = Scene(cluster, cluster.client(), "rows"), "rows-unblocked"
    scene.client.export(scene.tests.name, folder := tmp_path / "tests")
    scene.rows.match(folder, above=0.99, save_as=scene.leaks)
    scene.notes.insert(range(10), is_blocked=True)
    scene.rows.match(
        VECTORS[:20], above=0.99, with_=scene.notes.name, where="is_blocked is null", save_as=blocked
    )
    back_up(cluster, tmp_path / "backup")
    scene.tests.delete([1], purge=True), scene.notes.delete([0], purge=True)
    lose_catalog_without(cluster)
    cluster.run("catalog", "restore", tmp_path / "backup")
    scene.rows = cluster.client().collection("rows")
    scene.refuses("nearest is null", scene.leaks)
    scene.rows.match(VECTORS[:20], update=blocked)
    assert (set(scene.updated(folder)), set(entries(cluster, blocked))) == ({*range(20)}, {0, *range(10, 20)})


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="nothing tells a purged entry from one that never was"
)
def test_a_deleted_false_alarm_outlasts_a_purge_of_the_block_list(scene):
    scene.notes.insert(range(10), is_blocked=True)
    scene.match(with_=scene.notes.name, where="is_blocked is null")
    scene.review(), scene.notes.delete([0], purge=True)
    assert set(scene.updated()) == {0, *range(10, 20)} - {15}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="nothing tells a purged entry from a deleted one"
)
def test_a_deleted_false_alarm_outlasts_a_purge_of_the_test_set(scene, tmp_path):
    scene.client.export(scene.tests.name, folder := tmp_path / "tests")
    scene.rows.match(folder, above=0.99, save_as=scene.leaks)
    scene.review(), scene.tests.delete([0], purge=True)
    assert 15 not in scene.updated(folder)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="nothing tells a purged score from a missing one"
)
def test_an_edited_verdict_outlasts_a_purge_of_another_rows_score(copies):
    copies.notes.insert([0, 100], stars=[5.0, 3.0])
    copies.dedup(with_=copies.notes.name, prefer="stars")
    copies.client.collection(copies.unique).insert([7, 107], kept=True, representative=[7, 107])
    copies.notes.delete([0], purge=True)
    copies.rows.dedup(update=copies.unique)
    found = entries(copies.cluster, copies.unique)
    assert (found[7]["kept"], found[107]["kept"]) == (True, True)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="nothing tells a purged entry from a deleted one"
)
def test_a_deleted_false_alarm_outlasts_the_restore_of_a_purged_backup(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, coordinators=1)
    scene = Scene(cluster, cluster.client(), "rows")
    scene.notes.insert(range(10), is_blocked=True)
    scene.match(with_=scene.notes.name, where="is_blocked is null"), scene.review()
    back_up(cluster, tmp_path / "backup")
    scene.notes.delete([0], purge=True)
    lose_catalog_without(cluster)
    cluster.run("catalog", "restore", tmp_path / "backup")
    scene.rows = cluster.client().collection("rows")
    assert 15 not in scene.updated()


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bugs/match-is-read-though-update-judges-all.md"
)
@pytest.mark.parametrize("change", ["the set grows", "top rows are deleted"])
def test_a_match_that_an_update_would_judge_anew_is_refused(scene, change):
    if change == "the set grows":
        scene.match(), scene.tests.insert([20], VECTORS[[20]])
    else:
        scene.rows.match(scene.tests, top=10, save_as=scene.leaks)
        scene.rows.delete(list(entries(scene.cluster, scene.leaks))[:5])
    scene.refuses("nearest is null", scene.leaks)
