"""A name never stands for a collection, a job or a column that has changed since."""

from datetime import datetime
from decimal import Decimal

import pyarrow as pa
import pytest

import medoid

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


@pytest.fixture
def rows(client, name):
    rows = client.create_collection(name, 2, partitions=1)
    rows.insert([1, 2], [[1, 0], [0, 1]])
    return rows


def test_a_finished_match_takes_its_own_pieces_again_and_no_others(cluster, client, rows, name):
    def send(piece, vector):
        message = {"rows": [{"id": piece, "vector": vector}]}
        call("POST", f"/v1/jobs/{name}/against", query={"piece": piece}, message=message)

    call = cluster.transport().call
    call("POST", "/v1/jobs/match", message={"job": name, "collection": name, "against_pieces": 2, "top": 1})
    for _ in range(2):
        send(0, [1, 0])
        send(1, [-1, 0])
        assert pa.concat_tables(client.job(name).wait().tables())["id"].to_pylist() == [1]
    with pytest.raises(medoid.Conflict, match="with other rows"):
        send(1, [0, 1])


def test_a_dropped_collection_does_not_stand_for_its_namesake(client, rows, name):
    rows.drop()
    (later := client.create_collection(name, 2)).insert([7], [[1, 0]])
    for use in (lambda: rows.annotate(f"{name}-notes"), lambda: later.match(rows, top=1)):
        with pytest.raises(medoid.NotFound):
            use()
    assert later.annotate(f"{name}-notes").info.annotates_uid == later.info.uid
    assert pa.concat_tables(later.match(later, top=1).tables())["nearest"].to_pylist() == [7]


def test_a_parents_later_column_changes_no_job_on_earlier_snapshots(rows, name):
    (notes := rows.annotate(f"{name}-notes")).insert([1, 2], reviewed=[False, True])
    for each in (rows, notes):
        each.snapshot("v1")
    rows.insert([3, 4], [[1, 1], [1, 2]], reviewed=datetime(2024, 3, 1, 9))
    rows.snapshot()
    assert rows.select(2, snapshot="v1", with_=f"{notes.name}@v1", where="reviewed").ids == [2]


def test_a_decimal_is_stored_exactly_through_a_handle_older_than_its_attribute(rows):
    rows.insert([1], [[1, 0]], serial=[5])
    rows.insert([2], [[0, 1]], serial=[Decimal(1234567890123456789)])
    stored = pa.concat_tables(rows.read_rows(rows.snapshot().name))
    assert sorted(stored["serial"].to_pylist()) == [5, 1234567890123456789]


def test_a_bare_id_that_two_collections_have_is_refused(client, rows, name, tmp_path):
    table = pa.table({"key": [1, 2], "id": [20, 10]})
    rows.insert(table.append_column("vector", [[[1.0, 0.0], [0.0, 1.0]]]), id_column="key")
    (notes := rows.annotate(f"{name}-notes")).insert(table, id_column="key")
    for options in ({"where": "id < 15"}, {"given_where": "id = 1"}):
        with pytest.raises(medoid.BadRequest, match="several columns are named 'id'"):
            rows.select(1, with_=notes.name, **options)
    with pytest.raises(medoid.BadRequest, match="several columns are named 'id'"):
        client.export(name, tmp_path / "out", with_=notes.name, where="id < 15")
    assert rows.select(2, with_=notes.name, where=f'"{notes.name}.id" < 15').ids == [2]
