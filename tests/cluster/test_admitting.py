"""A filtered job that looks dear has its rows counted before it is made to wait."""

import asyncio

import numpy as np

from medoid.coordinator.jobs import admission
from medoid.coordinator.jobs.execution import Work
from medoid.coordinator.jobs.executor import Executor
from medoid.jobs.kinds import resolve
from medoid.jobs.load import load_of
from medoid.jobs.request import Request
from medoid.jobs.tasks import Job
from medoid.net.loops import running
from tests.data.helpers import coordinator
from tests.support.cluster import Cluster


async def test_a_narrow_job_passes_a_dear_one_and_its_trace_has_the_wait(tmp_path, monkeypatch):
    counts = []
    monkeypatch.setattr(admission, "_SMALL_PRODUCTS", 1)
    monkeypatch.setattr(
        "medoid.coordinator.jobs.executor.load_of",
        lambda job, *passing: counts.extend(passing) or load_of(job, *passing),
    )
    with Cluster(tmp_path) as cluster:
        cluster.run("up", "--nodes", 3)
        with cluster.client() as client:
            rows = client.create_collection("rows", dim=8, partitions=40)
            rows.insert(range(2000), np.random.default_rng(0).normal(size=(2000, 8)), row=range(2000))
            rows.snapshot("all")
        async with coordinator(cluster) as data:
            await data.clock.refresh()
            snapshot = await data.snapshots.take("rows", "all", False, None, "admin")
            request = resolve(Request(k=2, where="row < 23"), "select", snapshot.schema)
            job = Job(kind="select", request=request, schema=snapshot.schema, rows=snapshot.rows)
            work = Work(
                id="narrow", team="admin", digest="narrow", job=job, snapshot=snapshot, attachments={}
            )
            executor = Executor(data.context, data)
            fleet = executor.crews.fleet()
            dear = admission.Claim.of(load_of(job), fleet.cores, fleet.memory)._replace(weight=10**9)
            async with running(executor.crews.run()), asyncio.timeout(200):
                async with executor.execute(work) as execution:
                    assert not counts and not execution.trace
                async with executor._admission.place("other", dear), executor.execute(work) as execution:
                    assert [len(output.table) async for output in execution.outputs()] == [2]
            assert counts == [23]
            assert [stage.name for stage in execution.trace[:2]] == ["admission", "leaf"]
