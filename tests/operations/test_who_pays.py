"""A team pays for the real size of what it stores, and only for what it can free."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from medoid.api.jobs import ARROW
from medoid.errors import Conflict, Forbidden, TooLarge
from medoid.rows.ipc import encode_table
from tests.support.cluster import eventually, team_client
from tests.support.quotas import filled, held, write

pytestmark = pytest.mark.simulated

SIZE = 3 * 1000 * 256 * 4


def test_old_rows_that_a_kept_job_pins_count_against_its_team(cluster):
    points = filled(team_client(cluster, team="corpus"), rows=1000, dim=256)
    points.snapshot("v1")
    job = team_client(cluster, "read", "study").collection(points.name).submit(1, snapshot="v1")
    job.wait()
    job.keep()
    write(points, 1000)
    points.snapshot()
    eventually(lambda: held(cluster, "study", "jobs") > SIZE and held(cluster, "corpus", "rows") < 1.2 * SIZE)
    job.delete()
    eventually(lambda: not held(cluster, "study", "jobs") and held(cluster, "corpus", "rows") > 2 * SIZE)


def test_an_automatic_snapshot_goes_once_all_that_took_it_let_go(cluster):
    points = filled(team_client(cluster))
    first, second, third = (team_client(cluster, "read").collection(points.name) for _ in range(3))
    name = first.snapshot().name
    assert second.snapshot().name == name
    points.snapshot("v1")
    first.delete_snapshot(name)
    owners = team_client(cluster, "read", points.info.owner).collection(points.name)
    for reader, unowned in (first, name), (third, name), (owners, name), (second, "v1"), (owners, "v1"):
        with pytest.raises(Forbidden):
            reader.delete_snapshot(unowned)
    assert [each.name for each in points.snapshots()] == [name, "v1"]
    second.delete_snapshot(name)
    assert [each.name for each in points.snapshots()] == ["v1"]
    assert third.snapshot().name == name
    third.delete_snapshot(name)


def test_it_stays_for_the_last_of_forty_teams(cluster):
    points = filled(team_client(cluster))
    readers = [team_client(cluster, "read").collection(points.name) for _ in range(40)]
    (name,) = {each.snapshot().name for each in readers}
    for each in readers:
        assert each.snapshot_info(name).rows == 50
        each.delete_snapshot(name)
    assert points.snapshots() == []


def test_a_reader_cannot_let_go_of_the_snapshot_of_a_kept_job(cluster):
    points = filled(team_client(cluster))
    reader = team_client(cluster, "read").collection(points.name)
    job = points.submit(1, snapshot=(name := reader.snapshot().name))
    job.wait()
    job.keep()
    with pytest.raises(Conflict, match=job.id):
        reader.delete_snapshot(name)
    assert points.snapshot_info(name).rows == 50


def test_rows_that_a_node_unfolds_count_by_their_real_size(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, coordinators=1, disk_room="20M")
    client, random = cluster.client(), np.random.default_rng(0)
    narrow = client.create_collection("narrow", 1000)
    vectors = pa.FixedSizeListArray.from_arrays(random.integers(1, 100, 2_000_000, "i1"), 1000)
    body = bytes(encode_table(pa.table({"id": range(2000), "vector": vectors})))
    with pytest.raises(TooLarge, match="quota"):
        cluster.transport().call(
            "POST", "/v1/collections/narrow/rows", body=body, headers={"Content-Type": ARROW}
        )

    texts = [random.bytes(4000).hex() for _ in range(1000)]
    rows = pa.table({"id": range(1000), "vector": list(random.random((1000, 8))), "text": texts})
    (folder := tmp_path / "pages").mkdir()
    pq.write_table(rows, folder / "a.parquet")
    client.allow_location(folder, team="admin")
    with pytest.raises(TooLarge, match="quota"):
        client.import_files("pages", folder, read_by="nodes")
    assert narrow.snapshot().rows == client.collection("pages").snapshot().rows == 0
