"""A new kind of job is one entry in the table, in process and on nodes alike."""

from pathlib import Path

import pyarrow as pa
import pytest

from medoid.coordinator.jobs.executor import Executor
from medoid.errors import BadRequest
from medoid.jobs.kinds import KINDS
from medoid.jobs.request import Request
from medoid.net.loops import running
from medoid.rows.ipc import encode_table
from medoid.rows.schema import ID
from tests.data.helpers import coordinator
from tests.support import toy_kind
from tests.support.cluster import Cluster
from tests.support.snapshot import Snapshot

DATA = Snapshot(100, 3)
ANSWER = {"row": [7, 90], "above": [92, 9]}
ENTRY = """
from medoid.jobs.kinds import KINDS
from tests.support import toy_kind
KINDS["toy"] = toy_kind.KIND
"""


def test_a_kind_that_is_not_in_the_table_is_refused_by_name():
    with pytest.raises(BadRequest, match="no kind of job 'toy'"):
        DATA.job("toy")


def test_a_new_kind_runs_in_process(monkeypatch):
    monkeypatch.setitem(KINDS, "toy", toy_kind.KIND)
    assert DATA.run(DATA.job("toy"), ids=[90, 7]).table.to_pydict() == ANSWER


@pytest.fixture
def cluster_with_the_entry(tmp_path, monkeypatch):
    monkeypatch.setitem(KINDS, "toy", toy_kind.KIND)
    (tmp_path / "sitecustomize.py").write_text(ENTRY)
    with Cluster(tmp_path / "cluster") as cluster:
        path = f"{tmp_path}:{Path(__file__).parents[2]}"
        cluster.run("up", "--nodes", 3, env={"PYTHONPATH": path}, fresh=True)
        with cluster.client() as client:
            rows = client.create_collection("rows", dim=8, partitions=3)
            rows.insert(range(100), DATA.vectors, row=range(100))
            rows.snapshot("all")
        yield cluster


async def test_a_new_kind_runs_on_real_nodes(cluster_with_the_entry):
    async with coordinator(cluster_with_the_entry) as data:
        await data.clock.refresh()
        await data.blobs.put("toy-ids", encode_table(pa.table({ID: [90, 7]})))
        snapshot = await data.snapshots.take("rows", "all", False, None, "admin")
        executor = Executor(data.context, data)
        async with running(executor.crews.run()):
            outputs = executor.stream("admin", "toy", snapshot, Request(), {"ids": ("toy-ids", 2)})
            assert [output.table.to_pydict() async for output in outputs] == [ANSWER]
