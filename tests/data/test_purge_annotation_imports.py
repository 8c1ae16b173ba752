"""An unfinished import of an annotation's files does not bring back a purged row's ID."""

from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from medoid.api.collections import BeginImport
from medoid.client import file_import
from tests.support.annotating import begin_purge
from tests.support.importing import column, left_unfinished, sending_no_part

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
    def purge_first(*arguments, plan=file_import.plan_import):
        begin_purge(rows, [3])
        steward.until()
        return plan(*arguments)

    monkeypatch.setattr(file_import, "plan_import", purge_first)
    assert column(client.collection(load().collection), "representative") == {0: 0, 1: 1}
