"""What the steward does, and when, about machines that are down. It runs only when it is stepped."""

import asyncio
from unittest import mock

import pytest

from tests.data.helpers import Tracked
from tests.support.cluster import eventually
from tests.support.stepping import Stepper, tick

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=10, coordinators=1)


def mend(steward, after=0):
    """A new steward's rounds, so many seconds later. Returns each file with its copies in reach."""

    async def rounds():
        async with steward.steward() as (data, acting):
            await tick(data, after)
            for _ in range(4):
                await acting._mend()
            files, placement = (await acting._survey.take()).files, await data.replicas.placement()
            return {each.file: acting._survey.copies(each.file) for each in files}, placement

    return asyncio.run(rounds())


def test_a_last_copy_does_not_wait_and_the_wait_of_others_outlasts_stewards(cluster, steward):
    points = Tracked(cluster, partitions=10, dim=64)
    points.insert(range(40_000))
    points.snapshot("v1")
    files, _ = mend(steward)
    *dead, _ = next(file.holders for file in files if "-segment-" in file.name)
    cluster.kill(*dead)
    assert min(mend(steward)[0].values()) == 2
    assert min(mend(steward, after=40)[0].values()) == 2
    repairing = cluster.whole_status()
    assert not (repairing["safe"] or repairing["needs_person"])
    files, placement = mend(steward, after=25)
    assert "with all data safe" in cluster.run("status", "--safe", "--wait").stdout
    assert not cluster.client().status(wait=True, safe=True).healthy and not cluster.is_healthy()
    assert cluster.transport().call("GET", "/v1/status", query={"safe": True, "wait": 600})["safe"]
    assert min(files.values()) == 3
    assert all(placement.has_triple(file.holders) and not {*dead} & {*file.holders} for file in files)
    points.check("v1")

    cluster.up()
    files, placement = mend(steward)
    assert all(placement.has_triple(file.holders) for file in files)
    assert set(dead) <= set(placement.machine_of)
    points.check("v1")


def test_a_survey_calls_one_node_of_each_machine_and_misses_no_other(start_cluster):
    cluster = start_cluster(nodes=9, machines=3, coordinators=1)

    async def survey():
        async with Stepper(cluster).steward() as (data, acting):
            peers = data.context.peers
            with mock.patch.object(peers, "call", wraps=peers.call) as calls:
                await acting._survey.take()
            return calls.call_count, {
                name for name, held in acting._survey.holdings.items() if not held.answers
            }

    eventually(lambda: asyncio.run(survey()) == (3, set()))  # a node that is slow to answer is asked itself
    cluster.kill("node-0", "node-7")
    assert asyncio.run(survey())[1] == {"node-0", "node-7"}
