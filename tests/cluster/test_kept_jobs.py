"""A kept job and its snapshot outlast expiry and the loss of the catalog, until the job is deleted."""

import json

import numpy as np
import pytest

from medoid.errors import Conflict, Forbidden, NotFound
from tests.support.cluster import team_client
from tests.support.lifetimes import ROWS, assignments, filled, overwrite, stored_snapshots
from tests.support.stepping import Stepper

pytestmark = pytest.mark.simulated


def test_a_kept_job_survives_expiry_and_a_restore_until_it_is_deleted(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, coordinators=1)
    steward = Stepper(cluster).take_over()
    points = filled(cluster, "c")
    wide = {f"column_with_a_long_name_{number}": 1 for number in range(40)}
    points.insert([ROWS], np.ones((1, 4)), text="a", **wide)
    options = {"exclude": [1, 2], "where": f"text is null or text = '{'b' * 2000}'"}
    kept, passing = points.submit(3, **options), points.submit(4)
    cluster.run("jobs", "keep", kept.id)
    result, assigned = kept.wait(), assignments(kept)
    passing.wait()
    overwrite(points)
    points.select(1)
    cluster.down()
    cluster.up(job_ttl=1, snapshot_ttl=1)
    steward.run_until(lambda: stored_snapshots(cluster) == {result.snapshot}, what="all else to expire")

    def check():
        (listed,) = cluster.json("jobs", "list")
        assert (listed["job"], listed["kept"], listed["request"]["where"]) == (
            kept.id,
            True,
            options["where"],
        )
        assert cluster.json("jobs", "list", "--kept") == [listed]
        assert cluster.json("jobs", "result", kept.id) == json.loads(result.to_json())
        assert assignments(cluster.client().job(kept.id)) == assigned
        again = cluster.client().collection("c")
        assert again.select(3, snapshot=result.snapshot, recompute=True, **options).ids == result.ids
        for remove in again.drop, lambda: again.delete_snapshot(result.snapshot):
            with pytest.raises(Conflict, match=f"{kept.id} of team 'admin' is kept"):
                remove()

    check()
    cluster.run("catalog", "backup", tmp_path / "backup.json")
    cluster.down()
    cluster.wipe("etcd")
    cluster.up(job_ttl=1e6).run("catalog", "restore", tmp_path / "backup.json")
    check()

    steward.take_over()  # of the new catalog
    cluster.down()
    cluster.up(job_ttl=1).run("jobs", "delete", kept.id)
    assert "no job" in cluster.run("jobs", "result", kept.id, code=2).stderr
    steward.run_until(lambda: not stored_snapshots(cluster), what="its snapshot to expire")
    cluster.client().drop_collection("c")


def test_only_its_team_keeps_or_deletes_a_job_and_only_once_it_has_ended(cluster):
    filled(cluster, "shared").snapshot("v1")
    own, other = team_client(cluster, "read"), team_client(cluster, "read")
    http, asked = own._transport, {"collection": "shared", "snapshot": "v1", "k": 2, "job": "my-own-id"}
    cluster.pause("node")
    try:
        running = cluster.client().job(
            cluster.transport().call("POST", "/v1/jobs", message=asked | {"job": "blocked-1"})["job"]
        )
        for verb in "keep", "delete":
            with pytest.raises(Conflict, match="still running"):
                cluster.transport().call("POST", f"/v1/jobs/{running.id}/{verb}")
        running.cancel()
    finally:
        cluster.resume("node")
    with pytest.raises(Conflict, match="no result"):
        running.keep()
    running.delete()

    job = own.job(http.call("POST", "/v1/jobs", message=asked)["job"])
    assert job.keep().kept and job.keep().kept
    assert ([each.job for each in own.jobs(kept=True)], other.jobs(kept=True)) == ([job.id], [])
    for verb in "keep", "delete":
        with pytest.raises(Forbidden):
            other._transport.call("POST", f"/v1/jobs/{job.id}/{verb}")
    twin = own.collection("shared").submit(2, snapshot="v1")
    answer = twin.wait().ids
    job.delete()
    job.delete()
    assert twin.wait().ids == answer
    assert [each.job for each in own.jobs()] == [twin.id] and not own.jobs(kept=True)
    with pytest.raises(NotFound):
        job.keep()
    with pytest.raises(Conflict, match="was deleted"):  # as a late copy of its submission would be
        http.call("POST", "/v1/jobs", message=asked)
    cluster.client().drop_collection("shared")
    with pytest.raises(NotFound, match="dropped"):
        twin.keep()
