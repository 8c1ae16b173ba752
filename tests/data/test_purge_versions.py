"""A purge takes just those versions of an annotation's entries that came before it and name its rows."""

import asyncio
from unittest.mock import AsyncMock

import numpy as np
import pyarrow as pa
import pytest

from medoid.api.collections import BeginImport
from medoid.catalog.data import HEADS
from medoid.catalog.purges import PURGES
from medoid.coordinator import upgrade
from medoid.coordinator.data.writes.overtaking import Overtaking
from medoid.coordinator.purge.entries import Entries
from medoid.errors import NotFound
from medoid.node.naming import Named
from tests.support.annotating import begin_purge
from tests.support.backups import back_up, lose_catalog
from tests.support.importing import column

pytestmark = pytest.mark.simulated

HEAD = "representative"


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


@pytest.fixture
def rows(client, name, steward):
    (collection := client.create_collection(name, 8)).insert(range(8), np.eye(8, dtype="f4"))
    return collection


@pytest.fixture
def notes(rows):
    """Entries 1 and 2 name row 0."""
    (annotation := rows.annotate(f"{rows.name}-notes")).insert([1, 2, 3], representative=[0, 0, 3])
    annotation.snapshot()
    return annotation


def staged(annotation, entries):
    """Returns what finishes the import."""
    import_id = annotation.begin_import(BeginImport(fingerprint=str(entries))).import_id
    table = pa.table({"id": list(entries), HEAD: list(entries.values())})
    annotation.send_rows(table, {"import_id": import_id, "part": 0})
    return lambda: annotation.finish_import(import_id)


def after_the_search(monkeypatch, write):
    async def write_first(*arguments, follow=Entries._follow):
        await asyncio.to_thread(write)
        return await follow(*arguments)

    monkeypatch.setattr(Entries, "_follow", write_first)
    # The test's steward answers no calls, so it must not become the write leader.
    monkeypatch.setattr(Overtaking, "outdate_requests", AsyncMock())


def test_an_entry_that_is_corrected_after_the_search_stays(steward, rows, notes, monkeypatch):
    after_the_search(monkeypatch, lambda: notes.insert([1], representative=[5]))
    begin_purge(rows, [0])
    steward.until()
    assert column(notes, HEAD) == {1: 5, 3: 3}


def test_an_imports_entries_that_name_no_purged_row_stay(steward, rows, notes):
    finish = staged(notes, {1: 5, 4: 0})
    begin_purge(rows, [0])
    steward.until()
    assert (finish().gave_way, column(notes, HEAD)) == (0, {1: 5, 3: 3})


def test_a_delete_still_keeps_an_earlier_import_out(steward, rows, notes):
    finish = staged(notes, {1: 5, 4: 5})
    notes.delete([1])
    begin_purge(rows, [0])
    steward.until()
    assert (finish().gave_way, column(notes, HEAD)) == (1, {3: 3, 4: 5})


def test_a_snapshot_from_before_an_entry_named_the_row_stays(steward, rows, notes):
    before = notes.snapshot("before")
    notes.insert([3], representative=[7])
    notes.snapshot("naming")
    begin_purge(rows, [7])
    steward.until()
    kept = {row["$id"]: row[HEAD] for table in notes.read_rows("before") for row in table.to_pylist()}
    assert (notes.snapshot_info("before"), kept) == (before, {1: 0, 2: 0, 3: 3})
    assert column(notes, HEAD) == {1: 0, 2: 0}
    with pytest.raises(NotFound, match="purged"):
        list(notes.read_rows("naming"))


@pytest.mark.parametrize("how", ["insert", "import", "open import"])
def test_entries_that_are_written_while_it_is_erasing_stay(steward, rows, notes, how):
    begin_purge(rows, [0])
    if how == "insert":
        notes.insert([0, 2], representative=[5, 0])
    else:
        finish = staged(notes, {0: 5, 2: 0})
    if how == "import":
        finish()
    steward.until()
    if how == "open import":
        finish()
    assert column(notes, HEAD) == {0: 5, 2: 0, 3: 3}


def test_an_earlier_import_that_ends_before_the_steward_comes_leaves_them_out(steward, rows, notes):
    finish = staged(notes, {0: 5, 3: 0, 4: 5})
    begin_purge(rows, [0])
    finish()
    assert column(notes, HEAD) == {4: 5}
    steward.until()
    assert column(notes, HEAD) == {4: 5}


@pytest.mark.parametrize("side", ["the rows", "the test set"])
@pytest.mark.parametrize("is_update", [False, True])
def test_verdicts_on_rows_that_are_written_again_stay(client, steward, rows, side, is_update):
    (tests := client.create_collection(f"{rows.name}-test", 8)).insert([0, 1], np.eye(2, 8, dtype="f4"))
    purged, leaks = rows if side == "the rows" else tests, f"{rows.name}-leaks"
    if is_update:
        rows.match(tests.name, above=0.5, save_as=leaks)
    begin_purge(purged, [0])
    purged.insert([0], np.eye(1, 8, dtype="f4"))
    if is_update:
        rows.match(update=leaks)
    else:
        rows.match(tests.name, above=0.5, save_as=leaks)
    steward.until()
    assert column(client.collection(leaks), "nearest") == {0: 0, 1: 1}


def test_an_update_keeps_the_new_verdicts_on_a_purged_rows_matches(client, steward, rows, monkeypatch):
    vectors = np.eye(1, 8) + np.array([[0], [0.1]])
    (tests := client.create_collection(f"{rows.name}-test", 8, id_type="string")).insert(["a", "b"], vectors)
    rows.match(tests.name, above=0.5, save_as=(leaks := f"{rows.name}-leaks"))
    after_the_search(monkeypatch, lambda: rows.match(update=leaks))
    begin_purge(tests, ["a"])
    steward.until()
    assert column(client.collection(leaks), "nearest") == {0: "b"}


def test_purges_that_wait_together_share_one_withdrawal(steward, rows, notes):
    before = notes.snapshot().epoch
    for one in 0, 3:
        begin_purge(rows, [one])
    assert (notes.snapshot().rows, notes.snapshot().epoch) == (0, before + 1)
    steward.until()


@pytest.mark.parametrize("purged", [0, 1])
def test_entries_that_a_lost_withdrawal_left_are_withdrawn_again(world, steward, rows, notes, purged):
    begin_purge(rows, [purged])
    with pytest.MonkeyPatch.context() as patch, world.everywhere():
        patch.setattr(Named, "live", property(lambda named: named.keys[:0]))
        assert notes.snapshot().rows == 3
    steward.until()
    left = {3: 3} | ({2: 0} if purged else {})
    assert (column(notes, HEAD), notes.snapshot().rows) == (left, len(left))


def test_a_later_job_on_a_snapshot_with_the_rows_saves_no_entry_of_them(client, steward, rows):
    rows.snapshot("old")
    begin_purge(rows, [0])
    rows.dedup(0.9, snapshot="old", save_as=(unique := f"{rows.name}-unique"))
    steward.until()
    assert sorted(column(client.collection(unique), HEAD)) == [*range(1, 8)]


def test_during_an_upgrade_only_the_entries_with_a_purged_value_wait(cluster, steward, rows, notes):
    async def laggards(_, to):
        return ["laggard"] * (to == 8)

    def state():
        (purge,) = [each.record for each in asyncio.run(purges()) if not each.record.part_of]
        return purge.info.state, purge.info.waits_for_annotations

    async def purges():
        async with cluster.etcd() as store:
            assert all(each.record.least_format < 8 for each in await HEADS.scan(store, notes.info.uid))
            return await PURGES.scan(store)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(upgrade, "_finish", laggards)
        begin_purge(rows, [3])
        steward.until()
        assert column(notes, HEAD) == {1: 0, 2: 0}
        begin_purge(rows, [0])
        steward.do(*["purge"] * 4)
        assert state() == ("erasing", [notes.name])
    steward.until()
    assert column(notes, HEAD) == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="format 7 cannot tell the versions apart")
def test_entries_that_are_written_while_it_is_erasing_stay_during_an_upgrade(world, steward, rows, notes):
    async def laggards(_, to):
        return ["laggard"] * (to == 8)

    with pytest.MonkeyPatch.context() as patch:
        with world.everywhere():
            patch.setattr(upgrade, "_finish", laggards)
        begin_purge(rows, [3])
        notes.insert([3], representative=[5])
        steward.until()
    assert column(notes, HEAD) == {1: 0, 2: 0, 3: 5}


class TestWithARestore:
    @pytest.fixture
    def cluster(self, start_cluster):
        return start_cluster(nodes=3, coordinators=1)

    @pytest.fixture
    def client(self, cluster):
        return cluster.client()

    @pytest.mark.parametrize("steps", [0, 2, 3])
    @pytest.mark.parametrize("restored", ["earlier", "later"])
    def test_values_are_not_taken_for_ids(self, cluster, steward, rows, notes, tmp_path, steps, restored):
        """The purge of row 3 of another collection leaves entry 3, and a backup keeps later entries."""
        (tests := cluster.client().create_collection("tests", 8)).insert([3, 4], np.eye(2, 8, dtype="f4"))
        notes.insert([1, 2, 3], nearest=[3, 4, 4])
        notes.link(tests.name)
        back_up(cluster, tmp_path / "earlier")
        begin_purge(tests, [3])
        notes.insert([2], nearest=[3])
        back_up(cluster, tmp_path / "later")
        steward.do(*["purge"] * steps)
        lose_catalog(cluster)
        cluster.run("catalog", "restore", tmp_path / restored)
        steward.take_over().until()
        left = column(cluster.client().collection(notes.name), "nearest")
        assert left == {2: 3 if restored == "later" else 4, 3: 4}

    @pytest.mark.parametrize("is_over", [False, True])
    def test_a_later_import_is_still_spared(self, cluster, steward, rows, notes, tmp_path, is_over):
        begin_purge(rows, [0])
        staged(notes, entries := {0: 5, 2: 0})
        back_up(cluster, tmp_path / "backup")
        if is_over:
            steward.until()
        lose_catalog(cluster)
        cluster.run("catalog", "restore", tmp_path / "backup")
        steward.take_over().until()
        staged(notes := cluster.client().collection(notes.name), entries)()
        assert column(notes, HEAD) == {0: 5, 2: 0, 3: 3}

    def test_a_restore_leaves_later_entries_in_another_backup(self, cluster, steward, rows, notes, tmp_path):
        back_up(cluster, tmp_path / "earlier")
        begin_purge(rows, [0])
        notes.insert([2], representative=[0])
        back_up(cluster, tmp_path / "later")
        for name in "earlier", "later":
            lose_catalog(cluster)
            cluster.run("catalog", "restore", tmp_path / name)
            steward.take_over().until()
        assert column(cluster.client().collection(notes.name), HEAD) == {2: 0, 3: 3}

    def test_so_does_the_purge_of_a_dropped_annotation(self, cluster, steward, rows, notes, tmp_path):
        begin_purge(rows, [0])
        notes.insert([2], representative=[0])
        back_up(cluster, tmp_path / "backup")
        notes.drop()
        steward.until()
        lose_catalog(cluster)
        cluster.run("catalog", "restore", tmp_path / "backup")
        assert column(cluster.client().collection(notes.name), HEAD) == {2: 0, 3: 3}
