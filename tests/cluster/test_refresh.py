"""A refresh on a cluster: by a job's ID or from a file, and beside deletes and purges."""

import contextlib

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from bench.corpus import Corpus
from medoid.errors import BadRequest, Conflict, Forbidden, NotFound, Unavailable
from tests.support.cluster import eventually, team_client
from tests.support.purging import Crowd

pytestmark = pytest.mark.simulated

DATA = Corpus(6000, 32, seed=2)[:]
IDS = np.arange(len(DATA))


def filled(cluster, name="points"):
    points = cluster.client().create_collection(name, 32, partitions=5)
    points.insert(IDS[:5900], DATA[:5900], shelf=IDS[:5900] % 4)
    return points


def test_every_way_in_gives_the_same_bits(cluster, tmp_path):
    points, file = filled(cluster), tmp_path / "first.parquet"
    options = {"seed": 3, "where": "shelf < 3", "columns": ["shelf"]}
    earlier = points.select(80, snapshot=points.snapshot("v1").name, exclude=[1, 2], **options)
    earlier.write(file)
    points.delete(earlier.ids[3:6])
    points.insert(IDS[5900:], DATA[5900:], shelf=IDS[5900:] % 4)
    points.delete_snapshot("v1")

    result = points.select(refresh=earlier.job)
    assert (result.refreshed, result.ran_cold, result.lists) == (earlier.job, None, earlier.lists)
    assert 72 <= result.unchanged <= 77 and result.request.seed == 3 and list(result.columns) == ["shelf"]

    left = np.setdiff1d(IDS, earlier.ids[3:6])
    rows = pa.table({"id": left, "vector": list(DATA[left]), "shelf": left % 4})
    pq.write_table(rows, tmp_path / "rows.parquet")
    (tmp_path / "exclude.txt").write_text("1\n2\n")
    again = "--refresh", file, "--exclude", tmp_path / "exclude.txt"
    call = cluster.transport().call
    posted = call("POST", "/v1/jobs", message={"collection": "points", "refresh": earlier.job})
    here = medoid.Points(rows, partitions=5).select(refresh=earlier, exclude=[1, 2])
    for other in (
        cluster.json("select", "points", "--refresh", earlier.job, "--recompute"),
        cluster.json("select", "points", *again, "--recompute"),
        cluster.json("select", "--from", tmp_path / "rows.parquet", "--partitions", 5, *again),
        call("GET", f"/v1/jobs/{cluster.client().job(posted['job']).wait().job}/result"),
        {name: getattr(here, name) for name in ("ids", "gains", "refreshed", "unchanged", "columns")},
    ):
        assert (other["ids"], other["gains"], other["columns"]) == (result.ids, result.gains, result.columns)
        assert (other["refreshed"], other["unchanged"]) == (earlier.job, result.unchanged)

    # A default that is given anew holds, and an accepted job no longer needs the earlier one.
    job = points.submit(40, refresh=earlier.job, seed=0, columns=[])
    cluster.client().job(earlier.job).delete()
    assert (job.wait().k, job.wait().seed, job.wait().columns) == (40, 0, {})
    assert sum(map(len, job.assignments())) == job.wait().points
    assert "with weights" in points.select(refresh=job.id, weight="shelf").ran_cold


def test_what_cannot_be_refreshed_is_refused(cluster):
    points, other = filled(cluster, "own"), filled(cluster, "other")
    job, call = points.select(5).job, cluster.transport().call
    with pytest.raises(NotFound, match="there is no job"):
        points.select(refresh="0123456789")
    with pytest.raises(BadRequest, match="another collection"):
        other.select(refresh=job)
    with pytest.raises(Forbidden, match="another team"):
        team_client(cluster).collection("own").select(refresh=job)
    with pytest.raises(BadRequest, match="no picks to refresh"):
        points.select(refresh=points.dedup(0.99).job)
    picks = {"refresh_ids": [1, 2], "refresh_gains": [1, 1], "refresh_represents": [1, 1], "k": 2}
    for fields, words in [
        (picks, "need refresh"),
        (picks | {"refresh": job, "refresh_gains": [1]}, "one length"),
        (picks | {"refresh": job, "refresh_ids": [1, 1]}, "more than once"),
        ({"refresh": job, "ids": [1]}, "not to score"),
        ({"refresh": "a/b"}, "ID of a job"),
    ]:
        with pytest.raises(BadRequest, match=words):
            call("POST", "/v1/jobs", message={"collection": "own"} | fields)


def test_given_points_are_neither_stale_nor_dropped(cluster):
    points = filled(cluster, "labelled")
    points.insert([1, 2], DATA[1:3], shelf=[9, 9])
    by_filter, by_list = points.select(5, given_where="shelf = 9"), points.select(5, given=[7])
    points.insert([2], DATA[2:3], shelf=[0])
    assert points.select(refresh=by_filter.job).given_points == 1
    assert points.select(refresh=by_filter.job, given_where="shelf = 9").given_points == 1
    assert points.select(refresh=by_list.job, given_where="shelf = 9").given_points == 2
    assert points.select(refresh=by_filter).given_points == 1
    both = points.select(5, given=[7], given_where="shelf = 9")
    for earlier in both.job, both:
        with pytest.raises(BadRequest, match="had --given, and"):
            points.select(refresh=earlier, given_where="shelf = 9")
        assert points.select(refresh=earlier, given=[7]).given_points == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its result does not say that it had a list")
def test_nor_is_the_list_of_a_result_of_release_7(cluster):
    points = filled(cluster, "labelled-by-7")
    points.insert([1], DATA[1:2], shelf=[9])
    earlier = points.select(5, given=[7], given_where="shelf = 9")
    earlier.given_list = None
    with contextlib.suppress(BadRequest):  # asking for the list would be right too
        assert points.select(refresh=earlier, given_where="shelf = 9").given_points == 2


def test_a_named_snapshot_is_read_again_and_any_other_is_taken_anew(cluster):
    points = filled(cluster, "followed")
    (review := points.annotate("review")).insert(range(200), is_safe=True)
    (evals := cluster.client().create_collection("evals", 32)).insert([0], DATA[-1:])
    review.snapshot("approved"), evals.snapshot("old")
    options = {"with_": "review@approved", "where": "is_safe", "avoid_threshold": 0.999}
    fresh, pinned = (points.select(10, avoid_from=each, **options) for each in ("evals", "evals@old"))
    review.insert(range(200, 400), is_safe=True), evals.insert(fresh.ids, DATA[fresh.ids])
    for earlier in fresh.job, fresh:
        assert (again := points.select(refresh=earlier)).points == 200 and not {*again.ids} & {*fresh.ids}
    assert points.select(refresh=pinned.job).ids == pinned.ids


def test_so_is_an_automatic_snapshot_that_the_job_named(cluster):
    points = filled(cluster, "pinned")
    (review := points.annotate("pinned-review")).insert(range(200), is_safe=True)
    (evals := cluster.client().create_collection("pinned-evals", 32)).insert([0], DATA[-1:])
    options = {"where": "is_safe", "avoid_threshold": 0.999}
    fresh = points.select(10, with_=review.name, avoid_from=evals.name, **options)
    cited = {each.role: f"{each.collection}@{each.snapshot}" for each in fresh.reads}
    pinned = points.select(10, with_=cited["with"], avoid_from=cited["avoid_from"], **options)
    review.insert(range(200, 400), is_safe=True), evals.insert(fresh.ids, DATA[fresh.ids])
    for earlier in pinned.job, pinned, points.select(refresh=pinned):
        assert ((again := points.select(refresh=earlier)).points, again.ids) == (200, pinned.ids)
    assert (again := points.select(refresh=fresh)).points == 400 and not {*again.ids} & {*fresh.ids}


def test_a_purge_reaches_the_earlier_picks_in_a_later_job(cluster, tmp_path):
    crowd = Crowd(cluster)
    earlier = crowd.points.select(40)
    crowd.points.delete(secret := earlier.ids[:1])
    later = crowd.keep(None, refresh=earlier.job)
    assert not later.wait().ran_cold

    state = crowd.purge(secret)
    eventually(lambda: state()["state"] == "done", 300, "the purge")
    assert not crowd.left_of(secret)
    with pytest.raises(Conflict, match="erased by a purge"):
        crowd.points.select(refresh=earlier.job)
    assert crowd.points.select(refresh=later.id).unchanged >= 36
    assert crowd.points.select(refresh=earlier, recompute=True).ids == later.wait().ids


def test_no_pick_is_copied_from_a_result_that_a_purge_has_yet_to_erase(cluster, steward):
    crowd = Crowd(cluster)
    earlier = crowd.points.select(40)
    crowd.purge(earlier.ids[:1])
    with pytest.raises(Unavailable, match="a purge is still erasing"):
        message = {"collection": crowd.name, "refresh": earlier.job}
        cluster.transport().call("POST", "/v1/jobs", message=message, patience=1)


def test_nor_from_a_job_that_began_before_the_purge_could_retire_its_snapshot(cluster, steward):
    crowd = Crowd(cluster)
    secret = crowd.points.select(40, snapshot=crowd.points.snapshot("v1").name).ids[:1]
    crowd.purge(secret)
    late, fresh = crowd.points.select(39, snapshot="v1"), crowd.points.select(39)
    assert secret[0] in late.ids
    with pytest.raises(Unavailable, match="a purge is still erasing"):
        message = {"collection": crowd.name, "refresh": late.job}
        cluster.transport().call("POST", "/v1/jobs", message=message, patience=1)
    assert crowd.points.select(refresh=fresh.job).unchanged >= 35
