"""A job's picks are given before they are scored, but only if the result will have just those."""

import threading

import numpy as np
import pytest

import medoid
from medoid.jobs.select.groups import census
from medoid.node.tasks import runner
from tests.support.cluster import eventually, team_client

pytestmark = pytest.mark.simulated
IDS = [f"row-{number}" for number in range(600)]


@pytest.fixture
def scoring(world, monkeypatch):
    """No job's last task ends until this is set."""
    may_end, run_task = threading.Event(), runner.run_task

    def held(job, stage, *rest):
        if stage == "score.end":
            may_end.wait()
        return run_task(job, stage, *rest)

    with world.everywhere():
        monkeypatch.setattr(runner, "run_task", held)
    yield may_end
    may_end.set()


@pytest.fixture
def rows(client, name, scoring):
    rows = client.create_collection(name, 8, id_type="string", partitions=3)
    rows.insert(IDS, np.random.default_rng(0).normal(size=(600, 8)), group=np.arange(600) % 5)
    rows.snapshot("v1")
    return rows


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"given": IDS[:9]},
        {"balance": "group"},
        {"where": "group = 1"},
    ],
    ids=" ".join,
)
def test_every_coordinator_gives_them_early(cluster, rows, scoring, options):
    job = rows.submit(20, **options)
    early = [medoid.Client(url, cluster.token).job(job.id).picks(timeout=60) for url in cluster.urls]
    assert not job.done()
    scoring.set()
    assert early == [job.wait().ids] * 3 == [job.picks()] * 3


def test_those_of_several_roots_are_in_the_results_order(rows, scoring, world, monkeypatch):
    with world.everywhere():
        monkeypatch.setattr(census, "_TASK_SECONDS", 1e-6)
    early = (job := rows.submit(20, balance="group")).picks(timeout=60)
    scoring.set()
    assert early == (result := job.wait()).ids
    assert [stage.tasks for stage in result.trace if stage.name == "root"] == [5]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_they_stay_the_same_when_the_driver_and_a_node_fail(cluster, rows, scoring, fault):
    job = medoid.Client(cluster.url("coordinator-0"), cluster.token).collection(rows.name).submit(20)
    first, job = job.picks(timeout=60), cluster.client().job(job.id)
    getattr(cluster, fault)("coordinator-0", "node-1")
    assert job.picks(timeout=60) == first and not job.done()
    scoring.set()
    assert job.wait().ids == first


@pytest.mark.parametrize(
    "options", [{"min_gain": 3}, {"exclude": ["misspelt"]}, {"objective": "rbf", "k": 599}], ids=str
)
def test_they_wait_if_scoring_may_change_or_refuse_them(rows, scoring, options):
    job = rows.submit(**{"k": 20} | options)
    with pytest.raises(medoid.Unavailable, match="still running"):
        job.picks(timeout=5)
    scoring.set()
    if "exclude" in options:
        with pytest.raises(medoid.BadRequest, match="no ID to exclude"):
            job.picks()
    else:
        assert job.picks() == job.wait().ids


@pytest.mark.parametrize(
    "options",
    [{"weight": "none"}, {"represent": "side = 1", "candidates": "side = -1", "k": 50}],
    ids=" ".join,
)
def test_picks_that_will_score_nothing_are_not_given(client, name, scoring, options):
    rows, sides = client.create_collection(name, 8), np.arange(100) % 2 * 2 - 1
    vectors = np.random.default_rng(0).random((100, 8)) * sides[:, None]
    rows.insert(range(100), vectors, side=sides, none=np.zeros(100))
    job = rows.submit(**{"k": 5} | options)
    with pytest.raises(medoid.Unavailable, match="still running"):
        job.picks(timeout=5)
    scoring.set()
    with pytest.raises(medoid.BadRequest, match="the picks score 0"):
        job.picks()


def test_an_earlier_jobs_picks_do_not_wait_for_other_columns(rows, scoring):
    scoring.set()
    earlier = rows.select(20)
    scoring.clear()
    assert (job := rows.submit(20, columns=["group"])).picks(timeout=60) == earlier.ids and not job.done()


def test_a_cancelled_job_and_another_teams_have_none(cluster, rows):
    (job := rows.submit(20)).picks(timeout=60)
    with pytest.raises(medoid.Forbidden):
        team_client(cluster)._transport.call("GET", f"/v1/jobs/{job.id}/picks")
    job.cancel()
    with pytest.raises(medoid.Cancelled):
        job.picks()


def test_a_purge_reaches_them(rows):
    picked = (job := rows.submit(20, snapshot="v1")).picks(timeout=60)
    purge = threading.Thread(target=rows.delete, args=(picked[:1],), kwargs={"purge": True})
    purge.start()
    eventually(lambda: "v1" not in [each.name for each in rows.snapshots()])
    with pytest.raises(medoid.Error, match="purge"):
        job.picks()
    purge.join()
    with pytest.raises(medoid.Error, match="purge"):
        job.picks()
