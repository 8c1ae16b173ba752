"""An unfinished import of an annotation's files does not bring back a purged row's ID."""

from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from medoid.api.collections import BeginImport
from medoid.client import file_import
from medoid.coordinator.data.imports import bars
from medoid.errors import BadRequest, Conflict
from tests.data.helpers import copies
from tests.support.annotating import begin_purge
from tests.support.backups import back_up, lose_catalog
from tests.support.cluster import eventually
from tests.support.importing import abandon_all, column, left_unfinished, sending_no_part
from tests.support.purging import NODES, Crowd, holders, refusal, stop_without
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


@pytest.fixture
def rows(client, name):
    (collection := client.create_collection(name, 4)).insert(range(4), np.eye(4, dtype="f4"))
    return collection


@pytest.fixture
def load(client, name, rows, tmp_path):
    pq.write_table(pa.table({"id": [0, 1, 2], "representative": [0, 1, 3]}), file := tmp_path / "a.parquet")
    return partial(client.import_files, f"{name}-notes", file, annotates=name)


def stop(load):
    with left_unfinished(), sending_no_part():
        load()


@pytest.mark.parametrize(("purged", "left"), [(1, {0: 0, 2: 3}), (3, {0: 0, 1: 1})])
def test_an_entry_that_it_had_yet_to_write_is_left_out(client, steward, rows, load, purged, left):
    stop(load)
    begin_purge(rows, [purged])
    steward.until()
    done = load()
    assert (done.rows, column(client.collection(done.collection), "representative")) == (3, left)


def test_an_import_that_began_after_the_purge_writes_all_its_entries(client, steward, rows, load):
    begin_purge(rows, [1])
    stop(load)
    steward.until()
    assert column(client.collection(load().collection), "representative") == {0: 0, 1: 1, 2: 3}


@pytest.mark.parametrize("is_staged", [False, True])
@pytest.mark.parametrize("named", [[0, 3], ["0", "3"], [0.0, 3.0]], ids=["int64", "string", "float64"])
def test_an_entry_that_names_the_row_deletes_the_one_that_it_would_have_replaced(
    steward, rows, named, is_staged
):
    notes = rows.annotate(f"{rows.name}-notes")
    notes.insert([1, 2], representative=[named[0]] * 2)
    import_id = notes.begin_import(BeginImport(fingerprint="one part")).import_id
    send = partial(
        notes.send_rows,
        pa.table({"id": [1, 2], "representative": named}),
        {"import_id": import_id, "part": 0},
    )
    if is_staged:
        send()
        assert rows.delete([3], purge=True, dry_run=True).purges[0].annotations == [notes.name]
    begin_purge(rows, [3])
    steward.until()
    send()
    notes.finish_import(import_id)
    assert column(notes, "representative") == {1: named[0]}


def test_a_purge_reaches_an_import_whose_annotation_does_not_exist_yet(
    client, steward, rows, load, monkeypatch
):
    while_examining(monkeypatch, lambda: (begin_purge(rows, [3]), steward.until()))
    assert column(client.collection(load().collection), "representative") == {0: 0, 1: 1}


@pytest.fixture
def others(client, name):
    (collection := client.create_collection(f"{name}-test", 4)).insert(range(10, 14), np.eye(4, dtype="f4"))
    return collection


@pytest.fixture
def load_answer(client, name, rows, others, tmp_path):
    rows.match(others.name, above=0.5).write(file := tmp_path / "leaks.parquet")
    return partial(client.import_files, f"{name}-leaks", file, annotates=name)


def while_examining(monkeypatch, action):
    def held_up(*arguments, plan=file_import.plan_import):
        action()
        return plan(*arguments)

    monkeypatch.setattr(file_import, "plan_import", held_up)


@pytest.mark.parametrize("exists", [False, True])
@pytest.mark.parametrize("is_over", [False, True])
def test_a_purge_reaches_an_import_that_has_yet_to_link_nearest(
    client, name, steward, rows, others, load_answer, monkeypatch, exists, is_over
):
    (unrelated := client.create_collection(f"{name}-unrelated", 4)).insert([12], np.ones((1, 4)))
    if exists:
        rows.annotate(f"{name}-leaks")

    def purge():
        begin_purge(others, [11])
        begin_purge(unrelated, [12])
        steward.until(*() if is_over else ("collecting", "waiting"))

    while_examining(monkeypatch, purge)
    assert column(client.collection(load_answer().collection), "nearest") == {0: 10, 2: 12, 3: 13}
    steward.until()


@pytest.mark.parametrize("ending", ["csv", "jsonl"])
@pytest.mark.parametrize("is_exported", [False, True])
def test_so_it_does_if_the_answer_is_in_csv(
    client, name, steward, rows, others, monkeypatch, tmp_path, ending, is_exported
):
    if is_exported:
        client.export(others.name, tmp_path / "export")
    against = tmp_path / "export" if is_exported else others.name
    rows.match(against, above=0.5).write(file := tmp_path / f"leaks.{ending}")
    while_examining(monkeypatch, lambda: (begin_purge(others, [11]), steward.until()))
    client.import_files(f"{name}-leaks", file, annotates=name)
    assert column(client.collection(f"{name}-leaks"), "nearest") == {0: 10, 2: 12, 3: 13}


def test_an_answer_that_an_earlier_purge_erased_is_linked_for_later_ones(
    client, name, steward, rows, others, tmp_path
):
    rows.match(others.name, above=0.5).write(file := tmp_path / "leaks.csv")
    begin_purge(rows, [0])
    steward.until()
    client.import_files(f"{name}-leaks", file, annotates=name)
    begin_purge(others, [11])
    steward.until()
    assert column(client.collection(f"{name}-leaks"), "nearest") == {0: 10, 2: 12, 3: 13}


def test_files_that_may_be_of_several_erased_answers_wait_for_their_link(
    client, name, steward, rows, others, tmp_path
):
    rows.match(others.name, above=0.5).write(file := tmp_path / "leaks.csv")
    rows.match(np.eye(4)[::-1], above=0.5)
    begin_purge(rows, [0])
    steward.until()
    with pytest.raises(BadRequest, match=f"collection link {name}-leaks"):
        client.import_files(f"{name}-leaks", file, annotates=name)
    leaks = client.collection(f"{name}-leaks")
    assert column(leaks, "nearest") == {}
    leaks.link(others.name)
    assert client.import_files(leaks.name, file).rows == 4
    assert client.import_files(f"{name}-plain", file, annotates=name, as_given=True).rows == 4
    assert client.collection(f"{name}-plain").info.linked_to is None


@pytest.mark.parametrize("ids", [range(10, 14), ["a", "it's", "c", "d"]])
def test_an_erased_answer_links_only_files_that_have_its_cosines(client, name, steward, rows, tmp_path, ids):
    """The others are from a job that is no longer known."""
    for at, label in enumerate(["old", "new"]):
        other = client.create_collection(
            f"{name}-{label}", 4, id_type="int64" if isinstance(ids, range) else "string"
        )
        other.insert(ids, np.random.default_rng(at).normal(size=(4, 4)))
        (job := rows.submit_match(other.name, above=-1)).wait().write(tmp_path / f"{label}.csv")
        if label == "old":
            job.delete()
    begin_purge(rows, [0])
    steward.until()
    with pytest.raises(BadRequest, match=f"collection link {name}-a"):
        client.import_files(f"{name}-a", tmp_path / "old.csv", annotates=name)
    client.import_files(f"{name}-b", tmp_path / "new.csv", annotates=name)
    assert [client.collection(f"{name}-{each}").info.linked_to for each in "ab"] == [None, f"{name}-new"]


def test_an_erased_answer_links_no_files_that_another_explains(client, name, steward, rows, others, tmp_path):
    rows.match(others.name, above=0.5)
    rows.match(np.eye(4), above=0.5).write(file := tmp_path / "leaks.csv")
    begin_purge(others, [11])
    steward.until()
    client.import_files(f"{name}-leaks", file, annotates=name)
    assert client.collection(f"{name}-leaks").info.linked_to is None


@pytest.mark.parametrize("is_of_the_dropped", [False, True])
def test_so_does_a_purge_of_dropped_namesakes_if_the_answer_is_theirs(
    client, name, steward, rows, others, load_answer, monkeypatch, tmp_path, is_of_the_dropped
):
    others.drop()
    (successor := client.create_collection(others.name, 4)).insert(range(10, 14), np.eye(4, dtype="f4"))
    if is_of_the_dropped:
        rows.annotate(f"{name}-leaks").link(successor.name)
    else:
        rows.match(successor.name, above=0.5).write(tmp_path / "leaks.parquet")

    def purge():
        begin_purge(client.dropped_collection(others.name), [11])
        steward.until()

    while_examining(monkeypatch, purge)
    left = column(client.collection(load_answer().collection), "nearest")
    assert sorted(left.values()) == [10, *[11] * (not is_of_the_dropped), 12, 13]


class TestAfterARestore:
    """The backup has the import, and none of the purged rows in the collection that it writes."""

    @pytest.fixture
    def cluster(self, start_cluster):
        return start_cluster(nodes=3, coordinators=1)

    @pytest.fixture
    def client(self, cluster):
        return cluster.client()

    @pytest.fixture
    def undo(self, cluster, steward, tmp_path):
        def purge_and_restore(collection, ids):
            back_up(cluster, file := tmp_path / "backup.json")
            begin_purge(collection, ids)
            steward.until()
            lose_catalog(cluster)
            cluster.run("catalog", "restore", file)

        return purge_and_restore

    @pytest.mark.parametrize(("purged", "left"), [(1, {0: 0, 2: 3}), (3, {0: 0, 1: 1})])
    def test_an_annotations_import_is_barred(self, client, rows, load, undo, purged, left):
        stop(load)
        undo(rows, [purged])
        assert column(client.collection(load().collection), "representative") == left

    def test_so_is_that_of_a_matchs_answer(self, client, others, load_answer, undo):
        stop(load_answer)
        undo(others, [11])
        assert column(client.collection(load_answer().collection), "nearest") == {0: 10, 2: 12, 3: 13}

    @pytest.mark.parametrize("fate", ["has other rows", "is empty", "is dropped", "is released"])
    def test_so_is_that_of_rows(self, cluster, client, name, steward, tmp_path, fate):
        rows, own = client.create_collection(name, 4), [] if fate in ("is empty", "is released") else [0]
        if own:
            rows.insert(own, np.ones((1, 4)))
        write_points(file := tmp_path / "more.parquet", [7, 8], dim=4, v=[7, 8])
        load = partial(client.import_files, name, file, read_by="client")
        with left_unfinished():
            load()
        back_up(cluster, backup := tmp_path / "backup.json")
        if fate == "is dropped":
            rows.drop()
            rows = client.create_collection(name, 4)
        if fate == "is released":
            cluster.run("catalog", "release")
        begin_purge(rows, [7])
        steward.until()
        lose_catalog(cluster)
        if fate == "is released":
            assert "have been purged since" in refusal(cluster, backup)
            return
        cluster.run("catalog", "restore", backup)
        load()
        assert column(client.collection(name)) == dict.fromkeys(own) | {8: 8}


def test_no_purge_waits_for_an_import_that_cannot_be_barred_from_more(
    client, steward, rows, load, monkeypatch
):
    monkeypatch.setattr(bars, "MAX_BARRED", 1)
    (notes := rows.annotate(f"{rows.name}-notes")).insert([2], representative=[3])
    with left_unfinished():
        load()
    begin_purge(rows, [1, 3])
    steward.until()
    with pytest.raises(Conflict, match=r"cannot be resumed.*purged"):
        load()
    assert column(notes, "representative") == {}
    abandon_all(notes)


def test_a_stage_that_is_out_of_reach_keeps_no_row_on_the_disks(start_cluster):
    crowd = Crowd(cluster := start_cluster(nodes=3, coordinators=1))
    notes, purged = crowd.points.annotate("notes"), crowd.names[:1]
    crowd.points.snapshot()
    before = set(copies(cluster))
    import_id = notes.begin_import(BeginImport(fingerprint="one part")).import_id
    part = pa.table({"id": crowd.names[1:3], "representative": crowd.names[:2]})
    notes.send_rows(part, {"import_id": import_id, "part": 0})
    bring_back = stop_without(cluster, lambda path: "-batch-" in path.name and path not in before)
    cluster.up()
    state = crowd.purge(purged)
    eventually(lambda: not holders(cluster, crowd.written[purged[0]], NODES), timeout=120)
    assert (state()["state"], state()["waits_for_annotations"]) == ("erasing", ["notes"])
    bring_back()
    cluster.up()
    notes.finish_import(import_id)
    eventually(lambda: state()["state"] == "done", timeout=150)
    assert (column(notes, "representative"), crowd.left_of(purged)) == (
        {crowd.names[2]: crowd.names[1]},
        set(),
    )
