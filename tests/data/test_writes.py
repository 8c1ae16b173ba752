"""Collections, writes, snapshots and imports on a healthy cluster."""

from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime

import numpy as np
import pyarrow as pa
import pytest

import medoid
from medoid.errors import BadRequest, Conflict, Forbidden, NotFound
from medoid.rows.schema import from_matrix
from tests.data.helpers import Tracked

pytestmark = pytest.mark.simulated


@pytest.mark.parametrize("id_type", ["int64", "string"])
def test_every_snapshot_keeps_its_rows_through_inserts_replacements_and_deletes(cluster, id_type):
    points = Tracked(cluster, id_type=id_type)
    cast = int if id_type == "int64" else str
    points.snapshot()
    for size in (5, 30_000, 1, 200, 200, 12_000, 3, 40):
        points.insert([cast(n) for n in points.random.integers(0, 20_000, size)])
        points.delete([cast(n) for n in points.random.integers(0, 20_000, 1 + size // 2)])
        points.insert([cast(n) for n in points.random.integers(0, 20_000, 10)])
        points.snapshot()
    points.check()


def test_a_snapshot_has_the_attributes_written_before_it(cluster):
    points = Tracked(cluster)
    points.insert([1, 2])
    before = points.snapshot()
    points.insert([3], {"source": ["web"]})
    points.insert([4], {"day": [7]})
    assert points.export(before).column_names == ["$id", "$vector"]
    table = points.export(points.snapshot()).sort_by("$id")
    assert table["source"].to_pylist() == [None, None, "web", None]
    assert table["day"].to_pylist() == [None, None, None, 7]
    with pytest.raises(Conflict, match="source"):
        points.insert([5], {"source": [1]})


def test_nothing_of_a_refused_batch_is_stored(cluster):
    points = Tracked(cluster)
    vectors = points.vectors(3)
    vectors[2, 0] = np.nan
    with pytest.raises(BadRequest, match="row 2, ID 12"):
        points.send([10, 11, 12], vectors, {"extra": [1, 2, 3]})
    points.check()
    assert points.call("GET")["schema"]["attributes"] == {}


def test_json_rows(cluster):
    points = Tracked(cluster, dim=2)
    assert points.call("POST", "/rows", {"rows": [{"id": 7, "vector": [0.5, 1], "a": None}]})["rows"] == 1
    assert points.call("POST", "/rows", {"rows": []})["rows"] == 0
    points.rows[7] = bytes(np.array([0.5, 1], np.float32))
    points.check()
    with pytest.raises(BadRequest, match="not valid JSON"):
        points.call("POST", "/rows", body=b"\xff")


@pytest.mark.parametrize("with_ticket", [True, False])
def test_a_retry_does_not_undo_a_later_write_even_after_its_batch_is_sealed(cluster, with_ticket):
    points = Tracked(cluster)
    once = {"request_id": "first"} | ({"ticket": points.info["ticket"]} if with_ticket else {})
    vectors = points.vectors(1)
    points.send([1], vectors, **once)
    points.insert([1])
    points.snapshot()
    assert points.send([1], vectors, **once)["rows"] == 1
    points.check()
    with pytest.raises(Conflict, match="another write"):
        points.send([2], vectors, **once)


def test_concurrent_snapshots_each_hold_their_callers_writes(cluster):
    points = Tracked(cluster, partitions=20)

    def write_and_look(worker):
        for step in range(8):
            points.send([mine := 100 * worker + step], np.ones((1, points.dim), np.float32))
            name = points.call("POST", "/snapshots", {})["name"]
            assert mine in points.export(name)["$id"].to_pylist()

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(write_and_look, range(6)))


def test_an_unchanged_collection_has_one_automatic_snapshot(cluster):
    points = Tracked(cluster)
    points.insert(range(10))
    assert points.snapshot() == points.snapshot()


def test_a_snapshots_name_is_never_used_again(cluster):
    points = Tracked(cluster)
    made = points.call("POST", "/snapshots", {"name": "v1", "request_id": "r"})
    assert points.call("POST", "/snapshots", {"name": "v1", "request_id": "r"}) == made
    with pytest.raises(Conflict, match="exists"):
        points.snapshot("v1")
    points.call("DELETE", "/snapshots/v1")
    points.call("DELETE", "/snapshots/v1")
    with pytest.raises(Conflict, match="never used again"):
        points.snapshot("v1")
    with pytest.raises(NotFound):
        points.call("DELETE", "/snapshots/v2")
    with pytest.raises(BadRequest, match="automatic"):
        points.snapshot("auto-1")


def test_delete_names_the_snapshots_that_still_hold_the_ids(cluster):
    points = Tracked(cluster)
    points.insert(range(10))
    first = points.snapshot()
    points.insert(range(5, 30))
    points.delete([1])
    second = points.snapshot()
    assert points.delete([1, 2, 7, 20, 99])["snapshots"] == {first: 3, second: 3}
    points.snapshot()
    assert points.delete([20, 20])["snapshots"] == {second: 1}


def test_an_import_resumes_and_its_highest_part_wins_in_any_order(cluster):
    points = Tracked(cluster)
    points.insert(range(100))
    begun = points.call("POST", "/imports", {"fingerprint": "f"})["import_id"]
    points.snapshot()
    points.insert([*range(90, 20_000), 500], import_id=begun, part=7)
    with pytest.raises(Conflict, match="unfinished"):
        points.snapshot("early")
    assert points.call("POST", "/snapshots", {"name": "early", "partial": True})["rows"] == 100

    resumed = points.call("POST", "/imports", {"fingerprint": "f"})
    assert (resumed["import_id"], resumed["parts"], resumed["rows"]) == (begun, [7], 19_911)
    with pytest.raises(Conflict, match="other rows"):
        points.send([1], points.vectors(1), import_id=begun, part=7)
    vectors = points.vectors(2)
    for _ in range(2):
        points.send([95, 600], vectors, import_id=begun, part=3)
    points.insert([601], import_id=begun, part=9)
    points.send([601], points.vectors(1), import_id=begun, part=8)
    done = points.call("POST", f"/imports/{begun}/finish")
    assert (done["rows"], done["replaced"]) == (19_915, 10 + 1 + 4)
    assert points.call("POST", f"/imports/{begun}/finish") == done
    with pytest.raises(NotFound, match="no unfinished import"):
        points.send([5], points.vectors(1), import_id=begun, part=1)
    points.check()


def test_an_abandoned_import_leaves_no_row_and_frees_snapshots(cluster):
    points = Tracked(cluster)
    begun = points.call("POST", "/imports", {"fingerprint": "f"})["import_id"]
    points.insert(range(3))
    points.send(range(5), points.vectors(5), {"extra": pa.array([1] * 5)}, import_id=begun, part=0)
    assert [found["import_id"] for found in points.call("GET", "/imports")] == [begun]
    points.call("DELETE", f"/imports/{begun}")
    assert points.call("GET", "/imports") == []
    points.check(points.snapshot("v1"))
    assert "extra" not in points.export("v1").column_names


def test_a_late_drop_or_create_does_not_touch_a_later_collection(cluster):
    points = Tracked(cluster)
    points.insert(range(5))
    points.call("DELETE", query={"uid": points.info["uid"]})
    again = {"name": points.name, "dim": 3}
    with pytest.raises(Conflict, match="dropped since"):
        points.http.call("POST", "/v1/collections", message=again | {"request_id": points.name})
    points.http.call("POST", "/v1/collections", message=again)
    points.call("DELETE", query={"uid": points.info["uid"]})
    assert points.call("POST", "/snapshots", {})["rows"] == 0


def test_any_team_reads_but_only_the_owner_changes(cluster):
    points = Tracked(cluster)
    points.insert(range(5))
    name = points.snapshot()
    token = points.http.call("POST", "/v1/tokens", message={"team": "other", "role": "write"})["token"]
    points.http = cluster.transport(token)
    points.check(name)
    for change in (
        lambda: points.insert([9]),
        lambda: points.delete([1]),
        lambda: points.snapshot("v1"),
        lambda: points.call("DELETE", f"/snapshots/{name}"),
        lambda: points.call("POST", "/imports", {"fingerprint": "f"}),
        lambda: points.call("DELETE"),
    ):
        with pytest.raises(Forbidden):
            change()


def test_an_insert_reaches_a_collection_that_replaced_one_of_its_name(cluster):
    points = Tracked(cluster)
    for dim in (points.dim, 3):
        for _ in cluster.urls:
            points.insert([1])
        points.call("DELETE")
        points.http.call("POST", "/v1/collections", message={"name": points.name, "dim": dim})
        points.dim, points.rows, points.snapshots = dim, {}, {}
        for step, _ in enumerate(cluster.urls):
            points.insert([10 + step])
        points.check()


def test_the_same_rows_have_one_digest_however_they_came_and_in_process(cluster):
    points, vectors = Tracked(cluster, partitions=3), np.arange(1, 33, dtype=np.float32).reshape(4, 8)
    attributes = {
        "flag": [True, None, False, True],
        "count": [-1, 2, None, 4],
        "score": [None, 0.5, 1.5, 2.5],
        "text": ["a", "", "c", None],
        "day": [date(2020, 1, 1), None, date(1960, 1, 1), None],
        "at": [None, datetime(2020, 1, 1, 5), None, None],
    }
    table = pa.table({"id": range(4), "vector": from_matrix(vectors), **attributes})

    def digest_after(*rows, vectors=vectors, **changes):
        for row in rows:
            columns = {name: table[name][row : row + 1] for name in attributes} | changes
            points.send([row], vectors[row : row + 1], columns)
        return points.call("POST", "/snapshots", {})["digest"]

    digest = digest_after(3, 1, 0, 2)
    assert (
        digest
        == medoid.select(table, k=1, partitions=3).snapshot_digest
        == "bce62f003d28ef2a87f5d0d09a81e21d"
    )
    assert len({digest, digest_after(0, text=["b"]), digest_after(0, vectors=-vectors)}) == 3
    points.insert([9])
    assert digest_after(0) != digest
    points.delete([9])
    assert digest_after() == digest
