"""A job's life: retries, stored results, cancelling, adoption and expiry."""

import pytest

from bench.corpus import Corpus
from medoid.api.jobs import JobInfo, Submit
from medoid.errors import BadRequest, Cancelled, Conflict, NotFound
from tests.support.cluster import eventually

pytestmark = pytest.mark.simulated

DATA = Corpus(6_000, dim=16, seed=2)


def load(cluster):
    collection = cluster.client().create_collection("points", dim=DATA.dim, partitions=6)
    for ids, vectors, attributes in DATA.batches(3_000):
        collection.insert(ids, vectors, **attributes)
    collection.snapshot("v1")
    return collection


@pytest.fixture(scope="module")
def points(cluster):
    return load(cluster)


def test_a_retried_submission_starts_one_job(cluster, points):
    def submit(k):
        message = Submit(collection="points", job="retried-job", k=k)
        return cluster.transport().call("POST", "/v1/jobs", JobInfo, message)

    assert submit(5).submitted == submit(5).submitted
    with pytest.raises(Conflict, match="belongs to another job"):
        submit(6)


def test_a_repeated_request_uses_the_stored_result_unless_told_not_to(points):
    first, again, anew = (points.select(20, snapshot="v1", recompute=fresh) for fresh in (False, False, True))
    assert (first.ids, first.value) == (again.ids, again.value) == (anew.ids, anew.value)
    assert again.job != first.job
    assert [stage.name for stage in again.trace] == ["snapshot"]
    assert [(stage.name, stage.cached) for stage in anew.trace] == [(stage.name, 0) for stage in first.trace]


def test_requests_that_differ_only_in_their_lists_do_not_share_a_result(points):
    best = points.select(3, snapshot="v1").ids
    for id in best:
        assert id not in points.select(3, snapshot="v1", exclude=[id]).ids
    assert points.score(best[::-1], snapshot="v1").ids == best[::-1]
    assert points.score(best, snapshot="v1").ids == best


def test_a_mistake_that_only_the_data_shows_refuses_the_job(points):
    with pytest.raises(BadRequest, match="matches no row"):
        points.select(5, where="day > 1000")
    with pytest.raises(BadRequest, match="987654"):
        points.select(5, given=[987654])


def test_a_cancelled_job_stays_cancelled_and_lets_go_of_its_snapshot(cluster, points):
    points.snapshot("doomed")
    cluster.pause("node")
    try:
        job = points.submit(7, snapshot="doomed")
        with pytest.raises(Conflict):
            points.delete_snapshot("doomed")
        assert job.cancel().state == "cancelled"
    finally:
        cluster.resume("node")
    points.delete_snapshot("doomed")
    with pytest.raises(Cancelled):
        cluster.client().job(job.id).wait()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_another_coordinator_adopts_the_job(cluster, points, fault):
    expected = points.select(30, snapshot="v1").ids
    cluster.pause("node")
    message = Submit(collection="points", snapshot="v1", k=30, recompute=True)
    job = cluster.transport().call("POST", "/v1/jobs", JobInfo, message).job
    (driver,) = [
        slot.name
        for slot in cluster.slots("coordinator")
        if any(line.get("job") == job for line in cluster.log(slot.name))
    ]
    getattr(cluster, fault)(driver)
    cluster.resume("node")
    try:
        assert cluster.client().job(job).wait().ids == expected
    finally:
        cluster.resume(driver)
        cluster.up()
    assert cluster.client().job(job).wait().ids == expected


@pytest.mark.real
def test_an_accepted_job_survives_a_restart_of_the_whole_cluster(cluster, points):
    expected = points.select(40, snapshot="v1").ids
    cluster.pause("node")
    job = points.submit(40, snapshot="v1", recompute=True)
    cluster.kill("coordinator", "etcd", "node")
    cluster.up()
    assert job.wait().ids == expected


def test_old_jobs_expire(start_cluster):
    cluster = start_cluster(nodes=3)
    job = load(cluster).select(5).job
    cluster.down()
    cluster.up(job_ttl=3)  # only now, or a slow client would find its result gone
    eventually(lambda: not cluster.client().jobs())
    with pytest.raises(NotFound):
        cluster.client().job(job)
