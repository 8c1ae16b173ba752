"""Machines with several nodes, of which one passes tasks and slices on for the others."""

import aiohttp
import pytest

from bench.corpus import Corpus
from medoid.protocol.tasks import LINE
from tests.faults.run import has_reached

JOB = {"k": 200, "snapshot": "v1", "recompute": True, "merge_capacity": 4_000}
ONE_MACHINE = "node-3", "node-7", "node-11"


@pytest.fixture(scope="module")
def loaded(start_shared_cluster):
    cluster = start_shared_cluster(nodes=12, machines=4, coordinators=1)
    collection = cluster.client().create_collection("points", dim=64, partitions=24)
    for ids, vectors, _ in Corpus(24_000).batches(12_000):
        collection.insert(ids, vectors)
    collection.snapshot("v1")
    right = collection.select(**JOB)
    assert right.rounds == 3
    return cluster, collection, right


def test_the_trace_says_where_each_stages_time_went(loaded):
    for stage in [stage for stage in loaded[2].trace if stage.round]:
        assert list(stage.times) == ["dispatch", "order", "pull", "wait", "run", "idle"]
        assert all(0 <= median <= most <= stage.seconds + 0.001 for median, most in stage.times.values())


async def test_a_line_needs_the_secret(loaded):
    async with aiohttp.ClientSession() as session:
        with pytest.raises(aiohttp.WSServerHandshakeError, match="401"):
            await session.ws_connect(loaded[0].node_url("node-0") + LINE)


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize(
    ("victims", "stage"),
    [*(([node], "leaf") for node in ONE_MACHINE), (ONE_MACHINE, "merge"), (ONE_MACHINE, "score")],
)
def test_whichever_of_a_machines_nodes_fails_the_answer_is_the_same(loaded, fault, victims, stage):
    cluster, collection, right = loaded
    struck = []

    def strike(info):
        if not struck and (stage == "leaf" or has_reached(info, stage)):
            struck.append(getattr(cluster, fault)(*victims))

    try:
        result = collection.submit(**JOB).wait(progress=strike)
    finally:
        cluster.resume(*victims)
        cluster.up()
    assert (result.ids, result.value) == (right.ids, right.value)
