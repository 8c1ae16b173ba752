"""A purge reaches downloads, jobs' lists and dropped namesakes, and takes nothing else from them."""

import secrets
import socket
import time

import numpy as np
import pyarrow as pa
import pytest
import urllib3

from medoid.api.jobs import ARROW
from medoid.coordinator.purge import downloads as purge_watch
from medoid.errors import BadRequest
from tests.support.backups import back_up
from tests.support.cluster import team_client
from tests.support.purging import Crowd, People, forget_the_names, lose_catalog_without

pytestmark = pytest.mark.simulated

ROWS = 48_000  # with their long IDs, one partition is more than the sockets' buffers take


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


@pytest.fixture(autouse=True)
def no_backup_is_left(cluster):
    yield
    cluster.up().transport().request("DELETE", "/v1/catalog/backups")


def outlast_the_last_look():
    """A download rests between two looks. No real purge is that quick, but this steward skips the clock."""
    time.sleep(2 * purge_watch._BRIEF)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_purge_cuts_off_the_downloads_that_have_its_rows_and_no_others(cluster, steward, is_deleted):
    random, name = np.random.default_rng(0), f"streamed-{is_deleted}"
    points = cluster.client().create_collection(name, 2, id_type="string", partitions=1)
    points.insert([random.bytes(120).hex() for _ in range(ROWS)], random.normal(size=(ROWS, 2)))
    points.snapshot("before")
    points.insert(["late"], [[1, 2]])
    job = points.submit(2, snapshot=points.snapshot("with").name)
    job.wait()
    snapshots = f"/v1/collections/{name}/snapshots"
    paths = f"{snapshots}/with/rows", f"{snapshots}/with/export", f"/v1/jobs/{job.id}/assignments"
    small_buffer = [(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)]
    with urllib3.connection_from_url(cluster.urls[0], retries=False, socket_options=small_buffer) as pool:

        def begin(path, kind=ARROW):
            headers = {"Authorization": f"Bearer {cluster.token}", "Accept": kind}
            reply = pool.request("GET", path, headers=headers, preload_content=False)
            assert reply.status == 200
            return reply

        doomed, other = [*map(begin, paths), begin(paths[0], "*/*")], begin(f"{snapshots}/before/rows")
        if is_deleted:
            job.delete()
            points.delete_snapshot("with")
            steward.do("expire")
        cluster.transport().call(
            "POST", f"/v1/collections/{name}/deletes", message={"ids": ["late"], "purge": True}
        )
        steward.until("collecting")
        outlast_the_last_look()
        for reply in doomed:
            with pytest.raises(urllib3.exceptions.ProtocolError):
                reply.read()
        assert pa.ipc.open_stream(other.read()).read_all().num_rows == ROWS
    steward.until()


def test_a_purge_cuts_off_the_download_of_a_result(cluster, steward):
    random = np.random.default_rng(0)
    points = cluster.client().create_collection("results", 2, partitions=1)
    notes = [random.bytes(2000).hex() for _ in range(3000)]
    points.insert(range(3000), random.normal(size=(3000, 2)), note=notes)
    job = points.submit_score(range(3000), columns=["note"])
    job.wait()
    small_buffer = [(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)]
    with urllib3.connection_from_url(cluster.urls[0], retries=False, socket_options=small_buffer) as pool:
        headers = {"Authorization": f"Bearer {cluster.token}", "Accept": ARROW}
        reply = pool.request("GET", f"/v1/jobs/{job.id}/result", headers=headers, preload_content=False)
        cluster.transport().call(
            "POST", "/v1/collections/results/deletes", message={"ids": [2999], "purge": True}
        )
        steward.until()
        outlast_the_last_look()
        with pytest.raises(urllib3.exceptions.ProtocolError):
            reply.read()


def test_a_purge_takes_its_ids_out_of_jobs_on_other_snapshots_and_changes_no_answer(
    cluster, steward, tmp_path
):
    def answers():
        jobs = [cluster.client().job(job.id) for job in kept]
        return [(job.info.repeatable, job.wait().ids, pa.concat_tables(job.assignments())) for job in jobs]

    crowd = Crowd(cluster)
    crowd.points.snapshot("before")
    crowd.write([late := f"{crowd.name}-late"])
    kept = [
        crowd.keep(2, snapshot="before", exclude=[late], allow_unmatched_exclude=True),
        crowd.keep(2, snapshot="before", given=[late, crowd.names[0]], allow_missing_given=True),
        crowd.keep(2, snapshot="before", candidates_ids=[*crowd.names[:9], late]),
    ]
    refused = [crowd.points.submit_score([one], snapshot="before") for one in (late, "nobody")]
    for job in refused:
        with pytest.raises(BadRequest, match="not in the snapshot: '"):
            job.wait()
    expected = answers()
    back_up(cluster, file := tmp_path / "backup.json")
    crowd.purge([late])
    steward.until()
    assert not crowd.left_of([late])
    reasons = [cluster.client().job(job.id).info.failure.error for job in refused]
    assert ["purge has erased" in reasons[0], "'nobody'" in reasons[1]] == [True, True]
    assert answers() == expected
    crowd.restore(file)
    assert answers() == expected
    assert not crowd.left_of([late])


def dropped_and_made_again(cluster, file, client=None):
    """The first is in the backup. The second has its first row."""
    crowd = Crowd(cluster, placement_key=7)
    job = crowd.keep(2, exclude=crowd.names[:2])
    backup = back_up(cluster, file)
    job.delete()
    crowd.points.drop()
    People(client or cluster.client(), crowd.name).write(crowd.names[:1])
    return crowd, backup, job


def test_a_purge_reaches_a_dropped_collection_of_its_name_in_a_backup(cluster, steward, tmp_path):
    crowd, backup, _ = dropped_and_made_again(cluster, file := tmp_path / "backup.json")
    gone = crowd.names[:2]
    (dry,) = cluster.client().collection(crowd.name).delete(gone, purge=True, dry_run=True).purges
    state = crowd.purge(gone)
    steward.until()
    assert (dry.matched, dry.backups) == (state()["matched"], state()["backups"]) == (2, [backup])
    assert (state()["state"], crowd.left_of(gone)) == ("done", set())
    crowd.restore(file)
    assert crowd.ids() == set(crowd.names[2:])


def test_a_restore_of_the_dropped_collection_carries_its_purge_on(cluster, steward, tmp_path):
    crowd, *_ = dropped_and_made_again(cluster, file := tmp_path / "backup.json")
    crowd.purge(crowd.names[:2])
    crowd.restore(file)
    assert crowd.ids() == set(crowd.names[2:])
    steward.take_over()
    crowd.written.pop(crowd.names[0])
    crowd.write(crowd.names[:1])
    steward.until()
    assert crowd.ids() == set(crowd.names) - {crowd.names[1]}
    assert not crowd.left_of(crowd.names[1:2])


@pytest.mark.parametrize("spared", ["another team's", "without the rows"])
def test_a_purge_spares_a_dropped_collection_that_is(cluster, steward, tmp_path, spared):
    other = team_client(cluster, team="t" + secrets.token_hex(4)) if spared == "another team's" else None
    crowd, _, job = dropped_and_made_again(cluster, file := tmp_path / "backup.json", other)
    state = crowd.purge(crowd.names[:1] if other else ["nobody"])
    steward.until()
    assert (state()["state"], state()["backups"]) == ("done", [])
    crowd.restore(file)
    assert (crowd.ids(), cluster.client().job(job.id).info.repeatable) == (set(crowd.names), True)


def test_a_purge_does_not_respell_an_id_for_a_dropped_collection(cluster, steward, tmp_path):
    client, file = cluster.client(), tmp_path / "backup.json"
    numbered = client.create_collection("respelled", 2)
    numbered.insert([20, 21], [[1, 2], [3, 4]])
    back_up(cluster, file)
    numbered.drop()
    client.create_collection("respelled", 2, id_type="string")
    message = {"ids": ["20.0", "21"], "purge": True}
    cluster.transport().call("POST", "/v1/collections/respelled/deletes", message=message)
    steward.until()
    lose_catalog_without(cluster)
    cluster.run("catalog", "restore", file)
    points = cluster.client().collection("respelled")
    assert pa.concat_tables(points.read_rows(points.snapshot().name))["$id"].to_pylist() == [20]


def test_a_backup_of_release_3_that_may_have_such_a_collection_is_named(cluster, steward, tmp_path):
    bystander = Crowd(cluster)
    crowd, backup, _ = dropped_and_made_again(cluster, tmp_path / "backup.json")
    forget_the_names(cluster, backup)
    state, others = crowd.purge(crowd.names[:1]), bystander.purge(bystander.names[:1])
    steward.until("waiting")
    assert (state()["waits_for_backups"], others()["state"]) == ([backup], "done")
    cluster.run("catalog", "release")
    steward.until()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the backup's file has the name")
def test_a_purge_ends_beside_a_backup_of_release_3_with_another_dropped_collection(
    cluster, steward, tmp_path
):
    other = Crowd(cluster)
    forget_the_names(cluster, back_up(cluster, tmp_path / "backup.json"))
    other.points.drop()
    crowd = Crowd(cluster)
    state = crowd.purge(crowd.names[:1])
    steward.until("waiting")
    waits = state()["waits_for_backups"]
    cluster.run("catalog", "release")
    steward.until()
    assert not waits


def test_a_restore_of_such_a_backup_carries_the_purge_on_and_spares_later_collections(
    cluster, steward, tmp_path
):
    crowd, backup, _ = dropped_and_made_again(cluster, old := tmp_path / "old.json")
    forget_the_names(cluster, backup)
    state = crowd.purge(crowd.names[:2])
    steward.until("waiting")
    assert state()["waits_for_backups"] == [backup]
    cluster.client().collection(crowd.name).drop()
    People(cluster.client(), crowd.name).write(crowd.names[:3])
    cluster.run("catalog", "backup", later := tmp_path / "later.json")
    crowd.restore(later)
    assert crowd.ids() == set(crowd.names[:3])
    crowd.restore(old)
    assert crowd.ids() == set(crowd.names[2:])
    steward.take_over()
    steward.until()
    crowd.restore(old)
    assert crowd.ids() == set(crowd.names[2:])


def test_a_resumed_purge_does_not_wait_for_a_later_collection_of_its_name(cluster, steward, tmp_path):
    crowd = Crowd(cluster)
    crowd.purge(crowd.names[:1])
    crowd.points.drop()
    People(cluster.client(), crowd.name).write(crowd.names[:1])
    back_up(cluster, file := tmp_path / "backup.json")
    crowd.restore(file)
    steward.take_over()
    steward.until()
    assert crowd.ids() == set(crowd.names[:1])
