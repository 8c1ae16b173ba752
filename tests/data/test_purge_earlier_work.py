"""A purge waits for the exports and jobs that may yet write its IDs, and for no others."""

import pytest

from medoid.api.jobs import Submit
from medoid.catalog.jobs import driving
from medoid.catalog.transfers import DRIVERS
from medoid.coordinator.jobs.executor import Executor
from medoid.coordinator.jobs.service import Jobs
from medoid.coordinator.transfers.service import Transfers
from medoid.errors import NotFound
from medoid.rows.selection import Selection
from tests.support.purging import Crowd, go_as_far_as_possible
from tests.support.quoting import on_coordinator

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


def hold_export(cluster, crowd, snapshot, folder):
    """Returns a transfer that nobody drives yet."""
    name = f"{crowd.name}-{snapshot}"

    async def submit(data):
        async def take():
            return await data.snapshots.take(crowd.name, snapshot), Selection()

        await data.context.etcd.txn([], [DRIVERS.put(name, "nobody")])
        await Transfers(data).submit_export(name, "admin", str(folder / snapshot), take)

    on_coordinator(cluster, submit)
    return cluster.client().transfer(name)


def test_it_waits_for_the_export_of_a_snapshot_that_it_retires(cluster, steward, tmp_path):
    crowd = Crowd(cluster, partitions=1)
    cluster.client().allow_location(tmp_path, team="admin", write=True)
    crowd.points.snapshot("without")
    crowd.write(purged := ["a-latecomer"])
    crowd.points.snapshot("with")
    spared, stopped = (hold_export(cluster, crowd, each, tmp_path) for each in ("without", "with"))
    state = crowd.purge(purged)
    go_as_far_as_possible(steward)
    assert (state()["state"], state()["waits_for_work"]) == ("erasing", [f"export {stopped.id}"])
    on_coordinator(cluster, lambda data: data.context.etcd.txn([], [DRIVERS.delete(stopped.id)]))
    with pytest.raises(NotFound, match="purged rows"):
        stopped.wait()
    steward.until()
    assert (state()["waits_for_work"], spared.poll().state) == ([], "running")
    spared.cancel()


def test_on_a_snapshot_that_stays_it_waits_only_for_a_job_with_a_list(cluster, steward):
    crowd = Crowd(cluster, partitions=1)
    crowd.points.snapshot("without")
    crowd.write(purged := ["a-latecomer"])

    async def hold_jobs(data):
        """Their driver seems to be alive, and to be another."""
        jobs = Jobs(data.context, data, Executor(data.context, data))
        for kind, more in {"plain": {"k": 1}, "listing": {"ids": [crowd.names[0], *purged]}}.items():
            await data.context.etcd.txn(
                [], [driving(job := f"{crowd.name}-{kind}", cluster.urls[0] + "/", 0)]
            )
            await jobs.submit(Submit(collection=crowd.name, snapshot="without", job=job, **more), "admin")

    on_coordinator(cluster, hold_jobs)
    state = crowd.purge(purged)
    go_as_far_as_possible(steward)
    assert (state()["state"], state()["waits_for_work"]) == ("erasing", [f"job {crowd.name}-listing"])
    cluster.transport().call("DELETE", f"/v1/jobs/{crowd.name}-listing")
    steward.until()
    plain = cluster.transport().call("DELETE", f"/v1/jobs/{crowd.name}-plain")
    assert (plain["state"], crowd.left_of(purged)) == ("cancelled", set())
