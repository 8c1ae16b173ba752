"""An import's rows wait out of sight. Whatever befalls its collection meanwhile, it keeps its turn."""

from functools import partial
from unittest import mock

import numpy as np
import pyarrow as pa
import pytest

import medoid
from medoid.coordinator.upkeep.idle_imports import expire_imports
from tests.data.helpers import Staged, Tracked, copies
from tests.support.backups import back_up
from tests.support.importing import before, column, left_unfinished
from tests.support.losses import accept, check, has_bytes, lose, lose_layout, start_purge
from tests.support.purging import collect_garbage, holders, lose_catalog_without
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


@pytest.fixture
def tracked(cluster, steward):
    (tracked := Tracked(cluster, partitions=2)).insert(range(6000))
    tracked.snapshot("first")
    yield tracked
    tracked.call("DELETE")
    steward.do("expire")


def rounds(steward, count=6):
    left = iter(range(count, -1, -1))
    with mock.patch("medoid.coordinator.upkeep.compaction._QUIET_AFTER", -1):
        steward.run_until(lambda: not next(left, 0))


def contested(tracked):
    """A finished import, which replaced 1,000 rows, added 5,000, and gave way to an insert and a delete."""
    staged = Staged(tracked).send(range(5000, 11_000))
    tracked.insert([5000, 10_000])
    tracked.delete([5001, 10_001])
    assert staged.finish(but=[5000, 5001, 10_000, 10_001])["gave_way"] == 4
    return staged


def test_its_commit_gives_the_digest_of_plain_inserts_and_leaves_earlier_snapshots(tracked, steward):
    contested(tracked)
    check(tracked)
    rounds(steward)
    check(tracked)


def test_merges_keep_the_deletes_that_it_must_give_way_to(tracked, steward):
    staged = Staged(tracked)
    tracked.call("DELETE", "/snapshots/first")
    del tracked.snapshots["first"]
    tracked.delete([*range(5000), 7000])
    rounds(steward, 12)
    staged.send([0, 4999, 5000, 7000, 7001]).finish(but=[0, 4999, 7000])
    check(tracked)


def test_its_collection_may_split_before_it_commits(cluster, steward):
    tracked = Tracked(cluster, partitions=1, split_at=500)
    staged = Staged(tracked).send(range(0, 3000, 2))
    rounds(steward)
    tracked.insert(range(2000, 5000))
    rounds(steward)
    assert tracked.call("GET")["partitions"] > 1
    staged.send(range(1, 3000, 2)).finish(but=range(2000, 3000))
    tracked.check()
    rounds(steward)
    tracked.check()


def test_its_attributes_appear_with_its_rows_beside_those_of_later_writes(cluster, tracked):
    staged = Staged(tracked).send([1, 2], staged=pa.array([7, 8]))
    tracked.insert([2], {"later": pa.array(["x"])})
    points = cluster.client().collection(tracked.name)
    assert list(points.snapshot().schema.attributes) == ["later"]
    staged.finish(but=[2])
    found = [column(points, name) for name in ("staged", "later")]
    assert [(each[1], each[2]) for each in found] == [(7, None), (None, "x")]


def test_an_attribute_that_has_got_another_type_refuses_the_commit(tracked):
    staged = Staged(tracked).send([1], size=pa.array([7]))
    tracked.insert([2], {"size": pa.array(["large"])})
    with pytest.raises(medoid.BadRequest, match="size"):
        staged.finish()
    tracked.check()


@pytest.mark.parametrize("ending", ["abandoned", "dropped"])
@pytest.mark.parametrize("is_sealed", [False, True])
def test_its_files_go_with_it(cluster, steward, ending, is_sealed):
    staged = Staged(tracked := Tracked(cluster)).send(range(100))
    rounds(steward, 4 * is_sealed)
    assert has_bytes(cluster, staged.rows[0])
    tracked.call("DELETE", f"/imports/{staged.id}" * (ending == "abandoned"))
    steward.run_until(lambda: not has_bytes(cluster, staged.rows[0]), 240, "the room")


@pytest.mark.parametrize(
    "ending", ["still open", "finished at once", "abandoned at once", "abandoned before"]
)
@pytest.mark.parametrize("is_sealed", [False, True])
def test_a_purge_leaves_no_byte_of_a_staged_row(cluster, steward, ending, is_sealed):
    tracked = Tracked(cluster, id_type="string", seed=[*ending.encode(), is_sealed])
    staged = Staged(tracked).send([secret := f"secret-of-{tracked.name}", "other"])
    abandon = partial(tracked.call, "DELETE", f"/imports/{staged.id}")
    rounds(steward, 4 * is_sealed)
    if ending == "abandoned before":
        abandon()
    start_purge(tracked, [secret])
    if ending == "finished at once":
        staged.finish(but=[secret])
    elif ending == "abandoned at once":
        abandon()
    steward.until()
    assert not holders(cluster, [secret.encode(), staged.rows[secret]], "data/node-*/")
    if ending == "still open":
        staged.send([secret]).finish(but=[secret])
        assert not holders(cluster, [secret.encode(), staged.rows[secret]], "data/node-*/")
    tracked.check()


@pytest.mark.parametrize("keep_spare", [False, True])
def test_a_lost_layout_is_worked_out_with_its_epochs(tracked, keep_spare):
    contested(tracked)
    tracked.snapshot("second")
    tracked.insert([5002, 10_002])
    tracked.snapshot("third")
    Staged(tracked, "unfinished").send(range(20_000, 20_100))
    lose_layout(tracked, keep_spare=keep_spare)
    accept(tracked)
    check(tracked)


def test_no_row_that_gave_way_is_served_once_the_patch_is_lost(tracked):
    staged = contested(tracked)
    lose(
        tracked,
        *{each.segments[-1].file for each in tracked.layout().tablets if each.segments[-1].file.shift == 0},
    )
    accept(tracked)
    table = tracked.export(tracked.call("POST", "/snapshots", {})["name"])
    found = dict(zip(table["$id"].to_pylist(), np.stack(table["$vector"].to_numpy()), strict=True))
    assert all(tracked.rows.get(one) == bytes(vector) for one, vector in found.items())
    assert staged.rows.keys() - found.keys() <= {5000, 5001, 10_000, 10_001}


def test_no_row_that_it_replaced_is_served_once_its_segments_are_lost(tracked):
    contested(tracked)
    lose(tracked, *{each.file for each, _ in tracked.layout().stored() if each.file.shift})
    assert accept(tracked).snapshots == []
    tracked.rows = {one: row for one, row in tracked.rows.items() if one <= 5000 or one == 10_000}
    check(tracked)


def test_the_loss_of_its_stage_takes_no_row_of_the_collection(cluster, tracked, steward):
    earlier = set(copies(cluster))
    staged = Staged(tracked).send(range(5000, 7000))
    for path in set(copies(cluster, "batch")) - earlier:
        path.unlink()
    with pytest.raises((medoid.Conflict, medoid.Unavailable)):
        tracked.call("POST", f"/imports/{staged.id}/finish", patience=3)
    tracked.insert([1])
    tracked.call("DELETE", f"/imports/{staged.id}")
    check(tracked)


def test_after_a_restore_it_sends_everything_again_in_its_old_turn(cluster, steward, client, name, tmp_path):
    write_points(file := tmp_path / "a.parquet", range(5), v=[1] * 5)
    with left_unfinished():
        client.import_files(name, file)
    client.collection(name).delete([0])
    client.collection(name).insert([1], np.ones((1, 8), "f4"), v=[2])
    for number in range(2):
        back_up(cluster, backup := tmp_path / f"{number}.json")
        lose_catalog_without(cluster)
        cluster.run("catalog", "restore", backup)
        rounds(steward)
    points = client.collection(name)
    assert column(points) == {1: 2}
    with pytest.raises(medoid.Conflict, match="again"):
        points.finish_import(points.imports()[0].import_id)
    assert client.import_files(name, file).resumed == 0
    assert column(points) == {1: 2, 2: 1, 3: 1, 4: 1}


def test_a_backup_holds_what_it_committed(cluster, tracked, steward, tmp_path):
    contested(tracked)
    back_up(cluster, backup := tmp_path / "backup.json")
    rounds(steward)
    collect_garbage(steward)
    lose_catalog_without(cluster)
    cluster.run("catalog", "restore", backup)
    check(tracked)


def test_it_keeps_its_turn_in_a_collection_that_is_created_while_it_examines_its_files(
    client, name, tmp_path, monkeypatch
):
    def write_first(*arguments, **options):
        monkeypatch.undo()
        (points := client.create_collection(name, 8)).insert([1], np.ones((1, 8), "f4"), v=[2])
        points.delete([0])
        points.snapshot()
        return real(*arguments, **options)

    write_points(file := tmp_path / "a.parquet", range(3), v=[1] * 3)
    real = medoid.client.file_import.plan_import
    monkeypatch.setattr("medoid.client.file_import.plan_import", write_first)
    client.import_files(name, file)
    assert column(client.collection(name)) == {1: 2, 2: 1}


@pytest.mark.parametrize("step", ["begin_import", "send_rows", "finish_import"])
def test_it_never_lands_in_a_later_collection_of_the_same_name(client, name, tmp_path, monkeypatch, step):
    def make_again():
        client.drop_collection(name)
        client.create_collection(name, 8)

    write_points(file := tmp_path / "a.parquet", range(3))
    before(monkeypatch, step, make_again)
    with pytest.raises(medoid.BadRequest):
        client.import_files(name, file)
    assert (column(client.collection(name)), client.collection(name).imports()) == ({}, [])


@pytest.mark.parametrize(("days", "is_kept"), [(6, True), (8, False)])
async def test_it_is_abandoned_after_seven_idle_days(cluster, steward, days, is_kept):
    Staged(tracked := Tracked(cluster)).send(range(9))
    async with steward.steward() as (data, _):
        await expire_imports(data.context.etcd, await data.clock.now() + days * 86_400)
    assert len(tracked.call("GET", "/imports")) == is_kept
    tracked.check()


def test_its_rows_count_against_the_quota_until_it_is_abandoned(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1, disk_room="100M")
    staged = Staged(tracked := Tracked(cluster, dim=256))
    with pytest.raises(medoid.TooLarge, match="quota"):
        for start in range(0, 40_000, 1000):
            staged.send(range(start, start + 1000))
    with pytest.raises(medoid.TooLarge, match="quota"):
        tracked.send(range(2000), tracked.vectors(2000))
    tracked.call("DELETE", f"/imports/{staged.id}")
    tracked.insert(range(2000))
    tracked.check()


@pytest.mark.parametrize("then", ["a purge", "merges", "another import", "an abandoned import"])
def test_a_layout_that_is_lost_later_is_worked_out_too(tracked, steward, then):
    contested(tracked)
    tracked.snapshot("second")
    if then == "a purge":
        start_purge(tracked, [10_500])
        del tracked.snapshots["second"]
        steward.until()
    elif then == "merges":
        tracked.insert(range(0, 11_000, 3))
        rounds(steward, 12)
    else:
        other = Staged(tracked, "other").send(range(4000, 12_000))
        rounds(steward, 3)
        other.finish() if then == "another import" else tracked.call("DELETE", f"/imports/{other.id}")
    tracked.snapshot("third")
    lose_layout(tracked)
    accept(tracked)
    check(tracked)


@pytest.mark.parametrize("rows", [0, 3000])
def test_nodes_may_join_before_it_commits(cluster, steward, rows):
    tracked = Tracked(cluster, partitions=24)
    if rows:
        tracked.insert(range(rows))
    staged = Staged(tracked).send(range(2000, 5000))
    rounds(steward, 3)
    cluster.up(nodes=7)
    tracked.insert(later := range(4000, 6000, 7))
    rounds(steward)
    staged.send(range(4500, 7000)).finish(but=later)
    check(tracked)
    rounds(steward)
    check(tracked)


def test_it_gives_way_to_writes_in_the_tail(cluster, world, monkeypatch):
    with world.everywhere():
        monkeypatch.setattr("medoid.coordinator.data.writes.tail._FEW_TABLETS", 1)
    (tracked := Tracked(cluster, partitions=6)).insert(range(6000))
    tracked.snapshot()
    tracked.insert([3])
    tracked.snapshot()
    staged = Staged(tracked).send([1, 2, 3, 4, 7000])
    tracked.insert([1])
    tracked.snapshot()
    tracked.delete([2, 7000])
    tracked.snapshot()
    assert any(each.is_tail for each, _ in tracked.layout().stored())
    staged.finish(but=[1, 2, 7000])
    tracked.insert([4])
    check(tracked)
